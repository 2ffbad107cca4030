package compatibility

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
)

// TestHTTPKeepAlive alternates writes and runs of reads on one connection, which
// therefore moves between http.Server and a direct loop, and then stops the node.
func TestHTTPKeepAlive(t *testing.T) {
	runOnEachFleet(t, func(t *testing.T, f *fleet) {
		client := &http.Client{Transport: &http.Transport{TLSClientConfig: makeSettings(t, variant{}, f.writer).TLS}}
		defer client.CloseIdleConnections()
		send := func(method, value string) (body []byte) {
			waitUntil(t, func() error {
				request, _ := http.NewRequestWithContext(t.Context(), method, f.getURL()+"/v1/keys/k", strings.NewReader(value))
				if f.writer.Password != "" {
					request.SetBasicAuth(f.writer.Username, f.writer.Password)
				}
				response, err := client.Do(request)
				requireNoError(t, err)
				defer response.Body.Close()
				body, err = io.ReadAll(response.Body)
				if requireNoError(t, err); response.StatusCode != http.StatusOK {
					return fmt.Errorf("%s returned %s: %s", method, response.Status, body)
				}
				return nil
			})
			return body
		}
		for _, size := range []int{1, 5 << 10, 1 << 20, 100} {
			value := strings.Repeat("v", size)
			send(http.MethodPut, value)
			for range 10 {
				if body := send(http.MethodGet, ""); string(body) != value {
					t.Fatalf("value has %d bytes, expected %d", len(body), size)
				}
			}
		}
		requireNoError(t, f.nodes[0].Stop(t.Context()))
	})
}
