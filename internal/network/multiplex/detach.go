package multiplex

import "net"

// Detach removes a polled stream without unsent output from its loop, and returns it as a blocking connection.
func Detach(attached Stream) net.Conn {
	s := attached.(*stream)
	c := s.socket.(*polledSocket).conn
	c.mutex.Lock()
	c.stream, c.isJoined = nil, false
	c.mutex.Unlock()
	s.handler = nil
	s.loop.removeStream(s)
	return s.conn
}
