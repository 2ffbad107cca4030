package resp

import (
	"sync"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
)

const (
	missingStateRetention = 10 * time.Minute
	maxMissingStateCount  = 4096
)

// missingStates holds the keys whose writes have returned no state, for a cause that a retry would meet again.
// Their reads are not overtaken, so the retry of a refused one is answered. It is safe for concurrent use.
type missingStates struct {
	mutex     sync.Mutex
	expiresAt map[keyspace.Hash]clock.Instant
}

// recordWrite adds the key of an acknowledged write whose state is not available, or of an invalid one whose state was requested.
func (m *missingStates) recordWrite(now clock.Instant, write *operation) {
	isInvalid := write.request.ReturnsState && write.result.Status == frontend.StatusInvalid
	if !isInvalid && write.result.WrittenKind != keyspace.KindInvalidated && !write.lacksValue() {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.expiresAt == nil || len(m.expiresAt) == maxMissingStateCount {
		m.expiresAt = map[keyspace.Hash]clock.Instant{}
	}
	m.expiresAt[keyspace.HashKey(write.request.Key)] = now.Add(missingStateRetention)
}

func (m *missingStates) containsKey(now clock.Instant, key []byte) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return now < m.expiresAt[keyspace.HashKey(key)]
}
