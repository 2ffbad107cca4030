package main

import (
	"errors"
	"log/slog"

	"example.com/lodestar/internal/cache"
	"example.com/lodestar/internal/cache/store"
	"example.com/lodestar/internal/daemon/fdstore"
)

// inheritMemory sets the options with which a supervised node keeps its store through a restart.
func inheritMemory(options *cache.Options) {
	if !fdstore.IsAvailable() {
		return
	}
	var err error
	if options.InheritedMemory, err = fdstore.TakeFile(); err != nil {
		options.Logger.Warn("the supervisor still holds the previous process's memory", "error", err)
	}
	err = store.CheckSharedHugePages()
	if options.SharesMemory = err == nil; err != nil {
		options.Logger.Warn("cannot use shared memory; the next process will load the snapshots", "error", err)
	}
}

// handOverMemory leaves the store of a node that has stopped with the supervisor.
func handOverMemory(node *cache.Node, logger *slog.Logger) {
	file, err := node.DetachMemory()
	if file != nil {
		err = errors.Join(fdstore.StoreFile(file), file.Close())
	}
	if err != nil {
		logger.Warn("cannot keep the memory; the next process will load the snapshots", "error", err)
	}
}
