package changelog

import (
	"fmt"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/placement"
)

func (r *Replica) startController() {
	var committed *placement.Map
	if r.storage.applied.mapEpoch > 0 {
		committed = new(placement.Map)
		if err := wire.Decode(r.storage.applied.encodedMap, committed); err != nil {
			panic(fmt.Sprintf("committed map of epoch %d: %v", r.storage.applied.mapEpoch, err))
		}
	}
	r.leadership.controller = placement.NewController(placement.ControllerOptions{
		PartitionCount: r.storage.partitionCount, InitialNodes: r.options.InitialNodes, FailureGrace: r.options.FailureGrace,
		MaxStale: r.options.MaxStale, LockedNodes: r.options.LockedNodes,
	}, committed, r.env.Now())
}

func (r *Replica) tickController() {
	r.leadership.controller.HandleCommit(r.env.Now(), r.storage.applied.mapEpoch)
	if next := r.leadership.controller.Tick(r.env.Now()); next != nil {
		r.propose(command{kind: commandPlacement, epoch: next.Epoch, payload: wire.Append(nil, next)})
	}
}

func (r *Replica) handleHeartbeat(c *client, heartbeat *wire.Heartbeat) {
	c.isCacheNode = true
	c.reportedMapEpoch, c.heartbeatAt = heartbeat.MapEpoch, r.env.Now()
	r.followPlacement(c)
	r.recordHeartbeat(heartbeat)
	if leader := r.findPeer(memberID(r.election.leader).getRank()); leader != nil && r.election.leader != 0 {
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
	return c.isMapFollower && r.storage.applied.mapEpoch > max(c.reportedMapEpoch, c.sentMapEpoch)
}

// sendPlacement skips a congested connection; its next heartbeat gets the latest map.
func (r *Replica) sendPlacement(c *client) {
	applied := &r.storage.applied
	if r.hasVerifiedLog() && r.lacksPlacement(c) && c.conn.GetBufferedBytes() < 2*maxConsumerBufferedBytes {
		c.sentMapEpoch = applied.mapEpoch
		c.conn.Send(&wire.Placement{LogID: r.storage.logID, Map: applied.encodedMap})
	}
}
