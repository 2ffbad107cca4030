package operate

import (
	"testing"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/status"
)

func TestScanThatANodeCompletedIsNotResumed(t *testing.T) {
	for otherState, expectedID := range map[status.NodeScanState]wire.ScanID{status.NodeScanReceiving: 7, status.NodeScanComplete: 0} {
		nodes := []nodeScan{
			{NodeScan: status.NodeScan{ScanID: 7, State: status.NodeScanReceiving}},
			{NodeScan: status.NodeScan{ScanID: 7, State: otherState}},
		}
		if id := findResumableScan(nodes, ""); id != expectedID {
			t.Errorf("with another node in state %q, the scan to resume is %d, expected %d", otherState, id, expectedID)
		}
	}
}
