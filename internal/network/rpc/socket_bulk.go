package rpc

import (
	"net"
	"slices"

	"example.com/lodestar/internal/format/wire"
)

// bulkMessage waits for the socket's writer to encode it.
type bulkMessage struct {
	message   wire.Message
	version   wire.Version
	byteCount int
	release   func()
}

// SendBulk is conn.Send for a message of about byteCount bytes, in no order with those of Send. A socket
// copies it outside the turns. The caller leaves message unchanged until release, which any goroutine
// may call. A connection that fails may never call it.
func SendBulk(conn Conn, message wire.Message, byteCount int, release func()) {
	s, isSocket := conn.(*socket)
	if !isSocket {
		conn.Send(message)
		release()
		return
	}
	if s.isClosed || !s.checkOutputLimit() {
		return
	}
	s.bufferedBytes.Add(int64(byteCount))
	s.mutex.Lock()
	s.bulkOutput = append(s.bulkOutput, bulkMessage{message, s.GetVersion(), byteCount, release})
	s.mutex.Unlock()
	s.scheduleFlush()
}

// writeBulkMessage writes the oldest message of SendBulk, if there is one. Other output precedes the next.
func (s *socket) writeBulkMessage(stream net.Conn) error {
	s.mutex.Lock()
	if len(s.bulkOutput) == 0 {
		s.mutex.Unlock()
		return nil
	}
	next := s.bulkOutput[0]
	if s.bulkOutput = slices.Delete(s.bulkOutput, 0, 1); len(s.bulkOutput) > 0 {
		s.signalWriter()
	}
	s.mutex.Unlock()
	frame := wire.AppendFrameOfVersion(acquireLargeBuffer(next.byteCount, maxPooledBytes), next.message, next.version)
	next.release()
	_, err := stream.Write(frame)
	releaseIfLarge(frame)
	s.bufferedBytes.Add(-int64(next.byteCount))
	return err
}

// RetainInput keeps the byte slices of the message in OnMessage valid until release, which any goroutine
// may call. They then no longer count against the ReceiveLimit. It returns nil if the message shares
// its buffer with others, as a small one does; the caller must then copy them.
func (l *Link) RetainInput() (release func()) {
	s, isSocket := l.conn.(*socket)
	if !isSocket || s.retainableFrame == nil {
		return nil
	}
	frame := s.retainableFrame
	s.retainableFrame = nil
	return func() { releaseIfLarge(frame) }
}
