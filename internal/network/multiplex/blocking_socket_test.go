package multiplex

import (
	"io"
	"net"
	"testing"
)

func TestInputEndsAfterAFullRead(t *testing.T) {
	runOnEachSocket(t, func(t *testing.T, attach func(func(Stream)) *net.TCPConn) {
		buffer, receivedBytes := make([]byte, 2*blockingReadBytes), 0
		peer := attach(func(stream Stream) {
			size, err := stream.Read(buffer)
			if receivedBytes += size; receivedBytes == blockingReadBytes && !stream.HasInput() {
				receivedBytes, err = 0, stream.Write([]byte{1})
			}
			if err != nil {
				stream.Close()
			}
		})
		defer peer.Close()
		for range 3 {
			_, err := peer.Write(make([]byte, blockingReadBytes))
			requireNoError(t, err)
			_, err = io.ReadFull(peer, make([]byte, 1))
			requireNoError(t, err)
		}
	})
}
