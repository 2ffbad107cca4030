package httpapi

import (
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/frontendtest"
	"example.com/lodestar/internal/security/auth"
	"example.com/lodestar/internal/verify/testsize"
)

func TestRequestsThatWaitedInTheirSocketsGetOnlyCheapHits(t *testing.T) {
	testsize.SkipIfShort(t)
	f := &fixture{t: t, node: frontendtest.NewNode(wire.Member{})}
	f.node.Put("hit", "1")
	server := httptest.NewUnstartedServer(nil)
	server.Listener = Attach(server.Config, http.NewServeMux(), server.Listener, Options{
		Node: f.node, BufferLimit: frontend.NewBufferLimit(bufferLimitBytes), Authenticator: auth.NewAuthenticator(auth.AccessWrite), Shedder: new(flow.Shedder),
	})
	server.Config.ConnState = func(socket net.Conn, state http.ConnState) {
		markRequestEnd(socket, state)
		if state == http.StateActive {
			time.Sleep(flow.LatencyTarget)
		}
	}
	f.listener = server.Listener.(*limitedListener)
	server.Start()
	defer server.Close()

	client := f.connect()
	// One late request is a stall, not an overload.
	client.run(exchange{request: "GET /v1/keys/first", expectedStatus: 404})
	for range 6 {
		client.run(exchange{request: "GET /v1/keys/hit", expectedStatus: 200, expectedBody: "1"})
	}
	f.node.SetHolding(true)
	client.run(
		exchange{request: "GET /v1/keys/miss", expectedStatus: 503, expectedBody: "overloaded", expectedHeaders: map[string]string{"Retry-After": "1"}},
		exchange{request: "PUT /v1/keys/hit", body: "2", expectedStatus: 503, expectedBody: "overloaded"},
		exchange{request: "GET /v1/batch?key=hit" + strings.Repeat("&key=hit", 200), expectedStatus: 503, expectedBody: "overloaded"},
		exchange{request: "GET /v1/keys/hit", expectedStatus: 200, expectedBody: "1"},
	)
}

func TestWaitBehindEarlierRequestsIsNoOverload(t *testing.T) {
	testsize.SkipIfShort(t)
	const writeCount = 8
	f := startFixture(t)
	*f.shedder = flow.Shedder{}
	f.node.SetHolding(true)
	client := f.connect()
	if _, err := client.socket.Write([]byte(strings.Repeat("PUT /v1/keys/k HTTP/1.1\r\nHost: h\r\nContent-Length: 1\r\n\r\nv", writeCount))); err != nil {
		t.Fatal(err)
	}
	for range writeCount {
		// A request that is shed never reaches the node.
		write := f.node.TakeHeld(t, 1)
		time.Sleep(flow.LatencyTarget)
		f.node.Complete(write...)
	}
}
