package sim

import (
	"time"

	"github.com/zeebo/xxh3"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/network/rpc/rpctest"
	"example.com/lodestar/internal/router"
)

// routerDriver runs the production router in the turns of a process.
type routerDriver struct {
	*router.Router
	fleet   *fleet
	process *process
	wakeAt  clock.Instant
}

func (f *fleet) startRouter(p *process, options router.Config) *routerDriver {
	d := &routerDriver{fleet: f, process: p}
	options.Random = f.random
	d.Router = router.New(p.Now(), options, d)
	d.runTurn(func(clock.Instant) {})
	p.onStop = append(p.onStop, func() {
		statistics := d.GetStatistics()
		f.result.Counters["router: resend"] += int64(statistics.ResendCount)
		f.result.Counters["router: hedge"] += int64(statistics.HedgeCount)
	})
	return d
}

func (d *routerDriver) runTurn(callback func(now clock.Instant)) {
	now := d.process.Now()
	callback(now)
	if wakeAt := d.Advance(now); d.wakeAt <= now || wakeAt < d.wakeAt {
		// An idle router's time is too distant for the clock's drift to be applied to it.
		d.wakeAt = min(max(wakeAt, now+1), now.Add(time.Minute))
		d.process.After(d.wakeAt.Sub(now), d.handleTimer)
	}
}

func (d *routerDriver) handleTimer() {
	if d.process.Now() >= d.wakeAt {
		d.runTurn(func(clock.Instant) {})
	}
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
	s.driver.runTurn(func(now clock.Instant) { s.connection.HandleInput(now, data) })
}

func (s *routerSocket) HandleClose(cause error) {
	s.driver.runTurn(func(now clock.Instant) { s.connection.HandleClose(now, cause) })
}

func (*routerSocket) GetUnsentBytes() int { return 0 }

func (*routerSocket) IsLagging() bool { return false }
