package mapping

import (
	"cmp"
	"maps"
	"slices"
)

// The values of Member.Kind and Member.Persistence that can be decoded.
const (
	kindOrdinary         = "r"
	kindPartitioned      = "p"
	persistencePermanent = "p"
)

// The values of Member.Kind for views.
const (
	kindView             = "v"
	kindMaterializedView = "m"
)

// The values of Column.Generation for generated columns.
const (
	generationStored  = "s"
	generationVirtual = "v"
)

// Table is one result of CatalogQuery. It is immutable.
type Table struct {
	// Stamp is the same for two results only if no catalog row of the table has changed between them.
	Stamp string
	// ID is 0 if there is no such table.
	ID uint32
	// IsBeingAltered is set while an unfinished transaction may change how the rows are published or printed.
	IsBeingAltered bool
	// HasStatementActions is set if an INSERT or UPDATE that affects no row can still run a trigger or rule.
	HasStatementActions bool
	// CanPublishGenerated is set from PostgreSQL 18.
	CanPublishGenerated bool
	// ServerVersion is server_version_num.
	ServerVersion int
	// LockTableSize is the number of relations that the server's sessions can lock together.
	LockTableSize int
	// Members holds the table and its descendants, in the order of their IDs.
	Members []Member
	Columns []Column
	// Types holds the columns' types, and those that they are built from.
	Types map[uint32]*Type
	// Publication is nil if there is none.
	Publication *Publication
}

// Member is a table or one of its partitions. Schema and Name are quoted.
type Member struct {
	ID                                           uint32
	Schema, Name, Kind, Persistence              string
	IsPartition, HasRowSecurity, HasFullIdentity bool
	// HasIndexIdentity is set under REPLICA IDENTITY USING INDEX, also once that index is dropped.
	HasIndexIdentity bool
	// Link changes when the member is attached or detached, and Version with each update of its catalog row.
	Definition, Link, Version string
	// IdentityVersion changes with each update of the catalog row of the replica identity's index.
	IdentityVersion string
	// SchemaVersion changes with each update of the catalog row of its schema.
	SchemaVersion string
	// ColumnCount includes dropped columns.
	ColumnCount int
	// CreatorID is the transaction or subtransaction that created the member.
	CreatorID uint32
	// IsCreatedEmpty is set for a partition that has been one, with one file, since it was created. Each of its rows was decoded.
	IsCreatedEmpty bool
	// ParentID is 0 for a table that is no partition.
	ParentID uint32
	// PartitionColumns has the name of each part of the member's own partition key, which is empty for an expression.
	PartitionColumns []string
	// HasDefaultComparison is set if each of those has its column's collation and default operator class.
	HasDefaultComparison bool
	// IndexCount counts the indexes of all kinds.
	IndexCount int
	Indexes    []Index
	// OtherIndexes holds the B-trees on columns that are not unique, or are deferrable. Only lists use them.
	OtherIndexes []Index
	// PartialIndexes holds the unique indexes with a Predicate.
	PartialIndexes []Index
	// OtherPartialIndexes is to PartialIndexes what OtherIndexes is to Indexes.
	OtherPartialIndexes []Index
}

// Index is a unique index on columns that holds for all rows, also within a statement.
type Index struct {
	// ID is that of the index's constraint if it has one, and otherwise RelationID.
	ID, RelationID        uint32
	Name                  string
	IsPrimary, IsIdentity bool
	Columns               []string
	// Signature is the value of indexSignature.
	Signature string
	// Comparison identifies the collations and operator families of Columns. Options has the bits for DESC and NULLS FIRST of each.
	Comparison string
	Options    []int
	// IsUnordered is set for the GiST of a temporal key. Its last column is a range, so it is no key's unique index.
	IsUnordered bool
	// ChecksXmin is set if the planner ignores the index while a transaction older than its catalog row is open.
	ChecksXmin bool
	// Orderings is keyed by Columns. It is nil for the index of a partition.
	Orderings map[string]*Ordering
	// Predicate, unless nil, selects the rows for which the index holds.
	Predicate *Predicate
}

func (i *Index) hasColumns(names []string) bool {
	return len(i.Columns) == len(names) && containsAll(i.Columns, names)
}

