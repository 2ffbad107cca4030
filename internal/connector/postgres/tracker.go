package postgres

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pglogrepl"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector/postgres/mapping"
	"example.com/lodestar/internal/origin/cdc"
)

// phase is the state of one family. A gap leads from any phase to phaseRestarted, and the later ones follow in order.
type phase int

const (
	// phaseUnknown: the store has no generation of the family. It may be a copy from before one began, so caches may hold
	// anything about its keys. The definition is zero, unless a recovery of scopeTable was saved.
	phaseUnknown phase = iota
	// phaseBlocked: the table cannot serve the family. From here until phaseReadable, no cache has an entry of it.
	phaseBlocked
	// phaseRestarted: the decoder gets a new definition.
	phaseRestarted
	// phaseAwaitingWriters: transactions that may have written under another definition are still open.
	phaseAwaitingWriters
	// phaseAwaitingStream: the stream must be replaced by one that starts after those transactions.
	phaseAwaitingStream
	// phaseReadable: a generation is running.
	phaseReadable
)

// gapScope says what a recovery must wait for.
type gapScope int

const (
	// scopeTable waits for the table's open writers.
	scopeTable gapScope = iota
	// scopePublication is for a table that may have joined the publication, which waits for no transaction.
	// It waits for all open writers, and then for a new stream: some releases of PostgreSQL that have
	// decoded an earlier change of such a table go on omitting it. ALTER TYPE needs the same, because
	// those releases go on printing the type as the earlier change of any table saw it.
	scopePublication
)

var (
	errRecovering     = errors.New("waiting for PostgreSQL's open write transactions to end, after a gap or at the first start")
	errBeingAltered   = errors.New("an open transaction alters or locks the catalog row of the publication, a type or a partition, expected it to end")
	errAwaitingStream = fmt.Errorf("waiting for up to %v, until a new replication stream would not delay the other families", maxReplacementDelay)
)

// tableTracker follows the table of one family through its gaps and recoveries. It does no I/O.
type tableTracker struct {
	name  string
	phase phase
	// settings and table are those that were last checked. family is nil, and problem set, if they do not fit.
	settings *config.PostgresTable
	table    *mapping.Table
	family   *mapping.Family
	problem  error
	// deferredProblem is the replica identity of a partition that the stream has shown no change of. It becomes problem at the next gap.
	deferredProblem error
	// definition is the latest, except for its layout, which is from before each transaction that is not yet applied.
	definition mapping.Definition
	// newLabels may be nil.
	newLabels *newLabels

	// The remaining fields describe a recovery.
	scope gapScope
	// firstMarkerID is the first marker that started after writers was listed.
	firstMarkerID uint64
	writers       []transactionID
	// writersEndLSN is past their commits.
	writersEndLSN pglogrepl.LSN
}

// mayBeCached reports whether a gap must discard the family's entries.
func (t *tableTracker) mayBeCached() bool { return t.phase == phaseUnknown || t.phase == phaseReadable }

// isSuspended reports whether decoding may follow DDL that no snapshot shows yet. The catalogs do not tell that from a
// row lock or from DDL that will roll back, so the generation lasts: DDL that becomes visible is a gap then.
// Until then the family has no proofs, reads or writes, and its changes are plain invalidations.
func (t *tableTracker) isSuspended() bool {
	return t.phase == phaseReadable && t.family != nil && t.table.IsBeingAltered
}

// restart begins a recovery. The scope of an unfinished one carries over.
func (t *tableTracker) restart(scope gapScope) {
	if t.phase != phaseReadable {
		scope = max(scope, t.scope)
	}
	t.phase, t.scope, t.newLabels = phaseRestarted, scope, nil
	if t.deferredProblem != nil {
		t.family, t.problem, t.deferredProblem = nil, t.deferredProblem, nil
	}
	if t.family == nil {
		t.phase, t.scope = phaseBlocked, scopePublication
	} else {
		t.definition = t.family.Definition
	}
}

