package keyspace

import (
	"math/rand/v2"
	"testing"
)

func TestCRC16MatchesItsBitwiseDefinition(t *testing.T) {
	text := make([]byte, 40)
	_, _ = rand.NewChaCha8([32]byte{}).Read(text)
	for start := range len(text) + 1 {
		var expected uint16
		for end := start; ; end++ {
			if actual := computeCRC16(text, start, end); actual != expected {
				t.Fatalf("CRC of text[%d:%d] = %#x, expected %#x", start, end, actual, expected)
			}
			if end == len(text) {
				break
			}
			expected ^= uint16(text[end]) << 8
			for range 8 {
				expected = expected<<1 ^ 0x1021*(expected>>15)
			}
		}
	}
}
