package multiplex

import (
	"io"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestSlowReplyLeavesTheNextAckDelayed(t *testing.T) {
	accepted, peer := newSocketPair(t)
	quickAck := make(chan int, 1)
	startLoop(t).Attach(accepted, bindHandler(func(s Stream) {
		if size, _ := s.Read(make([]byte, 2)); size == 0 {
			return
		}
		// The kernel sends the ACK alone within 200 ms.
		time.Sleep(250 * time.Millisecond)
		_ = s.Write([]byte("r"))
		value, err := unix.GetsockoptInt(findConn(s.GetConn()).descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK)
		if err != nil {
			t.Error(err)
		}
		quickAck <- value
		s.Close()
	}))
	_, err := io.WriteString(peer, "q")
	requireNoError(t, err)
	if value := <-quickAck; value != 0 {
		t.Errorf("TCP_QUICKACK = %d after the reply, expected 0", value)
	}
}
