package postgres

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/cdc"
	"example.com/lodestar/internal/status"
)

// testReplica is one run of an origin replica.
type testReplica struct {
	*Origin
	stop func()
}

func getReplicaName(index int) string { return strings.TrimSuffix(fmt.Sprint("origin-", index), "-0") }

func (f *testFleet) listReplicas() (replicas []origin.ReplicaAddress) {
	for index := range f.replicaCount {
		replicas = append(replicas, origin.ReplicaAddress{Name: getReplicaName(index), Address: newAddress(getReplicaName(index))})
	}
	return replicas
}

func (f *testFleet) listOriginAddresses() []rpc.Address {
	addresses := []rpc.Address{originAddress}
	for index := 1; index < f.replicaCount; index++ {
		addresses = append(addresses, newAddress(getReplicaName(index)))
	}
	return addresses
}

// startReplicas starts a fleet whose first replica is active, and whose second is eligible.
func (f *testFleet) startReplicas() (first, second *testReplica) {
	f.replicaCount = 2
	f.start(priceTable)
	first = &testReplica{f.origin, f.stopOrigin}
	f.expectValue("price:{1}", "1.00")
	f.expectValue("price:{2}", "2.00")
	return first, f.waitUntilEligible(f.startReplica(1))
}

func (f *testFleet) waitUntilEligible(r *testReplica) *testReplica {
	f.Helper()
	f.waitUntil("the replica can take over", func() (isEligible bool) {
		r.env.Do(func() { isEligible = r.CheckNotStandby() != nil && r.CheckAvailable() == nil })
		return isEligible
	})
	return r
}

// waitUntilActive makes r the origin that the fleet's methods use.
func (f *testFleet) waitUntilActive(r *testReplica) {
	f.Helper()
	f.origin, f.backend, f.connector, f.stopOrigin = r.Origin, r.GetBackend(), r.connector, r.stop
	f.waitUntil("the replica has a session", func() bool { return f.backend.AwaitSession() != nil })
}

// pauseLoop holds the turns of a role. Its connections stay open.
func (f *testFleet) pauseLoop(env rpc.Env) (resume func()) {
	paused, resumed := make(chan struct{}), make(chan struct{})
	go env.Do(func() {
		close(paused)
		<-resumed
	})
	<-paused
	resume = sync.OnceFunc(func() { close(resumed) })
	f.Cleanup(resume)
	return resume
}

func (f *testFleet) expectSlots(expected string) {
	f.Helper()
	if slots := f.execute("SELECT string_agg(slot_name, ' ' ORDER BY slot_name) FROM pg_replication_slots WHERE slot_type = 'logical'"); slots != expected {
		f.Fatalf("the slots are %q, expected %q", slots, expected)
	}
}

func (f *testFleet) waitUntilSlotsAreReleased() {
	f.waitUntil("no slot is in use", func() bool { return f.execute("SELECT count(*) FROM pg_replication_slots WHERE active") == "0" })
}

func TestTakeoverKeepsThePreparedConnections(t *testing.T) {
	f := newFleet(t, productsSchema)
	first, second := f.startReplicas()
	const listQuery = "SELECT string_agg(pid::text, ',') FROM pg_stat_activity WHERE application_name = 'lodestar-replica1 lodestar'"
	// The table is described to the stream only now, so the buffer must keep that when it drops this change.
	f.execute("UPDATE products SET price = 30 WHERE id = 3")
	f.expectValue("price:{3}", "30.00")
	time.Sleep(2 * cdc.IdleMarkerInterval)
	processIDs := f.execute(listQuery)
	f.pauseLoop(first.env)
	f.execute("UPDATE products SET price = 10 WHERE id = 1")
	f.waitUntilActive(second)
	f.expectValue("price:{1}", "10.00")
	f.expectCached("price:{2}")
	f.expectCached("price:{3}")
	f.write("price:{4}", "40", frontend.StatusOK)
	f.expectGapCount(0)
	if streamID := f.execute("SELECT active_pid FROM pg_replication_slots WHERE slot_name = 'lodestar_replica_1'"); !slices.Contains(strings.Split(processIDs, ","), streamID) {
		t.Errorf("the stream has process %s, expected one of the prepared %s", streamID, processIDs)
	}
}

