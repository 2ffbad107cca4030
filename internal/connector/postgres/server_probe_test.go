package postgres

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/jackc/pglogrepl"

	"example.com/lodestar/internal/origin/cdc"
	"example.com/lodestar/internal/origin/rowstore"
)

func TestServerProbeReplacesALostLineage(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	successor := f.failOverAndUpdatePrice()
	f.stopOriginWithoutLineage()

	f.requireNoError(errors.Join(successor.Stop("fast"), f.server.Resume()))
	if _, err := ProbeServers(t.Context(), f.config); err == nil || !strings.Contains(err.Error(), "every host of url must reply") {
		t.Fatalf("ProbeServers returned %v, expected a refusal while the successor is down", err)
	}
	f.requireNoError(successor.Resume())
	serverProbe, err := ProbeServers(t.Context(), f.config)
	f.requireNoError(err)
	f.requireNoError(errors.Join(SaveServerProbe(f.disk, "/origin", 0, serverProbe), successor.Stop("fast")))
	f.startOrigin()
	f.waitForStatus("superseded by timeline 2")
	f.requireNoError(errors.Join(f.server.Stop("immediate"), successor.Resume()))
	f.withdrawStandby(formatSocketPath(getSocketDirectory(f.server))) // The record that it was the primary is lost.
	f.expectValue("price:{1}", "7.00")
}

func TestOldCopyOfALineageAdmitsNoFormerPrimary(t *testing.T) {
	var known lineage
	former := probeResult{serverIdentity: serverIdentity{1, 2, 1}}
	known.recordFollowed(&former)
	known.recordServerProbe(&ServerProbe{primary: probeResult{serverIdentity: serverIdentity{1, 2, 2}}})
	if err := known.recordDiscontinuity(&former, "no position", "lodestar"); !errors.Is(err, errSuperseded) {
		t.Errorf("error = %v, expected errSuperseded", err)
	}
}

func TestServerProbeNeedsEachAddressOfOneIPVersion(t *testing.T) {
	replied := probeResult{endpoint: endpoint{host: "a", address: "127.0.0.1"}}
	for silent, expected := range map[endpoint]error{
		{host: "a", address: "::1"}:       nil,
		{host: "a", address: "127.0.0.2"}: errNoReply,
		{host: "b", address: "::1"}:       errNoReply,
		{host: "b"}:                       errNoReply,
	} {
		if err := checkHostsReplied([]probeResult{replied, {endpoint: silent, err: errNoReply}}); !errors.Is(err, expected) {
			t.Errorf("without %v, error = %v, expected %v", silent, err, expected)
		}
	}
}

func TestConfirmedRestoreAdmitsNoFormerPrimary(t *testing.T) {
	first, second := &probeResult{serverIdentity: serverIdentity{1, 1, 1}}, &probeResult{serverIdentity: serverIdentity{1, 2, 2}}
	var known lineage
	known.recordTimelines(*second)
	known.recordFollowed(second)
	restored := probeResult{serverIdentity: serverIdentity{1, 1, 3}, IsWritable: true, publicationComment: known.formatConfirmation()}
	_, err := known.selectPrimary([]probeResult{restored}, "lodestar")
	if err = errors.Join(err, known.recordDiscontinuity(&restored, "no slot", "lodestar")); err != nil {
		t.Fatal(err)
	}
	known.recordFollowed(&restored)
	for _, former := range []*probeResult{first, second} {
		if err := known.recordDiscontinuity(former, "no slot", "lodestar"); !errors.Is(err, errSuperseded) {
			t.Errorf("%v: error = %v, expected errSuperseded", former, err)
		}
	}
}

// Both servers have a slot below the LSN at which the origin left the former primary.
func TestCreateLogTellsARestoredPrimaryFromTheFormerOne(t *testing.T) {
	t.Parallel()
	for name, isFormer := range map[string]bool{"restored primary": false, "former primary": true} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, productsSchema, priceTable)
			f.expectValue("price:{1}", "1.00")
			restored := f.startBaseBackup()
			f.execute("CREATE TABLE unmapped AS SELECT generate_series(1, 100000); UPDATE products SET price = 5")
			f.expectValue("price:{1}", "5.00")
			f.stopOrigin()
			f.requireNoError(f.server.Stop("fast"))
			f.config.URL = restored.GetURL()
			f.startOrigin()
			f.confirmHistory(restored)
			f.expectValue("price:{1}", "1.00")

			f.stopOrigin()
			probed := restored
			if isFormer {
				probed = f.server
			}
			f.requireNoError(errors.Join(restored.Stop("fast"), probed.Resume()))
			f.config.URL = probed.GetURL()
			f.executeAt(probed, "UPDATE products SET price = 7")
			for range 2 { // The second run finds no state.
				f.runCreateLog()
			}
			f.startOrigin()
			var err error
			f.waitUntil("the origin follows or refuses the server", func() bool {
				err = f.backend.CheckAvailable()
				return err == nil || errors.Is(err, errSuperseded)
			})
			if (err != nil) != isFormer {
				t.Fatalf("CheckAvailable = %v, expected a refusal: %v", err, isFormer)
			}
			if isFormer {
				f.execute(findConfirmationStatement(err))
			}
			f.expectValue("price:{1}", "7.00")
			f.expectGapCount(1)
		})
	}
}

func TestOnlyTheProbedPrimaryMayRepeatTheFormerAnchor(t *testing.T) {
	f, serverProbe := &testFleet{T: t, disk: vfs.NewMem()}, &ServerProbe{primary: probeResult{serverIdentity: serverIdentity{1, 1, 1}}, anchor: cdc.Position{Sequence: 400, Stamp: 9}}
	f.requireNoError(errors.Join(Create(f.disk, "/origin", 0), SaveServerProbe(f.disk, "/origin", 0, serverProbe)))
	f.requireNoError(rowstore.AccessStore(f.disk, "/origin", 0, func(store *rowstore.Store) error {
		stored, err := openLineageStore(store)
		f.requireNoError(err)
		var cursor cdc.Cursor
		for index, expected := range []cdc.Position{serverProbe.anchor, {}} {
			server := &probeResult{serverIdentity: serverIdentity{1, 1, int64(index) + 1}}
			cursor = stored.current.restoreCursor(cursor, server, &slotFacts{ConfirmedLSN: new(pglogrepl.LSN(300)), FlushedLSN: 500})
			if cursor.Anchor != expected {
				t.Errorf("anchor for %v = %v, expected %v", server.serverIdentity, cursor.Anchor, expected)
			}
		}
		return nil
	}))
}
