package cdc

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/lodestar/internal/origin"
)

// A transaction drops its changes after a failure of the disk, so a later success must not clear that.
func TestTransientSpillFailureFailsTheTransaction(t *testing.T) {
	_, sink := newTestApplier(t)
	sink.queue = newTransactionQueue(sink.scheduler)
	defer sink.release()
	failures := errorfs.Toggle{Injector: errorfs.ErrInjected}
	sink.scratch.fs = errorfs.Wrap(sink.scratch.fs, &failures)
	value := make([]byte, MaxTransactionBytes/4)
	addChanges := func(transaction *Transaction, count int) {
		for id := range count {
			transaction.AddChange(origin.Write{Key: fmt.Append(nil, "body:", id), Value: value}, 0)
		}
	}
	// Suspend spills only while the open transactions exceed MaxQueuedBytes.
	for id := range TransactionID(5) {
		addChanges(sink.BeginTransaction(id+2), 3)
	}
	failed := sink.BeginTransaction(1)
	failures.On()
	addChanges(failed, 5)
	failures.Off()
	if suspendErr, commitErr := sink.Suspend(failed), sink.Commit(t.Context(), failed); suspendErr == nil || commitErr == nil {
		t.Fatalf("Suspend = %v and Commit = %v, expected the disk's error from both", suspendErr, commitErr)
	}
}
