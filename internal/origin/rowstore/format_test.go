package rowstore

import (
	"bytes"
	"errors"
	"testing"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
)

// FuzzParseRow checks that an accepted row is one that a write produces.
func FuzzParseRow(f *testing.F) {
	f.Add(appendRow(nil, &origin.Row{Kind: keyspace.KindValue, Index: 300, Value: []byte("v")}))
	f.Add(appendRow(nil, &origin.Row{Kind: keyspace.KindAbsent, Index: 1}))
	f.Add([]byte{0, 1})
	f.Add([]byte{byte(keyspace.KindInvalidated), 1})
	f.Add([]byte{byte(keyspace.KindValue), 0x80})
	f.Fuzz(func(t *testing.T, data []byte) {
		row, err := parseRow(data)
		if err != nil {
			if !errors.Is(err, errCorrupt) {
				t.Fatalf("error = %v, expected errCorrupt", err)
			}
			return
		}
		again, err := parseRow(appendRow(nil, &row))
		if err != nil || again.Kind != row.Kind || again.Index != row.Index || again.Version != row.Version || !bytes.Equal(again.Value, row.Value) {
			t.Fatalf("second decoding = %+v, %v, expected %+v", again, err, row)
		}
	})
}

// FuzzOutboxKey checks that keys round-trip and sort by their first index, as scans require.
func FuzzOutboxKey(f *testing.F) {
	f.Add(uint64(255), uint64(256))
	f.Add(uint64(1<<63), uint64(1))
	f.Fuzz(func(t *testing.T, first, last uint64) {
		key := buildOutboxKey(origin.Batch{First: keyspace.Index(first), Last: keyspace.Index(last)})
		if batch, err := parseOutboxKey(key); err != nil || uint64(batch.First) != first || uint64(batch.Last) != last {
			t.Fatalf("batch = %+v, %v, expected %d to %d", batch, err, first, last)
		}
		if _, err := parseOutboxKey(key[:first%uint64(len(key))]); !errors.Is(err, errCorrupt) {
			t.Fatalf("error = %v for a truncated key, expected errCorrupt", err)
		}
		if bound := buildOutboxKey(origin.Batch{First: keyspace.Index(last)}); (bytes.Compare(key, bound) < 0) != (first < last) {
			t.Fatalf("keys %x and %x are not in the order of their first indexes", key, bound)
		}
	})
}

func FuzzDecodeDescriptor(f *testing.F) {
	f.Add(wire.Append(nil, &descriptor{logID: 7}))
	f.Add([]byte{formatVersion + 1, 0, 0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second descriptor
		if wire.Decode(data, &first) != nil {
			return
		}
		if err := wire.Decode(wire.Append(nil, &first), &second); err != nil || first != second || data[0]&0x7f != formatVersion {
			t.Fatalf("second decoding of %x = %+v, %v, expected %+v in format %d", data, second, err, first, formatVersion)
		}
	})
}
