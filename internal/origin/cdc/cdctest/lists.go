package cdctest

import (
	"errors"
	"fmt"
	"time"

	"example.com/lodestar/internal/format/keylist"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/cdc"
	"example.com/lodestar/internal/origin/scanner"
)

// A Database has one more table, ChildFamily, like those of Families. The list "offers:{N}" has the keys of its rows whose ID divided by IDsPerList is N.
const (
	ChildFamily = "offer"
	ListFamily  = "offers"
	IDsPerList  = 100
	MaxListRows = 50
)

// formatList returns the value of a list with count children from firstID on.
func formatList(firstID, count int) string {
	keys := make([]string, count)
	for index := range keys {
		keys[index] = fmt.Sprintf("%s:{%d}", ChildFamily, firstID+index)
	}
	return string(keylist.Encode(keys))
}

func (h *harness) readAtOnce(keys ...string) []origin.ReadResult {
	encoded := make([][]byte, len(keys))
	for index, key := range keys {
		encoded[index] = []byte(key)
	}
	return h.backend.ReadRows(encoded, func([]byte) error { return nil })
}

func checkListMembership(h *harness) {
	h.expectValue("offers:{1}", absent)
	h.commitRows(ChildFamily, 100, 3, "first")
	h.expectValue("offers:{1}", formatList(100, 3))
	h.commitRows(ChildFamily, 100, 3, "second")
	h.commitRows(ChildFamily, 200, 1, "first")
	h.expectUnchanged("offers:{1}")
	h.commitRows(ChildFamily, 100, 1, absent)
	h.expectValue("offers:{1}", formatList(101, 2))
	h.commitRows(ChildFamily, 300, MaxListRows+1, "first")
	retryUntilSuccess("the read of an oversized list", func() error {
		if result := h.readAtOnce("offers:{3}")[0]; !errors.Is(result.Err, cdc.ErrListTooLarge) || result.RowCount != MaxListRows+1 {
			return fmt.Errorf("the result is %+v, expected ErrListTooLarge after %d rows", result, MaxListRows+1)
		}
		return nil
	})
	h.commitRows(ChildFamily, 300, 1, absent)
	h.expectValue("offers:{3}", formatList(301, MaxListRows))
	h.expectGapCount(0)
	requireNoError(h.database.RemoveRows(ChildFamily))
	h.expectValue("offers:{1}", absent)
}

// checkListPermits lowers the budget so far that most queries end within a list.
func checkListPermits(h *harness) {
	h.commitRows(ChildFamily, 100, 40, "first")
	h.commitRows(ChildFamily, 200, 5, "first")
	h.awaitAvailable()
	h.backend.SetBudget(200)
	expected := []string{formatList(200, 5), absent, formatList(100, 40), formatList(100, 40), formatList(200, 5)}
	retryUntilSuccess("the read of several lists", func() error {
		if usedCount := h.backend.Permits.GetUsedCount(); usedCount > 0 {
			return fmt.Errorf("%d permits are in use", usedCount)
		}
		startedAt := time.Now()
		results, rowCount := h.readAtOnce("offers:{2}", "offers:{9}", "offers:{1}", "offers:{1}", "offers:{2}"), 0
		for index, result := range results {
			if result.Err != nil {
				return result.Err
			}
			if rowCount += result.RowCount; string(result.Row.Value) != expected[index] {
				failf("list %d is %.60q, expected %.60q", index, result.Row.Value, expected[index])
			}
		}
		if usedCount := h.backend.Permits.GetUsedCount(); time.Since(startedAt) >= wire.BudgetWindow {
			return errors.New("the reads took so long that permits have expired")
		} else if rowCount < 91 || usedCount != rowCount {
			failf("%d rows were read and %d permits are in use, expected at least 91 rows, and a permit for each", rowCount, usedCount)
		}
		return nil
	})
	h.backend.SetBudget(30)
	retryUntilSuccess("the read of a list above the budget", func() error {
		if result := h.readAtOnce("offers:{1}")[0]; !errors.Is(result.Err, cdc.ErrListTooLarge) {
			return fmt.Errorf("the result is %+v, expected ErrListTooLarge", result)
		}
		return nil
	})
}