func TestLaggingSlotIsDroppedAndCopiedAgain(t *testing.T) {
	f := newFleet(t, productsSchema)
	first, second := f.startReplicas()
	f.expectSlots("lodestar lodestar_replica_1")
	if err := DropSlot(t.Context(), f.config); err == nil {
		t.Fatal("DropSlot = nil, expected an error while the replicas run")
	}
	resume, conn := f.pauseLoop(second.env), f.connect()
	// A replica that lags itself drops no slot.
	f.requireNoError(second.connector.dropLaggingSlots(t.Context(), conn, math.MaxInt64))
	f.expectSlots("lodestar lodestar_replica_1")
	session := f.connector.session.Load()
	f.waitUntil("the paused replica's slot is dropped", func() bool {
		f.requireNoError(first.connector.dropLaggingSlots(t.Context(), conn, session.core.History.GetConfirmedSequence()))
		return f.execute("SELECT count(*) FROM pg_replication_slots WHERE slot_name = 'lodestar_replica_1'") == "0"
	})
	if f.expectSlots("lodestar"); f.connector.session.Load() != session {
		t.Fatal("the active replica has another session, expected it to be undisturbed")
	}

	// The creation of a slot would wait for this transaction.
	f.executeOn(conn, "BEGIN; UPDATE products SET price = 10 WHERE id = 1")
	resume()
	f.waitUntil("the replica streams again", func() bool { return f.execute("SELECT count(*) FROM pg_replication_slots WHERE active") == "2" })
	f.waitUntilEligible(second)
	first.stop()
	f.executeOn(conn, "COMMIT")
	f.waitUntilActive(second)
	f.expectValue("price:{1}", "10.00")
	f.expectCached("price:{2}")
	second.stop()
	f.waitUntilSlotsAreReleased()
	f.requireNoError(DropSlot(t.Context(), f.config))
	f.expectSlots("")
}

func TestSlotReaperWaitsForTheLag(t *testing.T) {
	var reaper slotReaper
	for second, expected := range []cdc.Sequence{0, 0, 0, 100, 101} {
		if threshold := reaper.takeThreshold(time.Unix(int64(second), 0), cdc.Sequence(100+second), 3*time.Second); threshold != expected {
			t.Errorf("the threshold after %d s is %d, expected %d", second, threshold, expected)
		}
	}
}

func TestActiveReplicaWithoutASlotCopiesAnother(t *testing.T) {
	f := newFleet(t, productsSchema)
	first, second := f.startReplicas()
	second.stop()
	first.stop()
	f.waitUntilSlotsAreReleased()
	f.execute("UPDATE products SET price = 10 WHERE id = 1; SELECT pg_drop_replication_slot('lodestar')")
	f.startOrigin()
	f.expectValue("price:{1}", "10.00")
	f.expectCached("price:{2}")
	f.expectGapCount(0)
}

const secondStreamQuery = "SELECT active_pid FROM pg_replication_slots WHERE slot_name = 'lodestar_replica_1'"

// Some releases go on omitting a table that a stream has seen outside the publication.
func TestNewGenerationReplacesThePreparedStream(t *testing.T) {
	f := newFleet(t, productsSchema)
	_, second := f.startReplicas()
	waitForNewStream := func(change func()) {
		var earlierID string
		f.waitUntil("the replica has a stream", func() bool {
			earlierID = f.execute(secondStreamQuery)
			return earlierID != ""
		})
		change()
		for deadline := time.Now().Add(statementTimeout); f.execute(secondStreamQuery) == earlierID; time.Sleep(pollInterval) {
			if time.Now().After(deadline) {
				t.Fatalf("the stream still has process %s, expected a new one", earlierID)
			}
		}
		f.waitUntilEligible(second)
	}
	waitForNewStream(func() {
		f.execute("TRUNCATE products")
		f.expectValue("price:{1}", absent)
	})
	// A generation that starts after the stream needs another, although the gap preceded that stream.
	waitForNewStream(func() { f.execute("ALTER PUBLICATION lodestar DROP TABLE products") })
	waitForNewStream(func() { f.execute("ALTER PUBLICATION lodestar ADD TABLE products") })
}

// The replica sees no state in which the family is readable. The second gap's recovery asks for no new stream, so the first one's must not be forgotten.
func TestTakeoverAfterTwoUnseenGapsHasANewStream(t *testing.T) {
	f := newFleet(t, productsSchema)
	first, second := f.startReplicas()
	earlierID, writer := f.execute(secondStreamQuery), f.connect()
	resume := f.pauseLoop(second.env)
	f.execute("ALTER PUBLICATION lodestar DROP TABLE products")
	f.executeOn(writer, "BEGIN; UPDATE products SET price = 30 WHERE id = 3")
	f.execute("ALTER PUBLICATION lodestar ADD TABLE products")
	f.executeOn(writer, "UPDATE products SET price = 31 WHERE id = 3; COMMIT")
	f.expectValue("price:{3}", "31.00")

	f.executeOn(writer, "BEGIN; UPDATE products SET name = 'first' WHERE id = 1")
	changed := *f.config
	changed.Tables = slices.Clone(changed.Tables)
	changed.Tables[0].ValueColumn = "name"
	f.requireNoError(first.Reload(t.Context(), &changed))
	f.waitForStatus(": transaction ")
	resume()
	f.requireNoError(second.Reload(t.Context(), &changed))
	first.stop()
	f.waitUntilActive(second)
	f.executeOn(writer, "COMMIT")
	f.expectValue("price:{1}", "first")
	f.execute("UPDATE products SET name = 'second' WHERE id = 1")
	f.expectValue("price:{1}", "second") // PostgreSQL 15.4 omits this change from the earlier stream.
	if f.execute(secondStreamQuery) == earlierID {
		t.Errorf("the stream still has process %s, expected a new one", earlierID)
	}
}

