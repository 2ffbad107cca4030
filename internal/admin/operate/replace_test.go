package operate

import (
	"testing"

	"example.com/lodestar/internal/admin/status"
	"example.com/lodestar/internal/security/pki"
)

func TestReplacementWaitsForReadinessOnlyUnderLeader(t *testing.T) {
	seeds := []status.Member{{Name: "log-0", Role: pki.RoleLog}, {Name: "log-1", Role: pki.RoleLog}, {Name: "log-2", Role: pki.RoleLog}}
	operator := &Operator{Client: &status.Client{Seeds: seeds}}
	for _, test := range []struct{ hasLeader, isVoter, expectsWait bool }{{false, true, false}, {true, true, true}, {false, false, true}} {
		waitReason, err := operator.checkSurvivors(&status.Fleet{Processes: []status.Process{
			{Member: seeds[0], State: status.StateNotReady, Log: &status.Log{IsVoter: test.isVoter}},
			{Member: seeds[1], State: status.StateReady, Log: &status.Log{IsVoter: true, IsLeader: test.hasLeader}},
		}}, seeds[2])
		if err != nil || (waitReason != "") != test.expectsWait {
			t.Errorf("%+v: waitReason = %q, err = %v", test, waitReason, err)
		}
	}
}
