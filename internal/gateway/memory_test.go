package gateway

import (
	"fmt"
	"math"
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/quota"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/transport"
	"example.com/lodestar/internal/verify/knownissue"
)

func TestMemoryPlanLeavesRoomForTheRuntime(t *testing.T) {
	const minRuntimeBytes = 24 << 20
	for _, limitBytes := range []int64{config.MinGatewayMemory, 128 << 20, 1 << 30, 64 << 30} {
		plan := PlanMemory(limitBytes, 128)
		// WriteBytes bounds the unsent writes and the relayed ones separately.
		boundedBytes := plan.ClientBytes + plan.TLSBytes + int64(plan.CopyBytes+2*plan.WriteBytes+2*plan.MaxPendingCount*pendingBytes+plan.ReplyBytes-baseReplyBytes+(plan.DispatcherCount-1)*dispatcherBytes)
		if plan.HeapBytes+executableBytes > limitBytes || boundedBytes+minRuntimeBytes > plan.HeapBytes || plan.WriteBytes < keyspace.MaxValueBytes {
			t.Errorf("limitBytes = %d: plan = %+v, expected %d spare bytes of heap and room for the largest write", limitBytes, plan, minRuntimeBytes)
		}
	}
}

func TestDefaultMemoryHolds20000TLSConnections(t *testing.T) {
	const expectedCount, respConnectionBytes = 20_000, 2 << 10
	plan := PlanMemory(1<<30, 1)
	bufferLimit := frontend.NewBufferLimit(plan.ClientBytes)
	table := quota.NewConnectionTable(bufferLimit, math.MaxInt)
	table.TLSBytes = plan.TLSBytes
	connectionBytes := respConnectionBytes + table.ComputeTLSCharge(transport.GetTLSBytes(new(transport.TLSConn)))
	var symptom error
	if count := int(bufferLimit.GetMaxConnectionBytes()) / connectionBytes; count < expectedCount {
		symptom = fmt.Errorf("connection count = %d, expected at least %d", count, expectedCount)
	}
	knownissue.ExpectFailure(t, symptom)
}