func TestSuccessorKnowsTheStandbysAndFollowsAFailover(t *testing.T) {
	f := newFleetAtLeast(t, failoverSlotVersion, productsSchema, "hot_standby_feedback = on")
	f.config.Tables = append(f.config.Tables, priceTable)
	f.setUpDatabase()
	standby, err := f.server.StartStandby()
	f.requireNoError(err)
	t.Cleanup(func() { f.requireNoError(standby.Close()) })
	f.config.URL = formatMultiHostURL(getSocketDirectory(f.server), getSocketDirectory(standby))
	first, second := f.startReplicas()
	f.synchronizeSlots(standby)
	f.waitForStandbysWithoutSlot()

	f.requireNoError(standby.Stop("fast"))
	f.withdrawStandby(formatHostTarget(standby))
	first.stop()
	f.waitUntilActive(second)
	f.expectCached("price:{2}")
	if standbys, err := f.origin.ListStandbys(); err != nil || !slices.ContainsFunc(standbys, func(s status.Standby) bool { return s.State == status.StandbyWithdrawn }) {
		t.Fatalf("the successor's standbys are %v with error %v, expected the withdrawn one", standbys, err)
	}

	f.requireNoError(standby.Resume())
	f.waitUntilPromotable(formatHostTarget(standby))
	// One slot on the new primary serves every replica.
	f.execute("SELECT pg_drop_replication_slot('lodestar')")
	f.waitUntil("the standby has one slot", func() bool {
		return f.executeAt(standby, "SELECT pg_reload_conf(); SELECT count(*) FROM pg_replication_slots") == "1"
	})
	f.requireNoError(f.server.Stop("immediate"))
	f.promoteStandby(standby)
	f.expectValue("price:{1}", "7.00")
	first = f.waitUntilEligible(f.startReplica(0))
	second.stop()
	f.waitUntilActive(first)
	f.expectCached("price:{2}")
}

func TestSetupCountsSlotsAndSendersOfAllReplicas(t *testing.T) {
	f := newFleet(t, "SELECT pg_create_physical_replication_slot('other')", "max_replication_slots = 4", "max_wal_senders = 4")
	f.execute("SELECT pg_create_logical_replication_slot('lodestar_replica_2', 'pgoutput')")
	f.requireNoError(CheckCapacity(t.Context(), f.config, 3))
	for replicaCount, expected := range map[int]string{4: "max_replication_slots is 4, expected at least 5", 5: "max_wal_senders is 4, expected at least 5"} {
		if err := CheckCapacity(t.Context(), f.config, replicaCount); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("CheckCapacity of %d replicas = %v, expected %q", replicaCount, err, expected)
		}
	}
}

func TestPreparedWriterHasTheCurrentSettingsOfItsRole(t *testing.T) {
	f := newFleet(t, productsSchema+`;
		CREATE FUNCTION record_zone() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.name = current_setting('TimeZone'); RETURN NEW; END$$;
		CREATE TRIGGER recording BEFORE UPDATE ON products FOR EACH ROW EXECUTE FUNCTION record_zone()`)
	first, second := f.startReplicas()
	f.waitUntil("the replica has replaced its first write connection", func() bool {
		return f.execute("SELECT count(*) FROM pg_stat_activity WHERE application_name = 'lodestar-replica1 lodestar' AND query ~ 'keepalive'") != "0"
	})
	f.execute("ALTER ROLE postgres SET TimeZone = 'Asia/Tokyo'")
	changedAt := f.execute("SELECT now()")
	f.waitUntil("the replica uses a new connection", func() bool {
		return f.execute("SELECT count(*) FROM pg_stat_activity WHERE application_name = 'lodestar-replica1 lodestar' AND query ~ 'keepalive' AND backend_start > '"+changedAt+"'") != "0"
	})
	first.stop()
	f.waitUntilActive(second)
	f.write("price:{1}", "7", frontend.StatusOK)
	if zone := f.execute("SELECT name FROM products WHERE id = 1"); zone != "Asia/Tokyo" {
		t.Errorf("the write ran with the time zone %q, expected that of its role", zone)
	}
}
