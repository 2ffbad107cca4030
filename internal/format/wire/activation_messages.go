package wire

// ActivationQuery asks an origin replica for its Activation, now and at each change. It needs Version5.
// From Version7 on it is repeated, without a reply, to show that the sender still reaches the replica.
type ActivationQuery struct{}

// Type implements Message.
func (*ActivationQuery) Type() Type { return typeActivationQuery }

// Code implements Coder.
func (*ActivationQuery) Code(*Codec) {}

// Activation says whether an origin replica accepts requests. It only routes them: the log fences a superseded replica (I10).
type Activation struct {
	IsActive bool
	// Epoch orders two replicas that both report IsActive.
	Epoch OriginEpoch
}

// Type implements Message.
func (*Activation) Type() Type { return typeActivation }

// Code implements Coder.
func (m *Activation) Code(c *Codec) {
	Bool(c, &m.IsActive)
	Int(c, &m.Epoch)
}
