package frontend

import "sync/atomic"

// MaxAbsentMissScore is twice the score from which a session is low priority.
const MaxAbsentMissScore = 64

// Session is the node's state for one client connection. The server allocates a
// zero Session per connection, as an object of its own, because pools and the node keep
// it after the connection has closed. Only the node accesses its fields. Its methods are
// safe for concurrent use, although concurrent reads may be scored as one.
type Session struct {
	// AbsentMissScore rises with each origin read that finds no key, and falls
	// with each that finds one.
	AbsentMissScore int32
}

// RecordOriginRead scores a read that the origin has answered. s may be nil.
func (s *Session) RecordOriginRead(hasFoundKey bool) {
	switch {
	case s == nil:
	case hasFoundKey:
		atomic.StoreInt32(&s.AbsentMissScore, max(atomic.LoadInt32(&s.AbsentMissScore)-1, 0))
	default:
		atomic.StoreInt32(&s.AbsentMissScore, min(atomic.LoadInt32(&s.AbsentMissScore)+1, MaxAbsentMissScore))
	}
}

// IsLowPriority reports whether the session's misses are mostly absent keys. s may be nil.
func (s *Session) IsLowPriority() bool {
	return s != nil && atomic.LoadInt32(&s.AbsentMissScore) >= MaxAbsentMissScore/2
}
