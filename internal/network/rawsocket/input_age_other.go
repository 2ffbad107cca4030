//go:build !linux

package rawsocket

import (
	"net"
	"time"
)

// GetInputAge is 0 except on Linux.
func GetInputAge(net.Conn) time.Duration { return 0 }

// GetAcknowledgedBytes is 0 except on Linux.
func GetAcknowledgedBytes(net.Conn) uint64 { return 0 }

// unreadBytesRequest is FIONREAD.
const unreadBytesRequest = 0x4004667f
