package postgres

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
)

const (
	budgetPollInterval = 50 * time.Millisecond
	budgetRetryDelay   = time.Second
)

// exchangeBudget applies a reduction that only the slot's record knows, and then brings that record up to date.
func (b *backend) exchangeBudget(ctx context.Context, conn *pgconn.PgConn, stored *storedSlotRecord) error {
	next := stored.slotRecord
	for hasMissedReduction := true; ; {
		b.env.Do(func() {
			b.host.ReportBudget(stored.budget)
			if hasMissedReduction = b.host.HasMissedReduction(); !hasMissedReduction {
				next.budget.Merge(b.host.GetKnownBudget())
			}
		})
		if !hasMissedReduction {
			break
		}
		if err := clock.Sleep(ctx, budgetPollInterval); err != nil {
			return err
		}
	}
	if next != stored.slotRecord {
		if err := stored.replaceRecord(ctx, conn, next); err != nil {
			return err
		}
	}
	b.slotRecord.Store(&next)
	return nil
}

// recordBudgets copies each change of the budget to the slot's record. No change waits for that, since the database may be overloaded or down.
func (b *backend) recordBudgets(ctx context.Context) {
	for clock.Sleep(ctx, budgetPollInterval) == nil {
		var known wire.BudgetState
		b.env.Do(func() { known = b.host.GetKnownBudget() })
		if recorded := b.slotRecord.Load(); recorded != nil && known.Supersedes(recorded.budget) {
			if err := b.recordBudget(ctx, recorded); err != nil && ctx.Err() == nil {
				b.logger.Warn("cannot record the budget in PostgreSQL; it is in force, and the attempt is repeated", "error", err)
				_ = clock.Sleep(ctx, budgetRetryDelay)
			}
		}
	}
}

func (b *backend) recordBudget(ctx context.Context, recorded *slotRecord) error {
	conn, err := connectToPrimary(ctx, b.config, monitorApplicationName, markerSettings)
	if err != nil {
		return err
	}
	defer closeConnection(conn)
	stored, err := loadSlotRecord(ctx, conn, b.config.GetSlot())
	if err == nil {
		err = stored.checkOwner(recorded.fleetID, true)
	}
	if err != nil {
		return err
	}
	stored.fleetID = recorded.fleetID // The record may have been removed.
	return b.exchangeBudget(ctx, conn, &stored)
}
