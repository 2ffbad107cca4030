package resp

import (
	"net"
	"strings"
	"testing"

	"example.com/lodestar/internal/frontend/quota"
	"example.com/lodestar/internal/security/auth"
)

// The command holds its loop for this long, and every other connection of that loop waits.
func BenchmarkClientListAtItsLimit(b *testing.B) {
	c := &connection{protocol: resp2}
	address := &net.TCPAddr{IP: net.IPv4(10, 1, 2, 3), Port: 40000}
	var slots []*connectionSlot
	for id := range int64(maxListedClientCount) {
		slot := &connectionSlot{Slot: new(quota.Slot)}
		slot.description.Store(&clientDescription{id: id, remoteAddress: address, localAddress: address, name: strings.Repeat("n", maxClientNameBytes), grant: new(auth.Grant), protocol: resp2})
		slots = append(slots, slot)
	}
	b.ReportAllocs()
	for b.Loop() {
		c.describeClients(slots...)
	}
}
