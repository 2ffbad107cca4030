package postgres

import (
	"errors"
	"os"
	"reflect"
	"strings"
	"testing"

	"github.com/jackc/pglogrepl"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/origin/rowstore"
)

func TestSurveyReplacesALostLineage(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	successor := f.startListedStandby()
	f.requireNoError(f.server.Stop("immediate"))
	f.executeAt(successor, "SELECT pg_promote()")
	f.executeAt(successor, "UPDATE products SET price = 7 WHERE id = 1")
	f.expectValue("price:{1}", "7.00")
	f.stopOriginWithoutLineage()

	f.requireNoError(errors.Join(successor.Stop("fast"), f.server.Resume()))
	if _, err := SurveyServers(t.Context(), f.config); err == nil || !strings.Contains(err.Error(), "every host of url must reply") {
		t.Fatalf("SurveyServers returned %v, expected a refusal while the successor is down", err)
	}
	f.requireNoError(successor.Resume())
	survey, err := SurveyServers(t.Context(), f.config)
	f.requireNoError(err)
	f.requireNoError(errors.Join(SaveSurvey(f.disk, "/origin", 0, survey), successor.Stop("fast")))
	f.startOrigin()
	f.waitForStatus("superseded by timeline 2")
	f.requireNoError(errors.Join(f.server.Stop("immediate"), successor.Resume()))
	f.expectValue("price:{1}", "7.00")
}

func TestOnlyALaterTimelineOrANewSlotFollowsASurvey(t *testing.T) {
	primary, slotLSN := serverIdentity{1, 2, 1}, new(pglogrepl.LSN(500))
	for name, test := range map[string]struct {
		server   serverIdentity
		slotLSN  *pglogrepl.LSN
		expected error
	}{
		"surveyed primary":                 {primary, slotLSN, nil},
		"failover with a copied slot":      {serverIdentity{1, 3, 2}, slotLSN, nil},
		"restored base backup":             {serverIdentity{1, 2, 2}, nil, nil},
		"former primary of the timeline":   {serverIdentity{1, 2, 2}, slotLSN, errSuperseded},
		"former primary of another system": {serverIdentity{9, 3, 2}, slotLSN, errSuperseded},
	} {
		// The lineage is lost, or is a copy from when the origin followed the server.
		for _, known := range []lineage{{}, {followed: test.server, forkedAt: test.server}} {
			known.recordSurvey(&Survey{primary: primary})
			var stored lineage
			err := wire.Decode(wire.Append(nil, &known), &stored)
			if err = errors.Join(err, stored.recordDiscontinuity(&probeResult{serverIdentity: test.server}, test.slotLSN, 0, "lodestar")); !errors.Is(err, test.expected) {
				t.Errorf("%s: error = %v, expected %v", name, err, test.expected)
			}
		}
	}
}

func TestSurveyNeedsEachAddressOfOneIPVersion(t *testing.T) {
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
	known.recordFollowed(second, 200)
	restored := probeResult{serverIdentity: serverIdentity{1, 1, 3}, IsWritable: true, publicationComment: known.formatConfirmation()}
	_, err := known.selectPrimary([]probeResult{restored}, "lodestar")
	if err = errors.Join(err, known.recordDiscontinuity(&restored, new(pglogrepl.LSN(50)), 300, "lodestar")); err != nil {
		t.Fatal(err)
	}
	known.recordFollowed(&restored, 60)
	for _, former := range []*probeResult{first, second} {
		if err := known.recordDiscontinuity(former, new(pglogrepl.LSN(100)), 70, "lodestar"); !errors.Is(err, errSuperseded) {
			t.Errorf("%v: error = %v, expected errSuperseded", former, err)
		}
	}
}

func TestInterruptedStreamAdmitsNoFormerPrimary(t *testing.T) {
	former := &probeResult{serverIdentity: serverIdentity{1, 1, 1}, endpoint: endpoint{host: "a"}}
	var known lineage
	known.recordFollowed(former, 100)
	known.recordFollowed(&probeResult{serverIdentity: serverIdentity{1, 1, 2}}, 200)
	known.recordStream(former, new(pglogrepl.LSN(150)), 400)
	if err := known.recordDiscontinuity(former, new(pglogrepl.LSN(400)), 400, "lodestar"); !errors.Is(err, errSuperseded) {
		t.Errorf("error = %v, expected errSuperseded", err)
	}
}

