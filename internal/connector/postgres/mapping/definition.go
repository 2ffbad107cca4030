package mapping

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"example.com/lodestar/internal/format/wire"
)

// Definition summarizes what, besides decoded changes, the values of a family's keys depend on.
type Definition struct {
	// content covers the mapping with its filter, their columns and their types, and the key's index.
	content uint64
	// formerContents maps what content was, before its latest enum labels were added, to the ID of the first of those. It is not stored.
	formerContents map[uint64]uint32
	// unconstrainedContent is what content was before the key's index became a constraint's, if it did. It is not stored.
	unconstrainedContent uint64
	// publication covers the table's membership in the publication.
	publication uint64
	// rowVersions identifies the catalog rows of the table and its columns. Attaching the table to a parent, whose
	// row filter may then omit its changes, replaces them all. One that remains shows that this has not happened.
	rowVersions []uint64
	// rewriteHash is 0, or the last of rowVersions. It is not stored.
	rewriteHash uint64
	members     []memberDefinition
	Layout      Layout
}

type memberDefinition struct {
	id             uint32
	content, link  uint64
	isCreatedEmpty bool
}

// Layout summarizes where the mapped columns are in a decoded row. No later DDL restores a part that has changed.
type Layout struct {
	// names changes when a mapped column is altered, which includes a rename.
	names uint64
	// indexes changes when a column before a mapped one leaves or joins the decoded rows.
	indexes uint64
}

func hashFacts(facts ...any) uint64 {
	sum := sha256.Sum256(fmt.Appendf(nil, "%#v", facts))
	return binary.BigEndian.Uint64(sum[:])
}

func (f *Family) setDefinition() {
	settings, table := f.Settings, f.Table
	var published []uint16
	for _, column := range table.Columns {
		if column.Generation == "" || column.Generation == generationStored && table.Publication.HasGeneratedColumns {
			published = append(published, column.Number)
		}
	}
	content := []any{f.template.Literals, f.objectIndexes, settings.HasJSONArrays(), settings.HasRFC3339Times(), f.findKeyIndex().ID}
	keyIndexPosition := len(content) - 1
	if f.IsList() {
		// No list depends on its index.
		content = []any{f.template.Literals, f.children.template.Literals, f.children.fieldIndexes}
	}
	var versions []uint32
	lastIndex := 0
	for index := range f.AllFields {
		field := &f.AllFields[index]
		field.TupleIndex = slices.Index(published, field.Number)
		lastIndex = max(lastIndex, field.TupleIndex)
		content = append(content, field.Definition)
		versions = append(versions, field.Version)
	}
	f.Fields = slices.Clip(f.AllFields[:len(f.Fields)])
	if f.filter != nil {
		content = append(content, len(f.Fields), f.filter.String())
	}
	contentHash, formerContents := hashWithTypes(content, f.ListTypes())
	f.Definition = Definition{
		content: contentHash, formerContents: formerContents, publication: hashFacts(table.Publication.Definition),
		Layout: Layout{names: hashFacts(versions), indexes: hashFacts(published[:lastIndex])},
	}
	if index := f.findKeyIndex(); !f.IsList() && index.RelationID != index.ID {
		content[keyIndexPosition] = index.RelationID
		f.Definition.unconstrainedContent, _ = hashWithTypes(content, f.ListTypes())
	}
	f.Definition.rowVersions = []uint64{hashFacts(table.FindMember(table.ID).Version)}
	for _, column := range table.Columns {
		f.Definition.rowVersions = append(f.Definition.rowVersions, hashFacts(column.Number, column.Version))
	}
	f.addRewriteHash()
	for _, member := range table.Members {
		f.Definition.members = append(f.Definition.members, table.buildMemberDefinition(&member))
	}
}

