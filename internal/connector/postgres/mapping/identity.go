package mapping

import (
	"fmt"
	"slices"
	"strings"

	"example.com/lodestar/internal/config"
)

// A decoded UPDATE or DELETE has the old values of only the columns of the replica identity. This file checks that the identity has
// those that a family needs, and otherwise finds DDL after which PostgreSQL accepts every change that it accepted before.

// IdentityIndexPrefix starts the name of each index that the set-up creates.
const IdentityIndexPrefix = "lodestar_identity_"

const (
	indexCost = "the build reads the table twice and blocks no write. The index takes disk space and an entry for each insert, and limits its columns to 2,704 bytes a row"
	// indexIdentityCostFormat takes the index's columns and the table's name.
	indexIdentityCostFormat = "a brief exclusive lock, and the old values of the index's columns in the WAL of each delete, and of each update that changes one. " +
		"PostgreSQL rejects the table's updates after a migration or a schema tool drops this index or one of its columns (%s), even to replace it. " +
		"Let such a migration also run ALTER TABLE %s REPLICA IDENTITY DEFAULT, and then repeat the set-up. Until then those columns stay NOT NULL, and unique together, also once the fleet is removed. " +
		"PostgreSQL also rejects the updates if a publication gets a column list without them"
	conflictCost = ". The index can also fail concurrent INSERT ... ON CONFLICT statements for one new row, " +
		"and an update of its columns waits for the transactions that reference the row, which can deadlock"
	subscriptionCost = ". The table's subscription stops unless the publisher's replica identity has every column of this one, which under FULL means those of the primary key"
	fullIdentityCost = "a brief exclusive lock, and the whole old row, with its TOAST values, in the WAL of each update and delete. " +
		"PostgreSQL then rejects the table's updates if a publication gets a column list for it, or, from version 18, if the table has a generated column that a publication omits"
)

// OtherPublication is a publication, other than the origin's, of the updates or deletes of a table.
type OtherPublication struct {
	Name string
	// Columns is nil without a column list.
	Columns             []string
	HasGeneratedColumns bool
	// IsOfShard is set for that of another shard of the fleet, which has the same mappings and no other subscriber.
	IsOfShard bool
}

// listForeignPublications returns the other publications whose subscribers may depend on the present identity.
func (s *Setup) listForeignPublications() []OtherPublication {
	return slices.DeleteFunc(slices.Clone(s.OtherPublications), func(other OtherPublication) bool { return other.IsOfShard })
}

func (s *Setup) hasForeignPublication() bool { return len(s.listForeignPublications()) > 0 }

// ListIdentityColumns returns the columns whose old values the family of settings needs in a decoded change.
func ListIdentityColumns(settings *config.PostgresTable) []string {
	template, err := settings.ParseKeys()
	if err != nil {
		return nil // NewFamily reports it.
	}
	return mergeNames(template.Columns, listMembershipColumns(settings))
}

// ListIdentityColumns returns the result of that function for f.Settings.
func (f *Family) ListIdentityColumns() []string { return f.identityColumns }

