package postgres

import (
	"slices"

	"github.com/jackc/pglogrepl"

	"example.com/lodestar/internal/connector/postgres/mapping"
	"example.com/lodestar/internal/origin/cdc"
)

// rowObservations is what the stream showed of the tables that one transaction changed. Its
// changes are applied only if that agrees with the catalogs as they are after its commit.
type rowObservations struct {
	// bindings lists those with which its rows were decoded.
	bindings []*binding
	// sources lists the tables that pgoutput described, as it does before a table's first change and after any DDL on it.
	sources []rowSource
	// unchecked is the end of the stream's sourceChain at the commit. It is nil for a transaction without rows.
	unchecked *sourceChain
	// incompleteIDs lists the tables that were truncated, or of which a change lacked its key.
	incompleteIDs []uint32
	// labels is the set of the enum labels in its rows.
	labels map[mapping.LabelUse]struct{}
}

// rowSource is a table that holds rows, and the table under whose name its changes were sent.
type rowSource struct {
	relation *pglogrepl.RelationMessage
	rootID   uint32
}

// sourceChain links the sources of a stream's commits, latest first, until a check takes them. A change does not name its partition, so it
// may rely on any earlier description, also on that of a commit that it overtakes. Only the applier accesses a link once that is queued.
type sourceChain struct {
	sources  []rowSource
	previous *sourceChain
}

// takeSources empties the chain from c on, and returns what it held.
func (c *sourceChain) takeSources() (sources []rowSource) {
	for c != nil {
		link := *c
		sources, *c, c = append(sources, link.sources...), sourceChain{}, link.previous
	}
	return sources
}

func addOnce[T comparable](list *[]T, element T) {
	if !slices.Contains(*list, element) {
		*list = append(*list, element)
	}
}

func (o *rowObservations) addLabel(use mapping.LabelUse) {
	if o.labels == nil {
		o.labels = map[mapping.LabelUse]struct{}{}
	}
	o.labels[use] = struct{}{}
}

// hasCurrentLabels is true unless a label in a change of t's family may have been renamed since.
func (o *rowObservations) hasCurrentLabels(t *tableTracker) bool {
	for use := range o.labels {
		if use.Family == t.name && !t.family.HasCurrentName(use, t.newLabels.getFirstID()) {
			return false
		}
	}
	return true
}

func (o *rowObservations) isEmpty() bool {
	return len(o.bindings)+len(o.sources)+len(o.incompleteIDs) == 0
}

// appendGaps appends a gap for each family that the transaction id, which has ended in seen, may have changed otherwise than as decoded.
func (o *rowObservations) appendGaps(gaps []gap, id transactionID, trackers []*tableTracker, seen *transactionSnapshot, families cdc.Families) []gap {
	unchecked := o.unchecked.takeSources()
	for _, t := range trackers {
		switch {
		case t.family == nil:
		case slices.ContainsFunc(unchecked, func(source rowSource) bool { return !source.fitsFamily(t) }),
			slices.ContainsFunc(o.sources, func(source rowSource) bool { return !source.fitsFamily(t) || source.mayBeCreatedBy(id, t, seen) }):
			gaps = append(gaps, gap{t, scopePublication, "a change to " + t.family.TableName + " had another partition or replica identity than the catalogs, or created its partition"})
		case t.phase != phaseReadable:
		case !o.hasCurrentLabels(t):
			gaps = append(gaps, gap{t, scopePublication, "a change to " + t.family.TableName + " had an enum label that may have been renamed"})
		case slices.Contains(o.incompleteIDs, t.table.ID):
			gaps = append(gaps, gap{t, scopeTable, t.family.TableName + " was truncated, or a change lacked its key"})
		case slices.ContainsFunc(o.bindings, func(b *binding) bool { return b.Settings.GetFamily() == t.name && !b.fitsFamily(t, families[t.name]) }):
			gaps = append(gaps, gap{t, scopeTable, "a change to " + t.family.TableName + " had other columns than the catalogs"})
		}
	}
	return gaps
}

// mayBeCreatedBy is true for a partition of t that the transaction id, or one of its subtransactions, created. It can then be truncated without a trace.
func (s *rowSource) mayBeCreatedBy(id transactionID, t *tableTracker, seen *transactionSnapshot) bool {
	member := t.table.FindMember(s.relation.RelationID)
	return member != nil && member.IsPartition && transactionID(member.CreatorID)-id < seen.xmax-id
}

func (s *rowSource) fitsFamily(t *tableTracker) bool {
	member := t.table.FindMember(s.relation.RelationID)
	if member == nil {
		return s.rootID != t.table.ID
	}
	for _, name := range t.family.ListIdentityColumns() {
		if !hasIdentityColumn(s.relation, name) {
			return false
		}
	}
	return s.rootID == t.table.ID
}

func (b *binding) fitsFamily(t *tableTracker, published *cdc.Family) bool {
	return b.published.Epoch == published.Epoch && b.indexes != nil && t.family.AcceptsIndexes(b.indexes, t.definition.Layout)
}
