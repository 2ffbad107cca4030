package simulated

import (
	"context"
	"errors"
	"log/slog"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/format/existence"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/dataset"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/origin/rowstore"
)

const (
	// maxFilteredKeys bounds the base keys of an export that has filters, which
	// take about 1.6 bytes per key.
	maxFilteredKeys = 1 << 31
	// permitBatchSize bounds the permits that an export takes at once.
	permitBatchSize = 4096
)

// Export writes an export of the stopped origin in directory, at the last index
// that it knew to be sequenced. A key that was written after that index is left to
// the replay of the log.
func Export(ctx context.Context, fs vfs.FS, directory string, options host.ExportOptions) (err error) {
	if err := options.Validate(fs); err != nil {
		return err
	}
	d, err := Open(fs, directory, rowstore.Options{Logger: slog.Default()})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.Close()) }()
	if err := d.GetLogID().CheckShard(options.Shard); err != nil {
		return err
	}
	view, err := d.OpenView()
	if err != nil {
		return err
	}
	defer view.Close()
	return exportView(ctx, fs, d.dataset, view, keyspace.Offset{LogID: d.GetLogID(), Index: d.GetTrimPoint()}, options, nil)
}

// ExportBase writes the export of an origin that holds base, is bound to logID and
// has had no write. It needs no origin directory. base must equal the origin's.
func ExportBase(ctx context.Context, fs vfs.FS, base dataset.Dataset, logID keyspace.LogID, options host.ExportOptions) error {
	if err := errors.Join(base.Validate(), logID.CheckShard(options.Shard), options.Validate(fs)); err != nil {
		return err
	}
	return exportView(ctx, fs, base, nil, keyspace.Offset{LogID: logID}, options, nil)
}

// exportRunning implements host.ExportFunc.
func (o *Origin) exportRunning(ctx context.Context, options host.ExportOptions) (keyspace.Offset, error) {
	// No view may be open while the starting server makes the store writable.
	if err := o.WaitUntilSequenced(ctx, 0); err != nil {
		return keyspace.Offset{}, err
	}
	view, err := o.database.OpenView()
	if err != nil {
		return keyspace.Offset{}, err
	}
	defer view.Close()
	offset := keyspace.Offset{LogID: o.database.GetLogID(), Index: view.Committed}
	if err := o.WaitUntilSequenced(ctx, offset.Index); err != nil {
		return offset, err
	}
	return offset, exportView(ctx, o.fs, o.database.dataset, view, offset, options, newPermitSource(ctx, o.NewExportLimiter(options.RowsPerSecond)))
}

// permitSource waits for the permit of one row. It is nil for a stopped origin. Calls may overlap.
type permitSource func() error

func newPermitSource(ctx context.Context, limiter *host.ExportLimiter) permitSource {
	var mutex sync.Mutex // guards remainingCount and err
	var remainingCount int
	var err error
	return func() error {
		mutex.Lock()
		defer mutex.Unlock()
		if remainingCount == 0 && err == nil {
			var returnPermits func()
			if remainingCount, returnPermits, err = limiter.AwaitPermits(ctx, permitBatchSize, 0); err == nil {
				returnPermits() // A simulated read takes place when the audit counts it.
			}
		}
		remainingCount--
		return err
	}
}

func (s permitSource) awaitPermit() error {
	if s == nil {
		return nil
	}
	return s()
}

// exporter supplies the partitions of one export.
type exporter struct {
	partitionCount keyspace.PartitionCount
	// view is nil if no key has been written.
	view    *rowstore.View
	offset  keyspace.Offset
	dataset dataset.Dataset
	items   *dataset.PartitionIndex
	// preloadedItems is the number of base items that are exported.
	preloadedItems uint64
	permits        permitSource
}

