package transport

import (
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net"
	"reflect"
	"testing"
	"time"

	"example.com/lodestar/internal/frontend/frontendtest"
	"example.com/lodestar/internal/verify/testsize"
)

func TestInputBufferStaysWithinItsReservation(t *testing.T) {
	testsize.SkipIfShort(t)
	serverConfig, clientConfig := frontendtest.NewTLSConfigs()
	tcp, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(t, err)
	listener := NewListener(tcp, Options{
		MaxConnectionCount: 100, OnDrop: func(string, net.Addr, error) {}, GetTLSConfig: func() *tls.Config { return serverConfig },
		Handshaker: NewHandshaker(), HandshakeTimeout: time.Minute, MaxHandshakeCount: 100, HasBufferLimit: true,
	})
	defer listener.Close()
	for seed := range uint64(100) {
		random, config := rand.New(rand.NewPCG(seed, 0)), clientConfig.Clone()
		config.MaxVersion, config.DynamicRecordSizingDisabled = []uint16{tls.VersionTLS12, tls.VersionTLS13}[seed%2], seed%4 < 2
		client, err := (&tls.Dialer{Config: config}).DialContext(t.Context(), "tcp", tcp.Addr().String())
		requireNoError(t, err)
		server, err := listener.Accept()
		requireNoError(t, err)
		go func() {
			defer client.Close()
			for range 100 {
				_, _ = client.Write(make([]byte, random.IntN(2*maxRecordBytes>>random.IntN(8))))
			}
		}()
		_, err = io.Copy(io.Discard, server)
		requireNoError(t, err)
		_ = server.Close()
		// No public method of tls.Conn returns this size.
		bufferBytes := reflect.ValueOf(server.(*TLSConn).Conn).Elem().FieldByName("rawInput").FieldByName("buf").Cap()
		if bufferBytes < maxRecordBytes/2 || bufferBytes > maxInputBufferBytes {
			t.Fatalf("seed %d: bufferBytes = %d, expected %d to %d", seed, bufferBytes, maxRecordBytes/2, maxInputBufferBytes)
		}
	}
}
