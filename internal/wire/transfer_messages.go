package wire

import "example.com/lodestar/internal/keyspace"

// TransferStatus is the outcome of a TransferRequest.
type TransferStatus uint8

// The transfer outcomes.
const (
	// TransferOK carries a chunk.
	TransferOK TransferStatus = iota + 1
	// TransferBusy means that the donor may be able to supply the chunk later.
	TransferBusy
	// TransferCold means that the donor does not hold a warm copy of the partition.
	TransferCold
)

// TransferRequest asks a donor for the next chunk of a partition.
type TransferRequest struct {
	ID        uint64
	Partition keyspace.Partition
	// Required is the least AsOf that the sender accepts.
	Required keyspace.Offset
	// Cursor is the least key hash to send. It is valid at any donor.
	Cursor keyspace.Hash
	// IsHotOnly restricts the chunk to entries that were read recently.
	IsHotOnly bool
	// NeedsFilter asks for the partition's existence filter too.
	NeedsFilter bool
}

// Type implements Message.
func (*TransferRequest) Type() Type { return typeTransferRequest }

// Code implements Coder.
func (m *TransferRequest) Code(c *Codec) {
	Int(c, &m.ID)
	Int(c, &m.Partition)
	Offset(c, &m.Required)
	Int(c, &m.Cursor)
	Bool(c, &m.IsHotOnly)
	Bool(c, &m.NeedsFilter)
}

// TransferChunk answers the TransferRequest with the same ID.
type TransferChunk struct {
	ID     uint64
	Status TransferStatus
	// Evidence applies to every entry and to the filter.
	Evidence Evidence
	// Entries is a sequence that AppendEntry built.
	Entries    []byte
	Filter     []byte
	NextCursor keyspace.Hash
	IsLast     bool
}

// Type implements Message.
func (*TransferChunk) Type() Type { return typeTransferChunk }

// Code implements Coder.
func (m *TransferChunk) Code(c *Codec) {
	Int(c, &m.ID)
	Int(c, &m.Status)
	m.Evidence.Code(c)
	Bytes(c, &m.Entries)
	Bytes(c, &m.Filter)
	Int(c, &m.NextCursor)
	Bool(c, &m.IsLast)
}
