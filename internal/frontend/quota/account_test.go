package quota

import (
	"testing"

	"example.com/lodestar/internal/frontend"
)

func TestTwoClassesCannotTakeTheReserveOfTheThird(t *testing.T) {
	const limitBytes = 4 << 20
	for last, expectedBytes := range []int{limitBytes / 8, limitBytes / 16, limitBytes / 16} {
		bufferLimit := frontend.NewBufferLimit(limitBytes)
		accounts := []*Account{{BufferLimit: bufferLimit}, {BufferLimit: bufferLimit.ForWrites()}, {BufferLimit: bufferLimit.ForConnections()}}
		for offset := range accounts {
			account := accounts[(last+1+offset)%len(accounts)]
			for account.Reserve(1 << 10) {
			}
		}
		if usedBytes := accounts[last].GetUsedBytes(); usedBytes != expectedBytes || bufferLimit.GetUsedBytes() != limitBytes {
			t.Errorf("class %d got %d of %d used bytes, expected %d of %d", last, usedBytes, bufferLimit.GetUsedBytes(), expectedBytes, limitBytes)
		}
	}
}
