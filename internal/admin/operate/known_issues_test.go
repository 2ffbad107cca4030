package operate

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/admin/progress"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
	"example.com/lodestar/internal/verify/knownissue"
)

// startStoppedMember returns a member whose address has no process of its name.
func startStoppedMember(t *testing.T, name string, role pki.Role) status.Member {
	return status.Member{Name: name, Role: role, HTTPAddr: startMockProcess(t, func() status.Process { return status.Process{} }, http.NotFound)}
}

// startMockSeed returns an operator whose only seed is a ready log replica with the status that editStatus completes.
func startMockSeed(t *testing.T, editStatus func(*status.Process)) *Operator {
	seed := status.Member{Name: "log-0", Role: pki.RoleLog}
	seed.HTTPAddr = startMockProcess(t, func() status.Process {
		process := status.NewProcess(pki.RoleLog, nil, false)
		process.Name = "log-0"
		editStatus(&process)
		return process
	}, http.NotFound)
	return &Operator{Progress: progress.NewReporter(io.Discard), Client: &status.Client{HTTP: mockClient, Seeds: []status.Member{seed}}}
}

func TestRotationWaitsForALostNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lost := startStoppedMember(t, "lost", pki.RoleCache)
		operator := startMockSeed(t, func(process *status.Process) {
			process.Authorities = &status.Authorities{Trusted: []string{"new"}}
			process.Placement = &status.Placement{Epoch: 1, Lost: []status.Member{lost}}
		})
		if lostNodes := status.Collect(t.Context(), operator.Client).LostNodes; len(lostNodes) != 1 {
			t.Fatalf("LostNodes = %+v, expected %+v", lostNodes, lost)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var symptom error
		if operator.WaitUntilTrusted(ctx, "new") == nil {
			symptom = errors.New("WaitUntilTrusted = nil, expected an error that names the lost node")
		}
		knownissue.ExpectFailure(t, symptom)
	})
}

func TestWaitSkipsASpareThatHasNeverStarted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newNodeStatus("node").Member
		node.HTTPAddr = startMockProcess(t, func() status.Process { return newNodeStatus("node") }, http.NotFound)
		operator := startMockSeed(t, func(process *status.Process) {
			process.Log = &status.Log{IsLeader: true, Peers: []status.LogPeer{{ReplicaIndex: 3, IsOutsideQuorum: true}}}
			process.Placement = &status.Placement{Epoch: 1, Nodes: []status.Member{node}}
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := operator.WaitUntilReady(ctx); err != nil {
			t.Fatal(err)
		}
		// The config file's spare becomes a seed like any other log replica.
		operator.Client.Seeds = append(operator.Client.Seeds, startStoppedMember(t, "log-3", pki.RoleLog))
		_, symptom := operator.WaitUntilReady(ctx)
		if symptom != nil && !strings.Contains(symptom.Error(), "log-3") {
			t.Fatal(symptom)
		}
		knownissue.ExpectFailure(t, symptom)
	})
}
