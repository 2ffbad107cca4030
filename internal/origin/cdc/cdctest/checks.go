package cdctest

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/cdc"
	"example.com/lodestar/internal/origin/scanner"
)

// A transaction of so many rows of largeValue exceeds both a block of a stream, and the lowered size from which it moves to disk.
const (
	largeRowCount = 6000
	lowSpillBytes = 1 << 20
)

var largeValue = strings.Repeat("x", 1000)

// Checks is the suite.
var Checks = []Check{
	{"MarkerFollowsEachEarlierCommit", checkMarkerFollowsCommits},
	{"OnlyTheLastStateOfATransactionCounts", checkLastState},
	{"AbortedChangesAreOmitted", checkAbortedChanges},
	{"LargeTransactionIsApplied", checkLargeTransaction},
	{"InvisibleCommitIsHeldBack", checkInvisibleCommit},
	{"VersionDeterminesValueUnderLoad", checkConcurrentCommits},
	{"StreamResumesWithoutAGap", checkResumption},
	{"UnstreamedChangeIsAGapOfItsFamily", checkRemovedRows},
	{"LostPositionIsAGap", checkLostPosition},
	{"WritesApplyInOrder", checkWrites},
	{"ScanReadsEachRowOnce", checkScan},
	{"ExportHoldsEachRow", checkExport},
	{"ListFollowsItsRows", checkListMembership},
	{"EachRowOfAListTakesAPermit", checkListPermits},
	{"SnapshotOfAListIsAPrefix", checkSiblingOrder},
	{"SnapshotOfAListIncludesOvertakenCommits", checkOvertakenSibling},
	{"PagesHoldWholeLists", checkListPages},
	{"ReplicaTakesOverWithoutAGap", checkTakeover},
	{"ReplicaRepeatsUnappliedCommits", checkTakeoverOfUnappliedCommits},
	{"DeposedReplicaIsFenced", checkFence},
}

// loadUnstreamedRows gives the database rows that only a query can find.
func (h *harness) loadUnstreamedRows(count int) {
	h.stopOrigin()
	for _, family := range Families {
		h.commitRows(family, 1, count, "initial")
	}
	requireNoError(h.database.DropPosition())
	h.startOrigin()
	h.awaitAvailable()
}

func checkMarkerFollowsCommits(h *harness) {
	for count := range 30 {
		expected := strconv.Itoa(count)
		h.commitRows("price", 1, 1, expected)
		retryUntilSuccess("AwaitProgress", func() error {
			_, err := h.backend.AwaitProgress()
			return err
		})
		row, err := h.backend.ReadRow([]byte("price:{1}"))
		if requireNoError(err); string(row.Value) != expected {
			failf("the store has %q after a marker, expected %q", row.Value, expected)
		}
	}
}

func checkLastState(h *harness) {
	h.commitRows("price", 1, 2, "first")
	earlierVersion := max(h.expectValue("price:{1}", "first"), h.expectValue("price:{2}", "first"))
	t := h.begin()
	requireNoError(errors.Join(t.SetRows("price", 1, 2, "second"), t.SetRows("price", 1, 1, "third"), t.SetRows("price", 2, 1, absent), t.Commit()))
	if version := max(h.expectValue("price:{1}", "third"), h.expectValue("price:{2}", absent)); version != earlierVersion+2 {
		failf("the last version is %d after %d, expected one record for each of two keys", version, earlierVersion)
	}
}

func checkAbortedChanges(h *harness) {
	h.commitRows("price", 1, 1, "kept")
	h.expectValue("price:{1}", "kept")
	aborted := h.begin()
	requireNoError(aborted.SetRows("price", 1, largeRowCount, largeValue))
	h.expectUnchanged("price:{1}")
	requireNoError(aborted.Abort())
	t := h.begin()
	requireNoError(t.SetRows("stock", 1, 1, "committed"))
	requireNoError(t.RunAndRollBack(func() { requireNoError(t.SetRows("price", 1, largeRowCount, largeValue)) }))
	requireNoError(t.Commit())
	h.expectValue("stock:{1}", "committed")
	h.expectUnchanged("price:{1}")
	h.expectValue("price:{2}", absent)
}

