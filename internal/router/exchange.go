package router

import (
	"iter"
	"math/bits"
	"slices"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/network/routing"
)

// An exchange ends each turn. Under Router.mutex, the dispatcher tells the monitor what has changed
// in the turn and runs the monitor's timers. It takes time in proportion to the links that changed, not to the keys.

const maxExchangeAttempts = 4 * maxBatchOperations

// dispatcherSet has a bit for the index of each member.
type dispatcherSet uint64

func (s *dispatcherSet) setMember(member dispatcherSet, isMember bool) {
	if *s &^= member; isMember {
		*s |= member
	}
}

func (s dispatcherSet) listIndexes() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := uint64(s); rest != 0 && yield(bits.TrailingZeros64(rest)); {
			rest &= rest - 1
		}
	}
}

// activity is what the monitor knows of the dispatchers, apart from each link's sendQueue.
type activity struct {
	// active has the dispatchers with a pending page or an open attempt, and due those that need a turn.
	active, due dispatcherSet
	pageCount   int
	// hasNewPages is true if a page has started since the last tick.
	hasNewPages bool
	// The dispatcher in waker has been asked to call Advance at wakeAt. The others need no timer.
	waker  dispatcherSet
	wakeAt clock.Instant
}

// wakeActive includes the first dispatcher, which holds the incomplete replies of all.
func (a *activity) wakeActive() { a.due |= a.active | 1 }

// report is what a dispatcher has yet to tell the monitor.
type report struct {
	// channels holds those whose request is not zero, or whose channelLoad may have changed.
	channels []*channel
	// callerCounts has the dispatcher's number of pending pages at each Submit.
	callerCounts []int
	counts       attemptCounts
	// number starts at 1. chargeCount counts the channels with a new attempt: the messages that sending at once would take.
	number      uint64
	chargeCount int
	// sentPageCount is the number of pending pages that the monitor knows of.
	sentPageCount int
}

// sharedState is what a dispatcher copies from the monitor in each exchange.
type sharedState struct {
	roundInterval time.Duration
	batchingMode  BatchingMode
	// activeCount is the number of active dispatchers, and at least 1. They divide the bounds on a link's queue.
	activeCount int
}

// exchange returns false if the dispatcher has further work in this turn, and must then call it again.
func (d *Dispatcher) exchange() (wakeAt clock.Instant, isSettled bool) {
	m := d.router.lockMonitor(d.now)
	d.sendReport(m)
	if m.now >= m.tickAt && !m.isClosed {
		m.tick()
	}
	m.publishTopology()
	d.sharedState = sharedState{m.schedule.Pace.RoundInterval, m.batchingMode, max(bits.OnesCount64(uint64(m.activity.active)), 1)}
	// A batch is encoded only on the current topology, so a link's grant is for the connection that its channel has.
	if d.isCurrent() {
		wakeAt = m.sendDueMessages(d.self)
		d.takeGrants(m)
		isSettled = len(d.batches) == 0
	}
	due := m.activity.due &^ d.self
	m.activity.due = 0
	d.router.unlockMonitor()
	for index := range due.listIndexes() {
		d.router.transport.WakeDispatcher(index)
	}
	return wakeAt, isSettled
}

// sendDueMessages returns when caller must call Advance for the monitor's timers.
func (m *monitor) sendDueMessages(caller dispatcherSet) clock.Instant {
	if m.isClosed {
		return forever
	}
	a, wakeAt := &m.activity, min(m.tickAt, m.schedule.Send(m.now, m.activity.pageCount))
	if wakeAt != a.wakeAt || a.waker == 0 {
		a.waker, a.wakeAt = caller, wakeAt
	}
	if a.waker != caller {
		return forever
	}
	return wakeAt
}

