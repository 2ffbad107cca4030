package main

import (
	"context"
	"os"

	"example.com/lodestar/internal/admin/operate"
)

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
