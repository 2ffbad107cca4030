package origin

import (
	"errors"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

// ErrStandby marks a request that only the active replica serves.
var ErrStandby = errors.New("this origin replica is a standby")

// ReplicaAddress names one origin replica.
type ReplicaAddress struct {
	Name    string
	Address rpc.Address
}

// HasStandbys reports whether the shard has more than one origin replica.
func (o *Options) HasStandbys() bool { return len(o.Replicas) > 1 }

// Replicated is a backend that has state outside its store, and so must know its replica's role.
// All but CheckEligible are called outside the turns, and those calls never overlap.
type Replicated interface {
	// Follow reports that a standby's store is complete and writable, and ends at a sequenced commit with this source state.
	Follow(state []byte)
	// CheckEligible returns an error unless the backend makes progress with its database, and could continue from the log's state.
	CheckEligible() error
	// Activate is called once for each epoch that the server holds, when the store has every record of the log.
	Activate(epoch wire.OriginEpoch) error
	// Deactivate returns once the backend neither changes nor reads the store.
	Deactivate()
}

// HandoverPreparer is a Replicated backend with a last commit for its successor.
type HandoverPreparer interface {
	// PrepareHandover is called outside the turns, once the writes and reads have ended. After 300 ms, Deactivate may overlap it.
	PrepareHandover()
}

// Stateless implements Replicated for a backend that has only its store.
type Stateless struct{}

// Follow implements Replicated.
func (Stateless) Follow([]byte) {}

// CheckEligible implements Replicated.
func (Stateless) CheckEligible() error { return nil }

// Activate implements Replicated.
func (Stateless) Activate(wire.OriginEpoch) error { return nil }

// Deactivate implements Replicated.
func (Stateless) Deactivate() {}

func (s *Server) getReplicated() Replicated {
	if backend, isReplicated := s.outbox.(Replicated); isReplicated {
		return backend
	}
	return Stateless{}
}

// ReplicaStore is what a store does for origin replicas. All but the first two methods block.
type ReplicaStore interface {
	// StartReplicating makes every later commit a replicated one, which is atomic in the log and holds all that a standby needs.
	StartReplicating()
	// GetWriteCounts returns the numbers of writes to the disk that have started and ended.
	GetWriteCounts() (startedCount, endedCount uint64)
	// SavePreferredReplica stores a name, which the next commit carries.
	SavePreferredReplica(name string) error
	// ReadPage returns the sequenced rows from position on.
	ReadPage(position []byte) (wire.RowsReply, error)

	// The remaining methods are a standby's, and their calls never overlap.

	LoadReplicaState() (ReplicaState, error)
	LoadState() ([]byte, error)
	// ApplyCommits durably replaces the outbox with whole sequenced commits that follow ReplicaState.Applied. The last was published in epoch.
	ApplyCommits(batches []Batch, epoch wire.OriginEpoch) error
	// StorePage adds a page that is not older than ReplicaState.Applied. A first one replaces the whole store.
	StorePage(page *wire.RowsReply, isFirst bool) error
}

// ReplicaState describes a standby's store.
type ReplicaState struct {
	// Applied is the sequenced index that the outbox follows, and Epoch is as in EpochStore.LoadEpoch.
	Applied keyspace.Index
	Epoch   wire.OriginEpoch
	// Preferred is empty before the first promotion.
	Preferred string
	// CanDropOutbox is false if only a copy of another replica's rows undoes the outbox's commits.
	CanDropOutbox bool
	// IsCopying is set while the store lacks the pages from CopyPosition on. It is exact after those, from index CompleteFrom on.
	IsCopying    bool
	CopyPosition []byte
	CompleteFrom keyspace.Index
}

// isStandby is also true once an origin with standbys has resigned, and while it is being activated.
func (s *Server) isStandby() bool {
	return s.election != nil && (!s.publisher.isVerified || s.drain.hasResigned || s.env.hasEnded)
}

// CheckNotStandby returns ErrStandby or nil. Unlike CheckReady, it accepts a single origin that waits for the log.
func (s *Server) CheckNotStandby() error {
	if s.isStandby() {
		return ErrStandby
	}
	return nil
}
