package encryption

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/lodestar/bench/harness"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/netem"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/network/transport"
	"example.com/lodestar/internal/security/pki"
)

const burstConnectionCount = 400

// peers is an event loop that is connected to itself through the production transport.
type peers struct {
	loop     *rpc.Loop
	listener net.Listener
	dial     rpc.DialFunc
	value    []byte
}

// startPeers uses plain TCP if identity is nil.
func startPeers(ctx context.Context, env *harness.Env, identity *pki.Identity, valueBytes int) (*peers, error) {
	tcp, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	network := netem.NewNetwork("", 0, "")
	p := &peers{dial: network.Dial, value: make([]byte, valueBytes)}
	_, _ = rand.Read(p.value)
	options := transport.Options{MaxConnectionCount: 1 << 14, OnDrop: func(string, net.Addr, error) {}}
	if identity != nil {
		options.GetTLSConfig = func() *tls.Config { return identity.RPCServer }
		options.Handshaker, options.HandshakeTimeout, options.MaxHandshakeCount = transport.NewHandshaker(), time.Minute, burstConnectionCount
		p.dial = func(ctx context.Context, region, hostPort string) (net.Conn, error) {
			stream, err := network.Dial(ctx, region, hostPort)
			if err != nil {
				return nil, err
			}
			return options.Handshaker.SecureClient(ctx, stream, identity.RPCClients[pki.RoleCache])
		}
	}
	p.listener, p.loop = transport.NewListener(tcp.(*net.TCPListener), options), rpc.NewLoop(p.dial, slog.Default())
	var server errgroup.Group
	server.Go(func() error { return p.loop.Serve(p.listener, p) })
	env.AddCleanup(func() error {
		defer p.loop.Close()
		return errors.Join(p.listener.Close(), server.Wait())
	})
	return p, nil
}

func (p *peers) HandleMessage(conn rpc.Conn, message wire.Message) {
	conn.Send(&wire.FetchReply{ID: message.(*wire.Fetch).ID, Value: p.value})
}

func (*peers) HandleClose(rpc.Conn, error) {}

// requester sends one batch at a time, until isDone reports true.
type requester struct {
	*peers
	batchSize, pendingCount int
	isDone                  func() bool
	sentAt                  time.Time
	latencies               []time.Duration
	results                 chan error
}

func (p *peers) runRequester(batchSize int, isDone func() bool) ([]time.Duration, error) {
	r := &requester{peers: p, batchSize: batchSize, isDone: isDone, results: make(chan error, 1)}
	p.loop.Do(func() { r.sendBatch(p.loop.Dial(rpc.Address{HostPort: p.listener.Addr().String()}, r)) })
	err := <-r.results
	return r.latencies, err
}

func (r *requester) sendBatch(conn rpc.Conn) {
	r.sentAt = time.Now()
	for ; r.pendingCount < r.batchSize; r.pendingCount++ {
		conn.Send(&wire.Fetch{Key: []byte("catalog:{1234567}")})
	}
}

func (r *requester) HandleMessage(conn rpc.Conn, message wire.Message) {
	if !bytes.Equal(message.(*wire.FetchReply).Value, r.value) {
		r.HandleClose(conn, errors.New("a reply differs from what was sent"))
		return
	}
	if r.pendingCount--; r.pendingCount > 0 {
		return
	}
	if r.latencies = append(r.latencies, time.Since(r.sentAt)); r.isDone() {
		r.HandleClose(conn, nil)
		return
	}
	r.sendBatch(conn)
}

func (r *requester) HandleClose(conn rpc.Conn, cause error) {
	conn.Close()
	r.results <- cause
}

func comparePeerTraffic(ctx context.Context, env *harness.Env, identity *pki.Identity) error {
	for _, shape := range []struct {
		title                 string
		batchSize, valueBytes int
	}{{"Peer read of 1 key", 1, 100}, {"Peer read of 24 keys", 24, 100}, {"Transfer of a 256 KiB chunk", 1, 256 << 10}} {
		var contenders []harness.Contender
		for index, name := range []string{"TCP", "Mutual TLS"} {
			p, err := startPeers(ctx, env, []*pki.Identity{nil, identity}[index], shape.valueBytes)
			if err != nil {
				return err
			}
			contenders = append(contenders, harness.Contender{Name: name, Measure: func(context.Context) ([]harness.Figure, error) {
				cpuTimeBefore, deadline := harness.GetCPUTime(os.Getpid()), time.Now().Add(env.Duration)
				latencies, err := p.runRequester(shape.batchSize, func() bool { return time.Now().After(deadline) })
				cpuTime := harness.GetCPUTime(os.Getpid()) - cpuTimeBefore
				return []harness.Figure{{Name: "CPU µs, both ends", Value: float64(cpuTime.Microseconds()) / float64(len(latencies))}}, err
			}})
		}
		if _, err := env.Compare(ctx, shape.title, contenders...); err != nil {
			return err
		}
	}
	return nil
}

// measureHandshakeBurst gives one thread as many handshakes in each direction as a
// node of the reference fleet has peers, while it answers peer reads.
func measureHandshakeBurst(ctx context.Context, env *harness.Env, identity *pki.Identity) error {
	plain, plainError := startPeers(ctx, env, nil, 100)
	secure, secureError := startPeers(ctx, env, identity, 100)
	if err := errors.Join(plainError, secureError); err != nil {
		return err
	}
	title := fmt.Sprintf("%d connections in and %[1]d out, at once", burstConnectionCount)
	_, err := env.Compare(ctx, title, plain.newBurstContender("TCP"), secure.newBurstContender("Mutual TLS"))
	return err
}

func (p *peers) newBurstContender(name string) harness.Contender {
	return harness.Contender{Name: name, Measure: func(ctx context.Context) ([]harness.Figure, error) {
		var startedAt time.Time
		burstErrors := make(chan error, 1)
		latencies, err := p.runRequester(1, func() bool {
			if startedAt.IsZero() {
				startedAt = time.Now()
				go func() { burstErrors <- p.dialBurst(ctx) }()
			}
			return len(burstErrors) > 0
		})
		if err != nil {
			return nil, err
		}
		return []harness.Figure{
			{Name: "ms for all", Value: time.Since(startedAt).Seconds() * 1e3},
			{Name: "slowest peer read, ms", Value: slices.Max(latencies).Seconds() * 1e3},
		}, <-burstErrors
	}}
}

func (p *peers) dialBurst(ctx context.Context) error {
	var dialers errgroup.Group
	for range burstConnectionCount {
		dialers.Go(func() error {
			conn, err := p.dial(ctx, "", p.listener.Addr().String())
			if err != nil {
				return err
			}
			defer conn.Close()
			// The server's first byte shows that it has finished its handshake too.
			_, err = conn.Read(make([]byte, 1))
			return err
		})
	}
	return dialers.Wait()
}
