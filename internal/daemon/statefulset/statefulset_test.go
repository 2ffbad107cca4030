package statefulset

import (
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// startServer serves scale as that of the StatefulSet shop/lodestar-cache.
func startServer(t *testing.T, scale string) APIServer {
	// The token of a service account is longer than any password.
	token := strings.Repeat("t", 1200)
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/apis/apps/v1/namespaces/shop/statefulsets/lodestar-cache/scale" || request.Header.Get("Authorization") != "Bearer "+token {
			writer.WriteHeader(http.StatusForbidden)
		}
		_, _ = writer.Write([]byte(scale))
	}))
	t.Cleanup(server.Close)
	directory := t.TempDir()
	authority := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	for name, content := range map[string]string{"token": token, "namespace": "shop", "ca.crt": string(authority)} {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return APIServer{Address: server.Listener.Addr().String(), AccountDirectory: directory}
}

func TestIsScaledDown(t *testing.T) {
	for _, test := range []struct {
		podName, scale string
		expected       bool
		expectedError  string
	}{
		{podName: "lodestar-cache-2", scale: `{"spec":{"replicas":3},"status":{"replicas":2}}`},
		{podName: "lodestar-cache-3", scale: `{"spec":{"replicas":3},"status":{"replicas":4}}`, expected: true},
		{podName: "lodestar-cache-10", scale: `{"spec":{"replicas":3}}`, expected: true},
		{podName: "lodestar-cache-0", scale: `{"spec":{}}`},
		{podName: "other-3", scale: `{"spec":{"replicas":3}}`, expectedError: "403 Forbidden"},
		{podName: "lodestar-cache-3", scale: `{"spec":`, expectedError: "unexpected EOF"},
	} {
		var pod Pod
		if err := pod.UnmarshalText([]byte(test.podName)); err != nil {
			t.Fatal(err)
		}
		isScaledDown, err := startServer(t, test.scale).IsScaledDown(t.Context(), pod)
		if isScaledDown != test.expected || (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("%s with %s: the result is %t and %v, expected %t and %q", test.podName, test.scale, isScaledDown, err, test.expected, test.expectedError)
		}
	}
}

func TestPodNameNeedsOrdinal(t *testing.T) {
	for _, name := range []string{"", "lodestar-cache", "-1", "$(POD_NAME)", "shop-5d9c7b6f4-x2x7k"} {
		if new(Pod).UnmarshalText([]byte(name)) == nil {
			t.Errorf("the name %q was accepted, expected an error", name)
		}
	}
}
