package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"example.com/lodestar/internal/admin/operate"
	"example.com/lodestar/internal/admin/progress"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

// fleetFlags select a running fleet.
type fleetFlags struct {
	config.OperatorFlags `embed:""`
	Seed                 []string      `placeholder:"HOST:PORT" help:"HTTP address of a cache node, from which to find the others while the log is down."`
	ReplyTimeout         time.Duration `default:"1s" help:"Time after which a silent process counts as unreachable."`
}

func (f *fleetFlags) connect() (*operate.Operator, error) {
	if f.ReplyTimeout <= 0 {
		return nil, fmt.Errorf("--reply-timeout is %v, expected more than 0", f.ReplyTimeout)
	}
	loaded, err := f.Load()
	if err != nil {
		return nil, err
	}
	operator := newOperator(loaded)
	operator.Client.Timeout = f.ReplyTimeout
	for _, address := range f.Seed {
		operator.Client.Seeds = append(operator.Client.Seeds, status.Member{Role: pki.RoleCache, HTTPAddr: address})
	}
	return operator, nil
}

// nodeShardFlag tells apart cache nodes of one name, such as a node that has moved to another shard and its earlier entry.
type nodeShardFlag struct {
	Shard *int `placeholder:"INDEX" help:"Shard of the node. It is needed unless exactly one shard lists the name."`
}

func newOperator(loaded *config.Operator) *operate.Operator {
	operator := &operate.Operator{Client: loaded.NewStatusClient(), RPCAddresses: map[string]string{}, Progress: progress.NewReporter(os.Stderr)}
	for _, server := range loaded.Fleet.ListServers() {
		operator.RPCAddresses[server.Name] = server.RPCAddr
	}
	return operator
}

// runOperation connects, and calls run with a context that ends after timeout, unless that is 0.
func (f *fleetFlags) runOperation(ctx context.Context, timeout time.Duration, run func(context.Context, *operate.Operator) error) error {
	operator, err := f.connect()
	if err != nil {
		return err
	}
	ctx, cancel := limitWait(ctx, timeout)
	defer cancel()
	return run(ctx, operator)
}

// limitWait returns a context that ends after timeout, unless that is 0.
func limitWait(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if timeout == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeoutCause(ctx, timeout, fmt.Errorf("timeout after %v", timeout))
}

func printJSON(value any) error {
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}
