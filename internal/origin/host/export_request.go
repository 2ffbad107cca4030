package host

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
)

// maxErrorBytes bounds the part of a reply that an error quotes.
const maxErrorBytes = 4 << 10

// RequestExport asks the running origin at httpAddr, a host:port, to write an
// export on its own machine, and waits until it has.
func RequestExport(ctx context.Context, client *http.Client, httpAddr string, options ExportOptions) error {
	body, err := json.Marshal(options)
	if err != nil {
		return fmt.Errorf("encode the export options: %w", err)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+httpAddr+"/v1/export", bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	reply, err := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes))
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("the origin replied %s: %q", response.Status, bytes.TrimSpace(reply))
	}
	return errors.Join(err, response.Body.Close())
}
