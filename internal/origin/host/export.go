package host

import (
	"context"
	"errors"
	"fmt"
	iofs "io/fs"
	"math"
	"runtime"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"example.com/lodestar/internal/fileutil"
	"example.com/lodestar/internal/format/snapshot"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

const (
	// ServerStandby is the ExportOptions.Server of a read-only replica.
	ServerStandby = "standby"
	// exportBlockBytes is the size past which a block takes no further entry.
	exportBlockBytes = 256 << 10
	// maxExportWorkers bounds the partitions in progress, each of which holds a
	// block, a filter and a run of keys.
	maxExportWorkers = 16
)

// ExportOptions select what an export holds. They are also the body of POST /v1/export.
type ExportOptions struct {
	// OutputDirectory must be absent, or hold only the exports of other shards.
	OutputDirectory string                  `json:"directory"`
	PartitionCount  keyspace.PartitionCount `json:"partitions"`
	// Preload is the fraction of the base items, from item 0, that is exported.
	Preload float64 `json:"preload"`
	// Only, unless empty, lists the partitions to export.
	Only []keyspace.Partition `json:"only,omitempty"`
	// RowsPerSecond limits the reads of a running origin, as its budget does. 0 selects the origin's default.
	RowsPerSecond int `json:"rows_per_second,omitempty"`
	// Server is the external database's server to scan: ServerStandby, or empty for the primary.
	Server string `json:"server,omitempty"`
	// Shard is the origin's. Only its partitions are exported.
	Shard keyspace.Shard `json:"-"`
	// GetFrequency, if set, ranks each key for the nodes that load the export. Calls overlap.
	GetFrequency func(key []byte) wire.Frequency `json:"-"`
	// OnProgress, if set, is called after each partition. Calls do not overlap.
	OnProgress func(doneCount, partitionCount int) `json:"-"`
}

// ListPartitions returns the partitions to export, each once.
func (o *ExportOptions) ListPartitions() []keyspace.Partition {
	if len(o.Only) > 0 {
		return slices.Compact(slices.Sorted(slices.Values(o.Only)))
	}
	return o.Shard.GetPartitions(o.PartitionCount).List()
}

// Validate returns an error if an option is out of range, or the output directory has files.
func (o *ExportOptions) Validate(fs vfs.FS) error {
	if err := o.PartitionCount.Validate(); err != nil {
		return err
	}
	if least := o.Shard.GetCount().GetMinPartitionCount(); o.PartitionCount < least {
		return fmt.Errorf("partition count is %d, expected at least %d for %v", o.PartitionCount, least, o.Shard)
	}
	own := o.Shard.GetPartitions(o.PartitionCount)
	if !(o.Preload >= 0 && o.Preload <= 1) {
		return fmt.Errorf("preload is %v, expected 0 to 1", o.Preload)
	}
	if o.RowsPerSecond < 0 {
		return fmt.Errorf("rows per second is %d, expected at least 1", o.RowsPerSecond)
	}
	if o.Server != "" && o.Server != ServerStandby {
		return fmt.Errorf("server is %q, expected %q or none", o.Server, ServerStandby)
	}
	for _, partition := range o.Only {
		if int(partition) >= int(o.PartitionCount) {
			return fmt.Errorf("selected partition is %d, expected below the partition count of %d", partition, o.PartitionCount)
		}
		if !own.Contains(partition) {
			return fmt.Errorf("selected partition is %d, expected %d to %d in %v", partition, own.First, own.End-1, o.Shard)
		}
	}
	if o.OutputDirectory == "" {
		return errors.New("the export's output directory is not set")
	}
	names, err := fs.List(o.OutputDirectory)
	if err != nil && !errors.Is(err, iofs.ErrNotExist) {
		return fmt.Errorf("list the export's output directory: %w", err)
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		partition, isParsed := snapshot.ParseFileName(name)
		return name == fileutil.RecoveryDirectory || isParsed && int(partition) < int(o.PartitionCount) && !own.Contains(partition)
	})
	if len(names) > 0 {
		return fmt.Errorf("output directory %s has %d files, expected none", o.OutputDirectory, len(names))
	}
	return nil
}

// CountPreloaded returns the number of ids below Preload * itemCount. A product
// within rounding error of an integer, such as 0.07 * 100, is that integer.
func (o *ExportOptions) CountPreloaded(itemCount uint64) uint64 {
	return uint64(math.Ceil(o.Preload * float64(itemCount) * (1 - 1e-15)))
}

// ExportSource supplies the content of an export. Its functions run concurrently.
type ExportSource struct {
	// Offset is sequenced, and every entry is its key's version at it.
	Offset keyspace.Offset
	// BuildFilter returns the partition's encoded existence filter, or nil.
	BuildFilter func(keyspace.Partition) ([]byte, error)
	ScanEntries func(partition keyspace.Partition, visit func(*keyspace.Entry) error) error
}

// WriteExport writes a file for each partition. After a failure it removes them. After a crash snapshot.Link refuses them.
func WriteExport(ctx context.Context, fs vfs.FS, options ExportOptions, source ExportSource) error {
	partitions := options.ListPartitions()
	if err := snapshot.BeginExport(fs, options.OutputDirectory, partitions[0]); err != nil {
		return fmt.Errorf("begin the export to %s: %w", options.OutputDirectory, err)
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(min(2*runtime.GOMAXPROCS(0), maxExportWorkers))
	var progressMutex sync.Mutex // guards doneCount
	doneCount := 0
	for _, partition := range partitions {
		group.Go(func() error {
			err := source.writePartition(groupContext, fs, &options, partition)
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
	if err != nil {
		err = fmt.Errorf("export to %s: %w", options.OutputDirectory, err)
		for _, partition := range partitions {
			if removeErr := snapshot.Remove(fs, options.OutputDirectory, partition); removeErr != nil {
				return errors.Join(err, removeErr)
			}
		}
	}
	return errors.Join(err, snapshot.EndExport(fs, options.OutputDirectory, partitions[0]))
}

func (s *ExportSource) writePartition(ctx context.Context, fs vfs.FS, options *ExportOptions, partition keyspace.Partition) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	filter, err := s.BuildFilter(partition)
	if err != nil {
		return err
	}
	header := snapshot.Header{Offset: s.Offset, Partition: partition, PartitionCount: options.PartitionCount, IsComplete: true, HasFrequencies: options.GetFrequency != nil}
	writer, err := snapshot.Create(fs, options.OutputDirectory, header, filter)
	if err != nil {
		return err
	}
	defer writer.Abort()
	var block []byte
	err = s.ScanEntries(partition, func(entry *keyspace.Entry) error {
		start := len(block)
		block = wire.AppendEntry(block, entry)
		if options.GetFrequency != nil {
			wire.SetFrequency(block[start:], options.GetFrequency(entry.Key))
		}
		if len(block) < exportBlockBytes {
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
