package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/keyspace"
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
		err = fmt.Errorf("slot %s: %w; set another origin.postgres.slot or, if no other fleet needs this one, release it with lodestar postgres-setup --drop-slot", s.config.GetSlot(), err)
		s.core.RunInTurn(func(server *host.Host) { server.Fail(err) })
		return err
	}
	claimed := slotRecord{fleetID: claim.FleetID}
	if stored.fleetID == claim.FleetID {
		claimed.budget = stored.budget
	}
	// A record that is not shared is missing or of an earlier release, which shared none of its objects.
	if claimed != stored.slotRecord || !stored.isShared {
		if err := stored.replaceRecord(s.ctx, control, claimed); err != nil {
			return err
		}
		shareOwnObjects(s.ctx, control, s.logger)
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
	if err := stored.replaceRecord(ctx, conn, released); err != nil {
		return err
	}
	shareOwnObjects(ctx, conn, slog.Default())
	return nil
}

// slotReleaseTimeout allows for the walsender of an origin that has just stopped.
const slotReleaseTimeout = 3 * time.Second

// decideSlotClaim returns the claim for the stopped origin of shard in directory to keep under a new log, and changes nothing.
// Nothing tells a lost or old directory from another fleet's, so only isAdopting gives it the identity of the slot's owner.
func decideSlotClaim(ctx context.Context, settings *config.Postgres, fs vfs.FS, directory string, shard keyspace.Shard, isAdopting bool) (claim rowstore.SlotClaim, _ error) {
	slot, hasHistory := settings.GetSlot(), false
	err := rowstore.ReadStore(fs, directory, shard, func(store *rowstore.Store) (err error) {
		claim, hasHistory, err = loadSlotClaim(store, slot)
		return err
	})
	if err != nil && !errors.Is(err, rowstore.ErrNoDatabase) {
		return claim, err
	}
	conn, err := connectToPrimary(ctx, settings, setupApplicationName, querySettings)
	if err != nil {
		return claim, err
	}
	defer closeConnection(conn)
	stored, err := loadSlotRecord(ctx, conn, slot)
	if err != nil || stored.Text != nil && stored.fleetID == claim.FleetID {
		return claim, err
	}
	if stored.checkOwner(claim.FleetID, hasHistory) != nil && !isAdopting {
		return claim, fmt.Errorf("slot %s: %w, or %s is not its owner's last directory: for the owner, repeat with --adopt-slot; for a second fleet, set another origin.postgres.slot", slot, errForeignSlot, directory)
	}
	if isAdopting && (stored.Text != nil || claim.FleetID != 0) {
		claim = rowstore.SlotClaim{FleetID: cmp.Or(stored.fleetID, claim.FleetID), Slot: slot}
	}
	return claim, awaitInactiveSlot(ctx, conn, slot)
}

// awaitInactiveSlot fails if a consumer keeps the slot of any replica, which cannot be the stopped origin.
func awaitInactiveSlot(ctx context.Context, conn *pgconn.PgConn, slot string) error {
	for deadline := time.Now().Add(slotReleaseTimeout); ; {
		processID, err := queryText(ctx, conn, "SELECT active_pid FROM "+fleetSlotsView+" WHERE active", slot)
		if err != nil || processID == "" {
			return err
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("slot %s: %w: PostgreSQL's process %s streams it; set another origin.postgres.slot or, if that serves this fleet's lost origin, wait for wal_sender_timeout", slot, errForeignSlot, processID)
		}
		if err := clock.Sleep(ctx, 50*time.Millisecond); err != nil {
			return err
		}
	}
}

// saveSlotClaim precedes the binding of directory to a new log, whose ID would otherwise become the fleet's.
func saveSlotClaim(fs vfs.FS, directory string, shard keyspace.Shard, claim rowstore.SlotClaim) error {
	if claim.FleetID == 0 {
		return nil
	}
	return rowstore.AccessStore(fs, directory, shard, func(store *rowstore.Store) error { return store.SaveSlotClaim(claim) })
}
