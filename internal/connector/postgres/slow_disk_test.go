package postgres

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/lodestar/internal/clock"
)

func (f *testFleet) delayOriginSyncs(delay time.Duration) {
	f.originDisk = errorfs.Wrap(f.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
			time.Sleep(delay)
		}
		return nil
	}))
}

// Each marker that follows a change costs a sync, so markers must not queue up faster than the disk syncs.
func TestProgressContinuesOnASlowDisk(t *testing.T) {
	f := newFleet(t, productsSchema)
	f.delayOriginSyncs(50 * time.Millisecond)
	f.start(priceTable)
	f.expectValue("price:{2}", "2.00")
	ctx, stopLoad := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stopLoad()
	conn := f.connect()
	load.Go(func() {
		for clock.Sleep(ctx, 2*time.Millisecond) == nil {
			_ = conn.Exec(ctx, "UPDATE products SET price = price + 1 WHERE id = 1").Close() // It fails when the load stops.
			f.backend.RequestMarker()
		}
	})
	time.Sleep(3 * time.Second)
	f.execute("UPDATE products SET price = 9 WHERE id = 2")
	f.expectValue("price:{2}", "9.00")
}
