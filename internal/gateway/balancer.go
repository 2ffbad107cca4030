package gateway

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/router"
)

const (
	fullWeight, minWeight = 1000, 10
	// Once requests have queued for decreaseDelay, the weight falls by 1/decreaseDivisor in each
	// decreaseInterval, in which clients can react. Otherwise it rises each tick, so a full recovery takes 25 s.
	decreaseDivisor  = 4
	decreaseDelay    = flow.MaxQueueDelay / 2
	decreaseInterval = flow.LatencyTarget
	weightIncrease   = 2
	// spareWeight is the least weight of a gateway that has had no queue for seconds.
	spareWeight = fullWeight * 9 / 10
	// Once requests have queued for shedDelay, each decrease closes up to maxShedCount
	// connections. Their handshakes then take about 5% of a core.
	shedDelay    = time.Second
	maxShedCount = 12
	// A queue is forgotten decayDivisor times more slowly than it counts, so that a brief one in every second adds up.
	decayDivisor = 3
	// maxPathDelay is the delay of pings to nodes that counts as a queue. A machine's network stack has that long before reads are late.
	maxPathDelay = flow.TargetQueueDelay * 3 / 4
	// queueingModeLinger is how long router.BatchingQueueing outlasts a queue.
	queueingModeLinger = 2 * time.Second
	// A gateway is not ready while its median peer has spareWeight, and unreadyRatio times its own weight.
	unreadyRatio = 4
	// stallingWeight is that of a gateway that keeps stalling. Unlike 0, it tells its peers that it can take clients back.
	stallingWeight = 1
)

var (
	errNoSpareCapacity = errors.New("requests have been queueing, and another gateway of the region has spare capacity")
	errStalling        = errors.New("other gateways of the region find that this one keeps stalling, and they have spare capacity")
)

// balancer moves clients to the gateways that have spare capacity. It runs in the first dispatcher's turns.
type balancer struct {
	options               *Options
	member                wire.Member
	weight                uint16
	decreasedAt, queuedAt clock.Instant
	// queueDuration is the time with a queue less a fraction of the time without one.
	queueDuration time.Duration
	// isWithdrawn is true while the gateway sends its clients away because it keeps stalling.
	isWithdrawn bool
	weightGauge prometheus.Gauge
	view        atomic.Pointer[directoryView]
}

// directoryView is immutable.
type directoryView struct {
	epoch     uint64
	gateways  []native.Gateway
	readiness error
}

func newBalancer(options *Options, member wire.Member) *balancer {
	b := &balancer{options: options, member: member, weight: fullWeight, decreasedAt: clock.Never, queuedAt: clock.Never}
	b.weightGauge = promauto.With(options.Registerer).NewGauge(prometheus.GaugeOpts{
		Name: "lodestar_gateway_weight", Help: "Weight by which clients choose this gateway: 1 with spare capacity, 0 if it cannot serve.",
	})
	b.view.Store(&directoryView{gateways: []native.Gateway{{Member: member}}, readiness: errStarting})
	return b
}

// handleTick announces the weight and publishes the view. readiness is why the gateway cannot serve, or nil.
func (b *balancer) handleTick(now clock.Instant, servedShare float64, readiness error) {
	gateways, medianWeight := b.listPeers()
	b.adjustWeight(now, medianWeight)
	weight, isAccused := b.weight, b.options.IsAccused != nil && b.options.IsAccused()
	// A brief queue at its peers does not bring a gateway back. They end their accusations if it lasts.
	b.isWithdrawn = isAccused && (medianWeight >= spareWeight || b.isWithdrawn && medianWeight > stallingWeight)
	switch {
	case readiness != nil:
	case b.isWithdrawn:
		weight, readiness = stallingWeight, errStalling
		b.shedClients(1)
	case medianWeight >= max(spareWeight, unreadyRatio*b.weight):
		readiness = errNoSpareCapacity
	}
	own := native.Gateway{Member: b.member, Weight: uint16(math.Ceil(servedShare * float64(weight)))}
	// The clients that a peer closes ask for slots before its weight has passed through the nodes.
	accused := b.options.Router.JudgePeers(isAccused, b.queueDuration < shedDelay)
	for index := range gateways {
		if b.weight >= spareWeight && slices.Contains(accused, gateways[index].Member) {
			gateways[index].Weight = min(gateways[index].Weight, stallingWeight)
		}
	}
	b.options.Router.Announce(own)
	b.weightGauge.Set(float64(own.Weight) / fullWeight)

	gateways = append(gateways, own)
	slices.SortFunc(gateways, func(first, second native.Gateway) int { return cmp.Compare(first.Member.Name, second.Member.Name) })
	if last := b.view.Load(); !slices.Equal(gateways, last.gateways) || !errors.Is(readiness, last.readiness) {
		b.view.Store(&directoryView{epoch: last.epoch + 1, gateways: gateways, readiness: readiness})
	}
}

// listPeers returns the other gateways, and the median weight of those that serve this region, or 0.
func (b *balancer) listPeers() (peers []native.Gateway, medianWeight uint16) {
	var weights []uint16
	for _, listed := range b.options.Router.GetGateways() {
		if listed.Member.RESPAddr == b.member.RESPAddr {
			continue
		}
		peers = append(peers, listed)
		if listed.Member.Region == b.member.Region && listed.Weight > 0 {
			weights = append(weights, listed.Weight)
		}
	}
	if len(weights) == 0 {
		return peers, 0
	}
	slices.Sort(weights)
	return peers, weights[len(weights)/2]
}

// measureQueue also makes the router send fewer messages, which relieves the gateway at no cost to its peers.
func (b *balancer) measureQueue(now clock.Instant) (isQueueing bool) {
	isQueueing = !b.options.Shedder.HasSpareCapacity(now) || b.options.Router.GetPathDelay(now) > maxPathDelay
	if isQueueing {
		b.queueDuration, b.queuedAt = min(b.queueDuration+tickInterval, 2*shedDelay), now
	} else {
		b.queueDuration = max(b.queueDuration-tickInterval/decayDivisor, 0)
	}
	batchingMode := router.BatchingGateway
	if now.Sub(b.queuedAt) < queueingModeLinger {
		batchingMode = router.BatchingQueueing
	}
	b.options.Router.SetBatchingMode(batchingMode)
	return isQueueing
}

func (b *balancer) adjustWeight(now clock.Instant, medianWeight uint16) {
	if !b.measureQueue(now) {
		b.weight = min(b.weight+weightIncrease, fullWeight)
		return
	}
	if medianWeight == 0 || b.queueDuration < decreaseDelay || now.Sub(b.decreasedAt) < decreaseInterval {
		return
	}
	b.decreasedAt = now
	lowerWeight := max(b.weight-b.weight/decreaseDivisor, minWeight)
	// If most gateways queue, the weights only even out. Clients that moved to the few others would overload them (I9).
	if medianWeight < spareWeight {
		b.weight = min(b.weight, max(lowerWeight, medianWeight))
		return
	}
	b.weight = lowerWeight
	if b.queueDuration >= shedDelay {
		b.shedClients(1.0 / decreaseDivisor)
	}
}

func (b *balancer) shedClients(fraction float64) {
	if b.options.ShedClients != nil {
		b.options.ShedClients(fraction, maxShedCount)
	}
}
