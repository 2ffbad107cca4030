package router

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"runtime"
	"sync"

	"example.com/lodestar/internal/clock"
)

// DriverOptions configures a Driver. A zero field selects its default.
type DriverOptions struct {
	// Dial is plain TCP by default. A turn writes to a TCP connection without a goroutine switch.
	Dial func(ctx context.Context, region, hostPort string) (net.Conn, error)
	// GetTLSConfig returns what secures the next connection, or nil. An empty ServerName stands for the address's host.
	GetTLSConfig func() *tls.Config
	// Now is clock.Now by default.
	Now func() clock.Instant
}

// Driver runs a Router over sockets. Its methods are safe for concurrent use, outside turns.
type Driver struct {
	Router *Router
	// Executors has one element per dispatcher. The first reads all connections.
	Executors []*Executor

	options    DriverOptions
	goroutines sync.WaitGroup
	// flushes holds a task for each socket that has new output. The next turn to end runs them.
	flushes taskStack
	spread  spread
	// inputLoop starts with the first TCP connection to a node.
	inputLoop     *inputLoop
	inputLoopOnce sync.Once
}

// NewDriver returns a driver that has started to connect. By default, config.DispatcherCount follows GOMAXPROCS.
func NewDriver(config Config, options DriverOptions) *Driver {
	if options.Now == nil {
		options.Now = clock.Now
	}
	if options.GetTLSConfig == nil {
		options.GetTLSConfig = func() *tls.Config { return nil }
	}
	if options.Dial == nil {
		options.Dial = func(ctx context.Context, _, hostPort string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", hostPort)
		}
	}
	config.DispatcherCount = cmp.Or(config.DispatcherCount, CountDispatchers(runtime.GOMAXPROCS(0)))
	d := &Driver{options: options}
	d.Router = New(options.Now(), config, socketTransport{d})
	for _, dispatcher := range d.Router.GetDispatchers() {
		d.Executors = append(d.Executors, newExecutor(d, dispatcher))
	}
	d.Do(func(clock.Instant) {})
	return d
}

// Do runs callback in a turn of the first dispatcher, and returns after it.
func (d *Driver) Do(callback func(now clock.Instant)) { d.Executors[0].Do(callback) }

// drainFullInboxes follows a turn with input. It keeps a reader from getting ahead of a dispatcher without bound.
func (d *Driver) drainFullInboxes() {
	for _, e := range d.Executors {
		if e.IsInboxFull() {
			e.Do(func(clock.Instant) {})
		}
	}
}

// getInputLoop returns nil where the system has no poller.
func (d *Driver) getInputLoop() *inputLoop {
	d.inputLoopOnce.Do(func() { d.inputLoop = startInputLoop(d) })
	return d.inputLoop
}

// Close fails the pending operations, and waits until the connections have closed.
func (d *Driver) Close() {
	d.Do(d.Router.Close)
	for _, e := range d.Executors {
		e.Do(func(clock.Instant) {})
		e.timer.Stop()
	}
	d.goroutines.Wait()
	if d.inputLoop != nil {
		d.inputLoop.stop()
	}
}
