package cache

import (
	"math"
	"time"

	"example.com/lodestar/internal/admin/status"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/network/rpc"
)

const (
	// The least rates warm a node of 2 GB within 100 s, given two donors per recipient.
	minSendRate    = 10 << 20
	minReceiveRate = 24 << 20
	// targetQueueDelay is the delay of small messages above which a rate falls.
	targetQueueDelay = 10 * time.Millisecond
	// maxRateCredit covers a late timer, and maxReceiveCredit a stall.
	maxRateCredit    = 2 * time.Millisecond
	maxReceiveCredit = 5 * tickInterval

	// probedPeerCount peers are pinged for each sample. The least of their delays is the node's own.
	probedPeerCount = 2
	// pacingIdleTimeout is how long the rates outlast the last transfer, and how
	// long a node counts as serving after its last request.
	pacingIdleTimeout = 2 * time.Second
)

// transferPacing makes bulk transfers yield to requests. It samples the delay of a timer,
// which shows a busy processor, and of pings, which also shows the queues between
// the process and the network. Neither depends on which process uses the processor.
type transferPacing struct {
	send, receive flow.Controller
	// isActive is set while samples are taken. usedAt is when a transfer last needed the rates.
	isActive bool
	usedAt   clock.Instant

	// peerFetchCount counts the fetches from other nodes. requestCount adds the
	// clients' reads and writes, as of the last sample.
	peerFetchCount, requestCount float64
	servingUntil                 clock.Instant
}

func (n *Node) countRequests() float64 {
	count := n.pacing.peerFetchCount
	for _, counter := range append(n.metrics.readsBySource[:], n.metrics.writesByStatus[:]...) {
		if counter != nil {
			count += status.ReadMetric(counter)
		}
	}
	return count
}

func (n *Node) newSendController() flow.Controller {
	return flow.NewController(n.env.Now(), flow.Limits{MinRate: minSendRate, MaxRate: float64(n.options.TransferRate), TargetDelay: targetQueueDelay, MaxCredit: maxRateCredit})
}

// usePacing returns the rates, and starts them if no transfer was in progress.
func (n *Node) usePacing() *transferPacing {
	p, now := &n.pacing, n.env.Now()
	if p.usedAt = now; !p.isActive {
		p.isActive = true
		p.send = n.newSendController()
		p.receive = flow.NewController(now, flow.Limits{MinRate: minReceiveRate, MaxRate: flow.Unlimited, TargetDelay: targetQueueDelay, MaxCredit: maxReceiveCredit})
		if p.requestCount, p.servingUntil = n.countRequests(), now; p.requestCount > 0 {
			// The next samples show whether those requests were recent.
			p.servingUntil = now.Add(4 * flow.SampleInterval)
		}
		n.sampleQueueDelay(now)
	}
	return p
}

// sampleQueueDelay adjusts the rates. Its timer was due at dueAt.
func (n *Node) sampleQueueDelay(dueAt clock.Instant) {
	p, now := &n.pacing, n.env.Now()
	if now.Sub(p.usedAt) > pacingIdleTimeout && p.send.IsPaidFor(now) {
		p.isActive, p.send, p.receive = false, flow.Controller{}, flow.Controller{}
		return
	}
	if count := n.countRequests(); count != p.requestCount {
		p.requestCount, p.servingUntil = count, now.Add(pacingIdleTimeout)
	}
	isServing, queueDelay := now < p.servingUntil, time.Duration(0)
	if isServing {
		queueDelay = max(now.Sub(dueAt), n.probeQueueDelay())
		n.metrics.transferQueueDelay.Observe(queueDelay.Seconds())
	}
	p.send.RecordSample(now, queueDelay, isServing)
	p.receive.RecordSample(now, queueDelay, isServing)
	n.env.After(flow.SampleInterval, func() { n.sampleQueueDelay(now.Add(flow.SampleInterval)) })
}

// probeQueueDelay returns the least queue delay of the links to a few peers, or 0
// without any, and pings them again. It prefers the node's region, whose replies
// come soonest. Each node starts at its own index, which spreads the pings.
func (n *Node) probeQueueDelay() time.Duration {
	peers, probedCount, leastDelay := n.membership.peers, 0, time.Duration(math.MaxInt64)
	for _, isSameRegion := range []bool{true, false} {
		for offset := 0; offset < len(peers) && probedCount < probedPeerCount; offset++ {
			p := peers[(int(n.membership.self)+offset)%len(peers)]
			if p == nil || (p.link.GetAddress().Region == n.options.Member.Region) != isSameRegion {
				continue
			}
			// This node's own queue stalls every link that it probes.
			if state := p.link.GetState(); state == rpc.LinkUp || state == rpc.LinkStalled && p.isBrieflyStalled() {
				probedCount, leastDelay = probedCount+1, min(leastDelay, p.link.GetQueueDelay())
				p.link.Probe()
			}
		}
	}
	if probedCount == 0 {
		return 0
	}
	return leastDelay
}
