package transport

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/security/secrets"
	"example.com/lodestar/internal/verify/testsize"
)

// echoServer is a listener whose connections return what they receive.
type echoServer struct {
	*Listener
	t        *testing.T
	identity *pki.Identity
	drops    chan string
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startEchoServer(t *testing.T, adjust func(*Options)) *echoServer {
	t.Helper()
	directory := secrets.Directory(filepath.Join(t.TempDir(), "secrets"))
	requireNoError(t, directory.Create(nil))
	identity, err := pki.LoadIdentity(directory.GetRolePath(pki.RoleCache), pki.RoleCache)
	requireNoError(t, err)
	tcp, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(t, err)
	s := &echoServer{t: t, identity: identity, drops: make(chan string, 1000)}
	options := Options{
		MaxConnectionCount: 100, OnDrop: func(reason string, _ net.Addr, _ error) { s.drops <- reason },
		GetTLSConfig: func() *tls.Config { return identity.RPCServer }, Handshaker: NewHandshaker(),
		HandshakeTimeout: time.Minute, MaxHandshakeCount: 100, PlaintextReply: "use TLS",
	}
	adjust(&options)
	s.Listener = NewListener(tcp, options)
	t.Cleanup(func() { _ = s.Close() })
	go func() {
		for conn, err := s.Accept(); err == nil; conn, err = s.Accept() {
			go func() {
				defer conn.Close()
				_, _ = io.Copy(conn, conn)
			}()
		}
	}()
	return s
}

func (s *echoServer) dialTCP() net.Conn {
	conn, err := net.Dial("tcp", s.Addr().String())
	requireNoError(s.t, err)
	s.t.Cleanup(func() { _ = conn.Close() })
	requireNoError(s.t, conn.SetDeadline(time.Now().Add(time.Minute)))
	return conn
}

func (s *echoServer) dialTLS() (net.Conn, error) {
	return NewHandshaker().SecureClient(s.t.Context(), s.dialTCP(), s.identity.RPCClients[pki.RoleCache])
}

func (s *echoServer) expectEcho(size int) {
	s.t.Helper()
	conn, err := s.dialTLS()
	requireNoError(s.t, err)
	sent, received := make([]byte, size), make([]byte, size)
	_, _ = rand.Read(sent)
	go func() { _, _ = conn.Write(sent) }()
	if _, err := io.ReadFull(conn, received); err != nil || !bytes.Equal(sent, received) {
		s.t.Fatalf("the echo of %d bytes differs, with error %v", size, err)
	}
}

func (s *echoServer) expectDrop(conn net.Conn, expectedReason, expectedReply string) {
	s.t.Helper()
	reply, err := io.ReadAll(conn)
	if timeout, isNetError := err.(net.Error); isNetError && timeout.Timeout() { //nolint:errorlint // A read returns its timeout unwrapped.
		s.t.Fatalf("the connection is open, expected a drop for %s", expectedReason)
	}
	if reason := <-s.drops; reason != expectedReason || string(reply) != expectedReply {
		s.t.Fatalf("reason is %q and reply is %q, expected %q and %q", reason, reply, expectedReason, expectedReply)
	}
}

func TestDataOfAnySizeArrivesWhole(t *testing.T) {
	server := startEchoServer(t, func(*Options) {})
	for _, size := range []int{1, 16 << 10, 16<<10 + 1, 8<<20 + 1} {
		server.expectEcho(size)
	}
}

func TestPlaintextClientIsToldToUseTLS(t *testing.T) {
	server := startEchoServer(t, func(*Options) {})
	conn := server.dialTCP()
	_, _ = io.WriteString(conn, "PING\r\n")
	server.expectDrop(conn, DropHandshake, "use TLS")
}

func TestSilentHandshakeTimesOut(t *testing.T) {
	server := startEchoServer(t, func(options *Options) { options.HandshakeTimeout = 20 * time.Millisecond })
	server.expectDrop(server.dialTCP(), DropHandshake, "")
}

func TestOversizedHandshakeIsClosed(t *testing.T) {
	server := startEchoServer(t, func(options *Options) { options.HandshakeTimeout = time.Hour })
	conn := server.dialTCP()
	// The records hold the first 48 KiB of a ClientHello that announces 60 KiB.
	record := append([]byte{22, 3, 1, 4, 0, 1, 0, 0xf0, 0}, make([]byte, 1020)...)
	_, _ = conn.Write(bytes.Repeat(record, 48))
	server.expectDrop(conn, DropHandshake, "")
}

func TestSilentConnectionsDoNotKeepAClientOut(t *testing.T) {
	testsize.SkipIfShort(t)
	server := startEchoServer(t, func(options *Options) { options.MaxHandshakeCount = 2 })
	oldest := server.dialTCP()
	server.dialTCP()
	server.expectEcho(1)
	server.expectDrop(oldest, DropHandshake, "")
}

func TestSilentHandshakeDoesNotOutlastALaterOne(t *testing.T) {
	server := startEchoServer(t, func(options *Options) { options.MaxHandshakeCount, options.HandshakeTimeout = 3, time.Hour })
	oldest, expired, newest := server.dialTCP(), server.dialTCP(), server.dialTCP()
	// Only the second reaches handshakeSilence, as after a long wait in the kernel's queue.
	server.setSilence(oldest, -time.Hour)
	server.setSilence(expired, handshakeSilence)
	server.setSilence(newest, -time.Hour)
	server.expectEcho(1)
	server.expectDrop(expired, DropHandshake, "")
	server.expectDrop(oldest, DropHandshake, "")
	requireNoError(t, tls.Client(newest, server.identity.RPCClients[pki.RoleCache]).HandshakeContext(t.Context()))
}

// setSilence waits until conn has a handshake, and sets the silence that is counted for it.
func (s *echoServer) setSilence(conn net.Conn, silence time.Duration) {
	s.t.Helper()
	for isSet, deadline := false, time.Now().Add(time.Minute); !isSet; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			s.t.Fatalf("%v has no handshake after a minute", conn.LocalAddr())
		}
		s.mutex.Lock()
		for accepted := range s.handshakes {
			if accepted.RemoteAddr().String() == conn.LocalAddr().String() {
				s.handshakes[accepted], isSet = silence, true
			}
		}
		s.mutex.Unlock()
	}
}

