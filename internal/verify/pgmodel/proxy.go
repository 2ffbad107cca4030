package pgmodel

import (
	"context"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/connector/postgres/postgrestest"
)

// proxy is an endpoint through which Lodestar reaches a server, like a load balancer or a DNS name.
type proxy struct {
	listener net.Listener
	// target takes the new connections. Open ones stay with their server.
	target atomic.Pointer[postgrestest.Server]
	dial   func(context.Context, *proxy) (net.Conn, error)
	// Every link holds its bytes back while stallCount is positive.
	stallCount atomic.Int32
	goroutines sync.WaitGroup
	cancel     context.CancelFunc

	mutex sync.Mutex
	links []*link
}

// link is one connection through a proxy.
type link struct {
	proxy      *proxy
	ctx        context.Context
	disconnect context.CancelFunc
	// A direction holds its bytes back while its count is positive.
	requestStalls, replyStalls atomic.Int32
}

func startProxy(ctx context.Context) (*proxy, error) { return startProxyTo(ctx, dialTarget) }

func dialTarget(ctx context.Context, p *proxy) (net.Conn, error) {
	target := p.target.Load()
	if target == nil {
		return nil, net.ErrClosed
	}
	return new(net.Dialer).DialContext(ctx, "unix", filepath.Join(filepath.Dir(target.GetDataDirectory()), ".s.PGSQL.5432"))
}

func startProxyTo(ctx context.Context, dial func(context.Context, *proxy) (net.Conn, error)) (*proxy, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	p := &proxy{listener: listener, dial: dial}
	ctx, p.cancel = context.WithCancel(ctx)
	p.goroutines.Go(func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			p.goroutines.Go(func() { p.serveClient(ctx, client) })
		}
	})
	return p, nil
}

func (p *proxy) serveClient(ctx context.Context, client net.Conn) {
	defer client.Close()
	server, err := p.dial(ctx, p)
	if err != nil {
		return
	}
	defer server.Close()
	l := &link{proxy: p}
	l.ctx, l.disconnect = context.WithCancel(ctx)
	p.mutex.Lock()
	p.links = append(p.links, l)
	p.mutex.Unlock()
	p.goroutines.Go(func() { l.forwardBytes(server, client, &l.requestStalls) })
	p.goroutines.Go(func() { l.forwardBytes(client, server, &l.replyStalls) })
	<-l.ctx.Done()
}

func (l *link) forwardBytes(destination, source net.Conn, stalls *atomic.Int32) {
	defer l.disconnect()
	buffer := make([]byte, 32<<10)
	for {
		byteCount, readErr := source.Read(buffer)
		for stalls.Load() > 0 || l.proxy.stallCount.Load() > 0 {
			if clock.Sleep(l.ctx, 20*time.Millisecond) != nil {
				return
			}
		}
		if _, err := destination.Write(buffer[:byteCount]); err != nil || readErr != nil {
			return
		}
	}
}

// listLinks returns the open connections, oldest first.
func (p *proxy) listLinks() (links []*link) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, l := range p.links {
		if l.ctx.Err() == nil {
			links = append(links, l)
		}
	}
	return links
}

func (p *proxy) getAddress() string { return p.listener.Addr().String() }

func (p *proxy) close() {
	p.cancel()
	_ = p.listener.Close()
	p.goroutines.Wait()
}
