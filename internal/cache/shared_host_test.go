package cache

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/verify/knownissue"
)

// A pod is deleted by force while it runs, so its successor starts under the same DNS name. The guarantees assume that this does not happen.
func TestVersionsNeverFallUnderTheHostOfARunningFormerProcess(t *testing.T) {
	f := startFleetWithProduct(t, 1)
	own := f.backend.placement.Nodes[0]
	former := f.nodes[own.Name]
	former.get(priceKey).expectValue(1, false)
	f.world.MoveAddress(rpc.Address{Region: own.Region, HostPort: own.RPCAddr}, nil)
	successor := f.startNode(own.Name, vfs.NewMem())
	f.waitUntil(15*time.Second, "the successor is ready", successor.IsReady)
	former.process.Do(func() { former.log.SetReplicas([]rpc.Address{{Region: own.Region, HostPort: "absent"}}) })
	f.write(priceKey)
	f.run(500 * time.Millisecond)
	successor.get(priceKey).expectValue(2, false)
	var symptom error
	if result := former.get(priceKey).wait(); result.Status == frontend.StatusOK && result.Version < 2 && former.GetIdentity() == successor.GetIdentity() {
		symptom = fmt.Errorf("%s returned version %d after version 2", former.GetIdentity(), result.Version)
	}
	knownissue.ExpectFailure(t, symptom)
}
