package cache

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/rpc"
	"example.com/lodestar/internal/wire"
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

// startNodeWithTwoReplicas returns a node and its nearest replica.
func startNodeWithTwoReplicas(t *testing.T) (*testFleet, *testNode, *laggingReplica) {
	f := startFleet(t, 2)
	nearest := &laggingReplica{mockBackend: f.backend}
	f.otherLogs = []rpc.Address{{Region: "r1", HostPort: "log"}}
	f.world.Start(f.otherLogs[0]).Listen(nearest)
	f.nodes["r1-0"].process.Kill()
	node := f.startNode("r1-0", vfs.NewMem())
	f.waitUntil(10*time.Second, "warm", node.isWarm)
	f.run(time.Second)
	return f, node, nearest
}

func (n *testNode) usesNearestReplica() bool { return n.log.source == n.log.nearest }

func TestNodeReturnsToItsNearestReplicaOnlyOnceThatIsCurrent(t *testing.T) {
	f, node, nearest := startNodeWithTwoReplicas(t)
	nearest.headDelay = 2 * time.Second
	f.waitUntil(600*time.Millisecond, "the node leaves the replica", func() bool { return !node.usesNearestReplica() })
	if f.world.RunUntil(5*time.Second, node.usesNearestReplica) {
		t.Fatal("the node returned to a replica whose heads are 2s late")
	}
	nearest.headDelay = 0
	f.waitUntil(200*time.Millisecond, "the node returns", node.usesNearestReplica)
}

func TestAfterAnOutageNodeKeepsItsSourceWhileItsLagFalls(t *testing.T) {
	f, node, nearest := startNodeWithTwoReplicas(t)
	f.backend.commit(makeKey(0), []byte("value"))
	f.backend.recordLimit, f.backend.withoutHeads = f.backend.getHead().Index, []string{"r1-0"}
	for item := range 100 {
		f.backend.commit(makeKey(item), []byte("value"))
	}
	f.run(outageDuration + time.Second)
	nearest.headDelay, f.backend.withoutHeads = time.Minute, nil
	for range 10 {
		f.backend.recordLimit++
		if f.run(500 * time.Millisecond); !node.usesNearestReplica() {
			t.Fatal("the node left a replica that was catching up")
		}
	}
	f.waitUntil((sourceTrialCount+2)*sourceTrialInterval, "the node leaves the stalled replica", func() bool { return !node.usesNearestReplica() })
}