// takeGrants leaves most of a large round for the next exchanges, so that one small buffer serves them all.
func (d *Dispatcher) takeGrants(m *monitor) {
	grants, takenCount := m.schedule.grants[d.index], 0
	for attemptCount := 0; takenCount < len(grants) && attemptCount < maxExchangeAttempts; takenCount++ {
		// A link without a channel has been removed since the grant.
		if c := d.channelsByLink[grants[takenCount]]; c != nil {
			d.batches, attemptCount = append(d.batches, encodedBatch{channel: c}), attemptCount+c.countSendable()
		}
	}
	m.schedule.grants[d.index] = slices.Delete(grants, 0, takenCount)
}

func (d *Dispatcher) sendReport(m *monitor) {
	r, a := &d.report, &m.activity
	otherPageCount := a.pageCount - r.sentPageCount
	for _, callerCount := range r.callerCounts {
		m.schedule.RecordCall(m.now, otherPageCount+callerCount)
		a.hasNewPages = true
		m.resumeTicks()
	}
	a.pageCount, r.sentPageCount = otherPageCount+d.pendingPageCount, d.pendingPageCount
	m.schedule.ChargeMessages(m.now, r.chargeCount)
	r.number, r.chargeCount = r.number+1, 0
	d.handOverBatches(m)
	for _, c := range r.channels {
		d.reportChannel(m, c)
	}
	a.active.setMember(d.self, d.pendingPageCount+d.openChannelCount > 0)
	m.statistics.ResendCount += r.counts.ResendCount
	m.statistics.HedgeCount += r.counts.HedgeCount
	m.statistics.ThrottledCount += r.counts.ThrottledCount
	clear(r.channels)
	r.channels, r.callerCounts, r.counts = r.channels[:0], r.callerCounts[:0], attemptCounts{}
}

func (d *Dispatcher) handOverBatches(m *monitor) {
	frames := d.frames
	for _, batch := range d.batches {
		c := batch.channel
		batch.messageNumber = m.addBatch(c.link, d.self, c.connection, frames[:batch.size])
		if frames = frames[batch.size:]; batch.size > 0 {
			c.window.recordBatch(batch.sentBatch)
		}
	}
	clear(d.batches)
	if d.batches, d.frames = d.batches[:0], d.frames[:0]; cap(d.frames) > maxBatchBytes {
		d.frames = nil
	}
}

// reportChannel touches the link, which other cores write, only if it has to.
func (d *Dispatcher) reportChannel(m *monitor, c *channel) {
	l, request, load := c.link, c.request, c.getLoad()
	c.request, c.isInReport = 0, false
	if previous := c.reportedLoad; load != previous {
		c.reportedLoad = load
		l.queue.open.setMember(d.self, load.isOpen)
		l.queue.inFlight.setMember(d.self, load.isInFlight)
		l.queue.sendable.setMember(d.self, load.isSendable)
		l.queue.full.setMember(d.self, load.isFull)
		if load.isOpen && !previous.isOpen {
			d.openChannelCount++
		} else if previous.isOpen && !load.isOpen {
			d.openChannelCount--
		}
		if load.isSendable && (!previous.isSendable || load.isFull || !load.isInFlight) {
			request |= requestSend
		}
	}
	if request&requestSend != 0 && load.isSendable {
		m.schedule.request(l)
	}
	if request&requestExpedite != 0 {
		m.schedule.expedite(m.now, l)
	}
	if request&^(requestSend|requestExpedite) != 0 && c.connection != nil && c.connection == l.connection {
		m.handleConnectionRequest(l, request)
	}
}

func (m *monitor) handleConnectionRequest(l *link, request channelRequest) {
	if request&requestPing != 0 {
		m.requestPing(l, 0)
	}
	if request&requestProbe != 0 {
		m.requestPing(l, routing.ProbeInterval)
	}
	if request&requestReconnect != 0 && l.duty == dutyActive {
		l.duty = dutyRotating
		m.updateHealth(l)
	}
	if request&requestShardCheck != 0 {
		l.servesOtherShard = true
		m.updateHealth(l)
	}
}
