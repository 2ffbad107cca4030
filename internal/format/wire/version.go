package wire

// Version numbers the messages between roles. Each connection uses the lower of its
// two ends' versions, so that a fleet can be upgraded one process at a time.
type Version uint8

// The versions.
const (
	// Version1 has no Hello. A connection uses it until both ends have shown a later one.
	Version1 Version = iota + 1
	Version2
	Version3

	LatestVersion = Version3
)

// HasFieldsOf reports whether to code the fields that version appended to a message.
// They are omitted for an earlier receiver, and keep their zero values after an earlier sender.
func (c *Codec) HasFieldsOf(version Version) bool {
	if c.isDecoding {
		return len(c.data) > 0
	}
	return c.version == 0 || c.version >= version
}
