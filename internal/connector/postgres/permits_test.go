package postgres

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/status"
)

const toastPagesSchema = `CREATE TABLE pages (id int PRIMARY KEY, views int, body text);
	ALTER TABLE pages ALTER body SET STORAGE EXTERNAL;
	INSERT INTO pages SELECT id, 0, repeat('x', 10000) FROM generate_series(1, 200) id`

var toastPagesTable = config.PostgresTable{Keys: "page:*", Table: "pages", KeyColumn: "id", Columns: allColumns}

func (f *testFleet) getAuditReport() (report host.AuditReport) {
	f.origin.env.Do(func() { report = f.origin.Audit.GetReport(0) })
	return report
}

func TestExportAndScanAtARateShareTheBudget(t *testing.T) {
	f := newFleet(t, productsSchema)
	f.budget = 80
	f.start(priceTable).expectValue("price:{1}", "1.00")
	result := make(chan error, 1)
	go func() { result <- f.export("/export", host.ExportOptions{}) }()
	f.scanUntil(&status.WarmRequest{RowsPerSecond: 100_000}, isScanComplete)
	f.requireNoError(<-result)
	if report := f.getAuditReport(); report.ReadsTotal < 200 || report.RejectedTotal > 0 {
		t.Errorf("the audit has %d reads and %d rejections, expected at least 200 and none", report.ReadsTotal, report.RejectedTotal)
	}
}

func TestEachQueryOfAChangingRowIsAudited(t *testing.T) {
	f := startFleet(t, toastPagesSchema, toastPagesTable)
	f.expectValue("page:0", absent)
	f.connect().Exec(t.Context(), `DO $$ BEGIN FOR i IN 1..1000 LOOP
		UPDATE pages SET views = i WHERE id = 1; COMMIT; PERFORM pg_sleep(0.001); END LOOP; END $$`)
	for deadline := time.Now().Add(time.Second); time.Now().Before(deadline); {
		f.submit(frontend.Request{Key: []byte("page:1"), IsStrict: true})
	}
	if queriedCount := int64(testutil.ToFloat64(f.backend.Metrics.QueriedKeys)); queriedCount > f.getAuditReport().ReadsTotal {
		t.Errorf("%d keys were queried, expected at most the %d audited", queriedCount, f.getAuditReport().ReadsTotal)
	}
}

func TestQueuedReadObeysALoweredBudget(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	if count := f.backend.Permits.TakePermits(20); count != 20 {
		t.Fatalf("took %d permits, expected 20", count)
	}
	saved := make(chan error, 1)
	f.origin.env.Do(func() { f.origin.SetBudget(20, func(err error) { saved <- err }) })
	f.requireNoError(<-saved)
	if _, err := f.attemptReadAtOrigin("price:{2}"); err == nil {
		t.Error("a key was queried while 20 of 20 permits were in use, expected a timeout")
	}
}

func TestLoweredBudgetIsInForceOnlyAfterRunningQueries(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	count := f.backend.Permits.TakePermits(100)
	saved := make(chan error, 1)
	f.origin.env.Do(func() { f.origin.SetBudget(20, func(err error) { saved <- err }) })
	f.requireNoError(<-saved)
	if time.Sleep(2 * wire.BudgetWindow); f.getAuditReport().Budget == 20 {
		t.Errorf("the budget 20 is in force during a query of %d rows", count)
	}
	f.backend.Permits.ReleasePermits(count)
	f.waitUntil("the budget is in force", func() bool { return f.getAuditReport().Budget == 20 })
}

func TestExportHoldsRowsWhoseChangeLackedItsToastValue(t *testing.T) {
	f := startFleet(t, toastPagesSchema, toastPagesTable)
	f.expectValue("page:0", absent)
	f.execute("UPDATE pages SET views = 1")
	f.requireNoError(f.export("/export", host.ExportOptions{}))
	f.restartNodeFrom("/export")
	earlierReadCount := f.getAuditReport().ReadsTotal
	for id := 1; id <= 200; id += 3 {
		f.expectValue(fmt.Sprint("page:", id), fmt.Sprintf(`{"id":%d,"views":1,"body":"%s"}`, id, strings.Repeat("x", 10_000)))
	}
	if missCount := f.getAuditReport().ReadsTotal - earlierReadCount; missCount > 0 {
		t.Errorf("%d reads reached the origin, expected none", missCount)
	}
}
