package operate

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

func TestReleaseNameAsksEveryNode(t *testing.T) {
	const holderAddress = "address-without-a-port" // The command's own dial fails.
	for name, test := range map[string]struct {
		isFormer, isReachable, isNodeFailing, isNodeDead, isAddressReused bool
		expected                                                          error
	}{
		"unreachable former holder": {isFormer: true},
		"reachable former holder":   {isFormer: true, isReachable: true, expected: errHolderReachable},
		"reachable current holder":  {isReachable: true, expected: errHolderReachable},
		"node without the log":      {isFormer: true, isReachable: true, isNodeDead: true, expected: errHolderReachable},
		"live node without result":  {isFormer: true, isNodeFailing: true, expected: context.Canceled},
		"dead node without result":  {isFormer: true, isNodeFailing: true, isNodeDead: true},
		"reused address":            {isFormer: true, isReachable: true, isAddressReused: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				var requestCount atomic.Int32
				process := newNodeStatus("other")
				node := process.Member
				node.HTTPAddr = startMockProcess(t, func() status.Process { return process }, func(writer http.ResponseWriter, request *http.Request) {
					if requestCount.Add(1) > 1 {
						cancel()
					}
					if test.isNodeFailing {
						http.NotFound(writer, request)
					} else {
						status.WriteJSON(writer, status.HolderProbe{IsReachable: test.isReachable})
					}
				})
				placement := &status.Placement{
					Nodes: []status.Member{node}, Lost: []status.Member{{Name: "moved", Role: pki.RoleCache, HTTPAddr: node.HTTPAddr}},
					Holders: []status.NameHolder{{Name: node.Name, IsAlive: !test.isNodeDead}, {Name: "moved", RPCAddr: holderAddress, IsFormer: test.isFormer}},
				}
				if test.isAddressReused {
					placement.Holders[0].RPCAddr = holderAddress
				}
				operator := startMockLeader(t, func() *status.Placement { return placement }, http.NotFound)
				operator.Client.Seeds = append(operator.Client.Seeds, status.Member{Role: pki.RoleOrigin})
				if err := operator.CheckNameReleased(ctx, "moved"); !errors.Is(err, test.expected) {
					t.Errorf("error = %v, expected %v", err, test.expected)
				}
			})
		})
	}
}
