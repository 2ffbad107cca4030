package pgmodel

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/lodestar/internal/verify/localcluster"
)

// keyServer is a cache node or a gateway.
type keyServer struct {
	*redis.Client
	name string
}

func dialKeyServer(process *localcluster.Process) keyServer {
	options := &redis.Options{Addr: process.RESPAddr, Protocol: 2, MaxRetries: -1, DialerRetries: 1, DisableIdentity: true, PoolSize: 1000, ReadTimeout: 10 * time.Second}
	return keyServer{Client: redis.NewClient(options), name: process.Name}
}

// client reads and writes through the fleet, and reports the outcomes to the oracle.
type client struct {
	servers           []keyServer
	oracle            *oracle
	tokens            *tokenSource
	acknowledgedCount atomic.Int64
	// onStrictRead, unless nil, gets each fresh reply to a STRICT read.
	onStrictRead func(read)
}

func newClient(f *fleet, o *oracle, tokens *tokenSource) *client {
	c := &client{oracle: o, tokens: tokens}
	for _, process := range f.listKeyServers() {
		c.servers = append(c.servers, dialKeyServer(process))
	}
	return c
}

// drawServer is not seeded, because its callers' order depends on timing.
func (c *client) drawServer() keyServer { return c.servers[rand.IntN(len(c.servers))] }

func (c *client) close() (err error) {
	for _, server := range c.servers {
		err = errors.Join(err, server.Close())
	}
	return err
}

// readKeys records the fresh replies, and returns the first error among the others.
func (c *client) readKeys(ctx context.Context, server keyServer, keys []string, isStrict bool) error {
	_, err := c.fetchReads(ctx, server, keys, isStrict)
	return err
}

// fetchReads is readKeys, and also returns the fresh replies.
func (c *client) fetchReads(ctx context.Context, server keyServer, keys []string, isStrict bool) (reads []read, firstErr error) {
	pipeline := server.Pipeline()
	commands := make([]*redis.Cmd, len(keys))
	for index, key := range keys {
		arguments := []any{"LS.GET", key}
		if isStrict {
			arguments = append(arguments, "STRICT")
		}
		commands[index] = pipeline.Do(ctx, arguments...)
	}
	sentAt := time.Now()
	_, _ = pipeline.Exec(ctx) // Each command has its own error.
	repliedAt := time.Now()
	for index, command := range commands {
		r := read{server: server.name, key: keys[index], isStrict: isStrict, sentAt: sentAt, repliedAt: repliedAt}
		if err := r.parseReply(command); err != nil {
			firstErr = cmp.Or(firstErr, fmt.Errorf("read %s at %s: %w", r.key, r.server, err))
			continue
		}
		c.oracle.recordRead(r)
		if isStrict && c.onStrictRead != nil {
			c.onStrictRead(r)
		}
		reads = append(reads, r)
	}
	return reads, firstErr
}

func (r *read) parseReply(command *redis.Cmd) error {
	reply, err := command.Slice()
	if err != nil {
		return err
	}
	if len(reply) != 4 || reply[2] != "fresh" {
		return fmt.Errorf("reply is %v, expected a fresh value", reply)
	}
	r.version, _ = reply[1].(int64)
	r.source, _ = reply[3].(string)
	text, isPresent := reply[0].(string)
	switch {
	case !isPresent:
		r.value = valueAbsent
	case strings.Contains(r.key, "row:"):
		r.value = encodeJSON(decodeJSON(text))
	default:
		r.value = text
	}
	return nil
}

// readRows reads every family's keys for the ordinals from firstRow up to endRow that are revealed.
func (c *client) readRows(ctx context.Context, server keyServer, t *table, firstRow, endRow int, isStrict bool) error {
	t.readMutex.Lock()
	defer t.readMutex.Unlock()
	return c.readKeys(ctx, server, t.listKeys(firstRow, min(endRow, int(t.revealedCount.Load()))), isStrict)
}

// readTable reads the table's revealed keys strictly at every server.
func (c *client) readTable(ctx context.Context, t *table) (firstErr error) {
	for _, server := range c.servers {
		firstErr = cmp.Or(firstErr, c.readRows(ctx, server, t, 0, rowCount, true))
	}
	return firstErr
}

// writeRow sets or deletes the column a of a row, through one of the first two families.
func (c *client) writeRow(ctx context.Context, t *table, random *rand.Rand) error {
	ordinal := firstClientRow + random.IntN(firstQuietRow-firstClientRow)
	familyIndex, isDelete, token := random.IntN(2), random.IntN(6) == 0, c.tokens.takeToken()
	key := t.keys[familyIndex][ordinal]
	arguments, effects := []any{"LS.SET", key, []string{token, `{"a": ` + token + "}"}[familyIndex]}, []string{token, fmt.Sprintf("%x", token)}
	if isDelete {
		arguments, effects = []any{"LS.DEL", key}, []string{valueAbsent, `"a":null`}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err := t.sampleCommittedLocked(ctx); err != nil {
		return err
	}
	err := c.drawServer().Do(ctx, arguments...).Err()
	switch {
	case err == nil:
		t.acknowledged[ordinal] = effects[0]
		c.acknowledgedCount.Add(1)
	case isErrorReply(err, "RETRYAFTER ") || isErrorReply(err, "ERR "):
		t.refusedTokens[token] = true
	default:
		c.oracle.recordUnknownWrite(t.listKeys(ordinal, ordinal+1), effects...)
	}
	sampleErr := t.sampleCommittedLocked(ctx)
	if sampleErr != nil && !t.refusedTokens[token] {
		c.oracle.recordUnsampledWrite(t.listKeys(ordinal, ordinal+1), effects...)
	}
	return cmp.Or(err, sampleErr)
}

func isErrorReply(err error, prefix string) bool {
	reply, isReply := errors.AsType[redis.Error](err)
	return isReply && strings.HasPrefix(reply.Error(), prefix)
}
