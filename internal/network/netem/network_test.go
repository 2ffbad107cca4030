package netem

import (
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestConnectionIsDelayedBlockedAndHealed(t *testing.T) {
	const roundTrip = 40 * time.Millisecond
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	go func() {
		if server, err := listener.Accept(); err == nil {
			_, _ = io.CopyN(server, server, 2)
			_ = server.Close()
		}
	}()
	faultsPath := filepath.Join(t.TempDir(), "faults")
	network := NewNetwork("r0", roundTrip, faultsPath)
	defer network.Close()
	conn, err := network.Dial(t.Context(), "r1", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = conn.Close() }()
	exchange := func(output string, timeout time.Duration) (string, error) {
		_, writeErr := conn.Write([]byte(output))
		deadlineErr := conn.SetReadDeadline(time.Now().Add(timeout))
		input := make([]byte, 1)
		_, readErr := conn.Read(input)
		return string(input), errors.Join(writeErr, deadlineErr, readErr)
	}

	start := time.Now()
	if input, err := exchange("a", time.Minute); input != "a" || err != nil || time.Since(start) < roundTrip {
		t.Fatalf("echo = %q, %v after %v, expected \"a\" after at least %v", input, err, time.Since(start), roundTrip)
	}
	if err := WriteFaults(faultsPath, []Route{{From: "r1", To: "r0"}}); err != nil {
		t.Fatal(err)
	}
	for len(*network.blockedRoutes.Load()) == 0 {
		time.Sleep(faultPollInterval)
	}
	if _, err := exchange("b", 4*roundTrip); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("error = %v on a blocked route, expected a timeout", err)
	}
	if err := errors.Join(WriteFaults(faultsPath, nil), conn.SetReadDeadline(time.Now().Add(time.Minute))); err != nil {
		t.Fatal(err)
	}
	if input, err := io.ReadAll(conn); string(input) != "b" || err != nil {
		t.Fatalf("input after healing = %q, %v, expected \"b\" and the end of the stream", input, err)
	}
}
