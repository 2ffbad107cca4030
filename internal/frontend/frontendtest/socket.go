package frontendtest

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http/httptest"
	"os"
	"sync"
	"testing"

	"example.com/lodestar/internal/network/multiplex"
)

// usesBlockingSockets changes only while no test runs.
var usesBlockingSockets bool

// RunWithEachSocketKind runs the tests on sockets that a multiplex.Loop polls, and then on
// those for which it uses goroutines. It omits the second run with -short, and returns the exit code.
func RunWithEachSocketKind(m *testing.M) int {
	if code := m.Run(); code != 0 || testing.Short() {
		return code
	}
	usesBlockingSockets = true
	fmt.Fprintln(os.Stderr, "repeating the tests on blocking sockets")
	return m.Run()
}

// opaqueConn hides a TCP connection from a poller.
type opaqueConn struct{ *net.TCPConn }

// WrapSocket returns an accepted TCP connection as the current socket kind of RunWithEachSocketKind.
func WrapSocket(conn net.Conn) net.Conn {
	if usesBlockingSockets {
		return opaqueConn{conn.(*net.TCPConn)}
	}
	return multiplex.NewConn(conn.(*net.TCPConn))
}

// WrappingListener passes each accepted connection through Wrap.
type WrappingListener struct {
	net.Listener
	Wrap func(net.Conn) net.Conn
}

// Accept implements net.Listener.
func (l WrappingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.Wrap(conn), nil
}

// NewTLSConfigs returns a server's configuration, and that of a client that trusts it.
func NewTLSConfigs() (server, client *tls.Config) {
	certificates := httptest.NewTLSServer(nil)
	defer certificates.Close()
	client = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "example.com"}
	client.RootCAs.AddCert(certificates.Certificate())
	return certificates.TLS, client
}

// splitStream ends each Read at the next of a seeded sequence of input offsets, or earlier.
type splitStream struct {
	multiplex.Stream
	random         *rand.Rand
	remainingBytes int
}

func (s *splitStream) Read(destination []byte) (int, error) {
	if s.remainingBytes == 0 {
		s.remainingBytes = 1 + s.random.IntN(1<<s.random.IntN(15))
	}
	size, err := s.Stream.Read(destination[:min(len(destination), s.remainingBytes)])
	s.remainingBytes -= size
	return size, err
}

// SplitTest sends Input to a handler in a multiplex.Loop over loopback TCP.
type SplitTest struct {
	Input []byte
	// NewServer returns the arguments of Attach and Run for a server in its initial state.
	NewServer func() (newHandler func(multiplex.Stream) multiplex.Handler, finishRound func() bool)
	// CheckOutput reads all replies.
	CheckOutput func(t *testing.T, output io.Reader)
}

// Run runs the test with and without TLS, with the input split by each of seedCount seeds. Seed 0 adds no split.
func (s SplitTest) Run(t *testing.T, seedCount uint64) {
	serverConfig, clientConfig := NewTLSConfigs()
	for seed := range seedCount {
		t.Run(fmt.Sprintf("seed=%d/plain", seed), func(t *testing.T) {
			client, server := connectSockets(t)
			s.runSeed(t, seed, client, server)
		})
		t.Run(fmt.Sprintf("seed=%d/tls", seed), func(t *testing.T) {
			client, server := connectSockets(t)
			securedClient, securedServer := tls.Client(client, clientConfig), tls.Server(server, serverConfig)
			go func() { _ = securedClient.HandshakeContext(t.Context()) }() // The server's handshake reports a failure.
			requireNoError(t, securedServer.HandshakeContext(t.Context()))
			s.runSeed(t, seed, securedClient, securedServer)
		})
	}
}

func (s SplitTest) runSeed(t *testing.T, seed uint64, client, server net.Conn) {
	loop, err := multiplex.NewLoop()
	requireNoError(t, err)
	newHandler, finishRound := s.NewServer()
	loop.Attach(server, func(stream multiplex.Stream) multiplex.Handler {
		if seed != 0 {
			stream = &splitStream{Stream: stream, random: rand.New(rand.NewPCG(seed, 0))}
		}
		return newHandler(stream)
	})
	loop.Stop()
	var running sync.WaitGroup
	defer running.Wait()
	defer client.Close()
	running.Go(func() { loop.Run(finishRound) })
	running.Go(func() { _, _ = client.Write(s.Input) }) // CheckOutput reports missing replies.
	s.CheckOutput(t, client)
}

func connectSockets(t *testing.T) (client, server net.Conn) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer listener.Close()
	client, err = new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	requireNoError(t, err)
	server, err = listener.Accept()
	requireNoError(t, err)
	return StallLimitedConn{client, waitTimeout}, WrapSocket(server)
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
