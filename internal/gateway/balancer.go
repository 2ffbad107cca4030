package gateway

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend/native"
)

const (
	fullWeight, minWeight = 1000, 10
	// While requests queue, the weight falls by 1/decreaseDivisor per decreaseInterval, in which
	// clients can react. Otherwise it rises by 1 per tick, so a full recovery takes 50 s.
	decreaseDivisor  = 4
	decreaseInterval = flow.LatencyTarget
	// A gateway is not ready while another has unreadyRatio times its weight.
	unreadyRatio = 4
)

var errNoSpareCapacity = errors.New("requests have been queueing, and another gateway of the region has spare capacity")

// balancer moves clients to the gateways that have spare capacity. It runs in the router's turns.
type balancer struct {
	options     *Options
	member      wire.Member
	weight      uint16
	decreasedAt clock.Instant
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
	b := &balancer{options: options, member: member, weight: fullWeight, decreasedAt: clock.Never}
	b.weightGauge = promauto.With(options.Registerer).NewGauge(prometheus.GaugeOpts{
		Name: "lodestar_gateway_weight", Help: "Weight by which clients choose this gateway: 1 with spare capacity, 0 if it cannot serve.",
	})
	b.view.Store(&directoryView{gateways: []native.Gateway{{Member: member}}, readiness: errStarting})
	return b
}

// handleTick announces the weight and publishes the view. readiness is why the gateway cannot serve, or nil.
func (b *balancer) handleTick(now clock.Instant, servedShare float64, readiness error) {
	gateways, bestWeight := b.listPeers()
	b.adjustWeight(now, bestWeight)
	own := native.Gateway{Member: b.member, Weight: uint16(math.Ceil(servedShare * float64(b.weight)))}
	if readiness == nil && bestWeight >= unreadyRatio*b.weight {
		readiness = errNoSpareCapacity
	}
	b.options.Router.Announce(own)
	b.weightGauge.Set(float64(own.Weight) / fullWeight)

	gateways = append(gateways, own)
	slices.SortFunc(gateways, func(first, second native.Gateway) int { return cmp.Compare(first.Member.Name, second.Member.Name) })
	if last := b.view.Load(); !slices.Equal(gateways, last.gateways) || !errors.Is(readiness, last.readiness) {
		b.view.Store(&directoryView{epoch: last.epoch + 1, gateways: gateways, readiness: readiness})
	}
}

// listPeers returns the other gateways, and the highest weight among those of this region.
func (b *balancer) listPeers() (peers []native.Gateway, bestWeight uint16) {
	for _, listed := range b.options.Router.GetGateways() {
		if listed.Member.RESPAddr == b.member.RESPAddr {
			continue
		}
		peers = append(peers, listed)
		if listed.Member.Region == b.member.Region {
			bestWeight = max(bestWeight, listed.Weight)
		}
	}
	return peers, bestWeight
}

func (b *balancer) adjustWeight(now clock.Instant, bestWeight uint16) {
	if b.options.Shedder.HasSpareCapacity(now) {
		b.weight = min(b.weight+1, fullWeight)
		return
	}
	if now.Sub(b.decreasedAt) < decreaseInterval {
		return
	}
	b.decreasedAt = now
	// If every gateway queues, all weights fall together, and reconnections would only add load (I9).
	hasSparePeer := bestWeight-bestWeight/decreaseDivisor > b.weight
	b.weight = max(b.weight-b.weight/decreaseDivisor, minWeight)
	if hasSparePeer && b.options.ShedClients != nil {
		b.options.ShedClients(1.0 / decreaseDivisor)
	}
}
