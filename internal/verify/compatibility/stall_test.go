package compatibility

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/lodestar/examples/go/connect"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/security/auth"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/verify/localcluster"
	"example.com/lodestar/internal/verify/stall"
)

var (
	minStallDuration = flag.Duration("stall-duration", 0, "least time for which TestStockClientsLeaveAStallingGateway stalls it, to measure the fresh share")
	stallSeed        = flag.Uint64("stall-seed", 1, "seed of those stalls")
)

const (
	stockClientCount = 30
	readInterval     = 50 * time.Millisecond
	// settleTimeout bounds each wait for the clients to move.
	settleTimeout = 90 * time.Second
)

// readTally counts reads, and those that had no answer within flow.LatencyTarget.
type readTally struct{ readCount, lateCount atomic.Int64 }

// startHAProxy runs the shipped configuration in front of gateways, and returns its address.
func startHAProxy(t *testing.T, program, caFile string, gateways []*localcluster.Process) string {
	ports, release, err := localcluster.ReservePorts(1, t.TempDir())
	requireNoError(t, err)
	t.Cleanup(release)
	address := fmt.Sprint("127.0.0.1:", ports[0])
	command := exec.CommandContext(t.Context(), program, "-db", "-f", "../../../deploy/haproxy/haproxy.cfg")
	command.Env, command.Stderr = []string{"LODESTAR_LISTEN=" + address, "LODESTAR_CA_FILE=" + caFile}, t.Output()
	for index, gateway := range gateways {
		_, httpPort, _ := net.SplitHostPort(gateway.HTTPAddr)
		command.Env = append(command.Env, fmt.Sprintf("LODESTAR_GATEWAY_%d=%s", index, gateway.RESPAddr), fmt.Sprintf("LODESTAR_HTTP_PORT_%d=%s", index, httpPort))
	}
	requireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the context has killed it.
	return address
}

// startReaders runs go-redis clients in an open loop. As the documentation advises, each retries a failed read.
func startReaders(t *testing.T, settings connect.Settings) *readTally {
	var tally readTally
	var running sync.WaitGroup
	ctx := t.Context()
	for range stockClientCount {
		client := connect.NewGoRedis(settings)
		t.Cleanup(func() { _ = client.Close() })
		running.Go(func() {
			for clock.Sleep(ctx, rand.N(2*readInterval)) == nil {
				running.Go(func() {
					startedAt, key := time.Now(), fmt.Sprintf("price:{%d}", rand.N(100))
					err := client.Get(ctx, key).Err()
					if err != nil {
						err = client.Get(ctx, key).Err()
					}
					if tally.readCount.Add(1); err != nil || time.Since(startedAt) > flow.LatencyTarget {
						tally.lateCount.Add(1)
					}
				})
			}
		})
	}
	t.Cleanup(running.Wait)
	return &tally
}

// startStalls pauses gateway repeatedly, until the returned function is called.
func startStalls(t *testing.T, gateway *localcluster.Process) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		for random := rand.New(rand.NewPCG(*stallSeed, 0)); ctx.Err() == nil; {
			runningTime, stalledTime := stall.DrawCycle(random, stall.DefaultShare)
			err := gateway.Pause()
			time.Sleep(stalledTime)
			if err = errors.Join(err, gateway.Resume()); err != nil {
				t.Error(err)
			}
			time.Sleep(runningTime)
		}
	})
	t.Cleanup(running.Wait)
	return func() {
		cancel()
		running.Wait()
	}
}

// waitForShare returns once the share of a second's commands that gateways[0] receives satisfies isExpected.
func waitForShare(t *testing.T, gateways []*localcluster.Process, description string, isExpected func(share float64) bool) {
	t.Helper()
	countReads := func() (own, total float64) {
		for index, gateway := range gateways {
			metrics, err := gateway.ScrapeMetrics(t.Context())
			requireNoError(t, err)
			if total += metrics["lodestar_resp_commands_total"]; index == 0 {
				own = total
			}
		}
		return own, total
	}
	share := 0.0
	for startedAt := time.Now(); time.Since(startedAt) < settleTimeout; {
		previousOwn, previousTotal := countReads()
		time.Sleep(time.Second)
		own, total := countReads()
		if share = (own - previousOwn) / (total - previousTotal); total-previousTotal > stockClientCount && isExpected(share) {
			t.Logf("share = %.3f %s, after %v", share, description, time.Since(startedAt).Round(100*time.Millisecond))
			return
		}
	}
	t.Fatalf("share of %s = %.3f after %v, which is not the one expected %s", gateways[0].Name, share, settleTimeout, description)
}

func TestStockClientsLeaveAStallingGateway(t *testing.T) {
	program := findProgram(t, "haproxy")
	config := localcluster.NewConfig()
	config.Regions, config.NodesPerRegion, config.GatewaysPerRegion, config.Items, config.BasePort, config.SecureClients = 1, 2, 3, 100, 0, true
	started, err := localcluster.Start(t.Context(), localcluster.Options{Config: config, Directory: t.TempDir(), Executable: executable})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, errors.Join(started.CheckUnexpectedExits(), started.Close())) })
	gateways, secrets := started.GetProcesses(pki.RoleGateway), started.GetSettings().GetSecrets()
	requireNoError(t, secrets.AddCredential(auth.NewCredential("reader", auth.AccessRead, readerPassword)))
	balanced := endpoint{Addresses: []string{startHAProxy(t, program, secrets.GetTrustPath(), gateways)}, Password: readerPassword, CAFile: secrets.GetTrustPath()}
	direct := balanced
	direct.Addresses = nil
	for _, gateway := range gateways {
		single := balanced
		single.Addresses, direct.Addresses = []string{gateway.RESPAddr}, append(direct.Addresses, gateway.RESPAddr)
		startGoRedis(t, variant{Protocol: 3, Profile: profileDocumented}, single).expectReply(t, "PONG", "raw", "PING")
	}
	tallies := map[string]*readTally{
		"standalone": startReaders(t, makeSettings(t, variant{Protocol: 3}, balanced)),
		"cluster":    startReaders(t, makeSettings(t, variant{Protocol: 3, IsCluster: true}, direct)),
	}
	logTallies := func(period string) {
		for kind, tally := range tallies {
			t.Logf("%s clients %s: %d of %d reads late", kind, period, tally.lateCount.Swap(0), tally.readCount.Swap(0))
		}
	}
	waitForShare(t, gateways, "before the stalls", func(share float64) bool { return share > 0.15 })
	logTallies("before the stalls")

	stopStalls, stallsEndAt := startStalls(t, gateways[0]), time.Now().Add(*minStallDuration)
	waitForShare(t, gateways, "during the stalls", func(share float64) bool { return share < 0.02 })
	logTallies("until they have left")
	time.Sleep(time.Until(stallsEndAt))
	logTallies("in the remaining stalls")
	stopStalls()
	waitForShare(t, gateways, "after the stalls", func(share float64) bool { return share > 0.05 })
}