func checkLargeTransaction(h *harness) {
	h.backend.ChangeLimits(func(l *cdc.Limits) { l.SpillBytes, l.BacklogWindowBytes = lowSpillBytes, 0 })
	h.commitRows("price", 1, largeRowCount, largeValue)
	h.commitRows("price", 2, 1, "later")
	h.expectValue("price:{1}", largeValue)
	h.expectValue("price:{2}", "later")
	// The next stream must repeat the transaction, of which the store has a part.
	h.stopOrigin()
	h.startOrigin()
	h.awaitAvailable()
	h.expectLargeTransactionStored()
}

// expectLargeTransactionStored checks that a new stream has completed the transaction, without a gap or a repeated change.
func (h *harness) expectLargeTransactionStored() {
	h.expectUnchanged("price:{1}")
	h.expectUnchanged("price:{2}")
	row, err := h.backend.ReadRow(fmt.Appendf(nil, "price:{%d}", largeRowCount))
	if requireNoError(err); string(row.Value) != largeValue {
		failf("the store has %.40q for the transaction's last row, expected its value", row.Value)
	}
	h.expectGapCount(0)
}

func checkInvisibleCommit(h *harness) {
	h.commitRows("price", 1, 2, "old")
	h.expectValue("price:{1}", "old")
	t := h.begin()
	requireNoError(t.SetRows("price", 1, 1, "new"))
	reveal, err := t.CommitInvisibly()
	requireNoError(err)
	h.commitRows("price", 2, 1, "later")
	h.expectValue("price:{2}", "later")
	h.expectUnchanged("price:{1}")
	h.stopOrigin()
	h.startOrigin()
	h.expectUnchanged("price:{1}")
	requireNoError(reveal())
	h.expectValue("price:{1}", "new")
	h.expectUnchanged("price:{2}")
	h.expectGapCount(0)
}

func checkConcurrentCommits(h *harness) {
	const commitCount = 200
	h.commitRows("price", 1, 1, "0")
	firstVersion := h.expectValue("price:{1}", "0")
	results := make(chan error, 1)
	go func() {
		var err error
		for count := 1; count <= commitCount && err == nil; count++ {
			var t Transaction
			if t, err = h.database.Begin(); err == nil {
				err = errors.Join(t.SetRows("price", 1, 1, strconv.Itoa(count)), t.Commit())
			}
		}
		results <- err
	}()
	for len(results) == 0 {
		if row := h.readRow("price:{1}"); row.value != fmt.Sprint(row.version-firstVersion) {
			failf("version %d has the value %q, expected %d: each commit has one record", row.version, row.value, row.version-firstVersion)
		}
	}
	requireNoError(<-results)
	h.expectValue("price:{1}", strconv.Itoa(commitCount))
}

func checkResumption(h *harness) {
	h.commitRows("price", 1, 3, "first")
	h.expectValue("price:{1}", "first")
	requireNoError(h.database.Disconnect())
	h.commitRows("price", 2, 1, "during a disconnect")
	h.expectValue("price:{2}", "during a disconnect")
	h.expectGapCount(0)
	h.stopOrigin()
	h.commitRows("price", 3, 1, "during a restart")
	h.startOrigin()
	h.expectValue("price:{3}", "during a restart")
	h.expectUnchanged("price:{1}")
	h.expectUnchanged("price:{2}")
	h.expectGapCount(0)
}

