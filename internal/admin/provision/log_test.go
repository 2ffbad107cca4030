package provision

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin/postgres"
	"example.com/lodestar/internal/origin/rowstore"
)

// The directory may be an old copy, whose last commit is below versions that clients have seen.
func TestSecondLogOfAPostgresOriginStartsAboveEveryVersion(t *testing.T) {
	requireNoError := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	directory := t.TempDir()
	openStore := func() *rowstore.Store {
		store, err := rowstore.Open(vfs.Default, directory, "PostgreSQL", rowstore.Options{Logger: slog.Default()})
		requireNoError(err)
		return store
	}
	requireNoError(postgres.Create(vfs.Default, directory, 0))
	if start, err := bindOrigin(directory, keyspace.NewLogID(1, true)); err != nil || start != 0 {
		t.Fatalf("the first log starts after %d (%v), expected 0", start, err)
	}
	store := openStore()
	_, err := store.Commit(nil, rowstore.CommitOptions{State: []byte("position")})
	requireNoError(err)
	requireNoError(store.Close())

	minimum := keyspace.Index(time.Now().Add(-time.Hour).UnixMicro())
	if start, err := bindOrigin(directory, keyspace.NewLogID(2, true)); err != nil || start < minimum {
		t.Fatalf("the second log starts after %d (%v), expected at least %d", start, err, minimum)
	}
	store = openStore()
	defer store.Close()
	if state, err := store.LoadState(); err != nil || state != nil {
		t.Fatalf("state is %q (%v), expected none, so that the origin starts with a gap", state, err)
	}
}
