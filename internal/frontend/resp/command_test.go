package resp

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/frontendtest"
	"example.com/lodestar/internal/network/multiplex"
	"example.com/lodestar/internal/security/auth"
)

// Each script runs on a node where "hit" is resident, "miss" is not, and keys that start with "busy" or "lost" fail.
var commandScripts = map[string][]string{
	"reads": {
		"GET hit", "h", "get miss", "mm", "GET none", "nil", "MGET hit miss none hit", "[h mm nil h]",
		"EXISTS hit hit none miss", ":3", "EXISTS hit", ":1", "STRLEN miss", ":2", "STRLEN hit", ":1", "STRLEN none", ":0",
		"PTTL hit", ":-1", "PTTL none", ":-2",
	},
	"writes": {
		"SET k v", "+OK", "GET k", "v", "LS.SET k w", ":2", "DEL k k none", ":1", "LS.DEL k", ":5",
		"LS.GET k", "[nil :5 fresh ...]", "SET empty ", "+OK", "GET empty", "", "EXISTS empty", ":1",
	},
	"versioned reads": {
		"LS.GET hit", "[h :1 fresh local]", "LS.GET hit strict", "[h :1 fresh origin]", "LS.GET hit MINVERSION 1", "[h :1 fresh local]",
		"LS.GET hit MINVERSION 2", "-ERR minimum version 2 ...", "LS.GET hit STRICT MINVERSION 1", "[h :1 fresh origin]",
		"LS.GET hit MINVERSION -1", "-ERR MINVERSION is '-1', ...", "LS.GET hit MINVERSION", "-ERR syntax error ...",
		"LS.GET hit STALE", "-ERR syntax error at 'STALE', ...",
		"LS.MGET hit busy none", "[[h :1 fresh local] -RETRYAFTER 40 over budget [nil :0 fresh origin]]",
		"LS.GET old", "[o :3 stale local]", "GET old", "-RETRYAFTER ...", "MGET hit old", "-RETRYAFTER ...",
	},
	"strict reads of several keys": {
		"LS.MGETSTRICT hit busy STRICT", "[[h :1 fresh origin] -RETRYAFTER 40 over budget [nil :0 fresh origin]]",
		"LS.MGETSTRICT hit", "[[h :1 fresh origin]]", "LS.MGET hit miss strict", "-ERR ...LS.MGETSTRICT key...",
		"LS.MGET hit", "[[h :1 fresh local]]", "LS.MGET STRICT", "-ERR ...LS.MGETSTRICT key...",
		"LS.MGET hit MINVERSION 2", "-ERR ...LS.GET key MINVERSION n...", "LS.MGET STRICT hit", "[[nil :0 fresh origin] [h :1 fresh local]]",
	},
	"advice on updates": {
		"DECR stock", "-ERR unknown command 'DECR': ...GET and then a plain SET loses concurrent updates...IFEQ...",
		"GETDEL coupon", "-ERR unknown command 'GETDEL': ...IFEQ...", "SET k v GET", "-ERR ...IFEQ...",
	},
	"conditional writes": {
		"SET k a XX", "nil", "SET k a IFEQ ", "nil", "GET k", "nil", "SET k a nx", "+OK", "GET k", "a", "SET k b NX", "nil", "GET k", "a",
		"SET k b IFEQ A", "nil", "GET k", "a", "LS.SET k b IFEQ a", ":2", "LS.SET k c IFEQ a", "nil", "SET k NX XX", "+OK", "GET k", "NX",
		"DELIFEQ k b", ":0", "GET k", "NX", "DELIFEQ k NX", ":1", "GET k", "nil", "DELIFEQ k", "-ERR wrong number ...",
		"SETNX k a", ":1", "SETNX k b", ":0", "DELEX k IFEQ b", ":0", "DELEX k IFNE b", "-ERR syntax error at 'IFNE'...", "DELEX k a", "-ERR syntax error at 'a'...",
		"GET k", "a", "DELEX k ifeq a", ":1", "SETNX k b", ":1", "DELEX k", ":1",
		"SET k v NX XX", "-ERR syntax error at 'XX'...", "SET k v IFEQ", "-ERR syntax error at 'IFEQ'...", "SET k v NX EX 1", "-ERR SET option 'EX' ...", "GET k", "nil",
	},
	"failures": {
		"GET busy", "-RETRYAFTER 40 over budget", "MGET hit busy miss", "-RETRYAFTER 40 over budget", "EXISTS hit busy", "-RETRYAFTER ...",
		"SET busy v", "-RETRYAFTER ...", "SET lost v", "-UNKNOWN no  acknowledgement", "DEL busy1 busy2", "-RETRYAFTER ...",
		"DEL busy hit", "-UNKNOWN only 1 of 2 deletes were applied: over budget", "DEL busy lost", "-UNKNOWN ...",
	},
	"unsupported": {
		"SET k v EX 10", "-ERR SET option 'EX' is not supported: keys do not expire...", "SET k v ifne w", "-ERR SET option 'ifne' ...",
		"LS.SET k v EX 1", "-ERR SET option 'EX' ...", "GET k", "nil", "GET", "-ERR wrong number of arguments for 'get' command",
		"FLUSHALL", "-ERR unknown command 'FLUSHALL'...", "A\r\n+OK", `-ERR unknown command 'A\x0d\x0a+OK'...`, "", "-ERR unknown command ''...",
		"setex k 10 v", "-ERR unknown command 'setex': keys do not expire...", "MSET k v", "-ERR unknown command 'MSET': ...one SET per key...",
		"HGETALL k", "-ERR unknown command 'HGETALL': values are strings only...", "NOPE", "-ERR unknown command 'NOPE': COMMAND LIST ...",
		"LS.NATIVE 2", "-ERR ...", "COMMAND DOCS", "-ERR unknown subcommand ...", "PING", "+PONG",
	},
	"session": {
		"HELLO", "[server lodestar version 7.2.4 proto :2 id :1 mode cluster role master modules []]", "GET none", "nil",
		"HELLO 4", "-NOPROTO ...", "HELLO 3 AUTH other p", "-WRONGPASS ...", "HELLO 3 SETNAME", "-ERR syntax ...", "GET none", "nil",
		"HELLO 3 AUTH default p SETNAME shop", "{server lodestar ... proto :3 ...}", "GET none", "_", "CLIENT GETNAME", "shop",
		"CLIENT SETNAME a\nb", "-ERR client name ...", "CLIENT ID", ":1", "AUTH p", "-ERR AUTH ...", "AUTH default p", "+OK",
		"SELECT 0", "+OK", "SELECT 1", "-ERR DB index is '1'...", "READONLY", "+OK", "ECHO x", "x",
		"INFO", "txt:# Server\r\nredis_version:7.2.4\r\n...loading:0\r\n...", "INFO cluster", "txt:# Cluster\r\ncluster_enabled:1\r\n",
		"COMMAND INFO ls.mget set nope", "[[ls.mget :-2 [+readonly] :1 :-1 :1 [] [] [] []] [set :-3 [+write] :1 :1 :1 [] [] [] []] _]",
		"CLUSTER KEYSLOT {foo}bar", ":12182", "CLUSTER INFO", "txt:cluster_state:ok...", "CLUSTER RESET", "-ERR unknown subcommand ...",
	},
	"transaction of reads": {
		"MULTI", "+OK", "PTTL none", "+QUEUED", "GET miss", "+QUEUED", "MGET hit none", "+QUEUED", "LS.GET hit STRICT", "+QUEUED",
		"MULTI", "-ERR ...nested", "EXEC", "[:0 mm [h nil] [h :1 fresh origin]]", "EXEC", "-ERR EXEC without MULTI",
		"MULTI", "+OK", "EXEC", "[]", "MULTI", "+OK", "GET hit", "+QUEUED", "DISCARD", "+OK", "GET hit", "h",
	},
	"failed transactions": {
		"MULTI", "+OK", "GET hit", "+QUEUED", "GET busy", "+QUEUED", "GET miss", "+QUEUED", "EXEC", "[h -RETRYAFTER 40 over budget mm]",
		"MULTI", "+OK", "MGET hit busy", "+QUEUED", "PING", "+QUEUED", "EXEC", "[-RETRYAFTER 40 over budget +PONG]",
		"MULTI", "+OK", "SET k v", "+QUEUED", "GET hit", "+QUEUED", "EXEC", "[-ERR MULTI accepts only reads... -ERR MULTI accepts only reads...]", "GET k", "nil",
		"MULTI", "+OK", "GET hit", "+QUEUED", "NOPE", "+QUEUED", "DEL k", "+QUEUED", "EXEC", "[-ERR unknown ... -ERR unknown ... -ERR unknown ...]",
		"MULTI", "+OK", "NOPE", "+QUEUED", "DISCARD", "+OK", "GET hit", "h",
	},
	"tracking": {
		"CLIENT CACHING YES", "-ERR ...", "CLIENT TRACKING ON", "-ERR ...", "CLIENT TRACKING ON OPTIN NOLOOP", "-ERR ...",
		"CLIENT TRACKING ON OPTIN", "+OK", "CLIENT CACHING YES", "+OK", "GET hit", "-ERR reads after CLIENT CACHING YES...",
		"GET hit", "h", "CLIENT CACHING YES", "+OK", "MULTI", "+OK", "PTTL hit", "-ERR reads after CLIENT CACHING YES...",
		"GET hit", "-ERR reads after CLIENT CACHING YES...", "EXEC", "-EXECABORT ...",
		"MULTI", "+OK", "PTTL hit", "+QUEUED", "GET hit", "+QUEUED", "EXEC", "[:0 h]",
	},
}

