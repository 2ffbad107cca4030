package router

import "example.com/lodestar/internal/clock"

// channelChange is a channel whose operations a new topology may move.
type channelChange struct {
	channel *channel
	// lost is the channel's previous connection if that has closed, or nil.
	lost *Connection
}

func (d *Dispatcher) isCurrent() bool {
	return d.topology == d.router.topology.Load() && d.tickCount == d.router.tickCount.Load()
}

// catchUp keeps the order of a connection's input: a status applies to the results that
// followed it, and the results that preceded a close are delivered before their attempts are abandoned.
func (d *Dispatcher) catchUp() {
	tickCount := d.router.tickCount.Load()
	if d.topology != d.router.topology.Load() || d.inbox.queuedBytes.Load() > 0 {
		results, latest := d.inbox.take(&d.router.topology)
		if latest == d.topology {
			d.deliverForwarded(results)
		} else {
			changes := d.adoptTopology(latest)
			d.deliverForwarded(results)
			d.moveOperations(changes)
		}
	}
	if tickCount != d.tickCount {
		d.tickCount = tickCount
		d.tick()
	}
}

// adoptTopology calls no handler. A channel that it removes stays in channelsByLink until moveOperations.
func (d *Dispatcher) adoptTopology(next *topology) (changes []channelChange) {
	d.topology = next
	previous := d.channels
	d.channels = make([]*channel, len(next.links))
	// Links keep their order, and new ones come last.
	for index := range next.links {
		state := &next.links[index]
		for ; len(previous) > 0 && previous[0].link != state.link; previous = previous[1:] {
			changes = previous[0].markRemoved(changes)
		}
		if len(previous) > 0 {
			d.channels[index], previous = previous[0], previous[1:]
		} else {
			d.channels[index] = d.addChannel(state.link)
		}
		changes = d.channels[index].setState(state, changes)
	}
	for _, c := range previous {
		changes = c.markRemoved(changes)
	}
	d.gateways = d.gateways[:0]
	for _, index := range next.gatewayChoices {
		d.gateways = append(d.gateways, d.channels[index])
	}
	for index := range next.shards {
		if index == len(d.shards) {
			d.shards = append(d.shards, &routeTable{index: index, shared: &d.sharedState})
		}
		d.shards[index].setState(next.region, &next.shards[index], d.channelsByLink)
	}
	return changes
}

func (d *Dispatcher) addChannel(l *link) *channel {
	firstID := uint64(d.index) << dispatcherIDShift
	c := &channel{attempts: attemptTable{firstID: firstID, unsentID: firstID, nextID: firstID}, hedgesResumeAt: clock.Never}
	d.channelsByLink[l] = c
	return c
}

func (c *channel) setState(next *linkState, changes []channelChange) []channelChange {
	switch {
	case c.connection != nil && next.connection != c.connection:
		changes = append(changes, channelChange{c, c.connection})
	case next.health < c.health:
		changes = append(changes, channelChange{channel: c})
	}
	if next.connection != nil && next.connection != c.connection {
		c.residentPausedUntil = next.connection.openedAt.Add(residentDelay)
	}
	c.linkState = *next
	return changes
}

func (c *channel) markRemoved(changes []channelChange) []channelChange {
	changes = append(changes, channelChange{c, c.connection})
	c.health, c.connection, c.isRemoved = healthUnusable, nil, true
	return changes
}

func (d *Dispatcher) moveOperations(changes []channelChange) {
	for _, change := range changes {
		c := change.channel
		sentEndID := c.attempts.unsentID
		d.rerouteUnsent(c)
		if change.lost != nil {
			c.window = replyWindow{}
			d.releaseLostFrame(change.lost)
			d.abandonSentAttempts(c, sentEndID, *change.lost.closeCause.Load())
		}
		if d.updateChannel(c, 0); c.isRemoved {
			delete(d.channelsByLink, c.link)
		}
	}
	d.releaseParked()
	if d.topology.isClosed {
		d.rerouteUnsent(&d.discarded)
	}
}
