package wire

import (
	"time"

	"example.com/lodestar/internal/keyspace"
)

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
	// Tier selects the entries.
	Tier Tier
	// MaxBytes bounds the chunk's entries, unless those of its first hash are larger.
	MaxBytes uint32
	// MaxFilterBytes asks for a part of the partition's existence filter too, if it has at most this size.
	MaxFilterBytes uint32
	// FilterCursor is the start of the part of the filter to send.
	FilterCursor uint32
	// ScanID, unless 0, makes a donor report that it is cold unless it has received every row of that scan.
	ScanID ScanID
	// AcceptsCold makes a donor that is cold send the entries that it has.
	AcceptsCold bool
}

// Type implements Message.
func (*TransferRequest) Type() Type { return typeTransferRequest }

// Code implements Coder.
func (m *TransferRequest) Code(c *Codec) {
	Int(c, &m.ID)
	Int(c, &m.Partition)
	Offset(c, &m.Required)
	Int(c, &m.Cursor)
	Bool(c, new(m.Tier != TierAll)) // unused
	Int(c, &m.MaxBytes)
	Int(c, &m.MaxFilterBytes)
	Int(c, &m.Tier)
	Int(c, &m.FilterCursor)
	Int(c, &m.ScanID)
	Bool(c, &m.AcceptsCold)
}

// TransferChunk answers the TransferRequest with the same ID.
type TransferChunk struct {
	ID     uint64
	Status TransferStatus
	// Evidence applies to every entry and to the filter.
	Evidence Evidence
	// Entries is a sequence for ParseRankedEntry.
	Entries []byte
	// FilterBytes is the size of a part of the donor's existence filter, also if Filter omits it.
	FilterBytes uint32
	Filter      []byte
	NextCursor  keyspace.Hash
	IsLast      bool
	// Wait is the time from the request's arrival to this reply.
	Wait time.Duration
	// IsCompressed means that Entries is an S2 block.
	IsCompressed bool
}

// Type implements Message.
func (*TransferChunk) Type() Type { return typeTransferChunk }

// Code implements Coder.
func (m *TransferChunk) Code(c *Codec) {
	Int(c, &m.ID)
	Int(c, &m.Status)
	m.Evidence.Code(c)
	Bytes(c, &m.Entries)
	Int(c, new(uint32)) // unused
	Int(c, &m.FilterBytes)
	Bytes(c, &m.Filter)
	Int(c, &m.NextCursor)
	Bool(c, &m.IsLast)
	Int(c, &m.Wait)
	Bool(c, &m.IsCompressed)
}
