package postgres

import (
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pglogrepl"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/origin/cdc"
)

// waitUntilCursorAdvances returns once the stream has had the time for a status update with a cursor after the current end of the WAL.
func (f *testFleet) waitUntilCursorAdvances() {
	for range 3 {
		end, err := pglogrepl.ParseLSN(f.execute("SELECT pg_current_wal_flush_lsn()"))
		f.requireNoError(err)
		f.waitUntil("the origin has saved a later marker", func() bool {
			s := f.connector.session.Load()
			return s != nil && pglogrepl.LSN(s.core.History.GetConfirmedSequence()) > end
		})
		time.Sleep(feedbackInterval)
	}
}

func (f *testFleet) waitUntilSlotAdvances() {
	end := f.execute("SELECT pg_current_wal_flush_lsn()")
	f.waitUntil("the slot has advanced", func() bool {
		return f.execute("SELECT confirmed_flush_lsn > '"+end+"' FROM pg_replication_slots WHERE slot_name = 'lodestar'") == "t"
	})
}

// The stream has no change of that commit, so the origin's cursor passes it.
func TestStreamReleasesNoCommitThatWaitsForAStandby(t *testing.T) {
	t.Parallel()
	for _, names := range []string{"*", "ANY 1 (*)", `"lodestar lodestar"`} {
		t.Run(names, func(t *testing.T) {
			f := newFleet(t, productsSchema+"; CREATE TABLE orders (id int)")
			f.config.Failover = config.FailoverFenced
			f.start(priceTable).expectValue("price:{1}", "1.00")
			f.requireMissingStandby()
			conn := f.connect()
			result := conn.Exec(t.Context(), "INSERT INTO orders VALUES (1)")
			isWaiting := func() bool {
				return f.execute(fmt.Sprint("SELECT wait_event FROM pg_stat_activity WHERE pid = ", conn.PID())) == "SyncRep"
			}
			f.waitUntil("the commit waits", isWaiting)
			f.alterSystem("synchronous_standby_names = '" + names + "'")
			f.waitUntilCursorAdvances()
			f.expectValue("price:{2}", "2.00")
			if !isWaiting() {
				t.Fatal("the commit has returned, expected it to wait for a standby")
			}
			f.alterSystem("synchronous_standby_names = ''")
			f.requireNoError(result.Close())
			f.waitUntilSlotAdvances()
		})
	}
}

// The stream connects first, so PostgreSQL would prefer it to the standby, and no commit would return.
func TestStreamDisplacesNoSynchronousStandby(t *testing.T) {
	f := newFleet(t, productsSchema)
	f.config.Failover = config.FailoverFenced
	f.start(priceTable).expectValue("price:{1}", "1.00")
	f.waitUntilSlotAdvances()
	f.startStandby()
	f.alterSystem("synchronous_standby_names = '*'")
	f.waitUntil("the standby is synchronous", func() bool {
		return f.execute("SELECT application_name FROM pg_stat_replication WHERE sync_state = 'sync'") == defaultStandbyName
	})
	f.requireNoError(CheckReady(t.Context(), f.config))
	f.write("price:{1}", "2", frontend.StatusOK)
	f.waitUntilSlotAdvances()
}

func TestHorizonPassesOnlyEndedTransactions(t *testing.T) {
	var horizon commitHorizon
	for index, step := range []struct {
		xmin                   transactionID
		hasSynchronousStandbys bool
		expected               pglogrepl.LSN
	}{{10, true, 0}, {11, true, 0}, {12, true, 100}, {12, true, 100}, {12, true, 100}, {14, true, 300}, {14, false, 700}, {14, true, 700}} {
		marker := &observation{snapshot: transactionSnapshot{xmin: step.xmin}, markerLSN: pglogrepl.LSN(100 * (index + 1))}
		horizon.recordMarker(marker, transactionID(10+index), step.hasSynchronousStandbys, time.Unix(int64(index), 0))
		if reached := horizon.getReached().lsn; reached != step.expected {
			t.Fatalf("the horizon after marker %d is %d, expected %d", index, reached, step.expected)
		}
	}
}

// A transaction holds the horizon at second 100 until second 200.
func TestOpenTransactionMakesNoReplicaLag(t *testing.T) {
	var reaper slotReaper
	for second := int64(5); second <= 205; second += 5 {
		horizonSecond, maxExpected := second, cdc.Sequence(max(second-35, 0))
		if second > 100 && second < 200 {
			horizonSecond = 100
		}
		if second > 100 && second <= 200 {
			maxExpected = 70
		}
		threshold := reaper.takeHorizonThreshold(time.Unix(second, 0), cdc.Sequence(second), horizonSample{takenAt: time.Unix(horizonSecond, 0)})
		if threshold > maxExpected || second == 205 && threshold != maxExpected {
			t.Fatalf("the threshold at second %d is %d, expected at most %d, and that at the end", second, threshold, maxExpected)
		}
	}
}
