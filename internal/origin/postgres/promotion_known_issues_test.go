package postgres

import (
	"errors"
	"io"
	"net"
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/verify/knownissue"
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
	var symptom error
	if s.checkOtherEndpoints() == nil {
		symptom = errors.New("checkOtherEndpoints = nil, expected an error while a host that has replied is unidentified")
	}
	knownissue.ExpectFailure(t, symptom)
}

func TestRestartedStandbyNeedsNoConfirmationAfterCreateLog(t *testing.T) {
	var known lineage
	known.recordSurvey(&Survey{primary: probeResult{serverIdentity: serverIdentity{1, 1, 1}, NowUnixMicro: 100}})
	knownissue.ExpectFailure(t, known.recordDiscontinuity(&probeResult{serverIdentity: serverIdentity{1, 2, 200}}, "no slot", "lodestar"))
}