func interceptByKey(request *frontend.Request) (frontend.Result, bool) {
	switch key := string(request.Key); {
	case key == "old" && request.AllowsStale:
		return frontend.Result{Status: frontend.StatusOK, Exists: true, IsStale: true, Version: 3, Value: []byte("o")}, true
	case key == "old", strings.HasPrefix(key, "busy"):
		return frontendtest.Refuse(40*time.Millisecond, "over budget"), true
	case key == "lost":
		return frontend.Result{Status: frontend.StatusUnknown, Reason: "no\r\nacknowledgement"}, true
	}
	return frontend.Result{}, false
}

func TestCommands(t *testing.T) {
	for name, script := range commandScripts {
		for _, mode := range []string{"sequential", "pipelined", "fragmented"} {
			t.Run(name+"/"+mode, func(t *testing.T) {
				f := startFixture(t, defaultLimitBytes)
				f.node.Put("hit", "h")
				f.node.Put("miss", "mm")
				f.node.Evict("miss")
				f.node.SetInterceptor(interceptByKey)
				client := f.connect()
				var lines, patterns []string
				for index := 0; index < len(script); index += 2 {
					lines, patterns = append(lines, script[index]), append(patterns, script[index+1])
				}
				if mode == "pipelined" {
					client.send(lines...)
					client.expect(patterns...)
					return
				}
				for index, line := range lines {
					if mode == "sequential" {
						client.send(line)
					} else {
						for _, octet := range []byte(encodeCommand(strings.Split(line, " ")...)) {
							client.sendRaw(string([]byte{octet}))
						}
					}
					client.expect(patterns[index])
				}
			})
		}
	}
}

