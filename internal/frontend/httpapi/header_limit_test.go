package httpapi

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
)

func TestHeaderLineLimit(t *testing.T) {
	c := startFixture(t).connect()
	checkStatus := func(expectedStatus int) {
		t.Helper()
		response, err := http.ReadResponse(c.reader, nil)
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = response.Body.Close() }()
		if body, _ := io.ReadAll(response.Body); response.StatusCode != expectedStatus {
			t.Fatalf("status = %d with body %q, expected %d", response.StatusCode, body, expectedStatus)
		}
	}
	// Neither a body's lines nor those of earlier requests count.
	value := strings.Repeat("a:\n", 5000)
	request := fmt.Sprintf("PUT /v1/keys/k HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n%s\r\n%s",
		len(value), strings.Repeat("Name: value\r\n", maxHeaderLines-4), value)
	_, _ = io.WriteString(c.socket, request+request)
	checkStatus(http.StatusOK)
	checkStatus(http.StatusOK)

	_, _ = io.WriteString(c.socket, "GET /v1/keys/k HTTP/1.1\r\nHost: a\r\n"+strings.Repeat("a:\r\n", maxHeaderLines))
	checkStatus(http.StatusRequestHeaderFieldsTooLarge)
}
