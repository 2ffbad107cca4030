package keyspace

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func matchOctet(word uint64, octet byte) uint64 {
	const low = 0x7f7f7f7f7f7f7f7f
	word ^= uint64(octet) * 0x0101010101010101
	return ^(word&low + low | word | low) * 0x02040810204081 >> 56
}
func slot2(key []byte) Slot {
	last := len(key) - 8
	if uint(last) > 16 {
		return GetSlot(key)
	}
	mid := last / 2
	a, b, c := binary.LittleEndian.Uint64(key), binary.LittleEndian.Uint64(key[mid:]), binary.LittleEndian.Uint64(key[last:])
	open := matchOctet(a, '{') | matchOctet(b, '{')<<(mid&63) | matchOctet(c, '{')<<(last&63)
	cl := (matchOctet(a, '}')|matchOctet(b, '}')<<(mid&63)|matchOctet(c, '}')<<(last&63))&-open ^ open&0
	start, end := bits.TrailingZeros64(open)+1, bits.TrailingZeros64(cl)
	if cl == 0 || end <= start {
		start, end = 0, len(key)
	}
	return Slot(computeCRC16(key, start, end) % SlotCount)
}

var sink uint64

func BenchmarkZZ(b *testing.B) {
	for _, f := range []struct {
		p []string
		n int
	}{{[]string{"price:{%d}", "stock:{%d}", "catalog:{%d}"}, 1000000}, {[]string{"price:{%d}", "stock:{%d}", "catalog:{%d}"}, 600000000}, {[]string{"user:%d", "session:%d"}, 100000000}} {
		var ts [4][]time.Duration
		keys := make([][]byte, 96)
		buf := make([]byte, 0, 8192)
		for i := range 40000 {
			buf = buf[:0]
			for j := range keys {
				s := len(buf)
				buf = fmt.Appendf(buf, f.p[rand.IntN(len(f.p))], rand.IntN(f.n))
				keys[j] = buf[s:]
			}
			t := time.Now()
			var x uint64
			switch i & 3 {
			case 0:
				for _, k := range keys {
					x += uint64(HashKey(k)) + uint64(GetSlot(k))
				}
			case 1:
				for _, k := range keys {
					x += uint64(HashKey(k)) + uint64(slot2(k))
				}
			case 2:
				for _, k := range keys {
					x += uint64(HashKey(k))
				}
			case 3:
				for _, k := range keys {
					x += uint64(HashKey(k))
				}
				for _, k := range keys {
					x += uint64(slot2(k))
				}
			}
			ts[i&3] = append(ts[i&3], time.Since(t))
			sink += x
		}
		for _, t := range ts {
			slices.Sort(t)
			fmt.Printf("%.1f ", float64(t[5000])/96)
		}
		fmt.Println(f)
	}
}
