package sim

import (
	"strconv"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin/dataset"
	"example.com/lodestar/internal/verify/history"
)

const (
	// burstReadCount is above the read count at which a node copies a key.
	burstReadCount = 40
	// timestampSkew bounds the time by which takeTimestamp is ahead of the world.
	timestampSkew = 10 * time.Microsecond
	// missingVersion is a MINVERSION that no key reaches.
	missingVersion keyspace.Version = 1 << 40
)

// clients generates the load and records the history.
type clients struct {
	history  *history.History
	finished []history.Operation
	// hotKeys are the keys of the hot items, and two keys outside the data set.
	hotKeys []history.Key
	// focusKey gets half of the load, until the next one is drawn.
	focusKey history.Key
	// focusNode, unless it is nil, gets half of the load. It is the latest target of a fault.
	focusNode       *machine
	newestVersions  map[history.Key]keyspace.Version
	lastTimestamp   time.Duration
	writeCount      uint64
	connectionCount uint32
}

func (s *simulation) startClients() {
	nodes := make([]history.Node, len(s.caches))
	for index, m := range s.caches {
		nodes[index] = history.Node{Name: m.String(), Region: m.address.Region}
	}
	c := &s.clients
	c.history, c.newestVersions = history.New(nodes), map[history.Key]keyspace.Version{}
	c.hotKeys = []history.Key{history.NewKey(0, s.Dataset.Items), history.NewKey(len(dataset.Families)-1, s.Dataset.Items+1)}
	for item := range uint64(s.HotItems) {
		for familyIndex := range dataset.Families {
			c.hotKeys = append(c.hotKeys, history.NewKey(familyIndex, item))
		}
	}
}

// takeTimestamp returns the virtual time, made distinct so that the history
// orders the events of one instant.
func (s *simulation) takeTimestamp() time.Duration {
	s.clients.lastTimestamp = max(s.clients.lastTimestamp+1, s.world.GetElapsed())
	return s.clients.lastTimestamp
}

// repeatDuringFaults calls action at random times until the fault phase ends.
func (s *simulation) repeatDuringFaults(callsPerSecond float64, action func()) {
	if callsPerSecond == 0 {
		return
	}
	s.world.Schedule(drawInterval(s.random, callsPerSecond), func() {
		if s.isInjectingFaults() {
			action()
			s.repeatDuringFaults(callsPerSecond, action)
		}
	})
}

func (s *simulation) startLoad() {
	moveFocus := func() { s.clients.focusKey = choose(s.random, s.clients.hotKeys...) }
	moveFocus()
	s.repeatDuringFaults(0.7, moveFocus)
	s.repeatDuringFaults(s.ReadRate, func() { s.sendWithFollowUp(s.chooseNode(), s.drawRead(s.chooseKey())) })
	s.repeatDuringFaults(s.WriteRate, func() { s.sendWithFollowUp(s.chooseNode(), s.drawWrite(s.chooseKey())) })
	s.repeatDuringFaults(s.BurstRate, s.sendBurst)
	s.repeatDuringFaults(s.PipelineRate, s.sendPipeline)
	s.repeatDuringFaults(s.SweepRate, s.sweepHitPath)
}

// chooseNode returns a cache node, or nil if the one that it drew is down.
func (s *simulation) chooseNode() *cacheNode {
	m := choose(s.random, s.caches...)
	if s.clients.focusNode != nil && drawBool(s.random, 0.5) {
		m = s.clients.focusNode
	}
	if m.isRunning() {
		return m.process.node
	}
	return nil
}

func (s *simulation) chooseHotKey() history.Key {
	if drawBool(s.random, 0.5) {
		return s.clients.focusKey
	}
	return choose(s.random, s.clients.hotKeys...)
}

// chooseKey returns a hot key, any base key, or a key that starts absent.
func (s *simulation) chooseKey() history.Key {
	if drawBool(s.random, 0.75) {
		return s.chooseHotKey()
	}
	return history.NewKey(s.random.IntN(len(dataset.Families)), s.random.Uint64N(s.Dataset.Items+4))
}

