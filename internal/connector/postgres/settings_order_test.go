package postgres

import (
	"testing"
	"time"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/origin/rowstore"
)

func (f *testFleet) getValueColumn() string {
	return f.connector.mappings.Load().families[0].ValueColumn
}

// expectColumn checks the active replica's mapping, once the status of each of pendingReplicas reports another one.
func (f *testFleet) expectColumn(expected string, pendingReplicas ...*testReplica) {
	f.Helper()
	for _, r := range pendingReplicas {
		f.waitUntil("the replica has a pending edit", func() (hasPendingEdit bool) {
			r.env.Do(func() { hasPendingEdit = r.GetStatus(false).Origin.HasPendingEdit })
			return hasPendingEdit
		})
	}
	if column := f.getValueColumn(); column != expected {
		f.Fatalf("the value column is %s, expected %s", column, expected)
	}
}

// waitUntilEditApplies returns once the active replica serves the mappings of its own file.
func (f *testFleet) waitUntilEditApplies() {
	f.Helper()
	f.waitUntil("the edit is in force", func() bool { return f.connector.GetPendingEdit() == 0 })
	f.requireNoError(f.awaitProgress())
}

func TestRollingRestartAppliesTheLaterOfTwoEdits(t *testing.T) {
	f := newFleet(t, productsSchema)
	first, second := f.startReplicas()
	f.waitUntilSettingsAreReplicated(first, second)
	f.requireNoError(second.Reload(t.Context(), f.buildNameConfig()))
	if column := f.restartWithEditActiveFirst(first, second); column != "id" {
		t.Fatalf("the value column is %s, expected id", column)
	}
	f.expectValue("price:{1}", "1")
}

// Until the first replica has the edit too, the second one cannot tell it from an edit that the reload has replaced.
func TestRestartWithAnEditBeforeThePreviousChangeHasArrived(t *testing.T) {
	f := newFleet(t, productsSchema)
	first, second := f.startReplicas()
	f.waitUntilSettingsAreReplicated(first, second)
	second.stop()
	f.config = f.buildNameConfig()
	f.requireNoError(first.Reload(t.Context(), f.config))
	f.config = f.buildNameConfig()
	f.config.Tables[0].ValueColumn = "id"
	second = f.waitUntilEligible(f.startReplica(1))
	first.stop()
	f.waitUntilActive(second)
	f.expectColumn("name", second)
	f.waitUntilEligible(f.startReplica(0))
	f.waitUntilEditApplies()
	f.expectColumn("id")
	f.expectValue("price:{1}", "1")
}

// Only the first replica ever read the edit, so the second one's file has never changed.
func TestRevertOnAStandbyReachesTheActiveReplica(t *testing.T) {
	f := newFleet(t, productsSchema)
	first, second := f.startReplicas()
	f.requireNoError(first.Reload(t.Context(), f.buildNameConfig()))
	first.stop()
	f.waitUntilActive(second)
	f.waitUntilEligible(f.startReplica(0)) // It reads the original file.
	f.waitUntilEditApplies()
	f.expectColumn(priceTable.ValueColumn)
}

// The second replica's file has missed the later edit.
func TestReplicaThatReadsAnEarlierEditLateKeepsTheLaterOne(t *testing.T) {
	f := newFleet(t, productsSchema)
	first, second := f.startReplicas()
	f.waitUntilSettingsAreReplicated(first, second)
	second.stop()
	earlier, later := f.buildNameConfig(), f.buildNameConfig()
	later.Tables[0].ValueColumn = "id"
	f.requireNoError(first.Reload(t.Context(), earlier))
	f.requireNoError(first.Reload(t.Context(), later))
	f.config = earlier
	second = f.waitUntilEligible(f.startReplica(1))
	f.waitUntilSettingsAreReplicated(first, second)
	first.stop()
	f.waitUntilActive(second)
	f.expectColumn("id", second)
}

// The replica that is down has the only file with the reload's settings.
func TestEditNeedsEveryReplica(t *testing.T) {
	f := newFleet(t, productsSchema)
	f.replicaCount = 3
	f.start(priceTable).expectValue("price:{1}", "1.00")
	first := &testReplica{f.origin, f.stopOrigin}
	second, third := f.waitUntilEligible(f.startReplica(1)), f.waitUntilEligible(f.startReplica(2))
	f.requireNoError(first.Reload(t.Context(), f.buildNameConfig()))
	third.stop()
	first.stop()
	f.waitUntilActive(second)
	third = f.waitUntilEligible(f.startReplica(2))
	f.expectColumn("name", second, third)
	f.waitUntilEligible(f.startReplica(0))
	f.waitUntilEditApplies()
	f.expectColumn(priceTable.ValueColumn)
}

