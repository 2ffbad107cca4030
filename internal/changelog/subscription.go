package changelog

import (
	"fmt"
	"slices"
	"time"

	"example.com/lodestar/internal/changelog/storage"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

const (
	// deliveryInterval is the least time between the frames of a live subscription.
	deliveryInterval = 5 * time.Millisecond
	// A frame costs far more than its records, so the interval grows with the
	// subscriptions. maxDeliveryInterval is below the time for which a cache node
	// lets a lookup wait for the log.
	deliveryIntervalPerSubscription = 330 * time.Microsecond
	maxDeliveryInterval             = 45 * time.Millisecond
	// progressInterval is the least time between frames without records.
	progressInterval = 50 * time.Millisecond
	// frameTargetBytes ends a frame. With one more entry a frame has at most
	// 256 KiB, unless it holds a record larger than maxEntryBytes.
	frameTargetBytes = 256<<10 - maxEntryBytes
	// maxScanBytes bounds the entries that one frame covers, and so the length of a turn.
	maxScanBytes = 4 << 20
	// maxConsumerBufferedBytes is the unsent output at which delivery waits.
	maxConsumerBufferedBytes = 2 << 20
	// consumerTimeout is the time without a heartbeat after which delivery to a
	// cache node waits too, so that paused nodes hold no buffers.
	consumerTimeout = 2 * time.Second
	// A congested connection is polled, less often the longer it stays so.
	minCongestionDelay = time.Millisecond
	maxCongestionDelay = 32 * time.Millisecond
)

type subscriptionState uint8

const (
	// subscriptionLive waits for the head to advance.
	subscriptionLive subscriptionState = iota
	// subscriptionLoading waits for a block.
	subscriptionLoading
	// subscriptionScheduled is behind and has its own timer.
	subscriptionScheduled
	// subscriptionQueued is behind and waits for the catch-up rate.
	subscriptionQueued
	subscriptionEnded
)

type subscription struct {
	client *client
	state  subscriptionState
	// request is nil once it has been checked against the log and converted to slots.
	request *wire.Subscribe
	id      uint64
	slots   storage.SlotSet
	// share is the fraction of the partitions that is subscribed.
	share float64
	// isBehind is set from a queue at the start, or after congestion, until the head is reached.
	isBehind bool
	// through is the last record that was scanned, and sentThrough the last Records.Through.
	through, sentThrough keyspace.Index
	sentAt               clock.Instant
	hasSentFrame         bool
	congestionDelay      time.Duration
}

// delivery streams the applied records to subscriptions.
type delivery struct {
	env              rpc.Env
	storage          *storage.Log
	metrics          *metrics
	catchUp          *catchUp
	hasVerifiedLog   func() bool
	rejectConnection func(rpc.Conn, error)

	// frames paces deliverToAll.
	frames        rpc.Pacer
	subscriptions []*subscription
	// queue holds the subscriptions that wait for the catch-up rate, in turn order.
	queue []*subscription
	// buffer holds the records of one frame.
	buffer []byte
}

// getQueueShare returns the multiple of the written bytes that the paced subscriptions need.
func (d *delivery) getQueueShare() (share float64) {
	for _, s := range d.subscriptions {
		if s.isBehind && s.congestionDelay == 0 {
			share += s.share
		}
	}
	return share
}

// deliverBeforeHead sends c the records that let it use the next head at once.
func (d *delivery) deliverBeforeHead(c *client) {
	if c.subscription != nil && c.subscription.state == subscriptionLive {
		d.deliverRecords(c.subscription, true)
	}
}

func (d *delivery) handleSubscribe(c *client, request *wire.Subscribe) {
	d.endSubscription(c)
	if len(request.Partitions) > 0 {
		c.subscription = &subscription{client: c, request: request, id: request.ID, through: request.After.Index, sentAt: clock.Never}
		d.subscriptions = append(d.subscriptions, c.subscription)
		d.deliverRecords(c.subscription, true)
	}
}

func (d *delivery) endSubscription(c *client) {
	if ended := c.subscription; ended != nil {
		ended.state, c.subscription = subscriptionEnded, nil
		// The copy leaves loops over the previous slice intact.
		isEnded := func(s *subscription) bool { return s == ended }
		d.subscriptions = slices.DeleteFunc(slices.Clone(d.subscriptions), isEnded)
		d.queue = slices.DeleteFunc(d.queue, isEnded)
	}
}

func (d *delivery) deliverToAll() {
	d.frames.Interval = min(max(time.Duration(len(d.subscriptions))*deliveryIntervalPerSubscription, deliveryInterval), maxDeliveryInterval)
	d.deliverInState(subscriptionLive)
}

func (d *delivery) resumeSubscriptions() { d.deliverInState(subscriptionLoading) }

func (d *delivery) deliverInState(state subscriptionState) {
	for _, s := range d.subscriptions {
		if s.state == state {
			d.deliverRecords(s, false)
		}
	}
}

// validateSubscription ends s and returns false if the log cannot continue it.
func (d *delivery) validateSubscription(s *subscription) bool {
	if s.through < d.storage.Base.Head || s.request != nil && s.request.After.LogID != d.storage.LogID {
		s.client.conn.Send(&wire.Gap{SubscriptionID: s.id, TrimPoint: keyspace.Offset{LogID: d.storage.LogID, Index: d.storage.Base.Head}})
		d.endSubscription(s.client)
		return false
	}
	if s.request == nil {
		return true
	}
	for _, partition := range s.request.Partitions {
		if int(partition) >= int(d.storage.PartitionCount) {
			d.rejectConnection(s.client.conn, fmt.Errorf("subscribed partition is %d, expected below the log's partition count of %d", partition, d.storage.PartitionCount))
			return false
		}
		for slot, last := d.storage.PartitionCount.GetSlotRange(partition); slot <= last; slot++ {
			s.slots.Add(slot)
		}
	}
	s.share = min(float64(len(s.request.Partitions))/float64(d.storage.PartitionCount), 1)
	s.request, s.isBehind = nil, d.hasQueue(s)
	return true
}

// deliverRecords sends at most one frame and arranges for the next one.
// isProgressDue sends progress even if a frame was sent recently.
func (d *delivery) deliverRecords(s *subscription, isProgressDue bool) {
	s.state = subscriptionLive
	if !d.hasVerifiedLog() || !d.validateSubscription(s) || s.through > d.storage.Applied.Head {
		return
	}
	isSilent := s.client.isCacheNode && d.env.Now().Sub(s.client.heartbeatAt) > consumerTimeout
	if isSilent || s.client.conn.GetBufferedBytes() >= maxConsumerBufferedBytes {
		s.congestionDelay = min(max(2*s.congestionDelay, minCongestionDelay), maxCongestionDelay)
		d.scheduleDelivery(s, s.congestionDelay)
		return
	}
	if s.congestionDelay > 0 {
		s.congestionDelay, s.isBehind = 0, s.isBehind || d.hasQueue(s)
	}
	// A queue that is not empty has its timer.
	if s.isBehind && (len(d.queue) > 0 || d.catchUp.mustWait(&d.catchUp.subscriptions)) {
		s.state, d.queue = subscriptionQueued, append(d.queue, s)
		return
	}
	d.sendFrame(s, isProgressDue)
}

func (d *delivery) sendFrame(s *subscription, isProgressDue bool) {
	s.state = subscriptionLive
	isLoading := d.collectRecords(s)
	if s.isBehind {
		d.catchUp.subscriptions.controller.ChargeBytes(d.env.Now(), len(d.buffer))
		d.metrics.pacedBytes.Add(float64(len(d.buffer)))
		s.isBehind = s.through < d.storage.Applied.Head
	}
	isProgressDue = isProgressDue || d.env.Now().Sub(s.sentAt) >= progressInterval
	if len(d.buffer) > 0 || isProgressDue && (s.through > s.sentThrough || !s.hasSentFrame) {
		s.client.conn.Send(&wire.Records{SubscriptionID: s.id, Through: s.through, Records: d.buffer})
		s.sentThrough, s.sentAt, s.hasSentFrame = s.through, d.env.Now(), true
		d.metrics.sentBytes.Add(float64(len(d.buffer)))
	}
	if isLoading {
		s.state = subscriptionLoading
	} else if s.through < d.storage.Applied.Head {
		d.scheduleDelivery(s, 0)
	}
}

func (d *delivery) scheduleDelivery(s *subscription, delay time.Duration) {
	s.state = subscriptionScheduled
	d.env.After(delay, func() {
		if s.state == subscriptionScheduled {
			d.deliverRecords(s, true)
		}
	})
}

// collectRecords puts the next frame's records in d.buffer, advances s.through,
// and reports whether it stopped at an entry that is not in memory.
func (d *delivery) collectRecords(s *subscription) (isLoading bool) {
	d.buffer = d.buffer[:0]
	if s.through == d.storage.Applied.Head {
		return false
	}
	index := d.storage.FindEntry(s.through)
	for scannedBytes := 0; index <= d.storage.Applied.Index && scannedBytes < maxScanBytes && len(d.buffer) < frameTargetBytes; index++ {
		info := d.storage.GetInfo(index)
		if info.Head <= s.through {
			continue // it added no record
		}
		if isLoading = info.Cached == nil; isLoading {
			break
		}
		d.buffer = appendSubscribedRecords(d.buffer, info.Cached, s)
		s.through = info.Head
		scannedBytes += int(info.Size)
	}
	d.storage.ReadAhead(index)
	return isLoading
}

func appendSubscribedRecords(destination []byte, entry *storage.CachedEntry, s *subscription) []byte {
	if err := entry.BuildDirectory(); err != nil {
		panic(fmt.Sprintf("the leader committed invalid records: %v", err))
	}
	skippedCount := int(s.through + 1 - entry.First)
	return entry.AppendRecords(destination, &s.slots, skippedCount)
}

// hasQueue reports whether the next entry of s is older than queueAge.
func (d *delivery) hasQueue(s *subscription) bool {
	return s.through < d.storage.Applied.Head && d.storage.GetEntryAge(d.storage.FindEntry(s.through)) > queueAge
}

// deliverToQueue sends one frame to each waiting subscription, as far as their rate allows.
func (d *delivery) deliverToQueue() {
	for len(d.queue) > 0 && !d.catchUp.mustWait(&d.catchUp.subscriptions) {
		s := d.queue[0]
		d.queue[0], d.queue = nil, d.queue[1:]
		s.state = subscriptionLive
		if d.hasVerifiedLog() && d.validateSubscription(s) && s.through <= d.storage.Applied.Head {
			d.sendFrame(s, true)
		}
	}
}
