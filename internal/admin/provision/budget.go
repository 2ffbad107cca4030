package provision

import (
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/rowstore"
)

// LoadBudget returns the shard's part of the budget with which the stopped origin in directory starts, or 0 if that holds none.
func LoadBudget(fleet *config.Fleet, directory string) (part int, _ error) {
	err := rowstore.ReadStore(vfs.Default, directory, fleet.GetShard(), func(store *rowstore.Store) (err error) {
		part, err = origin.LoadStoredBudget(store, fleet.GetShard(), fleet.GetWhole().Origin.Budget)
		return err
	})
	if err != nil && !errors.Is(err, rowstore.ErrNoDatabase) {
		return 0, fmt.Errorf("load the budget of the origin in %s, which must be stopped: %w", directory, err)
	}
	return part, nil
}

// saveBudget makes the stopped origin in directory start with its part of fleetBudget.
func saveBudget(fleet *config.Fleet, directory string, fleetBudget int) error {
	return rowstore.AccessSettings(vfs.Default, directory, fleet.GetShard(), func(store origin.SettingsStore) error {
		return origin.SetStoredBudget(store, fleet.GetShard(), fleet.GetWhole().Origin.Budget, fleetBudget, time.Now())
	})
}
