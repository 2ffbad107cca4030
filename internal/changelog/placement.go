package changelog

import (
	"example.com/lodestar/internal/changelog/storage"
	"example.com/lodestar/internal/format/wire"
)

func (r *Replica) handleHeartbeat(c *client, heartbeat *wire.Heartbeat) {
	c.isCacheNode = true
	c.reportedMapEpoch, c.heartbeatAt = heartbeat.MapEpoch, r.env.Now()
	r.followPlacement(c)
	r.recordHeartbeat(heartbeat)
	if leader := r.findPeer(storage.MemberID(r.election.leader).GetRank()); leader != nil && r.election.leader != 0 {
		sendIfWritable(leader.controlLink, &wire.RelayedHeartbeat{Heartbeat: *heartbeat})
	}
}

func (r *Replica) recordHeartbeat(heartbeat *wire.Heartbeat) {
	if r.isServingLeader() {
		r.leadership.controller.HandleHeartbeat(r.env.Now(), heartbeat)
	}
}

// followPlacement sends c the applied map if it lacks it, and every later one.
func (r *Replica) followPlacement(c *client) {
	if !c.isMapFollower {
		c.isMapFollower = true
		r.mapFollowers = append(r.mapFollowers, c)
	}
	r.sendPlacement(c)
}

// lacksPlacement reports whether c follows the maps and has not been sent the applied map.
func (r *Replica) lacksPlacement(c *client) bool {
	return c.isMapFollower && r.storage.Applied.MapEpoch > max(c.reportedMapEpoch, c.sentMapEpoch)
}

// sendPlacement skips a congested connection; its next heartbeat gets the latest map.
func (r *Replica) sendPlacement(c *client) {
	applied := &r.storage.Applied
	if r.hasVerifiedLog() && r.lacksPlacement(c) && c.conn.GetBufferedBytes() < 2*maxConsumerBufferedBytes {
		c.sentMapEpoch = applied.MapEpoch
		c.conn.Send(&wire.Placement{LogID: r.storage.LogID, Map: applied.EncodedMap})
	}
}
