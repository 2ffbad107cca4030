// Package auth decides what a client may do. It holds only digests of secrets,
// and no error or log record contains a secret.
package auth

import (
	"fmt"
	"slices"
)

// Access is what a credential allows. Each level includes those below it.
type Access uint32

// The access levels.
const (
	AccessNone Access = iota
	// AccessMonitor allows reads of metrics and status, and of no key.
	AccessMonitor
	// AccessRead adds reads of keys.
	AccessRead
	// AccessWrite adds writes of keys.
	AccessWrite
	// AccessAdmin adds the administrative and profiling endpoints.
	AccessAdmin
)

var accessNames = []string{"none", "monitor", "read", "write", "admin"}

func (a Access) String() string { return accessNames[a] }

// MarshalText returns the form that UnmarshalText parses.
func (a Access) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

// UnmarshalText parses monitor, read, write or admin.
func (a *Access) UnmarshalText(text []byte) error {
	index := slices.Index(accessNames, string(text))
	if index < int(AccessMonitor) {
		return fmt.Errorf("access is %q, expected monitor, read, write or admin", text)
	}
	*a = Access(index)
	return nil
}
