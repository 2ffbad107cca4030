// Package fdstore passes one file from a process to its successor through systemd's
// file descriptor store. See sd_notify(3) and sd_listen_fds(3).
package fdstore

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	// FileName is the name of the file in the store.
	FileName = "memory"
	// StoreMessage accompanies the descriptor that the supervisor is to keep.
	StoreMessage = "FDSTORE=1\nFDPOLL=0\nFDNAME=" + FileName
	// removeMessage makes it close that.
	removeMessage = "FDSTOREREMOVE=1\nFDNAME=" + FileName

	firstDescriptor = 3
)

// IsAvailable reports whether a supervisor listens. systemd does for a unit with FileDescriptorStoreMax.
func IsAvailable() bool { return os.Getenv("NOTIFY_SOCKET") != "" }

// TakeFile returns the file that the previous process stored, or nil, and has the supervisor
// close its own descriptor, so that the file ends with this process. It may be called once.
func TakeFile() (*os.File, error) {
	index := slices.Index(strings.Split(os.Getenv("LISTEN_FDNAMES"), ":"), FileName)
	if index < 0 || os.Getenv("LISTEN_PID") != strconv.Itoa(os.Getpid()) {
		return nil, nil
	}
	unix.CloseOnExec(firstDescriptor + index)
	return os.NewFile(uintptr(firstDescriptor+index), FileName), notify(removeMessage, nil)
}

// StoreFile has the supervisor keep file for the next process.
func StoreFile(file *os.File) error {
	// The supervisor would refuse a second file.
	return errors.Join(notify(removeMessage, nil), notify(StoreMessage, unix.UnixRights(int(file.Fd()))))
}

func notify(message string, controlMessage []byte) error {
	address := &unix.SockaddrUnix{Name: os.Getenv("NOTIFY_SOCKET")}
	socket, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM, 0)
	if err == nil {
		err = errors.Join(unix.Sendmsg(socket, []byte(message), controlMessage, address, 0), unix.Close(socket))
	}
	if err != nil {
		return fmt.Errorf("notify the supervisor at NOTIFY_SOCKET=%q: %w", address.Name, err)
	}
	return nil
}
