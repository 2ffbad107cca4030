package follower

import (
	"log/slog"
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/network/rpc/rpctest"
	"example.com/lodestar/internal/placement"
)

// mockLog is the log of shard 1 of 3. It sends a new map and then an old one.
type mockLog struct{ followerCount int }

func (l *mockLog) HandleMessage(conn rpc.Conn, _ wire.Message) {
	l.followerCount++
	for _, epoch := range []uint64{2, 1} {
		conn.Send(&wire.Placement{LogID: 1, Map: wire.Append(nil, &placement.Map{Epoch: epoch, PartitionCount: 256, Shard: keyspace.ShardCount(3).GetShard(1)})})
	}
}

func (l *mockLog) HandleClose(rpc.Conn, error) { l.followerCount-- }

func TestFollowerConnectsOnlyWhileAMapIsInDemand(t *testing.T) {
	world, address, log := rpctest.NewWorld(1), rpc.Address{HostPort: "log"}, new(mockLog)
	world.Start(address).Listen(log)
	node := world.Start(rpc.Address{HostPort: "node"})
	var f *Follower
	node.Do(func() { f = New(node, [][]rpc.Address{{address}, {address}, {address}}, slog.New(slog.DiscardHandler)) })
	for range 2 {
		world.Run(idleTimeout + time.Second)
		if latest := f.GetPlacement(1); latest != nil || log.followerCount != 0 {
			t.Fatalf("map = %v with %d connections before any demand, expected none", latest, log.followerCount)
		}
		f.GetPlacement(2)
		world.Run(time.Second)
		if latest := f.GetPlacement(1); latest == nil || latest.Epoch != 2 {
			t.Fatalf("map = %v, expected epoch 2", latest)
		}
		if f.GetPlacement(2) != nil || f.GetPlacement(3) != nil {
			t.Fatal("the follower has a map for a shard whose address is another shard's log, or that does not exist")
		}
	}
}

func TestNewLogReplacesAMapOnlyWithAnAssignment(t *testing.T) {
	var maps Sequence
	next := placement.Map{Epoch: 1, PartitionCount: 1, Nodes: []placement.Node{{}}}
	for _, isAssigned := range []bool{false, true} {
		if isAssigned {
			next.Regions = []placement.Region{{Owners: []placement.NodeIndex{0}}}
		}
		if decoded, err := maps.DecodeNewer(0, &wire.Placement{LogID: 1, Map: wire.Append(nil, &next)}); err != nil || (decoded != nil) != isAssigned {
			t.Errorf("DecodeNewer returned %+v and %v for isAssigned = %t", decoded, err, isAssigned)
		}
	}
}