// hasMembersOf reports whether each member of earlier has a match in d, and whether d's other members were created empty.
func (d *Definition) hasMembersOf(earlier *Definition, isMatch func(first, second memberDefinition) bool) bool {
	remaining := earlier.members
	for _, member := range d.members {
		if len(remaining) > 0 && remaining[0].id == member.id && isMatch(remaining[0], member) {
			remaining = remaining[1:]
		} else if !member.isCreatedEmpty {
			return false
		}
	}
	return len(remaining) == 0
}

func (d *Definition) hasContentOf(earlier *Definition) bool {
	return d.content == earlier.content || d.unconstrainedContent != 0 && d.unconstrainedContent == earlier.content || d.FindFirstNewLabelID(earlier) != 0
}

// FindFirstNewLabelID returns 0, unless d differs in content from earlier only by the enum labels from that ID on.
func (d *Definition) FindFirstNewLabelID(earlier *Definition) uint32 {
	return d.formerContents[earlier.content]
}

// Continues reports whether only decoded changes can have changed a value since earlier.
func (d *Definition) Continues(earlier *Definition) bool {
	return d.hasContentOf(earlier) && d.IsPublishedLike(earlier) &&
		d.hasMembersOf(earlier, func(first, second memberDefinition) bool { return first.content == second.content })
}

// MayHaveAlteredType reports whether a field's enum or composite type may have another text than at earlier.
func (f *Family) MayHaveAlteredType(earlier *Definition) bool {
	return !f.Definition.hasContentOf(earlier) && f.HasAlterableType()
}

// HasAlterableType reports whether a field uses an enum or a composite type.
func (f *Family) HasAlterableType() bool {
	return slices.ContainsFunc(f.ListTypes(), func(t *Type) bool { return t.isEnum() || t.Output == "record_out" })
}

// IsPublishedLike reports whether no existing table can have joined the family's publication since earlier.
func (d *Definition) IsPublishedLike(earlier *Definition) bool {
	hasSameRow := slices.ContainsFunc(d.rowVersions, func(version uint64) bool { return slices.Contains(earlier.rowVersions, version) })
	retained := &Definition{members: slices.DeleteFunc(slices.Clone(earlier.members), func(former memberDefinition) bool {
		return !slices.ContainsFunc(d.members, func(member memberDefinition) bool { return member.id == former.id })
	})}
	return d.publication == earlier.publication && hasSameRow &&
		d.hasMembersOf(retained, func(first, second memberDefinition) bool { return first.link == second.link })
}

// AcceptsIndexes reports whether the columns that had the fields' names, at tupleIndexes, in a change made since
// earlier are the mapped ones. Either no mapped column was renamed meanwhile, or none has moved.
func (f *Family) AcceptsIndexes(tupleIndexes []int, earlier Layout) bool {
	current := f.Definition.Layout
	return current.names == earlier.names ||
		current.indexes == earlier.indexes && slices.EqualFunc(f.AllFields, tupleIndexes, func(field Field, index int) bool { return field.TupleIndex == index })
}

// HasKeptSchemaName reports whether the table's schema has had its name at all times since earlier. Unlike the rename
// of a table or column, that of a schema takes no lock that a write holds, so the write's own check can miss it.
func (f *Family) HasKeptSchemaName(earlier *Family) bool {
	root, earlierRoot := f.Table.FindMember(f.Table.ID), earlier.Table.FindMember(earlier.Table.ID)
	return root.SchemaVersion == earlierRoot.SchemaVersion
}

// Code implements wire.Coder.
func (d *Definition) Code(c *wire.Codec) {
	for _, hash := range []*uint64{&d.content, &d.publication, &d.Layout.names, &d.Layout.indexes} {
		wire.Int(c, hash)
	}
	wire.Slice(c, &d.rowVersions, wire.Int)
	wire.Slice(c, &d.members, func(c *wire.Codec, member *memberDefinition) {
		wire.Int(c, &member.id)
		wire.Int(c, &member.content)
		wire.Int(c, &member.link)
		wire.Bool(c, &member.isCreatedEmpty)
	})
}
