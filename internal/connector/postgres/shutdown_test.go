package postgres

import (
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/connector/postgres/postgrestest"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/origin/cdc"
)

func TestShutdownDoesNotWaitForAMissingStandby(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	f.requireMissingStandby()
	f.write("price:{2}", "7", frontend.StatusUnknown)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		f.stopOrigin()
	}()
	select {
	case <-stopped:
	case <-time.After(20 * time.Second):
		t.Error("the origin still runs after 20 s, expected it to abandon the write")
		f.alterSystem("synchronous_standby_names = ''")
		<-stopped
	}
}

// The server waits for its WAL sender, so Stop fails after pg_ctl's timeout unless the origin disconnects.
func TestServerStopsWhileTheLogIsPaused(t *testing.T) {
	f := startFleet(t, "CREATE TABLE pages (id int PRIMARY KEY, body text)", bodyTable)
	f.expectValue("body:0", absent)
	paused, resumed := make(chan struct{}), make(chan struct{})
	resumeLog := sync.OnceFunc(func() { close(resumed) })
	defer resumeLog()
	go f.logLoop.Do(func() {
		close(paused)
		<-resumed
	})
	<-paused
	for batch := range 11 {
		f.execute(fmt.Sprintf("INSERT INTO pages SELECT %d * 1000 + generate_series(0, 999), repeat('x', 4000)", batch))
	}
	f.waitUntil("decoding waits for the log", func() (isWaiting bool) {
		f.origin.env.Do(func() { isWaiting = f.origin.GetUnsequencedBytes() >= cdc.MaxUnsequencedBytes })
		return isWaiting
	})
	f.requireNoError(f.server.Stop("fast"))
	f.requireNoError(f.server.Resume())
	resumeLog()
	f.expectValue("body:10999", strings.Repeat("x", 4000))
	f.expectGapCount(0)
}

// From 17 on, pg_upgrade rejects a slot with unconfirmed commits. The origin's always has the one that proves continuity.
func TestMajorUpgradeAfterDroppingTheSlot(t *testing.T) {
	f := newFleetAtLeast(t, failoverSlotVersion, productsSchema)
	upgraded := postgrestest.StartAtLeastForTest(t, max(f.server.Version, 18))
	f.requireNoError(upgraded.Stop("fast"))
	f.start(priceTable).expectValue("price:{1}", "1.00")
	if err := DropSlot(t.Context(), f.config); !strings.Contains(fmt.Sprint(err), "stop the origin") {
		t.Fatalf("DropSlot = %v, expected it to refuse while the origin runs", err)
	}
	f.stopOrigin()
	f.execute("UPDATE products SET price = 2")
	f.waitUntil("the slot is dropped", func() bool { return DropSlot(t.Context(), f.config) == nil })
	f.requireNoError(f.server.Stop("fast"))
	f.requireNoError(upgraded.UpgradeFrom(f.server))
	f.requireNoError(upgraded.Resume())
	f.server, f.config.URL = upgraded, upgraded.GetURL()
	f.startOrigin()
	f.confirmHistory(upgraded)
	f.expectValue("price:{1}", "2.00")
	f.execute("UPDATE products SET price = 3")
	f.expectValue("price:{1}", "3.00")
	f.expectGapCount(1)
}

// startSmartShutdown returns a connection that keeps standby running, although it refuses logins.
func (f *testFleet) startSmartShutdown(standby *postgrestest.Server) *pgconn.PgConn {
	application := (&testFleet{T: f.T, server: standby}).connect()
	f.requireNoError(syscall.Kill(f.getPostmasterID(standby), syscall.SIGTERM))
	f.waitUntil("the standby refuses logins", func() bool {
		return probeEndpoint(f.Context(), f.config, endpoint{host: getSocketDirectory(standby), port: 5432}).err != nil
	})
	return application
}

func TestPromotionDuringASmartShutdownStopsProgress(t *testing.T) {
	t.Parallel()
	for name, restartsOrigin := range map[string]bool{"same session": false, "new session": true} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, productsSchema, priceTable)
			standby := f.startListedStandby()
			application := f.startSmartShutdown(standby)
			defer func() { f.requireNoError(standby.Stop("immediate")) }()
			if restartsOrigin {
				f.stopOrigin()
				f.startOrigin()
				f.waitForStatus(formatHostTarget(standby) + `": the origin cannot query it`)
			} else {
				f.expectValue("price:{1}", "1.00")
			}
			f.executeOn(application, "SELECT pg_promote()")
			f.expectNoProgress()
		})
	}
}

func TestOriginDelaysNoSmartShutdownOfAListedStandby(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.requireNoError(f.startListedStandby().Stop("smart"))
}
