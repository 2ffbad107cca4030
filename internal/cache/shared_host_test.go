package cache

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/network/rpc"
)

// A pod is deleted by force while it runs, so its successor starts under the same DNS name.
func TestVersionsNeverFallUnderTheHostOfARunningFormerProcess(t *testing.T) {
	f := startFleetWithProduct(t, 1)
	own := f.backend.placement.Nodes[0]
	former := f.nodes[own.Name]
	former.get(priceKey).expectValue(1, false)
	f.world.MoveAddress(rpc.Address{Region: own.Region, HostPort: own.RPCAddr}, nil)
	f.editOptions = func(options *Options) { options.InstanceID = 2 }
	successor := f.startNode(own.Name, vfs.NewMem())
	f.waitUntil(15*time.Second, "the successor is ready", successor.IsReady)
	former.process.Do(func() { former.log.SetReplicas([]rpc.Address{{Region: own.Region, HostPort: "absent"}}) })
	f.write(priceKey)
	f.run(500 * time.Millisecond)
	successor.get(priceKey).expectValue(2, false)
	former.get(priceKey).expectValue(1, false)
	if former.GetIdentity() == successor.GetIdentity() {
		t.Errorf("%s returned version 1 after version 2, expected two identities", former.GetIdentity())
	}
}
