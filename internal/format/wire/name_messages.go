package wire

import "example.com/lodestar/internal/keyspace"

// NameQuery asks another cache node whether its latest map gives Name to RPCAddr.
// Only if so is there a reply. Both messages need Version2.
type NameQuery struct {
	Name, RPCAddr string
	// SentAt is a reading of the sender's clock.
	SentAt int64
	// WitnessName and the shard of LogID, from Version3, identify the only node that may confirm.
	WitnessName string
	LogID       keyspace.LogID
}

// Type implements Message.
func (*NameQuery) Type() Type { return typeNameQuery }

// Code implements Coder.
func (m *NameQuery) Code(c *Codec) {
	String(c, &m.Name)
	String(c, &m.RPCAddr)
	Int(c, &m.SentAt)
	if c.HasFieldsOf(Version3) {
		String(c, &m.WitnessName)
		Int(c, &m.LogID)
	}
}

// NameConfirmation answers the NameQuery of SentAt.
type NameConfirmation struct{ SentAt int64 }

// Type implements Message.
func (*NameConfirmation) Type() Type { return typeNameConfirmation }

// Code implements Coder.
func (m *NameConfirmation) Code(c *Codec) { Int(c, &m.SentAt) }
