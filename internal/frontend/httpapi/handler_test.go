package httpapi

import (
	"bufio"
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/frontendtest"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/security/auth"
	"example.com/lodestar/internal/verify/testsize"
)

// bufferLimitBytes is the buffer memory of the smallest node.
const bufferLimitBytes = 4 << 20

type fixture struct {
	t           *testing.T
	node        *frontendtest.Node
	bufferLimit *frontend.BufferLimit
	listener    *limitedListener
	// fixedTime, unless 0, is the clock of the connection table.
	fixedTime atomic.Int64
	// shedder finds no overload, whatever the machine's speed, unless a test resets it before its first request.
	shedder *flow.Shedder
}

func startFixture(t *testing.T) *fixture {
	return startFixtureWith(t, auth.NewAuthenticator(auth.AccessWrite))
}

func startFixtureWith(t *testing.T, authenticator *auth.Authenticator) *fixture {
	return startFixtureWithLimit(t, authenticator, bufferLimitBytes)
}

func startFixtureWithLimit(t *testing.T, authenticator *auth.Authenticator, limitBytes int64) *fixture {
	return startFixtureOnListener(t, authenticator, limitBytes, func(listener net.Listener) net.Listener { return listener })
}

func startFixtureWithTLS(t *testing.T, config *tls.Config) *fixture {
	return startFixtureOnListener(t, auth.NewAuthenticator(auth.AccessWrite), bufferLimitBytes, func(listener net.Listener) net.Listener { return tls.NewListener(listener, config) })
}

func startFixtureOnListener(t *testing.T, authenticator *auth.Authenticator, limitBytes int64, wrapListener func(net.Listener) net.Listener) *fixture {
	f := &fixture{t: t, node: frontendtest.NewNode(wire.Member{}), bufferLimit: frontend.NewBufferLimit(limitBytes), shedder: frontendtest.NewIdleShedder()}
	server := httptest.NewUnstartedServer(nil)
	server.Listener = Attach(server.Config, http.NewServeMux(), wrapListener(server.Listener), Options{Node: f.node, BufferLimit: f.bufferLimit, Authenticator: authenticator, Shedder: f.shedder})
	f.listener = server.Listener.(*limitedListener)
	f.listener.port.Table.ReadClock = func() clock.Instant { return cmp.Or(clock.Instant(f.fixedTime.Load()), clock.Now()) }
	idleBytes := f.bufferLimit.GetUsedBytes()
	server.Start()
	t.Cleanup(func() {
		server.Close()
		if usedBytes := f.bufferLimit.GetUsedBytes(); usedBytes != idleBytes {
			t.Errorf("reserved bytes after shutdown = %d, expected %d", usedBytes, idleBytes)
		}
	})
	return f
}

// testClient writes requests as text, so that no client library normalizes them.
type testClient struct {
	t      *testing.T
	socket net.Conn
	reader *bufio.Reader
}

func (f *fixture) connect() *testClient {
	socket, err := net.Dial("tcp", f.listener.Addr().String())
	if err != nil {
		f.t.Fatal(err)
	}
	socket = frontendtest.StallLimitedConn{Conn: socket, Timeout: time.Minute}
	f.t.Cleanup(func() { _ = socket.Close() })
	return &testClient{t: f.t, socket: socket, reader: bufio.NewReader(socket)}
}

// exchange is a request and what its response must contain.
type exchange struct {
	request, header, body string
	expectedStatus        int
	// expectedBody is the whole body below status 400, and otherwise a part of it.
	expectedBody    string
	expectedHeaders map[string]string
}

func (c *testClient) run(exchanges ...exchange) {
	c.t.Helper()
	for _, e := range exchanges {
		header := e.header
		if header == "" || e.body != "" && !strings.Contains(header, "chunked") {
			header = strings.TrimPrefix(fmt.Sprintf("%s\r\nContent-Length: %d", header, len(e.body)), "\r\n")
		}
		if _, err := fmt.Fprintf(c.socket, "%s HTTP/1.1\r\nHost: node\r\n%s\r\n\r\n%s", e.request, header, e.body); err != nil {
			c.t.Fatalf("%.80s: %v", e.request, err)
		}
		c.expect(e)
	}
}

