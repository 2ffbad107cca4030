package admission

import (
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/keyspace"
)

// A list costs a permit for each of its rows, and only the origin learns their number. Its own gate keeps the budget (I6). Admission charges the
// further rows too, so that reads wait in its queue, by priority and weight, instead of at that gate: an estimate when it sends the read, and the
// difference after it. The estimate's permits stay in flight until the reply, so a queue at the gate slows admission and drains (I9).

const (
	// An estimate is the family's highest recent cost. It moves 1/rowEstimateDecay of the way to each lower one.
	// A high one only delays reads until its reply, whereas a low one makes reads time out at the gate.
	rowEstimateDecay = 8
	// maxListFamilyCount bounds Server.rowEstimates. The lists of further families are charged only after their reads.
	maxListFamilyCount = 1024
)

// permitDeficit is the part of a permitPool that takes permits for the rows of lists beyond the first of each.
type permitDeficit struct {
	// deficitCount is the number of rows for which no permit has been taken.
	deficitCount int
	// reservedShares holds the share of each permit in flight, for at most the estimatedCount rows of the reads in flight.
	reservedShares []*share
	estimatedCount int
}

func newRowEstimates(maxListRows map[string]int) map[string]float64 {
	estimates := map[string]float64{}
	for family, rowCount := range maxListRows {
		estimates[family] = float64(rowCount)
	}
	return estimates
}

// chargeEstimatedRows is called once a read has taken its own permit.
func (s *Server) chargeEstimatedRows(lease *fillLease) {
	if lease.estimatedRowCount = 0; len(s.rowEstimates) == 0 {
		return
	}
	if estimate, isList := s.rowEstimates[string(keyspace.GetFamily([]byte(lease.key)))]; isList {
		lease.estimatedRowCount = int(estimate + 0.5)
		lease.flow.chargeFurtherRows(lease.estimatedRowCount)
		s.permits.estimatedCount += lease.estimatedRowCount
		s.permits.addDeficit(lease.estimatedRowCount)
	}
}

// recordRowCount takes the RowCount of a read's reply.
func (s *Server) recordRowCount(lease *fillLease, rowCount int) {
	furtherCount := max(rowCount-1, 0)
	lease.flow.chargeFurtherRows(furtherCount - lease.estimatedRowCount)
	for node := lease.flow; node.parent != nil; node = node.parent {
		node.meanFurtherRows += (float64(furtherCount) - node.meanFurtherRows) / rowEstimateDecay
	}
	if s.permits.replaceEstimate(s.env.Now(), lease.estimatedRowCount, furtherCount); rowCount == 0 {
		return
	}
	family, cost := string(keyspace.GetFamily([]byte(lease.key))), float64(furtherCount)
	if estimate, isKnown := s.rowEstimates[family]; isKnown || len(s.rowEstimates) < maxListFamilyCount {
		s.rowEstimates[family] = max(cost, estimate+(cost-estimate)/rowEstimateDecay)
	}
}

// estimateCost returns about how many permits leaseCount reads of n take.
func (n *queueNode) estimateCost(leaseCount int) float64 {
	return float64(leaseCount) * (1 + n.meanFurtherRows)
}

// chargeFurtherRows corrects chargeRead for a read that does not cost one row. A negative count takes no node's pass below its parent's childPass.
func (n *queueNode) chargeFurtherRows(count int) {
	for node := n; node.parent != nil; node = node.parent {
		if stride := strideUnit / uint64(node.weight); count > 0 {
			node.pass += uint64(count) * stride
		} else {
			node.pass -= min(uint64(-count)*stride, node.pass-min(node.pass, node.parent.childPass))
		}
	}
}

// replaceEstimate replaces the estimate of a read that has ended by its actual count. The permits of an overestimate are free at once, because no read has used them.
func (p *permitPool) replaceEstimate(now clock.Instant, estimatedCount, actualCount int) {
	p.advanceTime(now)
	p.estimatedCount -= estimatedCount
	for p.deficitCount += actualCount - estimatedCount; p.deficitCount < 0 && len(p.reservedShares) > 0; p.deficitCount, p.reservedShares = p.deficitCount+1, p.reservedShares[1:] {
		if !p.reservedShares[0].isRevoked {
			p.addFreePermits(p.reservedShares[0], 1)
			p.tokens++
		}
	}
	for ; len(p.reservedShares) > p.estimatedCount; p.reservedShares = p.reservedShares[1:] {
		p.releasePermit(now, p.reservedShares[0])
	}
	p.addDeficit(0)
}

// addDeficit keeps the deficit within one window's permits.
func (p *permitPool) addDeficit(count int) {
	p.deficitCount = min(max(p.deficitCount+count, 0), p.activeCount)
	p.reduceDeficit()
}

// reduceDeficit takes ready permits, so no read starts while a deficit remains.
func (p *permitPool) reduceDeficit() {
	for ; p.deficitCount > 0 && p.getReadyCount() > 0; p.deficitCount-- {
		if taken := p.takePermit(); len(p.reservedShares) < p.estimatedCount {
			p.reservedShares = append(p.reservedShares, taken)
		} else {
			p.releasePermit(p.updatedAt, taken)
		}
	}
}
