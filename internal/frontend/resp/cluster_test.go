package resp

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/placement"
)

func makeNode(name, region, address string, isAlive bool) placement.Node {
	return placement.Node{Member: wire.Member{Name: name, Region: region, RESPAddr: address}, IsAlive: isAlive}
}

func TestTopologyMapsEverySlotToLiveNode(t *testing.T) {
	const none = placement.NoNode
	nodes := []placement.Node{
		makeNode("far", "r1", "h:1", true), makeNode("self", "r0", "h:2", false), makeNode("peer", "r0", "h:3", true), makeNode("dead", "r0", "h:4", false),
	}
	makeMap := func(owners, successors []placement.NodeIndex) *placement.Map {
		return &placement.Map{PartitionCount: 4, Nodes: nodes, Regions: []placement.Region{{Name: "r0", Owners: owners, Successors: successors}}}
	}
	noSuccessors := []placement.NodeIndex{none, none, none, none}
	tests := map[string]struct {
		placementMap *placement.Map
		self         wire.Member
		expected     string
	}{
		"no map":           {nil, nodes[1].Member, "0-16383 h:2"},
		"wildcard address": {nil, wire.Member{RESPAddr: "0.0.0.0:2"}, "0-16383 local:9"},
		"no region":        {makeMap(noSuccessors, noSuccessors), nodes[0].Member, "0-16383 h:1"},
		"merged ranges":    {makeMap([]placement.NodeIndex{1, 1, 2, 1}, noSuccessors), nodes[1].Member, "0-8191 h:2, 8192-12287 h:3, 12288-16383 h:2"},
		"draining":         {makeMap([]placement.NodeIndex{1, 1, 2, 1}, noSuccessors), nodes[1].Member, "0-16383 h:3"},
		"dead owners": {
			makeMap([]placement.NodeIndex{3, 3, none, 0}, []placement.NodeIndex{2, none, none, 3}), nodes[1].Member,
			"0-4095 h:3, 4096-8191 h:2, 8192-12287 h:3, 12288-16383 h:2",
		},
		"self not in map": {makeMap([]placement.NodeIndex{2, 3, 1, 2}, noSuccessors), wire.Member{Name: "new", Region: "r0", RESPAddr: "h:5"}, "0-16383 h:3"},
	}
	for name, test := range tests {
		var ranges []string
		for _, slots := range newTopology([]*placement.Map{test.placementMap}, test.self, "local:9", name != "draining").ranges {
			ranges = append(ranges, fmt.Sprintf("%d-%d %s:%d", slots.first, slots.last, slots.node.host, slots.node.port))
		}
		if actual := strings.Join(ranges, ", "); actual != test.expected {
			t.Errorf("%s: ranges = %q, expected %q", name, actual, test.expected)
		}
	}
}

// startRegion starts two servers that each own half of the slots.
func startRegion(t *testing.T) [2]*fixture {
	fixtures := [2]*fixture{startFixture(t, defaultLimitBytes), startFixture(t, defaultLimitBytes)}
	placementMap := &placement.Map{Epoch: 7, PartitionCount: 2, Regions: []placement.Region{
		{Name: "r0", Owners: []placement.NodeIndex{0, 1}, Successors: []placement.NodeIndex{placement.NoNode, placement.NoNode}},
	}}
	for _, f := range fixtures {
		placementMap.Nodes = append(placementMap.Nodes, placement.Node{Member: f.node.GetMember(), IsAlive: true})
	}
	for _, f := range fixtures {
		f.node.SetPlacement(placementMap)
	}
	for _, f := range fixtures {
		f.node.SetIdentity(f.node.GetMember().FormatIdentity(1))
	}
	return fixtures
}

func TestClusterReplies(t *testing.T) {
	fixtures := startRegion(t)
	var ids, ports [2]string
	for index, f := range fixtures {
		client := f.connect()
		client.send("CLUSTER MYID")
		ids[index], ports[index] = client.readReply(), strings.TrimPrefix(f.address, "127.0.0.1:")
		if len(ids[index]) != 40 {
			t.Fatalf("node ID = %q, expected 40 hex digits", ids[index])
		}
	}
	expand := strings.NewReplacer("ID0", ids[0], "ID1", ids[1], "PORT0", ports[0], "PORT1", ports[1]).Replace
	client := fixtures[1].connect()
	client.send("CLUSTER SLOTS", "CLUSTER NODES", "CLUSTER SHARDS")
	client.expect(
		expand("[[:0 :8191 [127.0.0.1 :PORT0 ID0]] [:8192 :16383 [127.0.0.1 :PORT1 ID1]]]"),
		expand("ID1 127.0.0.1:PORT1@0 myself,master - 0 0 7 connected 8192-16383\nID0 127.0.0.1:PORT0@0 master - 0 0 7 connected 0-8191\n"),
		expand("[[slots [:8192 :16383] nodes [[id ID1 port :PORT1 ip 127.0.0.1 endpoint 127.0.0.1 role master replication-offset :0 health online]]] [slots [:0 :8191] ...]]"),
	)
}

