package postgres

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/lodestar/internal/clock"
)

const (
	slotPollInterval       = time.Second
	monitorApplicationName = "lodestar-monitor"
)

// slotLagQuery counts from restart_lsn, which is what keeps WAL on the server's disk. It also estimates the rows of the tables $2.
const slotLagQuery = `
SELECT coalesce((SELECT pg_current_wal_lsn() - restart_lsn FROM pg_replication_slots WHERE slot_name = $1), 0) AS retainedBytes,
	(SELECT json_object_agg(oid, greatest(reltuples, 0)::int8) FROM pg_class WHERE oid = ANY ($2::oid[]) AND relkind = 'r') AS rowCounts`

type metrics struct {
	decodedRows, queriedKeys, gaps prometheus.Counter
	misplacedRows                  prometheus.Counter
	slotLagBytes                   prometheus.Gauge
	markerAppliedAt                atomic.Pointer[time.Time]
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	const prefix = "lodestar_postgres_"
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	m := &metrics{
		decodedRows:   newCounter("decoded_rows_total", "Row changes received from the replication slot."),
		queriedKeys:   newCounter("queried_keys_total", "Keys read from the database, exports excluded."),
		gaps:          newCounter("gaps_total", "Gaps in the database's changes. Each discards the cached entries of one or more families."),
		misplacedRows: newCounter("misplaced_rows_total", "Decoded or scanned rows that are not served, because the shard of their key has another database."),
		slotLagBytes:  factory.NewGauge(prometheus.GaugeOpts{Name: prefix + "slot_lag_bytes", Help: "WAL that the replication slot keeps on the server."}),
	}
	m.recordMarker()
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "progress_age_seconds", Help: "Time since a progress marker was last decoded."},
		func() float64 { return m.getProgressAge().Seconds() })
	return m
}

func (m *metrics) recordMarker() { m.markerAppliedAt.Store(new(time.Now())) }

func (m *metrics) getProgressAge() time.Duration { return time.Since(*m.markerAppliedAt.Load()) }

// monitorSlot has a connection of its own, because the slot grows most while no session can run.
func (b *backend) monitorSlot(ctx context.Context) {
	for ctx.Err() == nil {
		if conn, err := connectToPrimary(ctx, b.config, monitorApplicationName, querySettings); err == nil {
			// A new session may be on another server.
			for s := b.session.Load(); err == nil && s == b.session.Load(); {
				var slot struct {
					RetainedBytes uint64
					RowCounts     map[uint32]uint64
				}
				if err = queryObject(ctx, conn, &slot, slotLagQuery, b.config.GetSlot(), b.getViews().formatMemberIDs()); err == nil {
					b.metrics.slotLagBytes.Set(float64(slot.RetainedBytes))
					b.rowCounts.Store(&slot.RowCounts)
					err = clock.Sleep(ctx, slotPollInterval)
				}
			}
			closeConnection(conn)
		}
		_ = clock.Sleep(ctx, slotPollInterval) // The session reports the same failure.
	}
}
