package cache

import (
	"slices"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/network/rpc"
)

// unreadReplyTimeout is how long a peer may read nothing while others lack the memory that its replies hold.
const unreadReplyTimeout = 2 * time.Second

// replyQueue bounds the unsent replies to all other nodes together. Each connection
// has idlePeerBytes of its own.
type replyQueue struct{ conns []queuedConn }

// queuedConn has had exactly unsentBytes whenever it was examined since changedAt.
type queuedConn struct {
	rpc.Conn
	unsentBytes int
	changedAt   clock.Instant
}

// reserveBytes reports whether a reply of valueBytes to conn fits within limitBytes.
func (b *replyQueue) reserveBytes(now clock.Instant, conn rpc.Conn, valueBytes, limitBytes int) bool {
	ownBytes := conn.GetBufferedBytes()
	if ownBytes+valueBytes <= idlePeerBytes {
		return true
	}
	b.conns = slices.DeleteFunc(b.conns, func(other queuedConn) bool {
		return other.Conn == conn || other.GetBufferedBytes() <= idlePeerBytes
	})
	// Counting its own bytes twice leaves half of the limit to the others.
	totalBytes := 2 * ownBytes
	for index := range b.conns {
		other := &b.conns[index]
		if unsentBytes := other.GetBufferedBytes(); unsentBytes != other.unsentBytes {
			other.unsentBytes, other.changedAt = unsentBytes, now
		}
		totalBytes += other.unsentBytes
	}
	if totalBytes > limitBytes {
		b.closeUnread(now)
	}
	b.conns = append(b.conns, queuedConn{Conn: conn, changedAt: now})
	return totalBytes <= limitBytes
}

func (b *replyQueue) closeUnread(now clock.Instant) {
	b.conns = slices.DeleteFunc(b.conns, func(conn queuedConn) bool {
		isUnread := now.Sub(conn.changedAt) > unreadReplyTimeout
		if isUnread {
			conn.Close()
		}
		return isUnread
	})
}

func (b *replyQueue) removeConn(conn rpc.Conn) {
	b.conns = slices.DeleteFunc(b.conns, func(other queuedConn) bool { return other.Conn == conn })
}
