package coverage

import (
	"example.com/lodestar/internal/cache/fence"
	"example.com/lodestar/internal/keyspace"
)

// AheadVersions holds the versions that a node has seen before their records, as in the acknowledgement of
// a write. The records that precede those may then still create the entries of all other keys (I3).
// It is keyed by hash: a collision can reject a valid record, never admit an old one.
type AheadVersions struct {
	// MaxCount bounds each generation. Further versions raise Partition.Floor instead.
	MaxCount       int
	current, older generation
}

type generation struct {
	versions map[keyspace.Hash]keyspace.Version
	// writtenAt is at or past the record of every version.
	writtenAt keyspace.Index
}

// RaiseFloor records that the node has seen a version of a key of p, written at or before writtenAt, other than in its record.
func (a *AheadVersions) RaiseFloor(p *Partition, hash keyspace.Hash, version keyspace.Version, writtenAt keyspace.Index) {
	if p.state != StateVisible || writtenAt <= max(p.Floor, p.GetApplied()) || len(a.current.versions) >= a.MaxCount {
		p.Floor = max(p.Floor, writtenAt)
		return
	}
	if a.current.versions == nil {
		a.current.versions = map[keyspace.Hash]keyspace.Version{}
	}
	a.current.versions[hash] = max(a.current.versions[hash], version)
	a.current.writtenAt, p.AheadFloor = max(a.current.writtenAt, writtenAt), max(p.AheadFloor, writtenAt)
}

// RegisterRecordFence returns the fence of a record of the key with hash.
func (a *AheadVersions) RegisterRecordFence(p *Partition, hash keyspace.Hash, index keyspace.Index) fence.Fence {
	recordFence := fence.Fence{Floor: max(p.Floor, p.GetApplied()), Epoch: p.Epoch}
	if index < p.AheadFloor {
		recordFence.Raise(max(a.current.versions[hash], a.older.versions[hash]), p.AheadFloor)
	}
	return recordFence
}

// ForgetApplied drops the older generation once the subscription has been applied past it.
func (a *AheadVersions) ForgetApplied(through keyspace.Index) {
	if through >= a.older.writtenAt {
		a.current, a.older = generation{}, a.current
	}
}

// Clear follows the end of every partition's coverage.
func (a *AheadVersions) Clear() { a.current, a.older = generation{}, generation{} }