// checkTable takes the latest settings and table. If they do not continue the earlier ones, it returns the gap.
func (t *tableTracker) checkTable(settings *config.PostgresTable, table *mapping.Table, publication string) *gap {
	if t.settings == settings && t.table.Stamp == table.Stamp {
		return nil
	}
	family, problems := mapping.NewFamily(settings, table, mapping.Setup{Publication: publication})
	t.deferredProblem = nil
	if family == nil {
		if family, _ = mapping.NewFamily(settings, table, mapping.Setup{SkipsCreatedPartitions: true}); family != nil {
			t.deferredProblem, problems = problems.BuildError(), nil
		}
	}
	// A recovery ignores a decoded TRUNCATE, so only a running generation survives a rewrite.
	if t.phase == phaseReadable && family != nil {
		t.definition.AdoptRewrite(&family.Definition)
	}
	t.settings, t.table, t.family, t.problem = settings, table, family, problems.BuildError()
	switch {
	case family == nil:
		return &gap{t, scopePublication, t.problem.Error()}
	case t.phase != phaseReadable && t.deferredProblem != nil:
		return &gap{t, scopePublication, t.deferredProblem.Error()}
	case t.phase == phaseBlocked || t.phase == phaseUnknown && t.definition.Layout == (mapping.Layout{}):
		return &gap{t, scopePublication, "the family is new or repaired"}
	case !family.Definition.IsPublishedLike(&t.definition):
		return &gap{t, scopePublication, "the publication or the partitions of " + family.TableName + " changed"}
	case !family.Definition.Continues(&t.definition):
		if family.MayHaveAlteredType(&t.definition) {
			return &gap{t, scopePublication, "the mapping, the mapped columns or their types changed in " + family.TableName}
		}
		return &gap{t, scopeTable, family.TableName + " was truncated or rewritten, lost a partition, or its mapping or mapped columns changed"}
	case t.phase == phaseUnknown:
		return &gap{t, scopeTable, "the origin restarted during a recovery"}
	}
	if firstID := family.Definition.FindFirstNewLabelID(&t.definition); firstID != 0 {
		t.newLabels = &newLabels{firstID: cmp.Or(t.newLabels.getFirstID(), firstID)}
	}
	layout := t.definition.Layout
	t.definition = family.Definition
	t.definition.Layout = layout
	return nil
}

// advanceLayout is called once every transaction that has ended in seen is applied. DDL on
// a column excludes writers, so each other transaction writes after any such DDL in seen.
func (t *tableTracker) advanceLayout(seen *observation) (hasChanged bool) {
	if t.family == nil || t.definition.Layout == t.family.Definition.Layout {
		return false
	}
	if table := seen.tables[t.settings.Table]; table == nil || table.Stamp != t.table.Stamp {
		return false
	}
	t.definition.Layout = t.family.Definition.Layout
	return true
}

// advanceRecovery takes a marker of a stream that started at streamLSN, and reports whether a generation can start there.
func (t *tableTracker) advanceRecovery(m *cdc.AppliedMarker, streamLSN pglogrepl.LSN) bool {
	if t.phase == phaseAwaitingWriters && m.ID >= t.firstMarkerID {
		t.writers = dropEnded(t.writers, m)
		if len(t.writers) == 0 {
			t.phase, t.writersEndLSN = phaseAwaitingStream, pglogrepl.LSN(m.Sequence)
		}
	}
	return t.phase == phaseAwaitingStream && (t.scope == scopeTable || streamLSN >= t.writersEndLSN)
}

func dropEnded(writers []transactionID, m *cdc.AppliedMarker) []transactionID {
	return slices.DeleteFunc(writers, m.Snapshot.(*observation).snapshot.hasEnded)
}

func (t *tableTracker) buildDescription() cdc.FamilyDescription {
	description := cdc.FamilyDescription{Name: t.name, IsSuspended: t.isSuspended()}
	if t.family != nil {
		description.Mapping = familyMapping{t.family}
	}
	switch {
	case t.problem != nil:
		description.Failure = fmt.Errorf("family %q: %w", t.name, t.problem)
	case t.family == nil:
		description.Failure = cdc.ErrDisconnected
	case t.phase == phaseAwaitingWriters && len(t.writers) > 0:
		description.Failure = fmt.Errorf("family %q of %s: %w: transaction %d", t.name, t.family.TableName, errRecovering, t.writers[0])
	case t.phase == phaseAwaitingStream:
		description.Failure = fmt.Errorf("family %q of %s: %w", t.name, t.family.TableName, errAwaitingStream)
	case t.phase != phaseReadable:
		description.Failure = fmt.Errorf("family %q of %s: %w", t.name, t.family.TableName, errRecovering)
	case description.IsSuspended:
		description.Failure = fmt.Errorf("family %q of %s: %w", t.name, t.family.TableName, errBeingAltered)
	}
	return description
}
