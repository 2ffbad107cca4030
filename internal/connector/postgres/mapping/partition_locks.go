package mapping

import (
	"fmt"
	"slices"
	"strings"

	"example.com/lodestar/internal/config"
)

// The planner locks each partition that it cannot rule out by constants, with all of its indexes. These
// locks take entries of one table in the server's shared memory, without which no session can run a statement.

// LockCounts has the most relations that a read of a family locks.
type LockCounts struct {
	// Table is for a read that rules out no partition, and Key for a pruned lookup of one key.
	Table, Key int
}

// partitionLevel bounds the members at one depth of a table's partition tree.
type partitionLevel struct {
	memberCount, maxLockCount, maxChildCount int
	// hasUnprunedMember is set if a key does not select one child of each member.
	hasUnprunedMember bool
}

// setLockCounts also sets partitionLevels and pruningIndexes.
func (f *Family) setLockCounts() {
	children := map[uint32][]*Member{}
	for index := range f.Table.Members {
		member := &f.Table.Members[index]
		children[member.ParentID] = append(children[member.ParentID], member)
	}
	for members := []*Member{f.Table.FindMember(f.Table.ID)}; len(members) > 0; {
		level := partitionLevel{memberCount: len(members)}
		var next []*Member
		for _, member := range members {
			f.LockCounts.Table += 1 + member.IndexCount
			level.maxLockCount, level.maxChildCount = max(level.maxLockCount, 1+member.IndexCount), max(level.maxChildCount, len(children[member.ID]))
			// A unique index has each column of a partition key, with that key's equality. A list's index need not.
			if f.Settings.IsList() && member.Kind == kindPartitioned && (!member.HasDefaultComparison || !containsAll(f.template.Columns, member.PartitionColumns)) {
				level.hasUnprunedMember = true
			}
			for _, name := range member.PartitionColumns {
				if index := slices.Index(f.template.Columns, name); index >= 0 && !slices.Contains(f.pruningIndexes, index) {
					f.pruningIndexes = append(f.pruningIndexes, index)
				}
			}
			next = append(next, children[member.ID]...)
		}
		f.partitionLevels, members = append(f.partitionLevels, level), next
	}
	f.LockCounts.Key = f.CountLookupLocks(1)
}

// CountLookupLocks returns the most relations that a pruned lookup of keyCount keys locks. The planner prunes each member's children by all of the keys.
func (f *Family) CountLookupLocks(keyCount int) (lockCount int) {
	memberCount := 1
	for _, level := range f.partitionLevels {
		memberCount = min(memberCount, level.memberCount)
		if lockCount += memberCount * level.maxLockCount; level.hasUnprunedMember {
			memberCount *= level.maxChildCount
		} else {
			memberCount *= min(level.maxChildCount, keyCount)
		}
	}
	return min(lockCount, f.LockCounts.Table)
}

// CheckLocks reports the reads of a family that CheckLockCount would refuse, also if the table has other problems.
func CheckLocks(settings *config.PostgresTable, table *Table, problems *Problems) {
	f, _ := newUncheckedFamily(settings, table)
	if f == nil {
		return
	}
	f.setLockCounts()
	if err := f.CheckLockCount(f.LockCounts.Key); err != nil {
		problems.Require(false, "", "each miss of %q would be refused, because %v", settings.Keys, err)
	} else if err := f.CheckLockCount(f.LockCounts.Table); err != nil {
		problems.AddNote("lodestar warm and lodestar export will be refused, because %v", err)
	}
}

// CheckLockCount returns an error if a read that locks lockCount relations would leave the server's other sessions too few locks.
func (f *Family) CheckLockCount(lockCount int) error {
	maxLockCount := f.Table.LockTableSize / 2
	if lockCount <= maxLockCount {
		return nil
	}
	return fmt.Errorf("the query would lock %d partitions and indexes of %s, expected at most half of the %d entries of PostgreSQL's lock table: "+
		"multiply max_locks_per_transaction by %d, on the standbys first", lockCount, f.TableName, f.Table.LockTableSize, (lockCount-1)/maxLockCount+1)
}

// getPruningTexts identifies the partitions of key.
func (f *Family) getPruningTexts(key []string) string {
	return joinFormatted(f.pruningIndexes, "\x00", func(_, index int) string { return key[index] })
}

// CountKeysWithinLocks returns how many of the first keys a pruned lookup can take with at most lockCount locks. That is at least 1.
func (f *Family) CountKeysWithinLocks(keys [][]string, lockCount int) int {
	selected := map[string]bool{}
	for index, key := range keys {
		if selected[f.getPruningTexts(key)] = true; f.CountLookupLocks(len(selected)) > max(lockCount, f.LockCounts.Key) {
			return index
		}
	}
	return len(keys)
}

// buildPruningClause returns what a lookup of keys appends to its condition, so that the planner rules out all other partitions. It is true for their rows.
//
// The planner must prove nothing else from the keys: to cost a partial index whose predicate they satisfy, it may read rows. The first
// alternative is never true and selects no partition, but it implies no predicate, and has no index path for a bitmap of the alternatives.
func (f *Family) buildPruningClause(s *Statement, keys [][]string) string {
	if len(f.pruningIndexes) == 0 {
		return ""
	}
	orderings := f.findKeyIndex().Orderings
	joinColumns := func(build func(ordering *Ordering, column string, index int) string) string {
		return joinFormatted(f.pruningIndexes, " AND ", func(_, index int) string {
			return build(orderings[f.Fields[index].Name], buildTargetColumn(f.Fields[index].Name), index)
		})
	}
	var distinctKeys [][]string
	selected := map[string]bool{}
	for _, key := range keys {
		if texts := f.getPruningTexts(key); !selected[texts] {
			selected[texts], distinctKeys = true, append(distinctKeys, key)
		}
	}
	alternatives := []string{joinColumns(func(ordering *Ordering, column string, index int) string {
		return ordering.buildArrayEquality(column, "ALL", s.addArgument(nil, f.Fields[index].baseType.ArrayID))
	})}
	if len(f.pruningIndexes) == 1 {
		alternatives = append(alternatives, joinColumns(func(ordering *Ordering, column string, index int) string {
			return ordering.buildArrayEquality(column, "ANY", f.addKeyArray(s, distinctKeys, index))
		}))
	} else {
		// The planner prunes by several columns only within one conjunction of equalities.
		for _, key := range distinctKeys {
			alternatives = append(alternatives, joinColumns(func(ordering *Ordering, column string, index int) string {
				return ordering.buildEquality(column, s.addArgument(append([]byte{}, key[index]...), f.Fields[index].baseType.ID))
			}))
		}
	}
	return " AND (" + strings.Join(alternatives, " OR ") + ")"
}
