package flow

import (
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/clock"
)

// The delays follow from LatencyTarget. See journal/decisions/overload-control.md.
const (
	// LatencyTarget is the time within which a read should be answered or refused.
	LatencyTarget = 250 * time.Millisecond
	// MaxQueueDelay is the wait after which a reply would miss LatencyTarget.
	MaxQueueDelay = LatencyTarget * 4 / 5
	// TargetQueueDelay is the wait above which a request counts as late.
	TargetQueueDelay = MaxQueueDelay / 10
	// overloadQueueDelay is the mean wait in a heavy overload, where a longer queue adds no throughput.
	// An overload is heavy from heavyExcessShare, which is what a Throttle leaves to the server.
	overloadQueueDelay = MaxQueueDelay * 3 / 16
	heavyExcessShare   = 1 - 1/throttleFactor
	// burstDuration is how long most requests may be late before the queue counts as standing.
	burstDuration = MaxQueueDelay / 2
	// loadPeriod is how long a Load outlasts its cause.
	loadPeriod = LatencyTarget

	// maxLateExcess is the number of punctual requests that end a standing queue.
	maxLateExcess = 16
	// nominalRequestBytes, about a page, is the weight of a request whose size is unknown.
	nominalRequestBytes = 512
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

	mutex sync.Mutex
	// lateExcess is the late requests less the punctual ones, within 0 and maxLateExcess.
	lateExcess int
	// lateDuration is how long the process has worked with a positive lateExcess.
	lateDuration time.Duration
	observedAt   clock.Instant

	load           Load
	periodEndsAt   clock.Instant
	home, failover trafficClass
}

// input is the requests of one socket read.
type input struct {
	queueDelay time.Duration
	size       int
	class      senderClass
	isFailover bool
}

// ShouldShed records that a request, or a batch that arrived together, has waited for
// queueDelay, and reports whether to refuse it.
func (s *Shedder) ShouldShed(now clock.Instant, queueDelay time.Duration) bool {
	if queueDelay <= TargetQueueDelay && !s.isActive.Load() {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recordDelay(now, queueDelay)
	isOverdue := s.isOverdue(queueDelay)
	s.home.recordDecision(nominalRequestBytes, isOverdue)
	return isOverdue
}

// ShouldShedInput is ShouldShed for size bytes of a home client's requests. In a lasting overload it also paces them.
func (s *Shedder) ShouldShedInput(now clock.Instant, queueDelay time.Duration, size int) bool {
	return s.shouldShedInput(now, input{queueDelay: queueDelay, size: size})
}

// ShouldShedThrottledInput is ShouldShedInput for a client that has a Throttle.
func (s *Shedder) ShouldShedThrottledInput(now clock.Instant, queueDelay time.Duration, size int) bool {
	return s.shouldShedInput(now, input{queueDelay: queueDelay, size: size, class: sendersThrottled})
}

// ShouldShedFailoverInput is ShouldShedInput for a client of another region, whose queue never starts an overload.
func (s *Shedder) ShouldShedFailoverInput(now clock.Instant, queueDelay time.Duration, size int) bool {
	return s.shouldShedInput(now, input{queueDelay: min(queueDelay, MaxQueueDelay), size: size, isFailover: true})
}

func (s *Shedder) shouldShedInput(now clock.Instant, in input) bool {
	selected := &s.home
	if in.isFailover {
		selected = &s.failover
	}
	if in.queueDelay <= TargetQueueDelay && !s.isActive.Load() {
		selected.acceptedBytes.Add(int64(in.size))
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recordDelay(now, in.queueDelay)
	if in.isFailover {
		return s.load == LoadOverloaded || selected.shouldShedInput(now, in, TargetQueueDelay, s.load == LoadBusy && in.queueDelay > 2*TargetQueueDelay)
	}
	return selected.shouldShedInput(now, in, s.getAllowedDelay(), s.isOverdue(in.queueDelay))
}

func (s *Shedder) isOverdue(queueDelay time.Duration) bool {
	return s.load == LoadOverloaded && queueDelay > min(2*s.getAllowedDelay(), MaxQueueDelay)
}

// getAllowedDelay returns the mean wait at which an overload holds home requests. It is longest
// for a load that was accepted before the overload, whose waits thus do not prolong it.
func (s *Shedder) getAllowedDelay() time.Duration {
	return time.Duration(float64(overloadQueueDelay) * heavyExcessShare / min(max(s.home.excessShare, heavyExcessShare/4), heavyExcessShare))
}

func (s *Shedder) recordDelay(now clock.Instant, queueDelay time.Duration) {
	s.recordLateness(now, queueDelay > TargetQueueDelay)
	s.endPeriod(now)
	if isStanding := s.lateDuration >= burstDuration; isStanding && queueDelay > MaxQueueDelay {
		s.raiseLoad(now, LoadOverloaded)
	} else if isStanding {
		s.raiseLoad(now, LoadBusy)
	}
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

// raiseLoad starts a period in which home input is not paced, so a stall costs only the requests that it has made overdue.
func (s *Shedder) raiseLoad(now clock.Instant, load Load) {
	if load > s.load {
		s.load, s.periodEndsAt = load, now.Add(loadPeriod)
		s.home.resetCounts()
		s.failover.resetCounts()
		s.isActive.Store(true)
	}
}

// endPeriod lowers the load by one level for each period in which both traffic classes have shed little.
func (s *Shedder) endPeriod(now clock.Instant) {
	for ; s.load != LoadNormal && now >= s.periodEndsAt; s.periodEndsAt = s.periodEndsAt.Add(loadPeriod) {
		s.home.endPeriod()
		s.failover.endPeriod()
		if !s.home.isPaced && !s.failover.isPaced {
			s.load--
		}
	}
	s.isActive.Store(s.load != LoadNormal || s.lateExcess > 0)
}
