package operate

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/admin/progress"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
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

func TestReplacementRepeatsAnnouncementToRestartedReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		addresses := []string{"host-0:1", "host-1:1", "host-2:1"}
		operator := &Operator{Progress: progress.NewReporter(io.Discard), Client: &status.Client{HTTP: mockClient}, RPCAddresses: map[string]string{}}
		announcementCounts := make([]atomic.Int32, len(addresses))
		for index, address := range addresses {
			name := fmt.Sprintf("log-%d", index)
			httpAddress := startMockProcess(t, func() status.Process {
				process := status.NewProcess(pki.RoleLog, nil, false)
				process.Name, process.Log = name, &status.Log{IsVoter: true}
				// log-0 loses the first announcement in a restart.
				if index == 2 && announcementCounts[0].Load() < 2 {
					process.State = status.StateNotReady
				}
				return process
			}, func(writer http.ResponseWriter, _ *http.Request) {
				announcementCounts[index].Add(1)
				status.WriteJSON(writer, addresses)
			})
			operator.RPCAddresses[name] = address
			operator.Client.Seeds = append(operator.Client.Seeds, status.Member{Name: name, Role: pki.RoleLog, HTTPAddr: httpAddress})
		}
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		if _, err := operator.ReplaceLogReplica(ctx, "log-2"); err != nil {
			t.Fatal(err)
		}
	})
}
