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
	// overloadQueueDelay is the mean wait in a heavy overload, where a longer queue adds no throughput.
	overloadQueueDelay = MaxQueueDelay * 3 / 16
	// burstDuration is how long most requests may be late before the queue counts as standing.
	burstDuration = MaxQueueDelay / 2
	// loadPeriod is how long a Load outlasts its cause.
	loadPeriod = LatencyTarget

	// maxLateExcess is the number of punctual requests that end a standing queue.
	maxLateExcess = 16
	// nominalRequestBytes, about a page, is the weight of a request whose size is unknown.
	nominalRequestBytes = 512
	// A load continues while it sheds more than minShedShare of the requests. An overload is heavy
	// from heavyShedShare, which is what a Throttle leaves to the server.
	minShedShare   = 1.0 / 8
	heavyShedShare = 1 - 1/throttleFactor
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
	// acceptedBytes is the accepted input since the start of the intake's period.
	acceptedBytes atomic.Int64

	mutex sync.Mutex
	// lateExcess is the late requests less the punctual ones, within 0 and maxLateExcess.
	lateExcess int
	// lateDuration is how long the process has worked with a positive lateExcess.
	lateDuration time.Duration
	observedAt   clock.Instant

	// The counts describe the period of load, which ends at periodEndsAt.
	load                     Load
	periodEndsAt             clock.Instant
	observedBytes, shedBytes int
	// shedShare is that of the previous period. It is 0 in the first period of a load.
	shedShare float64

	intake intake
}

// ShouldShed records that a request, or a batch that arrived together, has waited for
// queueDelay, and reports whether to refuse it. A failover request is one from another region.
func (s *Shedder) ShouldShed(now clock.Instant, queueDelay time.Duration, isFailover bool) bool {
	if queueDelay <= TargetQueueDelay && !s.isActive.Load() {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isFailover {
		// Its backlog is no reason to refuse home requests.
		queueDelay = min(queueDelay, MaxQueueDelay)
	}
	s.recordDelay(now, queueDelay)
	if isFailover && s.load == LoadOverloaded {
		return true
	}
	isExcess := s.isOverdue(queueDelay) || s.load == LoadBusy && isFailover && queueDelay > TargetQueueDelay
	s.recordVerdict(nominalRequestBytes, isExcess)
	return isExcess
}

// ShouldShedInput is ShouldShed for size bytes of a home client's requests. In a lasting overload it also paces them.
func (s *Shedder) ShouldShedInput(now clock.Instant, queueDelay time.Duration, size int) bool {
	return s.shouldShedInput(now, queueDelay, size, sendersUnthrottled)
}

// ShouldShedThrottledInput is ShouldShedInput for a client that has a Throttle.
func (s *Shedder) ShouldShedThrottledInput(now clock.Instant, queueDelay time.Duration, size int) bool {
	return s.shouldShedInput(now, queueDelay, size, sendersThrottled)
}

func (s *Shedder) shouldShedInput(now clock.Instant, queueDelay time.Duration, size int, class senderClass) bool {
	if queueDelay <= TargetQueueDelay && !s.isActive.Load() {
		s.acceptedBytes.Add(int64(size))
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recordDelay(now, queueDelay)
	s.intake.recordDelay(queueDelay, size)
	if now.Sub(s.intake.periodStart) >= intakePeriod {
		s.intake.endPeriod(now, s.isPacing(), s.acceptedBytes.Swap(0), s.getAllowedDelay())
	}
	isExcess := s.isOverdue(queueDelay) || s.isPacing() && !s.intake.takeTokens(now, class, size, s.getAllowedDelay())
	s.recordVerdict(size, isExcess)
	if !isExcess {
		s.acceptedBytes.Add(int64(size))
	}
	return isExcess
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

func (s *Shedder) recordVerdict(size int, isShed bool) {
	s.observedBytes += size
	if isShed {
		s.shedBytes += size
	}
}

// isPacing is false in an overload's first period, so a stall costs only the requests that it has made overdue.
func (s *Shedder) isPacing() bool { return s.load == LoadOverloaded && s.shedShare > 0 }

func (s *Shedder) isOverdue(queueDelay time.Duration) bool {
	return s.load == LoadOverloaded && queueDelay > 2*s.getAllowedDelay()
}

// getAllowedDelay returns the mean wait at which an overload holds the queue. It rises as the shed
// share falls, so the waits of a load that was served before an overload do not prolong it.
func (s *Shedder) getAllowedDelay() time.Duration {
	return time.Duration(float64(overloadQueueDelay) * heavyShedShare / min(max(s.shedShare, minShedShare), heavyShedShare))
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
		s.shedShare = 0
		s.isActive.Store(true)
	}
}

// endPeriod lowers the load by one level for each period that has shed little.
func (s *Shedder) endPeriod(now clock.Instant) {
	for s.load != LoadNormal && now >= s.periodEndsAt {
		load := s.load
		s.shedShare = float64(s.shedBytes) / float64(max(s.observedBytes, 1))
		if s.shedShare <= minShedShare {
			load--
		}
		s.startPeriod(s.periodEndsAt, load)
	}
	s.isActive.Store(s.load != LoadNormal || s.lateExcess > 0)
}

func (s *Shedder) startPeriod(startAt clock.Instant, load Load) {
	s.load, s.periodEndsAt = load, startAt.Add(loadPeriod)
	s.observedBytes, s.shedBytes = 0, 0
}
