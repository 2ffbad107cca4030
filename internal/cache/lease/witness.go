package lease

import (
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/placement"
)

// witnessQueryAge is the time without a confirmation of the name from which witnesses are asked.
const witnessQueryAge = placement.NameLease / 3

// witnesses is the state of the rule in placement/witness.go.
type witnesses struct {
	// aliveMap, of the log logID, is the last map that listed this node as alive.
	aliveMap  *placement.Map
	logID     keyspace.LogID
	areNeeded bool
	// confirmedAt is when the latest query was sent that a witness has answered.
	confirmedAt clock.Instant
}

func (l *Lease) isWitnessedWithin(age time.Duration) bool {
	return !l.witnesses.areNeeded || l.env.Now().Sub(max(l.listedAt, l.witnesses.confirmedAt)) < age
}

// GetAliveEpoch returns the epoch of the last map of logID that listed this node as alive, or 0.
func (l *Lease) GetAliveEpoch(logID keyspace.LogID) uint64 {
	if l.witnesses.aliveMap == nil || l.witnesses.logID != logID {
		return 0
	}
	return l.witnesses.aliveMap.Epoch
}

// NeedsConfirmation reports whether to call QueryWitness.
func (l *Lease) NeedsConfirmation() bool {
	return len(l.options.MaxStaleByFamily) > 0 && !l.isWitnessedWithin(witnessQueryAge)
}

// QueryWitness asks peer, through link, if that is a reachable witness, and reports whether it did.
func (l *Lease) QueryWitness(peer wire.Member, link *rpc.Link) bool {
	if link.GetState() != rpc.LinkUp || !l.witnesses.aliveMap.IsAlive(peer) {
		return false
	}
	own := l.options.Member
	return link.Send(&wire.NameQuery{Name: own.Name, RPCAddr: own.RPCAddr, SentAt: int64(l.env.Now()), WitnessName: peer.Name, LogID: l.witnesses.logID})
}

// HandleConfirmation extends the lease of the families that allow marked-stale replies.
func (l *Lease) HandleConfirmation(confirmation *wire.NameConfirmation) {
	l.witnesses.confirmedAt = max(l.witnesses.confirmedAt, clock.Instant(confirmation.SentAt))
}

// HandleQuery confirms another node's name. Before its first lease, this process may
// have an older map than its predecessor at this address has reported.
func (l *Lease) HandleQuery(conn rpc.Conn, query *wire.NameQuery) {
	isForOtherNode := query.WitnessName != "" && (query.WitnessName != l.options.Member.Name || query.LogID.GetShard() != l.mapLogID.GetShard())
	if l.listedAt == clock.Never || isForOtherNode {
		return
	}
	if index := l.latestMap.FindNode(query.Name); index != placement.NoNode && l.latestMap.Nodes[index].RPCAddr == query.RPCAddr {
		conn.Send(&wire.NameConfirmation{SentAt: query.SentAt})
	}
}
