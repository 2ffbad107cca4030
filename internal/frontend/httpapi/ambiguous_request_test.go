package httpapi

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"example.com/lodestar/internal/frontend/frontendtest"
)

func TestWrongBasePathIsNeitherRedirectedNorAnAbsentKey(t *testing.T) {
	f := startFixture(t)
	client := f.connect()
	for _, prefix := range []string{"//v1/keys/", "/v1//keys/", "/./v1/keys/", "/a/../v1/keys/", "/api/v1/keys/", "/v1/v1/keys/", "//v1/batch?key="} {
		for _, method := range []string{"GET", "PUT", "DELETE"} {
			client.run(exchange{request: method + " " + prefix + "price%3A%7B42%7D", expectedStatus: 400, expectedBody: "base URL"})
		}
	}
	if counts := f.node.GetCounts(); counts != (frontendtest.Counts{}) {
		t.Errorf("counts = %+v, expected that no request reaches the node", counts)
	}
}

func TestHTTP10TransferEncodingIsRejected(t *testing.T) {
	encodePut := func(header, body string) string {
		return fmt.Sprintf("PUT /v1/keys/k HTTP/1.0\r\nConnection: keep-alive\r\n%sContent-Length: %d\r\n\r\n%s", header, len(body), body)
	}
	f := startFixture(t)
	// The padding moves the header's name across the end of a socket read.
	for paddingBytes := 0; paddingBytes < maxBufferedReadBytes; paddingBytes += 11 {
		ambiguous := encodePut("tRansfer-encoding: chunked\r\n", encodeChunked("abc"))
		// A value that contains such a request is only a value.
		client, value := f.connect(), ambiguous+strings.Repeat("v", paddingBytes)+"\nTransfer-Encoding:"
		_, _ = io.WriteString(client.socket, encodePut("", value)+encodePut("X-Transfer-Encoding: a\r\n", value)+ambiguous)
		client.expect(exchange{request: "PUT", expectedStatus: 200})
		client.expect(exchange{request: "PUT", expectedStatus: 200})
		client.expect(exchange{request: "PUT", expectedStatus: 411, expectedBody: "Transfer-Encoding"})
		_ = client.socket.Close()
		client = f.connect()
		client.run(exchange{request: "GET /v1/keys/k", expectedStatus: 200, expectedBody: value})
		_ = client.socket.Close()
	}
}
