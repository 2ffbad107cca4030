package originlink

import (
	"slices"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
)

// Announcer is an origin replica's end of every Link. The zero value is a standby's. Its methods run in turns.
type Announcer struct {
	activation wire.Activation
	conns      []rpc.Conn
}

// HandleQuery answers a wire.ActivationQuery, and tells conn of each later change.
func (a *Announcer) HandleQuery(conn rpc.Conn) {
	if !slices.Contains(a.conns, conn) {
		a.conns = append(a.conns, conn)
	}
	conn.Send(&a.activation)
}

// GetClientCount returns the number of Links that are connected.
func (a *Announcer) GetClientCount() int { return len(a.conns) }

// HandleClose forgets conn.
func (a *Announcer) HandleClose(conn rpc.Conn) {
	a.conns = slices.DeleteFunc(a.conns, func(other rpc.Conn) bool { return other == conn })
}

// Announce sends activation if it is a change. After the end of an activation, a Link
// stays with this replica until the connection closes, or until at most one round trip after another replica's activation.
func (a *Announcer) Announce(activation wire.Activation) {
	if activation == a.activation {
		return
	}
	a.activation = activation
	for _, conn := range a.conns {
		conn.Send(&activation)
	}
}
