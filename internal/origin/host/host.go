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

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/rowstore"
	"example.com/lodestar/internal/status"
)

// Options configure any origin.
type Options struct {
	// Options configure the server. Start sets Auditor, CheckDisk, Settings, Epochs, StartWallTime and IsInvalidationOnly.
	origin.Options
	FS        vfs.FS
	Directory string
	// InlineLimit is the largest value that a record carries; see origin.BuildBatches.
	InlineLimit int
	// StartedAt is the wall-clock time from which the audit counts.
	StartedAt time.Time
	// CountKeys, unless nil, supplies status.Origin.KeyCount. It is called in turns, so it must not block.
	CountKeys func() uint64
	// OnDiskStall, unless nil, is called outside the turns, every rowstore.DiskCheckInterval while the disk is stalled. It must not block.
	OnDiskStall func(cause error)
}

// ExportFunc writes an export of the running origin, and returns its offset.
type ExportFunc func(context.Context, ExportOptions) (keyspace.Offset, error)

// Host is a running origin. The methods of Server and Audit are called in turns.
type Host struct {
	*origin.Server
	Audit *Audit

	env       rpc.Env
	fs        vfs.FS
	store     *rowstore.Store
	export    ExportFunc
	countKeys func() uint64
	// exportMutex is held during an export, and forever after Close.
	exportMutex sync.Mutex
	// exportProgress and exportLimiter are nil unless an export is in progress.
	exportProgress atomic.Pointer[status.Export]
	exportLimiter  atomic.Pointer[ExportLimiter]
}

// Start starts the server of backend, whose rows are in store. It is called
// outside the turns, and it closes store if it fails.
func Start(env rpc.Env, options Options, store *rowstore.Store, backend origin.OutboxStore, export ExportFunc) (_ *Host, err error) {
	h := &Host{env: env, fs: options.FS, store: store, export: export, countKeys: options.CountKeys}
	var disk diskMonitor
	options.CheckDisk = disk.checkDisk
	if _, isRealTime := env.(*rpc.Loop); isRealTime { // Pebble's timers would make a simulation depend on the machine.
		disk.start(store, &options)
	}
	env.Do(func() {
		h.Audit = NewAudit(options.Shard.GetPart(options.Budget), env.Now(), options.StartedAt)
		options.Auditor, options.Settings, options.IsInvalidationOnly = h.Audit, store, options.InlineLimit == 0
		options.Epochs, options.StartWallTime = store, options.StartedAt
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
