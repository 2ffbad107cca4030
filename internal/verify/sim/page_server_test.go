package sim

import (
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
)

// roundDuration is the CPU time after which a server's loop yields.
const roundDuration = time.Millisecond

// pageServer models the loop that serves a node's RESP connections on its CPU. The
// production loop reads the real clock, so only its Shedder runs here.
type pageServer struct {
	node *cacheNode
	// readable holds the connections that have input and room for it, oldest first.
	readable    []*pageConnection
	isScheduled bool
}

// pageConnection is one pipelined connection.
type pageConnection struct {
	*pageServer
	unread         []unreadPage
	pipelinedCount int
	isReadable     bool
}

type unreadPage struct {
	reads     []*call
	arrivedAt clock.Instant
}

// connectPipelinedClients returns a function that sends a page on any connection of its region.
func connectPipelinedClients(s *simulation, connectionsPerNode int) func(int, []*call) {
	connections := make([][]*pageConnection, s.Regions)
	for _, m := range s.fleet.caches {
		server := &pageServer{node: m.process.node}
		for range connectionsPerNode {
			connections[m.rank%s.Regions] = append(connections[m.rank%s.Regions], &pageConnection{pageServer: server})
		}
	}
	return func(region int, reads []*call) {
		if c := choose(s.random, connections[region]...); len(c.unread) < maxUnreadPages {
			c.unread = append(c.unread, unreadPage{reads: reads, arrivedAt: c.node.process.Now()})
			c.markReadable()
		}
	}
}

func (c *pageConnection) markReadable() {
	if !c.isReadable && len(c.unread) > 0 && c.pipelinedCount < maxPipelinedPages {
		c.isReadable = true
		c.readable = append(c.readable, c)
		c.scheduleRound()
	}
}

func (s *pageServer) scheduleRound() {
	if !s.isScheduled && len(s.readable) > 0 {
		s.isScheduled = true
		s.node.process.After(0, s.runRound)
	}
}

func (s *pageServer) runRound() {
	for len(s.readable) > 0 && s.node.process.CPU.GetTaskTime() < roundDuration {
		c := s.readable[0]
		s.readable = s.readable[1:]
		c.readPages()
	}
	s.isScheduled = false
	s.scheduleRound()
}

func (c *pageConnection) readPages() {
	cpu, now := c.node.process.CPU, c.node.process.Now()
	cpu.ChargeSocketCall(0)
	pages := c.unread[:min(len(c.unread), maxPipelinedPages-c.pipelinedCount)]
	c.unread = c.unread[len(pages):]
	cpu.Charge(time.Duration(len(pages)*len(pages[0].reads)) * protocolCostPerKey)
	if c.node.GetShedder().ShouldShed(now, now.Sub(pages[0].arrivedAt), false) {
		cpu.ChargeSocketCall(0)
		pages = nil
	}
	c.pipelinedCount += len(pages)
	for _, page := range pages {
		c.servePage(page.reads)
	}
	c.isReadable = false
	c.markReadable()
}

func (c *pageConnection) servePage(reads []*call) {
	n, cpu := c.node, c.node.process.CPU
	pendingCount, replyBytes := len(reads), 0
	finishRead := func(read *call, result *frontend.Result) {
		n.finishCall(read, result)
		replyBytes += len(result.Value)
		pendingCount--
		if pendingCount == 0 {
			cpu.ChargeSocketCall(replyBytes)
			c.pipelinedCount--
			c.markReadable()
		}
	}
	keys, results, receivedAt := make([][]byte, len(reads)), make([]frontend.Result, len(reads)), n.process.Now()
	for index, read := range reads {
		n.sendCall(read)
		keys[index] = read.request.Key
	}
	var misses []*frontend.Request
	for len(keys) > 0 {
		count := n.reader.ReadLocal(receivedAt, keys, results)
		for index, read := range reads[:count] {
			if results[index].Status != frontend.StatusPending {
				finishRead(read, &results[index])
				continue
			}
			read.request.ReceivedAt = receivedAt
			read.request.Done = func(result frontend.Result) { finishRead(read, &result) }
			misses = append(misses, &read.request)
		}
		keys, reads = keys[count:], reads[count:]
	}
	if len(misses) > 0 {
		n.Submit(misses...)
	}
}
