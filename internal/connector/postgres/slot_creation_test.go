package postgres

import (
	"errors"
	"testing"

	"example.com/lodestar/internal/config"
)

// The open transaction outlasts the test, so the creation never ends by itself.
func TestFailoverDuringTheCreationOfTheSlotIsFollowed(t *testing.T) {
	t.Parallel()
	for name, hasMovingAddress := range map[string]bool{"successor in url": false, "hung server behind a moving address": true} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, productsSchema+"; CREATE TABLE orders (id int)")
			f.config.Failover = config.FailoverFenced
			proxy := f.startProxy()
			standby := f.start(priceTable).startStandby()
			f.expectValue("price:{1}", "1.00")
			if f.stopOrigin(); !hasMovingAddress {
				f.config.URL = formatMultiHostURL(getSocketDirectory(standby), getSocketDirectory(f.server))
			}
			f.dropSlot()
			f.executeOn(f.connect(), "BEGIN; INSERT INTO orders VALUES (1)")
			f.startOrigin()
			f.waitUntilSlotCreationWaits()
			if hasMovingAddress {
				defer f.pausePostmaster(f.server)()
				f.waitUntil("the session has ended", func() bool { return !errors.Is(f.backend.GetSessionFailure(), errRecovering) })
			}
			f.promoteStandby(standby)
			proxy.target.Store(standby)
			f.expectValue("price:{1}", "7.00")
		})
	}
}

// No marker ever counts on the second server.
func TestSecondFailoverDuringTheCreationOfTheSlotNeedsNoWithdrawal(t *testing.T) {
	f := newFleet(t, productsSchema+"; CREATE TABLE orders (id int)", "wal_keep_size = 256MB").start(priceTable)
	second, third := f.startStandby("cluster_name = second"), f.startStandby("cluster_name = third")
	f.listServers(f.server, second, third)
	f.stopOrigin()
	f.requireNoError(f.server.Stop("fast"))
	f.server = second
	f.execute("SELECT pg_promote()")
	f.executeOn(f.connect(), "BEGIN; INSERT INTO orders VALUES (1)")
	f.startOrigin()
	f.waitUntilSlotCreationWaits()
	f.attachStandby(third, second, "third")
	f.execute("UPDATE products SET price = 5 WHERE id = 2")
	f.waitUntil("the third server has the update", func() bool { return f.executeAt(third, "SELECT price FROM products WHERE id = 2") == "5.00" })
	defer f.pausePostmaster(second)()
	f.promoteStandby(third)
	f.expectValue("price:{1}", "7.00")
}

func (f *testFleet) waitUntilSlotCreationWaits() {
	f.waitUntil("the creation waits", func() bool {
		return f.execute("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'transactionid' AND query LIKE '%pg_create_logical%'") == "1"
	})
}
