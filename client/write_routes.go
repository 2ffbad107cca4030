package client

import (
	"time"

	"example.com/lodestar/internal/keyspace"
)

// originAvoidDuration is how long writes avoid a region after one of its nodes
// could not reach the origin.
const originAvoidDuration = time.Second

// rerouteWrite resends a write, once, that l refused because it cannot reach the
// origin. A refused write was not applied. It requires Client.mutex.
func (c *Client) rerouteWrite(l *link, operation *operation, now time.Time) bool {
	if c.routes.noOriginUntil == nil {
		c.routes.noOriginUntil = make(map[string]time.Time)
	}
	c.routes.noOriginUntil[l.member.Region] = now.Add(originAvoidDuration)
	if operation.isRerouted || !c.assignOperation(operation, c.routes.selectWriteLink(operation.slot, now)) {
		return false
	}
	operation.isRerouted, operation.isRedirected = true, true
	return true
}

func (t *routeTable) lacksOrigin(l *link, now time.Time) bool {
	return now.Before(t.noOriginUntil[l.member.Region])
}

// selectWriteLink returns a ready link in the nearest region that has not
// recently failed to reach the origin, or nil. It prefers the slot's owner.
func (t *routeTable) selectWriteLink(slot keyspace.Slot, now time.Time) (best *link) {
	if owner := t.findOwner(t.localRegion, slot, healthReady, nil); owner != nil && !t.lacksOrigin(owner, now) {
		return owner
	}
	for _, region := range t.remoteRegions {
		owner := t.findOwner(region, slot, healthReady, nil)
		if owner != nil && !t.lacksOrigin(owner, now) && (best == nil || owner.roundTrip < best.roundTrip) {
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
