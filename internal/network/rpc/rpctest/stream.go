package rpctest

import (
	"bytes"

	"example.com/lodestar/internal/network/rpc"
)

// StreamHandler receives the events of one Stream, in turns.
type StreamHandler interface {
	HandleInput(data []byte)
	HandleClose(cause error)
}

// Stream is one end of a connection that carries bytes instead of messages. It has the same faults.
type Stream struct{ conn *conn }

// streamAdapter is the rpc.Handler of a Stream's connection, which delivers no message.
type streamAdapter struct {
	rpc.Handler
	stream StreamHandler
}

func (a streamAdapter) HandleClose(_ rpc.Conn, cause error) { a.stream.HandleClose(cause) }

// ListenForStreams calls accept for each incoming stream. accept runs outside the process's turns.
func (p *Process) ListenForStreams(accept func(Stream) StreamHandler) { p.acceptStream = accept }

// DialStream is Dial for a Stream.
func (p *Process) DialStream(address rpc.Address, handler StreamHandler) Stream {
	return Stream{p.connect(address, streamAdapter{stream: handler}, func(target *Process) *conn {
		if target.acceptStream == nil {
			return nil
		}
		accepted := target.addConn(nil)
		accepted.handler = streamAdapter{stream: target.acceptStream(Stream{accepted})}
		return accepted
	})}
}

// Write copies data and sends it, sometimes in two parts.
func (s Stream) Write(data []byte) {
	random, firstSize := s.conn.process.world.random, len(data)
	if random.IntN(8) == 0 {
		firstSize = random.IntN(len(data) + 1)
	}
	for _, part := range [][]byte{data[:firstSize], data[firstSize:]} {
		if len(part) > 0 && !s.conn.isFailed {
			s.conn.transmit(bytes.Clone(part))
		}
	}
}

// Close discards unread input. The handler gets no further call.
func (s Stream) Close() { s.conn.Close() }
