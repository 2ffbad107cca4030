package sim

import (
	"time"

	"github.com/zeebo/xxh3"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/network/rpc/rpctest"
	"example.com/lodestar/internal/router"
)

// maxWakeDelay bounds the time for which a woken dispatcher waits for a processor.
const maxWakeDelay = 500 * time.Microsecond

// routerDriver runs the production router in the turns of a process.
type routerDriver struct {
	*router.Router
	fleet     *fleet
	process   *process
	executors []*routerExecutor
}

// routerExecutor runs the turns of one dispatcher.
type routerExecutor struct {
	*router.Dispatcher
	process *process
	wakeAt  clock.Instant
}

func (f *fleet) startRouter(p *process, options router.Config) *routerDriver {
	d := &routerDriver{fleet: f, process: p}
	options.Random, options.DispatcherCount = f.random, 1<<f.random.IntN(3)
	d.Router = router.New(p.Now(), options, d)
	for _, dispatcher := range d.GetDispatchers() {
		d.executors = append(d.executors, &routerExecutor{Dispatcher: dispatcher, process: p})
	}
	d.executors[0].runEmptyTurn()
	p.onStop = append(p.onStop, func() {
		statistics := d.GetStatistics()
		f.result.Counters["router: resend"] += int64(statistics.ResendCount)
		f.result.Counters["router: hedge"] += int64(statistics.HedgeCount)
	})
	return d
}

// selectDispatcher ignores the connection, as production does.
func (d *routerDriver) selectDispatcher() int {
	index := d.fleet.random.IntN(len(d.executors))
	if index > 0 {
		d.fleet.result.Counters["router: page of a further dispatcher"]++
	}
	return index
}

// Do implements gateway.Dispatcher.
func (e *routerExecutor) Do(callback func(now clock.Instant)) {
	now := e.process.Now()
	e.BeginTurn(now)
	callback(now)
	if wakeAt := e.Advance(now); e.wakeAt <= now || wakeAt < e.wakeAt {
		// An idle router's time is too distant for the clock's drift to be applied to it.
		e.wakeAt = min(max(wakeAt, now+1), now.Add(time.Minute))
		e.process.After(e.wakeAt.Sub(now), e.handleTimer)
	}
}

func (e *routerExecutor) runEmptyTurn() { e.Do(func(clock.Instant) {}) }

func (e *routerExecutor) handleTimer() {
	if e.process.Now() >= e.wakeAt {
		e.runEmptyTurn()
	}
}

// WakeDispatcher implements router.Transport. Other turns can come first.
func (d *routerDriver) WakeDispatcher(index int) {
	d.process.Schedule(time.Duration(d.fleet.random.Int64N(int64(maxWakeDelay))), d.executors[index].runEmptyTurn)
}

// Dial implements router.Transport.
func (d *routerDriver) Dial(_, hostPort string, connection *router.Connection) router.Socket {
	socket := &routerSocket{driver: d, connection: connection}
	socket.Stream = d.process.DialStream(d.fleet.machinesByAddress[hostPort].address, socket)
	return socket
}

// routerSocket is a router's end of a connection.
type routerSocket struct {
	rpctest.Stream
	driver     *routerDriver
	connection *router.Connection
}

func (s *routerSocket) HandleInput(data []byte) {
	s.driver.fleet.addToTraceHash(xxh3.Hash(data))
	s.driver.executors[0].Do(func(now clock.Instant) { s.connection.HandleInput(now, data) })
}

func (s *routerSocket) HandleClose(cause error) {
	s.driver.executors[0].Do(func(now clock.Instant) { s.connection.HandleClose(now, cause) })
}

func (*routerSocket) GetUnsentBytes() int { return 0 }

func (*routerSocket) IsLagging() bool { return false }