// mergeNames returns each name of lists once, in the order of first occurrence.
func mergeNames(lists ...[]string) (names []string) {
	for _, name := range slices.Concat(lists...) {
		if !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// listMemberIdentity returns the columns of member's present replica identity.
func (t *Table) listMemberIdentity(member *Member) []string {
	if member.HasFullIdentity {
		return t.listNames(func(*Column) bool { return true })
	}
	for _, index := range member.Indexes {
		if index.IsIdentity {
			return index.Columns
		}
	}
	return nil
}

// canIndexIdentity reports whether an index on the columns with names can be a replica identity.
func (t *Table) canIndexIdentity(names []string) bool {
	return containsAll(t.listNames(func(c *Column) bool { return c.IsNotNull && c.Generation == "" }), names)
}

func (f *Family) checkIdentity(problems *Problems, member *Member, setup *Setup, isPublished bool) {
	name, identity := member.GetQualifiedName(), f.Table.listMemberIdentity(member)
	// A column that the table lacks is a problem of its own family.
	required := slices.DeleteFunc(mergeNames(setup.IdentityColumns, f.identityColumns), func(name string) bool { return f.Table.findColumn(name) == nil })
	if containsAll(identity, f.identityColumns) {
		if !isPublished && !containsAll(f.Table.listStoredNames(), identity) {
			index := f.Table.findIdentityIndex(member, required)
			problems.Require((index == nil || member.HasFullIdentity && member.addsConflicts(index)) && !f.Table.hasVirtualColumn(), "",
				"the replica identity of %s has a generated column, so PostgreSQL 18 would reject its updates once it is published, expected an identity without one", name)
			f.Table.requireGeneratedColumns(problems, setup)
		}
		return
	}
	description := fmt.Sprintf("the replica identity of %s lacks a key column, expected the old values of (%s) in its changes", name, QuoteIdentifiers(required))
	if isPublished && identity == nil {
		description += ", and PostgreSQL rejects its updates and deletes until it has one"
	}
	if member.IsPartition && !slices.ContainsFunc(f.Table.FindMember(f.Table.ID).Indexes, func(index Index) bool { return index.IsPrimary }) {
		problems.Require(false, "", "%s: add a primary key to %s, without which each new partition would reject updates", description, f.TableName)
		return
	}
	if setup.hasForeignPublication() {
		// A subscriber, and a publication's row filter, need every column that the identity has now.
		required = mergeNames(required, identity)
	}
	index := f.Table.findIdentityIndex(member, required)
	if index == nil {
		f.Table.addFullIdentity(problems, member, setup, description+", which no unique index of NOT NULL columns can have", true)
		return
	}
	if harm := f.Table.describeIndexHarm(member, index, setup); harm != "" {
		var full Problems
		if f.Table.addFullIdentity(&full, member, setup, description+", and an index on those "+harm, setup.hasForeignPublication()); full.HasStatements() {
			problems.Add(full...)
			return
		}
	}
	addIndexIdentity(problems, member, setup, index, description)
}

// describeIndexHarm returns why REPLICA IDENTITY FULL is safer than a result of findIdentityIndex, or nothing.
func (t *Table) describeIndexHarm(member *Member, index *Index, setup *Setup) string {
	switch {
	case index.IsPrimary:
		return ""
	case member.addsConflicts(index):
		return "could fail concurrent writes"
	case setup.IsSubscriber: // Under FULL, a subscription finds rows by the primary key, as under DEFAULT.
		return "could stop the table's subscription"
	case index.Name == "" && !t.CanPublishGenerated && len(t.listStoredNames()) == len(t.Columns):
		// From version 18, also after an upgrade to it, a generated column makes a table under FULL reject updates.
		return "would be lost in a migration that drops one of its columns"
	default:
		return ""
	}
}

// addsConflicts reports whether the creation of a result of findIdentityIndex could fail concurrent writes that succeed now.
//
// ON CONFLICT resolves a race only in its own index, so another unique one fails it, unless two of them already do. And the update
// of a column of any unique index locks its row against foreign keys. An index of several unique indexes' columns changes neither.
func (m *Member) addsConflicts(created *Index) bool {
	var columns []string
	count := 0
	for _, index := range m.Indexes {
		if !index.isOwn() && containsAll(created.Columns, index.Columns) {
			columns, count = mergeNames(columns, index.Columns), count+1
		}
	}
	return created.Name == "" && (count < 2 || len(columns) < len(created.Columns))
}

// AdviseOwnIdentity adds advisory problems for each member whose replica identity is sufficient, but is lost with an index of the application's.
func (t *Table) AdviseOwnIdentity(problems *Problems, setup *Setup) {
	for _, member := range t.Members {
		position := slices.IndexFunc(member.Indexes, func(index Index) bool { return index.IsIdentity })
		if member.Kind != kindOrdinary || !member.HasIndexIdentity || position < 0 {
			continue
		}
		identity := &member.Indexes[position]
		if identity.isOwn() || !containsAll(identity.Columns, setup.IdentityColumns) {
			continue
		}
		description := fmt.Sprintf("the replica identity of %s is the index %s, so PostgreSQL would reject updates after a migration that drops or replaces that", member.GetQualifiedName(), identity.Name)
		index := t.findIdentityIndex(&member, setup.IdentityColumns)
		if index == nil || member.addsConflicts(index) || setup.hasForeignPublication() || setup.IsSubscriber {
			problems.AddNote("%s: let that migration set the identity again", description)
			continue
		}
		var advice Problems
		if t.describeIndexHarm(&member, index, setup) != "" {
			t.addFullIdentity(&advice, &member, setup, description, false)
		} else {
			addIndexIdentity(&advice, &member, setup, index, description)
		}
		for _, problem := range advice {
			problem.IsAdvisory = true
			problems.Add(problem)
		}
	}
}

func (i *Index) isOwn() bool { return strings.HasPrefix(i.Name, IdentityIndexPrefix) }

// findIdentityIndex returns an index of member that has the columns of required and can be its identity. That
// has no Name if it must first be created. The result is nil if there can be none, as for a nullable column.
//
// It is the primary key or the set-up's own index. A table whose identity is another index has none after a migration that replaces that.
func (t *Table) findIdentityIndex(member *Member, required []string) *Index {
	if !t.canIndexIdentity(required) {
		return nil
	}
	var base *Index
	for _, index := range member.Indexes {
		switch {
		case !t.canIndexIdentity(index.Columns):
		case containsAll(index.Columns, required) && (index.IsPrimary || index.isOwn()):
			return &index
		case base == nil || index.IsPrimary || !base.IsPrimary && len(mergeNames(required, index.Columns)) < len(mergeNames(required, base.Columns)):
			base = &index
		}
	}
	if base == nil {
		return nil
	}
	// The columns of a unique index make the new one unique, so no committed row is a duplicate in it. Those of the primary key outlast the other constraints.
	return &Index{Columns: mergeNames(required, base.Columns)}
}

func addIndexIdentity(problems *Problems, member *Member, setup *Setup, index *Index, description string) {
	for _, other := range setup.OtherPublications {
		if other.Columns != nil && !containsAll(other.Columns, index.Columns) {
			problems.Require(false, "", "%s, and publication %s depends on it: first add the columns (%s) to its column list and to its subscribers, or PostgreSQL would reject updates",
				description, other.Name, QuoteIdentifiers(index.Columns))
			return
		}
	}
	name, indexName := member.GetQualifiedName(), index.Name
	identity, cost := "DEFAULT", "a brief exclusive lock"
	if indexName == "" {
		indexName = fmt.Sprintf("%s%d_%08x", IdentityIndexPrefix, member.ID, uint32(hashFacts(index.Columns)))
		if slices.Contains(setup.InvalidIndexes, indexName) {
			problems.Add(Problem{Description: "an earlier build of " + indexName + " failed", Statement: "DROP INDEX CONCURRENTLY " + member.Schema + "." + indexName, IsConcurrent: true})
		}
		problems.Add(Problem{
			Description: fmt.Sprintf("%s needs an index for its replica identity, which no migration of its constraints drops", name), Cost: indexCost,
			Statement: fmt.Sprintf("CREATE UNIQUE INDEX CONCURRENTLY %s ON %s (%s)", indexName, name, QuoteIdentifiers(index.Columns)), IsConcurrent: true,
		})
	}
	if !index.IsPrimary {
		identity, cost = "USING INDEX "+indexName, fmt.Sprintf(indexIdentityCostFormat, QuoteIdentifiers(index.Columns), name)
	}
	if member.addsConflicts(index) {
		cost += conflictCost
	}
	if setup.IsSubscriber {
		cost += subscriptionCost
	}
	problems.Add(Problem{
		Description: description, Cost: cost + setup.describeSubscriberCost(),
		Statement: "ALTER TABLE " + name + " REPLICA IDENTITY " + identity, IsManual: setup.hasForeignPublication() || setup.IsSubscriber || member.addsConflicts(index),
	})
}

func (t *Table) addFullIdentity(problems *Problems, member *Member, setup *Setup, description string, isManual bool) {
	if t.hasVirtualColumn() {
		problems.Require(false, "", "%s, and under REPLICA IDENTITY FULL its virtual generated column would make PostgreSQL reject updates: make those columns NOT NULL", description)
		return
	}
	hasGeneratedColumn := len(t.listStoredNames()) < len(t.Columns)
	for _, other := range setup.OtherPublications {
		if other.Columns != nil || hasGeneratedColumn && t.CanPublishGenerated && !other.HasGeneratedColumns {
			problems.Require(false, "", "%s, and publication %s depends on it: it omits columns, so under REPLICA IDENTITY FULL PostgreSQL would reject updates; "+
				"make those columns NOT NULL, or publish all columns there, also generated ones", description, other.Name)
			return
		}
	}
	cost := fullIdentityCost
	if hasGeneratedColumn && t.CanPublishGenerated && !t.publishesGenerated() {
		t.requireGeneratedColumns(problems, setup)
		cost += ". Therefore set publish_generated_columns first, as above"
	}
	if setup.IsSubscriber && member.HasIndexIdentity {
		cost, isManual = cost+subscriptionCost, true
	}
	problems.Add(Problem{
		Description: description, Cost: cost + setup.describeSubscriberCost(),
		Statement: member.buildFullIdentityStatement(), IsManual: isManual,
	})
}

func (m *Member) buildFullIdentityStatement() string {
	return "ALTER TABLE " + m.GetQualifiedName() + " REPLICA IDENTITY FULL"
}

// describeSubscriberCost returns a sentence that follows another cost, or nothing.
func (s *Setup) describeSubscriberCost() string {
	if !s.hasForeignPublication() {
		return ""
	}
	names := joinFormatted(s.listForeignPublications(), ", ", func(_ int, other OtherPublication) string { return other.Name })
	return ". The subscribers of publication " + names + " keep the old values that they get now, and get the further ones. " +
		"Check first that none takes the replica identity for a row's primary key"
}
