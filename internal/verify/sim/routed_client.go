package sim

import (
	"errors"
	"fmt"
	"strings"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/router"
)

// routedClient is an application that uses the router, as the Go client does.
type routedClient struct {
	*caller
	driver *routerDriver
}

// routedCall is a call that a router has.
type routedCall struct {
	*call
	client *routedClient
}

// startRoutedClient gives a client every cache node as a seed. Half of the clients use gateways.
func (f *fleet) startRoutedClient(p *process) {
	options := router.Config{UsesGateways: drawBool(f.random, 0.5) || f.RequiresGateways, Region: p.machine.address.Region}
	for _, m := range f.caches {
		options.Seeds = append(options.Seeds, m.address.HostPort)
	}
	p.client = &routedClient{caller: f.newCaller(p), driver: f.startRouter(p, options)}
	p.checkReady = func() error {
		if _, err := p.client.driver.CheckStartup(); err != nil {
			return err
		}
		if !p.client.driver.IsReady(0) {
			return errors.New("the router has no ready node or gateway")
		}
		return nil
	}
}

// startCalls submits calls as one page.
func (c *routedClient) startCalls(calls ...*call) {
	c.process.Schedule(0, func() {
		operations := make([]*router.Operation, len(calls))
		for index, started := range calls {
			c.sendCall(started)
			request := &started.request
			operations[index] = &router.Operation{
				Kind: request.Operation, Key: request.Key, Value: request.Value, Handler: routedCall{started, c},
				ReadOptions: native.ReadOptions{MinVersion: request.MinVersion, IsStrict: request.IsStrict, AllowsStale: request.AllowsStale},
			}
		}
		executor := c.driver.executors[c.driver.selectDispatcher()]
		executor.Do(func(now clock.Instant) { executor.Submit(now, operations...) })
	})
}

// HandleOutcome implements router.Handler.
func (r routedCall) HandleOutcome(outcome *router.Outcome) {
	c := r.client
	if c.process.calls[r.Sent] == nil {
		panic(fmt.Sprintf("the router of %v completed %v twice", c.process.machine, r.Key))
	}
	if outcome.Node != nil {
		name, _, _ := strings.Cut(outcome.Node.Name, "@")
		server := c.driver.fleet.machinesByName[name]
		r.Node = server.historyID
		c.count("router: outcome from a " + string(server.role))
	}
	c.finishCall(r.call, &outcome.Result)
}
