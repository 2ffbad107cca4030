package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/placement"
)

const (
	// startupGrace is how long New waits for a node when others have answered.
	startupGrace = time.Second
	// rediscoveryInterval is the period of seed queries while no node is connected.
	rediscoveryInterval = time.Second
)

// seedAnswer is what one address of Options.Addrs knows.
type seedAnswer struct {
	region string
	// placement lists only the seed itself, at epoch 0, if the seed has no map.
	placement *placement.Map
	err       error
}

// connect learns the fleet from the seeds, and waits for the first connection
// attempts, so that the first requests go to their owners.
func (c *Client) connect(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, c.options.Timeout)
	defer cancel()
	answer := c.querySeeds(ctx)
	if answer.err != nil {
		return answer.err
	}
	region := c.options.Region
	if region == "" {
		region = answer.region
	}
	hasNode := slices.ContainsFunc(answer.placement.Nodes, func(node placement.Node) bool { return node.Region == region })
	if region != answer.region && !hasNode && len(answer.placement.Regions) > 0 && answer.placement.FindRegion(region) == nil {
		return fmt.Errorf("lodestar: Options.Region is %q, expected a region of the fleet, such as %q", region, answer.region)
	}

	c.mutex.Lock()
	c.routes.region = region
	c.applyPlacement(answer.placement, time.Now())
	links := slices.Clone(c.links)
	c.unlock()
	c.goroutines.Go(c.runTicker)
	c.goroutines.Go(c.runRediscovery)

	graceContext, cancelGrace := context.WithTimeout(ctx, startupGrace)
	defer cancelGrace()
	for _, l := range links {
		select {
		case <-l.attempted:
		case <-graceContext.Done():
		}
	}
	return nil
}

// querySeeds asks all seeds at once. It returns the answer of the first seed, in
// the order of Options.Addrs, that answers within startupGrace, or else any answer.
func (c *Client) querySeeds(ctx context.Context) seedAnswer {
	ctx, cancel := context.WithCancel(ctx)
	var queries sync.WaitGroup
	defer queries.Wait()
	defer cancel()
	type indexedAnswer struct {
		index int
		seedAnswer
	}
	arrivals := make(chan indexedAnswer, len(c.options.Addrs))
	for index, hostPort := range c.options.Addrs {
		queries.Go(func() { arrivals <- indexedAnswer{index, c.querySeed(ctx, hostPort)} })
	}
	answers := make([]*seedAnswer, len(c.options.Addrs))
	for grace := time.After(startupGrace); ; {
		select {
		case arrival := <-arrivals:
			answers[arrival.index] = &arrival.seedAnswer
		case <-grace:
			grace = nil
		}
		var failures []error
		for index, answer := range answers {
			if answer == nil && grace != nil && ctx.Err() == nil {
				break
			}
			if answer == nil {
				continue
			}
			if answer.err == nil {
				return *answer
			}
			failures = append(failures, fmt.Errorf("%s: %w", c.options.Addrs[index], answer.err))
		}
		if len(failures) == len(answers) {
			return seedAnswer{err: fmt.Errorf("lodestar: no address in Options.Addrs answered: %w", errors.Join(failures...))}
		}
	}
}

// querySeed uses a connection of its own, because Options.Dial needs a node's
// region, which is not yet known.
func (c *Client) querySeed(ctx context.Context, hostPort string) seedAnswer {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	connection, err := c.openConnection(ctx, c.options.Region, hostPort, func() {})
	if err != nil {
		return seedAnswer{err: err}
	}
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	member := connection.hello.Member
	answer := seedAnswer{region: member.Region, placement: new(placement.Map)}
	if connection.hello.Status.MapEpoch > 0 {
		if _, answer.err = connection.Write(native.AppendFrame(nil, native.TypeMapQuery, nil)); answer.err == nil {
			answer.err = connection.frames.ReadMessage(native.TypeMap, answer.placement)
		}
	}
	if len(answer.placement.Nodes) == 0 {
		member.RESPAddr = hostPort
		answer.placement.Nodes = []placement.Node{{Member: member}}
	}
	return answer
}

// runRediscovery asks the seeds again while no known node is connected, because
// every node may have changed its address.
func (c *Client) runRediscovery() {
	ticker := time.NewTicker(rediscoveryInterval)
	defer ticker.Stop()
	for {
		select {
		case <-c.lifetime.Done():
			return
		case <-ticker.C:
		}
		if c.hasConnectedLink() {
			continue
		}
		if answer := c.querySeeds(c.lifetime); answer.err == nil && answer.placement.Epoch > 0 {
			c.mutex.Lock()
			c.applyPlacement(answer.placement, time.Now())
			c.unlock()
		}
	}
}

func (c *Client) hasConnectedLink() bool {
	c.mutex.Lock()
	defer c.unlock()
	return slices.ContainsFunc(c.links, func(l *link) bool { return l.isConnected })
}

// queryPlacement asks for the newest map that a connected node has, unless the
// client has that map, and reports whether it asked. The newest map can have a
// lower epoch than the client's, because a new log restarts the epochs. It
// requires Client.mutex.
func (c *Client) queryPlacement() bool {
	var newest *link
	for _, l := range c.links {
		if l.health == healthUnusable {
			continue
		}
		if newest == nil || l.status.MapEpoch > newest.status.MapEpoch || l.status.MapEpoch == newest.status.MapEpoch && l.roundTrip < newest.roundTrip {
			newest = l
		}
	}
	if newest == nil || newest.status.MapEpoch == 0 || newest.status.MapEpoch == c.routes.getEpoch() {
		return false
	}
	newest.needsMap = true
	newest.requestBatch()
	return true
}

// applyPlacement opens links to the nodes that joined, and retires those of the
// nodes that left once they have answered. It requires Client.mutex.
func (c *Client) applyPlacement(placementMap *placement.Map, now time.Time) {
	if c.isClosed || len(placementMap.Nodes) == 0 {
		return
	}
	unclaimed := make(map[wire.Member]*link, len(c.links))
	for _, l := range c.links {
		if !l.isRetired {
			unclaimed[l.member] = l
		}
	}
	nodeLinks := make([]*link, len(placementMap.Nodes))
	for index, node := range placementMap.Nodes {
		if nodeLinks[index] = unclaimed[node.Member]; nodeLinks[index] == nil {
			nodeLinks[index] = c.startLink(node.Member)
		}
		delete(unclaimed, node.Member)
	}
	c.routes.setPlacement(placementMap, nodeLinks)
	for _, l := range unclaimed {
		l.isRetired = true
		c.updateHealth(l, now)
	}
	c.routes.indexLinks(c.links)
}
