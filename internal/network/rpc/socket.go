package rpc

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"

	"example.com/lodestar/internal/format/wire"
)

// socket is the production Conn. Output accumulates while the previous write is
// in progress, so batches grow with load.
type socket struct {
	Endpoint
	loop    *Loop
	handler Handler
	ctx     context.Context
	cancel  context.CancelCauseFunc

	// These fields are accessed in turns.
	isClosed    bool
	isUnflushed bool
	// retainableFrame is the buffer of the message that is being delivered, if it has one of its own.
	retainableFrame []byte

	mutex      sync.Mutex // guards output, bulkOutput and wasBatchLarge
	output     []byte
	bulkOutput []bulkMessage
	// wasBatchLarge predicts that the next output needs a shared buffer.
	wasBatchLarge bool

	bufferedBytes atomic.Int64
	wakeWriter    chan struct{}
}

func newSocket(loop *Loop, handler Handler) *socket {
	ctx, cancel := context.WithCancelCause(loop.ctx)
	s := &socket{loop: loop, handler: handler, ctx: ctx, cancel: cancel, output: []byte(wire.Preamble), wakeWriter: make(chan struct{}, 1)}
	s.bufferedBytes.Store(int64(len(s.output)))
	return s
}

func (s *socket) Send(message wire.Message) {
	if s.isClosed {
		return
	}
	s.appendOutput(message)
	s.scheduleFlush()
}

func (s *socket) scheduleFlush() {
	if !s.isUnflushed {
		s.isUnflushed = true
		s.loop.unflushed = append(s.loop.unflushed, s)
	}
}

// checkOutputLimit reports whether the socket accepts more output.
func (s *socket) checkOutputLimit() bool {
	if bufferedBytes := s.GetBufferedBytes(); bufferedBytes > s.loop.MaxBufferedBytes {
		// Every later message is dropped too, so the stream has no hole.
		s.cancel(fmt.Errorf("%d bytes are unsent, which exceeds the limit of %d", bufferedBytes, s.loop.MaxBufferedBytes))
	}
	return s.ctx.Err() == nil
}

func (s *socket) appendOutput(message wire.Message) {
	if !s.checkOutputLimit() {
		return
	}
	s.mutex.Lock()
	if s.output == nil && s.wasBatchLarge {
		s.output = acquireLargeBuffer(maxOwnedBufferBytes, maxPooledBytes)
	}
	previousSize := len(s.output)
	s.output = wire.AppendFrameOfVersion(s.output, message, s.GetVersion())
	s.bufferedBytes.Add(int64(len(s.output) - previousSize))
	s.mutex.Unlock()
}

func (s *socket) GetBufferedBytes() int { return int(s.bufferedBytes.Load()) }

func (s *socket) Close() {
	s.isClosed = true
	s.cancel(net.ErrClosed)
}

func (s *socket) flush() {
	s.isUnflushed = false
	s.signalWriter()
}

func (s *socket) signalWriter() {
	select {
	case s.wakeWriter <- struct{}{}:
	default:
	}
}

func (s *socket) reportFailure(cause error) {
	s.cancel(cause)
	s.loop.Do(func() { s.closeWithError(cause) })
}

// closeWithError runs in a turn.
func (s *socket) closeWithError(cause error) {
	s.cancel(cause)
	if s.isClosed {
		return
	}
	if errors.Is(cause, wire.ErrMalformed) {
		s.loop.logger.Warn("closed an RPC connection", "error", cause)
	}
	s.isClosed = true
	s.handler.HandleClose(s, cause)
}

// run moves messages over stream until either direction fails, and returns the cause.
func (s *socket) run(stream net.Conn) error {
	context.AfterFunc(s.ctx, func() { _ = stream.Close() })
	var writer sync.WaitGroup
	writer.Go(func() { s.cancel(s.writeFrames(stream)) })
	s.cancel(s.readFrames(stream))
	writer.Wait()
	return context.Cause(s.ctx)
}

func (s *socket) writeFrames(stream net.Conn) error {
	var batch []byte
	for {
		s.mutex.Lock()
		if batch, s.output = s.output, batch[:0]; len(batch) > 0 {
			s.wasBatchLarge = len(batch) > maxOwnedBufferBytes/2
		}
		s.mutex.Unlock()
		if len(batch) > 0 {
			if _, err := stream.Write(batch); err != nil {
				return err
			}
			s.bufferedBytes.Add(-int64(len(batch)))
		}
		batch = releaseIfLarge(batch)
		if err := s.writeBulkMessage(stream); err != nil {
			return err
		}
		select {
		case <-s.wakeWriter:
		case <-s.ctx.Done():
			return nil
		}
	}
}
