package postgres

import (
	"fmt"
	"testing"

	"example.com/lodestar/internal/origin"
)

// A cancel request that arrives during a commit stays pending. The server raises its error when it logs the duration of the finished COMMIT.
func TestCancelRequestDuringACommitNeitherRefusesNorRepeatsItsWrites(t *testing.T) {
	t.Parallel()
	for name, writes := range map[string][]origin.Write{
		"single":      buildSets("price:{%d}", 7, 1),
		"conditional": {expectedWrite{key: "price:{7}", value: "70", condition: ifEqual("7.00")}.build()},
		"batch":       buildSets("price:{%d}", 7, minBatchWrites),
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, productsSchema, "log_duration = on").start(priceTable)
			f.expectValue("price:{1}", "1.00")
			f.requireMissingStandby()
			outcomes := make(chan []origin.Outcome, 1)
			go func() { outcomes <- f.backend.ApplyWrites(writes)() }()
			const isWriter = "application_name LIKE 'lodestar-writer%' AND wait_event = 'SyncRep'"
			resumeWriter := f.pauseBackend(isWriter)
			// The server releases waiting commits in order, so the end of this one shows that the writer is released too.
			later := f.connect()
			laterResult := later.Exec(t.Context(), "SELECT pg_logical_emit_message(true, 'test', '')")
			f.waitUntil("a later commit waits", func() bool {
				return f.execute(fmt.Sprint("SELECT wait_event FROM pg_stat_activity WHERE pid = ", later.PID())) == "SyncRep"
			})
			f.alterSystem("synchronous_standby_names = ''")
			f.requireNoError(laterResult.Close())
			f.execute("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE " + isWriter)
			resumeWriter()
			f.expectStatuses(<-outcomes, nil)
			f.expectRecordCount(len(writes))
		})
	}
}
