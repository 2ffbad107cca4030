package main

import (
	"context"

	"example.com/lodestar/internal/sidecar"
)

type sidecarCommand struct {
	sidecar.Options `embed:""`
}

// Run serves until ctx ends.
func (c *sidecarCommand) Run(ctx context.Context) error { return sidecar.Run(ctx, &c.Options) }
