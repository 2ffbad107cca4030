package changelog

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/changelog/storage"
	"example.com/lodestar/internal/network/rpc"
)

func TestDrainingLeaderHandsOverWithoutAnElectionTimeout(t *testing.T) {
	c := startCluster(t, nil)
	c.Run(3 * time.Second)
	leader := c.servers[0]
	if !leader.isServingLeader() {
		t.Fatal("replica 0 does not lead")
	}
	leader.process.Do(leader.BeginDrain)
	if leader.IsDrained() {
		t.Fatal("a leader is drained before its handover")
	}
	if !c.RunUntil(3*roundTrip, leader.IsDrained) || !c.RunUntil(2*roundTrip, c.servers[1].isServingLeader) {
		t.Fatal("replica 1 does not serve within 5 round trips")
	}
	if c.Run(10 * time.Second); !c.servers[1].isServingLeader() {
		t.Fatal("the leadership returned to a draining replica")
	}
}

func TestReplicaMovesToAnotherHostAndTheOldOneIsNotHeard(t *testing.T) {
	c := startCluster(t, nil)
	c.killReplica(2)
	oldServer, oldAddresses := c.servers[2], c.addresses
	c.addresses = slices.Clone(oldAddresses)
	c.addresses[2].HostPort = "new-host:1"
	c.servers[2] = &testServer{disk: vfs.NewCrashableMem()}
	c.startReplica(2)
	if c.Run(3 * time.Second); c.servers[2].node != nil {
		t.Fatal("the new replica takes part before its peers know its address")
	}
	for _, server := range c.servers[:2] {
		server.process.Do(func() { requireNoError(t, server.SetLogReplicas(c.addresses)) })
	}
	c.waitUntilReady()
	newServer := c.servers[2]
	if newServer.SetLogReplicas(oldAddresses) == nil {
		t.Fatal("a replica accepted another address for itself")
	}

	c.servers[2], c.addresses = oldServer, oldAddresses
	c.startReplica(2)
	isOldHeard := func() bool {
		return storage.MemberID(c.servers[0].findPeer(2).status.MemberID) != newServer.storage.MemberID
	}
	if c.RunUntil(5*time.Second, isOldHeard) || oldServer.node != nil || newServer.CheckReady() != nil {
		t.Fatalf("the old host was heard or verified, or the new one is not ready: %v", newServer.CheckReady())
	}

	// With a higher incarnation than the new host's, only its address excludes the old one.
	oldServer.process.Do(func() { oldServer.claimIncarnation(newServer.getIncarnation()) })
	if c.RunUntil(5*time.Second, isOldHeard) || oldServer.node != nil || newServer.CheckReady() != nil {
		t.Fatalf("the old host's higher incarnation was accepted, or the new host is not ready: %v", newServer.CheckReady())
	}
}

// moveLastReplica replaces the stopped replica 2 with an empty one on another host.
func (c *testCluster) moveLastReplica() (*testServer, []rpc.Address) {
	c.servers[2], c.addresses = &testServer{disk: vfs.NewCrashableMem()}, slices.Clone(c.addresses)
	c.addresses[2].HostPort = "new-host:1"
	c.startReplica(2)
	for _, server := range c.servers[:2] {
		server.process.Do(func() { requireNoError(c.t, server.SetLogReplicas(c.addresses)) })
	}
	c.waitUntilReady()
	return c.servers[2], c.addresses
}

// The replaced host lacks what its replacement acknowledged, so its position
// does not cover what a replica with an old disk may have lost.
func TestReplicaWithAnOldListIsNotVerifiedByTheReplacedHost(t *testing.T) {
	t.Run("current disk", func(t *testing.T) { checkOldListIsNotVerified(t, false) })
	t.Run("old disk", func(t *testing.T) { checkOldListIsNotVerified(t, true) })
}

func checkOldListIsNotVerified(t *testing.T, hasOldDisk bool) {
	c := startCluster(t, nil)
	c.publishRecords(10)
	var restartDisk *vfs.MemFS
	if hasOldDisk {
		restartDisk = c.copyDisk(1)
	}
	c.killReplica(2)
	oldServer, oldAddresses := c.servers[2], c.addresses
	newServer, newAddresses := c.moveLastReplica()
	c.publishRecords(10)

	c.killReplica(2)
	c.servers[2], c.addresses = oldServer, oldAddresses
	c.startReplica(2)
	c.restartReplica(1, restartDisk)
	restarted := c.servers[1]
	if c.Run(3 * time.Second); restarted.node != nil {
		t.Fatal("replica 1 was verified although replica 0 has another list")
	}
	restarted.process.Do(func() { requireNoError(t, restarted.SetLogReplicas(newAddresses)) })
	if c.Run(3 * time.Second); restarted.node != nil || restarted.findPeer(2).status != nil {
		t.Fatal("replica 1 kept the status of the replaced host")
	}

	c.servers[2], c.addresses = newServer, newAddresses
	c.startReplica(2)
	c.waitUntilReady()
	c.checkAllRecords()
}

// Every config file is restored from before a move, and so is the disk of replica 0.
// Only it and the replacement had the last records. testConsumer fails on a stale head.
func TestReplacedHostFormsNoLogWithOldFilesAndOneOldDisk(t *testing.T) {
	c := startCluster(t, nil)
	c.publishRecords(10)
	c.killReplica(2)
	oldDisk, oldServer, oldAddresses := c.copyDisk(0), c.servers[2], c.addresses
	newServer, newAddresses := c.moveLastReplica()
	c.Run(time.Second)
	c.killReplica(1)
	c.publishRecords(10)

	c.origin.process.Kill()
	c.killReplica(2)
	c.servers[2], c.addresses = oldServer, oldAddresses
	c.restartReplica(0, oldDisk)
	c.startAll()
	for rank := range c.servers {
		c.startConsumer(rank).startFollowing()
	}
	c.Run(10 * time.Second)

	c.killReplica(2)
	c.servers[2], c.addresses = newServer, newAddresses
	for _, server := range c.servers[:2] {
		server.process.Do(func() { requireNoError(t, server.SetLogReplicas(newAddresses)) })
	}
	c.startReplica(2)
	c.waitUntilReady()
	c.checkAllRecords()
}
