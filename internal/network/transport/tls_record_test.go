package transport

import (
	"encoding/binary"
	"testing"
)

func TestReadLimitEndsWithTheRecord(t *testing.T) {
	var stream []byte
	var expectedLimits []int // indexed by offset
	for _, bodyBytes := range []int{3, 0, 300, 1} {
		stream = append(binary.BigEndian.AppendUint16(append(stream, 23, 3, 3), uint16(bodyBytes)), make([]byte, bodyBytes)...)
		expectedLimits = append(expectedLimits, readAheadBytes, 4, 3, 2, 1)
		for remainingBytes := bodyBytes; remainingBytes > 0; remainingBytes-- {
			expectedLimits = append(expectedLimits, remainingBytes)
		}
	}
	for stepBytes := 1; stepBytes < len(stream); stepBytes++ {
		var cursor recordCursor
		for offset := stepBytes; offset < len(stream); offset += stepBytes {
			if cursor.advance(stream[offset-stepBytes : offset]); cursor.getReadLimit() != expectedLimits[offset] {
				t.Fatalf("limit = %d at offset %d in steps of %d, expected %d", cursor.getReadLimit(), offset, stepBytes, expectedLimits[offset])
			}
		}
	}
}
