package quota

import (
	"cmp"
	"container/list"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
)

const (
	// AuthenticationGrace is how long a new connection cannot be evicted.
	AuthenticationGrace = 100 * time.Millisecond
	// After lateAuthenticationAge without a credential, a connection is evicted before any that has one.
	lateAuthenticationAge = 2 * time.Second
	// reservedConnectionCount connections of a port are admitted whatever the other ports hold.
	reservedConnectionCount = 8
	// idleScanInterval bounds the cost of looking for idle connections while new ones keep arriving.
	idleScanInterval = 100 * time.Millisecond
)

// ConnectionTable admits the client connections of all ports of a process. At a limit, it evicts unauthenticated
// and idle connections for a new one. The memory of requests has no part in admission. It is safe for concurrent use.
type ConnectionTable struct {
	bufferLimit  *frontend.BufferLimit
	maxPortCount int
	// TLSBytes is the memory outside the limit that is planned for TLS. Set it before the first connection.
	TLSBytes int64
	// MaxCount bounds the connections of all ports together. It may be lowered before the first connection.
	MaxCount int
	// ReadClock may be replaced before the first connection.
	ReadClock func() clock.Instant

	mutex sync.Mutex // guards the fields below, and those of each Port and Slot that say so
	// The lists hold *Slot, in the order of admission and of authentication.
	unauthenticated, authenticated list.List
	// idle holds the slots that were evictable at scannedAt, longest idle first.
	idle      []*Slot
	scannedAt clock.Instant
}

// NewConnectionTable returns a table that admits up to maxPortCount connections on each port, as far as limit allows.
func NewConnectionTable(bufferLimit *frontend.BufferLimit, maxPortCount int) *ConnectionTable {
	return &ConnectionTable{bufferLimit: bufferLimit, maxPortCount: maxPortCount, MaxCount: math.MaxInt, ReadClock: clock.Now}
}

// ComputeTLSCharge returns the part of a connection's largest TLS memory, maxBytes, that it reserves in the limit. The rest
// is in TLSBytes. The parts are in proportion to the two limits, so connections that fit in the limit also fit in TLSBytes.
func (t *ConnectionTable) ComputeTLSCharge(maxBytes int) int {
	return maxBytes - int(int64(maxBytes)*t.TLSBytes/(t.TLSBytes+t.bufferLimit.GetMaxConnectionBytes()))
}

// Port is one listener's part of Table. Its exported fields are required.
type Port struct {
	Table *ConnectionTable
	// MaxBytes bounds the memory of the port's connections.
	MaxBytes int
	// MinIdleTime is how long an authenticated connection must be idle before it can be evicted.
	MinIdleTime time.Duration

	count, usedBytes int // guarded by Table.mutex
}

// Slot is an admitted connection.
type Slot struct {
	port    *Port
	size    int
	onEvict func()
	// idleSince is a clock.Instant, or 0 while the connection is busy.
	idleSince       atomic.Int64
	admittedAt      clock.Instant
	isAuthenticated atomic.Bool
	// element is guarded by the table's mutex. It is nil after release.
	element *list.Element
}

// Admit reserves size bytes for a connection, or returns nil if no eviction makes room. onEvict must
// start to close the connection, whose slot is then released. It must not block or call the table.
func (p *Port) Admit(size int, onEvict func()) *Slot {
	t := p.Table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := t.ReadClock()
	for p.count >= t.maxPortCount || p.usedBytes+size > p.MaxBytes {
		if !t.evictSlot(now, p) {
			return nil
		}
	}
	if hasRoom := t.makeRoom(now, size) && t.freeSlot(now); !hasRoom && p.count >= reservedConnectionCount {
		return nil
	}
	t.bufferLimit.ChargeConnections(size)
	p.count, p.usedBytes = p.count+1, p.usedBytes+size
	s := &Slot{port: p, size: size, onEvict: onEvict, admittedAt: now}
	s.element = t.unauthenticated.PushBack(s)
	return s
}

// GetMaxCount returns the limit on the port's connections, if each has size bytes.
func (p *Port) GetMaxCount(size int) int {
	return min(p.Table.maxPortCount, p.Table.MaxCount, p.MaxBytes/size)
}

// MakeRoom evicts connections, as far as it can, until an admitted one can grow by size bytes.
func (t *ConnectionTable) MakeRoom(size int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.makeRoom(t.ReadClock(), size)
}

