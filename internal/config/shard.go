package config

import (
	"cmp"
	"fmt"

	"example.com/lodestar/internal/keyspace"
)

// Shard lists the servers of one shard.
type Shard struct {
	Origin           Server   `toml:"origin,inline,omitempty"`
	OriginReplicas   []Server `toml:"origin_replicas,inline,omitempty"`
	LogReplicas      []Server `toml:"log_replicas,inline"`
	LogSpare         Server   `toml:"log_spare,inline,omitempty"`
	AdmissionServers []Server `toml:"admission_servers,inline"`
	// Postgres, unless nil, is the shard's own database.
	Postgres *ShardDatabase `toml:"postgres,inline,omitempty"`
}

// ShardDatabase replaces the connection settings of origin.postgres for one shard.
type ShardDatabase struct {
	URL        string `toml:"url"`
	StandbyURL string `toml:"standby_url,omitempty"`
	// PasswordFile defaults to that of origin.postgres.
	PasswordFile string `toml:"password_file,omitempty"`
}

// GetShardCount returns the number of shards in the whole fleet, also in a shard's view.
func (f *Fleet) GetShardCount() keyspace.ShardCount {
	return max(keyspace.ShardCount(len(f.Shards)), f.shard.GetCount())
}

// GetShard returns the shard of a view from ListShards or SelectShard.
func (f *Fleet) GetShard() keyspace.Shard { return f.shard }

// GetWhole returns the fleet of which f is a view, or else f.
func (f *Fleet) GetWhole() *Fleet { return cmp.Or(f.whole, f) }

// ListShards returns a view of each shard of the whole fleet, by index. A view looks like the
// file of a fleet without shards: it has one shard's servers, and its part of the budget and of
// the initial nodes. A file without [[shards]] is its own only view.
func (f *Fleet) ListShards() []*Fleet {
	whole := f.GetWhole()
	if len(whole.Shards) == 0 {
		return []*Fleet{f}
	}
	views := make([]*Fleet, len(whole.Shards))
	for index := range views {
		views[index] = whole.buildView(index)
	}
	return views
}

// SelectShard returns the view of one shard.
func (f *Fleet) SelectShard(index int) (*Fleet, error) {
	views := f.ListShards()
	if index < 0 || index >= len(views) {
		return nil, fmt.Errorf("shard is %d, expected 0 to %d, because the config file has %d", index, len(views)-1, len(views))
	}
	return views[index], nil
}

func (f *Fleet) buildView(index int) *Fleet {
	view, listed := *f, f.Shards[index]
	view.whole, view.shard, view.Shards = f, f.GetShardCount().GetShard(index), nil
	view.Origin.Server, view.Log.Replicas, view.Admission.Servers = listed.Origin, listed.LogReplicas, listed.AdmissionServers
	view.Origin.Replicas, view.Log.Spare = listed.OriginReplicas, listed.LogSpare
	view.Origin.Budget = view.shard.GetPart(f.Origin.Budget)
	view.Cache.InitialNodes = view.shard.GetPart(f.Cache.InitialNodes)
	if f.Origin.Postgres != nil {
		view.Origin.Postgres = f.Origin.Postgres.buildView(view.shard, f.Shards)
	}
	return &view
}

func (c *Postgres) formatShardSlot(index int) string {
	return fmt.Sprintf("%s_s%d", c.GetSlot(), index)
}

// buildView gives each shard a slot of its own, because slot names are unique within a PostgreSQL server.
func (c *Postgres) buildView(shard keyspace.Shard, shards []Shard) *Postgres {
	view := *c
	if !shard.IsWhole() {
		view.Slot = c.formatShardSlot(shard.GetIndex())
	}
	if own := shards[shard.GetIndex()].Postgres; own != nil {
		view.URL, view.StandbyURL, view.PasswordFile = own.URL, own.StandbyURL, cmp.Or(own.PasswordFile, c.PasswordFile)
	}
	for index, other := range shards {
		if index != shard.GetIndex() && cmp.Or(other.Postgres, &ShardDatabase{URL: c.URL}).URL == view.URL {
			view.otherShardSlots = append(view.otherShardSlots, c.formatShardSlot(index))
		} else if index != shard.GetIndex() {
			view.foreignShards = append(view.foreignShards, shard.GetCount().GetShard(index))
		}
	}
	return &view
}

// checkShards reports whether the servers can be listed.
func (c *checker) checkShards() bool {
	if len(c.Shards) == 0 {
		return true
	}
	const inShards = "it to be omitted, because [[shards]] lists the servers"
	c.require(c.Origin.Server == Server{}, "origin.server", c.Origin.Server.Host, inShards)
	c.require(len(c.Origin.Replicas) == 0, "origin.replicas", listLength(len(c.Origin.Replicas)), inShards)
	c.require(len(c.Log.Replicas) == 0, "log.replicas", listLength(len(c.Log.Replicas)), inShards)
	c.require(!c.Log.HasSpare(), "log.spare", c.Log.Spare.Host, inShards)
	c.require(len(c.Admission.Servers) == 0, "admission.servers", listLength(len(c.Admission.Servers)), inShards)
	for index, shard := range c.Shards {
		if shard.Postgres != nil {
			c.checkShardDatabase(fmt.Sprintf("shards[%d].postgres", index), shard.Postgres)
		}
	}
	isCountValid := c.GetShardCount().Validate() == nil
	c.require(isCountValid, "shards", listLength(len(c.Shards)), "at most %d", keyspace.MaxShardCount)
	return isCountValid
}

func (c *checker) checkShardDatabase(table string, database *ShardDatabase) {
	if c.Origin.Postgres == nil {
		c.report(table, "is set without [origin.postgres], expected that table for the mapped tables")
	}
	checkURL(table+".url", database.URL, c.report)
	if database.StandbyURL != "" {
		checkURL(table+".standby_url", database.StandbyURL, c.report)
	}
}

// checkShardLimits checks the settings that are divided among the shards.
func (c *checker) checkShardLimits() {
	count := c.GetShardCount()
	if count == 1 {
		return
	}
	const expected = "at least %d with %d shards"
	c.require(c.GetPartitionCount() >= count.GetMinPartitionCount(), "partitions", c.Partitions, expected, count.GetMinPartitionCount(), count)
	c.require(c.Origin.Budget >= int(count), "origin.budget", c.Origin.Budget, expected, count, count)
	c.require(c.Cache.InitialNodes == 0 || c.Cache.InitialNodes >= int(count), "cache.initial_nodes", c.Cache.InitialNodes, "0, or "+expected, count, count)
}
