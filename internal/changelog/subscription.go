package changelog

import (
	"fmt"
	"slices"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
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
	slots   slotSet
	// share is the fraction of the partitions that is subscribed.
	share float64
	// isBehind is set from a backlog at the start, or after congestion, until the head is reached.
	isBehind bool
	// through is the last record that was scanned, and sentThrough the last Records.Through.
	through, sentThrough keyspace.Index
	sentAt               clock.Instant
	hasSentFrame         bool
	congestionDelay      time.Duration
}

func (r *Replica) handleSubscribe(c *client, request *wire.Subscribe) {
	r.endSubscription(c)
	if len(request.Partitions) > 0 {
		c.subscription = &subscription{client: c, request: request, id: request.ID, through: request.After.Index, sentAt: clock.Never}
		r.subscriptions = append(r.subscriptions, c.subscription)
		r.deliverRecords(c.subscription, true)
	}
}

func (r *Replica) endSubscription(c *client) {
	if ended := c.subscription; ended != nil {
		ended.state, c.subscription = subscriptionEnded, nil
		// The copy leaves loops over the previous slice intact.
		isEnded := func(s *subscription) bool { return s == ended }
		r.subscriptions = slices.DeleteFunc(slices.Clone(r.subscriptions), isEnded)
		r.catchUp.queue = slices.DeleteFunc(r.catchUp.queue, isEnded)
	}
}

func (r *Replica) deliverToAll() {
	r.delivery.interval = min(max(time.Duration(len(r.subscriptions))*deliveryIntervalPerSubscription, deliveryInterval), maxDeliveryInterval)
	r.deliverInState(subscriptionLive)
}

func (r *Replica) resumeSubscriptions() { r.deliverInState(subscriptionLoading) }

func (r *Replica) deliverInState(state subscriptionState) {
	for _, s := range r.subscriptions {
		if s.state == state {
			r.deliverRecords(s, false)
		}
	}
}

// validateSubscription ends s and returns false if the log cannot continue it.
func (r *Replica) validateSubscription(s *subscription) bool {
	if s.through < r.storage.base.head || s.request != nil && s.request.After.LogID != r.storage.logID {
		s.client.conn.Send(&wire.Gap{SubscriptionID: s.id, TrimPoint: r.getOffset(r.storage.base.head)})
		r.endSubscription(s.client)
		return false
	}
	if s.request == nil {
		return true
	}
	for _, partition := range s.request.Partitions {
		if int(partition) >= int(r.storage.partitionCount) {
			r.rejectConnection(s.client.conn, fmt.Errorf("subscribed partition is %d, expected below the log's partition count of %d", partition, r.storage.partitionCount))
			return false
		}
		for slot, last := r.storage.partitionCount.GetSlotRange(partition); slot <= last; slot++ {
			s.slots.add(slot)
		}
	}
	s.share = min(float64(len(s.request.Partitions))/float64(r.storage.partitionCount), 1)
	s.request, s.isBehind = nil, r.hasBacklog(s)
	return true
}

// deliverRecords sends at most one frame and arranges for the next one.
// isProgressDue sends progress even if a frame was sent recently.
func (r *Replica) deliverRecords(s *subscription, isProgressDue bool) {
	s.state = subscriptionLive
	if !r.hasVerifiedLog() || !r.validateSubscription(s) || s.through > r.storage.applied.head {
		return
	}
	isSilent := s.client.isCacheNode && r.env.Now().Sub(s.client.heartbeatAt) > consumerTimeout
	if isSilent || s.client.conn.GetBufferedBytes() >= maxConsumerBufferedBytes {
		s.congestionDelay = min(max(2*s.congestionDelay, minCongestionDelay), maxCongestionDelay)
		r.scheduleDelivery(s, s.congestionDelay)
		return
	}
	if s.congestionDelay > 0 {
		s.congestionDelay, s.isBehind = 0, s.isBehind || r.hasBacklog(s)
	}
	// A queue that is not empty has its timer.
	if c := &r.catchUp; s.isBehind && (len(c.queue) > 0 || r.mustWait(&c.subscriptions)) {
		s.state, c.queue = subscriptionQueued, append(c.queue, s)
		return
	}
	r.sendFrame(s, isProgressDue)
}

func (r *Replica) sendFrame(s *subscription, isProgressDue bool) {
	s.state = subscriptionLive
	isLoading := r.collectRecords(s)
	if s.isBehind {
		r.catchUp.subscriptions.controller.ChargeBytes(r.env.Now(), len(r.buffer))
		r.metrics.pacedBytes.Add(float64(len(r.buffer)))
		s.isBehind = s.through < r.storage.applied.head
	}
	isProgressDue = isProgressDue || r.env.Now().Sub(s.sentAt) >= progressInterval
	if len(r.buffer) > 0 || isProgressDue && (s.through > s.sentThrough || !s.hasSentFrame) {
		s.client.conn.Send(&wire.Records{SubscriptionID: s.id, Through: s.through, Records: r.buffer})
		s.sentThrough, s.sentAt, s.hasSentFrame = s.through, r.env.Now(), true
		r.metrics.sentBytes.Add(float64(len(r.buffer)))
	}
	if isLoading {
		s.state = subscriptionLoading
	} else if s.through < r.storage.applied.head {
		r.scheduleDelivery(s, 0)
	}
}

func (r *Replica) scheduleDelivery(s *subscription, delay time.Duration) {
	s.state = subscriptionScheduled
	r.env.After(delay, func() {
		if s.state == subscriptionScheduled {
			r.deliverRecords(s, true)
		}
	})
}

// collectRecords puts the next frame's records in r.buffer, advances s.through,
// and reports whether it stopped at an entry that is not in memory.
func (r *Replica) collectRecords(s *subscription) (isLoading bool) {
	r.buffer = r.buffer[:0]
	if s.through == r.storage.applied.head {
		return false
	}
	index := r.storage.findEntry(s.through)
	for scannedBytes := 0; index <= r.storage.applied.index && scannedBytes < maxScanBytes && len(r.buffer) < frameTargetBytes; index++ {
		info := r.storage.getInfo(index)
		if info.head <= s.through {
			continue // it added no record
		}
		if isLoading = info.cached == nil; isLoading {
			break
		}
		r.buffer = appendSubscribedRecords(r.buffer, info.cached, s)
		s.through = info.head
		scannedBytes += int(info.size)
	}
	r.storage.readAhead(index)
	return isLoading
}

func appendSubscribedRecords(destination []byte, entry *cachedEntry, s *subscription) []byte {
	if err := entry.buildDirectory(); err != nil {
		panic(fmt.Sprintf("the leader committed invalid records: %v", err))
	}
	skippedCount := int(s.through + 1 - entry.first)
	return entry.appendRecords(destination, &s.slots, skippedCount)
}
