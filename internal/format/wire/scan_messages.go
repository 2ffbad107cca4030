package wire

import (
	"fmt"

	"example.com/lodestar/internal/keyspace"
)

// ScanID identifies one scan of the origin, with all of its passes. It is random and never 0.
type ScanID uint64

// ScanPosition is how far a stream has received a scan. The origin sets it, and the node
// returns it unchanged. The zero value precedes the first row.
type ScanPosition struct {
	// NextBlock is a block of the pass with PassID.
	PassID, NextBlock uint64
	// Cursor lets another pass continue after RowCount rows. It is empty before the first row.
	Cursor   []byte
	RowCount uint64
	// HasGap means that the stream has missed some of the rows before this position.
	HasGap bool
}

// Code implements Coder.
func (p *ScanPosition) Code(c *Codec) {
	Int(c, &p.PassID)
	Int(c, &p.NextBlock)
	Bytes(c, &p.Cursor)
	Int(c, &p.RowCount)
	Bool(c, &p.HasGap)
}

// ScanRequest asks the origin for the scanned rows of some partitions. The origin answers at once.
type ScanRequest struct {
	ID     uint64
	ScanID ScanID
	// StreamID is the same in the successive requests for these partitions.
	StreamID       uint64
	PartitionCount keyspace.PartitionCount
	// Partitions is in ascending order.
	Partitions []keyspace.Partition
	Position   ScanPosition
	// NeedsAllRows means that no other node can fill a gap, so the origin must start another pass instead of leaving one.
	NeedsAllRows bool
	// MaxBytes is the size past which the chunk takes no further block.
	MaxBytes uint32
}

// Type implements Message.
func (*ScanRequest) Type() Type { return typeScanRequest }

// Code implements Coder.
func (m *ScanRequest) Code(c *Codec) {
	Int(c, &m.ID)
	Int(c, &m.ScanID)
	Int(c, &m.StreamID)
	Int(c, &m.PartitionCount)
	Slice(c, &m.Partitions, Int)
	m.Position.Code(c)
	Bool(c, &m.NeedsAllRows)
	Int(c, &m.MaxBytes)
}

// CheckPartitions returns an error unless the partitions are valid and in ascending order.
func (m *ScanRequest) CheckPartitions() error {
	for index, partition := range m.Partitions {
		if int(partition) >= int(m.PartitionCount) || index > 0 && partition <= m.Partitions[index-1] {
			return fmt.Errorf("partition at index %d is %d, expected ascending ones below %d", index, partition, m.PartitionCount)
		}
	}
	return m.PartitionCount.Validate()
}

// ScanChunk answers the ScanRequest with the same ID.
type ScanChunk struct {
	ID uint64
	// Evidence applies to every entry.
	Evidence Evidence
	// Entries is empty, or has a sequence that AppendEntry built for each requested partition.
	Entries [][]byte
	// Position follows the entries.
	Position ScanPosition
	// HasMore means that further rows are ready. IsLast means that the pass has no further row.
	HasMore, IsLast bool
}

// Type implements Message.
func (*ScanChunk) Type() Type { return typeScanChunk }

// Code implements Coder.
func (m *ScanChunk) Code(c *Codec) {
	Int(c, &m.ID)
	m.Evidence.Code(c)
	Slice(c, &m.Entries, Bytes)
	m.Position.Code(c)
	Bool(c, &m.HasMore)
	Bool(c, &m.IsLast)
}

// PermitQuery returns and requests permits for a scan (I6). The origin sends it on a session.
type PermitQuery struct {
	// ReturnedCount is a number of the session's oldest lent permits. This message is their response.
	ReturnedCount  uint32
	RequestedCount uint32
}

// Type implements Message.
func (*PermitQuery) Type() Type { return typePermitQuery }

// Code implements Coder.
func (m *PermitQuery) Code(c *Codec) {
	Int(c, &m.ReturnedCount)
	Int(c, &m.RequestedCount)
}

// PermitLoan answers a PermitQuery if misses leave any permits. Each is in flight until the origin
// returns it, and allows one row to be read before the origin sends the session another ShareState.
type PermitLoan struct {
	Count uint32
}

// Type implements Message.
func (*PermitLoan) Type() Type { return typePermitLoan }

// Code implements Coder.
func (m *PermitLoan) Code(c *Codec) { Int(c, &m.Count) }
