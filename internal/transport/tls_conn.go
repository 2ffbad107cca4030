package transport

import (
	"crypto/tls"
	"net"
	"time"
)

// TLSConn is a connection whose handshake has completed.
type TLSConn struct {
	*tls.Conn
	records *recordStream
}

// Close differs from that of tls.Conn in that a peer that does not read cannot hold it for 5 s.
func (c *TLSConn) Close() error {
	defer time.AfterFunc(closeNotifyTimeout, func() { _ = c.records.Close() }).Stop()
	return c.Conn.Close()
}

// recordStream is the stream under a tls.Conn.
type recordStream struct {
	net.Conn
	// handshake is nil once the handshake has ended.
	handshake *handshake
}

// NetConn lets multiplex.FindConn reach the socket.
func (s *recordStream) NetConn() net.Conn { return s.Conn }

func (s *recordStream) Read(destination []byte) (int, error) {
	if s.handshake == nil {
		return s.Conn.Read(destination)
	}
	s.handshake.releaseSlot()
	size, err := s.Conn.Read(destination)
	if err == nil {
		err = s.handshake.acquireSlot()
	}
	return size, err
}

func (s *recordStream) Write(data []byte) (int, error) {
	if s.handshake != nil {
		// Each side computes between a read and its next write.
		s.handshake.releaseSlot()
	}
	return s.Conn.Write(data)
}
