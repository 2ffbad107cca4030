package router

import (
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/network/routing"
)

// Of a region's nodes, at most one in slowOutlierDivisor is an outlier for being slow. At
// most one in stallingOutlierDivisor, or a single one, is an outlier for its stalls.
const (
	slowOutlierDivisor     = 6
	stallingOutlierDivisor = 3
)

// markOutliers finds the few processes that keep stalling or, among nodes, are much slower than their region, as on a busy host.
func (m *monitor) markOutliers() {
	connectedCount, stallingCount := 0, 0
	for _, l := range m.links {
		if l.IsConnected() {
			connectedCount++
		}
		if l.keepsStalling = l.IsConnected() && l.KeepsStalling(m.now); l.keepsStalling {
			stallingCount++
		}
	}
	for _, l := range m.links {
		// If most links stall, the cause is this machine or its network.
		l.keepsStalling = l.keepsStalling && 2*stallingCount <= connectedCount
	}
	for _, g := range m.regions {
		g.markOutliers(m.now)
	}
}

// markOutliers lets the reads of a few nodes leave the region. If many are slow, the region is overloaded, and its load stays there (I9).
func (g *region) markOutliers(now clock.Instant) {
	isSlow := func(l *link) bool {
		return l.health == healthReady && (l.status.Load != flow.LoadNormal || l.getPingDelay(now) > g.roundTrip+routing.StallMargin)
	}
	slowCount, stallingCount := 0, 0
	for _, l := range g.links {
		if l.keepsStalling {
			stallingCount++
		} else if isSlow(l) {
			slowCount++
		}
	}
	for _, l := range g.links {
		l.keepsStalling = l.keepsStalling && stallingCount <= max(len(g.links)/stallingOutlierDivisor, 1)
		l.isOutlier = l.keepsStalling || slowCount <= len(g.links)/slowOutlierDivisor && isSlow(l)
	}
}
