package postgres

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/origin/rowstore"
)

func TestSecondUpgradeAfterARollbackIsRecognized(t *testing.T) {
	f, followed := &testFleet{T: t, disk: vfs.NewMem()}, serverIdentity{1, 1, 1}
	expectFollowed := func(expected serverIdentity) {
		f.requireNoError(rowstore.AccessStore(f.disk, "/origin", 0, func(store *rowstore.Store) error {
			opened, err := openLineageStore(store)
			if err == nil && opened.current.followed != expected {
				t.Errorf("followed = %v, expected %v", opened.current.followed, expected)
			}
			return err
		}))
	}
	f.requireNoError(Create(f.disk, "/origin", 0))
	f.requireNoError(rowstore.AccessStore(f.disk, "/origin", 0, func(store *rowstore.Store) error {
		_, err := store.Commit(nil, rowstore.CommitOptions{State: []byte("position")})
		return errors.Join(err, store.SaveLineage(wire.Append(nil, &lineage{followed: followed})))
	}))
	expectFollowed(followed)

	// An earlier release sets only the state's own key.
	db, err := rowstore.OpenPebble("/origin/database", &pebble.Options{FS: f.disk}, slog.Default())
	f.requireNoError(err)
	f.requireNoError(errors.Join(db.Set([]byte("t"), []byte("later position"), pebble.Sync), db.Close()))
	expectFollowed(serverIdentity{})
}
