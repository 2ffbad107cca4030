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

// checkOwner returns errForeignSlot unless the fleet ownID may use the slot. hasHistory is set if that fleet has used the slot before.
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

// loadSlotClaim also reports whether the fleet of store has used slot. One that has saved no slot's name may have used any.
func loadSlotClaim(store *rowstore.Store, slot string) (claim rowstore.SlotClaim, hasHistory bool, _ error) {
	claim, isSaved, err := store.LoadSlotClaim()
	if claim.Slot != "" {
		return claim, claim.Slot == slot, err
	}
	state, stateErr := store.LoadState()
	return claim, isSaved || state != nil || store.GetLogID().IsReplacement(), errors.Join(err, stateErr)
}

// noSlot is the slot of a fleet that is known to have used none. PostgreSQL allows no such name.
const noSlot = "-"

// saveRefusal keeps a later create-log from giving the refused store the owner's ID, or a history that it lacks.
func saveRefusal(store *rowstore.Store, claim rowstore.SlotClaim, hasHistory bool) error {
	if !hasHistory {
		claim.Slot = cmp.Or(claim.Slot, noSlot)
	}
	return store.SaveSlotClaim(claim)
}

// claimSlot records that the slot is this fleet's. If it is another's, it ends the process.
// It precedes every statement that affects the slot or its consumer.
func (s *session) claimSlot(control *pgconn.PgConn) error {
	claim, hasHistory, err := loadSlotClaim(s.store, s.config.GetSlot())
	if err != nil {
		return fmt.Errorf("%w: %w", cdc.ErrStore, err)
	}
	stored, err := loadSlotRecord(s.ctx, control, s.config.GetSlot())
	if err != nil {
		return err
	}
	if err := stored.checkOwner(claim.FleetID, hasHistory); err != nil {
		err = errors.Join(err, saveRefusal(s.store, claim, hasHistory))
		err = fmt.Errorf("slot %s: %w; set another origin.postgres.slot or, if no other fleet needs this one, release it with lodestar postgres-setup --drop-slot", s.config.GetSlot(), err)
		s.core.RunInTurn(func(server *host.Host) { server.Fail(err) })
		return err
	}
	claimed := slotRecord{fleetID: claim.FleetID}
	if stored.fleetID == claim.FleetID {
		claimed.budget = stored.budget
	}
	if claimed != stored.slotRecord {
		if err := stored.replaceRecord(s.ctx, control, claimed); err != nil {
			return err
		}
	}
	if claim.Slot != s.config.GetSlot() {
		if err := s.store.SaveSlotClaim(rowstore.SlotClaim{FleetID: claim.FleetID, Slot: s.config.GetSlot()}); err != nil {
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

// keepFleetID precedes the binding of store to a new log. A store takes the ID of the slot's owner if it replaces a lost one,
// or if it has a position but no saved ID: that is a backup from 774188c, whose log may precede the one that named the fleet.
func keepFleetID(store *rowstore.Store, serverProbe *ServerProbe) error {
	claim, isSaved, err := store.LoadSlotClaim()
	if claim.FleetID == 0 || !isSaved && !serverProbe.anchor.IsZero() {
		claim.FleetID = cmp.Or(serverProbe.slotOwner, claim.FleetID)
	}
	if err != nil || claim.FleetID == 0 {
		return err
	}
	return store.SaveSlotClaim(claim)
}
