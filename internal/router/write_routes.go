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

func (t *routeTable) recordNoOrigin(c *channel, now clock.Instant) {
	if t.noOriginUntil == nil {
		t.noOriginUntil = make(map[string]clock.Instant)
	}
	t.noOriginUntil[c.regionName] = now.Add(OriginAvoidDuration)
}

func (t *routeTable) lacksOrigin(c *channel, now clock.Instant) bool {
	until, isAvoided := t.noOriginUntil[c.regionName]
	return isAvoided && now < until
}

// selectWriteChannel returns a ready link in the nearest region that has not
// recently failed to reach the origin, or nil. It prefers the slot's owner.
func (t *routeTable) selectWriteChannel(slot keyspace.Slot, now clock.Instant) *channel {
	best := t.owners.SelectNearest(t.owners.GetPartition(slot), int(slot), func(c *channel) routing.Route {
		return routing.Route{IsUsable: c.health == healthReady && !t.lacksOrigin(c, now), RoundTrip: c.regionRoundTrip.load()}
	})
	for _, channels := range [...][]*channel{t.localChannels[healthReady], t.remoteChannels[healthReady]} {
		for offset := 0; best == nil && offset < len(channels); offset++ {
			if c := channels[(int(slot)+offset)%len(channels)]; !t.lacksOrigin(c, now) {
				best = c
			}
		}
	}
	return best
}
