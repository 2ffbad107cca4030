package wire

// Version numbers the messages between roles. Each connection uses the lower of its
// two ends' versions, so that a fleet can be upgraded one process at a time.
type Version uint8

// The versions.
const (
	// OldestVersion is that of the oldest release that can share a fleet with this one.
	OldestVersion Version = 3
	// Version4 adds the origin's epoch, and sends BudgetState to and from log replicas, cache nodes and gateways.
	Version4 Version = 4
	// Version5 adds origin replicas.
	Version5 Version = 5
	// Version6 adds conditional writes, and the client counts of origin replicas.
	Version6 Version = 6
	// Version7 adds the pending edits of origin replicas, and the repeated ActivationQuery.
	Version7      Version = 7
	LatestVersion         = Version7
)

// HasFieldsOf reports whether to code the fields that version appended to a message.
// They are omitted for an earlier receiver, and keep their zero values after an earlier sender.
func (c *Codec) HasFieldsOf(version Version) bool {
	if c.isDecoding {
		return c.HasUnreadBytes()
	}
	return c.version == 0 || c.version >= version
}

// HasUnreadBytes reports whether c decodes a value that has further fields.
func (c *Codec) HasUnreadBytes() bool { return c.isDecoding && len(c.data) > 0 }
