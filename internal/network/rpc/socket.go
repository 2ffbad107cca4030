package rpc

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"sync"
	"sync/atomic"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
)

const (
	minReadBufferBytes = 4 << 10
	// A reader yields after minYieldBytes of input. On one core it would otherwise drain a
	// bulk transfer before the writers send the next requests, and then wait for them.
	minYieldBytes = 64 << 10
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

	mutex  sync.Mutex // guards output and wasBatchLarge
	output []byte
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
	if !s.isUnflushed {
		s.isUnflushed = true
		s.loop.unflushed = append(s.loop.unflushed, s)
	}
}

// readerOutput is the Output of the reading goroutine, which alone changes the version.
type readerOutput struct{ *socket }

func (o readerOutput) Send(message wire.Message) { o.appendOutput(message) }

func (s *socket) appendOutput(message wire.Message) {
	if bufferedBytes := s.GetBufferedBytes(); bufferedBytes > s.loop.MaxBufferedBytes {
		// Every later message is dropped too, so the stream has no hole.
		s.cancel(fmt.Errorf("%d bytes are unsent, which exceeds the limit of %d", bufferedBytes, s.loop.MaxBufferedBytes))
	}
	if s.ctx.Err() != nil {
		return
	}
	s.mutex.Lock()
	if s.output == nil && s.wasBatchLarge {
		s.output = acquireLargeBuffer(maxOwnedBufferBytes)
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
	s.loop.Do(func() {
		if errors.Is(cause, wire.ErrMalformed) {
			s.loop.logger.Warn("closed an RPC connection", "error", cause)
		}
		if !s.isClosed {
			s.isClosed = true
			s.handler.HandleClose(s, cause)
		}
	})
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
		select {
		case <-s.wakeWriter:
		case <-s.ctx.Done():
			return nil
		}
	}
}

func (s *socket) readFrames(stream net.Conn) error {
	owned := make([]byte, minReadBufferBytes)
	buffer := owned
	if _, err := io.ReadFull(stream, buffer[:len(wire.Preamble)]); err != nil {
		return err
	}
	if preamble := buffer[:len(wire.Preamble)]; string(preamble) != wire.Preamble {
		return fmt.Errorf("%w: %s sent preamble %q, expected %q", wire.ErrMalformed, stream.RemoteAddr(), preamble, wire.Preamble)
	}
	var parser wire.Parser
	var messages []wire.Message
	deliverMessages := func() {
		for _, message := range messages {
			if !s.isClosed {
				s.Deliver(s, message, s.handler)
			}
		}
	}
	runTurn := func() {
		receivedCount := len(messages)
		if messages = AnswerFetches(s.handler, clock.Now(), messages, readerOutput{s}); len(messages) > 0 {
			if _, isRequest := messages[0].(*wire.Fetch); isRequest {
				s.loop.DoRequest(deliverMessages)
			} else {
				s.loop.Do(deliverMessages)
			}
		}
		if len(messages) < receivedCount {
			s.signalWriter()
		}
		clear(messages)
		messages = messages[:0]
		parser.Reset()
	}
	for filledBytes := 0; ; {
		readBytes, err := stream.Read(buffer[filledBytes:])
		if err != nil {
			return err
		}
		filledBytes += readBytes
		remainder := buffer[:filledBytes]
		var neededBytes int
		for {
			var message wire.Message
			if message, neededBytes, err = parser.ParseFrame(remainder); err != nil {
				return err
			}
			if message == nil {
				break
			}
			messages, remainder = append(messages, message), remainder[neededBytes:]
			if parser.IsFull() {
				runTurn()
			}
		}
		if len(messages) > 0 {
			runTurn()
			if filledBytes >= minYieldBytes {
				runtime.Gosched()
			}
		}
		next := buffer
		switch isShared := len(buffer) > maxOwnedBufferBytes; {
		case neededBytes > max(len(buffer), maxOwnedBufferBytes):
			next = acquireLargeBuffer(neededBytes)
			next = next[:cap(next)]
		case isShared && neededBytes <= len(owned):
			next = owned
		case !isShared && (filledBytes == len(owned) || neededBytes > len(owned)) && len(owned) < maxOwnedBufferBytes:
			owned = make([]byte, min(max(2*len(owned), neededBytes), maxOwnedBufferBytes))
			next = owned
		}
		if len(next) != len(buffer) {
			copy(next, remainder)
			releaseIfLarge(buffer)
		} else if len(remainder) < filledBytes {
			copy(buffer, remainder)
		}
		buffer, filledBytes = next, len(remainder)
	}
}
