package client

import (
	"bytes"
	"sync/atomic"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/nearcache"
	"example.com/lodestar/internal/router"
)

// minNearCacheBytes leaves most of Options.NearCacheBytes to the copies.
const minNearCacheBytes = 1 << 20

// noNode answers the hits. A copy is not in the order of the node that it came from.
var noNode wire.Member

// nearCache is a client's use of a nearcache.Cache. It is safe for concurrent use.
type nearCache struct {
	copies *nearcache.Cache
	// steps also ends the copies after a suspension, which the client's clock omits (I4).
	steps *clock.StepDetector
	// writtenAt is, for each slot, at or past the record of each acknowledged write. A
	// copy must be current through it, because a read that precedes a write can return after it.
	writtenAt [keyspace.SlotCount]atomic.Uint64
	// session scores the misses, which a server does not do for a connection that asks for evidence.
	session frontend.Session
}

func newNearCache(limitBytes int, readClock func() clock.Instant) *nearCache {
	return &nearCache{
		copies: nearcache.New(limitBytes-8*keyspace.SlotCount, nearcache.ProxyHotReadCount),
		steps:  clock.NewStepDetector(readClock, clock.ReadWallOffset),
	}
}

// answerReads answers the keys of c that have a fresh copy, and removes them from c.keys. It reports whether that was all of them.
// One read of a copy that is due goes to a server, which refreshes the copy and checks the credential.
func (n *nearCache) answerReads(c *call) (isComplete bool) {
	steppedAt, now := n.steps.DetectStep(), c.client.readClock()
	rest, missed, isComplete := c.keys, c.keys[:0], true
	for index, size := range c.keySizes {
		if size > keyspace.MaxKeyBytes {
			isComplete = false
			continue
		}
		key := rest[:size]
		rest = rest[size:]
		held := n.copies.Get(keyspace.HashKey(key), key)
		if held == nil || !held.CanAnswer(now, steppedAt) || held.Version < c.request.readOptions.MinVersion ||
			uint64(held.Evidence.AsOf) < n.writtenAt[keyspace.GetSlot(key)].Load() || held.ClaimRefresh(now) {
			missed, isComplete = append(missed, key...), false
			continue
		}
		c.keySizes[index] = answeredKeySize
		c.answers[index] = answer{version: held.Version, node: &noNode, receivedAt: now, exists: held.Kind == keyspace.KindValue}
		if held.Kind == keyspace.KindValue {
			c.answers[index].value = c.copyValue(held.Value)
		}
	}
	c.keys = missed
	return isComplete
}

// recordOutcome precedes the return of an answer or an acknowledgement to its caller.
func (n *nearCache) recordOutcome(operation *router.Operation, outcome *router.Outcome) {
	now, key, hash := outcome.ReceivedAt, operation.Key, keyspace.HashKey(operation.Key)
	if operation.Kind != frontend.OperationRead {
		n.recordWrite(keyspace.GetSlot(key), uint64(outcome.Evidence.WrittenAt))
	} else if outcome.Source == frontend.SourceOrigin {
		n.session.RecordOriginRead(outcome.Exists)
	}
	if operation.Kind != frontend.OperationRead || outcome.IsStale {
		n.copies.Invalidate(now, hash, key, outcome.Version)
		return
	}
	candidate := nearcache.MakeCopy(key, &outcome.Result, outcome.SentAt.Add(-outcome.Evidence.Age))
	// The reads of one batch share a reply, which is stored once.
	held := n.copies.Get(hash, key)
	if held == nil && n.copies.CountMiss(now, hash) || held != nil && (held.ValidAt != candidate.ValidAt || held.Version != candidate.Version) {
		candidate.Value = bytes.Clone(candidate.Value)
		n.copies.Put(now, hash, &candidate)
	}
}

func (n *nearCache) recordWrite(slot keyspace.Slot, writtenAt uint64) {
	for latest := n.writtenAt[slot].Load(); latest < writtenAt; latest = n.writtenAt[slot].Load() {
		n.writtenAt[slot].CompareAndSwap(latest, writtenAt)
	}
}
