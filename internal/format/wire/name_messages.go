package wire

import (
	"time"

	"example.com/lodestar/internal/keyspace"
)

// NameQuery asks another cache node whether its latest map gives Name to RPCAddr.
// Only if so is there a reply.
type NameQuery struct {
	Name, RPCAddr string
	// SentAt is a reading of the sender's clock.
	SentAt int64
	// WitnessName and the shard of LogID identify the only node that may confirm.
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
	String(c, &m.WitnessName)
	Int(c, &m.LogID)
}

// NameConfirmation answers the NameQuery of SentAt.
type NameConfirmation struct{ SentAt int64 }

// Type implements Message.
func (*NameConfirmation) Type() Type { return typeNameConfirmation }

// Code implements Coder.
func (m *NameConfirmation) Code(c *Codec) { Int(c, &m.SentAt) }

// NameHolder is an address at which a process may answer under a node name.
type NameHolder struct{ Name, RPCAddr string }

// Code implements Coder.
func (h *NameHolder) Code(c *Codec) {
	String(c, &h.Name)
	String(c, &h.RPCAddr)
}

// NameRevocation ends the lease of Holder, in the shard of LogID, whose name has moved to the sender.
type NameRevocation struct {
	Holder NameHolder
	LogID  keyspace.LogID
}

// Type implements Message.
func (*NameRevocation) Type() Type { return typeNameRevocation }

// Code implements Coder.
func (m *NameRevocation) Code(c *Codec) {
	m.Holder.Code(c)
	Int(c, &m.LogID)
}

// EarlierLeases is what a node remembers of a log that has been replaced.
type EarlierLeases struct {
	// Holders is a sample of the addresses in that log's last map.
	Holders      []NameHolder
	LongestLease time.Duration
}

// Code implements Coder.
func (l *EarlierLeases) Code(c *Codec) {
	Slice(c, &l.Holders, func(c *Codec, holder *NameHolder) { holder.Code(c) })
	Int(c, &l.LongestLease)
}

// GetHolder returns m's name and address.
func (m Member) GetHolder() NameHolder { return NameHolder{Name: m.Name, RPCAddr: m.RPCAddr} }

// GetQualifiedName returns NAME@HOST:RPC_PORT. A host can move to another machine, so two processes may share it; see FormatIdentity.
func (m Member) GetQualifiedName() string { return m.Name + "@" + m.RPCAddr }
