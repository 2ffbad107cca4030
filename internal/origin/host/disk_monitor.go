package host

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/lodestar/internal/origin/rowstore"
)

// stallExpiry is the time without a report after which a stall has ended. Pebble does not report that.
const stallExpiry = rowstore.DiskCheckInterval + 500*time.Millisecond

// diskMonitor makes a stall of the origin's disk visible while it lasts. It is safe for concurrent use.
type diskMonitor struct {
	// lastReport is nil before the first stall.
	lastReport atomic.Pointer[stallError]
}

type stallError struct {
	vfs.DiskSlowInfo
	receivedAt time.Time
}

func (r *stallError) Error() string {
	return fmt.Sprintf("the origin's disk is stalled: %v of %s has not ended after %v", r.OpType, r.Path, r.Duration.Round(100*time.Millisecond))
}

func (m *diskMonitor) start(store *rowstore.Store, options *Options) {
	logger, onStall := options.Logger, options.OnDiskStall
	store.MonitorDisk(func(info vfs.DiskSlowInfo) {
		report := &stallError{info, time.Now()}
		m.lastReport.Store(report)
		logger.Error("the origin's disk is stalled", "operation", info.OpType.String(), "path", info.Path, "duration", info.Duration)
		if onStall != nil {
			onStall(report)
		}
	})
	promauto.With(options.Registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "lodestar_origin_disk_stall_seconds", Help: "Duration so far of a stalled write or sync of the origin's disk, or 0.",
	}, func() float64 {
		if report := m.findStall(); report != nil {
			return report.Duration.Seconds()
		}
		return 0
	})
}

// findStall returns nil unless the disk is stalled.
func (m *diskMonitor) findStall() *stallError {
	if report := m.lastReport.Load(); report != nil && time.Since(report.receivedAt) < stallExpiry {
		return report
	}
	return nil
}

func (m *diskMonitor) checkDisk() error {
	if report := m.findStall(); report != nil {
		return report
	}
	return nil
}
