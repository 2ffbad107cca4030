package httpapi

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/frontendtest"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/transport"
	"example.com/lodestar/internal/security/auth"
	"example.com/lodestar/internal/verify/testsize"
)

func TestOnlyAClientThatStopsIsClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, queue := &http.Server{ReadTimeout: stallTimeout, WriteTimeout: stallTimeout}, transport.NewQueue(nil)
		listener := Attach(server, http.NewServeMux(), queue, Options{
			Node: frontendtest.NewNode(wire.Member{}), BufferLimit: frontend.NewBufferLimit(16 << 20),
			Authenticator: auth.NewAuthenticator(auth.AccessWrite), Shedder: new(flow.Shedder),
		})
		go func() { _ = server.Serve(listener) }()
		defer server.Close()
		client, serverEnd := net.Pipe()
		queue.Push(serverEnd)
		reader, part := bufio.NewReader(client), make([]byte, frontend.MinProgressBytes)
		startRequest := func(method, path string, bodyBytes int) {
			_, _ = fmt.Fprintf(client, "%s %s HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\n", method, path, bodyBytes)
		}
		readSlowly := func(expectedStatus, minBytes int) {
			response, err := http.ReadResponse(reader, nil)
			if err != nil {
				t.Fatal(err)
			}
			defer response.Body.Close()
			totalBytes := 0
			for err == nil {
				var size int
				size, err = io.ReadFull(response.Body, part)
				totalBytes += size
				time.Sleep(time.Second)
			}
			if response.StatusCode != expectedStatus || totalBytes < minBytes {
				t.Fatalf("status = %d with %d bytes, expected %d with at least %d", response.StatusCode, totalBytes, expectedStatus, minBytes)
			}
		}
		startRequest("PUT", "/v1/keys/k", keyspace.MaxValueBytes)
		for range keyspace.MaxValueBytes / len(part) {
			time.Sleep(time.Second)
			_ = client.SetWriteDeadline(time.Now().Add(time.Second))
			_, _ = client.Write(part) // The response shows a failure.
		}
		_ = client.SetWriteDeadline(time.Time{})
		readSlowly(http.StatusOK, 0)
		for _, path := range []string{"/v1/keys/k", "/v1/batch?key=k"} {
			startRequest("GET", path, 0)
			readSlowly(http.StatusOK, keyspace.MaxValueBytes)
		}
		startRequest("PUT", "/v1/keys/k", keyspace.MaxValueBytes)
		_, _ = client.Write(part)
		readSlowly(http.StatusRequestTimeout, 0)
	})
}

func TestSlowReaderOfALargeBatchIsNotClosed(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	const valueCount, partBytes, stepCount = 12, 16 << 10, 60
	f := startFixtureWithLimit(t, auth.NewAuthenticator(auth.AccessWrite), 64<<20)
	f.node.Put("k", strings.Repeat("v", keyspace.MaxValueBytes))
	client := f.connect()
	_, _ = fmt.Fprintf(client.socket, "GET /v1/batch?key=k%s HTTP/1.1\r\nHost: node\r\n\r\n", strings.Repeat("&key=k", valueCount-1))
	response, err := http.ReadResponse(client.reader, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	// The steps outlast stallTimeout, and take less than a third of the socket's buffer within it.
	for range stepCount {
		_, _ = io.CopyN(io.Discard, response.Body, partBytes) // The total shows a failure.
		time.Sleep(stallTimeout / 50)
	}
	restBytes, err := io.Copy(io.Discard, response.Body)
	if totalBytes := int(restBytes) + stepCount*partBytes; err != nil || totalBytes < valueCount*keyspace.MaxValueBytes {
		t.Errorf("received %d bytes with error %v, expected %d values of %d", totalBytes, err, valueCount, keyspace.MaxValueBytes)
	}
}
