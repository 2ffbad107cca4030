package main

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/format/snapshot"
)

type installExportCommand struct {
	Export  string `required:"" type:"existingdir" help:"Directory that lodestar export wrote."`
	DataDir string `required:"" help:"Data directory of a stopped cache node. The export replaces its snapshot."`
}

func (c *installExportCommand) Run() error {
	unlock, err := lockDataDirectory(c.DataDir)
	if err != nil {
		return err
	}
	defer unlock()
	return snapshot.Link(vfs.Default, c.Export, c.DataDir)
}
