package daemon

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/security/auth"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

const (
	drainPollInterval = 2 * time.Millisecond
	// drainTimeout exceeds every role's own bounds on its drain.
	drainTimeout        = 10 * time.Second
	maxRequestBodyBytes = 64 << 10
)

var errStopping = errors.New("process is stopping")

// Drain makes role finish or hand over its work, and returns when it has. The
// process keeps serving meanwhile. Calls after the first only wait for that one.
func (p *Process) Drain(role Role) {
	p.drainOnce.Do(func() {
		startedAt := time.Now()
		p.Logger.Info("draining")
		p.isDraining.Store(true)
		p.Loop.Do(role.BeginDrain)
		for isDrained := false; !isDrained && time.Since(startedAt) < drainTimeout; {
			time.Sleep(drainPollInterval)
			isDrained = true // unless the loop still runs
			p.Loop.Do(func() { isDrained = role.IsDrained() })
		}
		p.Logger.Info("drained", "duration", time.Since(startedAt))
	})
}

// HandleOperation serves an operator's request, whose body is the JSON form of a
// Request, or empty. A Request may have a Check method. perform runs in a turn, and calls reply once, in any turn.
func HandleOperation[Request any](p *Process, access auth.Access, pattern string, perform func(request *Request, reply func(any, error))) {
	type result struct {
		body any
		err  error
	}
	HandleBlockingOperation(p, access, pattern, func(ctx context.Context, request *Request) (any, error) {
		results := make(chan result, 1)
		p.Loop.Do(func() { perform(request, func(body any, err error) { results <- result{body, err} }) })
		select {
		case done := <-results:
			return done.body, done.err
		case <-ctx.Done():
			return nil, errStopping
		}
	})
}

// HandleBlockingOperation is HandleOperation for a perform that runs outside the turns, with the request's context.
func HandleBlockingOperation[Request any](p *Process, access auth.Access, pattern string, perform func(context.Context, *Request) (any, error)) {
	p.Handle(access, pattern, http.HandlerFunc(func(writer http.ResponseWriter, httpRequest *http.Request) {
		request := new(Request)
		decoder := json.NewDecoder(http.MaxBytesReader(writer, httpRequest.Body, maxRequestBodyBytes))
		decoder.DisallowUnknownFields()
		if httpRequest.ContentLength != 0 {
			if err := decoder.Decode(request); err != nil {
				http.Error(writer, "decode the request body: "+err.Error(), http.StatusBadRequest)
				return
			}
		}
		if checker, hasCheck := any(request).(interface{ Check() error }); hasCheck && checker.Check() != nil {
			http.Error(writer, checker.Check().Error(), http.StatusBadRequest)
			return
		}
		switch body, err := perform(httpRequest.Context(), request); {
		case errors.Is(err, errStopping):
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		case err != nil:
			http.Error(writer, err.Error(), http.StatusConflict)
		default:
			status.WriteJSON(writer, body)
		}
	}))
}

// HandleLogReplicas serves status.LogReplicasPath. setAddresses runs in a turn,
// with as many addresses of its own shard's replicas as the process started with.
func (p *Process) HandleLogReplicas(setAddresses func([]rpc.Address) error) {
	p.HandleAllLogReplicas(func(shardIndex int, addresses []rpc.Address) error {
		if shardIndex != p.Fleet.GetShard().GetIndex() {
			return nil
		}
		return setAddresses(addresses)
	})
}

// HandleAllLogReplicas is HandleLogReplicas with one call of setAddresses for each shard.
func (p *Process) HandleAllLogReplicas(setAddresses func(shardIndex int, addresses []rpc.Address) error) {
	p.Handle(auth.AccessAdmin, "POST "+status.LogReplicasPath, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		addresses, err := p.reloadLogReplicas(setAddresses)
		if err != nil {
			http.Error(writer, err.Error(), http.StatusConflict)
			return
		}
		var hostPorts []string
		for _, address := range addresses {
			hostPorts = append(hostPorts, address.HostPort)
		}
		status.WriteJSON(writer, hostPorts)
	}))
}

func (p *Process) reloadLogReplicas(setAddresses func(int, []rpc.Address) error) (reloaded []rpc.Address, err error) {
	fleet, err := p.options.LoadFleet()
	if err != nil {
		return nil, err
	}
	if count, expected := fleet.GetShardCount(), p.Fleet.GetShardCount(); count != expected {
		return nil, fmt.Errorf("shards has %d shards, expected the %d that the process started with", count, expected)
	}
	p.recordTargets(fleet)
	for index, shard := range fleet.ListShards() {
		addresses := shard.ListRPCAddresses(pki.RoleLog)
		started := &p.Fleet.ListShards()[index].Log
		if count, expected := len(shard.Log.Replicas), len(started.Replicas); count != expected {
			return nil, fmt.Errorf("log.replicas has %d replicas, expected the %d that the process started with", count, expected)
		}
		if shard.Log.HasSpare() != started.HasSpare() {
			return nil, errors.New("log.spare was added or removed since the process started, which takes a restart")
		}
		err = errStopping
		p.Loop.Do(func() { err = setAddresses(index, addresses) })
		if err != nil {
			return nil, err
		}
		reloaded = append(reloaded, addresses...)
	}
	return reloaded, nil
}

// recordTargets notes which process to expect at the address of each shard's servers.
func (p *Process) recordTargets(fleet *config.Fleet) {
	for _, shard := range fleet.ListShards() {
		for _, server := range shard.ListServers() {
			p.targetsByAddress.Store(server.RPCAddr, getTarget(server))
		}
	}
}