func TestEverySilentConnectionYieldsTheOnlySlot(t *testing.T) {
	testsize.SkipIfShort(t)
	server := startEchoServer(t, func(options *Options) { options.MaxHandshakeCount = 1 })
	first, second := server.dialTCP(), server.dialTCP()
	server.expectEcho(1)
	server.expectDrop(first, DropHandshake, "")
	server.expectDrop(second, DropHandshake, "")
}

func TestClientsThatConnectAtOnceWaitForTheirHandshakes(t *testing.T) {
	server := startEchoServer(t, func(options *Options) { options.MaxHandshakeCount = 4 })
	var clients errgroup.Group
	for range 40 {
		conn := server.dialTCP()
		clients.Go(func() error {
			return tls.Client(conn, server.identity.RPCClients[pki.RoleCache]).HandshakeContext(t.Context())
		})
	}
	requireNoError(t, clients.Wait())
	if len(server.drops) > 0 {
		t.Errorf("%d handshakes were dropped, expected none", len(server.drops))
	}
}

func TestConnectionsPastTheLimitAreClosed(t *testing.T) {
	server := startEchoServer(t, func(options *Options) { options.MaxConnectionCount = 2 })
	server.expectEcho(1)
	server.expectEcho(1)
	server.expectDrop(server.dialTCP(), DropLimit, "")
}

func TestIdleConnectionIsClosed(t *testing.T) {
	server := startEchoServer(t, func(options *Options) { options.IdleTimeout, options.GetTLSConfig = 20*time.Millisecond, nil })
	server.expectDrop(server.dialTCP(), DropIdle, "")
}

func TestPortsShareTheDescriptorLimit(t *testing.T) {
	limit := newDescriptorLimit(8)
	setLimit := func(options *Options) { options.DescriptorLimit, options.GetTLSConfig = limit, nil }
	first, second := startEchoServer(t, setLimit), startEchoServer(t, setLimit)
	expectEcho := func(conn net.Conn) net.Conn {
		_, err := conn.Write([]byte{1})
		requireNoError(t, err)
		_, err = io.ReadFull(conn, make([]byte, 1))
		requireNoError(t, err)
		return conn
	}
	for range 10 { // Each round needs the descriptors of the previous one.
		conns := []net.Conn{expectEcho(second.dialTCP()), expectEcho(first.dialTCP()), expectEcho(first.dialTCP())}
		if limit.sockets.TryAcquire(2) {
			t.Fatal("2 of 4 descriptors are available beside 3 connections")
		}
		for _, conn := range conns {
			requireNoError(t, conn.Close())
		}
	}
}

func TestDescriptorLimitOfTheUnitsAllowsAGatewaysDefault(t *testing.T) {
	if limit := newDescriptorLimit(65536); limit.MaxClientCount < 50000 || limit.MaxHandshakeCount != 1024 {
		t.Errorf("limit = %+v, expected at least 50,000 clients and 1,024 handshakes", limit)
	}
}
