package router

import (
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/network/routing"
)

// channel is one dispatcher's use of a link. The channels of a link share its connection.
type channel struct {
	linkState
	attempts attemptTable
	window   replyWindow
	throttle flow.Throttle
	// regionCharge is the channel's part of window.region.
	regionCharge int

	request               channelRequest
	reportedLoad          channelLoad
	isInReport, isRemoved bool
	// chargedIn is the number of the latest report whose chargeCount includes the channel.
	chargedIn  uint64
	replyTimer routing.ReplyTimer
	// probedAt is when a silence last made the dispatcher ask for a ping of a gateway.
	probedAt clock.Instant

	// The attempts before these IDs have been considered for a hedge, for another route, and for a shorter deadline.
	hedgeCursor, rerouteCursor, limitCursor uint64
	// hedgesResumeAt is in the future while the node refuses reads for the origin's budget.
	hedgesResumeAt clock.Instant
	// lacksShardUntil holds, by shard index, the time until which reads avoid a gateway.
	lacksShardUntil map[uint8]clock.Instant
	// startingUntil is in the future after the node has refused a request as starting.
	startingUntil clock.Instant
	// The resident reads that can still expire have IDs from residentCursor up to residentEndID.
	residentCursor, residentEndID uint64
	// None is sent until input follows residentPausedUntil.
	residentPausedUntil clock.Instant
}

// channelLoad is all that the monitor knows of a channel's attempts.
type channelLoad struct {
	isOpen, isInFlight, isSendable bool
	// isFull is true if the sendable attempts fill a batch.
	isFull bool
}

func (c *channel) getLoad() channelLoad {
	sendableCount := c.countSendable()
	return channelLoad{
		isOpen: c.attempts.openCount > 0, isInFlight: c.attempts.countInFlight() > 0, isSendable: sendableCount > 0, isFull: sendableCount >= maxBatchOperations,
	}
}

// channelRequest is a set of what a channel asks of the monitor in the next exchange.
type channelRequest uint8

const (
	requestSend channelRequest = 1 << iota
	requestExpedite
	// requestPing asks for a ping now, and requestProbe for one per routing.ProbeInterval.
	requestPing
	requestProbe
	// requestShardCheck follows the refusal of a key of the link's shard as foreign.
	requestShardCheck
	// requestReconnect asks for a new connection, because only a close discards the replies that queue on this one.
	requestReconnect
)

// updateChannel must follow each change of c's channelLoad, in the same turn. request may be 0.
func (d *Dispatcher) updateChannel(c *channel, request channelRequest) {
	c.request |= request
	if !c.isInReport && c.link != nil {
		c.isInReport, d.report.channels = true, append(d.report.channels, c)
	}
}
