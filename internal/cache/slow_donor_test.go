package cache

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/verify/testsize"
)

// The slow donor answers each request at once, and its chunks then queue on its machine.
func TestRecipientTakesWorkFromADonorWithASlowLink(t *testing.T) {
	testsize.SkipIfShort(t)
	const valueBytes, keyCount = 4000, 2000
	for _, test := range []struct {
		name               string
		bytesPerSecond     int
		minShare, maxShare float64
	}{
		{"slow link", 1 << 20, 0, 0.1},
		{"fast link", 1 << 30, 0.4, 0.6},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := startFleet(t, 3)
			f.memoryLimit = 256 << 20
			for _, name := range []string{"r0-0", "r2-0"} {
				f.waitUntil(2*time.Second, name, f.startNode(name, vfs.NewMem()).isWarm)
			}
			random := rand.NewChaCha8([32]byte{})
			for item := range keyCount {
				value := make([]byte, valueBytes)
				_, _ = random.Read(value)
				if f.backend.commit(makeKey(item), value); item%500 == 0 {
					f.run(10 * time.Millisecond) // The mock sends all new records in one frame.
				}
			}
			f.run(time.Second)
			var idleAt time.Duration
			f.world.GetSendDelay = func(from rpc.Address, byteCount int) time.Duration {
				if from.HostPort != "r0-0" {
					return 0
				}
				idleAt = max(idleAt, f.world.GetElapsed()) + time.Duration(byteCount)*time.Second/time.Duration(test.bytesPerSecond)
				return idleAt - f.world.GetElapsed()
			}
			getDelay := f.world.GetDelay
			f.world.GetDelay = func(from, to rpc.Address) time.Duration {
				if from.HostPort == "r1-0" || to.HostPort == "r1-0" {
					return 15 * time.Millisecond
				}
				return getDelay(from, to)
			}
			f.waitUntil(time.Minute, "warm", f.startNode("r1-0", vfs.NewMem()).isWarm)
			sentBytes, otherBytes := testutil.ToFloat64(f.nodes["r0-0"].metrics.transferSentBytes), testutil.ToFloat64(f.nodes["r2-0"].metrics.transferSentBytes)
			if share := sentBytes / (sentBytes + otherBytes); share < test.minShare || share > test.maxShare {
				t.Errorf("r0-0 sent a share of %.2f, expected %.2f to %.2f", share, test.minShare, test.maxShare)
			}
		})
	}
}
