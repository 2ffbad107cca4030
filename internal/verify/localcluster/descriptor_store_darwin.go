package localcluster

import (
	"errors"
	"os"
)

// bindNotifySocket fails: on macOS, a node has no memory to keep.
func bindNotifySocket(string) (*os.File, error) { return nil, errors.ErrUnsupported }

func receiveNotification(*os.File) (message string, senderPID int, file *os.File, err error) {
	return "", 0, nil, errors.ErrUnsupported
}
