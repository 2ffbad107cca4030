package localcluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"syscall"

	"github.com/zeebo/xxh3"

	"example.com/lodestar/internal/config"
)

const (
	loopbackHost = "127.0.0.1"
	// Free ports come from below the common ephemeral ranges (16384 is the lowest), so that
	// no outgoing connection takes the port of a process that is down.
	firstBlockPort = 10240
	portsPerBlock  = 64
	blockCount     = (16384 - firstBlockPort) / portsPerBlock
)

// portAllocator hands out loopback addresses. With a base port they are
// consecutive. Without one they come from blocks; a listener on a block's first
// port reserves the block against other fleets.
type portAllocator struct {
	basePort     int
	nextPort     int
	nextBlock    int
	reservations []net.Listener
}

// newPortAllocator starts its search at a block that depends on directory, so
// that a resumed fleet usually gets its previous addresses.
func newPortAllocator(basePort int, directory string) *portAllocator {
	return &portAllocator{basePort: basePort, nextPort: basePort, nextBlock: int(xxh3.HashString(directory) % blockCount)}
}

// ReservePorts returns count free loopback ports that no other fleet takes until release is called.
func ReservePorts(count int, directory string) (ports []int, release func(), err error) {
	allocator := newPortAllocator(0, directory)
	for range count {
		address, err := allocator.allocateAddress()
		if err != nil {
			allocator.releaseBlocks()
			return nil, nil, err
		}
		ports = append(ports, getPort(address))
	}
	return ports, allocator.releaseBlocks, nil
}

// allocateAddress returns a host:port on which nothing listens.
func (a *portAllocator) allocateAddress() (string, error) {
	for {
		if a.basePort == 0 && a.nextPort%portsPerBlock == 0 {
			if err := a.reserveBlock(); err != nil {
				return "", err
			}
		}
		port := a.nextPort
		a.nextPort++
		if port > config.MaxPort {
			return "", fmt.Errorf("--base-port is %d, which leaves too few ports up to %d", a.basePort, config.MaxPort)
		}
		listener, err := listenOnLoopback(port)
		switch {
		case err == nil:
			return listener.Addr().String(), listener.Close()
		case a.basePort != 0:
			return "", fmt.Errorf("--base-port %d needs port %d (--base-port 0 picks free ports): %w", a.basePort, port, err)
		case !errors.Is(err, syscall.EADDRINUSE):
			return "", err
		}
	}
}

func (a *portAllocator) reserveBlock() error {
	var lastError error
	for range blockCount {
		port := firstBlockPort + a.nextBlock*portsPerBlock
		a.nextBlock = (a.nextBlock + 1) % blockCount
		var listener net.Listener
		if listener, lastError = listenOnLoopback(port); lastError == nil {
			a.reservations = append(a.reservations, listener)
			a.nextPort = port + 1
			return nil
		}
	}
	return fmt.Errorf("no block of %d ports is free: %w", portsPerBlock, lastError)
}

func (a *portAllocator) releaseBlocks() {
	for _, listener := range a.reservations {
		_ = listener.Close()
	}
}

func listenOnLoopback(port int) (net.Listener, error) {
	return new(net.ListenConfig).Listen(context.Background(), "tcp", net.JoinHostPort(loopbackHost, strconv.Itoa(port)))
}
