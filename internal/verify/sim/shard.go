package sim

import (
	"fmt"
	"slices"
	"time"

	"example.com/lodestar/internal/connector/memory"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/verify/history"
)

// misdirectedShare is the share of the calls that stay with a cache node of another shard than their key's.
const misdirectedShare = 0.1

// shard holds the machines of one shard.
type shard struct {
	keyspace.Shard
	origin                       *machine
	replicas, admissions, caches []*machine
	// standbys are the origin's replicas after the first, whichever is active.
	standbys []*machine
	// lastEpoch is the highest that the log has reported. isOriginRepairing is set from the loss of a replica's disk until that has caught up.
	lastEpoch         wire.OriginEpoch
	isOriginRepairing bool
	// formerOrigin is nil unless injectSecondOrigin has copied the origin.
	formerOrigin *machine
	// truncatedFamily, unless nil, is truncated by the origin's next commit.
	truncatedFamily *string
	hasLog          bool
	// database is nil for the simulated origin. recentReads holds its queries of the last second.
	database    *memory.Database
	recentReads []databaseRead
	// extraDatabaseLatency is the sum of the active slow-database faults.
	extraDatabaseLatency time.Duration
}

func (s *shard) listMachines() []*machine {
	return slices.Concat(s.listOrigins(), s.replicas, s.admissions, s.caches)
}

// withShards repeats the fleet of c for each shard, behind at least one gateway.
func (c config) withShards(count keyspace.ShardCount) config {
	if c.Shards = count; count == 1 {
		return c
	}
	c.Gateways = max(c.Gateways, 1)
	c.Partitions = max(2*c.Partitions, count.GetMinPartitionCount())
	return c
}

// getFleetBudget returns the budget that gives each shard shardBudget.
func (c config) getFleetBudget(shardBudget int) int { return shardBudget * int(c.Shards) }

// shardFaultKinds apply to a fleet of several shards.
var shardFaultKinds = []faultKind{{"dead shard", 1, []role{roleOrigin}, (*faultInjector).injectDeadShard}}

// injectDeadShard stops every machine of a shard. Half of the time its peers get no reset.
func (i *faultInjector) injectDeadShard(f fault) string {
	machines := f.target.shard.listMachines()
	for _, m := range machines {
		i.cutPower(m, f.duration)
	}
	if drawBool(i.random, 0.5) {
		i.network.impairNetwork(&impairment{senders: machines, receivers: i.fleet.machines}, f.duration)
	}
	return f.target.shard.String()
}

// directToShard mostly replaces a cache node with its counterpart in the shard of key, which may be down.
func (l *clients) directToShard(n *server, key history.Key) *server {
	if n == nil || !n.process.machine.isForeignTo(key) || drawBool(l.random, misdirectedShare) {
		return n
	}
	if m := l.fleet.shards[key.LocateShard(l.Shards)].caches[n.process.machine.rank]; m.isRunning() {
		return m.process.server
	}
	return nil
}

func (m *machine) isForeignTo(key history.Key) bool {
	return m.shard != nil && key.LocateShard(m.shard.GetCount()) != m.shard.GetIndex()
}

// checkShard judges a reply of a cache node that does not serve the key.
func (n *caller) checkShard(o *history.Operation) {
	if !n.process.machine.isForeignTo(o.Key) {
		return
	}
	n.count("checked: key of another shard")
	if o.HasVersion() {
		n.addViolation(fmt.Sprintf("%v answered a key of another shard", n.process.machine), n.recorder.formatOperation(o))
	}
}

// checkIsolation stops one shard for good. Every gateway and router must go on serving the other
// shards while it is asked for the dead one's keys, and so must a gateway that starts meanwhile.
func (r *recoveryChecker) checkIsolation() {
	dead := choose(r.random, r.fleet.shards...)
	r.faults.recordFault("shard that stays dead", r.faults.injectDeadShard(fault{target: dead.origin, duration: 24 * time.Hour}))
	r.fleet.restartMachine(r.fleet.gateways[0], 0)
	r.world.Run(pollInterval)
	var probes []*recoveryProbe
	for _, m := range slices.Concat(r.fleet.gateways, r.fleet.sidecars, r.fleet.routedClients) {
		for _, key := range r.keys.hotKeys {
			started := []*recoveryProbe{r.startProbe(m, func() *call { return r.clients.drawWrite(key) }), r.startProbe(m, func() *call { return newStrictRead(key) })}
			if dead.origin.isForeignTo(key) {
				r.count("checked: key beside a dead shard")
				probes = append(probes, started...)
			}
		}
	}
	r.awaitStage("a dead shard stops the others", r.estimateOriginTime(len(probes)), func() []string { return r.listFailedProbes(probes) })
}
