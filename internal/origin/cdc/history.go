package cdc

import (
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/rowstore"
	"example.com/lodestar/internal/task"
)

// History is what the origin has recorded of the database: the cursor, and the generation of each family. Every commit of the store
// passes through it. A connector may use it only during the calls that the Connector interface names, except where a method says otherwise.
type History struct {
	scheduler   task.Scheduler
	logger      *slog.Logger
	connector   Connector
	store       *rowstore.Store
	server      *server
	metrics     *Metrics
	hasReplicas bool
	feed        changeFeed

	savedCursor     Cursor
	savedAt         time.Time
	discardIndex    keyspace.Index
	hasBeenReadable bool
	// isNew is set if the store had no state at the activation.
	isNew           bool
	usedPermitCount int
	trackers        []*familyTracker
	lastEpoch       uint64
	// deleteCount counts the deletes that the process has applied.
	deleteCount uint64

	families  atomic.Pointer[Families]
	confirmed confirmedCursor
	metadata  metadataTracker
	// onRequestedNoOp is set from RequestNoOp until the next marker or attempt at a session.
	onRequestedNoOp atomic.Pointer[func()]
	// exportCount counts the exports in progress.
	exportCount atomic.Int32
}

func newHistory(store *rowstore.Store, server *server, metrics *Metrics, options *Options) *History {
	h := &History{scheduler: options.Scheduler, logger: options.Logger, connector: options.Connector, store: store, server: server, metrics: metrics, hasReplicas: options.HasStandbys()}
	h.families.Store(&Families{})
	return h
}

// loadState continues the history from the store's state, which another replica may have committed.
func (h *History) loadState() (State, error) {
	encoded, err := h.store.LoadState()
	if err != nil {
		return State{}, err
	}
	state, err := h.connector.DecodeState(encoded)
	if err != nil {
		return state, err
	}
	if h.isNew = encoded == nil; h.isNew {
		state.UsedPermitCount = AllPermits
	}
	h.savedCursor, h.discardIndex, h.hasBeenReadable, h.usedPermitCount = state.Cursor, state.DiscardIndex, state.HasBeenReadable, AllPermits
	h.confirmed.reset()
	h.trackers = nil
	for _, saved := range state.Families {
		h.lastEpoch++ // No request of an earlier activation may complete.
		t := &familyTracker{name: saved.Name, epoch: h.lastEpoch, generation: saved.Generation, horizon: saved.Horizon}
		if saved.IsReadable {
			t.status = statusReadable
		}
		h.trackers = append(h.trackers, t)
	}
	h.PublishFamilies()
	return state, nil
}

// GetCursor returns the saved cursor, from which the next stream starts.
func (h *History) GetCursor() Cursor { return h.savedCursor }

// ReplaceCursor makes the next stream start at cursor. It is for an origin in which no family has a generation.
func (h *History) ReplaceCursor(cursor Cursor) { h.savedCursor = cursor }

// GetConfirmedSequence returns the first commit that any later stream of any replica can need, or 0. Any goroutine may call it.
func (h *History) GetConfirmedSequence() Sequence { return Sequence(h.confirmed.start.Load()) }

// GetFamilies returns the published families. Any goroutine may call it.
func (h *History) GetFamilies() Families { return *h.families.Load() }

// LoadFamilies is GetFamilies for a cache: the pointer changes whenever the families do.
func (h *History) LoadFamilies() *Families { return h.families.Load() }

// HasBeenReadable reports whether the origin may have returned any version.
func (h *History) HasBeenReadable() bool { return h.hasBeenReadable }

// hasEarlierRecords omits the no-op records of a new fleet's replicas. No query runs until the log has a state.
func (h *History) hasEarlierRecords() bool {
	committed := uint64(h.store.GetCommitted())
	return committed > 0 && (!h.hasReplicas || !h.isNew || committed > h.store.CountLeadingNoOps())
}

func (h *History) findTracker(name string) *familyTracker {
	index := slices.IndexFunc(h.trackers, func(t *familyTracker) bool { return t.name == name })
	if index < 0 {
		return nil
	}
	return h.trackers[index]
}

// describeFamilies gives each of its results a tracker.
func (h *History) describeFamilies() []FamilyDescription {
	descriptions := h.connector.DescribeFamilies()
	for _, description := range descriptions {
		if h.findTracker(description.Name) == nil {
			h.trackers = append(h.trackers, &familyTracker{name: description.Name, status: statusUnknown})
		}
	}
	return descriptions
}

// PublishFamilies passes the result of DescribeFamilies to requests and to the stream. Only ReportGaps removes a family.
func (h *History) PublishFamilies() {
	families := Families{}
	for _, description := range h.describeFamilies() {
		families[description.Name] = h.findTracker(description.Name).buildFamily(description)
	}
	h.families.Store(&families)
}

// readChangedRow returns the store's row of key, or a zero one if the key has not changed in the generation of family. Any task may call it.
func (h *History) readChangedRow(family *Family, key []byte) (origin.Row, error) {
	row, err := h.store.ReadRow(key)
	if !family.generation.hasRow(&row) {
		return origin.Row{}, err
	}
	return row, err
}

func (h *History) encodeState(cursor Cursor) []byte {
	state := State{Cursor: cursor, DiscardIndex: h.discardIndex, HasBeenReadable: h.hasBeenReadable, UsedPermitCount: h.usedPermitCount}
	for _, t := range h.trackers {
		state.Families = append(state.Families, t.buildState())
	}
	return h.connector.EncodeState(&state)
}

func (h *History) saveState() error { return h.saveChanges(nil, h.savedCursor) }

// saveChanges commits changes together with the state, gives them their versions, and publishes their records.
func (h *History) saveChanges(changes []origin.Write, cursor Cursor) error {
	batches, err := h.store.Commit(changes, rowstore.CommitOptions{State: h.encodeState(cursor)})
	if err == nil {
		h.savedCursor = cursor
	}
	return h.publishCommit(batches, err)
}

// publishCommit takes the result of a commit that has saved the state.
func (h *History) publishCommit(batches []origin.Batch, err error) error {
	if err != nil {
		return fmt.Errorf("%w: %w", ErrStore, err)
	}
	h.savedAt = h.scheduler.Now()
	sequenced := h.server.publishCommit(batches, nil)
	h.confirmed.recordCommit(savedStart{h.store.GetCommitted(), h.savedCursor.GetStart()}, sequenced)
	return nil
}

// CommitNoOp commits a record that changes no key, so that the log exposes any copy of the store from before it.
func (h *History) CommitNoOp() error { return h.commitNoOp(nil) }

func (h *History) commitNoOp(onPublish func()) error {
	batches, err := h.store.CommitNoOp()
	if err != nil {
		return fmt.Errorf("%w: %w", ErrStore, err)
	}
	h.server.publishCommit(batches, onPublish)
	return nil
}

// CommitRequests commits what waits for no change: a requested no-op record, and changed metadata. The core calls it at each marker.
func (h *History) CommitRequests() error {
	if onPublish := h.onRequestedNoOp.Swap(nil); onPublish != nil {
		return h.commitNoOp(*onPublish)
	}
	return h.commitMetadata()
}
