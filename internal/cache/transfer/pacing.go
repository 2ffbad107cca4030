package transfer

import (
	"iter"
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/network/rpc"
)

const (
	// MinRate keeps a transfer going on a node without spare capacity, which may lack it
	// because a region is cold.
	MinRate = 2 << 20
	// The search for the spare capacity starts at these rates. A recipient has two donors when one region of three restarts.
	initialSendRate    = 16 << 20
	initialReceiveRate = 2 * initialSendRate
	// TargetQueueDelay is the delay of small messages above which a rate falls.
	TargetQueueDelay = 5 * time.Millisecond
	maxSlowNodeDelay = flow.TargetQueueDelay
	// MaxRateCredit covers a late timer, and maxReceiveCredit the time between ticks.
	MaxRateCredit    = 2 * time.Millisecond
	maxReceiveCredit = flow.WheelResolution + MaxRateCredit

	// While requests queue, a donor idles for busyIdleRatio times as long as its last chunks took, up to
	// flow.MaxQueueDelay. That binds only where MinRate is a large share of the processor.
	busyIdleRatio = 50

	// probedPeerCount peers are pinged for each sample. The least of their delays is the node's own.
	probedPeerCount = 2
	// PacingIdleTimeout is how long the rates outlast the last transfer, and how
	// long a node counts as serving after its last request.
	PacingIdleTimeout = 2 * time.Second
	// clientArrivalTimeout is how long it counts as serving at first. Clients need that long to notice a restarted node.
	clientArrivalTimeout = 300 * time.Millisecond
)

// PacingOptions connects a Pacing to its node.
type PacingOptions struct {
	// MaxSendRate is in bytes per second.
	MaxSendRate int64
	// CountRequests returns how many requests the node has had so far.
	CountRequests func() (clientCount, peerCount float64)
	// GetLookupDelay returns how long the node's lookups queue behind chunks.
	GetLookupDelay func() (_ time.Duration, hasLookups bool)
	// Peers lists the links to other nodes, those whose replies come soonest first.
	Peers      iter.Seq[*rpc.Link]
	Shedder    *flow.Shedder
	QueueDelay prometheus.Observer
}

// Pacing makes bulk transfers yield to requests. It samples the delay of a timer,
// which shows a busy processor, and of pings, which also shows the queues between
// the process and the network. Neither depends on which process uses the processor.
type Pacing struct {
	PacingOptions
	Send, Receive flow.SpareRate

	env rpc.Env
	// isActive is set while samples are taken. usedAt is when a transfer last needed the rates.
	isActive       bool
	usedAt         clock.Instant
	clients, peers requestActivity
	// idleUntil delays the next chunk while the node has no spare capacity.
	idleUntil clock.Instant
}

// requestActivity says whether a count of requests has risen lately.
type requestActivity struct {
	count       float64
	activeUntil clock.Instant
}

func newRequestActivity(now clock.Instant, count float64) requestActivity {
	return requestActivity{count, now.Add(clientArrivalTimeout)}
}

func (a *requestActivity) recordCount(now clock.Instant, count float64) (isActive bool) {
	if count != a.count {
		a.count, a.activeUntil = count, now.Add(PacingIdleTimeout)
	}
	return now < a.activeUntil
}

// NewPacing returns an idle Pacing.
func NewPacing(env rpc.Env, options PacingOptions) *Pacing {
	return &Pacing{PacingOptions: options, env: env}
}

// RestartSendRate applies MaxSendRate, and starts again from the initial rate.
func (p *Pacing) RestartSendRate() {
	p.Send = flow.NewSpareRate(p.env.Now(), flow.Limits{MinRate: MinRate, MaxRate: float64(p.MaxSendRate), TargetDelay: TargetQueueDelay, MaxCredit: MaxRateCredit}, initialSendRate)
}

// GetSendWait returns 0 if the node may fill a chunk now, or else when to ask again.
func (p *Pacing) GetSendWait(now clock.Instant) time.Duration {
	wait := p.Send.GetWait(now)
	if now < p.idleUntil && !p.Shedder.HasSpareCapacity(now) {
		return max(wait, min(p.idleUntil.Sub(now), flow.SpareSampleInterval))
	}
	return wait
}

// recordSendWork records that the node has filled chunks since its turn had run for startedAfter.
func (p *Pacing) recordSendWork(startedAfter time.Duration) {
	endedAfter := p.env.GetTurnDuration()
	p.idleUntil = p.env.Now().Add(endedAfter + min(busyIdleRatio*(endedAfter-startedAfter), flow.MaxQueueDelay))
}

