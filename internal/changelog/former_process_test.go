package changelog

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/verify/testsize"
)

const formerRegion = "former"

// restartInFormerRegion keeps the replica's address, but lets a cut affect this process and not its successor.
func (c *testCluster) restartInFormerRegion(rank int) {
	addresses := c.addresses
	c.configure = func(options *Options) { options.Replicas = addresses }
	c.addresses = slices.Clone(addresses)
	c.addresses[rank].Region = formerRegion
	c.restartReplica(rank, nil)
	c.addresses, c.configure = addresses, nil
	c.MoveAddress(addresses[rank], c.servers[rank].process)
}

// The leader's directory is copied, and both processes run. Each peer reaches either, both or neither, and that keeps changing.
// testConsumer fails on a stale head.
func TestRunningFormerLeaderOfFiveAndItsCopyFormNoTwoQuorums(t *testing.T) {
	for seed := range testsize.ChooseCount(*seedCount, 1) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, seed, 5, nil)
			c.startAll()
			c.restartInFormerRegion(0)
			c.waitUntilReady()
			c.origin = c.startOrigin()
			stopLoad := c.origin.startLoad(2)
			for rank := range c.servers {
				c.startConsumer(rank).startFollowing()
			}
			c.waitUntil("replica 0 leads", 15*time.Second, c.servers[0].isServingLeader)

			former := c.servers[0]
			c.servers[0] = &testServer{disk: c.copyDisk(0)}
			c.MoveAddress(c.addresses[0], nil)
			c.startReplica(0)
			for range 8 {
				c.divideAmongProcesses(former)
			}

			clear(c.blocked)
			former.process.Kill()
			c.MoveAddress(c.addresses[0], c.servers[0].process)
			c.waitUntilReady()
			stopLoad()
			c.publishRecords(1)
			c.checkAllRecords()
		})
	}
}

// divideAmongProcesses gives each peer to former or to the current process of replica 0, and cuts the two groups apart for a while.
func (c *testCluster) divideAmongProcesses(former *testServer) {
	groups := map[string]int{formerRegion: 0, c.addresses[0].Region: 1}
	for _, address := range c.addresses[1:] {
		groups[address.Region] = c.Random().IntN(2)
	}
	for from := range groups {
		for to := range groups {
			c.blocked[[2]string{from, to}] = groups[from] != groups[to]
		}
	}
	for group, holder := range []*testServer{former, c.servers[0]} {
		c.MoveAddress(c.addresses[0], holder.process)
		for _, server := range c.servers[1:] {
			if groups[server.options.Replicas[server.options.ReplicaIndex].Region] == group {
				server.process.ResetConnectionsTo(c.addresses[0])
				server.process.ResetConnectionsTo(rpc.Address{Region: formerRegion, HostPort: c.addresses[0].HostPort})
			}
		}
		c.Run(time.Duration(c.Random().Int64N(int64(2 * time.Second))))
	}
}
