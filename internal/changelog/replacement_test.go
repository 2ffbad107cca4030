package changelog

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Only replica 0 and the replacement had the last records. testConsumer fails on a stale head.
func TestEmptyReplacedHostVerifiesNoReplica(t *testing.T) {
	c := startCluster(t, nil)
	c.publishRecords(10)
	c.killReplica(2)
	oldAddresses := c.addresses
	newServer, newAddresses := c.moveLastReplica()
	c.publishRecords(10)
	c.Run(time.Second)
	oldDisk := c.copyDisk(0)
	c.killReplica(1)
	c.publishRecords(10)

	c.origin.process.Kill()
	c.killReplica(2)
	c.servers[2], c.addresses = &testServer{disk: vfs.NewCrashableMem()}, oldAddresses
	c.restartReplica(0, oldDisk)
	c.startAll()
	for rank := range c.servers {
		c.startConsumer(rank).startFollowing()
	}
	c.Run(10 * time.Second)

	for rank := range c.servers {
		c.killReplica(rank)
	}
	c.servers[2], c.addresses = newServer, newAddresses
	c.startAll()
	c.waitUntilReady()
	c.checkAllRecords()
}

func TestAnnouncedEmptyHostRestoresLogWithoutLeader(t *testing.T) {
	c := startCluster(t, nil)
	c.killReplica(2)
	c.moveLastReplica()
	c.publishRecords(10)
	c.killReplica(2)
	c.servers[2], c.addresses = &testServer{disk: vfs.NewCrashableMem()}, slices.Clone(c.addresses)
	c.addresses[2].HostPort = "third-host:1"
	c.restartReplica(1, nil)
	c.startReplica(2)
	c.Run(5 * time.Second)
	for _, server := range c.servers {
		server.process.Do(func() { requireNoError(t, server.SetLogReplicas(c.addresses)) })
	}
	c.waitUntilReady()
	c.checkAllRecords()
}

// Replica 1 has an old config file, so the replaced host hears from it. The harness fails if the replacement is superseded.
func TestReplacedHostDoesNotSupersedeItsReplacement(t *testing.T) {
	for name, isErased := range map[string]bool{"old disk": false, "empty disk": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, nil)
			c.publishRecords(10)
			c.killReplica(2)
			oldServer, oldAddresses := c.servers[2], c.addresses
			newServer, newAddresses := c.moveLastReplica()
			if c.publishRecords(10); isErased {
				oldServer = &testServer{disk: vfs.NewCrashableMem()}
			}

			c.servers[2], c.addresses = oldServer, oldAddresses
			c.startReplica(2)
			c.restartReplica(1, nil)
			c.servers[2], c.addresses = newServer, newAddresses
			c.Run(5 * time.Second)
			c.publishRecords(10)

			c.restartReplica(1, nil)
			c.waitUntilReady()
			c.checkAllRecords()
		})
	}
}
