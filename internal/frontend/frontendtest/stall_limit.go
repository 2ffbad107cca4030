package frontendtest

import (
	"net"
	"time"
)

// StallLimitedConn gives each Read and Write of a test's client its own timeout.
// One deadline for the whole connection would bound the speed of the machine.
type StallLimitedConn struct {
	net.Conn
	Timeout time.Duration
}

func (c StallLimitedConn) Read(destination []byte) (int, error) {
	_ = c.SetReadDeadline(time.Now().Add(c.Timeout)) // It fails only on a closed socket, which Read reports.
	return c.Conn.Read(destination)
}

func (c StallLimitedConn) Write(data []byte) (int, error) {
	_ = c.SetWriteDeadline(time.Now().Add(c.Timeout))
	return c.Conn.Write(data)
}