// MarkUsed keeps the rates adjusted, and starts them if no transfer was in progress.
func (p *Pacing) MarkUsed() {
	now := p.env.Now()
	p.usedAt = now
	if p.isActive {
		return
	}
	p.isActive = true
	p.RestartSendRate()
	p.Receive = flow.NewSpareRate(now, flow.Limits{MinRate: MinRate, MaxRate: flow.Unlimited, TargetDelay: TargetQueueDelay, MaxCredit: maxReceiveCredit}, initialReceiveRate)
	clientCount, peerCount := p.CountRequests()
	p.clients, p.peers = newRequestActivity(now, clientCount), newRequestActivity(now, peerCount)
	p.sampleQueueDelay(now)
}

// sampleQueueDelay adjusts the rates. Its timer was due at dueAt.
func (p *Pacing) sampleQueueDelay(dueAt clock.Instant) {
	now := p.env.Now()
	if now.Sub(p.usedAt) > PacingIdleTimeout && p.Send.HasTokens(now) {
		p.isActive, p.Send, p.Receive = false, flow.SpareRate{}, flow.SpareRate{}
		return
	}
	clientCount, peerCount := p.CountRequests()
	hasClients := p.clients.recordCount(now, clientCount)
	hasPeers := p.peers.recordCount(now, peerCount)
	var processDelay, pingDelay time.Duration
	if hasClients || hasPeers {
		processDelay, pingDelay = p.getProcessDelay(dueAt), p.probeQueueDelay()
		p.QueueDelay.Observe(max(processDelay, pingDelay).Seconds())
	}
	p.Send.RecordSample(now, max(processDelay, pingDelay), hasClients || hasPeers)
	// Other nodes do not depend on a warming node's answers, and its window bounds their delay.
	// Its neighbors usually warm with it, so a ping passes two such queues.
	p.Receive.RecordSample(now, p.weighReceiveDelay(max(processDelay, pingDelay/2)), hasClients)
	p.env.After(flow.SpareSampleInterval, func() { p.sampleQueueDelay(now.Add(flow.SpareSampleInterval)) })
}

// weighReceiveDelay returns the delay that sets the receive rate. Routers bypass a slow node that no
// lookups wait on, and the slowest node decides when a region is warm. Such a node therefore accepts
// the time of MaxChunkBytes at its rate, up to maxSlowNodeDelay.
func (p *Pacing) weighReceiveDelay(queueDelay time.Duration) time.Duration {
	if lookupDelay, hasLookups := p.GetLookupDelay(); hasLookups {
		return max(queueDelay, lookupDelay)
	}
	chunkDuration := time.Duration(MaxChunkBytes / p.Receive.GetRate() * float64(time.Second))
	acceptedDelay := min(max(chunkDuration, TargetQueueDelay), maxSlowNodeDelay)
	return time.Duration(float64(queueDelay) * float64(TargetQueueDelay) / float64(acceptedDelay))
}

// getChunkDuration returns the time of the receive rate that bounds a chunk. Chunks of many donors arrive at
// random, so at a given use of the capacity, the queue is proportional to their size. Smaller chunks cost more
// per byte, though, which slows a slow node further. They are therefore small only while lookups wait behind them.
func (p *Pacing) getChunkDuration() time.Duration {
	if _, hasLookups := p.GetLookupDelay(); hasLookups {
		return TargetQueueDelay / 2
	}
	return maxSlowNodeDelay
}

// getProcessDelay returns how late a timer is that was due at dueAt, or at least how late the
// clients' requests are. A timer passes their queue, which is in the sockets.
func (p *Pacing) getProcessDelay(dueAt clock.Instant) time.Duration {
	now := p.env.Now()
	if p.Shedder.GetLoad(now) == flow.LoadNormal {
		return now.Sub(dueAt)
	}
	return max(now.Sub(dueAt), 2*flow.TargetQueueDelay)
}

// probeQueueDelay returns the least queue delay of the links to a few peers, or 0
// without any, and pings them again.
func (p *Pacing) probeQueueDelay() time.Duration {
	probedCount, leastDelay := 0, time.Duration(math.MaxInt64)
	for link := range p.Peers {
		// This node's own queue stalls every link that it probes.
		if state := link.GetState(); state == rpc.LinkUp || state == rpc.LinkStalled && link.IsBrieflyStalled() {
			probedCount, leastDelay = probedCount+1, min(leastDelay, link.GetQueueDelay())
			link.Probe()
		}
		if probedCount == probedPeerCount {
			break
		}
	}
	if probedCount == 0 {
		return 0
	}
	return leastDelay
}
