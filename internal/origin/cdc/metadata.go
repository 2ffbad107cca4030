package cdc

import (
	"context"
	"sync/atomic"

	"example.com/lodestar/internal/keyspace"
)

// metadataTracker follows what a connector saves in the store apart from its state. The next commit carries that to the other replicas.
type metadataTracker struct {
	// revision rises with each change.
	revision  atomic.Uint64
	committed atomic.Pointer[committedMetadata]
}

// committedMetadata says that the record at index follows the changes through revision.
type committedMetadata struct {
	revision uint64
	index    keyspace.Index
}

func (t *metadataTracker) getCommitted() committedMetadata {
	if committed := t.committed.Load(); committed != nil {
		return *committed
	}
	return committedMetadata{}
}

// RecordMetadataChange has the next marker, or attempt at a session, commit a change that the connector has saved in the store. Any goroutine may call it.
// A single origin commits one only if outdatesCopies, so that the log exposes a copy of the store from before it.
func (h *History) RecordMetadataChange(outdatesCopies bool) {
	if h.hasReplicas || outdatesCopies {
		h.metadata.revision.Add(1)
	}
}

func (h *History) commitMetadata() error {
	revision := h.metadata.revision.Load()
	if revision == h.metadata.getCommitted().revision {
		return nil
	}
	err := h.CommitNoOp()
	if err == nil {
		h.metadata.committed.Store(&committedMetadata{revision, h.store.GetCommitted()})
	}
	return err
}

// AwaitMetadata returns nil once a successor would have each change that was recorded before the call.
func (b *Backend) AwaitMetadata(ctx context.Context) error {
	ctx, cancel := b.limitToActivation(ctx)
	defer cancel(nil)
	tracker := &b.history.metadata
	revision := tracker.revision.Load()
	if err := b.server.pollUntil(ctx, func() bool { return tracker.getCommitted().revision >= revision }); err != nil {
		return err
	}
	return b.server.awaitSequenced(ctx, tracker.getCommitted().index)
}
