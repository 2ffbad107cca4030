package operate

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

func TestWarmTimesOutWhileScanKeepsRestarting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newNodeStatus("node")
		member := node.Member
		member.HTTPAddr = startMockProcess(t, func() status.Process { return node }, func(writer http.ResponseWriter, _ *http.Request) {
			status.WriteJSON(writer, status.NodeScan{State: status.NodeScanReceiving})
		})
		operator := startMockLeader(t, func() *status.Placement { return &status.Placement{Epoch: 1, Nodes: []status.Member{member}} }, http.NotFound)
		var roundCount atomic.Uint64
		address := startMockProcess(t, func() status.Process { return status.NewProcess(pki.RoleOrigin, nil, false) }, func(writer http.ResponseWriter, _ *http.Request) {
			round := roundCount.Add(1)
			status.WriteJSON(writer, status.OriginScan{ScanID: 1, RowCount: round % 2 * 100, RestartCount: int(round / 2)})
		})
		operator.Client.Seeds = append(operator.Client.Seeds, status.Member{Name: "origin", Role: pki.RoleOrigin, HTTPAddr: address})

		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		if _, err := operator.WarmFleet(ctx, WarmOptions{Timeout: time.Second}); err == nil || !strings.Contains(err.Error(), "no progress for 1s") {
			t.Fatalf("WarmFleet returned %v, expected a timeout without progress", err)
		}
	})
}

func TestRepeatedPassIsProgressUnlessItIsLost(t *testing.T) {
	start := time.Now()
	timer := newProgressTimer(start)
	for index, step := range []struct {
		counts          warmCounts
		expectedMinutes float64
	}{
		{warmCounts{RowCount: 100}, 0},
		{warmCounts{RestartCount: 1}, 1},
		{warmCounts{RestartCount: 1, RowCount: 10}, 0},
		{warmCounts{RestartCount: 1, RowCount: 20}, 0},
		{warmCounts{RestartCount: 2, RowCount: 30}, 4},
		{warmCounts{RestartCount: 2, RowCount: 100, copyingNodeCount: 1}, 0},
		{warmCounts{RestartCount: 2, RowCount: 100, savingNodeCount: 1}, 0},
		{warmCounts{RestartCount: 2, RowCount: 100, savingNodeCount: 1}, 1},
	} {
		if idleTime := timer.observeCounts(start.Add(time.Duration(index)*time.Minute), step.counts); idleTime.Minutes() != step.expectedMinutes {
			t.Errorf("step %d: time without progress is %v, expected %v minutes", index, idleTime, step.expectedMinutes)
		}
	}
}

func TestWarmWaitsForAShardWithoutNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		operator := startMockLeader(t, func() *status.Placement { return &status.Placement{Epoch: 1} }, http.NotFound)
		address := startMockProcess(t, func() status.Process { return status.NewProcess(pki.RoleOrigin, nil, false) }, func(writer http.ResponseWriter, _ *http.Request) {
			status.WriteJSON(writer, status.OriginScan{ScanID: 1})
		})
		operator.Client.Seeds = append(operator.Client.Seeds, status.Member{Name: "origin", Role: pki.RoleOrigin, HTTPAddr: address})
		if _, err := operator.WarmFleet(t.Context(), WarmOptions{Timeout: time.Millisecond}); err == nil || !strings.Contains(err.Error(), "no cache node") {
			t.Fatalf("WarmFleet returned %v, expected a timeout that names the lack of cache nodes", err)
		}
	})
}
