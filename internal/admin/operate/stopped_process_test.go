package operate

import (
	"context"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/admin/progress"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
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

func TestRotationAndReplacementNameALostProcess(t *testing.T) {
	for _, role := range []pki.Role{pki.RoleCache, pki.RoleGateway} {
		synctest.Test(t, func(t *testing.T) {
			lost := []status.Member{startStoppedMember(t, "lost", role)}
			operator := startMockSeed(t, func(process *status.Process) {
				process.Authorities = &status.Authorities{Trusted: []string{"new"}, InUse: []string{"new"}}
				if process.Placement = (&status.Placement{Epoch: 1, Lost: lost}); role == pki.RoleGateway {
					process.Placement = &status.Placement{Epoch: 1, LostGateways: lost}
				}
			})
			for _, wait := range []func(context.Context, string) error{operator.WaitUntilTrusted, operator.WaitUntilRenewed} {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				if err := wait(ctx, "new"); err == nil || !strings.Contains(err.Error(), "lost is unreachable") {
					t.Errorf("the step returned %v, expected an error that names the lost %s", err, role)
				}
				cancel()
			}
			if _, names, err := operator.announceAddresses(t.Context(), nil); err != nil || !slices.Equal(names, []string{"lost"}) {
				t.Errorf("unreachableNames = %q, err = %v, expected the lost %s", names, err, role)
			}
		})
	}
}

func TestGatewayThatAnotherReplicaListsIsNotLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway := startStoppedMember(t, "gateway", pki.RoleGateway)
		moved := gateway
		moved.HTTPAddr = "former.invalid:1"
		operator := startMockSeed(t, func(process *status.Process) {
			process.Placement = &status.Placement{Epoch: 1, LostGateways: []status.Member{gateway, moved}}
		})
		other := startMockSeed(t, func(process *status.Process) {
			process.Placement = &status.Placement{Epoch: 1, Gateways: []status.Member{gateway}}
		})
		operator.Client.Seeds = append(operator.Client.Seeds, other.Client.Seeds...)
		if lost := status.Collect(t.Context(), operator.Client).LostGateways; len(lost) != 0 {
			t.Errorf("LostGateways = %v, expected none", lost)
		}
	})
}

// The procedure that adds a spare waits with the former config file, and then with the new one.
func TestWaitCoversASpareOnlyOnceTheConfigFileHasIt(t *testing.T) {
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
		operator.Client.Seeds = append(operator.Client.Seeds, startStoppedMember(t, "log-3", pki.RoleLog))
		if _, err := operator.WaitUntilReady(ctx); err == nil || !strings.Contains(err.Error(), "log-3") {
			t.Fatalf("WaitUntilReady returned %v, expected an error that names log-3", err)
		}
	})
}

func TestGatewayIsLostOnlyIfMostReplicasMissedItsStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stopped, killed := startStoppedMember(t, "stopped", pki.RoleGateway), startStoppedMember(t, "killed", pki.RoleGateway)
		client := &status.Client{HTTP: mockClient}
		for _, lost := range [][]status.Member{{stopped, killed}, {killed}, nil} {
			replica := startMockSeed(t, func(process *status.Process) { process.Placement = &status.Placement{Epoch: 1, LostGateways: lost} })
			client.Seeds = append(client.Seeds, replica.Client.Seeds...)
		}
		if lost := status.Collect(t.Context(), client).LostGateways; !slices.Equal(lost, []status.Member{killed}) {
			t.Errorf("LostGateways = %v, expected only %v", lost, killed)
		}
	})
}
