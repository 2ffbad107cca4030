package client

import (
	"net"
	"testing"
	"time"
)

func TestOwnDelayIsNoStall(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	socket, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	peer, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer peer.Close()
	isStalledAfterSilence := func(writerState uint32) bool {
		l := &link{socket: socket, writer: new(writer), isPingPending: true}
		l.writer.state.Store(writerState)
		return l.detectStall(time.Now(), time.Second)
	}
	if !isStalledAfterSilence(0) || !isStalledAfterSilence(writerBusy|writerRunning) {
		t.Error("link is not stalled after a write that ended or blocks, expected a stall")
	}
	if isStalledAfterSilence(writerBusy) {
		t.Error("link is stalled before its writer has run, expected no stall")
	}
	// The second byte arrives with the first, and stays unread.
	if _, err := peer.Write([]byte{1, 2}); err != nil {
		t.Fatal(err)
	}
	if _, err := socket.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	if isStalledAfterSilence(0) {
		t.Error("link is stalled with unread input, expected no stall")
	}
}