// exportView exports view at an offset that it includes and that is sequenced.
func exportView(ctx context.Context, fs vfs.FS, base dataset.Dataset, view *rowstore.View, offset keyspace.Offset, options host.ExportOptions, permits permitSource) error {
	e := &exporter{
		partitionCount: options.PartitionCount, view: view, offset: offset, permits: permits,
		dataset: base, items: dataset.NewPartitionIndex(options.PartitionCount), preloadedItems: options.CountPreloaded(base.Items),
	}
	return host.WriteExport(ctx, fs, options, host.ExportSource{Offset: offset, BuildFilter: e.buildFilter, ScanEntries: e.scanEntries})
}

// scanEntries visits the exported entries of partition: its rows, and then the
// preloaded base keys that have no row.
func (e *exporter) scanEntries(partition keyspace.Partition, visit func(*keyspace.Entry) error) error {
	writtenFamilies := map[uint64]uint8{} // for each preloaded item, a bit per family
	err := e.scanRows(partition, func(key []byte, row origin.Row) error {
		if err := e.permits.awaitPermit(); err != nil {
			return err
		}
		if familyIndex, item, isBase := e.dataset.ParseKey(key); isBase {
			if item >= e.preloadedItems {
				return nil
			}
			writtenFamilies[item] |= 1 << familyIndex
		}
		if row.Index > e.offset.Index {
			return nil // I1: this version may not be sequenced
		}
		return visit(&keyspace.Entry{Key: key, Value: row.Value, Version: row.Version, Kind: row.Kind})
	})
	if err != nil {
		return err
	}
	entry := &keyspace.Entry{Version: dataset.BaseVersion, Kind: keyspace.KindValue}
	for key := range e.items.ListKeysByHash(partition, e.preloadedItems) {
		if writtenFamilies[key.GetItem()]&(1<<key.GetFamilyIndex()) != 0 {
			continue
		}
		if err := e.permits.awaitPermit(); err != nil {
			return err
		}
		entry.Key = dataset.AppendKey(entry.Key[:0], key.GetFamilyIndex(), key.GetItem())
		entry.Value = e.dataset.AppendFamilyValue(entry.Value[:0], key.GetFamilyIndex(), entry.Key)
		if err := visit(entry); err != nil {
			return err
		}
	}
	return nil
}

// buildFilter returns the encoded filter of every key of partition that has a
// version, deleted ones included, or nil if the filter would be too large.
func (e *exporter) buildFilter(partition keyspace.Partition) ([]byte, error) {
	baseKeyCount := e.dataset.Items * uint64(len(dataset.Families))
	keyCount := int(baseKeyCount / uint64(e.partitionCount)) // the hash spreads items evenly
	if baseKeyCount > maxFilteredKeys || existence.GetSizeBytes(keyCount) >= existence.MaxBytes {
		return nil, nil
	}
	err := e.scanRows(partition, func(key []byte, _ origin.Row) error {
		if _, _, isBase := e.dataset.ParseKey(key); !isBase {
			keyCount++
		}
		return nil
	})
	if err != nil || existence.GetSizeBytes(keyCount) >= existence.MaxBytes {
		return nil, err
	}
	filter := existence.New(keyCount)
	var key []byte
	for item := range e.items.ListItems(partition, e.dataset.Items) {
		for familyIndex := range dataset.Families {
			key = dataset.AppendKey(key[:0], familyIndex, item)
			filter.Add(keyspace.HashKey(key))
		}
	}
	err = e.scanRows(partition, func(key []byte, _ origin.Row) error {
		filter.Add(keyspace.HashKey(key))
		return nil
	})
	if err != nil {
		return nil, err
	}
	return filter.AppendBinary(nil)
}

// scanRows visits the written keys of partition. The key and the row's value are
// valid only during the visit.
func (e *exporter) scanRows(partition keyspace.Partition, visit func(key []byte, row origin.Row) error) error {
	if e.view == nil {
		return nil
	}
	first, last := e.partitionCount.GetSlotRange(partition)
	return e.view.ScanRows(first, last, visit)
}
