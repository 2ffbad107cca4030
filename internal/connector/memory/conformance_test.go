package memory

import (
	"fmt"
	"math/rand/v2"
	"path"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/origin/cdc"
	"example.com/lodestar/internal/origin/cdc/cdctest"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/origin/rowstore"
	"example.com/lodestar/internal/task"
	"example.com/lodestar/internal/verify/testsize"
)

func TestConformance(t *testing.T) {
	t.Parallel()
	cdctest.RunChecks(t, func(t *testing.T) cdctest.Database {
		// Each check waits at least a second for its first permits.
		if name := path.Base(t.Name()); name != "WritesApplyInOrder" && name != "StreamResumesWithoutAGap" {
			testsize.SkipIfShort(t)
		}
		t.Parallel()
		return newTestDatabase(func(c *Connector) cdc.Connector { return c })
	})
}

// testDatabase implements cdctest.Database.
type testDatabase struct {
	database      *Database
	wrapConnector func(*Connector) cdc.Connector
}

func newTestDatabase(wrapConnector func(*Connector) cdc.Connector) testDatabase {
	database := NewDatabase(append([]string{cdctest.ChildFamily}, cdctest.Families...)...)
	database.AddList(cdctest.ListFamily, List{Table: cdctest.ChildFamily, MaxRowCount: cdctest.MaxListRows, GetKey: func(childKey string) string {
		id, _ := strconv.Atoi(strings.Trim(strings.TrimPrefix(childKey, cdctest.ChildFamily), ":{}"))
		return fmt.Sprintf("%s:{%d}", cdctest.ListFamily, id/cdctest.IDsPerList)
	}})
	return testDatabase{database, wrapConnector}
}

func (d testDatabase) PauseStreams() func() { return d.database.PauseStreams() }

func (testDatabase) CreateStore(fs vfs.FS, directory string) error { return Create(fs, directory) }

func (d testDatabase) StartOrigin(loop *rpc.Loop, options host.Options) (cdctest.Origin, error) {
	store, err := rowstore.Open(options.FS, options.Directory, StoreKind, options.GetStoreOptions())
	if err != nil {
		return nil, err
	}
	connector := NewConnector(d.database, Options{Scheduler: task.System{}, ReadClock: clock.Now, GetLatency: func() time.Duration { return rand.N(time.Millisecond) }})
	return cdc.Start(loop.GetContext(), loop, store, cdc.Options{Options: options, Scheduler: task.System{}, Connector: d.wrapConnector(connector), DatabaseName: "the database"})
}

func (d testDatabase) Begin() (cdctest.Transaction, error) {
	return testTransaction{d.database.Begin()}, nil
}

func (d testDatabase) RemoveRows(family string) error { return d.database.Truncate(family) }

func (d testDatabase) Disconnect() error {
	d.database.Disconnect()
	return nil
}

func (d testDatabase) DropPosition() error {
	d.database.DropLog()
	return nil
}

// testTransaction implements cdctest.Transaction.
type testTransaction struct{ transaction *Transaction }

func (t testTransaction) SetRows(family string, firstID, count int, value string) (err error) {
	for id := firstID; id < firstID+count && err == nil; id++ {
		err = t.transaction.Set(fmt.Sprintf("%s:{%d}", family, id), append([]byte(nil), value...))
	}
	t.transaction.Flush()
	return err
}

func (t testTransaction) RunAndRollBack(run func()) error {
	defer t.transaction.BeginSubtransaction()()
	run()
	return nil
}

func (t testTransaction) Commit() error {
	time.Sleep(time.Millisecond) // Reads then overlap a series of commits.
	t.transaction.Commit()
	return nil
}

func (t testTransaction) CommitInvisibly() (func() error, error) {
	reveal := t.transaction.CommitInvisibly()
	return func() error {
		reveal()
		return nil
	}, nil
}

func (t testTransaction) Abort() error {
	t.transaction.Abort()
	return nil
}
