package multiplex

import "errors"

// Loop is not implemented on macOS, where each connection stays with its goroutine.
type Loop struct{ hasResumed bool }

// NewLoop returns errors.ErrUnsupported.
func NewLoop() (*Loop, error) { return nil, errors.ErrUnsupported }

// Close returns errors.ErrUnsupported.
func (*Loop) Close() error { return errors.ErrUnsupported }

// Run returns at once.
func (*Loop) Run(func(ready []*Conn)) {}

// Join returns errors.ErrUnsupported.
func (*Conn) Join(*Loop) error { return errors.ErrUnsupported }

func (*Conn) leaveLocked() {}
