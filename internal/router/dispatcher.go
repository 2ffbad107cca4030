package router

import (
	"hash/crc32"
	"math/rand/v2"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/routing"
)

// The request IDs of a dispatcher start at its index << dispatcherIDShift, so a result's ID names its dispatcher.
const dispatcherIDShift = 48

// DispatcherBytes covers the buffers that a Dispatcher retains: two for its inbox, and one for its batches.
const DispatcherBytes = 2*2*maxInboxBytes + maxBatchBytes

// Dispatcher routes operations on the router's topology, and owns them until they end. Its methods
// are called in turns, which start with BeginTurn and end with Advance. Its own turns do not
// overlap, but those of different dispatchers do. Operations of different dispatchers have no order.
type Dispatcher struct {
	router *Router
	config *Config
	index  int
	self   dispatcherSet
	random *rand.Rand
	// now is the time of the current turn.
	now clock.Instant

	// topology and tickCount are the latest of the router's that this dispatcher has followed.
	topology  *topology
	tickCount uint64
	sharedState
	// channels is parallel to topology.links.
	channels, gateways []*channel
	channelsByLink     map[*link]*channel
	// shards has at least topology.shardCount elements.
	shards []*routeTable
	// regionWindows is indexed by the region's name.
	regionWindows          map[string]*regionWindow
	regionWindowsUpdatedAt clock.Instant
	// discarded has no link. It holds the reads whose values exceeded MaxIncompleteReplyBytes.
	discarded channel

	timers                             timerHeap
	pageCount                          uint32
	pendingPageCount, openChannelCount int
	freePages                          []*page
	// hasReleased is true if any of shards has a count in released.
	hasReleased bool

	batchBuilder
	report report
	replyState
	inbox inbox
}

func newDispatcher(now clock.Instant, r *Router, index int) *Dispatcher {
	d := &Dispatcher{
		router: r, config: &r.config, index: index, self: 1 << index, random: rand.New(rand.NewPCG(r.config.Random.Uint64(), uint64(index))),
		channelsByLink: map[*link]*channel{}, regionWindows: map[string]*regionWindow{}, sharedState: sharedState{activeCount: 1}, report: report{number: 1},
	}
	d.BeginTurn(now)
	return d
}

// BeginTurn applies the results and the topology that have arrived since the last turn. Handlers may run in it.
func (d *Dispatcher) BeginTurn(now clock.Instant) {
	d.now = now
	d.catchUp()
}

// Advance ends a turn. It runs the timers and sends the batches that are due. It returns when to run the next turn.
func (d *Dispatcher) Advance(now clock.Instant) clock.Instant {
	d.now = now
	d.wakeRecipients()
	for {
		// Between a grant and its exchange, the channel must keep its connection.
		if len(d.batches) == 0 {
			d.catchUp()
		} else {
			d.encodeBatches()
		}
		d.releasePending()
		if wakeAt, isSettled := d.exchange(); isSettled {
			return wakeAt
		}
	}
}

// GetNow returns the time of the current turn.
func (d *Dispatcher) GetNow() clock.Instant { return d.now }

// Submit starts the operations of one page. Their handlers may run before it returns.
func (d *Dispatcher) Submit(now clock.Instant, operations ...*Operation) {
	if len(operations) == 0 {
		return
	}
	d.now = now
	current := d.newPage(len(operations))
	d.report.callerCounts = append(d.report.callerCounts, d.pendingPageCount)
	for _, operation := range operations {
		d.initialize(operation, current)
	}
	excesses := d.admitOperations(operations)
	for index, operation := range operations {
		if operation.isAdmitted {
			d.startOperation(operation)
		} else {
			d.fail(operation, frontend.RefusalOverloaded, excesses[index], nil)
		}
	}
}

func (d *Dispatcher) newPage(operationCount int) *page {
	if len(d.freePages) == 0 {
		d.freePages = append(d.freePages, new(page))
	}
	created := d.freePages[len(d.freePages)-1]
	d.freePages = d.freePages[:len(d.freePages)-1]
	d.pageCount++
	d.pendingPageCount++
	*created = page{startedAt: d.now, sequence: d.pageCount, remainingCount: operationCount, rank: d.random.Float64()}
	return created
}

func (d *Dispatcher) endPage(ended *page) {
	d.pendingPageCount--
	if len(d.freePages)*d.config.DispatcherCount < d.config.MaxPendingKeys {
		d.freePages = append(d.freePages, ended)
	}
}

func (d *Dispatcher) initialize(operation *Operation, current *page) {
	operation.progress = progress{}
	operation.page, operation.deadline, operation.stage = current, d.now.Add(d.config.Timeout), stageUnsent
	operation.hash, operation.slot = crc32.Checksum(operation.Key, keyHashTable), keyspace.GetSlot(operation.Key)
	operation.shardIndex = uint8(d.topology.shardCount.LocateSlot(operation.slot))
	if operation.Deadline != 0 {
		operation.deadline = min(operation.deadline, operation.Deadline)
	}
	if operation.deadline.Sub(d.now) <= routing.MaxReplyTimeout+TickInterval {
		d.timers.watch(operation)
	}
}

// Cancel ends an operation of this dispatcher with cause, unless it has ended. If it is still queued, it is never sent.
func (d *Dispatcher) Cancel(operation *Operation, cause error) {
	if operation.stage != stageDone {
		d.fail(operation, frontend.RefusalTimeout, cause.Error(), cause)
	}
}

// tick takes time in proportion to the channels, and to the operations that have become due since the last one.
func (d *Dispatcher) tick() {
	for len(d.timers) > 0 && d.timers[0].deadline <= d.now {
		d.expireOperation(d.timers[0])
	}
	d.updateRegionWindows()
	for _, c := range d.channels {
		c.throttle.Update(d.now)
		if c.connection != nil {
			d.maintainChannel(c)
		}
	}
	for _, s := range d.shards {
		d.expireAttempts(&s.parked)
	}
	d.discardStalledFrames()
	d.resendDiscardedReads()
}

func (d *Dispatcher) maintainChannel(c *channel) {
	if c.attempts.openCount > 0 {
		d.updateChannel(c, 0)
	}
	d.expireResidentReads(c)
	d.rerouteSent(c)
	d.limitSentWaits(c)
	d.handleSlowAttempts(c)
	d.maintainWindow(c)
	d.expireAttempts(c)
	if c.role == roleGateway && c.attempts.countInFlight() > 0 && d.isReplyLate(c) {
		if d.now.Sub(c.probedAt) >= d.getSilence(c) {
			c.probedAt = d.now
		}
		d.updateChannel(c, requestProbe)
	}
}
