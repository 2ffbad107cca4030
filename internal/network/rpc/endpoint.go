package rpc

import (
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
)

// Endpoint is the part of a Conn that every Env shares: it answers pings, and agrees
// on a version without a round trip of its own.
//
// A process of wire.Version1 closes a connection at an unknown message, but answers any
// Ping. So the accepting end precedes its first Pong with one Ping for each version that it
// knows after Version1. A later dialer counts them, answers the first with a Hello, and gets one back.
type Endpoint struct {
	// IsAccepted is true at the end that did not dial.
	IsAccepted bool
	// IsVersion1 makes this end behave as a process of wire.Version1.
	IsVersion1 bool

	hasOffered bool
	version    wire.Version
}

// GetVersion implements Conn.
func (e *Endpoint) GetVersion() wire.Version { return max(e.version, wire.Version1) }

// Deliver handles a message that has arrived on conn, or passes it to handler.
func (e *Endpoint) Deliver(now clock.Instant, conn Conn, message wire.Message, handler Handler) {
	switch message := message.(type) {
	case *wire.Ping:
		e.answerPing(now, conn)
	case *wire.Hello:
		e.version = min(message.Version, wire.LatestVersion)
		if e.IsAccepted {
			conn.Send(&wire.Hello{Version: wire.LatestVersion})
		}
	case *wire.Pong:
		if !e.IsAccepted {
			handler.HandleMessage(conn, message)
		}
	default:
		handler.HandleMessage(conn, message)
	}
}

func (e *Endpoint) answerPing(now clock.Instant, conn Conn) {
	isFirst := !e.hasOffered && !e.IsVersion1
	e.hasOffered = true
	switch {
	case !e.IsAccepted && !e.IsVersion1:
		e.version = min(e.GetVersion()+1, wire.LatestVersion)
		if isFirst {
			conn.Send(&wire.Hello{Version: wire.LatestVersion})
		}
		return
	case isFirst:
		for range wire.LatestVersion - wire.Version1 {
			conn.Send(&wire.Ping{})
		}
	}
	conn.Send(&wire.Pong{SentAt: int64(now)})
}
