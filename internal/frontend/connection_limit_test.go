package frontend_test

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/frontendtest"
	"example.com/lodestar/internal/frontend/httpapi"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/frontend/quota"
	"example.com/lodestar/internal/frontend/resp"
	"example.com/lodestar/internal/network/transport"
	"example.com/lodestar/internal/security/auth"
	"example.com/lodestar/internal/verify/testsize"
)

const (
	authCommand = "AUTH secret\r\n"
	limitReply  = "-ERR max number of clients reached"
	// plannedTLSBytes has the ratio to the buffer limit that it has on a default node.
	plannedTLSBytes = 10 << 20
	// maxTLSBufferBytes is the size that the input buffer of crypto/tls reaches with a client in Go.
	maxTLSBufferBytes = 32 << 10
)

// keyServer has the client ports of the smallest node, with TLS and credentials. Only the test advances its connection table's clock.
type keyServer struct {
	t                        *testing.T
	bufferLimit              *frontend.BufferLimit
	clientConfig             *tls.Config
	respAddress, httpAddress string
	now                      atomic.Int64
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startKeyServer(t *testing.T, maxPortCount int) *keyServer {
	serverConfig, clientConfig := frontendtest.NewTLSConfigs()
	s := &keyServer{t: t, bufferLimit: frontend.NewBufferLimit(4 << 20), clientConfig: clientConfig}
	listen := func(address *string) net.Listener {
		tcp, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		requireNoError(t, err)
		*address = tcp.Addr().String()
		return transport.NewListener(tcp, transport.Options{
			MaxConnectionCount: math.MaxInt, OnDrop: func(string, net.Addr, error) {}, GetTLSConfig: func() *tls.Config { return serverConfig },
			Handshaker: transport.NewHandshaker(), HandshakeTimeout: time.Minute, MaxHandshakeCount: 64, HasBufferLimit: true,
		})
	}
	node, logger, table := frontendtest.NewNode(wire.Member{}), slog.New(slog.DiscardHandler), quota.NewConnectionTable(s.bufferLimit, maxPortCount)
	table.TLSBytes = plannedTLSBytes
	table.ReadClock = func() clock.Instant { return clock.Instant(s.now.Load()) }
	s.now.Store(int64(clock.Now()))
	authenticator := auth.NewAuthenticator(auth.AccessNone, auth.NewCredential("writer", auth.AccessWrite, "secret"))
	httpServer, mux := &http.Server{ReadTimeout: time.Minute}, http.NewServeMux()
	mux.HandleFunc("/readyz", func(http.ResponseWriter, *http.Request) {})
	httpListener := httpapi.Attach(httpServer, mux, listen(&s.httpAddress), httpapi.Options{
		Node: node, BufferLimit: s.bufferLimit, Authenticator: authenticator, Shedder: frontendtest.NewIdleShedder(), Connections: table,
	})
	respListener, respServer := listen(&s.respAddress), resp.NewServer(resp.Options{
		Node: node, BufferLimit: s.bufferLimit, Logger: logger, Authenticator: authenticator, AuthenticationTimeout: time.Hour,
		Connections: table, AdoptNative: native.NewServer(node, s.bufferLimit, logger).Adopt,
	})
	var serving sync.WaitGroup
	serving.Go(func() { _ = httpServer.Serve(httpListener) })
	serving.Go(func() { _ = respServer.Serve(t.Context(), respListener) })
	t.Cleanup(func() {
		_ = httpServer.Close()
		serving.Wait()
	})
	return s
}

func (s *keyServer) advanceTime(duration time.Duration) { s.now.Add(int64(duration)) }

type testClient struct {
	net.Conn
	t      *testing.T
	reader *bufio.Reader
}

func (s *keyServer) connect(address string) *testClient {
	s.t.Helper()
	conn, err := (&tls.Dialer{Config: s.clientConfig}).DialContext(s.t.Context(), "tcp", address)
	requireNoError(s.t, err)
	conn = frontendtest.StallLimitedConn{Conn: conn, Timeout: time.Minute}
	s.t.Cleanup(func() { _ = conn.Close() })
	return &testClient{conn, s.t, bufio.NewReader(conn)}
}

func (c *testClient) sendCommand(command string) string {
	c.t.Helper()
	_, _ = io.WriteString(c, command) // A rejected connection may already be closed.
	line, err := c.reader.ReadString('\n')
	requireNoError(c.t, err)
	return line
}

func (c *testClient) expectOK(command string) {
	c.t.Helper()
	if reply := c.sendCommand(command); reply != "+OK\r\n" {
		c.t.Fatalf("reply to %.20q = %q, expected OK", command, reply)
	}
}

// getStatus sends a credential unless path is that of the health check.
func (c *testClient) getStatus(path string) int {
	c.t.Helper()
	header := map[bool]string{false: "Authorization: Bearer secret\r\n"}[path == "/readyz"]
	_, _ = fmt.Fprintf(c, "GET %s HTTP/1.1\r\nHost: node\r\n%s\r\n", path, header)
	response, err := http.ReadResponse(c.reader, nil)
	requireNoError(c.t, err)
	requireNoError(c.t, response.Body.Close())
	return response.StatusCode
}

func (s *keyServer) expectStatus(path string, expected int) {
	s.t.Helper()
	if status := s.connect(s.httpAddress).getStatus(path); status != expected {
		s.t.Fatalf("status of %s = %d, expected %d", path, status, expected)
	}
}

// fillRESPPort returns as many authenticated connections as the port admits.
func (s *keyServer) fillRESPPort() (pool []*testClient) {
	for client := s.connect(s.respAddress); !strings.HasPrefix(client.sendCommand(authCommand), limitReply); client = s.connect(s.respAddress) {
		pool = append(pool, client)
	}
	return pool
}

// connectNative returns a function that writes a value of some size with the native protocol.
func (s *keyServer) connectNative() (expectWrite func(valueBytes int)) {
	client := s.connect(s.respAddress)
	frames, _, err := native.Upgrade(s.t.Context(), client, native.Credentials{Password: "secret"})
	requireNoError(s.t, err)
	return func(valueBytes int) {
		_, _ = client.Write(native.AppendRequest(nil, &native.Request{Operation: frontend.OperationSet, Value: make([]byte, valueBytes)}))
		var reply native.Reply
		if err := frames.ReadReply(&reply); reply.Status != frontend.StatusOK {
			s.t.Fatalf("native write of %d bytes: reason = %q, error = %v, expected success", valueBytes, reply.Reason, err)
		}
	}
}

func (s *keyServer) expectNewClientsAreServed() {
	s.t.Helper()
	s.expectStatus("/readyz", http.StatusOK)
	s.expectStatus("/v1/keys/absent", http.StatusNotFound)
	s.connect(s.respAddress).expectOK(authCommand)
	s.connectNative()(100)
}

func TestFullPoolCanWriteOnEachConnection(t *testing.T) {
	testsize.SkipIfShort(t)
	s := startKeyServer(t, math.MaxInt)
	expectNativeWrite, pool := s.connectNative(), s.fillRESPPort()
	if len(pool) < 200 {
		t.Fatalf("connection count = %d, expected at least 200", len(pool))
	}
	for _, client := range pool {
		client.expectOK("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$200000\r\n" + strings.Repeat("v", 200_000) + "\r\n")
	}
	expectNativeWrite(100)
	expectNativeWrite(300_000)
	s.expectStatus("/v1/keys/absent", http.StatusNotFound)

	s.now.Store(int64(clock.Now().Add(time.Hour)))
	s.expectNewClientsAreServed()
	evictedCount := 0
	for _, client := range pool {
		_, _ = io.WriteString(client, "PING\r\n")
		if reply, _ := client.reader.ReadString('\n'); reply == "" {
			evictedCount++
		} else if reply != "+PONG\r\n" {
			t.Errorf("reply = %q, expected PONG or the end of the connection", reply)
		}
	}
	const largestConnectionBytes = 80 << 10
	if availableBytes := s.bufferLimit.GetAvailableConnectionBytes(); evictedCount == 0 || availableBytes > 2*largestConnectionBytes {
		t.Errorf("%d evictions left %d bytes for connections, expected only as many as the new ones need", evictedCount, availableBytes)
	}
	expectNativeWrite(100)
}

func TestFullPoolLeavesRoomForTheLargestValue(t *testing.T) {
	testsize.SkipIfShort(t)
	s := startKeyServer(t, math.MaxInt)
	expectNativeWrite, pool := s.connectNative(), s.fillRESPPort()
	for range 7 {
		s.expectStatus("/v1/keys/absent", http.StatusNotFound) // The HTTP port admits 8 past the limit.
	}
	httpClient, value := s.connect(s.httpAddress), strings.Repeat("v", 1<<20)
	httpClient.getStatus("/v1/keys/absent")
	idleBytes := s.bufferLimit.GetUsedBytes()
	waitUntilIdle := func() {
		waitUntil(t, "the request's memory is released", func() bool { return s.bufferLimit.GetUsedBytes() <= idleBytes })
	}
	pool[0].expectOK("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$1048576\r\n" + value + "\r\n")
	waitUntilIdle()
	expectNativeWrite(len(value))
	waitUntilIdle()
	if reply := httpClient.sendCommand("PUT /v1/keys/k HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer secret\r\nContent-Length: 1048576\r\n\r\n" + value); reply != "HTTP/1.1 200 OK\r\n" {
		t.Errorf("reply to PUT = %q, expected 200", reply)
	}
	waitUntilIdle()
	if reply := pool[0].sendCommand("GET k\r\n"); reply != "$1048576\r\n" {
		t.Errorf("reply to GET = %q, expected the value's header", reply)
	}
}

func TestTLSMemoryIsChargedAndReleased(t *testing.T) {
	testsize.SkipIfShort(t)
	s := startKeyServer(t, math.MaxInt)
	s.connect(s.respAddress).expectOK(authCommand) // The loops have reserved their buffers after this.
	idleAvailableBytes, idleUsedBytes := s.bufferLimit.GetAvailableConnectionBytes(), s.bufferLimit.GetUsedBytes()
	value := strings.Repeat("v", 200_000)
	var pool []*testClient
	for s.bufferLimit.GetAvailableConnectionBytes() >= 64<<10 {
		address, write := s.httpAddress, "PUT /v1/keys/k HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer secret\r\nContent-Length: 200000\r\n\r\n"+value
		plaintextBytes, previousBytes := int64(24<<10), s.bufferLimit.GetAvailableConnectionBytes()
		if len(pool)%4 > 0 {
			address, write, plaintextBytes = s.respAddress, "*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$200000\r\n"+value+"\r\n", 2<<10
		}
		client := s.connect(address)
		if pool = append(pool, client); address == s.respAddress {
			client.expectOK(authCommand)
		}
		if reply := client.sendCommand(write); !strings.HasSuffix(reply, "OK\r\n") {
			t.Fatalf("reply to the write = %q, expected OK", reply)
		}
		chargedBytes := previousBytes - s.bufferLimit.GetAvailableConnectionBytes() - plaintextBytes
		if reservedBytes := chargedBytes + chargedBytes*plannedTLSBytes/s.bufferLimit.GetMaxConnectionBytes(); reservedBytes < maxTLSBufferBytes {
			t.Fatalf("connection %d has %d bytes reserved for TLS, expected at least %d", len(pool), reservedBytes, maxTLSBufferBytes)
		}
	}
	if pool = append(pool, s.fillRESPPort()...); s.bufferLimit.GetAvailableConnectionBytes() < 0 {
		t.Errorf("%d connections exceed their part of the buffer limit by %d bytes", len(pool), -s.bufferLimit.GetAvailableConnectionBytes())
	}
	s.expectStatus("/v1/keys/absent", http.StatusServiceUnavailable)
	for _, client := range pool {
		_ = client.Close()
	}
	waitUntil(t, "the memory is released", func() bool {
		return s.bufferLimit.GetAvailableConnectionBytes() == idleAvailableBytes && s.bufferLimit.GetUsedBytes() == idleUsedBytes
	})
	s.expectNewClientsAreServed()
}

// expectBusyPoolReachesMaxClients writes a large value on each new connection, until there are as many as INFO allows.
func (s *keyServer) expectBusyPoolReachesMaxClients() {
	first, maxClientCount := s.connect(s.respAddress), 0
	first.expectOK(authCommand)
	for line := first.sendCommand("INFO clients\r\n"); maxClientCount == 0; line = first.sendCommand("") {
		_, _ = fmt.Sscanf(line, "maxclients:%d", &maxClientCount)
	}
	write := "*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$200000\r\n" + strings.Repeat("v", 200_000) + "\r\n"
	for range maxClientCount - 1 {
		client := s.connect(s.respAddress)
		client.expectOK(authCommand)
		client.expectOK(write)
	}
	if extraCount := len(s.fillRESPPort()); extraCount > 0 || maxClientCount < 200 {
		s.t.Errorf("maxclients = %d with %d further connections, expected at least 200 with none", maxClientCount, extraCount)
	}
}

// OpenSSL sends records of the full size from the start.
func TestPoolThatHasSentFullTLSRecordsKeepsNoClientOut(t *testing.T) {
	testsize.SkipIfShort(t)
	s := startKeyServer(t, math.MaxInt)
	s.clientConfig.DynamicRecordSizingDisabled = true
	s.expectBusyPoolReachesMaxClients()
}

func TestPoolThatHasSentGrowingTLSRecordsKeepsNoClientOut(t *testing.T) {
	testsize.SkipIfShort(t)
	startKeyServer(t, math.MaxInt).expectBusyPoolReachesMaxClients()
}

func waitUntil(t *testing.T, description string, isMet func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !isMet(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func TestUnauthenticatedConnectionsAreEvictedFirst(t *testing.T) {
	testsize.SkipIfShort(t)
	for _, maxPortCount := range []int{20, 300} {
		s := startKeyServer(t, maxPortCount)
		established := s.connect(s.respAddress)
		established.expectOK(authCommand)
		for range maxPortCount {
			s.expectStatus("/readyz", http.StatusOK)
			s.connect(s.respAddress).sendCommand("PING\r\n")
		}
		s.advanceTime(quota.AuthenticationGrace)
		s.expectNewClientsAreServed()
		s.advanceTime(time.Hour)
		s.expectNewClientsAreServed()
		established.expectOK("SET k v\r\n")
	}
}

func TestMemoryOfRequestsKeepsNoClientOut(t *testing.T) {
	s := startKeyServer(t, math.MaxInt)
	s.bufferLimit.Reserve(int(s.bufferLimit.GetAvailableBytes()))
	s.expectNewClientsAreServed()
}

func TestHealthCheckIsAnsweredPastTheLimit(t *testing.T) {
	s := startKeyServer(t, 20)
	for range 20 {
		s.expectStatus("/v1/keys/absent", http.StatusNotFound)
	}
	for range 20 {
		s.connect(s.httpAddress)
	}
	s.expectStatus("/v1/keys/absent", http.StatusServiceUnavailable)
	s.expectStatus("/readyz", http.StatusOK)
}
