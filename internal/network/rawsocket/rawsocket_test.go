package rawsocket

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

func connectPair(t *testing.T) (dialed, accepted *Conn) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	first, dialError := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	if dialError != nil {
		t.Fatal(dialError)
	}
	second, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = first.Close(), second.Close() })
	return Wrap(first).(*Conn), Wrap(second).(*Conn)
}

func TestWriteLargerThanTheSocketBuffersArrivesWhole(t *testing.T) {
	sender, receiver := connectPair(t)
	data := make([]byte, 32<<20)
	_, _ = rand.Read(data)
	go func() {
		defer sender.Close()
		if size, err := sender.Write(data); size != len(data) || err != nil {
			t.Errorf("Write = %d, %v, expected %d", size, err, len(data))
		}
	}()
	if received, err := io.ReadAll(receiver); err != nil || !bytes.Equal(received, data) {
		t.Errorf("received %d bytes with error %v, expected the %d that were sent", len(received), err, len(data))
	}
}

func TestErrorsMatchThoseOfTCPConn(t *testing.T) {
	conn, peer := connectPair(t)
	buffer := make([]byte, 32<<20)
	_ = conn.SetDeadline(time.Now().Add(100 * time.Millisecond))
	if size, err := conn.Write(buffer); size == len(buffer) || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("Write = %d, %v, expected a part and the deadline", size, err)
	}
	_, err := conn.Read(buffer)
	if netError, isNetError := errors.AsType[net.Error](err); !isNetError || !netError.Timeout() {
		t.Errorf("Read error = %v, expected a timeout", err)
	}
	_ = conn.SetDeadline(time.Time{})
	_, _ = peer.Socket.(*net.TCPConn).SetLinger(0), peer.Close()
	if _, err := conn.Read(buffer); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("Read error = %v, expected a reset", err)
	}
	if _, err := peer.Read(buffer); !errors.Is(err, net.ErrClosed) {
		t.Errorf("Read error = %v, expected net.ErrClosed", err)
	}
}

func TestTransfersDoNotAllocate(t *testing.T) {
	sender, receiver := connectPair(t)
	buffer := make([]byte, 1)
	if count := testing.AllocsPerRun(100, func() { _, _ = sender.Write(buffer); _, _ = receiver.Read(buffer) }); count != 0 {
		t.Errorf("allocation count = %v, expected 0", count)
	}
}
