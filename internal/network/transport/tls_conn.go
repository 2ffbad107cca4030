package transport

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	maxRecordBytes = 16 << 10
	maxBatchBytes  = 8 * maxRecordBytes
	// maxHandshakeBytes bounds the input of a peer that has proved nothing. crypto/tls allows 256 KiB.
	maxHandshakeBytes = 16 << 10
)

var batchPool = sync.Pool{New: func() any { return new([]byte) }}

// TLSConn is a connection whose handshake has completed.
type TLSConn struct {
	*tls.Conn
	// OnClose, if not nil, runs in each call of Close. Set it before the connection is shared.
	OnClose    func()
	records    *recordStream
	writeMutex sync.Mutex
}

// Write sends large data in one system call per batch, instead of one per record.
func (c *TLSConn) Write(data []byte) (writtenBytes int, err error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if len(data) <= maxRecordBytes || c.records.hasBufferLimit {
		return c.Conn.Write(data)
	}
	batch := batchPool.Get().(*[]byte)
	defer batchPool.Put(batch)
	for part := range slices.Chunk(data, maxBatchBytes) {
		c.records.beginBatch(batch)
		_, err := c.Conn.Write(part)
		if err = cmp.Or(err, c.records.sendBatch()); err != nil {
			return writtenBytes, err
		}
		writtenBytes += len(part)
	}
	return writtenBytes, nil
}

// Close differs from that of tls.Conn in that a peer that does not read cannot hold it for 5 s.
func (c *TLSConn) Close() error {
	if c.OnClose != nil {
		c.OnClose()
	}
	defer time.AfterFunc(closeNotifyTimeout, func() { _ = c.records.Close() }).Stop()
	return c.Conn.Close()
}

// recordStream is the stream under a tls.Conn.
type recordStream struct {
	net.Conn
	// handshake is nil once the handshake has ended.
	handshake *handshake
	// hasBufferLimit is Options.HasBufferLimit of an accepted connection.
	hasBufferLimit bool
	cursor         recordCursor

	// mutex orders a batch and the alerts that a concurrent Read or Close sends.
	mutex sync.Mutex
	batch *[]byte
}

func (s *recordStream) beginBatch(batch *[]byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	*batch, s.batch = (*batch)[:0], batch
}

func (s *recordStream) sendBatch() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, err := s.Conn.Write(*s.batch)
	s.batch = nil
	return err
}

// NetConn lets a multiplex.Loop reach the socket.
func (s *recordStream) NetConn() net.Conn { return s.Conn }

func (s *recordStream) Read(destination []byte) (int, error) {
	if s.handshake == nil {
		return s.readRecords(destination)
	}
	s.handshake.releaseSlot()
	if s.handshake.receivedBytes > maxHandshakeBytes {
		return 0, fmt.Errorf("handshake has %d bytes, expected at most %d", s.handshake.receivedBytes, maxHandshakeBytes)
	}
	size, err := s.readRecords(destination)
	if s.handshake.receivedBytes += size; err == nil {
		err = s.handshake.acquireSlot()
	}
	return size, err
}

// readRecords takes more system calls for a connection whose memory has a limit, to keep its input buffer small.
func (s *recordStream) readRecords(destination []byte) (int, error) {
	if s.hasBufferLimit {
		destination = destination[:min(len(destination), s.cursor.getReadLimit())]
	}
	size, err := s.Conn.Read(destination)
	s.cursor.advance(destination[:size])
	return size, err
}

func (s *recordStream) Write(data []byte) (int, error) {
	if s.handshake != nil {
		// Each side computes between a read and its next write.
		s.handshake.releaseSlot()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.batch != nil {
		*s.batch = append(*s.batch, data...)
		return len(data), nil
	}
	return s.Conn.Write(data)
}
