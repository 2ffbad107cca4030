package rawsocket

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// GetInputAge returns the time since the kernel last received data for conn, to within
// a scheduler tick, or 0 if it cannot tell. conn may wrap its socket as tls.Conn does.
func GetInputAge(conn net.Conn) (age time.Duration) {
	controlSocket(conn, func(descriptor int) {
		if info, err := unix.GetsockoptTCPInfo(descriptor, syscall.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			age = time.Duration(info.Last_data_recv) * time.Millisecond
		}
	})
	return age
}
