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

func TestClientPortOpensBeforeTheFirstWeight(t *testing.T) {
	f := newFixture(t)
	var weights []uint16
	f.gateway.options.OpenClientPort = func() { weights = append(weights, f.announced.Weight) }
	f.world.Run(time.Second)
	if len(weights) != 1 || weights[0] != 0 || f.announced.Weight == 0 {
		t.Errorf("the port opened at the weights %v and the weight is %d, expected it to open once, before the weight rose from 0", weights, f.announced.Weight)
	}
}
