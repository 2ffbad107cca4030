package postgres

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/origin/rowstore"
)

const (
	budgetPollInterval = 50 * time.Millisecond
	budgetRetryDelay   = time.Second
)

// probeSettings let the session's probe connection write the slot's record. It has other users, and
// statementTimeout would close it, so it waits neither for a standby nor for a lock.
var probeSettings = mergeSettings(map[string]string{"lock_timeout": "50ms"}, markerSettings)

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

// isBudgetRecorded reports whether the slot's record has known, or a later change.
func (c *connector) isBudgetRecorded(known wire.BudgetState) bool {
	recorded := c.slotRecord.Load()
	return recorded != nil && !known.Supersedes(recorded.budget)
}

// recordBudgets copies each change of the budget to the slot's record. Only its confirmation waits for that, since the database may be overloaded or down.
func (o *Origin) recordBudgets(ctx context.Context) {
	for clock.Sleep(ctx, budgetPollInterval) == nil {
		var known wire.BudgetState
		o.RunInTurn(func(server *host.Host) { known = server.GetKnownBudget() })
		// A takeover's session precedes its claim of the slot.
		if s, recorded := o.connector.session.Load(), o.connector.slotRecord.Load(); s != nil && recorded != nil && known.Supersedes(recorded.budget) {
			if err := s.recordBudget(recorded.fleetID); err != nil && s.ctx.Err() == nil {
				s.logger.Warn("cannot record the budget in PostgreSQL; it is in force, and the attempt is repeated", "error", err)
				_ = clock.Sleep(ctx, budgetRetryDelay)
			}
		}
	}
}

// recordBudget needs no login, which an overloaded server may reject.
func (s *session) recordBudget(fleetID rowstore.FleetID) error {
	s.cancelProbe.mutex.Lock()
	defer s.cancelProbe.mutex.Unlock()
	conn := s.cancelProbe.conn
	stored, err := loadSlotRecord(s.ctx, conn, s.config.GetSlot())
	if err == nil {
		err = stored.checkOwner(fleetID, true)
	}
	if err != nil {
		return err
	}
	stored.fleetID = fleetID // The record may have been removed.
	return s.exchangeBudget(s.ctx, s.core.RunInTurn, conn, &stored)
}
