package provision

import (
	"errors"
	"fmt"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector/postgres"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin/rowstore"
)

func TestCreateLogSelectsNoMappingsOfUnknownAge(t *testing.T) {
	encodeSettings := func(revision int, column string) []byte {
		return fmt.Appendf(nil, "revision = %d\n[[tables]]\nvalue_column = %q\n", revision, column)
	}
	directory := t.TempDir()
	var replacement Replacement
	check := func(column string) error {
		database := &config.Postgres{Tables: []config.PostgresTable{{ValueColumn: column}}}
		fleet := &config.Fleet{Origin: config.Origin{Postgres: database, Replicas: make([]config.Server, 2)}}
		return replacement.CheckLaterState(fleet, directory, nil)
	}
	requireNoError(t, check("former")) // An empty directory has no settings.
	requireNoError(t, postgres.Create(vfs.Default, directory, 0))
	_, err := rowstore.BindLog(vfs.Default, directory, keyspace.NewLogID(1, true))
	requireNoError(t, err)
	store, err := rowstore.Open(vfs.Default, directory, "PostgreSQL", rowstore.Options{Logger: slog.Default()})
	requireNoError(t, err)
	requireNoError(t, errors.Join(store.EnableWrites(), store.SaveBackendConfig(encodeSettings(2, "reloaded")), store.Close()))
	// The command may be interrupted, and repeated with another file.
	requireNoError(t, rowstore.Renumber(vfs.Default, directory, 0, 100))
	expectError(t, check("former"), "has other mappings, unpromotable_standbys or failover than its config file")
	requireNoError(t, check("reloaded"))
	expectError(t, check("edited"), "add --restore-backup")
	replacement.RestoresBackup = true
	requireNoError(t, check("edited"))
}
