package rpc

import (
	"fmt"
	"io"
	"net"
	"runtime"
	"sync"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/routing"
)

const minReadBufferBytes = 4 << 10

// inputBatch is the messages of one turn.
type inputBatch struct {
	parser   wire.Parser
	messages []wire.Message
	// frame is the shared buffer of the only message, or nil. Delivery clears it if the handler has retained it.
	frame []byte
}

// socketReader passes the input of a socket to its handler.
type socketReader struct {
	*socket
	batch       *inputBatch
	stream      net.Conn
	bufferLimit *ReceiveLimit
	// link is nil unless it is the handler.
	link *Link
	// reportedAt is when the incomplete frame began or was last reported to link, or zero between frames.
	reportedAt time.Time
	// buffer grows up to maxOwnedBufferBytes.
	buffer []byte
	// largeTurn is the turn of the last large frame. The next frame is read and decrypted
	// while it waits for the loop, which would otherwise be idle for that time.
	largeTurn sync.WaitGroup
}

func (s *socket) readFrames(stream net.Conn) error {
	r := socketReader{socket: s, batch: new(inputBatch), stream: stream, buffer: make([]byte, minReadBufferBytes)}
	defer r.largeTurn.Wait()
	if link, isLink := s.handler.(*Link); isLink {
		r.link, r.bufferLimit = link, link.callbacks.ReceiveLimit
	}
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
		if filledBytes > 0 {
			r.reportPartialFrame()
		}
	}
}

// reportPartialFrame follows a read that has left a frame incomplete. On a slow
// path a large frame takes longer than a ping may, and its peer is not silent.
func (r *socketReader) reportPartialFrame() {
	switch {
	case r.link == nil:
	case r.reportedAt.IsZero():
		r.reportedAt = time.Now()
	case time.Since(r.reportedAt) >= routing.ProbeInterval:
		r.reportedAt = time.Now()
		r.loop.Do(func() {
			if !r.isClosed {
				r.link.recordInput()
			}
		})
	}
}

// handleInput delivers the whole frames of input, and returns the size of the rest, with which r.buffer then starts.
func (r *socketReader) handleInput(input []byte) (int, error) {
	remainder, neededBytes, err := r.parseFrames(input)
	if err != nil {
		return 0, err
	}
	r.runTurn()
	if max(len(input), neededBytes) >= maxOwnedBufferBytes {
		// On one core, this would otherwise drain a bulk transfer before the writers send the next requests.
		defer runtime.Gosched()
	}
	if neededBytes > maxOwnedBufferBytes {
		return 0, r.readLargeFrame(remainder, neededBytes)
	}
	if size := len(r.buffer); neededBytes > size || len(input) == size && size < maxOwnedBufferBytes {
		r.buffer = make([]byte, min(max(2*size, neededBytes), maxOwnedBufferBytes))
	}
	return copy(r.buffer, remainder), nil
}

// parseFrames adds whole frames to the batch. It returns the incomplete one, and the size that it needs.
func (r *socketReader) parseFrames(input []byte) ([]byte, int, error) {
	for {
		message, frameBytes, err := r.batch.parser.ParseFrame(input)
		if message == nil {
			return input, frameBytes, err
		}
		r.batch.messages, input, r.reportedAt = append(r.batch.messages, message), input[frameBytes:], time.Time{}
		if r.batch.parser.IsFull() {
			r.runTurn()
		}
	}
}

func (r *socketReader) runTurn() {
	if len(r.batch.messages) > 0 {
		r.largeTurn.Wait()
		r.deliverBatch(r.batch)
	}
}

// readLargeFrame reads the frame that starts with prefix into a shared buffer, and hands it to another
// goroutine. It reads no further, so no buffer is held during a wait for the limit.
func (r *socketReader) readLargeFrame(prefix []byte, frameBytes int) error {
	maxBufferBytes := frameBytes + frameBytes/4
	releaseBytes, err := r.bufferLimit.reserveBytes(r.ctx, maxBufferBytes)
	if err != nil {
		return err
	}
	frame := acquireLargeBuffer(frameBytes, maxBufferBytes)[:frameBytes]
	expiry := time.AfterFunc(maxReservedReadDuration, releaseBytes)
	err = r.readRemainder(frame[copy(frame, prefix):])
	isReserved := expiry.Stop()
	if err == nil {
		_, _, err = r.parseFrames(frame)
	}
	if err != nil {
		releaseBytes()
		return err
	}
	r.largeTurn.Wait()
	batch := r.batch
	batch.frame, r.batch = frame, new(inputBatch)
	r.largeTurn.Go(func() {
		r.deliverBatch(batch)
		releaseIfLarge(batch.frame)
		releaseBytes()
	})
	if !isReserved {
		r.largeTurn.Wait()
	}
	return nil
}

// readRemainder is io.ReadFull for the end of a frame.
func (r *socketReader) readRemainder(remainder []byte) error {
	for len(remainder) > 0 {
		r.reportPartialFrame()
		readBytes, err := io.ReadAtLeast(r.stream, remainder, 1)
		if err != nil {
			return err
		}
		remainder = remainder[readBytes:]
	}
	return nil
}

// deliverBatch empties batch. The calls for one socket do not overlap.
func (s *socket) deliverBatch(batch *inputBatch) {
	messages := AnswerFetches(s.handler, clock.Now(), batch.messages, readerOutput{s})
	deliverMessages := func() {
		s.retainableFrame = batch.frame
		for _, message := range messages {
			if s.isClosed {
				break
			}
			if err := s.Deliver(s.loop.Now(), s, message, s.handler); err != nil {
				s.closeWithError(err)
			}
		}
		batch.frame, s.retainableFrame = s.retainableFrame, nil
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
