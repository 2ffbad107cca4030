package localcluster

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

func bindNotifySocket(address string) (*os.File, error) {
	descriptor, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	socket := os.NewFile(uintptr(descriptor), address)
	if err := errors.Join(unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_PASSCRED, 1), unix.Bind(descriptor, &unix.SockaddrUnix{Name: address})); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return socket, nil
}

// receiveNotification returns EAGAIN if the queue is empty. The file is nil unless the message has one.
func receiveNotification(socket *os.File) (message string, senderPID int, file *os.File, err error) {
	buffer, control := make([]byte, 256), make([]byte, unix.CmsgSpace(unix.SizeofUcred)+unix.CmsgLen(4))
	size, controlSize, _, _, err := unix.Recvmsg(int(socket.Fd()), buffer, control, unix.MSG_DONTWAIT|unix.MSG_CMSG_CLOEXEC)
	if err != nil {
		return "", 0, nil, err
	}
	controlMessages, err := unix.ParseSocketControlMessage(control[:controlSize])
	for _, controlMessage := range controlMessages {
		if sender, err := unix.ParseUnixCredentials(&controlMessage); err == nil {
			senderPID = int(sender.Pid)
		} else if descriptors, err := unix.ParseUnixRights(&controlMessage); err == nil && len(descriptors) == 1 {
			file = os.NewFile(uintptr(descriptors[0]), "stored")
		}
	}
	return string(buffer[:size]), senderPID, file, err
}
