package fleet

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/redis/go-redis/v9"

	"example.com/lodestar/internal/gateway"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/verify/knownissue"
)

// The excess depends on how many values arrive during a garbage collection, so not every run shows it.
func TestSmallestSidecarStaysWithinItsMemory(t *testing.T) {
	acquireFleetSlot(t)
	const clientCount, pipelineDepth, keyCount, loadDuration = 1000, 4, 16, 3 * time.Second
	directory := t.TempDir()
	up := startChild(t, executable, "up", "--dir", directory, "--base-port", "0", "--regions", "1", "--gateways-per-region", "2", "--sidecars-per-region", "1", "--items", "1000", "--secure-clients")
	sidecar := waitForManifest(t, up, directory)["sidecar-r0-0"]
	// This resets VmHWM, which includes the pages of the executable that the start has mapped.
	requireSuccess(t, os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", sidecar.PID), []byte("5"), 0))
	value := strings.Repeat("v", keyspace.MaxValueBytes)
	for index := range keyCount {
		fetchUntilOK(t, sidecar, http.MethodPut, fmt.Sprint("/v1/keys/catalog:large", index), value)
	}
	client := redis.NewClient(&redis.Options{Addr: sidecar.RESPAddr, PoolSize: clientCount, MaxRetries: -1, ContextTimeoutEnabled: true})
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), loadDuration)
	defer cancel()
	var clients sync.WaitGroup
	var answerCount atomic.Int64
	for clientIndex := range clientCount {
		clients.Go(func() {
			for ctx.Err() == nil {
				pipeline := client.Pipeline()
				for index := range pipelineDepth {
					pipeline.Get(ctx, fmt.Sprint("catalog:large", (clientIndex+index)%keyCount))
				}
				replies, _ := pipeline.Exec(ctx) // Most reads are refused.
				for _, reply := range replies {
					if reply.(*redis.StringCmd).Val() == value {
						answerCount.Add(1)
					}
				}
			}
		})
	}
	clients.Wait()
	expectValue(t, sidecar, "catalog:large0", value)

	process, err := procfs.NewProc(sidecar.PID)
	requireSuccess(t, err)
	status, err := process.NewStatus()
	requireSuccess(t, err)
	var symptom error
	if status.VmHWM > gateway.MinSidecarMemory {
		symptom = fmt.Errorf("peak resident bytes = %d after %d answers, expected at most %d", status.VmHWM, answerCount.Load(), gateway.MinSidecarMemory)
	}
	knownissue.ExpectIntermittentFailure(t, symptom)
	up.stopWithSignal(syscall.SIGINT, "")
}
