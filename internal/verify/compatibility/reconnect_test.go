package compatibility

import (
	"errors"
	"io"
	"syscall"
	"testing"

	"example.com/lodestar/internal/verify/localcluster"
)

func (f *fleet) startNode(t *testing.T, node *localcluster.Process) {
	requireNoError(t, node.Start())
	requireNoError(t, f.WaitUntilReady(t.Context(), []*localcluster.Process{node}))
}

func TestGoRedisDiscardsIdleConnectionOfRestartedNode(t *testing.T) {
	runOnEachFleet(t, func(t *testing.T, f *fleet) {
		clients := map[variant]driver{}
		for _, v := range listVariants([]string{"go-redis"}, profileDocumented) {
			clients[v] = startDriver(t, v, f.writer)
			clients[v].expectReply(t, nil, "get", "absent")
		}
		for _, node := range f.nodes {
			requireNoError(t, node.Stop(t.Context()))
			f.startNode(t, node)
		}
		for v, client := range clients {
			// An unrelated error, such as a refusal on a busy machine, is repeated.
			waitUntil(t, func() error {
				_, err := client("get", "absent")
				if errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE) {
					t.Errorf("%v used a connection that the node had closed: %v", v, err)
				}
				return err
			})
		}
	})
}

func TestRedisPyReturnsToItsSeeds(t *testing.T) {
	t.Parallel()
	f := startFleet(t, false)
	seed, survivor := f.nodes[0], f.nodes[1]
	requireNoError(t, seed.Stop(t.Context()))
	requireNoError(t, f.nodes[2].Stop(t.Context()))
	client := startDriver(t, variant{client: "redis-py", IsCluster: true, Protocol: 3, Profile: profileDocumented}, f.writer)
	client.expectReply(t, nil, "get", "absent")
	// The only node of the client's slot map stops for good.
	f.startNode(t, seed)
	requireNoError(t, survivor.Stop(t.Context()))
	client.expectReply(t, nil, "get", "absent")
}
