package router

import (
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/keyspace"
)

// OriginAvoidDuration is how long writes avoid a region after one of its nodes
// could not reach the origin.
const OriginAvoidDuration = time.Second

func (t *routeTable) recordNoOrigin(l *link, now clock.Instant) {
	if t.noOriginUntil == nil {
		t.noOriginUntil = make(map[string]clock.Instant)
	}
	t.noOriginUntil[l.member.Region] = now.Add(OriginAvoidDuration)
}

func (t *routeTable) lacksOrigin(l *link, now clock.Instant) bool {
	until, isAvoided := t.noOriginUntil[l.member.Region]
	return isAvoided && now < until
}

// selectWriteLink returns a ready link in the nearest region that has not
// recently failed to reach the origin, or nil. It prefers the slot's owner.
func (t *routeTable) selectWriteLink(slot keyspace.Slot, now clock.Instant) (best *link) {
	if owner := t.findOwner(t.localRegion, slot, healthReady, nil); owner != nil && !t.lacksOrigin(owner, now) {
		return owner
	}
	for _, region := range t.remoteRegions {
		owner := t.findOwner(region, slot, healthReady, nil)
		if owner != nil && !t.lacksOrigin(owner, now) && (best == nil || owner.liveness.GetRoundTrip() < best.liveness.GetRoundTrip()) {
			best = owner
		}
	}
	for _, links := range [...][]*link{t.localLinks[healthReady], t.remoteLinks[healthReady]} {
		for offset := 0; best == nil && offset < len(links); offset++ {
			if l := links[(int(slot)+offset)%len(links)]; !t.lacksOrigin(l, now) {
				best = l
			}
		}
	}
	return best
}