func TestInlineCommands(t *testing.T) {
	client := startFixture(t, defaultLimitBytes).connect()
	client.sendRaw("\xef\xbb\xbfPING\r\n\r\n  \n*0\r\nset \"a b\\x41\\n\"\t'it\\'s \\n'\nGET \"a bA\\n\"\r\nQUIT\r\nPING\r\n")
	client.expect("+PONG", "+OK", `it's \n`, "+OK")
	client.expectEOF()
}

func TestMalformedInputClosesOnlyItsConnection(t *testing.T) {
	f := startFixture(t, defaultLimitBytes)
	bystander := f.connect()
	for input, expected := range map[string]string{
		"*x\r\n":                             "invalid multibulk length 'x'...",
		"*-1\r\n":                            "invalid multibulk length '-1'...",
		"*1\n$4\nPING\n":                     "invalid multibulk length ...",
		"*99999999999999999999999\r\n":       "invalid multibulk length ...",
		"*1\r\n:1\r\n":                       "expected '$', got ':'",
		"*1\r\n$-1\r\n":                      "invalid bulk length '-1'...",
		"*1\r\n$3\r\nPING\r\n":               "bulk string is not followed by CRLF...",
		"*2\r\n$3\r\nGET\r\n$900000000\r\n":  "bulk length is 900000000, ...1048576 bytes...",
		"GET \"key\r\n":                      "unbalanced quotes...",
		"POST / HTTP/1.1\r\n\r\nSET k v\r\n": "this port serves the Redis protocol...",
	} {
		client := f.connect()
		client.sendRaw("GET none\r\n" + input)
		client.expect("nil", "-ERR Protocol error: "+expected)
		client.expectEOF()
	}
	bystander.send("GET k")
	bystander.expect("nil")
}

// closingLine makes an echoHandler close its stream.
const closingLine = "+closing"

// echoHandler returns its input, until it has returned closingLine or the client closes.
type echoHandler struct {
	stream    multiplex.Stream
	isClosing bool
}

func (h *echoHandler) ServeStream() {
	buffer := make([]byte, 64)
	size, err := h.stream.Read(buffer)
	h.isClosing = h.isClosing || string(buffer[:size]) == closingLine+"\r\n"
	// Close discards unsent output.
	if _ = h.stream.Write(buffer[:size]); err != nil || h.isClosing && h.stream.GetUnsentBytes() == 0 {
		h.stream.Close()
	}
}

func adoptWithEcho(_ context.Context, stream multiplex.Stream, grant *auth.Grant, version int) multiplex.Handler {
	_ = stream.Write(fmt.Appendf(nil, "+%v %d\r\n", grant.GetAccess(), version))
	return &echoHandler{stream: stream}
}

func TestNativeHandOver(t *testing.T) {
	f := startFixture(t, defaultLimitBytes, func(options *Options) {
		options.AdoptNative = adoptWithEcho
	})
	client := f.connect()
	client.send("LS.NATIVE 6")
	client.expect("-ERR native protocol version is '6', expected 2 to 5")
	client.send("LS.NATIVE 2", "PING")
	client.expect("-ERR LS.NATIVE must be the last input...", "+PONG")
	client.send("GET none", "LS.NATIVE 2")
	client.expect("nil", "+OK", "+write 2")
	client.sendRaw("+echoed\r\n")
	client.expect("+echoed")
	client.sendRaw(closingLine + "\r\n")
	client.expect(closingLine)
	waitUntil(t, "the handler's close releases the connection's memory", func() bool { return f.getClientBytes() == 0 })
	client.expectEOF()

	client = f.connect()
	client.send("LS.NATIVE 3")
	client.expect("+OK", "+write 3")
	_ = client.socket.Close()
	waitUntil(t, "the client's close releases the connection's memory", func() bool { return f.getClientBytes() == 0 })
}
