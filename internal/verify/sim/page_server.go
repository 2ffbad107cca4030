package sim

import (
	"maps"
	"slices"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/verify/history"
)

const (
	// roundDuration is the CPU time after which a server's loop yields.
	roundDuration = time.Millisecond
	// A connection has at most maxPipelinedPages at its server, and maxUnreadPages
	// in its socket. Its client drops further pages.
	maxPipelinedPages, maxUnreadPages = 32, 32
	// A real server takes realKeyCost for a key of keyInputBytes. The shedder's pace has a least
	// rate in bytes, so a key that costs more counts as more input.
	realKeyCost   = 100 * time.Nanosecond
	keyInputBytes = 22
)

// pageServer models the loop that serves a node's RESP connections on its CPU. The
// production loop reads the real clock, so only its Shedder, which also paces the input, runs here.
type pageServer struct {
	node        *cacheNode
	keyCost     time.Duration
	connections []*pageConnection
	// forwardedKeys holds the keys for which reserveFills has reserved a fill.
	forwardedKeys map[history.Key]bool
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

func connectPipelinedClients(nodes []*machine, options pageOptions) (connections []*pageConnection) {
	for _, m := range nodes {
		server := &pageServer{node: m.process.node, keyCost: options.keyCost, forwardedKeys: map[history.Key]bool{}}
		for range options.connectionsPerNode {
			server.connections = append(server.connections, &pageConnection{pageServer: server})
		}
		connections = append(connections, server.connections...)
	}
	return connections
}

// reserveFills reports whether the node has a fill and a waiter for each of reads that it must forward.
// A key keeps its fill, because the node may refresh its hot copy at any time.
func (s *pageServer) reserveFills(reads []*call) bool {
	forwarded := filter(reads, s.isForwarded)
	if len(forwarded) == 0 {
		return true
	}
	for _, read := range forwarded {
		if !s.forwardedKeys[read.Key] && len(s.forwardedKeys) == s.node.Memory.MaxFillCount {
			return false
		}
		s.forwardedKeys[read.Key] = true
	}
	unanswered := slices.Collect(maps.Values(s.node.process.calls))
	for _, c := range s.connections {
		for _, page := range c.unread {
			unanswered = append(unanswered, page.reads...)
		}
	}
	return len(forwarded)+len(filter(unanswered, s.isForwarded)) <= s.node.Memory.MaxWaiterCount
}

func (s *pageServer) isForwarded(read *call) bool {
	current, m := s.node.GetPlacement(), s.node.process.machine
	region := current.FindRegion(m.address.Region)
	return region == nil || region.Owners[current.PartitionCount.LocateKey(read.request.Key)] != current.FindNode(m.name)
}

func (c *pageConnection) sendPage(reads []*call) {
	if len(c.unread) < maxUnreadPages {
		c.unread = append(c.unread, unreadPage{reads: reads, arrivedAt: c.node.process.Now()})
		c.markReadable()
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
	keyCount := len(pages) * len(pages[0].reads)
	isShed := c.node.GetShedder().ShouldShedInput(now, now.Sub(pages[0].arrivedAt), keyCount*keyInputBytes*int(c.keyCost/realKeyCost))
	cpu.Charge(time.Duration(keyCount) * c.getKeyCost(isShed))
	if isShed {
		c.node.count("overload: input shed")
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

// getKeyCost caps the cost of a refusal at that of a real key on a simulated core.
func (s *pageServer) getKeyCost(isShed bool) time.Duration {
	if isShed {
		return min(s.keyCost, realKeyCost*slowdown)
	}
	return s.keyCost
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
