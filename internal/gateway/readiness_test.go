package gateway

import (
	"testing"
	"time"
)

func TestGatewayLeavesRotationOnlyForAFaultOfItsOwn(t *testing.T) {
	for state, isExpectedInRotation := range map[nodeState]bool{nodesNotReady: true, nodesUnreachable: false} {
		f := startFixture(t)
		f.world.Run(time.Second)
		f.nodeState = state
		f.world.Run(time.Second)
		if err := f.gateway.CheckInRotation(); f.gateway.IsReady() || (err == nil) != isExpectedInRotation {
			t.Errorf("with node state %d: CheckInRotation = %v and CheckReady = %v, expected in rotation = %t, and not ready", state, err, f.gateway.CheckReady(), isExpectedInRotation)
		}
	}
}
