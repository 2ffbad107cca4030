package scenario

import (
	"strings"
	"testing"

	"example.com/lodestar/internal/config"
)

func TestVerifyFleetNamesPostgreSQLAsCause(t *testing.T) {
	t.Parallel()
	operator := &config.Operator{Fleet: &config.Fleet{Origin: config.Origin{Postgres: new(config.Postgres)}}}
	if _, err := VerifyFleet(t.Context(), FleetOptions{Operator: operator}); err == nil || !strings.Contains(err.Error(), "origin.postgres") || !strings.Contains(err.Error(), "lodestar audit") {
		t.Errorf("error = %v, expected one that names origin.postgres and lodestar audit", err)
	}
}
