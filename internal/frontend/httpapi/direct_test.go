package httpapi

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"example.com/lodestar/internal/keyspace"
)

const plainRead = "GET /v1/keys/hit HTTP/1.1\r\nHost: node\r\n" + readerHeader + "\r\n\r\n"

func (f *fixture) countDirectLoops() (count int) {
	f.listener.mutex.Lock()
	defer f.listener.mutex.Unlock()
	for connection := range f.listener.connections {
		if connection.isDirect {
			count++
		}
	}
	return count
}

// connectDirectly returns a connection that a direct loop serves.
func (f *fixture) connectDirectly() *testClient {
	client := f.connect()
	for range takeOverReadCount {
		client.run(exchange{request: "GET /v1/keys/none", header: readerHeader, expectedStatus: 404})
	}
	if f.countDirectLoops() == 0 {
		f.t.Fatalf("no direct loop runs after %d reads, expected one", takeOverReadCount)
	}
	return client
}

// transcribe sends input and FIN, and returns the responses without their dates and framing.
func (c *testClient) transcribe(input string) string {
	go func() {
		_, _ = io.WriteString(c.socket, input)
		_ = c.socket.(*net.TCPConn).CloseWrite()
	}()
	defer c.socket.Close()
	var transcript strings.Builder
	for {
		response, err := http.ReadResponse(c.reader, nil)
		if err != nil {
			return transcript.String()
		}
		body, err := io.ReadAll(response.Body)
		_ = response.Body.Close()
		hasDate := response.Header.Get("Date") != ""
		response.Header.Del("Date")
		response.Header.Del("Content-Length")
		fmt.Fprintln(&transcript, response.Status, hasDate, response.Close, response.Header, keyspace.HashKey(body), err)
	}
}

// TestDirectLoopMatchesServer sends each input to http.Server and to a direct loop.
func TestDirectLoopMatchesServer(t *testing.T) {
	f := startFixtureWith(t, newTestAuthenticator())
	f.node.SetInterceptor(interceptByKey)
	f.node.Put("hit", "h")
	f.node.Put("empty", "")
	f.node.Put("a/../b", "dots")
	f.node.Put("large", strings.Repeat("v", 100<<10))
	withTarget := func(target string) string { return strings.Replace(plainRead, "/v1/keys/hit", target, 1) }
	withHeader := func(lines string) string { return strings.TrimSuffix(plainRead, "\r\n") + lines + "\r\n\r\n" }
	for _, input := range []string{
		withTarget("/v1/keys/empty"), withTarget("/v1/keys/none"), withTarget("/v1/keys/busy"), withTarget("/v1/keys/large"),
		withTarget("/v1/keys/a/../b"), withTarget("/v1/keys/old?allow_stale=true"), withTarget("/v1/keys/hit?x=1"), withTarget("/v1/keys/%zz"),
		withTarget("/v1/batch?key=hit&key=busy"), withTarget("/v1/batch?key=large&key=hit"), withTarget("/other"),
		withTarget("/v1/keys/a b"), withTarget("/v1/keys/a\r\nName:"), withTarget("/v1/keys/hit#a"),
		withHeader(`If-None-Match: "1"`), withHeader("Connection: close"), withHeader("Connection: keep-alive"), withHeader("Expect: other"),
		withHeader("Host: other"), withHeader("Cookie: " + strings.Repeat("c", 6000)), withHeader("Name: a\x00"), withHeader("Name: a\r\n folded"),
		withHeader(fmt.Sprint("Content-Length: ", len(plainRead))) + plainRead,
		withHeader(fmt.Sprint("Content-Length : ", len(plainRead))) + plainRead,
		withHeader("Transfer-Encoding: chunked") + encodeChunked(plainRead),
		strings.ReplaceAll(plainRead, "\r\n", "\n"),
		strings.Replace(plainRead, "Host: node\r\n", "", 1),
		strings.Replace(plainRead, "HTTP/1.1", "HTTP/1.0", 1),
		strings.Replace(plainRead, "secret-r", "secret-x", 1),
		strings.Replace(plainRead, "GET", "DELETE", 1),
		strings.Repeat(strings.Repeat(plainRead, 5)+withTarget("/other"), 40),
	} {
		input = plainRead + input + plainRead
		expected := f.connect().transcribe(input)
		if actual := f.connectDirectly().transcribe(input); actual != expected || expected == "" {
			t.Errorf("responses to %.150q are\n%.900s\nexpected\n%.900s", input, actual, expected)
		}
	}
}

func TestDirectLoopAppliesHeaderLimitAndRevocation(t *testing.T) {
	authenticator := newTestAuthenticator()
	f := startFixtureWith(t, authenticator)
	f.connectDirectly().run(exchange{request: "GET /v1/keys/k", header: strings.Repeat("a:\r\n", 3*maxHeaderLines) + readerHeader, expectedStatus: 431})
	client := f.connectDirectly()
	authenticator.SetCredentials(nil)
	client.run(exchange{request: "GET /v1/keys/k", header: readerHeader, expectedStatus: 401})
}

func TestCloseWaitsForDirectResponse(t *testing.T) {
	f := startFixtureWith(t, newTestAuthenticator())
	idle, busy := f.connectDirectly(), f.connectDirectly()
	f.node.SetHolding(true)
	_, _ = io.WriteString(busy.socket, plainRead)
	held := f.node.TakeHeld(t, 1)
	loopCounts := make(chan int)
	go func() {
		_ = f.listener.Close()
		loopCounts <- f.countDirectLoops()
	}()
	if rest, err := io.ReadAll(idle.reader); err != nil || len(rest) > 0 {
		t.Errorf("idle connection: output = %q, error = %v, expected EOF", rest, err)
	}
	f.node.Complete(held...)
	if response, _ := io.ReadAll(busy.reader); !strings.HasPrefix(string(response), "HTTP/1.1 404") || !strings.Contains(string(response), "Connection: close") {
		t.Errorf("busy connection: output = %q, expected a 404 that closes it", response)
	}
	if count := <-loopCounts; count != 0 {
		t.Errorf("direct loop count after Close = %d, expected 0", count)
	}
}
