package cdc

import (
	"fmt"
	"testing"

	"example.com/lodestar/internal/verify/knownissue"
)

// The test observes the cause. A new stream's first marker follows all retained WAL, and each transaction of the backlog keeps its memory.
func TestBacklogIsBoundedBeforeTheFirstMarker(t *testing.T) {
	a := &applier{backlog: make(backlog, 10*maxBacklogTransactions)}
	var symptom error
	if !a.isBacklogFull() {
		symptom = fmt.Errorf("isBacklogFull = false with %d transactions, expected true above %d", len(a.backlog), maxBacklogTransactions)
	}
	knownissue.ExpectFailure(t, symptom)
}
