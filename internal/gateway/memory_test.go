package gateway

import (
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/keyspace"
)

func TestMemoryPlanLeavesRoomForTheRuntime(t *testing.T) {
	const minRuntimeBytes = 24 << 20
	for _, limitBytes := range []int64{config.MinGatewayMemory, 128 << 20, 1 << 30, 64 << 30} {
		plan := PlanMemory(limitBytes)
		// WriteBytes bounds the unsent writes and the relayed ones separately.
		boundedBytes := plan.ClientBytes + plan.TLSBytes + int64(plan.CopyBytes+2*plan.WriteBytes+2*plan.MaxPendingCount*pendingBytes)
		if plan.HeapBytes+executableBytes > limitBytes || boundedBytes+minRuntimeBytes > plan.HeapBytes || plan.WriteBytes < keyspace.MaxValueBytes {
			t.Errorf("limitBytes = %d: plan = %+v, expected %d spare bytes of heap and room for the largest write", limitBytes, plan, minRuntimeBytes)
		}
	}
}