func (t *ConnectionTable) makeRoom(now clock.Instant, size int) bool {
	for t.bufferLimit.GetAvailableConnectionBytes() < int64(size) {
		if !t.evictSlot(now, nil) {
			return false
		}
	}
	return true
}

// freeSlot evicts connections until there are fewer than MaxCount.
func (t *ConnectionTable) freeSlot(now clock.Instant) bool {
	for t.unauthenticated.Len()+t.authenticated.Len() >= t.MaxCount {
		if !t.evictSlot(now, nil) {
			return false
		}
	}
	return true
}

// evictSlot evicts a connection of port, or of any port if that is nil.
func (t *ConnectionTable) evictSlot(now clock.Instant, port *Port) bool {
	victim := t.findUnauthenticatedSlot(now, port)
	if victim == nil || now.Sub(victim.admittedAt) < lateAuthenticationAge {
		victim = cmp.Or(t.findIdleSlot(now, port), victim)
	}
	if victim != nil {
		victim.releaseLocked()
		victim.onEvict()
	}
	return victim != nil
}

func (t *ConnectionTable) findUnauthenticatedSlot(now clock.Instant, port *Port) *Slot {
	for element := t.unauthenticated.Front(); element != nil; element = element.Next() {
		if s := element.Value.(*Slot); now.Sub(s.admittedAt) < AuthenticationGrace {
			break
		} else if port == nil || s.port == port {
			return s
		}
	}
	return nil
}

func (t *ConnectionTable) findIdleSlot(now clock.Instant, port *Port) *Slot {
	if now.Sub(t.scannedAt) >= idleScanInterval {
		t.scanIdleSlots(now)
	}
	for len(t.idle) > 0 && !t.idle[0].isEvictable(now) {
		t.idle[0], t.idle = nil, t.idle[1:]
	}
	for _, s := range t.idle {
		if (port == nil || s.port == port) && s.isEvictable(now) {
			return s
		}
	}
	return nil
}

func (t *ConnectionTable) scanIdleSlots(now clock.Instant) {
	t.idle, t.scannedAt = nil, now
	for element := t.authenticated.Front(); element != nil; element = element.Next() {
		if s := element.Value.(*Slot); s.isEvictable(now) {
			t.idle = append(t.idle, s)
		}
	}
	slices.SortStableFunc(t.idle, func(a, b *Slot) int { return cmp.Compare(a.idleSince.Load(), b.idleSince.Load()) })
}

func (s *Slot) isEvictable(now clock.Instant) bool {
	idleSince := clock.Instant(s.idleSince.Load())
	return s.element != nil && idleSince != 0 && now.Sub(idleSince) >= s.port.MinIdleTime
}

// MarkAuthenticated follows a request that needed access and had it.
func (s *Slot) MarkAuthenticated() {
	if s.isAuthenticated.Load() {
		return
	}
	t := s.port.Table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !s.isAuthenticated.Swap(true) && s.element != nil {
		s.element = t.authenticated.PushBack(t.unauthenticated.Remove(s.element))
	}
}

// MarkIdle restarts the connection's idle time.
func (s *Slot) MarkIdle(now clock.Instant) { s.idleSince.Store(int64(now)) }

// GetIdleTime returns the time since the last MarkIdle, or 0 for a busy connection.
func (s *Slot) GetIdleTime(now clock.Instant) time.Duration {
	if idleSince := clock.Instant(s.idleSince.Load()); idleSince != 0 {
		return max(now.Sub(idleSince), 0)
	}
	return 0
}

// MarkBusy keeps an authenticated connection from eviction until MarkIdle.
func (s *Slot) MarkBusy() { s.idleSince.Store(0) }

// Release returns the connection's memory to the limit. Later calls do nothing.
func (s *Slot) Release() {
	s.port.Table.mutex.Lock()
	defer s.port.Table.mutex.Unlock()
	s.releaseLocked()
	s.onEvict = nil // The table's idle list would keep the connection allocated.
}

func (s *Slot) releaseLocked() {
	if s.element == nil {
		return
	}
	p, t := s.port, s.port.Table
	// Remove ignores an element of another list.
	t.unauthenticated.Remove(s.element)
	t.authenticated.Remove(s.element)
	s.element, p.count, p.usedBytes = nil, p.count-1, p.usedBytes-s.size
	t.bufferLimit.ChargeConnections(-s.size)
}
