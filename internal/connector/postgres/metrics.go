package postgres

import (
	"context"
	"encoding/json"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/connector/postgres/mapping"
	"example.com/lodestar/internal/origin/cdc"
)

const (
	slotPollInterval       = time.Second
	monitorApplicationName = "lodestar-monitor"
)

// slotLagQuery counts from restart_lsn, which is what keeps WAL on the server's disk. It also estimates the keys of the families $2.
const slotLagQuery = `
SELECT coalesce((SELECT pg_current_wal_lsn() - restart_lsn FROM pg_replication_slots WHERE slot_name = $1), 0) AS retainedBytes,
	(` + mapping.KeyCountsQuery + `) AS rowCounts`

type metrics struct {
	decodedRows, misplacedRows, batchedWrites prometheus.Counter
	slotLagBytes                              prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
	}
	return &metrics{
		decodedRows:   newCounter("decoded_rows_total", "Row changes received from the replication slot."),
		misplacedRows: newCounter("misplaced_rows_total", "Decoded or scanned rows that are not served, because the shard of their key has another database."),
		batchedWrites: newCounter("batched_writes_total", "Writes that shared their transaction with others."),
		slotLagBytes:  factory.NewGauge(prometheus.GaugeOpts{Name: metricPrefix + "slot_lag_bytes", Help: "WAL that the replication slot keeps on the server."}),
	}
}

// EstimateRows implements cdc.Connector.
func (c *connector) EstimateRows(family *cdc.Family) (rowCount uint64) {
	if rowCounts := c.rowCounts.Load(); rowCounts != nil {
		rowCount = (*rowCounts)[family.Name]
	}
	return rowCount / uint64(c.config.CountShards())
}

// formatKeyCountRequests returns the argument of mapping.KeyCountsQuery.
func formatKeyCountRequests(families cdc.Families) string {
	requests := map[string]mapping.KeyCountRequest{}
	for name, family := range families {
		if f := getMapping(family); f != nil {
			requests[name] = f.BuildKeyCountRequest()
		}
	}
	encoded, _ := json.Marshal(requests) // Strings and numbers always encode.
	return string(encoded)
}

// monitorSlot has a connection of its own, because the slot grows most while no session can run.
func (c *connector) monitorSlot(ctx context.Context, getFamilies func() cdc.Families) {
	for ctx.Err() == nil {
		if conn, err := connectToPrimary(ctx, c.config, monitorApplicationName, querySettings); err == nil {
			// A new session may be on another server.
			var reaper slotReaper
			for s := c.session.Load(); err == nil && s == c.session.Load(); {
				var slot struct {
					RetainedBytes uint64
					RowCounts     map[string]uint64
				}
				if err = queryObject(ctx, conn, &slot, slotLagQuery, c.getOwnSlot(), formatKeyCountRequests(getFamilies())); err == nil {
					c.metrics.slotLagBytes.Set(float64(slot.RetainedBytes))
					c.rowCounts.Store(&slot.RowCounts)
					c.reapSlots(ctx, conn, s, &reaper)
					err = clock.Sleep(ctx, slotPollInterval)
				}
			}
			closeConnection(conn)
		}
		_ = clock.Sleep(ctx, slotPollInterval) // The session reports the same failure.
	}
}
