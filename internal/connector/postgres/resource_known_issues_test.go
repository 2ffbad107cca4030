package postgres

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector/postgres/mapping"
	"example.com/lodestar/internal/origin/cdc"
	"example.com/lodestar/internal/verify/knownissue"
)

// The proxy limits the stream to about 3 MB/s, as the WAL sender's CPU does for a larger update.
func TestBulkUpdateAboveTheStreamRateDelaysNoOtherFamily(t *testing.T) {
	f := newFleet(t, productsSchema+"; CREATE TABLE pages (id int PRIMARY KEY, body text)")
	proxy := f.startProxy()
	f.start(priceTable, bodyTable).expectValue("price:{1}", "1.00")
	proxy.delay.Store(int64(20 * time.Millisecond))
	f.execute("INSERT INTO pages SELECT generate_series(1, 200), repeat('x', 100000)")
	_, symptom := f.attemptReadAtOrigin("price:{1}")
	if symptom != nil && !errors.Is(symptom, cdc.ErrBehind) {
		t.Fatal(symptom)
	}
	knownissue.ExpectIntermittentFailure(t, symptom)
}

func TestPublicationRejectsNoUpdateWhileAPrimaryKeyIsReplaced(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.execute("ALTER TABLE products DROP CONSTRAINT products_pkey")
	symptom := f.connect().Exec(t.Context(), "UPDATE products SET price = 7").Close()
	if symptom != nil && !strings.Contains(symptom.Error(), "does not have a replica identity") {
		t.Fatal(symptom)
	}
	knownissue.ExpectFailure(t, symptom)
}

// The test observes the cause, because the timeout needs hundreds of MB and depends on the machine.
func TestQueryLeavesALargeCompressedJSONValueInTheServer(t *testing.T) {
	f := startFleet(t, fmt.Sprintf("CREATE TABLE pages (id int PRIMARY KEY, body jsonb); INSERT INTO pages VALUES (1, to_jsonb(repeat('x', %d)))", 2*mapping.MaxRowBytes),
		config.PostgresTable{Keys: "body:<id>", Table: "pages", ValueColumn: "body"})
	query := f.awaitFamily("body").BuildLookup([][]string{{"1"}})
	result := f.openRowReader().conn.ExecParams(t.Context(), "SELECT octet_length(body::text) FROM ("+query.Text+") queried (id, body)", query.Arguments, query.Types, nil, nil).Read()
	f.requireNoError(result.Err)
	var symptom error
	if byteCount := result.Rows[0][0]; byteCount != nil {
		symptom = fmt.Errorf("the query returns a value of %s bytes, expected NULL", byteCount)
	}
	knownissue.ExpectFailure(t, symptom)
}

func TestLargeRowWithAPaddedKeyCausesNoGap(t *testing.T) {
	f := startFleet(t, "CREATE TABLE pages (body text, id char(5000) PRIMARY KEY, price int); INSERT INTO pages VALUES ('', 'short', 1)",
		config.PostgresTable{Keys: "price:<id>", Table: "pages", ValueColumn: "price"})
	f.expectValue("price:short", "1")
	f.execute(fmt.Sprintf("INSERT INTO pages VALUES (repeat('x', %d), 'other', 1); UPDATE pages SET price = 2 WHERE id = 'short'", mapping.MaxRowBytes-1000))
	f.expectOnlyAGap("price:short", "1", "2")
	var symptom error
	if gapCount := testutil.ToFloat64(f.backend.Metrics.Gaps); gapCount > 0 {
		symptom = fmt.Errorf("the gap count is %v, expected 0", gapCount)
	}
	knownissue.ExpectFailure(t, symptom)
}
