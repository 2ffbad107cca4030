package operate

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"example.com/lodestar/internal/admin/status"
)

const (
	// ReloadPath is served only by a PostgreSQL origin.
	ReloadPath = "/v1/reload"
	// ReloadTimeout bounds the origin's check of the new mappings.
	ReloadTimeout = 20 * time.Second
)

// ReloadMappings makes each origin adopt the mappings of its config file, and waits until all are ready.
func (o *Operator) ReloadMappings(ctx context.Context) error {
	return o.runAtOrigins(func(origin status.Member) error { return o.reloadOrigin(ctx, origin) })
}

func (o *Operator) reloadOrigin(ctx context.Context, origin status.Member) error {
	client := *o.Client
	client.Timeout = ReloadTimeout + saveTimeout
	if err := client.Call(ctx, http.MethodPost, origin.HTTPAddr, ReloadPath, struct{}{}, new(struct{})); err != nil {
		return fmt.Errorf("%s: reload origin.postgres.tables, which only a PostgreSQL origin has: %w", origin.Name, err)
	}
	return waitUntil(ctx, func() (string, error) {
		if process := o.Client.FetchProcess(ctx, origin, false); process.State != status.StateReady {
			return "the mappings are reloaded, but " + describeState(&process), nil
		}
		return "", nil
	})
}
