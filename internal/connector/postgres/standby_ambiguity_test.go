package postgres

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"example.com/lodestar/internal/verify/knownissue"
)

func TestCascadingHostIsNotTakenForAnUnlistedStandbyOfADefaultName(t *testing.T) {
	const expected = "not a known address of the primary"
	f := startFleet(t, productsSchema, priceTable)
	cascading := (&testFleet{T: t, server: f.startStandby()}).startStandby()
	f.stopOrigin()
	f.config.URL = formatMultiHostURL(getSocketDirectory(f.server), getSocketDirectory(cascading))
	if _, err := ClassifyStandbys(t.Context(), f.config); !strings.Contains(fmt.Sprint(err), expected) {
		t.Errorf("ClassifyStandbys = %v, expected %s", err, expected)
	}
	f.startOrigin()
	f.waitUntilFollowing(1)
	f.expectNoProgress()
	f.waitForStatus(expected)
	f.attachStandby(cascading, f.server, defaultStandbyName)
	f.expectValue("price:{1}", "1.00")
	f.promoteStandby(cascading)
	f.expectNoProgress()
}

func TestPromotionOfAStandbyThatTheRoleCannotSeeEndsNoRefusal(t *testing.T) {
	f, _ := startFleetWithPassword(t)
	f.execute("REVOKE pg_read_all_stats FROM shop")
	standby := f.startStandby()
	f.waitForStatus("pg_read_all_stats")
	f.promoteStandby(standby)
	f.expectNoProgress()
	f.withdrawStandby(defaultStandbyName)
	f.expectProgressFor(missingStandbyDelay)
}

// recordSendersAt records a listing at position 200 whose senders have flushed it, and returns an error if a marker there counts.
func recordSendersAt(set *standbySet, policy *standbyPolicy, senderIDs ...int64) (*senderListing, error) {
	listing := &senderListing{FlushedLSN: 200}
	for _, id := range senderIDs {
		listing.Senders = append(listing.Senders, walSender{ID: id, Name: "replica", ApplicationName: "replica", FlushedLSN: 200, firstSeenLSN: 100})
	}
	set.recordListing(listing, policy)
	for _, progress := range set.listProgress(listing, policy) {
		if progress.acknowledgedLSN < listing.FlushedLSN {
			return listing, nil
		}
	}
	return listing, fmt.Errorf("a marker counts with the members %+v, expected a wait for the promoted standby", set.members)
}

func TestNewStandbyDoesNotReplaceAMissingOneOfItsName(t *testing.T) {
	set, policy := new(standbySet), new(standbyPolicy)
	_, _ = recordSendersAt(set, policy, 1)
	if _, err := recordSendersAt(set, policy); err != nil {
		t.Fatal(err)
	}
	_, symptom := recordSendersAt(set, policy, 2)
	knownissue.ExpectFailure(t, symptom)
}

func TestCascadingHostIsNotTakenForAnUnlistedStandbyOfAConfiguredName(t *testing.T) {
	set, policy, primary := new(standbySet), new(standbyPolicy), serverIdentity{7, 1, 9}
	report := hostReport{probeResult: probeResult{endpoint: endpoint{host: "db-3", port: 5432}, serverIdentity: serverIdentity{7, 1, 11}}}
	report.receiver.IsStandby, report.receiver.CanSeeReceiver, report.receiver.Name = true, true, "replica"
	report.receiver.Timeline, report.receiver.FlushedLSN, report.receiver.SenderHost = 1, 200, "db-2"
	policy.hosts = []string{"db-3:5432"}
	listing, err := recordSendersAt(set, policy, 1)
	if err != nil {
		t.Fatal(err)
	}
	_ = set.recordReport(&report, primary, listing, policy) // A fix returns an error.
	_, symptom := recordSendersAt(set, policy, 1)
	knownissue.ExpectFailure(t, symptom)
}

func TestRepeatedWithdrawalOfASharedNameKeepsTheOtherStandby(t *testing.T) {
	set, policy := new(standbySet), new(standbyPolicy)
	_, _ = recordSendersAt(set, policy, 1, 2)
	_, err := recordSendersAt(set, policy, 2)
	if err := errors.Join(err, set.withdrawStandby("replica", nil)); err != nil {
		t.Fatal(err)
	}
	_ = set.withdrawStandby("replica", nil) // A fix may return an error.
	_, symptom := recordSendersAt(set, policy)
	knownissue.ExpectFailure(t, symptom)
}

func TestStandbyWithASharedNameIsWithdrawnBeforeItStops(t *testing.T) {
	set, policy := new(standbySet), &standbyPolicy{hosts: []string{"db-2:5432", "db-3:5432"}}
	_, _ = recordSendersAt(set, policy, 1, 2)
	for index, address := range policy.hosts {
		set.recordStandbyHost(listedHost{address: address, name: "replica", senderIDs: []int64{1, 2}, startUnixMicro: int64(index)})
	}
	knownissue.ExpectFailure(t, set.withdrawStandby("db-2:5432", policy.hosts))
}

func TestSlotlessStandbyThatWasPromotedWhileTheOriginWasDownStopsProgress(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	f.stopOrigin()
	standby, err := f.server.StartStandby()
	f.requireNoError(err)
	t.Cleanup(func() { f.requireNoError(standby.Close()) })
	f.promoteStandby(standby)
	f.waitUntil("the WAL sender has exited", func() bool {
		return f.execute("SELECT count(*) FROM pg_stat_replication WHERE application_name = '"+defaultStandbyName+"'") == "0"
	})
	f.startOrigin()
	var symptom error
	f.waitUntil("a marker counts, or a standby is missing", func() bool {
		if _, err := f.backend.AwaitProgress(); err == nil {
			symptom = errors.New("AwaitProgress = nil, expected an error after the promotion")
		}
		return symptom != nil || f.connector.getStandbyMonitor().describeMissing() != nil
	})
	knownissue.ExpectFailure(t, symptom)
}

// The former primary restarts as a standby, and is promoted to timeline 2 after the member was promoted.
func TestUnlistedStandbyIsNotTakenForAPrimaryThatWasPromotedAgain(t *testing.T) {
	set, policy := &standbySet{timeline: timelineFloor{7, 1}}, new(standbyPolicy)
	_, _ = recordSendersAt(set, policy, 1)
	set.recordPrimary(serverIdentity{7, 2, 9}, "db-1:5432")
	_, symptom := recordSendersAt(set, policy)
	knownissue.ExpectFailure(t, symptom)
}
