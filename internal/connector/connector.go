// Package connector selects the connector that a config names. Each of its subpackages adapts one kind of database to package cdc.
package connector

import (
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector/postgres"
	"example.com/lodestar/internal/origin/cdc"
)

// FindProvisioner returns nil for the simulated origin, which has no database.
func FindProvisioner(settings *config.Origin) cdc.Provisioner {
	if settings.Postgres != nil {
		return postgres.Provisioner{Config: settings.Postgres}
	}
	return nil
}
