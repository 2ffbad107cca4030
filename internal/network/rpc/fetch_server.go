package rpc

import (
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
)

// Output is the sending side of a Conn, for use outside the turns.
type Output interface {
	Send(message wire.Message)
	GetBufferedBytes() int
}

// FetchServer is an optional interface of a Handler that can answer some fetches without a turn.
type FetchServer interface {
	// AnswerFetches runs concurrently with the turns and with itself. It returns the
	// messages that still need HandleMessage, in their order and in the memory of messages.
	AnswerFetches(receivedAt clock.Instant, messages []wire.Message, output Output) []wire.Message
}

// AnswerFetches calls the method of a handler that is a FetchServer, and otherwise returns messages.
func AnswerFetches(handler Handler, receivedAt clock.Instant, messages []wire.Message, output Output) []wire.Message {
	if server, isServer := handler.(FetchServer); isServer {
		return server.AnswerFetches(receivedAt, messages, output)
	}
	return messages
}
