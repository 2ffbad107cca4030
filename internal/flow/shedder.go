package flow

import (
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/clock"
)

// The delays follow from LatencyTarget. See journal/overload-control.md.
const (
	// LatencyTarget is the time within which a read should be answered or refused.
	LatencyTarget = 250 * time.Millisecond
	// MaxQueueDelay is the wait after which a reply would miss LatencyTarget.
	MaxQueueDelay = LatencyTarget * 4 / 5
	// TargetQueueDelay is the wait above which a request counts as late.
	TargetQueueDelay = MaxQueueDelay / 10
	// overloadQueueDelay replaces MaxQueueDelay in an overload, where a longer queue adds no throughput.
	overloadQueueDelay = MaxQueueDelay / 4
	// burstDuration is how long most requests may be late before the queue counts as standing.
	burstDuration = MaxQueueDelay / 2
	// loadPeriod is how long a Load outlasts its cause.
	loadPeriod = LatencyTarget

	// maxLateExcess is the number of punctual requests that end a standing queue.
	maxLateExcess = 16
	// An overload continues while it sheds one request in minShedDivisor. Stalls alone then cannot sustain it.
	minShedDivisor = 8
)

// Load says how much room a process has. The values cross the wire, so they do not change.
type Load uint8

// The loads.
const (
	// LoadNormal means that the queue empties. Nothing is shed.
	LoadNormal Load = iota
	// LoadBusy means that a queue stands. Failover requests are shed while it does.
	LoadBusy
	// LoadOverloaded means that home requests are shed too, and every failover request.
	LoadOverloaded
)

func (l Load) String() string {
	return [...]string{"normal", "busy", "overloaded"}[min(l, LoadOverloaded)]
}

// Shedder decides by queue delay which requests a process refuses (I9). All servers
// of a process share one. It is safe for concurrent use, and takes no lock while
// requests are punctual. The zero value is ready.
type Shedder struct {
	// isActive is false while the load is normal and lateExcess is 0.
	isActive atomic.Bool
	// inputBytes is the input since the start of the intake's period.
	inputBytes atomic.Int64

	mutex sync.Mutex
	// lateExcess is the late requests less the punctual ones, within 0 and maxLateExcess.
	lateExcess int
	// lateDuration is how long the process has worked with a positive lateExcess.
	lateDuration time.Duration
	observedAt   clock.Instant

	// The counts describe the period of load, which ends at periodEndsAt.
	load                     Load
	periodEndsAt             clock.Instant
	observedCount, shedCount int

	intake intake
}

// ShouldShed records that a request, or a batch that arrived together, has waited for
// queueDelay, and reports whether to refuse it. A failover request is one from another region.
func (s *Shedder) ShouldShed(now clock.Instant, queueDelay time.Duration, isFailover bool) bool {
	isLate := queueDelay > TargetQueueDelay
	if !isLate && !s.isActive.Load() {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recordLateness(now, isLate)
	s.endPeriod(now)
	if isStanding := s.lateDuration >= burstDuration; isStanding && queueDelay > MaxQueueDelay {
		s.raiseLoad(now, LoadOverloaded)
	} else if isStanding {
		s.raiseLoad(now, LoadBusy)
	}
	isExcess := s.load == LoadOverloaded && queueDelay > overloadQueueDelay || s.load == LoadBusy && isFailover && isLate
	s.observedCount++
	if isExcess {
		s.shedCount++
	}
	return isExcess || isFailover && s.load == LoadOverloaded
}

// HasSpareCapacity reports whether to accept a failover request whose own queue delay is unknown.
func (s *Shedder) HasSpareCapacity(now clock.Instant) bool {
	load, hasQueue := s.getState(now)
	return load == LoadNormal || load == LoadBusy && !hasQueue
}

// GetLoad returns the load at now.
func (s *Shedder) GetLoad(now clock.Instant) Load {
	load, _ := s.getState(now)
	return load
}

func (s *Shedder) getState(now clock.Instant) (load Load, hasQueue bool) {
	if !s.isActive.Load() {
		return LoadNormal, false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.endPeriod(now)
	return s.load, s.lateExcess > 0
}

func (s *Shedder) recordLateness(now clock.Instant, isLate bool) {
	// A pause of the process, or of its input, is not time spent working on a queue.
	s.lateDuration += min(max(now.Sub(s.observedAt), 0), TargetQueueDelay)
	s.observedAt = max(s.observedAt, now)
	if s.lateExcess == 0 {
		s.lateDuration = 0
	}
	if isLate {
		s.lateExcess = min(s.lateExcess+1, maxLateExcess)
	} else {
		s.lateExcess = max(s.lateExcess-1, 0)
	}
}

func (s *Shedder) raiseLoad(now clock.Instant, load Load) {
	if load > s.load {
		s.startPeriod(now, load)
		s.isActive.Store(true)
	}
}

// endPeriod lowers the load by one level for each period that has shed little.
func (s *Shedder) endPeriod(now clock.Instant) {
	for s.load != LoadNormal && now >= s.periodEndsAt {
		load := s.load
		if s.shedCount*minShedDivisor <= s.observedCount {
			load--
		}
		s.startPeriod(s.periodEndsAt, load)
	}
	s.isActive.Store(s.load != LoadNormal || s.lateExcess > 0)
}

func (s *Shedder) startPeriod(startAt clock.Instant, load Load) {
	s.load, s.periodEndsAt = load, startAt.Add(loadPeriod)
	s.observedCount, s.shedCount = 0, 0
}
