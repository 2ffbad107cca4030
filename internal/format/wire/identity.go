package wire

import (
	"fmt"
	"regexp"
)

// InstanceID is equal only for processes at one address that cannot run at the same time.
// It is 0 for a process whose address is local to its machine, as a sidecar's is.
type InstanceID uint64

var instanceSuffixPattern = regexp.MustCompile(`#[0-9a-f]{16}$`)

// FormatIdentity returns NAME@HOST:RPC_PORT#INSTANCE, under which versions never fall (I5).
func (m Member) FormatIdentity(instanceID InstanceID) string {
	if instanceID == 0 {
		return m.GetQualifiedName()
	}
	return fmt.Sprintf("%s#%016x", m.GetQualifiedName(), uint64(instanceID))
}

// TrimInstanceID returns the qualified name in identity, by which maps and directories list a process.
func TrimInstanceID(identity string) string {
	return instanceSuffixPattern.ReplaceAllLiteralString(identity, "")
}
