package originlink

import (
	"slices"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
)

// maxSilentTickCount is the number of calls of HandleTick after which a Link that has repeated no query is not counted.
const maxSilentTickCount = int(queryInterval * 5 / 2 / TickInterval)

// TickInterval is the period of Announcer.HandleTick.
const TickInterval = 100 * time.Millisecond

// Announcer is an origin replica's end of every Link. The zero value is a standby's. Its methods run in turns.
type Announcer struct {
	activation wire.Activation
	clients    []*client
	byConn     map[rpc.Conn]*client
}

type client struct {
	conn rpc.Conn
	// silentTickCount stays 0 for a Link of an earlier release, which repeats no query.
	silentTickCount int
}

// HandleQuery answers the first wire.ActivationQuery on conn, and tells conn of each later change.
func (a *Announcer) HandleQuery(conn rpc.Conn) {
	if known := a.byConn[conn]; known != nil {
		known.silentTickCount = 0
		return
	}
	if a.byConn == nil {
		a.byConn = map[rpc.Conn]*client{}
	}
	a.byConn[conn] = &client{conn: conn}
	a.clients = append(a.clients, a.byConn[conn])
	conn.Send(&a.activation)
}

// HandleTick counts ticks instead of time, so that a pause of the origin silences no client.
func (a *Announcer) HandleTick() {
	for _, c := range a.clients {
		if c.conn.GetVersion() >= wire.Version7 {
			c.silentTickCount++
		}
	}
}

// GetClientCount returns the number of Links whose queries arrive. A partition that drops packets closes no connection at this end.
func (a *Announcer) GetClientCount() (count int) {
	for _, c := range a.clients {
		if c.silentTickCount < maxSilentTickCount {
			count++
		}
	}
	return count
}

// HandleClose forgets conn.
func (a *Announcer) HandleClose(conn rpc.Conn) {
	a.clients = slices.DeleteFunc(a.clients, func(c *client) bool { return c.conn == conn })
	delete(a.byConn, conn)
}

// Announce sends activation if it is a change. After the end of an activation, a Link
// stays with this replica until the connection closes, or until at most one round trip after another replica's activation.
func (a *Announcer) Announce(activation wire.Activation) {
	if activation == a.activation {
		return
	}
	a.activation = activation
	for _, c := range a.clients {
		c.conn.Send(&activation)
	}
}
