package postgres

import (
	"io"
	"net"
	"testing"

	"example.com/lodestar/internal/config"
)

func TestHostWhoseLoginHangsStopsProgressAtOnce(t *testing.T) {
	f := &testFleet{T: t}
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	f.requireNoError(err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_, _ = conn.Write([]byte("S")) // It accepts TLS, and then stays silent.
			_, _ = io.Copy(io.Discard, conn)
			_ = conn.Close()
		}
	}()
	s := &session{ctx: t.Context(), backend: &backend{config: &config.Postgres{URL: "postgres://" + listener.Addr().String() + "/?sslmode=require&connect_timeout=10"}}}
	endpoints, err := resolveEndpoints(s.ctx, s.config)
	f.requireNoError(err)
	s.monitors.Store(&[]*endpointMonitor{newEndpointMonitor(s, endpoints[0])})
	m := (*s.monitors.Load())[0]
	m.logins.queueRun()
	f.waitUntil("the host has replied", func() bool { return m.identificationDone.Load() != nil })
	if s.checkOtherEndpoints() == nil {
		t.Fatal("checkOtherEndpoints = nil, expected an error while a host that has replied is unidentified")
	}
}
