package localcluster

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"

	"example.com/lodestar/internal/daemon/fdstore"
)

// descriptorStore does for one launch what systemd's file descriptor store does. A stored file stays
// in the socket's queue until the next launch, so it ends with this process at the latest.
type descriptorStore struct{ socket *os.File }

// attachDescriptorStore gives command a new store, and inherited unless that is nil.
func attachDescriptorStore(command *exec.Cmd, inherited *os.File) (*descriptorStore, error) {
	address := "@lodestar-" + rand.Text()
	socket, err := bindNotifySocket(address)
	if err != nil {
		return nil, fmt.Errorf("bind %s: %w", address, err)
	}
	command.Env = append(command.Env, "NOTIFY_SOCKET="+address)
	if inherited != nil {
		command.ExtraFiles = []*os.File{inherited}
		command.Env = append(command.Env, "LISTEN_FDS=1", "LISTEN_FDNAMES="+fdstore.FileName)
		// Only the child knows its process ID before it runs the program.
		command.Path, command.Args = "/bin/sh", append([]string{"sh", "-c", `LISTEN_PID=$$ exec "$@"`, "sh"}, command.Args...)
	}
	return &descriptorStore{socket: socket}, nil
}

// takeFile closes the store, and returns the file that the process with pid has left in it, or nil.
func (s *descriptorStore) takeFile(pid int) (stored *os.File, err error) {
	defer func() { err = errors.Join(err, s.socket.Close()) }()
	for {
		message, senderPID, file, err := receiveNotification(s.socket)
		switch {
		case errors.Is(err, syscall.EAGAIN):
			return stored, nil
		case err != nil:
			return stored, err
		case senderPID == pid && message == fdstore.StoreMessage && stored == nil:
			stored = file
		case file != nil:
			_ = file.Close() // Nothing was written to it.
		}
	}
}

// takeKeptMemory returns what the latest launch, which has exited, left for the next, or nil.
func (p *Process) takeKeptMemory() (*os.File, error) {
	if latest := p.launch.Load(); latest != nil {
		if store := latest.descriptors.Swap(nil); store != nil {
			return store.takeFile(latest.command.Process.Pid)
		}
	}
	return nil, nil
}

// DiscardKeptMemory frees the memory that a stopped cache node has left, as `systemctl stop` does.
func (p *Process) DiscardKeptMemory() error {
	file, err := p.takeKeptMemory()
	if file != nil {
		err = errors.Join(err, file.Close())
	}
	return err
}
