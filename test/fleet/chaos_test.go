package fleet

import "testing"

func TestChaos(t *testing.T) {
	acquireFleetSlot(t)
	startLodestar(t, "verify", "--chaos", "--seed", "2", "--duration", "20s", "--size", "small", "--load-scale", "0.5").expectExit("")
}

func TestChaosWithGateways(t *testing.T) {
	acquireFleetSlot(t)
	startLodestar(t, "verify", "--chaos", "--seed", "2", "--duration", "20s", "--size", "small", "--load-scale", "0.5", "--gateways-per-region", "2").expectExit("")
}

func TestChaosWithShards(t *testing.T) {
	acquireFleetSlot(t)
	startLodestar(t, "verify", "--chaos", "--seed", "2", "--duration", "15s", "--size", "small", "--load-scale", "0.3", "--gateways-per-region", "1", "--shards", "2").expectExit("")
}

func TestChaosRejectsBadInput(t *testing.T) {
	t.Parallel()
	startLodestar(t, "verify", "--chaos", "--duration", "1s").expectExit("--duration is 1s")
	startLodestar(t, "verify", "--chaos", "--shards", "0").expectExit("shard count is 0")
	startLodestar(t, "verify", "--chaos", "--scenario", "baseline").expectExit("can't be used together")
	startLodestar(t, "verify", "--chaos", "--nodes-per-region", "3").expectExit("does not take --nodes-per-region")
}
