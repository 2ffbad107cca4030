// Package cdctest checks that a connector keeps the contract of package cdc. It runs the
// connector under the real core, log and admission, and changes the database as an application does.
package cdctest

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/origin/cdc"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/status"
)

// Families lists the tables of a Database. Each maps the keys "FAMILY:{ID}", with a decimal ID, to text values, and starts empty.
var Families = []string{"price", "stock"}

// Database is a new database, with the connector under test.
type Database interface {
	// CreateStore creates the origin's data directory.
	CreateStore(fs vfs.FS, directory string) error
	// StartOrigin is called again after each Close, and for each replica.
	StartOrigin(loop *rpc.Loop, options host.Options) (Origin, error)
	// Begin opens a transaction.
	Begin() (Transaction, error)
	// RemoveRows empties a family's table in a way that the stream does not show row by row.
	RemoveRows(family string) error
	// Disconnect ends the origin's connections.
	Disconnect() error
	// PauseStreams keeps the commits from the origin until resume is called. Queries go on.
	PauseStreams() (resume func())
	// DropPosition makes the database forget the changes that the origin has not received. The origin is stopped.
	DropPosition() error
}

// Origin is a running origin.
type Origin interface {
	rpc.Handler
	status.Reporter
	CheckAvailable() error
	GetBackend() *cdc.Backend
	Close() error
}

// Transaction is an application's. No two open ones change the same key.
type Transaction interface {
	// SetRows gives count rows from firstID on the same value, or deletes them if that is empty.
	SetRows(family string, firstID, count int, value string) error
	// RunAndRollBack undoes the changes of run, and keeps the transaction open.
	RunAndRollBack(run func()) error
	Commit() error
	// CommitInvisibly returns once a stream can send the commit. Queries see it only after reveal, and later commits meanwhile.
	CommitInvisibly() (reveal func() error, _ error)
	Abort() error
}

// Check is one rule of the contract.
type Check struct {
	Name string
	run  func(*harness)
}

// Run returns an error if the connector of database, which must be new, breaks the rule.
func (c Check) Run(database Database, logger *slog.Logger) (err error) {
	h := &harness{database: database, logger: logger, disk: vfs.NewMem(), lastRows: map[string]observedRow{}}
	defer h.stopRoles()
	defer func() {
		cause := recover()
		if failed, isFailure := cause.(failure); isFailure {
			err = failed.err
		} else if cause != nil {
			panic(cause)
		}
	}()
	h.startRoles()
	c.run(h)
	return nil
}

// RunChecks runs each of Checks as a subtest, on a database of its own.
func RunChecks(t *testing.T, newDatabase func(*testing.T) Database) {
	for _, check := range Checks {
		t.Run(check.Name, func(t *testing.T) {
			if err := check.Run(newDatabase(t), slog.New(slog.NewTextHandler(t.Output(), nil))); err != nil {
				t.Fatal(err)
			}
		})
	}
}
