package changelog

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/keyspace"
)

var secondShard = keyspace.ShardCount(2).GetShard(1)

func TestDirectoryOfAnotherShardIsRefused(t *testing.T) {
	c := startCluster(t, nil)
	options := c.servers[0].options
	c.killReplica(0)
	options.FS, options.Shard = c.servers[0].disk, secondShard
	if _, err := NewReplica(c.Start(c.addresses[0]), options); err == nil || !strings.Contains(err.Error(), "expected shard 1 of 2") {
		t.Errorf("NewReplica error = %v, expected one that names the shard", err)
	}
}

func TestEmptyReplicaJoinsOnlyItsShardsLog(t *testing.T) {
	c := startCluster(t, nil)
	c.configure = func(options *Options) { options.Shard = secondShard }
	c.restartReplica(2, vfs.NewCrashableMem())
	c.Run(5 * time.Second)
	if logID := c.servers[2].storage.LogID; logID != 0 {
		t.Errorf("the replica joined log %x, which is %v", logID, logID.GetShard())
	}
}
