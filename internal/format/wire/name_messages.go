package wire

// NameQuery asks another cache node whether its latest map gives Name to RPCAddr.
// Only if so is there a reply. Both messages need Version2.
type NameQuery struct {
	Name, RPCAddr string
	// SentAt is a reading of the sender's clock.
	SentAt int64
}

// Type implements Message.
func (*NameQuery) Type() Type { return typeNameQuery }

// Code implements Coder.
func (m *NameQuery) Code(c *Codec) {
	String(c, &m.Name)
	String(c, &m.RPCAddr)
	Int(c, &m.SentAt)
}

// NameConfirmation answers the NameQuery of SentAt.
type NameConfirmation struct{ SentAt int64 }

// Type implements Message.
func (*NameConfirmation) Type() Type { return typeNameConfirmation }

// Code implements Coder.
func (m *NameConfirmation) Code(c *Codec) { Int(c, &m.SentAt) }
