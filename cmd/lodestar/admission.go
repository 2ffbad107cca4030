package main

import (
	"context"

	"example.com/lodestar/internal/admin/provision"
	"example.com/lodestar/internal/admission"
	"example.com/lodestar/internal/daemon"
	"example.com/lodestar/internal/security/auth"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

type admissionCommand struct {
	daemon.Options `embed:""`
	Name           string `required:"" env:"LODESTAR_NAME" help:"admission-N, where N is this server's index in admission.servers, from 0. With shards, admission-sS-N."`
}

func (c *admissionCommand) Run(ctx context.Context) error {
	process, err := daemon.StartServer(c.Options, pki.RoleAdmission, c.Name)
	if err != nil {
		return err
	}
	fleet := process.Fleet
	options := admission.Options{
		Origins: fleet.ListRPCAddresses(pki.RoleOrigin), Servers: fleet.ListRPCAddresses(pki.RoleAdmission), ServerIndex: process.Self.Index,
		Shard: fleet.GetShard(), FamilyWeights: fleet.GetWeightByFamily(), MaxListRows: fleet.GetMaxRowsByList(), Logger: process.Logger, Registerer: process.Registry,
	}
	var server *admission.Server
	process.Loop.Do(func() { server, err = admission.NewServer(process.Loop, options) })
	if err != nil {
		return err
	}
	daemon.HandleOperation(process, auth.AccessRead, "POST "+status.ExplainPath, func(request *status.ExplainRequest, reply func(any, error)) {
		reply(server.ExplainKey(request), nil)
	})
	provision.ServeState(process, server.HasServedOrigin)
	return process.Serve(ctx, server, server.CheckReady)
}
