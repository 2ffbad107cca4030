package multiplex

import (
	"errors"
	"math"
	"os"
	"slices"
	"sync"
	"time"

	"example.com/lodestar/internal/network/rawsocket"
)

const (
	blockingReadBytes = 4 << 10
	// blockingWriteBytes is the step in which the unsent bytes fall.
	blockingWriteBytes = 64 << 10
)

// blockingSocket adapts a connection that no poller can watch, with a goroutine that
// reads and, while there is output, one that writes.
type blockingSocket struct {
	stream *stream
	// consumed lets the reader reuse its buffer. Closing it ends the reader.
	consumed chan struct{}

	mutex    sync.Mutex // guards the fields below
	received []byte
	// queued holds steps in allocations of their own, so that it retains no more than is unsent.
	queued [][]byte
	// unsentBytes covers queued and the write in progress.
	unsentBytes       int
	readErr, writeErr error
}

func startBlockingSocket(s *stream) *blockingSocket {
	b := &blockingSocket{stream: s, consumed: make(chan struct{}, 1)}
	// Otherwise a write waits until a third of the kernel's buffer is free, and a slow client seems to have stopped.
	rawsocket.LimitUnsentBytes(s.conn, 2*blockingWriteBytes)
	go b.runReader()
	return b
}

func (b *blockingSocket) runReader() {
	buffer := make([]byte, blockingReadBytes)
	for isOpen, wasFull := true, false; isOpen; {
		read := b.stream.conn.Read
		if wasFull {
			read = b.readBuffered
		}
		size, err := read(buffer)
		wasFull = size == len(buffer)
		hasMore := wasFull || rawsocket.HasInput(b.stream.conn)
		b.mutex.Lock()
		b.received, b.readErr = buffer[:size], err
		b.stream.isReadable.Store(true) // HasInput must not be false between these.
		b.stream.isReadPending.Store(hasMore)
		b.mutex.Unlock()
		b.stream.wakeForInput()
		if err != nil {
			return
		}
		if size > 0 {
			_, isOpen = <-b.consumed
		}
	}
}

// readBuffered returns the input that a layer such as TLS holds, without waiting for the socket.
func (b *blockingSocket) readBuffered(destination []byte) (int, error) {
	conn := b.stream.conn
	_ = conn.SetReadDeadline(time.Unix(1, 0)) // It fails only on a closed connection, which Read reports.
	size, err := conn.Read(destination)
	_ = conn.SetReadDeadline(time.Time{})
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return size, nil
	}
	return size, err
}

func (b *blockingSocket) read(destination []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	size := copy(destination, b.received)
	b.received = b.received[size:]
	if len(b.received) > 0 {
		return size, nil
	}
	if size > 0 {
		b.consumed <- struct{}{}
	}
	return size, b.readErr
}

func (b *blockingSocket) write(data []byte) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.writeErr != nil || len(data) == 0 {
		return b.writeErr
	}
	if b.unsentBytes == 0 {
		go b.runWriter()
	}
	for step := range slices.Chunk(data, blockingWriteBytes) {
		b.queued = append(b.queued, slices.Clone(step))
	}
	b.unsentBytes += len(data)
	return nil
}

func (b *blockingSocket) runWriter() {
	defer b.stream.Wake()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for len(b.queued) > 0 && b.writeErr == nil {
		data := b.queued[0]
		b.queued[0], b.queued = nil, b.queued[1:]
		b.mutex.Unlock()
		_, err := b.stream.conn.Write(data)
		b.mutex.Lock()
		b.unsentBytes, b.writeErr = b.unsentBytes-len(data), err
	}
	b.queued, b.unsentBytes = nil, 0
}

// countUnreadBytes cannot see into the connection, and so returns an upper bound.
func (*blockingSocket) countUnreadBytes() int { return math.MaxInt }

func (b *blockingSocket) getUnsentBytes() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.unsentBytes
}

func (b *blockingSocket) close() {
	close(b.consumed)
	_ = b.stream.conn.Close()
}

// channelPoller watches no socket, so each of its streams is a blockingSocket.
type channelPoller chan struct{}

func newChannelPoller() channelPoller { return make(channelPoller, 1) }

func (channelPoller) watch(*stream) bool { return false }

// signal does not block, because a loop sends one signal between two rounds.
func (p channelPoller) signal() { p <- struct{}{} }

func (p channelPoller) run(l *Loop) {
	for range p {
		if l.runRound() == roundFinal {
			return
		}
	}
}
