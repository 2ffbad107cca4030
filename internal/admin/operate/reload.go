package operate

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"example.com/lodestar/internal/admin/status"
	"example.com/lodestar/internal/security/pki"
)

const (
	// ReloadPath is served only by a PostgreSQL origin.
	ReloadPath = "/v1/reload"
	// ReloadTimeout bounds the origin's check of the new mappings.
	ReloadTimeout = 20 * time.Second
)

// ReloadMappings makes the origin adopt the mappings of its config file, and waits until it is ready.
func (o *Operator) ReloadMappings(ctx context.Context) error {
	client, origin := *o.Client, o.listSeeds(pki.RoleOrigin)[0]
	client.Timeout = ReloadTimeout + saveTimeout
	if err := client.Call(ctx, http.MethodPost, origin.HTTPAddr, ReloadPath, struct{}{}, new(struct{})); err != nil {
		return fmt.Errorf("reload origin.postgres.tables, which only a PostgreSQL origin has: %w", err)
	}
	return waitUntil(ctx, func() (string, error) {
		if process := o.Client.FetchProcess(ctx, origin, false); process.State != status.StateReady {
			return "the mappings are reloaded, but " + describeState(&process), nil
		}
		return "", nil
	})
}
