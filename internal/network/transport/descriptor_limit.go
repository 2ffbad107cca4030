package transport

import (
	"math"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"
)

const (
	// maxInternalDescriptorCount is for files, and for connections to and from the fleet's other processes.
	maxInternalDescriptorCount = 8192
	// maxTransientSocketCount is for clients that are in a handshake, or are being refused or evicted.
	maxTransientSocketCount = 4096
)

// DescriptorLimit is the part of RLIMIT_NOFILE that the client ports of a process share.
// Clients therefore never take the descriptors with which it reconnects to a peer or writes a file.
type DescriptorLimit struct {
	// MaxClientCount bounds the connections that the ports' servers keep.
	MaxClientCount int
	// MaxHandshakeCount bounds the handshakes of each port.
	MaxHandshakeCount int

	sockets *semaphore.Weighted
}

// ReadDescriptorLimit divides the process's RLIMIT_NOFILE, which Go raises to the hard limit at its start.
func ReadDescriptorLimit() *DescriptorLimit {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // It fails only for an invalid resource or pointer.
	return newDescriptorLimit(int(min(limit.Cur, math.MaxInt32)))
}

func newDescriptorLimit(descriptorCount int) *DescriptorLimit {
	socketCount := descriptorCount - min(descriptorCount/2, maxInternalDescriptorCount)
	transientCount := min(socketCount/4, maxTransientSocketCount)
	return &DescriptorLimit{MaxClientCount: socketCount - transientCount, MaxHandshakeCount: transientCount / 4, sockets: semaphore.NewWeighted(int64(socketCount))}
}
