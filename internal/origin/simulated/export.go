package simulated

import (
	"context"
	"errors"
	"fmt"
	iofs "io/fs"
	"log/slog"
	"math"
	"runtime"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"example.com/lodestar/internal/dataset"
	"example.com/lodestar/internal/existence"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/snapshot"
	"example.com/lodestar/internal/wire"
)

const (
	// exportBlockBytes is the size past which a block takes no further entry.
	exportBlockBytes = 256 << 10
	// maxExportWorkers bounds the partitions in progress, each of which holds a
	// block, a filter and a run of keys.
	maxExportWorkers = 16
	// maxFilteredKeys bounds the base keys of an export that has filters, which
	// take about 1.6 bytes per key.
	maxFilteredKeys = 1 << 31
)

// ExportOptions select what an export holds. They are also the body of POST /v1/export.
type ExportOptions struct {
	// OutputDirectory must be empty or absent.
	OutputDirectory string                  `json:"directory"`
	PartitionCount  keyspace.PartitionCount `json:"partitions"`
	// Preload is the fraction of the base items, from item 0, that is exported.
	Preload float64 `json:"preload"`
	// Only, unless empty, lists the partitions to export.
	Only []keyspace.Partition `json:"only,omitempty"`
	// OnProgress, if set, is called after each partition. Calls do not overlap.
	OnProgress func(doneCount, partitionCount int) `json:"-"`
}

// listPartitions returns the partitions to export, each once.
func (o *ExportOptions) listPartitions() []keyspace.Partition {
	if len(o.Only) > 0 {
		return slices.Compact(slices.Sorted(slices.Values(o.Only)))
	}
	partitions := make([]keyspace.Partition, o.PartitionCount)
	for index := range partitions {
		partitions[index] = keyspace.Partition(index)
	}
	return partitions
}

func (o *ExportOptions) validate(fs vfs.FS) error {
	if err := o.PartitionCount.Validate(); err != nil {
		return err
	}
	if !(o.Preload >= 0 && o.Preload <= 1) {
		return fmt.Errorf("preload is %v, expected 0 to 1", o.Preload)
	}
	for _, partition := range o.Only {
		if int(partition) >= int(o.PartitionCount) {
			return fmt.Errorf("selected partition is %d, expected below the partition count of %d", partition, o.PartitionCount)
		}
	}
	if o.OutputDirectory == "" {
		return errors.New("the export's output directory is not set")
	}
	names, err := fs.List(o.OutputDirectory)
	if err != nil && !errors.Is(err, iofs.ErrNotExist) {
		return fmt.Errorf("list the export's output directory: %w", err)
	}
	if len(names) > 0 {
		return fmt.Errorf("output directory %s has %d files, expected none", o.OutputDirectory, len(names))
	}
	return nil
}

// Export writes an export of the stopped origin in directory, at the last index
// that it knew to be sequenced. A key that was written after that index is left to
// the replay of the log.
func Export(ctx context.Context, fs vfs.FS, directory string, options ExportOptions) (err error) {
	if err := options.validate(fs); err != nil {
		return err
	}
	d, err := Open(fs, directory, DatabaseOptions{Logger: slog.Default()})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.Close()) }()
	return d.exportView(ctx, fs, d.pebble, d.trimmed, options)
}

// ExportBase writes the export of an origin that holds base, is bound to logID and
// has had no write. It needs no origin directory. base must equal the origin's.
func ExportBase(ctx context.Context, fs vfs.FS, base dataset.Dataset, logID keyspace.LogID, options ExportOptions) error {
	if err := errors.Join(base.Validate(), options.validate(fs)); err != nil {
		return err
	}
	return (&descriptor{dataset: base, logID: logID}).exportView(ctx, fs, nil, 0, options)
}

// exporter writes the partitions of one export.
type exporter struct {
	ExportOptions
	fs vfs.FS
	// view is nil if no key has been written.
	view    pebble.Reader
	offset  keyspace.Offset
	dataset dataset.Dataset
	items   *dataset.PartitionIndex
	// preloadedItems is the number of base items that are exported.
	preloadedItems uint64
}

// exportView exports view, which must not change, at an index that it includes
// and that is sequenced. After a failure it removes the files that it wrote.
func (d *descriptor) exportView(ctx context.Context, fs vfs.FS, view pebble.Reader, sequenced keyspace.Index, options ExportOptions) error {
	e := &exporter{
		ExportOptions: options, fs: fs, view: view, offset: keyspace.Offset{LogID: d.logID, Index: sequenced},
		dataset: d.dataset, items: dataset.NewPartitionIndex(options.PartitionCount),
		preloadedItems: countPreloadedItems(d.dataset.Items, options.Preload),
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(min(2*runtime.GOMAXPROCS(0), maxExportWorkers))
	partitions := options.listPartitions()
	var progressMutex sync.Mutex // guards doneCount
	doneCount := 0
	for _, partition := range partitions {
		group.Go(func() error {
			err := e.exportPartition(groupContext, partition)
			if err == nil && options.OnProgress != nil {
				progressMutex.Lock()
				defer progressMutex.Unlock()
				doneCount++
				options.OnProgress(doneCount, len(partitions))
			}
			return err
		})
	}
	err := group.Wait()
	if err == nil {
		return nil
	}
	for _, partition := range partitions {
		if removeErr := snapshot.Remove(fs, options.OutputDirectory, partition); removeErr != nil {
			err = errors.Join(err, removeErr)
			break
		}
	}
	return fmt.Errorf("export to %s: %w", options.OutputDirectory, err)
}

// countPreloadedItems returns the number of item ids below preload * itemCount. A
// product within rounding error of an integer, such as 0.07 * 100, is that integer.
func countPreloadedItems(itemCount uint64, preload float64) uint64 {
	return uint64(math.Ceil(preload * float64(itemCount) * (1 - 1e-15)))
}

func (e *exporter) exportPartition(ctx context.Context, partition keyspace.Partition) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	filter, err := e.buildFilter(partition)
	if err != nil {
		return err
	}
	header := snapshot.Header{Offset: e.offset, Partition: partition, PartitionCount: e.PartitionCount, IsComplete: true}
	writer, err := snapshot.Create(e.fs, e.OutputDirectory, header, filter)
	if err != nil {
		return err
	}
	defer writer.Abort()
	var block []byte
	err = e.scanEntries(partition, func(entry *keyspace.Entry) error {
		if block = wire.AppendEntry(block, entry); len(block) < exportBlockBytes {
			return nil
		}
		err := errors.Join(writer.WriteBlock(block), ctx.Err())
		block = block[:0]
		return err
	})
	if err := errors.Join(err, writer.WriteBlock(block)); err != nil {
		return err
	}
	return writer.Commit()
}

// scanEntries visits the exported entries of partition: its rows, and then the
// preloaded base keys that have no row.
func (e *exporter) scanEntries(partition keyspace.Partition, visit func(*keyspace.Entry) error) error {
	writtenFamilies := map[uint64]uint8{} // for each preloaded item, a bit per family
	err := e.scanRows(partition, func(key []byte, row origin.Row) error {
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
	keyCount := int(baseKeyCount / uint64(e.PartitionCount)) // the hash spreads items evenly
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
	first, last := e.PartitionCount.GetSlotRange(partition)
	return scanRange(e.view, appendRowKey(nil, first, nil), appendRowKey(nil, last+1, nil), func(rowKey, value []byte) error {
		row, err := parseRow(value)
		if err != nil {
			return err
		}
		return visit(rowKey[rowKeyHeaderBytes:], row)
	})
}
