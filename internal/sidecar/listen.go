package sidecar

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"syscall"

	"example.com/lodestar/internal/config"
)

// Address is a loopback HOST:PORT, or the absolute path of a Unix socket.
type Address string

// UnmarshalText rejects an address that another machine could reach.
func (a *Address) UnmarshalText(text []byte) error {
	*a = Address(text)
	host, portText, _ := net.SplitHostPort(string(text))
	if port, err := strconv.ParseUint(portText, 10, 16); !a.isPath() && (err != nil || port == 0 || !config.IsLoopback(host)) {
		return fmt.Errorf("address is %q, expected a loopback HOST:PORT such as 127.0.0.1:7380, or the absolute path of a Unix socket", text)
	}
	return nil
}

func (a Address) isPath() bool { return filepath.IsAbs(string(a)) }

// listen binds the address. Until lock is closed no other sidecar can, also after listener is. The
// address is part of the identity, and a process answers its open connections after it stops accepting (I5).
func (a Address) listen(mode FileMode) (listener net.Listener, lock io.Closer, err error) {
	if a.isPath() {
		return listenUnix(string(a), fs.FileMode(mode))
	}
	if listener, err = new(net.ListenConfig).Listen(context.Background(), "tcp", string(a)); err != nil {
		return nil, nil, err
	}
	if lock, err = listener.(*net.TCPListener).File(); err != nil {
		return nil, nil, errors.Join(err, listener.Close())
	}
	return listener, lock, nil
}

func listenUnix(path string, mode fs.FileMode) (net.Listener, io.Closer, error) {
	lock, err := os.OpenFile(path+".lock", os.O_RDONLY|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, nil, err
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, nil, errors.Join(fmt.Errorf("lock %s, which a running sidecar holds: %w", lock.Name(), err), lock.Close())
	}
	listener, err := replaceSocket(path, mode)
	if err != nil {
		return nil, nil, errors.Join(err, lock.Close())
	}
	return listener, lock, nil
}

// replaceSocket removes the socket of a process that was killed, but no other kind of file.
func replaceSocket(path string, mode fs.FileMode) (net.Listener, error) {
	if info, err := os.Lstat(path); err == nil {
		if info.Mode().Type() != fs.ModeSocket {
			return nil, fmt.Errorf("%s has mode %v, expected a socket or no file", path, info.Mode())
		}
		if conn, err := new(net.Dialer).DialContext(context.Background(), "unix", path); err == nil {
			return nil, errors.Join(fmt.Errorf("another program listens on %s", path), conn.Close())
		}
		if err := os.Remove(path); err != nil {
			return nil, err
		}
	}
	// A chmod would follow the first connections.
	defer syscall.Umask(syscall.Umask(int(^mode & fs.ModePerm)))
	return new(net.ListenConfig).Listen(context.Background(), "unix", path)
}
