// Package host holds what surrounds the server of any origin: the limiter and
// audit that judge whether the fleet keeps its read budget, exports, and the
// HTTP routes and metrics of both.
package host

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/rowstore"
	"example.com/lodestar/internal/status"
)

// maxDrainDelay bounds the wait for the flush that precedes a drain, which a stalled disk must not prevent.
const maxDrainDelay = 2 * time.Second

// Options configure any origin.
type Options struct {
	// Options configure the server. Start sets Auditor, CheckDisk, Settings, Epochs, ReplicaStore, StartWallTime and IsInvalidationOnly.
	origin.Options
	FS        vfs.FS
	Directory string
	// InlineLimit is the largest value that a record carries; see origin.BuildBatches.
	InlineLimit int
	// GetWallTime dates the start of the audit. It is required.
	GetWallTime func() time.Time
	// CountKeys, unless nil, supplies status.Origin.KeyCount. It is called in turns, so it must not block.
	CountKeys func() uint64
	// ListStandbysWithoutSlot, unless nil, supplies status.Origin.StandbysWithoutSlot in the same way.
	ListStandbysWithoutSlot func() []string
	// ListStandbyWarnings does so for status.Origin.StandbyWarnings.
	ListStandbyWarnings func() []string
	// OnDiskStall, unless nil, is called outside the turns, every rowstore.DiskCheckInterval while the disk is stalled. It must not block.
	OnDiskStall func(cause error)
}

// GetStoreOptions returns the options with which to open the origin's store.
func (o *Options) GetStoreOptions() rowstore.Options {
	return rowstore.Options{InlineLimit: o.InlineLimit, ReplicaCount: len(o.Replicas), Logger: o.Logger}
}

// ExportFunc writes an export of the running origin, and returns its offset.
type ExportFunc func(context.Context, ExportOptions) (keyspace.Offset, error)

// Host is a running origin. The methods of Server and Audit are called in turns.
type Host struct {
	*origin.Server
	Audit *Audit

	env          rpc.Env
	shard        keyspace.Shard
	fs           vfs.FS
	store        *rowstore.Store
	export       ExportFunc
	countKeys    func() uint64
	listStandbys func() []string
	listWarnings func() []string
	// exportMutex is held during an export, and forever after Close.
	exportMutex sync.Mutex
	// exportEpoch is the origin's at the start of the last export, or 0. It is used in turns.
	exportEpoch wire.OriginEpoch
	// exportProgress and exportLimiter are nil unless an export is in progress.
	exportProgress atomic.Pointer[status.Export]
	exportLimiter  atomic.Pointer[ExportLimiter]
}

// Start starts the server of backend, whose rows are in store. It is called
// outside the turns, and it closes store if it fails.
func Start(env rpc.Env, options Options, store *rowstore.Store, backend origin.OutboxStore, export ExportFunc) (_ *Host, err error) {
	h := &Host{env: env, shard: options.Shard, fs: options.FS, store: store, export: export, countKeys: options.CountKeys, listStandbys: options.ListStandbysWithoutSlot}
	h.listWarnings = options.ListStandbyWarnings
	var disk diskMonitor
	options.CheckDisk = disk.checkDisk
	if _, isRealTime := env.(*rpc.Loop); isRealTime { // Pebble's timers would make a simulation depend on the machine.
		disk.start(store, &options)
	}
	env.Do(func() {
		startedAt := options.GetWallTime()
		h.Audit = NewAudit(options.Shard.GetPart(options.Budget), env.Now(), startedAt)
		options.Auditor, options.Settings, options.IsInvalidationOnly = h.Audit, store, options.InlineLimit == 0
		options.Epochs, options.ReplicaStore, options.StartWallTime = store, store, startedAt
		h.Server, err = origin.NewServer(env, backend, options.Options)
	})
	if err != nil {
		return nil, errors.Join(err, store.Close())
	}
	promauto.With(options.Registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "lodestar_origin_leading_no_op_records", Help: "Records of budget changes that precede the first write.",
	}, func() float64 { return float64(store.CountLeadingNoOps()) })
	return h, nil
}

// BeginDrain first flushes the store, while requests are still answered. Close then has little left to flush while they wait.
func (h *Host) BeginDrain() {
	if _, isRealTime := h.env.(*rpc.Loop); !isRealTime {
		h.Server.BeginDrain()
		return
	}
	beginOnce := sync.OnceFunc(h.Server.BeginDrain)
	h.env.After(maxDrainDelay, beginOnce)
	h.env.Go(h.store.FlushMemTables, beginOnce)
}

// Close waits for an export in progress, records what is sequenced and closes the
// store. It is called after env has stopped.
func (h *Host) Close() error {
	h.exportMutex.Lock()
	if !h.store.IsWritable() {
		return h.store.Close()
	}
	return errors.Join(h.store.TrimOutbox(h.GetSequenced()), h.store.Close())
}

// GetStatus implements status.Reporter.
func (h *Host) GetStatus(needsPlacement bool) status.Process {
	process := h.Server.GetStatus(needsPlacement)
	report := h.Audit.GetReport(h.Audit.getUnixMS(h.env.Now()) - windowMilliseconds + 1)
	process.Origin.ReadsTotal, process.Origin.RejectedTotal = report.ReadsTotal, report.RejectedTotal
	process.Origin.Export = h.getExportStatus()
	if h.countKeys != nil {
		process.Origin.KeyCount = h.countKeys()
	}
	if h.listStandbys != nil {
		process.Origin.StandbysWithoutSlot = h.listStandbys()
	}
	if h.listWarnings != nil {
		process.Origin.StandbyWarnings = h.listWarnings()
	}
	for _, count := range report.ReadsPerMS {
		process.Origin.ReadsLastSecond += count[1]
	}
	return process
}

func (h *Host) getExportStatus() *status.Export {
	export := h.exportProgress.Load()
	if l := h.exportLimiter.Load(); export != nil && l != nil {
		export = new(*export)
		export.RowCount, export.IsBudgetLimited = l.rowCount, l.limiter.IsBudgetLimited()
	}
	return export
}