func TestMovedNodeDoesNotShareItsFormerHoldersID(t *testing.T) {
	fixtures := startRegion(t)
	moved, next := fixtures[0].node.GetMember(), *fixtures[0].node.GetPlacement()
	next.FormerHolders = []placement.FormerHolder{{Name: moved.Name, RPCAddr: "former:1", Epoch: next.Epoch}}
	ids := [2]string{getNodeID(moved.GetQualifiedName()), getNodeID(fixtures[1].node.GetMember().GetQualifiedName())}
	for index, f := range fixtures {
		f.node.SetPlacement(&next)
		client := f.connect()
		client.send("CLUSTER MYID", "CLUSTER SLOTS")
		client.expect(ids[index], fmt.Sprintf("[[:0 :8191 [... %s]] [:8192 :16383 [... %s]]]", ids[0], ids[1]))
	}
}

func TestClientsFollowEndpointWeights(t *testing.T) {
	var weight atomic.Int64
	f := startFixture(t, defaultLimitBytes, func(options *Options) {
		options.GetEndpoints = func() (uint64, []frontend.Endpoint) {
			unit := int(weight.Load())
			return 7, []frontend.Endpoint{
				{Name: "c", RESPAddr: "h:3", Weight: 3 * unit}, {Name: "a", RESPAddr: "h:1", Weight: unit},
				{Name: "b", RESPAddr: "h:2"}, {Name: "wildcard", RESPAddr: "0.0.0.0:4", Weight: 9},
			}
		}
	})
	client := f.connect()
	client.send("CLUSTER SLOTS", "CLUSTER INFO")
	client.expect("[[:0 :16383 [127.0.0.1 ...]]]", "...cluster_known_nodes:4...cluster_current_epoch:7...")

	weight.Store(1)
	counts := map[string]int{}
	for range 600 {
		client := f.connect()
		client.send("CLUSTER SLOTS")
		counts[client.readReply()]++
	}
	light, heavy := "[h :1 "+getNodeID("a")+"]", "[h :3 "+getNodeID("c")+"]"
	lightCount, heavyCount := counts["[[:0 :0 "+heavy+"] [:1 :16383 "+light+"]]"], counts["[[:0 :0 "+light+"] [:1 :16383 "+heavy+"]]"]
	// The bounds are 6.5 standard deviations from 150.
	if lightCount+heavyCount != 600 || lightCount < 80 || lightCount > 220 {
		t.Errorf("clients by slot map = %v, expected about 150 for a and 450 for c", counts)
	}
}

func TestOnlyIoredisGetsOtherGatewaysAsReplicas(t *testing.T) {
	f := startFixture(t, defaultLimitBytes, func(options *Options) {
		options.GetEndpoints = func() (uint64, []frontend.Endpoint) {
			return 1, []frontend.Endpoint{{Name: "a", RESPAddr: "h:1", Weight: 1}, {Name: "b", RESPAddr: "h:2", Weight: 1}}
		}
	})
	const singleRange, twoRanges = "[[:0 :16383 [h ...] [h ...]]]", "[[:0 :0 [h ...]] [:1 :16383 [h ...]]]"
	for library, expected := range map[string]string{"ioredis": singleRange, "ioredis(tag)": singleRange, "phpredis": twoRanges} {
		client := f.connect()
		client.send("CLIENT SETINFO LIB-NAME "+library, "CLIENT SETINFO LIB-VER 1", "CLUSTER SLOTS")
		client.expect("+OK", "+OK", expected)
	}
}

func TestShedConnectionEndsAfterItsReplies(t *testing.T) {
	f, client := startHoldingFixture(t)
	idleClient := f.connect()
	client.send("GET a")
	requests := f.takeExpected("read a")
	f.server.ShedConnections(1, 0)
	f.node.Complete(requests...)
	client.expect("nil")
	client.send("SET a v")
	client.expectEOF()
	idleClient.send("GET b")
	f.node.Complete(f.takeExpected("read b")...)
	idleClient.expect("nil")
	idleClient.send("PING")
	idleClient.expect("+PONG")
}

func TestNewConnectionIsNotShed(t *testing.T) {
	f, client := startHoldingFixture(t)
	f.server.ShedConnections(1, time.Hour)
	for range 2 {
		client.send("GET a")
		f.node.Complete(f.takeExpected("read a")...)
		client.expect("nil")
	}
}
