package postgres

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"reflect"
	"testing"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/origin/cdc"
	"example.com/lodestar/internal/origin/rowstore"
)

func TestStateOfFormatVersion1IsRead(t *testing.T) {
	expected := state{State: cdc.State{
		Cursor: cdc.Cursor{Anchor: cdc.Position{Sequence: 4, Stamp: 5}}, DiscardIndex: 2, HasBeenReadable: true, UsedPermitCount: cdc.AllPermits,
	}}
	var decoded state
	if err := wire.Decode([]byte("\x01\x02\x03\x04\x05\x03a/b\x01"), &decoded); err != nil || !reflect.DeepEqual(decoded, expected) {
		t.Fatalf("state is %+v (%v), expected %+v", decoded, err, expected)
	}
}

// The schema at the upgrade says nothing of the names in the WAL that is still to be decoded.
func TestNamesSwappedDuringAnUpgradeAreAGap(t *testing.T) {
	t.Parallel()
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
	history := f.connector.session.Load().core.History
	f.stopOrigin()
	const fingerprint = "schema/files"
	anchor, encoded := history.GetCursor().Anchor, []byte{2, 0, 0}
	for _, field := range []uint64{uint64(anchor.Sequence), uint64(anchor.Stamp), uint64(len(fingerprint))} {
		encoded = binary.AppendUvarint(encoded, field)
	}
	store, err := rowstore.Open(f.disk, "/origin", storeKind, rowstore.Options{Logger: slog.Default()})
	f.requireNoError(err)
	f.requireNoError(store.EnableWrites())
	_, err = store.Commit(nil, rowstore.CommitOptions{State: append(encoded, fingerprint+"\x01\x00"...)})
	f.requireNoError(errors.Join(err, store.Close()))
}
