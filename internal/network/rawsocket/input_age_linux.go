package rawsocket

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// GetInputAge returns the time since the kernel last received data for conn, to within
// a scheduler tick, or 0 if it cannot tell. conn may wrap its socket as tls.Conn does.
func GetInputAge(conn net.Conn) time.Duration {
	return time.Duration(getTCPInfo(conn).Last_data_recv) * time.Millisecond
}

// GetAcknowledgedBytes returns how much of the output of conn its peer has acknowledged, or 0 if it cannot tell.
func GetAcknowledgedBytes(conn net.Conn) uint64 { return getTCPInfo(conn).Bytes_acked }

// getTCPInfo returns zeros unless conn is an open TCP socket.
func getTCPInfo(conn net.Conn) (result unix.TCPInfo) {
	controlSocket(conn, func(descriptor int) {
		if info, err := unix.GetsockoptTCPInfo(descriptor, syscall.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			result = *info
		}
	})
	return result
}

// unreadBytesRequest is FIONREAD.
const unreadBytesRequest = unix.SIOCINQ
