package origin

import (
	"testing"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
)

// requestCounter sums the permits that the origin requests on a connection.
type requestCounter struct {
	rpc.Conn
	requestedCount uint32
}

func (c *requestCounter) Send(message wire.Message) {
	c.requestedCount += message.(*wire.PermitQuery).RequestedCount
}

func TestScanRequestsAllItsPermitsFromTheHoldersOfShares(t *testing.T) {
	var active, standby requestCounter
	server, holder := new(Server), &session{conn: &active}
	server.shares = &shareTable{shares: []share{{holder: holder}}, sessions: []*session{{conn: &standby}, holder}}
	(&permitConsumer{server: server}).AcquirePermits(1, 100)
	if active.requestedCount != 100 || standby.requestedCount != 0 {
		t.Errorf("the active server was asked for %d permits and the standby for %d, expected 100 and 0", active.requestedCount, standby.requestedCount)
	}
}
