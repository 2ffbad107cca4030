package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/operate"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/progress"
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
		operator.Client.Seeds = append(operator.Client.Seeds, status.Member{Role: status.RoleCache, HTTPAddr: address})
	}
	return operator, nil
}

func newOperator(loaded *config.Operator) *operate.Operator {
	operator := &operate.Operator{Client: loaded.NewStatusClient(), RPCAddresses: map[string]string{}, Progress: progress.NewReporter(os.Stderr)}
	for _, server := range loaded.Fleet.ListServers() {
		operator.RPCAddresses[server.Name] = server.RPCAddr
	}
	return operator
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
	return encoder.Encode(value)
}

type statusCommand struct {
	fleetFlags `embed:""`
	JSON       bool          `name:"json" help:"Print every process as JSON."`
	Nodes      bool          `help:"List every cache node, not only those that are not ready."`
	Wait       time.Duration `placeholder:"DURATION" help:"First wait until every process is ready and warm, and fail after this long."`
}

func (c *statusCommand) Run(ctx context.Context) error {
	operator, err := c.connect()
	if err != nil {
		return err
	}
	var fleet *status.Fleet
	var waitError error
	if c.Wait != 0 {
		waitContext, cancel := limitWait(ctx, c.Wait)
		defer cancel()
		fleet, waitError = operator.WaitUntilReady(waitContext)
	}
	if fleet == nil || waitError != nil {
		fleet = status.Collect(ctx, operator.Client)
	}
	if !slices.ContainsFunc(fleet.Processes, func(process status.Process) bool { return process.State != status.StateUnreachable }) {
		first := fleet.Processes[0]
		return fmt.Errorf("no process of the fleet answered; %s at %s: %s", first.Name, first.HTTPAddr, first.Reason)
	}
	if c.JSON {
		return errors.Join(waitError, printJSON(fleet))
	}
	operate.WriteStatus(os.Stdout, fleet, c.Nodes)
	return waitError
}

type explainCommand struct {
	fleetFlags `embed:""`
	Key        bytesArgument `arg:"" help:"The key."`
	Node       string        `help:"Trace a read at this cache node. The default is each region's owner."`
	JSON       bool          `name:"json" help:"Print JSON."`
}

func (c *explainCommand) Run(ctx context.Context) error {
	operator, err := c.connect()
	if err != nil {
		return err
	}
	explanation, err := operator.ExplainKey(ctx, string(c.Key), c.Node)
	if err != nil {
		return err
	}
	if c.JSON {
		return printJSON(explanation)
	}
	operate.WriteExplanation(os.Stdout, explanation)
	return nil
}

type drainCommand struct {
	fleetFlags `embed:""`
	Node       string        `arg:"" help:"Name of the cache node."`
	Cancel     bool          `help:"Keep a node that is draining."`
	Timeout    time.Duration `placeholder:"DURATION" help:"Stop waiting after this long; the node goes on draining."`
}

func (c *drainCommand) Run(ctx context.Context) error {
	operator, err := c.connect()
	if err != nil {
		return err
	}
	ctx, cancel := limitWait(ctx, c.Timeout)
	defer cancel()
	if c.Cancel {
		if err = operator.CancelDrain(ctx, c.Node); err == nil {
			fmt.Printf("%s stays in the fleet.\n", c.Node)
		}
		return err
	}
	partitionCount, err := operator.DrainNode(ctx, c.Node)
	if err == nil {
		fmt.Printf("%s has handed over %d partitions and exited.\n", c.Node, partitionCount)
	}
	return err
}

type budgetCommand struct {
	fleetFlags `embed:""`
	Budget     *int          `arg:"" optional:"" help:"New budget, in origin key reads per second. It outlives restarts, until origin.budget changes."`
	Timeout    time.Duration `default:"1m" help:"Stop waiting for a lower budget to be in force after this long."`
}

func (c *budgetCommand) Run(ctx context.Context) error {
	if c.Budget != nil {
		if err := origin.CheckBudget(*c.Budget); err != nil {
			return err
		}
	}
	operator, err := c.connect()
	if err != nil {
		return err
	}
	ctx, cancel := limitWait(ctx, c.Timeout)
	defer cancel()
	var current *status.Origin
	if c.Budget == nil {
		current, err = operator.FetchOrigin(ctx)
	} else {
		current, err = operator.SetBudget(ctx, *c.Budget)
	}
	if err == nil {
		fmt.Println(operate.DescribeBudget(current))
	}
	return err
}

type replaceLogCommand struct {
	fleetFlags `embed:""`
	Replica    string        `arg:"" help:"Name of the replica, such as log-2. The config file has its new address, if it moves."`
	Timeout    time.Duration `placeholder:"DURATION" help:"Stop waiting after this long; the command can be repeated."`
}

func (c *replaceLogCommand) Run(ctx context.Context) error {
	operator, err := c.connect()
	if err != nil {
		return err
	}
	ctx, cancel := limitWait(ctx, c.Timeout)
	defer cancel()
	untold, err := operator.ReplaceLogReplica(ctx, c.Replica)
	if err != nil {
		return err
	}
	fmt.Printf("%s at %s is a voter and has caught up.\n", c.Replica, operator.RPCAddresses[c.Replica])
	if len(untold) > 0 {
		fmt.Printf("Unreachable, and not told: %s. Give them the config file, and restart them or repeat this command.\n", strings.Join(untold, ", "))
	}
	return nil
}
