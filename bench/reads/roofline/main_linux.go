// Command roofline answers each socket read with the contents of one file. It makes only the
// system calls that any server needs, so its CPU time is a lower bound for a request and its reply.
package main

import (
	"flag"
	"log"
	"net"
	"os"

	"golang.org/x/sys/unix"

	"example.com/lodestar/internal/network/rawsocket"
)

func main() {
	address := flag.String("address", "", "host:port to listen on")
	replyPath := flag.String("reply", "", "file that holds the reply; it must fit in a socket's buffer")
	flag.Parse()
	reply := requireValue(os.ReadFile(*replyPath))
	listener := requireValue(net.Listen("tcp", *address)) //nolint:noctx // The process ends by a signal.
	listenerFile := requireValue(listener.(*net.TCPListener).File())
	defer listenerFile.Close()
	serveConnections(int(listenerFile.Fd()), reply)
}

func requireValue[T any](value T, err error) T {
	requireSuccess(err)
	return value
}

func requireSuccess(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func serveConnections(listener int, reply []byte) {
	poller := requireValue(unix.EpollCreate1(0))
	watchDescriptor := func(descriptor int, events uint32) {
		requireSuccess(unix.EpollCtl(poller, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: events, Fd: int32(descriptor)}))
	}
	watchDescriptor(listener, unix.EPOLLIN)
	events, input := make([]unix.EpollEvent, 256), make([]byte, 64<<10)
	for {
		count, _ := unix.EpollWait(poller, events, -1) // It is -1 after a signal.
		for _, event := range events[:max(count, 0)] {
			descriptor := int(event.Fd)
			if descriptor == listener {
				accepted, _, err := unix.Accept4(listener, unix.SOCK_NONBLOCK)
				requireSuccess(err)
				requireSuccess(unix.SetsockoptInt(accepted, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1))
				watchDescriptor(accepted, unix.EPOLLIN|unix.EPOLLET)
			} else if size, errno := rawsocket.Read(descriptor, input); size > 0 {
				_, _ = rawsocket.Write(descriptor, reply) // The client detects a lost reply.
			} else if errno != unix.EAGAIN {
				requireSuccess(unix.Close(descriptor))
			}
		}
	}
}
