package postgres

import (
	"fmt"
	"time"

	"github.com/jackc/pglogrepl"

	"example.com/lodestar/internal/origin/cdc"
)

// unprintableRetention is how long the origin's status shows such a row. No request repeats that failure.
const unprintableRetention = time.Minute

// unprintableRowError is a row that PostgreSQL has failed to send as text, such as one with over 512 MB of bytea.
//
// Streams use the binary format until they are past its transaction. The origin converts only the
// types of key columns from that, so a change of any other value becomes a plain invalidation.
type unprintableRowError struct {
	transactionID transactionID
	cause         error
	// endLSN, unless 0, is past the end of the transaction. It belongs to the applier.
	endLSN pglogrepl.LSN
}

func (r *unprintableRowError) checkEnded(m *cdc.AppliedMarker) {
	if r != nil && r.endLSN == 0 && m.Snapshot.HasEnded(cdc.TransactionID(r.transactionID)) {
		r.endLSN = pglogrepl.LSN(m.Sequence)
	}
}

// precedes reports whether a stream from startLSN would not send the row.
func (r *unprintableRowError) precedes(startLSN pglogrepl.LSN) bool {
	return r != nil && r.endLSN != 0 && r.endLSN <= startLSN
}

func (r *unprintableRowError) Error() string {
	return fmt.Sprintf("transaction %d wrote a row that PostgreSQL cannot print, which delays all families: %v; "+
		"move the large or unprintable column to a table that is not mapped", r.transactionID, r.cause)
}

// switchToBinary reports whether a stream in binary format may get past the error that ended s.
func (s *stream) switchToBinary() bool {
	streams := &s.session.streams
	if streams.unprintable != nil || s.interrupted == nil || !isLastingStreamError(s.decodeErr) {
		return false
	}
	streams.unprintable = &unprintableRowError{transactionID: transactionID(s.interrupted.ID), cause: s.decodeErr}
	s.session.logger.Warn("decoding in binary format until a transaction has ended", "cause", streams.unprintable)
	return true
}
