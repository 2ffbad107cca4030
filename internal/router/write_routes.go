package router

import (
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/routing"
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
func (t *routeTable) selectWriteLink(slot keyspace.Slot, now clock.Instant) *link {
	best := t.owners.SelectNearest(t.owners.GetPartition(slot), int(slot), func(l *link) routing.Route {
		return routing.Route{IsUsable: l.health == healthReady && !t.lacksOrigin(l, now), RoundTrip: l.region.roundTrip}
	})
	for _, links := range [...][]*link{t.localLinks[healthReady], t.remoteLinks[healthReady]} {
		for offset := 0; best == nil && offset < len(links); offset++ {
			if l := links[(int(slot)+offset)%len(links)]; !t.lacksOrigin(l, now) {
				best = l
			}
		}
	}
	return best
}
