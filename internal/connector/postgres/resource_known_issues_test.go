package postgres

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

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
	_, symptom := f.readAtOrigin("price:{1}")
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

func TestManyMissesOfALockedPartitionRefuseNoMissOfAnother(t *testing.T) {
	f := startFleet(t, twoPartitionsSchema, writableItemTable)
	f.expectValue("item:0", "stored")
	f.executeOn(f.connect(), "BEGIN; LOCK high")
	var keys [][]byte
	for id := 1200; id >= 999; id-- {
		keys = append(keys, fmt.Appendf(nil, "item:%d", id))
	}
	symptom := f.backend.ReadRows(keys, skipReservation)[len(keys)-1].Err
	if symptom != nil && !hasCode(symptom, codeLockNotAvailable) {
		t.Fatal(symptom)
	}
	knownissue.ExpectFailure(t, symptom)
}
