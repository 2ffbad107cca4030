package postgres

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/connector/postgres/postgrestest"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/origin"
)

func TestSessionEndsOnlyTheBackendsOfEarlierEpochs(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	own := f.connector.session.Load().label
	f.stopOrigin()
	// The next run has the epoch after own.
	expectedByLabel := map[epochLabel]bool{own: false, {own.logTag, own.epoch + 2}: true, {own.logTag ^ 1<<30, own.epoch + 2}: false, {}: false}
	expectedByProcessID := map[uint32]bool{}
	for _, name := range []string{"lodestar lodestar", "lodestar-writer lodestar", "lodestar-export lodestar"} {
		for label, isSpared := range expectedByLabel {
			conn := f.connect()
			if f.executeOn(conn, "SET application_name = '"+name+"'"); label != (epochLabel{}) {
				f.executeOn(conn, "SELECT "+label.buildLockExpression())
			}
			expectedByProcessID[conn.PID()] = isSpared
		}
	}
	f.startOrigin()
	f.waitUntil("a write succeeds", func() bool {
		return f.backend.ApplyWrites([]origin.Write{{Key: []byte("price:{1}"), Value: []byte("7")}})()[0].Version != 0
	})
	for processID, isSpared := range expectedByProcessID {
		if name := f.execute(fmt.Sprint("SELECT application_name FROM pg_stat_activity WHERE pid = ", processID)); (name != "") != isSpared {
			t.Errorf("backend %d has the name %q, expected isSpared = %t", processID, name, isSpared)
		}
	}
}

// A successor may have claimed its epoch, and ended the earlier backends, just before this connection was opened.
func TestConnectionIsUsedOnlyAfterAConfirmationOfTheEpoch(t *testing.T) {
	f := newFleet(t, productsSchema)
	proxy := f.startProxy()
	f.start(priceTable)
	f.expectValue("price:{1}", "1.00")
	f.stopOrigin()
	const countQuery = "SELECT count(*) > 0 FROM pg_stat_activity WHERE application_name = 'lodestar lodestar'"
	f.waitUntil("the backends have exited", func() bool { return f.execute(countQuery) == "f" })
	proxy.delay.Store(int64(100 * time.Millisecond))
	f.startOrigin()
	f.waitUntil("the origin opens a session", func() bool { return f.execute(countQuery) == "t" })
	resume := f.pauseLoop(f.logLoop)
	proxy.delay.Store(0)
	f.waitUntil("the origin has a session", func() bool { return f.backend.AwaitSession() != nil })
	restoreTimeouts := f.useDefaultTimeouts()
	f.backend.ApplyWrites([]origin.Write{{Key: []byte("price:{1}"), Value: []byte("7")}})()
	if _, err := f.readAtOrigin("price:{2}"); err == nil || f.execute("SELECT price FROM products WHERE id = 1") != "1.00" {
		t.Fatalf("the read's error is %v, expected neither it nor the write to reach the database", err)
	}

	writer := f.connector.session.Load().writer
	previous := writer.conn
	if f.requireNoError(writer.replaceConnection()); writer.conn != previous {
		t.Error("the write connection was replaced, expected that to wait for the log")
	}
	resume()
	restoreTimeouts()
	f.write("price:{1}", "7", frontend.StatusOK)
}

// The reads bypass admission, as do those that a deposed replica has already accepted.
func TestBudgetHoldsAtTheServerThroughTakeovers(t *testing.T) {
	f := newFleet(t, productsSchema, postgrestest.StatementLogSettings...)
	f.budget = 240
	f.useDefaultTimeouts() // They bound the queue of reads.
	first, second := f.startReplicas()
	ctx, stopLoad := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stopLoad()
	var lastItem atomic.Int64
	load.Go(func() {
		for clock.Sleep(ctx, 20*time.Millisecond) == nil {
			for _, r := range []*testReplica{first, second} {
				keys := make([][]byte, 10)
				for index := range keys {
					keys[index] = fmt.Appendf(nil, "price:{%d}", lastItem.Add(1))
				}
				load.Go(func() { r.GetBackend().ReadRows(keys, skipReservation) })
			}
		}
	})
	waitForReads := func() {
		before, _ := f.countLoggedReads()
		f.waitUntil("more reads", func() bool {
			total, _ := f.countLoggedReads()
			return total >= before+2*f.budget
		})
	}
	waitForReads()
	// This stands for a reader of the first replica. Whether a real one would exceed the budget depends on timing.
	reader := f.connect()
	f.executeOn(reader, "SET application_name = 'lodestar lodestar'; SELECT "+first.connector.session.Load().label.buildLockExpression())
	resume := f.pauseLoop(first.env)
	defer resume()
	f.waitUntilActive(second)
	f.waitUntil("the second replica reads", func() bool {
		return second.GetBackend().ReadRows([][]byte{fmt.Appendf(nil, "price:{%d}", lastItem.Add(1))}, skipReservation)[0].Err == nil
	})
	f.expectQueryResult(fmt.Sprint("SELECT count(*) FROM pg_stat_activity WHERE pid = ", reader.PID()), "0")
	waitForReads()
	resume()
	f.waitUntilEligible(first)
	f.waitUntil("the first replica is active", func() bool {
		second.env.Do(func() { second.Promote(getReplicaName(0), func(error) {}) })
		return first.GetBackend().IsActive()
	})
	waitForReads()
	if _, peak := f.countLoggedReads(); peak > f.budget {
		t.Errorf("the server read %d keys in one second, expected at most %d", peak, f.budget)
	}
}
