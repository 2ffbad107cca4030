package postgres

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/origin/host"
)

const (
	budgetPollInterval = 50 * time.Millisecond
	budgetRetryDelay   = time.Second
)

// exchangeBudget applies a reduction that only the slot's record knows, and then brings that record up to date.
func (c *connector) exchangeBudget(ctx context.Context, runInTurn func(func(*host.Host)), conn *pgconn.PgConn, stored *storedSlotRecord) error {
	next := stored.slotRecord
	runInTurn(func(server *host.Host) {
		server.ReportBudget(stored.budget)
		next.budget.Merge(server.GetKnownBudget())
	})
	if next != stored.slotRecord {
		if err := stored.replaceRecord(ctx, conn, next); err != nil {
			return err
		}
	}
	c.slotRecord.Store(&next)
	return nil
}

// recordBudgets copies each change of the budget to the slot's record. No change waits for that, since the database may be overloaded or down.
func (o *Origin) recordBudgets(ctx context.Context) {
	for clock.Sleep(ctx, budgetPollInterval) == nil {
		var known wire.BudgetState
		o.RunInTurn(func(server *host.Host) { known = server.GetKnownBudget() })
		if recorded := o.connector.slotRecord.Load(); recorded != nil && known.Supersedes(recorded.budget) {
			if err := o.recordBudget(ctx, recorded); err != nil && ctx.Err() == nil {
				o.connector.logger.Warn("cannot record the budget in PostgreSQL; it is in force, and the attempt is repeated", "error", err)
				_ = clock.Sleep(ctx, budgetRetryDelay)
			}
		}
	}
}

func (o *Origin) recordBudget(ctx context.Context, recorded *slotRecord) error {
	conn, err := connectToPrimary(ctx, o.connector.config, monitorApplicationName, markerSettings)
	if err != nil {
		return err
	}
	defer closeConnection(conn)
	stored, err := loadSlotRecord(ctx, conn, o.connector.config.GetSlot())
	if err == nil {
		err = stored.checkOwner(recorded.fleetID, true)
	}
	if err != nil {
		return err
	}
	stored.fleetID = recorded.fleetID // The record may have been removed.
	return o.connector.exchangeBudget(ctx, o.RunInTurn, conn, &stored)
}
