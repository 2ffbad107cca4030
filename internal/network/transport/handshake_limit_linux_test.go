package transport

import (
	"testing"

	"example.com/lodestar/internal/verify/testsize"
)

// If only the silence in a handshake's slot counted, the client would wait for 100 s, past its deadline.
func TestSilenceInTheKernelQueueCounts(t *testing.T) {
	testsize.SkipIfShort(t)
	server := startEchoServer(t, func(options *Options) { options.MaxHandshakeCount = 2 })
	for range 100 {
		server.dialTCP()
	}
	server.expectEcho(1)
}
