package resp

import (
	"errors"
	"fmt"
	"strings"
)

const (
	noExpiryRemedy   = "keys do not expire, because every write updates all caches; send SET key value, and DEL to remove a key"
	updateRemedy     = "GET and then a plain SET loses concurrent updates; send SET key value NX, or GET and then SET key value IFEQ old until that returns OK"
	managementRemedy = "nodes are managed with their config file and the lodestar command"
	// maxUnsupportedNameBytes bounds the part of a name that is looked up.
	maxUnsupportedNameBytes = 32
)

// commandRemedies maps the upper-case name of a Redis command to what a client can do instead.
var commandRemedies = indexRemedies([][2]string{
	{"SETEX PSETEX MSETEX GETEX EXPIRE PEXPIRE EXPIREAT PEXPIREAT EXPIRETIME PEXPIRETIME PERSIST TOUCH", noExpiryRemedy},
	{"MSETNX WATCH UNWATCH", updateRemedy},
	{"GETSET GETDEL RENAME RENAMENX COPY MOVE", updateRemedy},
	{"MSET", "writes to several keys are not atomic; send one SET per key in a pipeline"},
	{"INCR INCRBY INCRBYFLOAT DECR DECRBY APPEND SETRANGE SETBIT BITOP BITFIELD", updateRemedy},
	{"GETRANGE SUBSTR GETBIT BITCOUNT BITPOS DUMP OBJECT", "every value is a string that is read whole; send GET or STRLEN"},
	{"HGET HMGET HGETALL HSET HMSET HSETNX HDEL HEXISTS HINCRBY HKEYS HVALS HLEN HSCAN " +
		"LPUSH RPUSH LPOP RPOP BLPOP BRPOP LRANGE LLEN LINDEX LSET LREM LTRIM LMOVE " +
		"SADD SREM SPOP SMEMBERS SISMEMBER SCARD SINTER SUNION SSCAN " +
		"ZADD ZREM ZRANGE ZRANGEBYSCORE ZREVRANGE ZSCORE ZRANK ZCARD ZINCRBY ZPOPMIN ZSCAN " +
		"XADD XREAD XRANGE PFADD PFCOUNT GEOADD GEOSEARCH JSON.GET JSON.SET",
		"values are strings only; serialize the structure into one value, or use one key per field with MGET"},
	{"KEYS SCAN RANDOMKEY", "a node holds only a part of the keys; list keys, or find large values, at the origin"},
	{"FLUSHALL FLUSHDB SWAPDB", "the cache follows the origin and needs no flush; DEL deletes a key, at the origin too"},
	{"EVAL EVALSHA EVAL_RO EVALSHA_RO SCRIPT FCALL FCALL_RO FUNCTION", "there is no scripting; run logic that must be atomic in a transaction of the database"},
	{"SUBSCRIBE PSUBSCRIBE SSUBSCRIBE UNSUBSCRIBE PUNSUBSCRIBE SUNSUBSCRIBE PUBLISH SPUBLISH PUBSUB",
		"there is no pub/sub; use a message broker, or poll the version that LS.GET returns"},
	{"WAIT WAITAOF SAVE BGSAVE BGREWRITEAOF", "an acknowledged write is already durable; LS.GET key MINVERSION n reads it on any node"},
	{"ACL REPLICAOF SLAVEOF FAILOVER SHUTDOWN", managementRemedy},
	{"MONITOR LATENCY MEMORY DEBUG", "send INFO or SLOWLOG GET, or read /metrics on the node's HTTP address"},
	{"RESET", "open a new connection"},
})

// indexRemedies indexes pairs of space-separated names and their remedy.
func indexRemedies(groups [][2]string) map[string]string {
	remedies := map[string]string{}
	for _, group := range groups {
		for name := range strings.FieldsSeq(group[0]) {
			remedies[name] = group[1]
		}
	}
	return remedies
}

func normalizeName(name []byte) string {
	return strings.ToUpper(string(name[:min(len(name), maxUnsupportedNameBytes)]))
}

// explainUnknownCommand starts with "unknown command", which clients match to detect a missing feature.
func explainUnknownCommand(name []byte) error {
	remedy, isKnown := commandRemedies[normalizeName(name)]
	if !isKnown {
		remedy = "COMMAND LIST returns the commands that Lodestar supports"
	}
	return fmt.Errorf("unknown command %s: %s", quoteText(name), remedy)
}

func explainSetOption(option []byte) error {
	remedy := "send SET key value [NX | XX | IFEQ expected]"
	switch normalizeName(option) {
	case "EX", "PX", "EXAT", "PXAT", "KEEPTTL":
		remedy = noExpiryRemedy
	case "GET":
		remedy = updateRemedy
	}
	return errors.New("SET option " + quoteText(option) + " is not supported: " + remedy)
}

func explainSubcommand(name string, subcommand []byte, expected string) []byte {
	return appendErrorf(nil, "ERR unknown subcommand or wrong number of arguments for %s %s, expected %s", name, quoteText(subcommand), expected)
}
