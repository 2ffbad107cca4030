package admission

import (
	"fmt"
	"slices"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
)

const (
	window = wire.BudgetWindow
	// burstFraction is the part of the permits that may be used at one instant.
	burstFraction = 0.05
	// minBurst keeps a late timer from lowering the rate of a small budget.
	minBurst = 2
)

// share is one grant of a share. A share that is revoked and granted again is a
// new value, so responses under the old grant release nothing.
type share struct {
	index       uint16
	permitCount int
	// surplusCount is the number of permits above permitCount that still exist
	// after a lowering. Each is removed when it becomes free.
	surplusCount int
	// waitingCount is the number of permits in the window after their grant.
	waitingCount int
	freeCount    int
	isRevoked    bool
}

// cooldown holds permits that become usable at one instant.
type cooldown struct {
	share    *share
	count    int
	usableAt clock.Instant
	isGrant  bool
}

// permitPool enforces I6. Each permit is free, in flight or in a cooldown. Only
// a response or a grant starts a cooldown, and every cooldown lasts one window.
// A token bucket paces the free permits; safety does not depend on it.
type permitPool struct {
	shares    []*share   // indexed by share; nil if not held
	cooldowns []cooldown // ordered by usableAt
	// The counts are permits: held, past their first window, and free.
	heldCount, activeCount, freeCount int
	permitDeficit
	// shareCursor is where the search for a free permit starts.
	shareCursor int
	tokens      float64
	updatedAt   clock.Instant
	// activeSince is when activeCount last rose from 0.
	activeSince clock.Instant
}

// setShares applies a ShareState. Nil revokes every share.
func (p *permitPool) setShares(now clock.Instant, states []wire.Share) {
	p.advanceTime(now)
	shares := make([]*share, len(states))
	for index, held := range p.shares {
		switch {
		case held == nil:
		case index < len(states) && states[index].IsHeld:
			shares[index] = held
		default:
			p.revokeShare(held)
		}
	}
	p.cooldowns = slices.DeleteFunc(p.cooldowns, func(c cooldown) bool { return c.share.isRevoked })
	for index, state := range states {
		if state.IsHeld && shares[index] == nil {
			shares[index] = &share{index: uint16(index)}
		}
		if state.IsHeld {
			p.resizeShare(now, shares[index], state.PermitCount)
		}
	}
	p.shares, p.shareCursor = shares, 0
	p.countPermits()
}

// resizeShare never removes a permit that is in flight, because a later raise
// would replace it while its read can still arrive (I6).
func (p *permitPool) resizeShare(now clock.Instant, held *share, permitCount int) {
	held.surplusCount += held.permitCount - permitCount
	held.permitCount = permitCount
	if addedCount := -held.surplusCount; addedCount > 0 {
		held.surplusCount = 0
		held.waitingCount += addedCount
		p.cooldowns = append(p.cooldowns, cooldown{share: held, isGrant: true, count: addedCount, usableAt: now.Add(window)})
	}
	p.addFreePermits(held, 0)
}

// addFreePermits frees count permits of held, and removes its surplus from the free ones.
func (p *permitPool) addFreePermits(held *share, count int) {
	removedCount := min(held.surplusCount, held.freeCount+count)
	held.surplusCount -= removedCount
	held.freeCount += count - removedCount
	p.freeCount += count - removedCount
}

func (p *permitPool) revokeShare(held *share) {
	held.isRevoked = true
	p.freeCount -= held.freeCount
}

// countPermits updates heldCount and activeCount.
func (p *permitPool) countPermits() {
	p.heldCount, p.activeCount = 0, 0
	for _, held := range p.shares {
		if held != nil {
			p.heldCount += held.permitCount
			p.activeCount += min(held.permitCount, held.permitCount+held.surplusCount-held.waitingCount)
		}
	}
}

// getHeldShares returns a bit for each held share.
func (p *permitPool) getHeldShares() (mask uint64) {
	for index, held := range p.shares {
		if held != nil {
			mask |= 1 << index
		}
	}
	return mask
}

// advanceTime frees the permits whose cooldown has ended and refills the tokens.
// The methods that take no time describe the pool as of the last call.
func (p *permitPool) advanceTime(now clock.Instant) {
	if now == p.updatedAt {
		return
	}
	p.tokens += now.Sub(p.updatedAt).Seconds() * float64(p.activeCount)
	p.updatedAt = now
	for len(p.cooldowns) > 0 && p.cooldowns[0].usableAt <= now {
		ended := p.cooldowns[0]
		p.cooldowns = p.cooldowns[1:]
		p.addFreePermits(ended.share, ended.count)
		if ended.isGrant {
			if p.activeCount == 0 {
				p.activeSince = ended.usableAt
			}
			ended.share.waitingCount -= ended.count
			p.countPermits()
			p.tokens += max(minBurst, burstFraction*float64(ended.count))
		}
	}
	p.tokens = min(p.tokens, max(minBurst, burstFraction*float64(p.activeCount)))
	p.reduceDeficit()
}

// getReadyCount returns the number of permits that may be taken at once.
func (p *permitPool) getReadyCount() int { return min(p.freeCount, int(p.tokens)) }

// getReserve returns the number of ready permits that low-priority reads leave
// for normal ones: half of a burst.
func (p *permitPool) getReserve() int { return int(burstFraction * float64(p.activeCount) / 2) }

// takePermit puts one ready permit in flight and returns its share.
func (p *permitPool) takePermit() *share {
	if p.getReadyCount() < 1 {
		panic(fmt.Sprintf("I6: no permit is ready: freeCount is %d and tokens is %v", p.freeCount, p.tokens))
	}
	for p.shares[p.shareCursor] == nil || p.shares[p.shareCursor].freeCount == 0 {
		p.shareCursor = (p.shareCursor + 1) % len(p.shares)
	}
	taken := p.shares[p.shareCursor]
	// Rotating spreads each share over the window, so revoking one leaves no gap.
	p.shareCursor = (p.shareCursor + 1) % len(p.shares)
	taken.freeCount--
	p.freeCount--
	p.tokens--
	return taken
}

// releasePermit starts the cooldown of a permit whose response has arrived.
func (p *permitPool) releasePermit(now clock.Instant, taken *share) {
	if !taken.isRevoked {
		p.cooldowns = append(p.cooldowns, cooldown{share: taken, count: 1, usableAt: now.Add(window)})
	}
}

// getReadyTime returns the earliest instant at which more than reserve permits
// can be ready. The pool must hold a share.
func (p *permitPool) getReadyTime(reserve int) clock.Instant {
	readyAt := p.updatedAt
	if p.freeCount <= reserve {
		if len(p.cooldowns) == 0 {
			return readyAt.Add(window) // the other permits are in flight
		}
		readyAt = p.cooldowns[0].usableAt
	}
	if missing := float64(reserve+1) - p.tokens; missing > 0 && p.activeCount > 0 {
		readyAt = max(readyAt, p.updatedAt.Add(time.Duration(missing/float64(p.activeCount)*float64(time.Second))))
	}
	return readyAt
}

// estimateCapacity returns about how many reads can start by deadline, counting
// at most maxSpan from the first.
func (p *permitPool) estimateCapacity(deadline clock.Instant, maxSpan time.Duration) float64 {
	span := min(deadline.Sub(p.getReadyTime(0)), maxSpan)
	if span < 0 || p.heldCount == 0 {
		return 0
	}
	permitCount := p.activeCount
	if permitCount == 0 {
		permitCount = p.heldCount
	}
	return float64(max(1, p.getReadyCount())) + float64(permitCount)*span.Seconds()/window.Seconds()
}
