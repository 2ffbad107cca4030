package postgres

import (
	"encoding/json"
	"testing"
)

// stalledControlFileSchema makes a statement wait for advisory lock 1 after it has read a timeline, as a descheduled backend does.
const stalledControlFileSchema = `
	ALTER FUNCTION pg_catalog.pg_control_recovery RENAME TO read_control_recovery;
	CREATE FUNCTION pg_catalog.pg_control_recovery(OUT min_recovery_end_timeline int, OUT unused int) LANGUAGE plpgsql AS 'BEGIN
		min_recovery_end_timeline := (read_control_recovery()).min_recovery_end_timeline; PERFORM pg_advisory_xact_lock_shared(1); END'`

// A primary of an earlier timeline counts as a former one, for which no marker waits.
func TestReportDuringAPromotionShowsNoPrimaryOfAnEarlierTimeline(t *testing.T) {
	f := newFleet(t, stalledControlFileSchema)
	server, err := f.server.StartStandby()
	f.requireNoError(err)
	t.Cleanup(func() { f.requireNoError(server.Close()) })
	standby := &testFleet{T: t, server: server}
	holder, reporter := standby.connect(), standby.connect()
	f.executeOn(holder, "SELECT pg_advisory_lock(1)")
	pending := reporter.Exec(t.Context(), prepareReportStatement+"; EXECUTE report")
	f.waitUntil("the report has read a timeline", func() bool {
		return f.executeOn(holder, "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'advisory'") == "1"
	})
	f.executeOn(holder, "SELECT pg_promote(); SELECT pg_advisory_unlock(1)")
	results, err := pending.ReadAll()
	f.requireNoError(err)
	var report hostReport
	f.requireNoError(json.Unmarshal(results[1].Rows[0][0], &report))
	if !report.IsStandby && report.Timeline != 2 {
		t.Errorf("the report shows a primary of timeline %d, expected a standby or timeline 2", report.Timeline)
	}
}
