package sim

import (
	"slices"
	"strconv"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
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

// clients generates the load.
type clients struct {
	*environment
	fleet    *fleet
	keys     *keyChooser
	recorder *recorder
	// focusNode, unless it is nil, gets half of the load. It is the latest target of a fault.
	focusNode  *machine
	writeCount uint64
}

func (l *clients) startLoad() {
	moveFocus := func() { l.keys.focusKey = choose(l.random, l.keys.hotKeys...) }
	moveFocus()
	l.repeatDuringFaults(0.7, moveFocus)
	l.loadServers(l.fleet.caches, l.WriteRate)
	if l.Gateways > 0 {
		l.loadServers(l.fleet.gateways, l.WriteRate*l.GatewayWriteShare)
	}
	if l.Sidecars > 0 {
		l.loadServers(l.fleet.sidecars, l.WriteRate*l.GatewayWriteShare)
	}
	if l.ConditionalWriteRate > 0 {
		l.repeatDuringFaults(l.ConditionalWriteRate, l.readForConditionalWrite)
	}
	if l.RoutedClients > 0 {
		l.repeatDuringFaults(l.ReadRate/4, l.sendRoutedPage)
	}
}

func (l *clients) loadServers(machines []*machine, writeRate float64) {
	l.repeatDuringFaults(l.ReadRate, func() { l.sendWithFollowUp(l.chooseServer(machines), l.drawRead(l.keys.chooseKey())) })
	l.repeatDuringFaults(writeRate, func() { l.sendWithFollowUp(l.chooseServer(machines), l.drawWrite(l.keys.chooseKey())) })
	l.repeatDuringFaults(l.BurstRate, func() { l.sendBurst(l.chooseServer(machines)) })
	l.repeatDuringFaults(l.PipelineRate, func() { l.sendPipeline(l.chooseServer(machines)) })
	l.repeatDuringFaults(l.SweepRate, func() { l.sweepHitPath(l.chooseServer(machines)) })
}

// sendRoutedPage sends a few reads through a router, and sometimes a write.
func (l *clients) sendRoutedPage() {
	m := choose(l.random, l.fleet.routedClients...)
	if !m.isRunning() {
		return
	}
	var page []*call
	for range 1 + l.random.IntN(7) {
		page = append(page, l.drawRead(l.keys.chooseKey()))
	}
	m.process.client.startCalls(page...)
	if drawBool(l.random, 4*l.WriteRate/l.ReadRate) {
		m.process.client.startCalls(l.drawWrite(l.keys.chooseKey()))
	}
}

// chooseServer returns the server on one of machines, or nil if the one that it drew is down.
func (l *clients) chooseServer(machines []*machine) *server {
	m := choose(l.random, machines...)
	if slices.Contains(machines, l.focusNode) && drawBool(l.random, 0.5) {
		m = l.focusNode
	}
	if m.isRunning() {
		return m.process.server
	}
	return nil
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
func (l *clients) drawRead(key history.Key) *call {
	c := newRead(key)
	switch draw := l.random.IntN(100); {
	case draw < 8:
		c = newStrictRead(key)
	case draw < 9:
		c.MinVersion = missingVersion
	case draw < 18:
		c.MinVersion = l.recorder.newestVersions[key]
	}
	c.request.MinVersion, c.request.AllowsStale = c.MinVersion, drawBool(l.random, 0.7)
	return c
}

// drawWrite returns a delete, or a set whose value no other write has.
func (l *clients) drawWrite(key history.Key) *call {
	c := newRead(key)
	if drawBool(l.random, 0.15) {
		c.Kind, c.request.Operation = history.KindDelete, frontend.OperationDelete
		return c
	}
	c.request.Value = l.drawValue()
	c.Kind, c.request.Operation, c.Digest = history.KindSet, frontend.OperationSet, history.DigestValue(c.request.Value)
	return c
}

// drawValue returns a value that no other write has.
func (l *clients) drawValue() []byte {
	l.writeCount++
	size := l.random.IntN(smallValueBytes + 1)
	if l.LargeValueShare > 0 && drawBool(l.random, l.LargeValueShare) {
		size = largeValueBytes
	}
	value := strconv.AppendUint(make([]byte, 0, size), l.writeCount, 10)
	return value[:max(len(value), size)]
}

// sendWithFollowUp sends c to n, unless n is nil. Some replies are followed at
// once by a read of the same key, which the reply then constrains.
func (l *clients) sendWithFollowUp(n *server, c *call) {
	if n = l.directToShard(n, c.Key); n == nil {
		return
	}
	c.onFinish = func(o *history.Operation) {
		if !o.HasVersion() || !l.isInjectingFaults() || !o.Kind.IsWrite() && drawBool(l.random, 0.85) {
			return
		}
		l.world.Schedule(0, func() {
			next, m := newRead(o.Key), n.process.machine
			switch l.random.IntN(4) {
			case 0:
				l.sendWithFollowUp(l.chooseServer(l.fleet.listServers()), newStrictRead(o.Key))
			case 1:
				next.MinVersion, next.request.MinVersion = o.Version, o.Version
				l.sendWithFollowUp(l.chooseServer(l.fleet.listServers()), next)
			default:
				if next.request.AllowsStale = true; m.isRunning() {
					l.sendWithFollowUp(m.process.server, next)
				}
			}
		})
	}
	n.startCall(c)
}

// sendBurst makes the focus key hot on one node.
func (l *clients) sendBurst(n *server) {
	if n = l.directToShard(n, l.keys.focusKey); n != nil {
		for range burstReadCount {
			c := newRead(l.keys.focusKey)
			c.Class = history.ClassBurst
			n.startCall(c)
		}
	}
}

// sweepHitPath reads every hot key from one node's memory. It starts no fill, so it
// finds a wrong entry without repairing it.
func (l *clients) sweepHitPath(n *server) {
	if n != nil && n.process.pauseCount == n.process.stallCount {
		for _, key := range l.keys.hotKeys {
			n.probeHitPath(key)
		}
	}
}
