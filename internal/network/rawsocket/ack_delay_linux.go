package rawsocket

import "golang.org/x/sys/unix"

func disableQuickAck(descriptor int) {
	// It fails only on a socket that is not TCP, which has no ACKs.
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0)
}
