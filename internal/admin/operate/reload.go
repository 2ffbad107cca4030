package operate

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

const (
	// ReloadPath is served only by a PostgreSQL origin.
	ReloadPath = "/v1/reload"
	// ReloadTimeout bounds the origin's check of the new mappings.
	ReloadTimeout = 20 * time.Second
)

// Mappings is an origin's reply to a reload.
type Mappings struct {
	// ConfigPath is the file that it read, on its own machine.
	ConfigPath string   `json:"config_path"`
	Families   []string `json:"families"`
}

// ReloadMappings makes each origin replica adopt the mappings of its config file, and waits until all are ready. It returns them by the origin's name.
func (o *Operator) ReloadMappings(ctx context.Context) (map[string]*Mappings, error) {
	replies := map[string]*Mappings{}
	for _, origin := range o.listSeeds(pki.RoleOrigin) {
		replies[origin.Name] = new(Mappings)
	}
	return replies, runConcurrently(o.listSeeds(pki.RoleOrigin), func(origin status.Member) error { return o.reloadOrigin(ctx, origin, replies[origin.Name]) })
}

func (o *Operator) reloadOrigin(ctx context.Context, origin status.Member, reply *Mappings) error {
	client := *o.Client
	client.Timeout = ReloadTimeout + saveTimeout
	err := client.CallMember(ctx, http.MethodPost, origin, ReloadPath, struct{}{}, reply)
	if refusal, isRefusal := errors.AsType[*status.ReplyError](err); isRefusal && refusal.StatusCode == http.StatusNotFound {
		return fmt.Errorf("%s has no mappings to reload, expected a PostgreSQL origin of this version", origin.Name)
	}
	if err != nil {
		return fmt.Errorf("reload %s: %w", origin.Name, err)
	}
	return waitUntil(ctx, func() (string, error) {
		if process := o.Client.FetchProcess(ctx, origin, false); process.State != status.StateReady {
			return "the mappings are reloaded, but " + describeState(&process), nil
		}
		return "", nil
	})
}
