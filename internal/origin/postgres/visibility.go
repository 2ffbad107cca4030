package postgres

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// maxTrackedTransactions bounds the memory of visibility while decoding is far behind.
const maxTrackedTransactions = 1 << 20

// transactionID is the low 32 bits of a transaction's ID, as pgoutput sends it.
type transactionID uint32

func (id transactionID) precedes(other transactionID) bool { return int32(id-other) < 0 }

// transactionSnapshot is a pg_snapshot.
type transactionSnapshot struct {
	xmin, xmax transactionID
	inProgress []transactionID
}

func parseSnapshot(text string) (transactionSnapshot, error) {
	var ids []transactionID
	for _, field := range strings.FieldsFunc(text, func(character rune) bool { return character == ':' || character == ',' }) {
		id, err := strconv.ParseUint(field, 10, 64)
		if err != nil {
			return transactionSnapshot{}, err
		}
		ids = append(ids, transactionID(id))
	}
	if len(ids) < 2 {
		return transactionSnapshot{}, fmt.Errorf("snapshot is %q, expected xmin:xmax:xip_list", text)
	}
	return transactionSnapshot{xmin: ids[0], xmax: ids[1], inProgress: ids[2:]}, nil
}

func (s *transactionSnapshot) isVisible(id transactionID) bool {
	return id.precedes(s.xmin) || id.precedes(s.xmax) && !slices.Contains(s.inProgress, id)
}

// visibility tracks the commits that queries may not see yet, such as those that
// wait for a synchronous standby. A generation cannot be read while one that
// precedes it is invisible: the store has no row for its keys, and a query would
// return their previous values.
//
// The zero value knows nothing, so it first waits for all transactions that are
// older than one marker. From then on, an open transaction delays nothing.
type visibility struct {
	firstMarker           transactionID
	hasMarker, isComplete bool
	// recent and preceding list the decoded commits that no marker's snapshot has
	// included, from after and from before the start of the generation.
	recent, preceding []transactionID
}

func (v *visibility) addCommit(id transactionID) {
	if v.recent = append(v.recent, id); len(v.recent) > maxTrackedTransactions {
		*v = visibility{}
	}
}

func (v *visibility) handleMarker(id transactionID, seen *transactionSnapshot) {
	if !v.hasMarker {
		v.firstMarker, v.hasMarker = id, true
	}
	v.isComplete = v.isComplete || v.firstMarker.precedes(seen.xmin)
	v.recent, v.preceding = slices.DeleteFunc(v.recent, seen.isVisible), slices.DeleteFunc(v.preceding, seen.isVisible)
}

func (v *visibility) startGeneration() { v.preceding, v.recent = append(v.preceding, v.recent...), nil }

func (v *visibility) isGenerationVisible() bool { return v.isComplete && len(v.preceding) == 0 }
