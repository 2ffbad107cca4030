package fleet

import (
	"context"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func readTextFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	requireSuccess(t, err)
	return string(content)
}

func writeTextFile(t *testing.T, path, content string) {
	t.Helper()
	requireSuccess(t, os.WriteFile(path, []byte(content), 0o600))
}

func copyFile(t *testing.T, source, destination string) {
	t.Helper()
	requireSuccess(t, os.MkdirAll(filepath.Dir(destination), 0o700))
	writeTextFile(t, destination, readTextFile(t, source))
}

// fetchReply returns status 0 if there is no complete reply.
func fetchReply(client *http.Client, request *http.Request) (status int, body string) {
	response, err := client.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err.Error()
	}
	return response.StatusCode, string(content)
}

// fetchText is fetchReply for a request without a body.
func fetchText(ctx context.Context, client *http.Client, method, url string) (status int, body string) {
	request, err := http.NewRequestWithContext(ctx, method, url, http.NoBody)
	if err != nil {
		return 0, err.Error()
	}
	return fetchReply(client, request)
}
