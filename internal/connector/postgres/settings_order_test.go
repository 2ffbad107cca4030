package postgres

import (
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/verify/knownissue"
)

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
	f.expectValue("price:{1}", "1")
}

func TestEditFollowsEveryKnownRevisionWithASlowClock(t *testing.T) {
	s := &settingsStore{logger: slog.Default(), getWallTime: func() time.Time { return time.UnixMicro(1) }}
	for _, revisions := range [][2]int64{{7, 9}, {9, 7}} {
		s.local, s.stored.Revision = reloadableSettings{Revision: revisions[0], Tables: []config.PostgresTable{priceTable}}, revisions[1]
		if revision := s.buildLocal(&config.Postgres{Tables: []config.PostgresTable{offerTable}}, false).Revision; revision != 10 {
			t.Errorf("the revision after %v is %d, expected 10", revisions, revision)
		}
	}
}

// Only the first replica ever read the edit, so the second one's restart reads no change.
func TestRevertOnAStandbyReachesTheActiveReplica(t *testing.T) {
	f := newFleet(t, productsSchema)
	first, second := f.startReplicas()
	f.requireNoError(first.Reload(t.Context(), f.buildNameConfig()))
	first.stop()
	f.waitUntilActive(second)
	f.waitUntilEligible(f.startReplica(0)) // It reads the original file.
	var symptom error
	if column := second.connector.mappings.Load().families[0].ValueColumn; column != priceTable.ValueColumn {
		symptom = fmt.Errorf("the value column is %s, expected %s", column, priceTable.ValueColumn)
	}
	knownissue.ExpectFailure(t, symptom)
}

// The second replica's file has missed the later edit, but its start gives the earlier one a later revision.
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
	var symptom error
	if column := second.connector.mappings.Load().families[0].ValueColumn; column == "name" {
		symptom = errors.New("the value column is name, expected id")
	} else if column != "id" {
		t.Fatalf("the value column is %s, expected that of an edit", column)
	}
	knownissue.ExpectFailure(t, symptom)
}

// takeOver calls stopActive, and expects the session of successor to have a standby monitor unless isFenced is set.
func (f *testFleet) takeOver(stopActive func(), successor *testReplica, isFenced bool) {
	f.Helper()
	stopActive()
	f.waitUntilActive(successor)
	f.expectFenced(isFenced)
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
	f.takeOver(f.stopOrigin, second, false)

	f.requireNoError(second.Reload(t.Context(), f.config))
	f.expectFenced(true)
}

func TestRollingRestartChangesTheFailoverSetting(t *testing.T) {
	f := newFleet(t, productsSchema)
	first, second := f.startReplicas()
	f.config.Failover = config.FailoverFenced
	second = f.restartReplica(second, 1)
	f.takeOver(first.stop, second, true)

	// The second replica still has the former file when it takes over again.
	first = f.waitUntilEligible(f.startReplica(0))
	f.config.Failover = config.FailoverStandbyAck
	first = f.restartReplica(first, 0)
	f.takeOver(second.stop, first, false)
	f.config.Failover = config.FailoverFenced
	second = f.waitUntilEligible(f.startReplica(1))
	f.waitUntilSettingsAreReplicated(first, second)
	f.takeOver(first.stop, second, false)
}

func TestReplicaThatAsksForStandbysWaitsForThem(t *testing.T) {
	f := newFleet(t, productsSchema)
	f.replicaCount, f.config.Failover = 2, config.FailoverFenced
	f.start(priceTable).expectFenced(true)
	f.config.Failover = config.FailoverStandbyAck
	f.takeOver(f.stopOrigin, f.waitUntilEligible(f.startReplica(1)), false)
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
	f.takeOver(f.stopOrigin, third, false)
}
