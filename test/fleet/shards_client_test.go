package fleet

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/lodestar/client"
)

func TestGoClientsUseAllShardsAndOutliveOne(t *testing.T) {
	acquireFleetSlot(t)
	f, _ := startShardedFleet(t, "--gateways-per-region=1")
	keys := []string{firstShardKey, secondShardKey}
	var clients []*client.Client
	for _, bypassesGateways := range []bool{true, false} {
		connected, err := client.New(t.Context(), client.Options{Addrs: []string{f.processes["cache-r0-0"].RESPAddr}, BypassesGateways: bypassesGateways, Timeout: time.Minute})
		requireSuccess(t, err)
		defer connected.Close()
		clients = append(clients, connected)
	}
	for _, signal := range []syscall.Signal{syscall.SIGCONT, syscall.SIGSTOP, syscall.SIGCONT} {
		for name, process := range f.processes {
			if strings.Contains(name, "-s1") || name == "cache-r0-1" {
				requireSuccess(t, syscall.Kill(process.PID, signal))
			}
		}
		for _, connected := range clients {
			waitUntil(t, "exactly the keys of running shards are answered after "+signal.String(), func() bool {
				results, _ := connected.MGet(t.Context(), keys, client.Strict())
				_, writeError := connected.Set(t.Context(), firstShardKey, nil)
				refusal, isRefused := errors.AsType[*client.RefusedError](results[1].Err)
				isSecondAsExpected := results[1].Err == nil
				if signal == syscall.SIGSTOP {
					isSecondAsExpected = isRefused && refusal.Code == client.RefusalNoRoute
				}
				return results[0].Err == nil && writeError == nil && isSecondAsExpected
			})
		}
	}
}
