package postgres

import (
	"io"
	"net"
	"strings"
	"testing"
)

func TestHostWhoseLoginHangsStopsProgress(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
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
	f.stopOrigin()
	f.startProxy()
	f.config.URL = strings.NewReplacer("/postgres?", ","+listener.Addr().String()+"/postgres?", "disable", "prefer").Replace(f.config.URL)
	f.startOrigin()
	f.waitForStatus(listener.Addr().String())
	f.expectNoProgress()
}