func TestLineageOfFormatVersion2IsRead(t *testing.T) {
	expected := lineage{
		followed: serverIdentity{7, 3, 9}, floors: []timelineFloor{{7, 3}}, token: "abc",
		leftTimeline: timelineFloor{7, 3}, leftLSN: 500, forkedAt: serverIdentity{7, 3, 8}, followedEndpoint: "a:1",
	}
	var decoded lineage
	encoded, err := os.ReadFile("testdata/lineage-v2.bin")
	if err = errors.Join(err, wire.Decode(encoded, &decoded)); err != nil || !reflect.DeepEqual(decoded, expected) {
		t.Fatalf("lineage is %+v (%v), expected %+v", decoded, err, expected)
	}
}

func TestLineageOfFormatVersion3IsRead(t *testing.T) {
	expected := lineage{
		followed: serverIdentity{7, 3, 9}, floors: []timelineFloor{{7, 3}}, token: "abc", forkedAt: serverIdentity{7, 3, 8}, leftLSN: 100,
		followedEndpoint: "a:1", leftTimeline: timelineFloor{7, 2}, isIncomplete: true, surveyed: serverIdentity{7, 3, 10}, formerAnchor: position{50, 60},
	}
	var decoded lineage
	encoded, err := os.ReadFile("testdata/lineage-v3.bin")
	if err = errors.Join(err, wire.Decode(encoded, &decoded)); err != nil || !reflect.DeepEqual(decoded, expected) {
		t.Fatalf("lineage is %+v (%v), expected %+v", decoded, err, expected)
	}
}

// Both servers have a slot below the LSN at which the origin left the former primary.
func TestCreateLogTellsARestoredPrimaryFromTheFormerOne(t *testing.T) {
	for name, isFormer := range map[string]bool{"restored primary": false, "former primary": true} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, productsSchema, priceTable)
			f.expectValue("price:{1}", "1.00")
			backup, err := f.server.TakeBackup()
			f.requireNoError(err)
			restored, err := backup.StartCopy()
			f.requireNoError(errors.Join(err, backup.Close()))
			t.Cleanup(func() { _ = restored.Close() })
			f.execute("CREATE TABLE unmapped AS SELECT generate_series(1, 100000); UPDATE products SET price = 5")
			f.expectValue("price:{1}", "5.00")
			f.stopOrigin()
			f.requireNoError(f.server.Stop("fast"))
			f.config.URL = restored.GetURL()
			f.startOrigin()
			f.expectValue("price:{1}", "1.00")

			f.stopOrigin()
			surveyed := restored
			if isFormer {
				surveyed = f.server
			}
			f.requireNoError(errors.Join(restored.Stop("fast"), surveyed.Resume()))
			f.config.URL = surveyed.GetURL()
			f.executeAt(surveyed, "UPDATE products SET price = 7")
			for range 2 { // The second run finds no state.
				survey, err := SurveyServers(t.Context(), f.config)
				f.requireNoError(err)
				f.requireNoError(errors.Join(survey.LoadAnchor(f.disk, "/origin", 0), rowstore.Renumber(f.disk, "/origin", 0, 0), SaveSurvey(f.disk, "/origin", 0, survey)))
			}
			f.startOrigin()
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

func TestOnlyTheSurveyedPrimaryMayRepeatTheFormerAnchor(t *testing.T) {
	known, survey := lineage{leftLSN: 500}, &Survey{primary: serverIdentity{1, 1, 1}, anchor: position{400, 9}}
	known.recordSurvey(survey)
	for server, expected := range map[serverIdentity]position{survey.primary: survey.anchor, {1, 1, 2}: {}} {
		if anchor := known.findRequiredAnchor(server, new(pglogrepl.LSN(300))); anchor != expected {
			t.Errorf("findRequiredAnchor(%v) = %v, expected %v", server, anchor, expected)
		}
	}
}