func (c *testClient) expect(e exchange) {
	c.t.Helper()
	method, _, _ := strings.Cut(e.request, " ")
	response, err := http.ReadResponse(c.reader, &http.Request{Method: method})
	if err != nil {
		c.t.Fatalf("%.80s: %v", e.request, err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	isBodyExpected := string(body) == e.expectedBody || e.expectedStatus >= 400 && strings.Contains(string(body), e.expectedBody)
	if err != nil || response.StatusCode != e.expectedStatus || !isBodyExpected {
		c.t.Errorf("%.80s: response = %d %.200q, error = %v, expected %d %.200q", e.request, response.StatusCode, body, err, e.expectedStatus, e.expectedBody)
	}
	for name, expected := range e.expectedHeaders {
		if actual := response.Header.Get(name); actual != expected {
			c.t.Errorf("%.80s: header %s = %q, expected %q", e.request, name, actual, expected)
		}
	}
}

func encodeChunked(body string) string { return fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(body), body) }

func TestKeyLifecycle(t *testing.T) {
	const url = " /v1/keys/price:%7B1%7D"
	absentTag, tag := fmt.Sprintf(`"0-%016x"`, xxh3.HashString("")), fmt.Sprintf(`"1-%016x"`, xxh3.HashString("<html>"))
	startFixture(t).connect().run(
		exchange{request: "GET" + url, expectedStatus: 404, expectedHeaders: map[string]string{
			"Lodestar-Version": "0", "Lodestar-State": "fresh", "Lodestar-Source": "origin", "ETag": absentTag, "Cache-Control": "no-cache",
		}},
		exchange{request: "PUT" + url, body: "<html>", expectedStatus: 200, expectedHeaders: map[string]string{"Lodestar-Version": "1"}},
		exchange{request: "GET /v1/keys/price:{1}", expectedStatus: 200, expectedBody: "<html>", expectedHeaders: map[string]string{
			"Lodestar-Version": "1", "Lodestar-Source": "local", "ETag": tag, "Cache-Control": "no-cache",
			"Content-Type": "application/octet-stream", "X-Content-Type-Options": "nosniff",
		}},
		exchange{request: "HEAD" + url, expectedStatus: 200, expectedHeaders: map[string]string{"Content-Length": "6"}},
		exchange{request: "GET" + url, header: `If-None-Match: "7", W/` + tag, expectedStatus: 304, expectedHeaders: map[string]string{"ETag": tag}},
		exchange{request: "GET" + url, header: `If-None-Match: "11"`, expectedStatus: 200, expectedBody: "<html>"},
		exchange{request: "GET" + url + "?strict=true&min_version=1", expectedStatus: 200, expectedBody: "<html>", expectedHeaders: map[string]string{"Lodestar-Source": "origin"}},
		exchange{request: "GET" + url + "?min_version=2", expectedStatus: 400, expectedBody: "minimum version 2"},
		exchange{request: "DELETE" + url, expectedStatus: 200, expectedHeaders: map[string]string{"Lodestar-Version": "2"}},
		exchange{request: "GET" + url, header: "If-None-Match: *", expectedStatus: 404, expectedHeaders: map[string]string{"Lodestar-Version": "2"}},
		exchange{request: "PUT" + url, expectedStatus: 200},
		exchange{request: "GET" + url, expectedStatus: 200},
	)
}

func TestKeysAreNotNormalized(t *testing.T) {
	f := startFixture(t)
	client := f.connect()
	for path, key := range map[string]string{
		"a/b": "a/b", "a//b": "a//b", "a/../b": "a/../b", "..": "..", "../../healthz": "../../healthz", "/": "/", "a/": "a/",
		"c%2F%2Fd": "c//d", "%00%ff%0d%0a": "\x00\xff\r\n", "a+b%20%3F%2525": "a+b ?%25",
	} {
		f.node.Put(key, path)
		client.run(exchange{request: "GET /v1/keys/" + path, expectedStatus: 200, expectedBody: path})
	}
}

func TestFailuresAndMarkedReplies(t *testing.T) {
	f := startFixture(t)
	f.node.SetInterceptor(func(request *frontend.Request) (frontend.Result, bool) {
		switch {
		case request.Session == nil:
			return frontend.Result{Status: frontend.StatusInvalid, Reason: "no session"}, true
		case request.AllowsStale:
			return frontend.Result{Status: frontend.StatusOK, Exists: true, IsStale: true, Version: 3, Value: []byte("old")}, true
		case string(request.Key) == "lost":
			return frontend.Result{Status: frontend.StatusUnknown, Reason: "no acknowledgement"}, true
		}
		return frontendtest.Refuse(1200*time.Millisecond, "over budget"), true
	})
	f.connect().run(
		exchange{request: "GET /v1/keys/k?allow_stale=false", expectedStatus: 503, expectedBody: "over budget", expectedHeaders: map[string]string{
			"Retry-After": "2", "Lodestar-Retry-After-Ms": "1200", "Cache-Control": "no-store",
		}},
		exchange{request: "GET /v1/keys/k?allow_stale=true", expectedStatus: 200, expectedBody: "old", expectedHeaders: map[string]string{"Lodestar-State": "stale"}},
		exchange{request: "DELETE /v1/keys/k", expectedStatus: 503},
		exchange{request: "PUT /v1/keys/lost", body: "v", expectedStatus: 504, expectedBody: "no acknowledgement"},
	)
}

func TestBadRequests(t *testing.T) {
	f := startFixture(t)
	oversized, chunked := strings.Repeat("v", keyspace.MaxValueBytes+5), "Transfer-Encoding: chunked"
	f.connect().run(
		exchange{request: "POST /v1/keys/k", expectedStatus: 405, expectedHeaders: map[string]string{"Allow": keyMethods}},
		exchange{request: "GET /v1/keys/", expectedStatus: 400, expectedBody: "no key"},
		exchange{request: "GET /v1/keys", expectedStatus: 400, expectedBody: "no key"},
		exchange{request: "GET /v1/keys/" + strings.Repeat("%41", 1025), expectedStatus: 414, expectedBody: "is 1025, which exceeds the limit of 1024"},
		exchange{request: "GET /v1/keys/k?minversion=1", expectedStatus: 400, expectedBody: `"minversion" is unknown`},
		exchange{request: "GET /v1/keys/k?min_version=-1", expectedStatus: 400, expectedBody: `is "-1"`},
		exchange{request: "GET /v1/keys/k?strict", expectedStatus: 400, expectedBody: "expected true or false"},
		exchange{request: "GET /v1/keys/k?strict=true&strict=false", expectedStatus: 400, expectedBody: "2 times"},
		exchange{request: "GET /v1/keys/k?strict=%zz", expectedStatus: 400, expectedBody: "malformed"},
		exchange{request: "GET /v1/keys/k?a%0d%0ab=1", expectedStatus: 400, expectedBody: `"a\r\nb"`},
		exchange{request: "PUT /v1/keys/k?strict=true", body: "v", expectedStatus: 400, expectedBody: "no parameters"},
		exchange{request: "PUT /v1/keys/k", header: `If-Match: 1`, body: "v", expectedStatus: 400, expectedBody: "If-Match"},
		exchange{request: "PUT /v1/keys/k", body: oversized, expectedStatus: 413, expectedBody: "is 1048581, which exceeds the limit of 1048576"},
		exchange{request: "PUT /v1/keys/k", header: chunked, body: encodeChunked(oversized), expectedStatus: 413, expectedBody: "is 1048581"},
		exchange{request: "PUT /v1/keys/k", header: chunked, body: "zz\r\n", expectedStatus: 400, expectedBody: "cannot read the body"},
	)
	truncated := f.connect()
	_, _ = io.WriteString(truncated.socket, "PUT /v1/keys/k HTTP/1.1\r\nHost: node\r\nContent-Length: 9\r\n\r\nhalf")
	_ = truncated.socket.(frontendtest.StallLimitedConn).Conn.(*net.TCPConn).CloseWrite()
	truncated.expect(exchange{request: "PUT", expectedStatus: 400, expectedBody: "after 4 bytes"})
	if counts := f.node.GetCounts(); counts != (frontendtest.Counts{}) {
		t.Errorf("counts = %+v, expected that no request reaches the node", counts)
	}
}

func TestLargestValueNeedsMemory(t *testing.T) {
	testsize.SkipIfShort(t)
	f := startFixture(t)
	client, value := f.connect(), strings.Repeat("v", keyspace.MaxValueBytes)
	client.run(
		exchange{request: "PUT /v1/keys/a", body: value, expectedStatus: 200},
		exchange{request: "PUT /v1/keys/b", header: "Transfer-Encoding: chunked", body: encodeChunked(value), expectedStatus: 200},
		exchange{request: "GET /v1/keys/a", expectedStatus: 200, expectedBody: value},
		exchange{request: "GET /v1/keys/b?strict=true", expectedStatus: 200, expectedBody: value},
		exchange{request: "GET /v1/keys/none", expectedStatus: 404},
	)
	const otherClientBytes = bufferLimitBytes * 3 / 4
	f.bufferLimit.Reserve(otherClientBytes)
	defer f.bufferLimit.Release(otherClientBytes)
	client.run(
		exchange{request: "GET /v1/keys/a", expectedStatus: 503, expectedBody: "memory"},
		exchange{request: "PUT /v1/keys/small", body: "v", expectedStatus: 200},
		exchange{request: "PUT /v1/keys/a", body: value, expectedStatus: 503, expectedBody: "memory"},
	)
}

func TestConnectionLimit(t *testing.T) {
	f := startFixture(t)
	f.fixedTime.Store(int64(time.Hour))
	read := exchange{request: "GET /v1/keys/k", expectedStatus: 404}
	clients := make([]*testClient, f.listener.port.GetMaxCount(connectionBytes))
	for index := range clients {
		clients[index] = f.connect()
		clients[index].run(read)
	}
	f.connect().run(exchange{request: "GET /v1/keys/k", expectedStatus: 503, expectedBody: fmt.Sprint("at most ", len(clients))})

	// All become evictable. The second one is idle longest, so the order of admission does not select it.
	others := append([]*testClient{clients[0]}, clients[2:]...)
	f.fixedTime.Add(int64(time.Second))
	for _, client := range others {
		client.run(read)
	}
	f.fixedTime.Add(int64(minEvictionIdleTime))
	f.connect().run(read)
	for _, client := range others {
		client.run(read)
	}
	if _, err := clients[1].reader.ReadByte(); !errors.Is(err, io.EOF) {
		t.Errorf("read on the connection that was idle longest: error = %v, expected EOF", err)
	}
}

func TestHTTP10BodyNeedsContentLength(t *testing.T) {
	f := startFixture(t)
	for _, test := range []struct {
		start, rest    string
		expectedStatus int
	}{
		{"PUT /v1/keys/k", "Content-Length: 3\r\n\r\nold", 200},
		{"PUT /v1/keys/k", "Transfer-Encoding: chunked\r\nConnection: keep-alive\r\n\r\n" + encodeChunked("new"), 411},
		{"PUT /v1/keys/k", "\r\nnew", 411},
		{"POST /v1/batch", formHeader + "\r\n\r\nkey=k", 411},
		{"POST /v1/batch", formHeader + "\r\nTransfer-Encoding: chunked\r\n\r\n" + encodeChunked("key=k"), 411},
	} {
		client := f.connect()
		_, _ = io.WriteString(client.socket, test.start+" HTTP/1.0\r\n"+test.rest)
		client.expect(exchange{request: test.start, expectedStatus: test.expectedStatus})
		if rest, _ := io.ReadAll(client.reader); len(rest) > 0 {
			t.Errorf("%s: output after the response = %q, expected none", test.start, rest)
		}
	}
	f.connect().run(exchange{request: "GET /v1/keys/k", expectedStatus: 200, expectedBody: "old"})
}

func TestConnectionWithRequestInFlightIsNotEvicted(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	f := startFixture(t)
	f.node.SetHolding(true)
	clients := make([]*testClient, f.listener.port.GetMaxCount(connectionBytes))
	for index := range clients {
		clients[index] = f.connect()
		_, _ = io.WriteString(clients[index].socket, "DELETE /v1/keys/k HTTP/1.1\r\nHost: node\r\n\r\n")
	}
	requests := f.node.TakeHeld(t, len(clients))
	f.node.SetHolding(false)
	time.Sleep(minEvictionIdleTime)
	f.connect().run(exchange{request: "GET /v1/keys/k", expectedStatus: 503})
	f.node.Complete(requests...)
	for _, client := range clients {
		client.expect(exchange{request: "DELETE", expectedStatus: 200})
	}
}