func checkRemovedRows(h *harness) {
	for _, family := range Families {
		h.commitRows(family, 1, 1, "first")
		h.expectValue(family+":{1}", "first")
	}
	requireNoError(h.database.RemoveRows("price"))
	h.expectValue("price:{1}", absent)
	h.commitRows("price", 1, 1, "second")
	h.expectValue("price:{1}", "second")
	h.expectGapCount(1)
	h.stopOrigin()
	requireNoError(h.database.RemoveRows("price"))
	h.startOrigin()
	h.expectValue("price:{1}", absent)
	h.expectUnchanged("stock:{1}")
}

func checkLostPosition(h *harness) {
	h.commitRows("price", 1, 1, "first")
	h.expectValue("price:{1}", "first")
	h.expectValue("stock:{1}", absent)
	h.loadUnstreamedRows(1)
	h.expectValue("price:{1}", "initial")
	h.expectValue("stock:{1}", "initial")
	h.expectValue("stock:{2}", absent)
	h.expectGapCount(1)
}

func checkWrites(h *harness) {
	first, second := []byte("price:{1}"), []byte("price:{2}")
	var outcomes []origin.Outcome
	retryUntilSuccess("the writes", func() error {
		outcomes = h.backend.ApplyWrites([]origin.Write{
			{Key: first, Value: []byte("a")}, {Key: first, Value: []byte("a")}, {Key: second, Value: []byte("b")},
			{Key: second, IsDelete: true}, {Key: second, IsDelete: true}, {Key: first, Value: []byte("c")},
		})()
		if slices.ContainsFunc(outcomes, func(outcome origin.Outcome) bool { return outcome.Status != wire.WriteRefused }) {
			return nil
		}
		return errors.New(outcomes[0].Reason)
	})
	for index, outcome := range outcomes {
		if outcome.Status != wire.WriteSequenced || index > 0 && outcome.Version <= outcomes[index-1].Version {
			failf("outcomes are %+v, expected each write to be sequenced with a higher version", outcomes)
		}
	}
	if !outcomes[3].Existed || outcomes[4].Existed {
		failf("Existed of the deletes is %t and %t, expected true and false", outcomes[3].Existed, outcomes[4].Existed)
	}
	if h.expectValue("price:{1}", "c") != outcomes[5].Version || h.expectValue("price:{2}", absent) != outcomes[4].Version {
		failf("rows are %+v, expected the versions of %+v", h.lastRows, outcomes)
	}
	// The database, and not only the store, must have the writes.
	h.loadUnstreamedRows(0)
	h.expectValue("price:{1}", "c")
	h.expectValue("price:{2}", absent)
}

func checkScan(h *harness) {
	const rowCount, pageRowCount = 25, 7
	h.loadUnstreamedRows(rowCount)
	query, scannedCount := scanner.PageQuery{MaxRowCount: pageRowCount}, 0
	for isLast := false; !isLast && scannedCount <= len(Families)*rowCount; isLast = query.Cursor == nil {
		var page scanner.Page
		retryUntilSuccess("ScanPage", func() error {
			page = scanner.Page{}
			next, err := h.backend.ScanPage(query, &page)
			if err == nil {
				query.Cursor = next
			}
			return err
		})
		if scannedCount += page.CountRows(); page.CountRows() > pageRowCount {
			failf("a page has %d rows, expected at most %d", page.CountRows(), pageRowCount)
		}
	}
	if scannedCount != len(Families)*rowCount {
		failf("the scan has %d rows, expected %d", scannedCount, len(Families)*rowCount)
	}
}

func checkExport(h *harness) {
	const rowCount = 25
	h.loadUnstreamedRows(rowCount)
	h.commitRows("price", rowCount, 2, "streamed")
	exportedRows := h.exportRows(200)
	for family, lastID := range map[string]int{"price": rowCount + 1, "stock": rowCount} {
		for id := 1; id <= lastID; id++ {
			if key := fmt.Sprintf("%s:{%d}", family, id); exportedRows[key] != h.readRow(key) {
				failf("the export has %+v for %s, expected %+v", exportedRows[key], key, h.lastRows[key])
			}
		}
	}
}
