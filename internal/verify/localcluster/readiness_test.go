package localcluster

import (
	"testing"

	"example.com/lodestar/internal/security/pki"
)

// A scenario's selector, such as all-r1, can include a gateway, which has no shard.
func TestPeersOfANodeAreTheCacheNodesOfItsRegionAndShard(t *testing.T) {
	processes := []*Process{
		{Role: pki.RoleCache, Region: "r1", Shard: new(0)}, {Role: pki.RoleCache, Region: "r1", Shard: new(0)},
		{Role: pki.RoleCache, Region: "r1", Shard: new(1)}, {Role: pki.RoleCache, Region: "r2", Shard: new(0)},
		{Role: pki.RoleLog, Region: "r1", Shard: new(0)}, {Role: pki.RoleGateway, Region: "r1"},
	}
	if peerCount := countPeers(processes, processes[0]); peerCount != 2 {
		t.Errorf("peerCount = %d, expected 2", peerCount)
	}
}
