package admission

import (
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

const (
	// resultRetention covers the regions whose requests arrive after a read ends.
	resultRetention = 500 * time.Millisecond

	maxResultBytes      = 64 << 20
	resultOverheadBytes = 192
)

// result is the outcome of one successful origin read.
type result struct {
	key                string
	reply              wire.OriginReadReply
	sentAt, receivedAt clock.Instant
}

// reachesOffset ignores the age: a node installs an old result too, and its log then proves it fresh.
func (r *result) reachesOffset(required keyspace.Offset) bool {
	return r.reply.Evidence.LogID == required.LogID && r.reply.Evidence.AsOf >= required.Index
}

func (r *result) getSize() int { return resultOverheadBytes + len(r.key) + len(r.reply.Value) }

// resultCache keeps each key's latest result for resultRetention, within maxResultBytes.
type resultCache struct {
	byKey     map[string]*result
	byAge     []*result // oldest first; includes replaced results
	sizeBytes int
}

// findResult returns the unexpired result for key, or nil.
func (c *resultCache) findResult(now clock.Instant, key []byte) *result {
	if found := c.byKey[string(key)]; found != nil && now.Sub(found.receivedAt) <= resultRetention {
		return found
	}
	return nil
}

func (c *resultCache) addResult(added *result) {
	c.byKey[added.key] = added
	c.byAge = append(c.byAge, added)
	c.sizeBytes += added.getSize()
	c.evictResults(added.receivedAt)
}

func (c *resultCache) evictResults(now clock.Instant) {
	for len(c.byAge) > 0 && (c.sizeBytes > maxResultBytes || now.Sub(c.byAge[0].receivedAt) > resultRetention) {
		oldest := c.byAge[0]
		c.byAge[0] = nil
		c.byAge = c.byAge[1:]
		c.sizeBytes -= oldest.getSize()
		if c.byKey[oldest.key] == oldest {
			delete(c.byKey, oldest.key)
		}
	}
}
