package loadgen

import (
	"slices"
	"testing"

	"example.com/lodestar/internal/verify/history"
)

func TestSlotMapSkipsReplicas(t *testing.T) {
	const primary, replica = "*3\r\n$1\r\nh\r\n:1\r\n$1\r\na\r\n", "*3\r\n$1\r\nh\r\n:2\r\n$1\r\nb\r\n"
	reader := replyReader{input: []byte("*1\r\n*5\r\n:0\r\n:16383\r\n" + primary + replica + replica)}
	slots, err := reader.readSlots(map[string]history.NodeID{"h:1": 1, "h:2": 2})
	if expected := (slotMap{{16383, 1}}); err != nil || !slices.Equal(slots, expected) || len(reader.input) > 0 {
		t.Errorf("slots = %v with error %v and unread input %q, expected %v", slots, err, reader.input, expected)
	}
}
