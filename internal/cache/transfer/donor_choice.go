package transfer

import (
	"iter"
	"math"
	"slices"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/network/rpc"
)

const (
	// coldRetryInterval is how long a donor's report that it is cold stays valid.
	coldRetryInterval = time.Second
	// donorDelayHalfLife ages a donor's delay, so that a slow donor is tried again.
	donorDelayHalfLife = time.Second
	// costPerRequest is what each request in flight to a donor adds to its cost.
	costPerRequest = 20 * time.Millisecond
	// A recipient starts with initialDonorCount donors of other regions, and adds one per donorInterval. When a
	// region restarts, each donor would otherwise get the handshakes and hot scans of dozens of recipients at once.
	initialDonorCount = 4
	donorInterval     = 50 * time.Millisecond
	// minSecondDonorTokens are unused only while no transfer waits for its first donor.
	minSecondDonorTokens = 2
)

// Owner is a node that may donate a partition.
type Owner struct {
	Link *rpc.Link
	// IsLocal is true in the recipient's own region.
	IsLocal bool
}

// donorState is what a donor's chunks have shown since the transfers began.
type donorState struct {
	link *rpc.Link
	// links starts with link.
	links                                      []*donorLink
	requestCount, reservedBytes, receivedBytes int
	baseRoundTrip                              time.Duration
	// delay is the time that the chunk received at receivedAt took beyond baseRoundTrip. That includes
	// the queues in the donor's sockets and machine, which its process does not see.
	delay      time.Duration
	receivedAt clock.Instant
}

func (d *donorState) recordChunk(now clock.Instant, roundTrip, wait time.Duration) {
	d.baseRoundTrip = min(d.baseRoundTrip, roundTrip, d.link.GetRoundTrip())
	d.delay, d.receivedAt = wait+roundTrip-d.baseRoundTrip, now
}

// getCost prefers the node's own region, and then the donor with the shortest delay.
func (d *donorState) getCost(now clock.Instant, t *Transfer, isLocal bool) time.Duration {
	switch {
	case d.link == t.failedDonor:
		return math.MaxInt64
	case isLocal:
		return -1
	default:
		halfLifeCount := max(now.Sub(d.receivedAt)/donorDelayHalfLife, 0)
		return d.delay>>halfLifeCount + time.Duration(d.requestCount)*costPerRequest
	}
}

// donorTable holds the owners that the transfers may dial and ask.
type donorTable struct {
	states    map[*rpc.Link]*donorState
	additions flow.TokenBucket
}

func newDonorTable() donorTable {
	return donorTable{states: map[*rpc.Link]*donorState{}, additions: flow.NewTokenBucket(donorInterval, initialDonorCount)}
}

func (donors *donorTable) getState(link *rpc.Link) *donorState {
	if donors.states[link] == nil {
		donors.states[link] = &donorState{link: link, links: []*donorLink{{Link: link}}, baseRoundTrip: math.MaxInt64}
	}
	return donors.states[link]
}

// admitOwner returns the state of owner, or nil if t must wait for donorInterval to use it.
// After a cold report t asks all owners, because only their reports together can end it.
func (donors *donorTable) admitOwner(now clock.Instant, t *Transfer, owner Owner, hasDonor bool) *donorState {
	if donors.states[owner.Link] == nil && !owner.IsLocal && len(t.coldDonors) == 0 {
		if hasDonor && donors.additions.GetTokens(now) < minSecondDonorTokens || !donors.additions.TakeToken(now) {
			return nil
		}
	}
	return donors.getState(owner.Link)
}

// chooseDonor returns the best responsive donor of t that may be warm, if any, and whether any owner may be warm.
func (donors *donorTable) chooseDonor(now clock.Instant, t *Transfer, owners iter.Seq[Owner]) (best *donorState, mayHaveDonor bool) {
	if now.Sub(t.coldReportedAt) > coldRetryInterval {
		t.coldDonors = nil
	}
	var bestCost time.Duration
	isLocalOwnerCold, hasStartingLink := false, false
	for owner := range owners {
		if slices.Contains(t.coldDonors, owner.Link) {
			isLocalOwnerCold = isLocalOwnerCold || owner.IsLocal && !t.needsColdCopy(owner.Link)
			continue
		}
		mayHaveDonor = true
		donor := donors.admitOwner(now, t, owner, best != nil)
		if donor == nil {
			continue
		}
		owner.Link.DialNow()
		if state := owner.Link.GetState(); state != rpc.LinkUp {
			hasStartingLink = hasStartingLink || state == rpc.LinkStarting
			continue
		}
		if cost := donor.getCost(now, t, owner.IsLocal); best == nil || cost < bestCost {
			best, bestCost = donor, cost
		}
	}
	t.hasNoWarmDonor = t.hasNoWarmDonor || best == nil && isLocalOwnerCold && !hasStartingLink
	return best, mayHaveDonor
}
