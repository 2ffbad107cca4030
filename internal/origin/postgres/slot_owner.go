package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/origin/cdc"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/origin/rowstore"
)

var errForeignSlot = errors.New("the replication slot belongs to another fleet")

// checkOwner returns errForeignSlot unless the fleet ownID may use the slot. hasHistory is set if that fleet has used a slot before.
func (s *storedSlotRecord) checkOwner(ownID rowstore.FleetID, hasHistory bool) error {
	switch {
	case s.Text != nil && !s.isReleased && s.fleetID != ownID:
		return fmt.Errorf("%w: its record names fleet %016x, expected %016x", errForeignSlot, s.fleetID, ownID)
	case s.Text == nil && s.HasSlot && !hasHistory:
		// Release 774188c writes no record, and vacuumlo removes one.
		return fmt.Errorf("%w: it exists without a record, and this fleet has never used it", errForeignSlot)
	default:
		return nil
	}
}

// claimSlot records that the slot is this fleet's. If it is another's, it ends the process.
// It precedes every statement that affects the slot or its consumer.
func (s *session) claimSlot(control *pgconn.PgConn) error {
	ownID, isSaved, idErr := s.store.LoadFleetID()
	state, stateErr := s.store.LoadState()
	if err := errors.Join(idErr, stateErr); err != nil {
		return fmt.Errorf("%w: %w", cdc.ErrStore, err)
	}
	stored, err := loadSlotRecord(s.ctx, control, s.config.GetSlot())
	if err != nil {
		return err
	}
	if err := stored.checkOwner(ownID, isSaved || state != nil || s.store.GetLogID().IsReplacement()); err != nil {
		err = fmt.Errorf("slot %s: %w; set another origin.postgres.slot or, if no other fleet needs this one, release it with lodestar postgres-setup --drop-slot", s.config.GetSlot(), err)
		s.core.RunInTurn(func(server *host.Host) { server.Fail(err) })
		return err
	}
	claimed := slotRecord{fleetID: ownID}
	if stored.fleetID == ownID {
		claimed.budget = stored.budget
	}
	if claimed != stored.slotRecord {
		if err := stored.replaceRecord(s.ctx, control, claimed); err != nil {
			return err
		}
	}
	if !isSaved {
		if err := s.store.SaveFleetID(ownID); err != nil {
			return fmt.Errorf("%w: %w", cdc.ErrStore, err)
		}
	}
	return s.exchangeBudget(s.ctx, s.core.RunInTurn, control, &stored)
}

// releaseSlot lets the next fleet that starts take the slot, also if a tool such as Patroni creates it again.
func releaseSlot(ctx context.Context, conn *pgconn.PgConn, slot string) error {
	stored, err := loadSlotRecord(ctx, conn, slot)
	if err != nil {
		return err
	}
	released := stored.slotRecord
	released.isReleased = true
	return stored.replaceRecord(ctx, conn, released)
}

// loadSlotOwner returns the fleet that the slot's record names, or 0.
func loadSlotOwner(ctx context.Context, settings *config.Postgres) (rowstore.FleetID, error) {
	conn, err := connectToPrimary(ctx, settings, setupApplicationName, querySettings)
	if err != nil {
		return 0, err
	}
	defer closeConnection(conn)
	stored, err := loadSlotRecord(ctx, conn, settings.GetSlot())
	return stored.fleetID, err
}

// keepFleetID precedes the binding of store to a new log. A store that replaces a lost one has no ID, and takes slotOwner.
func keepFleetID(store *rowstore.Store, slotOwner rowstore.FleetID) error {
	ownID, _, err := store.LoadFleetID()
	if ownID = cmp.Or(ownID, slotOwner); err != nil || ownID == 0 {
		return err
	}
	return store.SaveFleetID(ownID)
}
