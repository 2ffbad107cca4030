package host

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	"example.com/lodestar/internal/status"
)

// RequestExport asks the running origin at httpAddr, a host:port, to write an
// export on its own machine, and waits until it has.
func RequestExport(ctx context.Context, client *http.Client, httpAddr string, options ExportOptions) error {
	body, err := json.Marshal(options)
	if err != nil {
		return fmt.Errorf("encode the export options: %w", err)
	}
	origin := status.Client{HTTP: client}
	if err := origin.Fetch(ctx, http.MethodPost, httpAddr, "/v1/export", bytes.NewReader(body), func(io.Reader) error { return nil }); err != nil {
		return fmt.Errorf("the origin at %s: %w", httpAddr, err)
	}
	return nil
}
