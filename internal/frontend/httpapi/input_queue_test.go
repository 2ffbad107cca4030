package httpapi

import (
	"bufio"
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/frontendtest"
)

func TestWriteBehindReadsHasTheirQueuesStart(t *testing.T) {
	t.Run("plain", func(t *testing.T) {
		f := startFixture(t)
		checkQueueStart(t, f.node, f.connect())
	})
	// Each request is a record, which the TLS library buffers apart from the socket.
	t.Run("TLS", func(t *testing.T) {
		certificates := httptest.NewTLSServer(nil)
		defer certificates.Close()
		f := startFixtureWithTLS(t, certificates.TLS)
		client := f.connect()
		config := certificates.Client().Transport.(*http.Transport).TLSClientConfig
		config.ServerName = "example.com"
		client.socket = tls.Client(client.socket, config)
		client.reader = bufio.NewReader(client.socket)
		checkQueueStart(t, f.node, client)
	})
}

func checkQueueStart(t *testing.T, node *frontendtest.Node, client *testClient) {
	const readCount, read, write = 4, "GET /v1/keys/k HTTP/1.1\r\nHost: h\r\n\r\n", "PUT /v1/keys/k HTTP/1.1\r\nHost: h\r\nContent-Length: 1\r\n\r\nv"
	complete := func(request *frontend.Request) clock.Instant {
		queueStartedAt := request.QueueStartedAt
		request.Done(frontend.Result{Status: frontend.StatusOK})
		response, err := http.ReadResponse(client.reader, nil)
		if err != nil {
			t.Fatal(err)
		}
		_ = response.Body.Close()
		return queueStartedAt
	}
	node.SetHolding(true)
	for range readCount {
		_, _ = io.WriteString(client.socket, read)
	}
	_, _ = io.WriteString(client.socket, write)
	request := node.TakeHeld(t, 1)[0]
	releasedAt := clock.Now()
	for range readCount {
		complete(request)
		request = node.TakeHeld(t, 1)[0]
	}
	if startedAt := complete(request); startedAt == 0 || startedAt > releasedAt {
		t.Errorf("QueueStartedAt = %v, expected a time before %v", startedAt, releasedAt)
	}
	// A request that arrives before the server has finished the previous one continues the queue.
	for range 100 {
		_, _ = io.WriteString(client.socket, write)
		if complete(node.TakeHeld(t, 1)[0]) > releasedAt {
			return
		}
	}
	t.Error("no write without a pipeline started a new input queue")
}
