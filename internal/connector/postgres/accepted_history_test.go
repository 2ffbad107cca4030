package postgres

import (
	"errors"
	"strings"
	"testing"

	"example.com/lodestar/internal/origin/rowstore"
)

// restartOnNextTimeline leaves a promoted server that has the slot, and has replayed no commit since its start.
func (f *testFleet) restartOnNextTimeline() {
	f.requireNoError(errors.Join(f.server.Stop("fast"), f.server.Run("touch", "data/standby.signal"), f.server.Resume()))
	f.execute("SELECT pg_promote()")
}

// runCreateLog changes the stopped origin's directory as that command does.
func (f *testFleet) runCreateLog() {
	serverProbe, err := ProbeServers(f.Context(), f.config)
	f.requireNoError(err)
	f.requireNoError(errors.Join(serverProbe.LoadAnchor(f.disk, "/origin", 0), rowstore.Renumber(f.disk, "/origin", 0, 0), SaveServerProbe(f.disk, "/origin", 0, serverProbe)))
}

func (f *testFleet) invalidateSlot() {
	f.alterSystem("max_slot_wal_keep_size = '1MB'")
	f.waitUntil("the slot is lost", func() bool {
		return f.execute("SELECT pg_switch_wal(); CHECKPOINT; SELECT wal_status FROM pg_replication_slots") == "lost"
	})
	f.alterSystem("max_slot_wal_keep_size = -1")
}

func (f *testFleet) advanceSlot() {
	f.waitUntil("the slot is inactive", func() bool { return f.execute("SELECT active FROM pg_replication_slots") == "f" })
	f.execute("SELECT pg_replication_slot_advance('lodestar', pg_current_wal_flush_lsn())")
}

func (f *testFleet) moveDataDirectory() {
	f.requireNoError(f.server.Stop("fast"))
	moved, err := f.server.StartCopy()
	f.requireNoError(err)
	f.Cleanup(func() { _ = moved.Close() })
	f.server = moved
}

// recoverFromArchive replaces the server by a base backup, which has no slot, and replays the stopped server's WAL files on it.
func (f *testFleet) recoverFromArchive() {
	backup, err := f.server.TakeBackup()
	f.requireNoError(err)
	defer backup.Close()
	f.execute("UPDATE products SET price = 3 WHERE id = 2")
	f.requireNoError(errors.Join(f.server.Stop("immediate"), backup.Run("touch", "data/recovery.signal")))
	recovered, err := backup.StartCopy("restore_command = 'cp " + f.server.GetDataDirectory() + "/pg_wal/%f %p'")
	f.requireNoError(err)
	f.Cleanup(func() { _ = recovered.Close() })
	f.server = recovered
	f.waitUntil("the recovery has ended", func() bool { return f.execute("SELECT pg_is_in_recovery()") == "f" })
}

// failOver replaces the server by a standby without the slot. If isRestarted, that has replayed no commit since its start.
func (f *testFleet) failOver(isRestarted bool) {
	standby, err := f.server.StartStandby()
	f.requireNoError(err)
	f.Cleanup(func() { _ = standby.Close() })
	price := f.execute("UPDATE products SET price = price + 1 WHERE id = 2 RETURNING price")
	f.waitUntil("the standby has the update", func() bool { return f.executeAt(standby, "SELECT price FROM products WHERE id = 2") == price })
	f.requireNoError(f.server.Stop("immediate"))
	f.server = standby
	if f.execute("SELECT pg_promote()"); isRestarted {
		f.requireNoError(errors.Join(standby.Stop("fast"), standby.Resume()))
	}
}

// The cases are those of the table under "Restores" in docs/connectors/postgres-failover.md.
// The origin is stopped during the events of a case, and follows the server before the next case.
func TestDocumentedContinuationNeedsNoConfirmation(t *testing.T) {
	t.Parallel()
	events := map[string]func(*testFleet){
		"drop-slot": (*testFleet).dropSlot, "invalidate-slot": (*testFleet).invalidateSlot, "advance-slot": (*testFleet).advanceSlot,
		"create-log": (*testFleet).runCreateLog, "upgrade": (*testFleet).stopOriginWithoutLineage, "move": (*testFleet).moveDataDirectory,
		"promote-with-slot": (*testFleet).restartOnNextTimeline, "recover-archive": (*testFleet).recoverFromArchive,
		"replace-disk":        func(f *testFleet) { f.replaceOriginDisk(f.server) },
		"restart":             func(f *testFleet) { f.requireNoError(errors.Join(f.server.Stop("fast"), f.server.Resume())) },
		"crash":               func(f *testFleet) { f.requireNoError(errors.Join(f.server.Stop("immediate"), f.server.Resume())) },
		"fail-over":           func(f *testFleet) { f.failOver(false) },
		"fail-over-restarted": func(f *testFleet) { f.failOver(true) },
		"confirm": func(f *testFleet) {
			f.startOrigin()
			f.confirmHistory(f.server)
			f.stopOrigin()
		},
	}
	for condition, cases := range map[string][]string{
		"same run":                            {"invalidate-slot", "invalidate-slot", "advance-slot", "drop-slot", "create-log", "create-log create-log", "drop-slot create-log", "create-log drop-slot", "replace-disk"},
		"repeated transaction, then same run": {"restart", "drop-slot", "crash", "move", "create-log", "promote-with-slot", "restart create-log", "upgrade crash"},
		"later timeline":                      {"fail-over-restarted", "drop-slot crash recover-archive", "fail-over create-log"},
		"later timeline and commit":           {"upgrade", "fail-over", "create-log recover-archive", "drop-slot restart confirm", "fail-over", "replace-disk fail-over"},
	} {
		t.Run(condition, func(t *testing.T) {
			f := startFleet(t, productsSchema, priceTable)
			f.expectValue("price:{1}", "1.00")
			for _, sequence := range cases {
				f.stopOrigin()
				expected := f.execute("UPDATE products SET price = price + 1 WHERE id = 1 RETURNING price")
				for name := range strings.FieldsSeq(sequence) {
					events[name](f)
					f.config.URL = f.server.GetURL()
				}
				f.startOrigin()
				f.waitUntil("the origin is available after "+sequence, func() bool {
					err := f.backend.CheckAvailable()
					if errors.Is(err, errSuperseded) {
						t.Fatalf("after %q, CheckAvailable = %v, expected no request for a confirmation", sequence, err)
					}
					return err == nil
				})
				f.expectValue("price:{1}", expected)
			}
		})
	}
}