// Column is a column of a table.
type Column struct {
	Name, TypeName, Definition string
	// Version is the transaction or subtransaction that last wrote the column's catalog row.
	Version uint32
	// Generation is empty unless the column is generated.
	Generation                 string
	Number                     uint16
	TypeID                     uint32
	Modifier                   int
	IsNotNull, IsDeterministic bool
	// IsAlwaysIdentity is set for GENERATED ALWAYS AS IDENTITY.
	IsAlwaysIdentity bool
	// HasAddedDefault is set if rows that predate the column take its value from the catalogs.
	HasAddedDefault bool
}

// Type is a data type.
type Type struct {
	ID, BaseID, ElementID, ArrayID uint32
	Modifier                       int
	PartIDs                        []uint32
	// AttributeIDs holds the type of each field in the text of a composite value.
	AttributeIDs []uint32
	// Output names the output function. IsImmutable is set if its result depends on the value alone.
	Name, Output, Delimiter, Definition string
	IsImmutable, HasVariableSize        bool
	// Labels is keyed by name.
	Labels map[string]Label
}

// Publication is the origin's publication, as it concerns one table.
type Publication struct {
	IsComplete, HasGeneratedColumns, HasTable, IsFiltered bool
	Definition                                            string
}

// GetTypeIDs returns the keys of Types as an array parameter.
func (t *Table) GetTypeIDs() string { return FormatNumbers(slices.Sorted(maps.Keys(t.Types))) }

// ListMemberIDs returns the IDs of Members.
func (t *Table) ListMemberIDs() []uint32 {
	ids := make([]uint32, len(t.Members))
	for index, member := range t.Members {
		ids[index] = member.ID
	}
	return ids
}

// FindMember returns the member with the OID id, or nil.
func (t *Table) FindMember(id uint32) *Member {
	index, isFound := slices.BinarySearchFunc(t.Members, id, func(m Member, id uint32) int { return cmp.Compare(m.ID, id) })
	if !isFound {
		return nil
	}
	return &t.Members[index]
}

func (t *Table) findColumn(name string) *Column {
	index := slices.IndexFunc(t.Columns, func(c Column) bool { return c.Name == name })
	if index < 0 {
		return nil
	}
	return &t.Columns[index]
}

func (t *Table) listNames(isSelected func(*Column) bool) (names []string) {
	for index := range t.Columns {
		if column := &t.Columns[index]; isSelected(column) {
			names = append(names, column.Name)
		}
	}
	return names
}

// listStoredNames returns the names of the columns that are not generated.
func (t *Table) listStoredNames() []string {
	return t.listNames(func(c *Column) bool { return c.Generation == "" })
}

func (t *Table) hasVirtualColumn() bool {
	return slices.ContainsFunc(t.Columns, func(c Column) bool { return c.Generation == generationVirtual })
}

// publishesGenerated reports whether decoded rows have the stored generated columns.
func (t *Table) publishesGenerated() bool {
	return t.Publication != nil && t.Publication.HasGeneratedColumns
}

// getBaseType resolves domains.
func (t *Table) getBaseType(id uint32) *Type {
	if baseID := t.Types[id].BaseID; baseID != 0 {
		return t.getBaseType(baseID)
	}
	return t.Types[id]
}

// appendTypes appends the type id and those that it is built from.
func (t *Table) appendTypes(types []*Type, id uint32) []*Type {
	if slices.Contains(types, t.Types[id]) {
		return types
	}
	types = append(types, t.Types[id])
	for _, partID := range t.Types[id].PartIDs {
		types = t.appendTypes(types, partID)
	}
	return types
}

func (m *Member) listAllPartialIndexes() []Index {
	return slices.Concat(m.PartialIndexes, m.OtherPartialIndexes)
}

func (m *Member) listAllIndexes() []Index { return slices.Concat(m.Indexes, m.OtherIndexes) }

// GetQualifiedName returns the member's name for a statement.
func (m *Member) GetQualifiedName() string { return m.Schema + "." + m.Name }

func containsAll(names, required []string) bool {
	return !slices.ContainsFunc(required, func(name string) bool { return !slices.Contains(names, name) })
}

// IsPartitioned is also true for a table that has no partition yet.
func (t *Table) IsPartitioned() bool { return t.FindMember(t.ID).Kind == kindPartitioned }
