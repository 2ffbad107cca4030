package wire

import (
	"bytes"
	"encoding/binary"
	"testing"
)

func FuzzVarintParsersMatchTheStandardLibrary(f *testing.F) {
	for shift := range 64 {
		for _, value := range []uint64{1 << shift, 1<<shift - 1, 0xa5c3_96e1_5a3c_691e >> shift} {
			for _, tail := range [][]byte{nil, {0}, bytes.Repeat([]byte{0xff}, 12), {0x80, 0x02, 0xff, 1, 2, 3, 4, 5}} {
				f.Add(append(binary.AppendUvarint(nil, value), tail...))
				f.Add(append(binary.AppendUvarint([]byte{17}, value), tail...))
			}
		}
	}
	parseExpected := func(data []byte) (uint64, []byte) {
		if value, size := binary.Uvarint(data); size > 0 {
			return value, data[size:]
		}
		return 0, nil
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		expectedFirst, expected := parseExpected(data)
		if value, remainder := parseUvarint(data); value != expectedFirst || len(remainder) != len(expected) || (remainder == nil) != (expected == nil) {
			t.Fatalf("parseUvarint(%x) = %d, %x; expected %d, %x", data, value, remainder, expectedFirst, expected)
		}
		expectedSecond, expected := parseExpected(expected)
		first, second, remainder := parseUvarintPair(data)
		if first != expectedFirst || second != expectedSecond || len(remainder) != len(expected) || (remainder == nil) != (expected == nil) {
			t.Fatalf("parseUvarintPair(%x) = %d, %d, %x; expected %d, %d, %x", data, first, second, remainder, expectedFirst, expectedSecond, expected)
		}
	})
}
