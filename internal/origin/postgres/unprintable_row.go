package postgres

import (
	"fmt"

	"github.com/jackc/pglogrepl"
)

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

// checkEnded takes an applied marker at markerLSN.
func (r *unprintableRowError) checkEnded(m *marker, markerLSN pglogrepl.LSN) {
	if r != nil && r.endLSN == 0 && m.seen.snapshot.hasEnded(r.transactionID) {
		r.endLSN = markerLSN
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

// switchToBinary reports whether a stream in binary format may get past decodeErr, which ended one during t.
func (a *applier) switchToBinary(decodeErr error, t *transaction) bool {
	if a.unprintable != nil || t == nil || !isLastingStreamError(decodeErr) {
		return false
	}
	a.unprintable = &unprintableRowError{transactionID: t.id, cause: decodeErr}
	a.logger.Warn("decoding in binary format until a transaction has ended", "cause", a.unprintable)
	return true
}
