package postgres

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"reflect"
	"testing"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/origin/rowstore"
)

func TestStateOfFormatVersion1IsRead(t *testing.T) {
	expected := state{
		cursor: cursor{anchor: position{4, 5}}, discardIndex: 2, hasBeenReadable: true, usedPermitCount: allPermits,
		legacy: &legacyGeneration{generation{baseIndex: 2, startLSN: 3}, "a/b"},
	}
	var decoded state
	if err := wire.Decode([]byte("\x01\x02\x03\x04\x05\x03a/b\x01"), &decoded); err != nil || !reflect.DeepEqual(decoded, expected) {
		t.Fatalf("state is %+v (%v), expected %+v", decoded, err, expected)
	}
}

// Format 2 has one fingerprint of all tables instead of a definition for each family.
func TestStateOfFormatVersion2Continues(t *testing.T) {
	for statement, expectedGapCount := range map[string]float64{"UPDATE products SET price = 7": 0, "ALTER TABLE products ALTER price TYPE numeric(10, 2) USING 7": 1} {
		t.Run(statement, func(t *testing.T) {
			f := startFleet(t, productsSchema+"; ALTER TABLE products REPLICA IDENTITY FULL", priceTable)
			f.expectValue("price:{1}", "1.00")
			f.stopOriginWithFormatVersion2()
			f.execute(statement)
			f.startOrigin()
			f.expectValue("price:{1}", "7.00")
			f.expectGapCount(expectedGapCount)
		})
	}
}

// The schema at the upgrade has the stored fingerprint, and says nothing of the names in the WAL that is still to be decoded.
func TestNamesSwappedDuringAnUpgradeAreAGap(t *testing.T) {
	const swap = "ALTER TABLE products RENAME price TO kept; ALTER TABLE products RENAME cost TO price; ALTER TABLE products RENAME kept TO cost;"
	for name, prefix := range map[string]string{
		"swap": "", "drop and swap": "ALTER TABLE products DROP unused;", "grant and swap": "GRANT SELECT (ctid) ON products TO PUBLIC;",
	} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, `CREATE TABLE products (id int PRIMARY KEY, unused int, price int, cost int);
				ALTER TABLE products REPLICA IDENTITY FULL; INSERT INTO products VALUES (1, 0, 100, 60)`, priceTable)
			f.expectValue("price:{1}", "100")
			f.stopOriginWithFormatVersion2()
			f.execute(prefix + swap + "UPDATE products SET cost = 150, price = 70;" + swap)
			f.startOrigin()
			f.expectValue("price:{1}", "150")
		})
	}
}

// stopOriginWithFormatVersion2 leaves the state that the earlier release would have for priceTable.
func (f *testFleet) stopOriginWithFormatVersion2() {
	f.stopOrigin()
	fingerprint, err := queryText(f.Context(), f.connect(), legacyFingerprintQuery,
		f.execute("SELECT ARRAY['products'::regclass::oid]"), `{"price:{*}"}`, "{id}", "{price}", f.config.GetSlot(), "{}")
	f.requireNoError(err)
	anchor, encoded := f.backend.applier.savedCursor.anchor, []byte{2, 0, 0}
	for _, field := range []uint64{uint64(anchor.commitLSN), uint64(anchor.commitUnixMicro), uint64(len(fingerprint))} {
		encoded = binary.AppendUvarint(encoded, field)
	}
	store, err := rowstore.Open(f.disk, "/origin", storeKind, rowstore.Options{Logger: slog.Default()})
	f.requireNoError(err)
	f.requireNoError(store.EnableWrites())
	_, err = store.Commit(nil, rowstore.CommitOptions{State: append(encoded, fingerprint+"\x01\x00"...)})
	f.requireNoError(errors.Join(err, store.Close()))
}
