package postgres

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"example.com/lodestar/internal/origin/cdc"
)

// transactionID is the low 32 bits of a transaction's ID, as pgoutput sends it.
type transactionID uint32

func (id transactionID) precedes(other transactionID) bool { return int32(id-other) < 0 }

// transactionSnapshot is a pg_snapshot.
type transactionSnapshot struct {
	xmin, xmax transactionID
	inProgress []transactionID
}

// parseIDs parses numbers that colons or commas separate.
func parseIDs(text string) (ids []transactionID, _ error) {
	for field := range strings.FieldsFuncSeq(text, func(character rune) bool { return character == ':' || character == ',' }) {
		id, err := strconv.ParseUint(field, 10, 64)
		if err != nil {
			return nil, err
		}
		ids = append(ids, transactionID(id))
	}
	return ids, nil
}

func parseSnapshot(text string) (transactionSnapshot, error) {
	ids, err := parseIDs(text)
	if err != nil || len(ids) < 2 {
		return transactionSnapshot{}, fmt.Errorf("snapshot is %q, expected xmin:xmax:xip_list", text)
	}
	return transactionSnapshot{xmin: ids[0], xmax: ids[1], inProgress: ids[2:]}, nil
}

// hasEnded reports whether the transaction was aborted, or its commit visible, when the snapshot was taken.
func (s *transactionSnapshot) hasEnded(id transactionID) bool {
	return id.precedes(s.xmax) && !slices.Contains(s.inProgress, id)
}

// HasEnded implements cdc.Snapshot.
func (s *transactionSnapshot) HasEnded(id cdc.TransactionID) bool {
	return s.hasEnded(transactionID(id))
}

// precedes reports whether a transaction ended between s and other. xmax follows the highest ID that has ended.
func (s *transactionSnapshot) precedes(other *transactionSnapshot) bool {
	return s.xmax.precedes(other.xmax) || s.xmax == other.xmax && len(s.inProgress) > len(other.inProgress)
}