func newRead(key history.Key) *call {
	return &call{Operation: history.Operation{Key: key, Kind: history.KindGet}, request: frontend.Request{Key: key.Append(nil)}}
}

func newStrictRead(key history.Key) *call {
	c := newRead(key)
	c.Kind, c.request.IsStrict = history.KindStrictGet, true
	return c
}

// drawRead returns a plain, STRICT or MINVERSION read.
func (s *simulation) drawRead(key history.Key) *call {
	c := newRead(key)
	switch draw := s.random.IntN(100); {
	case draw < 8:
		c = newStrictRead(key)
	case draw < 9:
		c.MinVersion = missingVersion
	case draw < 18:
		c.MinVersion = s.clients.newestVersions[key]
	}
	c.request.MinVersion, c.request.AllowsStale = c.MinVersion, drawBool(s.random, 0.7)
	return c
}

// drawWrite returns a delete, or a set whose value no other write has.
func (s *simulation) drawWrite(key history.Key) *call {
	c := newRead(key)
	if drawBool(s.random, 0.15) {
		c.Kind, c.request.Operation = history.KindDelete, frontend.OperationDelete
		return c
	}
	s.clients.writeCount++
	size := s.random.IntN(smallValueBytes + 1)
	if s.LargeValueShare > 0 && drawBool(s.random, s.LargeValueShare) {
		size = largeValueBytes
	}
	value := strconv.AppendUint(make([]byte, 0, size), s.clients.writeCount, 10)
	c.request.Value = value[:max(len(value), size)]
	c.Kind, c.request.Operation, c.Digest = history.KindSet, frontend.OperationSet, history.DigestValue(c.request.Value)
	return c
}

// sendWithFollowUp sends c to n, unless n is nil. Some replies are followed at
// once by a read of the same key, which the reply then constrains.
func (s *simulation) sendWithFollowUp(n *cacheNode, c *call) {
	if n == nil {
		return
	}
	c.onFinish = func(o *history.Operation) {
		if !o.HasVersion() || !s.isInjectingFaults() || !o.Kind.IsWrite() && drawBool(s.random, 0.85) {
			return
		}
		s.world.Schedule(0, func() {
			next, m := newRead(o.Key), n.process.machine
			switch s.random.IntN(4) {
			case 0:
				s.sendWithFollowUp(s.chooseNode(), newStrictRead(o.Key))
			case 1:
				next.MinVersion, next.request.MinVersion = o.Version, o.Version
				s.sendWithFollowUp(s.chooseNode(), next)
			default:
				if next.request.AllowsStale = true; m.isRunning() {
					s.sendWithFollowUp(m.process.node, next)
				}
			}
		})
	}
	n.startCall(c)
}

// sendBurst makes the focus key hot on one node.
func (s *simulation) sendBurst() {
	if n := s.chooseNode(); n != nil {
		for range burstReadCount {
			c := newRead(s.clients.focusKey)
			c.Class = history.ClassBurst
			n.startCall(c)
		}
	}
}

// sweepHitPath reads every hot key from one node's memory. It starts no fill, so it
// finds a wrong entry without repairing it.
func (s *simulation) sweepHitPath() {
	if n := s.chooseNode(); n != nil && n.process.pauseCount == n.process.stallCount {
		for _, key := range s.clients.hotKeys {
			n.probeHitPath(key)
		}
	}
}

func (s *simulation) recordOperation(o *history.Operation) {
	c := &s.clients
	c.finished = append(c.finished, *o)
	s.addToTraceHash(uint64(o.Key), uint64(o.Node), uint64(o.Outcome), uint64(o.Version), uint64(o.Digest))
	if s.trace != nil {
		s.writeTrace("operation %s", s.formatOperation(o))
	}
	if !o.HasVersion() {
		return
	}
	c.newestVersions[o.Key] = max(c.newestVersions[o.Key], o.Version)
	s.checkAgainstLog(o)
}
