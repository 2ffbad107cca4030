package cache

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/cache/logconsumer"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
)

// laggingReplica is a second address of the backend, which holds head queries for headDelay.
type laggingReplica struct {
	*mockBackend
	headDelay time.Duration
}

func (r *laggingReplica) HandleMessage(conn rpc.Conn, message wire.Message) {
	if query, isQuery := message.(*wire.HeadQuery); isQuery {
		held := *query
		r.env.After(r.headDelay, func() { r.mockBackend.HandleMessage(conn, &held) })
	} else {
		r.mockBackend.HandleMessage(conn, message)
	}
}

// startNodeWithReplicas returns a node, its nearest replica, and one that answers after the backend.
func startNodeWithReplicas(t *testing.T) (f *testFleet, node *testNode, nearest, slower *laggingReplica) {
	f = startFleet(t, 2)
	nearest, slower = &laggingReplica{mockBackend: f.backend}, &laggingReplica{mockBackend: f.backend, headDelay: 50 * time.Millisecond}
	f.otherLogs = []rpc.Address{{Region: "r1", HostPort: "log"}, {Region: "r2", HostPort: "log"}}
	f.world.Start(f.otherLogs[0]).Listen(nearest)
	f.world.Start(f.otherLogs[1]).Listen(slower)
	f.nodes["r1-0"].process.Kill()
	node = f.startNode("r1-0", vfs.NewMem())
	f.waitUntil(10*time.Second, "warm", node.isWarm)
	f.run(time.Second)
	return f, node, nearest, slower
}

func (n *testNode) usesNearestReplica() bool {
	return n.log.GetSource().Region == n.options.Member.Region
}

func TestNodeReturnsToItsNearestReplicaOnlyOnceThatIsCurrent(t *testing.T) {
	f, node, nearest, _ := startNodeWithReplicas(t)
	nearest.headDelay = 2 * time.Second
	f.waitUntil(600*time.Millisecond, "the node leaves the replica", func() bool { return !node.usesNearestReplica() })
	if f.world.RunUntil(5*time.Second, node.usesNearestReplica) {
		t.Fatal("the node returned to a replica whose heads are 2s late")
	}
	nearest.headDelay = 0
	f.waitUntil(200*time.Millisecond, "the node returns", node.usesNearestReplica)
}

// endOutage withholds all heads from the node, and afterwards only those of its nearest replica.
func (f *testFleet) endOutage(nearest *laggingReplica) {
	f.backend.withoutHeads = []string{"r1-0"}
	f.run(logconsumer.OutageDuration + time.Second)
	nearest.headDelay, f.backend.withoutHeads = time.Hour, nil
}

func TestAfterAnOutageNodesSpreadOverTheOtherReplicas(t *testing.T) {
	f, node, nearest, slower := startNodeWithReplicas(t)
	counts := map[rpc.Address]int{}
	for range 20 {
		f.endOutage(nearest)
		f.waitUntil(400*time.Millisecond, "the node leaves the replica", func() bool { return !node.usesNearestReplica() })
		counts[node.log.GetSource()]++
		nearest.headDelay = 0
		f.waitUntil(time.Second, "the node returns", node.usesNearestReplica)
	}
	if counts[backendAddress] < 4 || counts[f.otherLogs[1]] < 4 {
		t.Fatalf("the node chose %v, expected each of two replicas at least 4 times in 20", counts)
	}
	slower.headDelay = time.Hour
	for range 10 {
		f.endOutage(nearest)
		f.waitUntil(logconsumer.FallbackTimeout+400*time.Millisecond, "the node uses the only replica that answers", func() bool { return node.log.GetSource() == backendAddress })
		nearest.headDelay = 0
		f.waitUntil(time.Second, "the node returns", node.usesNearestReplica)
	}
}
