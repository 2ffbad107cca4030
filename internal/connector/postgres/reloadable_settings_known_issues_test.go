package postgres

import (
	"errors"
	"fmt"
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/verify/knownissue"
)

func TestRollingRestartAppliesTheLaterOfTwoEdits(t *testing.T) {
	f := newFleet(t, productsSchema)
	first, second := f.startReplicas()
	f.waitUntilSettingsAreReplicated(first, second)
	f.requireNoError(second.Reload(t.Context(), f.buildNameConfig()))
	var symptom error
	if column := f.restartWithEditActiveFirst(first, second); column != "id" {
		symptom = fmt.Errorf("the value column is %s, expected id", column)
	}
	knownissue.ExpectFailure(t, symptom)
}

func TestTakeoverKeepsTheFailoverSettingInForce(t *testing.T) {
	f := newFleet(t, productsSchema)
	f.replicaCount = 2
	f.start(priceTable)
	f.expectValue("price:{1}", "1.00")
	if f.connector.config.IsFenced() {
		t.Fatal("the first replica is fenced, expected it to wait for standbys")
	}
	f.config.Failover = config.FailoverFenced
	second := f.waitUntilEligible(f.startReplica(1))
	f.stopOrigin()
	f.waitUntilActive(second)
	var symptom error
	if f.backend.AwaitSession().(*session).standbys == nil {
		symptom = errors.New("the successor has no standby monitor, expected one as its predecessor had")
	}
	knownissue.ExpectFailure(t, symptom)
}
