package provision

import (
	"log/slog"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector/postgres"
	"example.com/lodestar/internal/connector/postgres/postgrestest"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin/rowstore"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startDatabase returns the settings of a role without privileges.
func startDatabase(t *testing.T) *config.Postgres {
	server := postgrestest.StartForTest(t)
	conn, err := postgres.Connect(t.Context(), &config.Postgres{URL: server.GetURL()})
	requireNoError(t, err)
	defer conn.Close(t.Context())
	requireNoError(t, conn.Exec(t.Context(), "CREATE ROLE shop LOGIN").Close())
	return &config.Postgres{URL: server.GetURLFor("shop")}
}

// The directory may be an old copy, whose last commit is below versions that clients have seen.
func TestSecondLogOfAPostgresOriginStartsAboveEveryVersion(t *testing.T) {
	database, directory := startDatabase(t), t.TempDir()
	openStore := func() *rowstore.Store {
		store, err := rowstore.Open(vfs.Default, directory, "PostgreSQL", rowstore.Options{Logger: slog.Default()})
		requireNoError(t, err)
		requireNoError(t, store.EnableWrites())
		return store
	}
	requireNoError(t, postgres.Create(vfs.Default, directory, 0))
	if start, err := rowstore.BindLog(vfs.Default, directory, keyspace.NewLogID(1, true)); err != nil || start != 0 {
		t.Fatalf("the first log starts after %d (%v), expected 0", start, err)
	}
	store := openStore()
	_, err := store.Commit(nil, rowstore.CommitOptions{State: []byte("position")})
	requireNoError(t, err)
	requireNoError(t, store.Close())

	minimum := keyspace.Index(time.Now().UnixMicro())
	fleet := &config.Fleet{Origin: config.Origin{Postgres: database}}
	if start, err := CreateLog(t.Context(), fleet, directory, t.TempDir(), 100, false); err != nil || start.Index < minimum {
		t.Fatalf("the second log starts after %d (%v), expected at least %d", start.Index, err, minimum)
	}
	store = openStore()
	defer store.Close()
	if state, err := store.LoadState(); err != nil || state != nil {
		t.Fatalf("state is %q (%v), expected none, so that the origin starts with a gap", state, err)
	}
}

func TestCreateLogNeedsEveryHostAndRecordsThePrimary(t *testing.T) {
	database, directory := startDatabase(t), t.TempDir()
	withSilentHost := &config.Postgres{URL: strings.Replace(database.URL, "host=", "host="+url.QueryEscape(t.TempDir()+","), 1)}
	_, err := CreateLog(t.Context(), &config.Fleet{Origin: config.Origin{Postgres: withSilentHost}}, directory, t.TempDir(), 100, false)
	if err == nil || !strings.Contains(err.Error(), "every host of url must reply") {
		t.Fatalf("CreateLog with %s returned %v, expected a refusal", withSilentHost.URL, err)
	}
	requireNoError(t, checkEmpty(directory))
	minimum := keyspace.Index(time.Now().UnixMicro())
	if start, err := CreateLog(t.Context(), &config.Fleet{Origin: config.Origin{Postgres: database}}, directory, t.TempDir(), 100, false); err != nil || start.Index < minimum {
		t.Fatalf("the log of a lost directory starts after %d (%v), expected at least %d", start.Index, err, minimum)
	}
	requireNoError(t, rowstore.AccessStore(vfs.Default, directory, 0, func(store *rowstore.Store) error {
		lineage, err := store.LoadLineage()
		if lineage == nil {
			t.Error("the new directory has no lineage")
		}
		return err
	}))
}

func TestNewVolumeCountsAsEmpty(t *testing.T) {
	directory := t.TempDir()
	requireNoError(t, vfs.Default.MkdirAll(vfs.Default.PathJoin(directory, "lost+found"), 0o700))
	requireNoError(t, checkEmpty(directory))
	requireNoError(t, vfs.Default.MkdirAll(vfs.Default.PathJoin(directory, "other"), 0o700))
	if checkEmpty(directory) == nil {
		t.Error("checkEmpty accepts a directory with another entry")
	}
}
