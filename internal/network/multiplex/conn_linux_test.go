package multiplex

import (
	"bytes"
	"errors"
	"io"
	"net"
	"sync"
	"testing"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startConn returns a non-blocking Conn that has joined a running loop, and its peer.
func startConn(t *testing.T, handle func(*Conn)) (*Conn, *net.TCPConn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(t, err)
	defer listener.Close()
	peer, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	requireNoError(t, err)
	accepted, err := listener.AcceptTCP()
	requireNoError(t, err)
	loop, err := NewLoop()
	requireNoError(t, err)
	var running sync.WaitGroup
	running.Go(func() { loop.Run(func(ready []*Conn) { handle(ready[0]) }) })
	c := NewConn(accepted)
	t.Cleanup(func() {
		_, _, _ = peer.Close(), c.Close(), loop.Close()
		running.Wait()
	})
	requireNoError(t, c.Join(loop))
	c.SetNonblocking(true)
	return c, peer
}

// readAll parks until the stream ends, and returns its bytes and its error.
func readAll(c *Conn) (received []byte, err error) {
	for buffer := make([]byte, 4); err == nil; {
		var size int
		size, err = c.Read(buffer)
		if received = append(received, buffer[:size]...); errors.Is(err, ErrWouldBlock) {
			c.Park()
			err = nil
		}
	}
	return received, err
}

func TestNoInputOrEndOfStreamIsMissed(t *testing.T) {
	for range 50 {
		c, peer := startConn(t, func(c *Conn) { c.Release(true) })
		go func() {
			for range 100 {
				_, _ = peer.Write([]byte("abc"))
			}
			_ = peer.CloseWrite()
		}()
		if received, err := readAll(c); len(received) != 300 || !errors.Is(err, io.EOF) {
			t.Fatalf("received %d bytes and error %v, expected 300 and EOF", len(received), err)
		}
	}
}

func TestCloseResumesParkedConn(t *testing.T) {
	c, _ := startConn(t, func(c *Conn) { c.Release(true) })
	go c.Close()
	if _, err := readAll(c); !errors.Is(err, net.ErrClosed) {
		t.Errorf("error = %v, expected net.ErrClosed", err)
	}
}

func TestUnsentOutputKeepsItsOrder(t *testing.T) {
	c, peer := startConn(t, func(c *Conn) { c.Release(false) })
	var expected []byte
	for index, keptCount := 0, 0; keptCount < 3; index++ {
		data := bytes.Repeat([]byte{byte(index)}, 30_001)
		_, err := c.Write(data)
		requireNoError(t, err)
		if expected = append(expected, data...); c.GetUnsentBytes() > 0 {
			keptCount++
		}
	}
	c.SetNonblocking(false)
	go func() {
		_, _ = c.Write([]byte("end"))
		_ = c.CloseWrite()
	}()
	if received, err := io.ReadAll(peer); err != nil || !bytes.Equal(received, append(expected, "end"...)) {
		t.Errorf("received %d bytes and error %v, expected the %d written bytes in order", len(received), err, len(expected)+3)
	}
}
