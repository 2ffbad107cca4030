package fleet

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/keyspace"
)

// While the origin is paused, the gateway relays the writes, and holds each until its timeout.
func TestSmallestGatewayStaysWithinItsMemory(t *testing.T) {
	acquireFleetSlot(t)
	const clientCount, phaseDuration = 128, 3 * time.Second
	directory := t.TempDir()
	// Each thread costs memory, so GOMAXPROCS stands for a large machine.
	up := startChild(t, "env", "GOMAXPROCS=32", executable, "up", "--dir", directory, "--base-port", "0",
		"--regions", "1", "--gateways-per-region", "1", "--items", "1000", "--gateway-memory", fmt.Sprint(config.MinGatewayMemory>>20, "MiB"))
	processes := waitForManifest(t, up, directory)
	gateway, origin := processes["gateway-r0-0"], processes["origin"]
	value := strings.Repeat("v", keyspace.MaxValueBytes)
	fetchUntilOK(t, gateway, http.MethodPut, "/v1/keys/catalog:large", value)
	var replyCount atomic.Int64
	offerLoad := func(method, body string, getKey func(clientIndex int) string) {
		var clients sync.WaitGroup
		deadline := time.Now().Add(phaseDuration)
		for index := range clientCount {
			clients.Go(func() {
				for ; time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
					if status, _ := sendRequest(t, gateway, method, "/v1/keys/"+getKey(index), body); status != 0 {
						replyCount.Add(1)
					}
				}
			})
		}
		clients.Wait()
	}
	offerLoad(http.MethodGet, "", func(int) string { return "catalog:large" })
	requireSuccess(t, syscall.Kill(origin.PID, syscall.SIGSTOP))
	offerLoad(http.MethodPut, value, func(clientIndex int) string { return fmt.Sprint("catalog:large", clientIndex) })
	requireSuccess(t, syscall.Kill(origin.PID, syscall.SIGCONT))
	fetchUntilOK(t, gateway, http.MethodPut, "/v1/keys/catalog:large", value)

	process, err := procfs.NewProc(gateway.PID)
	requireSuccess(t, err)
	status, err := process.NewStatus()
	requireSuccess(t, err)
	t.Logf("peak resident bytes = %d after %d replies", status.VmHWM, replyCount.Load())
	if status.VmHWM > config.MinGatewayMemory || replyCount.Load() < clientCount {
		t.Errorf("expected at most %d bytes and at least %d replies", config.MinGatewayMemory, clientCount)
	}
	up.stopWithSignal(syscall.SIGINT, "")
}
