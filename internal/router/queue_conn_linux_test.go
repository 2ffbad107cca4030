package router

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/lodestar/internal/network/rawsocket"
)

func TestRequestAfterAPauseLeavesTheNextAckDelayed(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer dialed.Close()
	conn := newQueueConn(rawsocket.Wrap(dialed))
	time.Sleep(50 * time.Millisecond)
	_, _ = conn.Write([]byte("q"))
	value := -1
	_ = conn.raw.Control(func(descriptor uintptr) {
		value, err = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK)
	})
	if value != 0 || err != nil {
		t.Errorf("TCP_QUICKACK = %d, %v after the request, expected 0", value, err)
	}
}
