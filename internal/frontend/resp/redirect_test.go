package resp

import (
	"sync/atomic"
	"testing"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/placement"
)

// Of two shards, the first has the key b, in slot 3300, and the second has a, in slot 15495.
const twoShards = keyspace.ShardCount(2)

type mockShards struct {
	latest    atomic.Pointer[placement.Map]
	isLoading atomic.Bool
	pollCount atomic.Int32
}

func (m *mockShards) GetPlacement(int) *placement.Map { return m.latest.Load() }

func (m *mockShards) IsLoading(int) bool {
	m.pollCount.Add(1)
	return m.isLoading.Load()
}

func makeShardMap(shardIndex int, owner placement.NodeIndex, nodes ...placement.Node) *placement.Map {
	owners := []placement.NodeIndex{placement.NoNode, placement.NoNode}
	region := placement.Region{Name: "r0", Owners: owners, Successors: []placement.NodeIndex{placement.NoNode, placement.NoNode}}
	owners[shardIndex] = owner
	return &placement.Map{PartitionCount: 2, Shard: twoShards.GetShard(shardIndex), Nodes: nodes, Regions: []placement.Region{region}}
}

func startFirstShard(t *testing.T) (*testClient, *mockShards) {
	others := new(mockShards)
	f := startFixture(t, defaultLimitBytes, func(options *Options) { options.Shard, options.OtherShards = twoShards.GetShard(0), others })
	f.node.SetPlacement(makeShardMap(0, 0, placement.Node{Member: f.node.GetMember(), IsAlive: true}))
	return f.connect(), others
}

func TestKeyOfAnotherShardIsRedirected(t *testing.T) {
	client, others := startFirstShard(t)
	others.latest.Store(makeShardMap(1, 1, makeNode("peer", "r0", "h:1", true), makeNode("owner", "r0", "h:2", true)))
	const moved, crossing = "-MOVED 15495 h:2", "-CROSSSLOT ..."
	client.send("SET b v", "GET a", "SET a v", "LS.GET a STRICT", "GET b", "MULTI", "GET a", "EXEC")
	client.expect("+OK", moved, moved, moved, "v", "+OK", "+QUEUED", "["+moved+"]")
	client.send("MGET b a", "LS.MGET a b", "DEL b a", "GET b")
	client.expect(crossing, crossing, crossing, "v")

	others.latest.Store(makeShardMap(1, 1, makeNode("peer", "r0", "h:1", true), makeNode("owner", "r0", "h:2", false), makeNode("far", "r1", "h:3", true)))
	client.send("GET a")
	client.expect("-MOVED 15495 h:1")
}

func TestRedirectHasNoBracketsAroundAnIPv6Host(t *testing.T) {
	client, others := startFirstShard(t)
	others.latest.Store(makeShardMap(1, 0, makeNode("owner", "r0", "[::1]:2", true)))
	client.send("GET a")
	client.expect("-MOVED 15495 ::1:2")
}

func TestSlotMapWaitsForOtherShardsOnlyWhileTheyLoad(t *testing.T) {
	client, others := startFirstShard(t)
	client.send("CLUSTER SLOTS", "GET a")
	client.expect("[[:0 :16383 [127.0.0.1 ...]]]", "-RETRYAFTER 1000 the key belongs to another shard...")

	others.isLoading.Store(true)
	others.pollCount.Store(0)
	client.send("CLUSTER SLOTS", "GET a")
	waitUntil(t, "the command has waited", func() bool { return others.pollCount.Load() > 2 })
	others.latest.Store(makeShardMap(1, 0, makeNode("owner", "r0", "h:2", true)))
	others.isLoading.Store(false)
	client.expect("[[:0 :8191 [127.0.0.1 ...]] [:8192 :16383 [h :2 ...]]]", "-MOVED 15495 h:2")
}

func TestRefusalsForAShardWithoutNodesAreCounted(t *testing.T) {
	var readTotal, writeTotal atomic.Int64
	client := startFixture(t, defaultLimitBytes, func(options *Options) {
		options.Shard, options.OtherShards = twoShards.GetShard(0), new(mockShards)
		options.CountRefusals = func(_ frontend.RefusalCode, readCount, writeCount int) {
			readTotal.Add(int64(readCount))
			writeTotal.Add(int64(writeCount))
		}
	}).connect()
	const refusal = "-RETRYAFTER 1000 the key belongs to another shard..."
	client.send("GET a", "MGET a a", "SET a v", "MGET a b")
	client.expect(refusal, refusal, refusal, "-CROSSSLOT ...")
	if readTotal.Load() != 3 || writeTotal.Load() != 1 {
		t.Fatalf("counted %d reads and %d writes, expected 3 and 1", readTotal.Load(), writeTotal.Load())
	}
}
