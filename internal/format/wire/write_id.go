package wire

import "example.com/lodestar/internal/keyspace"

// WriteID lets the origin recognise a write that is sent more than once (I1).
// The zero value is no ID: such a write is never resent.
type WriteID struct {
	// Nonce is random, and not 0.
	Nonce uint64
	// After is an offset that the origin had committed before the write was first sent.
	// It shows whether the origin still remembers every copy that it may have received.
	After keyspace.Offset
}

// Code implements Coder.
func (id *WriteID) Code(c *Codec) {
	Int(c, &id.Nonce)
	Offset(c, &id.After)
}
