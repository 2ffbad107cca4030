package postgres

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestar/internal/connector/postgres/postgrestest"
	"example.com/lodestar/internal/status"
)

func (f *testFleet) waitForStandbysWithoutSlot(expected ...string) {
	f.Helper()
	f.waitUntil("the status lists the standbys without a slot", func() bool {
		var process status.Process
		f.origin.env.Do(func() { process = f.origin.GetStatus(false) })
		return f.connector.session.Load() != nil && slices.Equal(process.Origin.StandbysWithoutSlot, expected)
	})
}

func (f *testFleet) synchronizeSlots(standby *postgrestest.Server) {
	f.execute("SELECT pg_create_physical_replication_slot('standby', true)")
	f.executeAt(standby, "ALTER SYSTEM SET primary_conninfo = '"+f.server.GetURL()+"'")
	f.executeAt(standby, "ALTER SYSTEM SET primary_slot_name = standby")
	f.executeAt(standby, "ALTER SYSTEM SET sync_replication_slots = on")
	f.executeAt(standby, "SELECT pg_reload_conf()")
	f.waitUntil("the standby has every slot", func() bool {
		count := f.execute("SELECT pg_log_standby_snapshot(), pg_sleep(0.1); SELECT count(*) FROM pg_replication_slots WHERE slot_type = 'logical'")
		return f.executeAt(standby, "SELECT count(*) FROM pg_replication_slots WHERE synced AND NOT temporary") == count
	})
}

// startFleetWithDetachedStandby returns an asynchronous standby that has a copy of the slot, and receives no further WAL.
func startFleetWithDetachedStandby(t *testing.T) (*testFleet, *postgrestest.Server) {
	f := newFleetAtLeast(t, failoverSlotVersion, productsSchema, "hot_standby_feedback = on").start(priceTable)
	f.expectValue("price:{2}", "2.00")
	standby := f.startListedStandby()
	f.waitForStandbysWithoutSlot(formatHostTarget(standby))
	f.synchronizeSlots(standby)
	f.waitForStandbysWithoutSlot()
	f.expectValue("price:{1}", "1.00")

	f.executeAt(standby, "ALTER SYSTEM SET primary_conninfo = ''")
	f.executeAt(standby, "SELECT pg_reload_conf()")
	f.waitUntil("the standby is detached", func() bool { return f.executeAt(standby, "SELECT count(*) FROM pg_stat_wal_receiver") == "0" })
	return f, standby
}

// The standby lacks the primary's last commit and markers.
func TestCrashOfThePrimaryKeepsTheCacheWithASynchronizedSlot(t *testing.T) {
	f, standby := startFleetWithDetachedStandby(t)
	f.execute("UPDATE products SET price = 99 WHERE id = 2")
	time.Sleep(time.Second) // The origin would have saved that commit.
	f.requireNoError(f.server.Stop("immediate"))
	f.promoteStandby(standby)
	f.expectValue("price:{1}", "7.00")
	f.expectCached("price:{2}")
	f.expectGapCount(0)
}

func TestRestartOfTheOriginBeforeAPromotionKeepsTheCache(t *testing.T) {
	f, standby := startFleetWithDetachedStandby(t)
	f.stopOrigin()
	f.execute("UPDATE products SET price = 99 WHERE id = 2")
	f.startOrigin()
	f.waitForStatus(errMissingStandby.Error())
	f.requireNoError(f.server.Stop("immediate"))
	f.promoteStandby(standby)
	f.expectValue("price:{1}", "7.00")
	f.expectCached("price:{2}")
	f.expectGapCount(0)
}
