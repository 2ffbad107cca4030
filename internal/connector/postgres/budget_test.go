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
)

func (f *testFleet) countLoggedReads() (total, peak int) {
	total, peak, err := f.server.CountLoggedReads()
	f.requireNoError(err)
	return total, peak
}

func TestBudgetHoldsInTheServersLog(t *testing.T) {
	f := newFleet(t, productsSchema, postgrestest.StatementLogSettings...)
	f.budget = 240
	f.start(priceTable)
	ctx, stopLoad := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stopLoad()
	var lastItem atomic.Int64
	newKey := func() []byte { return fmt.Appendf(nil, "price:{%d}", lastItem.Add(1)) }
	for index := range 40 {
		load.Go(func() {
			for clock.Sleep(ctx, 10*time.Millisecond) == nil {
				if index%2 == 0 {
					f.submit(frontend.Request{Key: newKey()})
				} else {
					// These stand for the reads that a replaced admission server left in the origin.
					f.backend.ReadRows([][]byte{newKey(), newKey(), newKey(), newKey()}, skipReservation)
				}
			}
		})
	}
	waitForReads := func() {
		before, _ := f.countLoggedReads()
		f.waitUntil("more reads", func() bool {
			total, _ := f.countLoggedReads()
			return total >= before+f.budget
		})
	}
	for range 2 {
		waitForReads()
		f.execute("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE backend_type = 'walsender'")
	}
	waitForReads()
	// The query that waits in this backend's socket must not join those of a later second.
	resume := f.pauseProcess("the last logged read", func() int {
		pid, err := f.server.FindReaderProcessID()
		f.requireNoError(err)
		return pid
	})
	time.Sleep(1500 * time.Millisecond)
	f.execute("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE backend_type = 'walsender'")
	time.Sleep(1500 * time.Millisecond)
	resume()
	waitForReads()
	if total, peak := f.countLoggedReads(); peak > f.budget {
		t.Errorf("the server read %d keys in one second, expected at most %d", peak, f.budget)
	} else {
		t.Logf("the server read %d keys, and at most %d in one second", total, peak)
	}
}
