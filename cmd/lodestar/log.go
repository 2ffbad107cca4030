package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/admin/provision"
	"example.com/lodestar/internal/changelog"
	"example.com/lodestar/internal/daemon"
	"example.com/lodestar/internal/security/auth"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

type logCommand struct {
	daemon.Options `embed:""`
	Name           string `required:"" env:"LODESTAR_NAME" help:"log-N, where N is this replica's index in log.replicas, from 0. The spare follows the last. With shards, log-sS-N."`
}

func (c *logCommand) Run(ctx context.Context) error {
	participant := new(provision.LogParticipant)
	return repeatRuns(ctx, func() error { return c.runReplica(ctx, participant) })
}

func (c *logCommand) runReplica(ctx context.Context, participant *provision.LogParticipant) error {
	process, err := daemon.StartServer(c.Options, pki.RoleLog, c.Name)
	if err != nil {
		return err
	}
	unlock, err := lockDataDirectory(process.DataDirectory)
	if err != nil {
		return err
	}
	defer unlock()
	addressLockID, unlockAddress := lockAddress(ctx, process.Self.RPCAddr)
	defer unlockAddress()
	if err := participant.PrepareDirectory(process); err != nil {
		return err
	}
	fleet := process.Fleet
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var replica *changelog.Replica
	process.Loop.Do(func() {
		replica, err = changelog.NewReplica(process.Loop, changelog.Options{
			FS: vfs.Default, Directory: process.DataDirectory, Replicas: fleet.ListRPCAddresses(pki.RoleLog), ReplicaIndex: process.Self.Index,
			HasSpare: fleet.Log.HasSpare(), DirectoryLockID: describeDirectoryLock(process.DataDirectory).ID, AddressLockID: addressLockID,
			Shard: fleet.GetShard(), GetWallTime: time.Now, OnFailure: func(cause error) { cancel(fmt.Errorf("%w: %w", daemon.ErrFatal, cause)) },
			Retention: fleet.Log.Retention.Duration, RetentionBytes: int64(fleet.Log.RetentionBytes),
			InitialNodes: fleet.Cache.InitialNodes, FailureGrace: fleet.Cache.FailureGrace.Duration, LockedNodes: fleet.Emulation.LockedNodes,
			MaxStale: slices.Max(append(slices.Collect(maps.Values(fleet.GetMaxStaleByFamily())), 0)),
			Logger:   process.Logger, Registerer: process.Registry,
		})
	})
	if err != nil {
		return err
	}
	process.HandleLogReplicas(replica.SetLogReplicas)
	daemon.HandleOperation(process, auth.AccessAdmin, "POST "+status.RemovalPath, func(removal *status.Removal, reply func(any, error)) {
		reply(struct{}{}, replica.RemoveNodes(removal))
	})
	defer participant.ServeReplica(process, replica, cancel)()
	return errors.Join(process.Serve(ctx, replica, replica.CheckReady), replica.Close())
}