// The log's leader can repeat a replica's report after that has reloaded the settings in force, and died.
func TestReportFromBeforeAReloadAppliesNoEdit(t *testing.T) {
	f := newFleet(t, productsSchema)
	first, second := f.startReplicas()
	f.waitUntilSettingsAreReplicated(first, second)
	f.requireNoError(second.Reload(t.Context(), f.buildNameConfig()))
	reported := second.connector.GetPendingEdit()
	f.requireNoError(first.Reload(t.Context(), f.config))
	first.stop()
	f.waitUntilActive(second)
	f.requireNoError(second.connector.ApplyEdit(reported))
	f.expectColumn(priceTable.ValueColumn, second)
}

func TestCreateLogPutsItsConfigFileInForce(t *testing.T) {
	f := newFleet(t, productsSchema)
	f.start(priceTable).stopOrigin()
	backup := f.createOtherDirectory(true)
	f.requireNoError(rowstore.AccessStore(backup, "/origin", 0, func(store *rowstore.Store) error {
		return store.SaveBackendConfig(copyReloadableSettings(f.buildNameConfig()).encode())
	}))
	f.requireNoError(f.provisionNewLog(backup, true))
	f.requireNoError(rowstore.ReadStore(backup, "/origin", 0, func(store *rowstore.Store) error {
		conflict, err := Provisioner{f.config}.DescribeConfigConflict(store)
		if conflict != "" {
			t.Errorf("the conflict is %q, expected none", conflict)
		}
		return err
	}))
}

// A standby of the previous release applies its file if that has a higher revision, which is a Unix time in microseconds.
func TestRevisionExceedsEveryTimeOfThePreviousRelease(t *testing.T) {
	f := newFleet(t, productsSchema)
	first, _ := f.startReplicas()
	f.requireNoError(first.Reload(t.Context(), f.buildNameConfig()))
	loaded := &settingsStore{store: first.connector.store}
	if f.requireNoError(loaded.loadStored()); time.UnixMicro(loaded.stored.Revision).Year() < 9999 {
		t.Errorf("the revision is %d, expected one above every Unix time in microseconds", loaded.stored.Revision)
	}
}

// takeOver calls stopActive, and expects the session of successor to have a standby monitor.
func (f *testFleet) takeOver(stopActive func(), successor *testReplica) {
	f.Helper()
	stopActive()
	f.waitUntilActive(successor)
	f.expectFenced(false)
}

func (f *testFleet) expectFenced(expected bool) {
	f.Helper()
	var s *session
	f.waitUntil("the origin has a session", func() bool {
		s, _ = f.backend.AwaitSession().(*session)
		return s != nil
	})
	if isFenced := s.standbys == nil; isFenced != expected {
		f.Fatalf("the session's isFenced is %t, expected %t", isFenced, expected)
	}
	f.expectValue("price:{1}", "1.00")
}

func TestTakeoverKeepsTheFailoverSettingInForce(t *testing.T) {
	f := newFleet(t, productsSchema)
	f.replicaCount = 2
	f.start(priceTable).expectFenced(false)
	f.config.Failover = config.FailoverFenced
	second := f.waitUntilEligible(f.startReplica(1))
	f.takeOver(f.stopOrigin, second)

	f.requireNoError(second.Reload(t.Context(), f.config))
	f.expectFenced(true)
}

func TestRollingRestartChangesTheFailoverSetting(t *testing.T) {
	f := newFleet(t, productsSchema)
	first, second := f.startReplicas()
	f.config.Failover = config.FailoverFenced
	second = f.restartReplica(second, 1)
	f.takeOver(first.stop, second)
	first = f.waitUntilEligible(f.startReplica(0))
	f.waitUntil("the session is fenced", func() bool {
		s, _ := f.backend.AwaitSession().(*session)
		return s != nil && s.standbys == nil
	})
	f.expectFenced(true)

	f.config.Failover = config.FailoverStandbyAck
	first = f.restartReplica(first, 0)
	f.takeOver(second.stop, first)
	second = f.waitUntilEligible(f.startReplica(1))

	// The second replica has the former file when it takes over again.
	second.stop()
	f.config.Failover = config.FailoverFenced
	second = f.waitUntilEligible(f.startReplica(1))
	f.waitUntilSettingsAreReplicated(first, second)
	f.takeOver(first.stop, second)
}

func TestReplicaThatAsksForStandbysWaitsForThem(t *testing.T) {
	f := newFleet(t, productsSchema)
	f.replicaCount, f.config.Failover = 2, config.FailoverFenced
	f.start(priceTable).expectFenced(true)
	f.config.Failover = config.FailoverStandbyAck
	f.takeOver(f.stopOrigin, f.waitUntilEligible(f.startReplica(1)))
}

func TestSessionPreparedUnderFencedWaitsForStandbys(t *testing.T) {
	f := newFleet(t, productsSchema)
	f.replicaCount, f.config.Failover = 3, config.FailoverFenced
	f.start(priceTable).expectFenced(true)
	third := f.waitUntilEligible(f.startReplica(2))
	// This is what the store has once another replica has applied an edit.
	f.config.Failover = config.FailoverStandbyAck
	f.requireNoError(f.connector.settings.replaceLocal(f.config, func() bool { return true }))
	f.requireNoError(f.backend.AwaitMetadata(t.Context()))
	f.takeOver(f.stopOrigin, third)
}
