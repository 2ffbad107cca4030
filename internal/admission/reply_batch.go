package admission

import (
	"slices"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
)

const (
	// A reply is held for at most holdPerNode times the connected nodes, up to
	// maxReplyMargin. A hold below minHold would save too few packets.
	holdPerNode = 250 * time.Microsecond
	minHold     = 5 * time.Millisecond
	// flushesPerHold is how often within one hold the held replies are examined.
	flushesPerHold = 10
	// readBatchesPerHold spaces the batches of origin reads: 4 ms at 400 nodes.
	readBatchesPerHold = 25

	// Replies leave at once up to one socket write per immediateWriteInterval, with a burst.
	immediateWriteInterval = 500 * time.Microsecond
	immediateWriteBurst    = 200

	// maxHeldBytes bounds the replies that one connection holds.
	maxHeldBytes       = 16 << 10
	replyOverheadBytes = 128
)

// replyBatcher bounds a server's socket writes in a large fleet. Results finish at
// different instants, so each would otherwise be a packet of its own, and that traffic
// delays the session with the origin. Past the rate of immediate writes, a node gets
// one batch of replies for each of its batches of fetches, or one per hold.
type replyBatcher struct {
	// outboxes has the open connections that have sent a Fetch.
	outboxes map[rpc.Conn]*outbox
	// holding lists the outboxes that hold replies.
	holding         []*outbox
	isScheduled     bool
	immediateWrites flow.TokenBucket
}

type outbox struct {
	conn              rpc.Conn
	replies           []wire.FetchReply
	heldBytes         int
	heldSince, sentAt clock.Instant
	// hasNewFetch is true if a Fetch has arrived since the last write.
	hasNewFetch bool
}

// getHold returns the longest time for which a reply is held, or 0 in a small fleet.
func (b *replyBatcher) getHold() time.Duration {
	if hold := time.Duration(len(b.outboxes)) * holdPerNode; hold >= minHold {
		return min(hold, maxReplyMargin)
	}
	return 0
}

func (b *replyBatcher) recordFetch(conn rpc.Conn) {
	box := b.outboxes[conn]
	if box == nil {
		box = &outbox{conn: conn, sentAt: clock.Never}
		b.outboxes[conn] = box
	}
	box.hasNewFetch = true
}

func (o *outbox) flushReplies(now clock.Instant) {
	for index := range o.replies {
		o.conn.Send(&o.replies[index])
	}
	clear(o.replies)
	o.replies, o.heldBytes, o.sentAt, o.hasNewFetch = o.replies[:0], 0, now, false
}

// sendReply sends s.reply now or with the next batch of conn. Its Age stays valid,
// because the receiver adds the time since it sent the Fetch (I2).
func (s *Server) sendReply(conn rpc.Conn) {
	b, now := &s.batcher, s.env.Now()
	box := b.outboxes[conn]
	if box == nil {
		conn.Send(&s.reply)
		return
	}
	box.heldBytes += replyOverheadBytes + len(s.reply.Value)
	// One turn's replies share a write.
	if b.getHold() == 0 || box.sentAt == now || box.heldBytes > maxHeldBytes || len(box.replies) == 0 && b.immediateWrites.TakeToken(now) {
		box.flushReplies(now)
		conn.Send(&s.reply)
		return
	}
	if len(box.replies) == 0 {
		box.heldSince, b.holding = now, append(b.holding, box)
	}
	box.replies = append(box.replies, s.reply)
	s.scheduleFlush()
}

func (s *Server) scheduleFlush() {
	if b := &s.batcher; !b.isScheduled && len(b.holding) > 0 {
		b.isScheduled = true
		s.env.After(b.getHold()/flushesPerHold, s.flushDueReplies)
	}
}

func (s *Server) flushDueReplies() {
	b, now := &s.batcher, s.env.Now()
	b.holding = slices.DeleteFunc(b.holding, func(box *outbox) bool {
		if len(box.replies) > 0 && (box.hasNewFetch || now.Sub(box.heldSince) >= b.getHold()) {
			box.flushReplies(now)
		}
		return len(box.replies) == 0
	})
	b.isScheduled = false
	s.scheduleFlush()
}

// closeConnection closes conn, for which HandleClose is then not called.
func (s *Server) closeConnection(conn rpc.Conn) {
	conn.Close()
	delete(s.batcher.outboxes, conn)
}
