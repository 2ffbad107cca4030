package postgres

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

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
