package rpc

import (
	"fmt"
	"io"
	"net"
	"runtime"
	"sync"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
)

const minReadBufferBytes = 4 << 10

// inputBatch is the messages of one turn.
type inputBatch struct {
	parser   wire.Parser
	messages []wire.Message
}

// socketReader passes the input of a socket to its handler.
type socketReader struct {
	*socket
	batch *inputBatch
	// buffer is owned, or a shared one while a larger frame arrives.
	buffer, owned []byte
	// largeTurn is the turn of the last large frame. The next frame is read and decrypted
	// while it waits for the loop, which would otherwise be idle for that time.
	largeTurn sync.WaitGroup
}

func (s *socket) readFrames(stream net.Conn) error {
	r := socketReader{socket: s, batch: new(inputBatch), owned: make([]byte, minReadBufferBytes)}
	defer r.largeTurn.Wait()
	r.buffer = r.owned
	preamble := r.buffer[:len(wire.Preamble)]
	if _, err := io.ReadFull(stream, preamble); err != nil {
		return err
	}
	if string(preamble) != wire.Preamble {
		return fmt.Errorf("%w: %s sent preamble %q, expected %q", wire.ErrMalformed, stream.RemoteAddr(), preamble, wire.Preamble)
	}
	for filledBytes := 0; ; {
		readBytes, err := stream.Read(r.buffer[filledBytes:])
		if err == nil {
			filledBytes, err = r.handleInput(r.buffer[:filledBytes+readBytes])
		}
		if err != nil {
			return err
		}
	}
}

// handleInput delivers the whole frames of input, and returns the size of the rest, with which r.buffer then starts.
func (r *socketReader) handleInput(input []byte) (int, error) {
	remainder, neededBytes, err := r.parseFrames(input)
	if err != nil {
		return 0, err
	}
	previous, hasMessages := r.buffer, len(r.batch.messages) > 0
	switch {
	case hasMessages && len(previous) > maxOwnedBufferBytes:
		r.moveRemainder(remainder, neededBytes)
		r.startLargeTurn(previous)
	case hasMessages || len(remainder) < len(input) || neededBytes > len(previous):
		r.runTurn()
		if len(input) == len(r.owned) {
			neededBytes = max(neededBytes, min(len(r.owned)+1, maxOwnedBufferBytes))
		}
		r.moveRemainder(remainder, neededBytes)
		releaseIfLarge(previous)
	}
	if hasMessages && len(input) >= maxOwnedBufferBytes {
		// On one core, this would otherwise drain a bulk transfer before the writers send the next requests.
		runtime.Gosched()
	}
	return len(remainder), nil
}

// parseFrames adds whole frames to the batch. It returns the incomplete one, and the size that it needs.
func (r *socketReader) parseFrames(input []byte) ([]byte, int, error) {
	for {
		message, frameBytes, err := r.batch.parser.ParseFrame(input)
		if message == nil {
			return input, frameBytes, err
		}
		r.batch.messages, input = append(r.batch.messages, message), input[frameBytes:]
		if r.batch.parser.IsFull() {
			r.runTurn()
		}
	}
}

// moveRemainder selects a buffer of at least neededBytes, and copies remainder to its start.
func (r *socketReader) moveRemainder(remainder []byte, neededBytes int) {
	switch {
	case neededBytes > maxOwnedBufferBytes:
		r.buffer = acquireLargeBuffer(neededBytes)
		r.buffer = r.buffer[:cap(r.buffer)]
	case neededBytes > len(r.owned):
		r.owned = make([]byte, min(max(2*len(r.owned), neededBytes), maxOwnedBufferBytes))
		r.buffer = r.owned
	default:
		r.buffer = r.owned
	}
	copy(r.buffer, remainder)
}

func (r *socketReader) runTurn() {
	if len(r.batch.messages) > 0 {
		r.largeTurn.Wait()
		r.deliverBatch(r.batch)
	}
}

// startLargeTurn hands the batch, and the buffer that it refers to, to another goroutine.
func (r *socketReader) startLargeTurn(buffer []byte) {
	r.largeTurn.Wait()
	batch := r.batch
	r.batch = new(inputBatch)
	r.largeTurn.Go(func() {
		r.deliverBatch(batch)
		releaseIfLarge(buffer)
	})
}

// deliverBatch empties batch. The calls for one socket do not overlap.
func (s *socket) deliverBatch(batch *inputBatch) {
	messages := AnswerFetches(s.handler, clock.Now(), batch.messages, readerOutput{s})
	deliverMessages := func() {
		for _, message := range messages {
			if !s.isClosed {
				s.Deliver(s.loop.Now(), s, message, s.handler)
			}
		}
	}
	if len(messages) > 0 {
		if _, isRequest := messages[0].(*wire.Fetch); isRequest {
			s.loop.DoRequest(deliverMessages)
		} else {
			s.loop.Do(deliverMessages)
		}
	}
	if len(messages) < len(batch.messages) {
		s.signalWriter()
	}
	clear(batch.messages)
	batch.messages = batch.messages[:0]
	batch.parser.Reset()
}

// readerOutput is the Output of deliverBatch, which alone changes the socket's version.
type readerOutput struct{ *socket }

func (o readerOutput) Send(message wire.Message) { o.appendOutput(message) }
