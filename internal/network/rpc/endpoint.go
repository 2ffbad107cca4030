package rpc

import (
	"cmp"
	"fmt"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
)

// firstVersion is the version that needs no offer.
const firstVersion wire.Version = 1

// Endpoint is the part of a Conn that every Env shares: it answers pings, and agrees
// on a version without a round trip of its own.
//
// The accepting end precedes its first Pong with one Ping for each version that it knows
// after firstVersion. The dialer counts them, answers the first with a Hello, and gets one back.
type Endpoint struct {
	// IsAccepted is true at the end that did not dial.
	IsAccepted bool
	// VersionLimit, unless 0, replaces wire.LatestVersion, so that a test can run an end of an earlier release.
	VersionLimit wire.Version

	hasOffered bool
	// peerVersion is the latest version that the other end has shown.
	peerVersion wire.Version
}

// GetVersion implements Conn.
func (e *Endpoint) GetVersion() wire.Version {
	return min(max(e.peerVersion, wire.OldestVersion), e.getLatestVersion())
}

func (e *Endpoint) getLatestVersion() wire.Version { return cmp.Or(e.VersionLimit, wire.LatestVersion) }

// Deliver handles a message that has arrived on conn, or passes it to handler.
// After an error, the caller must close conn.
func (e *Endpoint) Deliver(now clock.Instant, conn Conn, message wire.Message, handler Handler) error {
	switch message := message.(type) {
	case *wire.Ping:
		e.answerPing(now, conn)
	case *wire.Hello:
		if e.peerVersion = message.Version; e.IsAccepted {
			conn.Send(&wire.Hello{Version: e.getLatestVersion()})
		}
		return e.checkPeerVersion()
	case *wire.Pong:
		// A dialer of firstVersion answers the offer with pongs.
		if err := e.checkPeerVersion(); err != nil || e.IsAccepted {
			return err
		}
		handler.HandleMessage(conn, message)
	default:
		handler.HandleMessage(conn, message)
	}
	return nil
}

func (e *Endpoint) checkPeerVersion() error {
	if e.peerVersion < wire.OldestVersion {
		return fmt.Errorf("%w: the peer's protocol version is %d, expected at least %d (see docs/operate/upgrading.md)",
			wire.ErrMalformed, max(e.peerVersion, firstVersion), wire.OldestVersion)
	}
	return nil
}

func (e *Endpoint) answerPing(now clock.Instant, conn Conn) {
	isFirst := !e.hasOffered
	e.hasOffered = true
	switch {
	case !e.IsAccepted:
		e.peerVersion = max(e.peerVersion, firstVersion) + 1
		if isFirst {
			conn.Send(&wire.Hello{Version: e.getLatestVersion()})
		}
		return
	case isFirst:
		for range e.getLatestVersion() - firstVersion {
			conn.Send(&wire.Ping{})
		}
	}
	var pong wire.Pong
	if e.peerVersion != 0 {
		pong.SentAt = int64(now)
	}
	conn.Send(&pong)
}
