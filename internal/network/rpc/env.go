// Package rpc connects roles. Each role is a single-threaded state machine that
// reaches time, randomness, the network and blocking work only through an Env,
// so the same code runs in production (Loop) and in a seeded simulation.
package rpc

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
)

// Env runs a state machine in turns. Turns never overlap, and they must not
// block. Only Do, DoRequest and GetStepDetector may be called from outside a turn.
type Env interface {
	// Now returns a clock reading taken at the start of this turn, after the
	// turn's messages were received.
	Now() clock.Instant
	// GetTurnDuration returns how long this turn has run so far.
	GetTurnDuration() time.Duration
	// GetStepDetector returns the process's detector, whose DetectStep runs at the start of each turn.
	GetStepDetector() *clock.StepDetector
	// After runs callback in a later turn, after at least delay.
	After(delay time.Duration, callback func())
	// Defer runs callback at the end of this turn. A turn delivers the
	// messages of one socket read, or hundreds of them, so Defer is the place to flush a batch.
	Defer(callback func())
	// DeferBatch is Defer, except that the turns which are already waiting may run first.
	// Under load, callback thereby handles the work of several turns at once.
	DeferBatch(callback func())
	// RunParallel calls task for each index below count, concurrently and in any order, within this
	// turn. A task must not block, and may call no method of the Env but Now and GetStepDetector.
	RunParallel(count int, task func(index int))
	// Go runs work, which may block, outside the turns, and then runs done in
	// a turn. Calls may run concurrently and finish in any order.
	Go(work, done func())
	// Dial starts connecting. Messages sent before it completes are buffered.
	// A failure is reported through handler.HandleClose, in a later turn.
	Dial(address Address, handler Handler) Conn
	// Random returns the source of all of the state machine's randomness.
	Random() *rand.Rand
	// Do runs callback as a turn and returns after it.
	Do(callback func())
	// DoRequest is Do for a turn that starts requests. Other turns go first (I9).
	DoRequest(callback func())
}

// Conn is an ordered, bidirectional stream of messages. It is comparable. Its
// methods are called in turns.
type Conn interface {
	// Send encodes message before it returns and never blocks. It does nothing
	// on a closed connection. A connection whose buffer passes the transport's
	// limit fails, so bulk senders check GetBufferedBytes first.
	Send(message wire.Message)
	// GetBufferedBytes returns the bytes that were sent and not yet written.
	GetBufferedBytes() int
	// GetVersion returns the latest version that both ends know. Send omits the fields
	// of later versions, but the caller must not send their message types. It is final
	// from a Link's OnConnect, and at the other end from that link's first message.
	GetVersion() wire.Version
	// Close discards buffered output and unread input. The handler gets no
	// further call for this connection, HandleClose included.
	Close()
}

// Handler receives the events of connections, in turns.
type Handler interface {
	// HandleMessage handles one message. The byte slices in message, and a Fetch
	// or FetchReply itself, are valid only until it returns.
	HandleMessage(conn Conn, message wire.Message)
	// HandleClose reports that conn failed or that the remote end closed it.
	HandleClose(conn Conn, cause error)
}

// DeferQueue holds the callbacks of Env.Defer.
type DeferQueue []func()

// Run runs and removes the callbacks in order, including any that they add.
func (q *DeferQueue) Run() {
	for doneCount := 0; doneCount != len(*q); doneCount++ {
		(*q)[doneCount]()
	}
	clear(*q)
	*q = (*q)[:0]
}

// Repeat runs callback every interval, for as long as env runs.
func Repeat(env Env, interval time.Duration, callback func()) {
	env.After(interval, func() {
		callback()
		Repeat(env, interval, callback)
	})
}

// Address locates a process. Its text form is region@host:port.
type Address struct {
	Region   string
	HostPort string
}

func (a Address) String() string { return a.Region + "@" + a.HostPort }

// UnmarshalText parses region@host:port.
func (a *Address) UnmarshalText(text []byte) error {
	region, hostPort, _ := strings.Cut(string(text), "@")
	if _, _, err := net.SplitHostPort(hostPort); err != nil || region == "" {
		return fmt.Errorf("address is %q, expected region@host:port", text)
	}
	*a = Address{Region: region, HostPort: hostPort}
	return nil
}