// raceSiblings has a query see the later of two commits that change one list, and not the earlier. Both are visible before the stream sends either.
func raceSiblings(h *harness, earlier Transaction) {
	const key = "offers:{1}"
	h.commitRows(ChildFamily, 102, 1, "initial")
	initialVersion := h.expectValue(key, formatList(102, 1))
	requireNoError(earlier.SetRows(ChildFamily, 100, 1, "earlier"))
	resume := h.database.PauseStreams()
	reveal, err := earlier.CommitInvisibly()
	requireNoError(err)
	h.commitRows(ChildFamily, 101, 1, "later")
	queried, isStreamed, results := make(chan struct{}, 1), make(chan struct{}), make(chan origin.ReadResult, 1)
	go func() {
		defer close(queried)
		results <- h.backend.ReadRows([][]byte{[]byte(key)}, func([]byte) error {
			queried <- struct{}{}
			<-isStreamed
			return nil
		})[0]
	}()
	<-queried
	func() {
		defer close(isStreamed)
		requireNoError(reveal())
		resume()
		retryUntilSuccess("AwaitProgress", func() error {
			_, err := h.backend.AwaitProgress()
			return err
		})
	}()
	// The state that the query saw has a version only if a snapshot of the origin happened to show it too.
	if result, version := <-results, h.expectValue(key, formatList(100, 3)); result.Err == nil && (result.Row.Version <= initialVersion || result.Row.Version >= version) {
		failf("%s is %s at version %d, but has one child at version %d, and three at version %d", key, result.Row.Value, result.Row.Version, initialVersion, version)
	}
}

func checkSiblingOrder(h *harness) { raceSiblings(h, h.begin()) }

func checkOvertakenSibling(h *harness) {
	h.backend.ChangeLimits(func(l *cdc.Limits) { l.SpillBytes, l.BacklogWindowBytes = lowSpillBytes, 0 })
	large := h.begin()
	requireNoError(large.SetRows("price", 1, 2*lowSpillBytes/len(largeValue), largeValue))
	raceSiblings(h, large)
}

func checkListPages(h *harness) {
	// List N has 6 * N rows, so the last is oversized.
	const listCount = 9
	for number := 1; number <= listCount; number++ {
		h.commitRows(ChildFamily, number*IDsPerList, 6*number, "initial")
	}
	h.loadUnstreamedRows(0)
	query, scannedCount := scanner.PageQuery{Family: ListFamily, MaxRowCount: 7}, 0
	for pageCount := 0; pageCount == 0 || query.Cursor != nil; pageCount++ {
		var page scanner.Page
		retryUntilSuccess("ScanPage", func() error {
			page = scanner.Page{}
			next, err := h.backend.ScanPage(query, &page)
			if err == nil {
				query.Cursor = next
			}
			return err
		})
		if scannedCount, query.MaxRowCount = scannedCount+page.CountRows(), 7+page.GetOverhead(); pageCount > 10*listCount {
			failf("the scan has %d lists after %d pages, expected its end", scannedCount, pageCount)
		}
	}
	if scannedCount != listCount {
		failf("the scan has %d lists, expected %d", scannedCount, listCount)
	}
	h.commitRows(ChildFamily, 206, 6, absent)
	h.commitRows(ChildFamily, 999, 1, "streamed")
	exportedRows := h.exportRows(400)
	for number := 1; number < listCount; number++ {
		if key := fmt.Sprintf("%s:{%d}", ListFamily, number); exportedRows[key] != h.readRow(key) {
			failf("the export has %+v for %s, expected %+v", exportedRows[key], key, h.lastRows[key])
		}
	}
	if row, isExported := exportedRows["offers:{9}"]; isExported {
		failf("the export has %+v for the oversized list, expected nothing", row)
	}
}
