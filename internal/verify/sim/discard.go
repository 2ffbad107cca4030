package sim

import (
	"cmp"
	"slices"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/dataset"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/origin/simulated"
	"example.com/lodestar/internal/verify/history"
)

// truncationRate is the truncations per second of a seed with HasDiscards.
const truncationRate = 0.5

// truncatingDatabase models TRUNCATE. It commits the production discard records, and then a delete of each
// key of the family. The checks see those deletes, but no cache node does, so only the discard protects it.
type truncatingDatabase struct {
	*simulated.Database
	fleet *fleet
	shard *shard
}

// startOriginHost starts the kind of origin that the seed has. It also returns a function that frees it after the run.
func (f *fleet) startOriginHost(p *process, env rpc.Env, options host.Options) (_ *host.Host, release func()) {
	if f.hasDatabase() {
		return f.startDatabaseOrigin(p, env, options)
	}
	if !f.HasDiscards {
		started, err := simulated.Start(env, options)
		requireNoError(err)
		return started.Host, func() { _ = started.Close() }
	}
	database, err := simulated.Open(options.FS, options.Directory, options.GetStoreOptions())
	requireNoError(err)
	options.ScanSource = database
	started, err := host.Start(env, options, database.Store, &truncatingDatabase{Database: database, fleet: f, shard: p.machine.shard}, nil)
	requireNoError(err)
	return started, func() { _ = started.Close() }
}

// requestTruncation has a shard's next commit truncate the family of a hot key, or all families.
func (i *faultInjector) requestTruncation() {
	family := i.keys.chooseHotKey().Family()
	choose(i.random, i.fleet.shards...).truncatedFamily = new(choose(i.random, family, family, family, ""))
}

// Commit implements origin.Backend. It truncates nothing beside a second origin, because the
// deletes are withheld by index, and the other origin may commit other records there.
func (d *truncatingDatabase) Commit(writes []origin.Write) ([]origin.Batch, error) {
	var batches []origin.Batch
	if family := d.shard.truncatedFamily; family != nil && d.fleet.isInjectingFaults() && d.shard.formerOrigin == nil {
		d.shard.truncatedFamily = nil
		batches = d.truncateFamily(*family)
	}
	written, err := d.Database.Commit(writes)
	return append(batches, written...), err
}

func (d *truncatingDatabase) truncateFamily(family string) []origin.Batch {
	f, log := d.fleet, &d.fleet.recorder.logs[d.shard.GetIndex()]
	f.count("discard: committed")
	f.result.Faults = append(f.result.Faults, f.formatTime()+" truncation: "+cmp.Or(family, "all families"))
	discards, err := d.Discard(slices.DeleteFunc([]string{family}, func(name string) bool { return name == "" }), nil)
	requireNoError(err)
	keys := f.listFamilyKeys(d.shard, family)
	deletes := make([]origin.Write, len(keys))
	for index, key := range keys {
		deletes[index] = origin.Write{Key: key.Append(nil), IsDelete: true}
		log.mayBeWritten[key] = true
		f.recorder.recordOperation(&history.Operation{
			Key: key, Kind: history.KindDelete, Outcome: history.OutcomeUnknown, Class: history.ClassProbe, Node: d.shard.caches[0].historyID,
			Sent: f.recorder.takeTimestamp(), Received: f.recorder.takeTimestamp(),
		})
	}
	batches, err := d.Database.Commit(deletes)
	requireNoError(err)
	for index := range deletes {
		log.isWithheld[deletes[index].Index] = true
	}
	return append(discards, batches...)
}

// listFamilyKeys returns every key of the load that is in s and in family, or in any family if that is empty.
func (c *config) listFamilyKeys(s *shard, family string) (keys []history.Key) {
	for item := range c.Dataset.Items + absentItemCount {
		for familyIndex, name := range dataset.Families {
			if key := history.NewKey(familyIndex, item); (family == "" || family == name) && key.LocateShard(c.Shards) == s.GetIndex() {
				keys = append(keys, key)
			}
		}
	}
	return keys
}

// withholdDeletes returns records without the deletes of truncations.
func (n *cacheNode) withholdDeletes(records []byte) (kept []byte) {
	log := &n.recorder.logs[n.process.machine.shard.GetIndex()]
	if len(log.isWithheld) == 0 {
		return records
	}
	visitRecords(records, func(record *keyspace.Record) {
		if !log.isWithheld[record.Index] {
			kept = wire.AppendRecord(kept, record)
		}
	})
	return kept
}

// observeDiscard marks a discard as applied to a partition's keys, at the record of its first slot.
func (n *cacheNode) observeDiscard(record *keyspace.Record) {
	partition := n.Partitions.GetPartition(record.Slot)
	if first, _ := n.Partitions.GetSlotRange(partition); record.Slot != first || record.Index <= n.subscribedAt[partition] {
		return
	}
	for _, key := range n.listFamilyKeys(n.process.machine.shard, string(record.Key)) {
		if n.Partitions.LocateKey(key.Append(nil)) != partition {
			continue
		}
		if n.isFetching(key) {
			n.count("discard: during a fetch of one of its keys")
		}
		n.markApplied(key, appliedRecord{version: record.Version, deliveredAt: n.world.GetElapsed()})
	}
}
