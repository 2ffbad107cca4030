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
	commands, template := sendReads(ctx, server, "LS.GET", keys, isStrict)
	for index, command := range commands {
		r, err := c.recordReply(template, keys[index], command)
		if firstErr = cmp.Or(firstErr, err); err == nil {
			reads = append(reads, r)
		}
	}
	return reads, firstErr
}

// sendReads sends one pipeline. template has the fields that its reads share.
func sendReads(ctx context.Context, server keyServer, commandName string, keys []string, isStrict bool) (commands []*redis.Cmd, template read) {
	pipeline := server.Pipeline()
	for _, key := range keys {
		arguments := []any{commandName, key}
		if isStrict {
			arguments = append(arguments, "STRICT")
		}
		commands = append(commands, pipeline.Do(ctx, arguments...))
	}
	sentAt := time.Now()
	_, _ = pipeline.Exec(ctx) // Each command has its own error.
	return commands, read{server: server.name, isStrict: isStrict, sentAt: sentAt, repliedAt: time.Now()}
}

// recordReply passes a fresh reply to the oracle, and returns an error for any other.
func (c *client) recordReply(r read, key string, command *redis.Cmd) (read, error) {
	r.key = key
	if err := r.parseReply(command); err != nil {
		return r, fmt.Errorf("read %s at %s: %w", r.key, r.server, err)
	}
	c.oracle.recordRead(r)
	if r.isStrict && c.onStrictRead != nil {
		c.onStrictRead(r)
	}
	return r, nil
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
	case strings.Contains(r.key, "row:") || isListKey(r.key):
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
	endRow = min(endRow, int(t.revealedCount.Load()))
	return cmp.Or(c.readKeys(ctx, server, t.listKeys(firstRow, endRow), isStrict), c.readLists(ctx, server, t.listListKeys(firstRow, endRow), isStrict))
}

// readTable reads the table's revealed keys strictly at every server.
func (c *client) readTable(ctx context.Context, t *table) (firstErr error) {
	for _, server := range c.servers {
		firstErr = cmp.Or(firstErr, c.readRows(ctx, server, t, 0, rowCount, true))
	}
	return firstErr
}

// rowWrite sets or deletes the column a of a row.
type rowWrite struct {
	ordinal   int
	token     string
	arguments []any
	// effects are the texts that show the write in a value. The first is that of the column a.
	effects []string
	// err is that of the reply.
	err error
}

func (w *rowWrite) isRefused() bool {
	return isErrorReply(w.err, "RETRYAFTER ") || isErrorReply(w.err, "ERR ") || errors.Is(w.err, redis.Nil)
}

// drawWrite returns a write through one of the first two families.
func (c *client) drawWrite(t *table, ordinal int, random *rand.Rand) rowWrite {
	familyIndex, isDelete, token := random.IntN(2), random.IntN(6) == 0, c.tokens.takeToken()
	key := t.keys[familyIndex][ordinal]
	arguments, effects := []any{"LS.SET", key, []string{token, `{"a": ` + token + "}"}[familyIndex]}, []string{token, fmt.Sprintf("%x", token)}
	if isDelete {
		arguments, effects = []any{"LS.DEL", key}, []string{valueAbsent, `"a":null`}
	}
	return rowWrite{ordinal: ordinal, token: token, arguments: arguments, effects: effects}
}

func (c *client) writeRow(ctx context.Context, t *table, random *rand.Rand) error {
	write := c.drawWrite(t, firstClientRow+random.IntN(firstQuietRow-firstClientRow), random)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err := t.sampleCommittedLocked(ctx); err != nil {
		return err
	}
	write.err = c.drawServer().Do(ctx, write.arguments...).Err()
	return c.recordWritesLocked(ctx, t, write)
}

// recordWritesLocked takes the replies to writes, with one token for each row, and samples the table.
func (c *client) recordWritesLocked(ctx context.Context, t *table, writes ...rowWrite) (firstErr error) {
	for _, w := range writes {
		switch firstErr = cmp.Or(firstErr, w.err); {
		case w.err == nil:
			t.acknowledged[w.ordinal] = w.effects[0]
			c.acknowledgedCount.Add(1)
		case w.isRefused():
			t.refusedTokens[w.token] = true
		default:
			c.oracle.recordUnknownWrite(t.listKeys(w.ordinal, w.ordinal+1), w.effects...)
			c.oracle.recordUnknownWrite(t.listListKeys(w.ordinal, w.ordinal+1), listEffect)
		}
	}
	sampleErr := t.sampleCommittedLocked(ctx)
	for _, w := range writes {
		if sampleErr != nil && !t.refusedTokens[w.token] {
			c.oracle.recordUnsampledWrite(t.listKeys(w.ordinal, w.ordinal+1), w.effects...)
			c.oracle.recordUnsampledWrite(t.listListKeys(w.ordinal, w.ordinal+1), listEffect)
		}
	}
	return cmp.Or(firstErr, sampleErr)
}

func isErrorReply(err error, prefix string) bool {
	reply, isReply := errors.AsType[redis.Error](err)
	return isReply && strings.HasPrefix(reply.Error(), prefix)
}
