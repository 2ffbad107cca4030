package cache

import (
	"flag"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"example.com/lodestar/internal/cache/coverage"
	"example.com/lodestar/internal/cache/fence"
	"example.com/lodestar/internal/cache/fill"
	"example.com/lodestar/internal/cache/transfer"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/format/existence"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/network/rpc/rpctest"
	"example.com/lodestar/internal/origin/dataset"
	"example.com/lodestar/internal/verify/loadgen"
)

var bulkItemCount = flag.Uint64("bulk-items", 5_000_000, "item count of BenchmarkBulk")

const bulkPartitionCount keyspace.PartitionCount = 32

// startBulkNode returns a node that follows every partition and has no peer.
func startBulkNode(b *testing.B) (n *Node) {
	plan, err := PlanMemory(4 << 30)
	process := rpctest.NewWorld(1).Start(backendAddress)
	process.UsesGoroutines = true
	if process.Do(func() {
		n, err = New(process, Options{
			PartitionCount: bulkPartitionCount, Origins: []rpc.Address{backendAddress}, Logs: []rpc.Address{backendAddress}, Admissions: []rpc.Address{backendAddress},
			Memory: plan, WorkerCount: plan.ComputeWorkerCount(runtime.GOMAXPROCS(0)), RequestTimeout: time.Second, TransferRate: config.MinTransferRate,
			FS: vfs.NewMem(), Logger: slog.New(slog.DiscardHandler), Registerer: prometheus.NewRegistry(),
		})
	}); err != nil {
		b.Fatal(err)
	}
	b.Cleanup(n.Close)
	for index := range n.partitions.byID {
		n.partitions.assignWorker(&n.partitions.byID[index])
		n.partitions.byID[index].SetState(coverage.StateVisible)
		filter, _ := existence.New(int(3**bulkItemCount) / len(n.partitions.byID)).AppendBinary(nil) // never fails
		if err := n.partitions.filters.InstallPart(keyspace.Partition(index), filter, slices.Values([]keyspace.Hash{})); err != nil {
			b.Fatal(err)
		}
	}
	return n
}

// BenchmarkBulk times the loop's part of a transfer on one core, and a replay on the cores of -cpu. Run it with -benchtime 1x.
func BenchmarkBulk(b *testing.B) {
	base := dataset.Dataset{Items: *bulkItemCount, PriceBytes: 32, StockBytes: 16, CatalogBytes: 256}
	n, items, keyCount := startBulkNode(b), dataset.NewPartitionIndex(bulkPartitionCount), 3*base.Items
	var elapsed time.Duration
	addTime := func(work func()) {
		startedAt := time.Now()
		work()
		elapsed += time.Since(startedAt)
	}
	reportTime := func(count uint64, unit string) {
		b.ReportMetric(float64(elapsed)/float64(count), unit)
		elapsed = 0
	}
	var data []byte
	record := keyspace.Record{Entry: keyspace.Entry{Version: dataset.BaseVersion, Kind: keyspace.KindValue}}
	buildEntry := func(familyIndex int, item uint64) {
		record.Key = dataset.AppendKey(record.Key[:0], familyIndex, item)
		record.Value = slices.Grow(record.Value, base.CatalogBytes)[:base.GetValueSize(familyIndex)]
	}

	for index := range n.partitions.byID {
		p := &n.partitions.byID[index]
		installData := func() {
			if err := n.partitions.installEntries(p, data, false, fill.Observation{ValidAt: clock.Never}, fence.NewSet(0, 0)); err != nil {
				b.Fatal(err)
			}
			data = data[:0]
		}
		for key := range items.ListKeysByHash(p.ID, base.Items) {
			buildEntry(key.GetFamilyIndex(), key.GetItem())
			n.partitions.filters.GetFilter(p.ID).Add(keyspace.HashKey(record.Key))
			if data = wire.AppendEntry(data, &record.Entry); len(data) > transfer.MaxChunkBytes {
				addTime(installData)
			}
		}
		addTime(installData)
	}
	reportTime(keyCount, "install-ns/entry")

	for partition := range keyspace.Partition(bulkPartitionCount) {
		for cursor, isLast := keyspace.Hash(0), false; !isLast; {
			addTime(func() {
				data, cursor, isLast = n.partitions.store.Scan(partition, cursor, wire.TierAll, transfer.MaxChunkBytes, data[:0])
			})
		}
	}
	reportTime(keyCount, "scan-ns/entry")

	drawKey, random := loadgen.NewZipfSampler(keyCount, 0.99, 1), rand.New(rand.NewPCG(1, 2))
	for data, record.Version = data[:0], 1<<24; record.Index < keyspace.Index(keyCount); {
		keyIndex := drawKey(random)
		buildEntry(int(keyIndex%3), keyIndex/3)
		record.Index, record.Version, record.Slot = record.Index+1, record.Version+1, keyspace.GetSlot(record.Key)
		if data = wire.AppendRecord(data, &record); len(data) > transfer.MaxChunkBytes {
			addTime(func() {
				if err := (logHost{n}).ApplyRecords(data); err != nil {
					b.Fatal(err)
				}
			})
			data = data[:0]
		}
	}
	reportTime(uint64(record.Index), "replay-ns/record")
	if entryCount := n.partitions.store.GetStats().EntryCount; uint64(entryCount) != keyCount {
		b.Fatalf("the node has %d entries, expected %d", entryCount, keyCount)
	}
}
