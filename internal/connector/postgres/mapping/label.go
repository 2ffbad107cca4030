package mapping

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// maxNewLabels bounds the labels whose addition between two observations is no gap.
const maxNewLabels = 256

// Label is a value of an enum. A later one has a higher ID, and Version changes with its name.
type Label struct{ ID, Version uint32 }

// LabelUse is the name that a label of the type TypeID had in a decoded change of Family.
type LabelUse struct {
	Family, Name string
	TypeID       uint32
}

// hashWithTypes returns Definition.content, which covers facts and types, and Definition.formerContents.
func hashWithTypes(facts []any, types []*Type) (content uint64, formerContents map[uint64]uint32) {
	var labels []Label
	definitionIndexes := map[Label]int{}
	for _, used := range types {
		facts = append(facts, used.ID, used.Definition)
		for label := range maps.Values(used.Labels) {
			labels, definitionIndexes[label] = append(labels, label), len(facts)-1
		}
	}
	content, formerContents = hashFacts(facts...), map[uint64]uint32{}
	slices.SortFunc(labels, func(first, second Label) int { return cmp.Compare(second.ID, first.ID) })
	for index, label := range labels[:min(len(labels), maxNewLabels)] {
		// This is the label's element in the definition of typesQuery, whose text stored hashes depend on.
		definition := &facts[definitionIndexes[label]]
		*definition = strings.Replace((*definition).(string), fmt.Sprintf(`,""(%d,%d)""`, label.ID, label.Version), "", 1)
		if index+1 < len(labels) && labels[index+1].Version != label.Version {
			formerContents[hashFacts(facts...)] = label.ID
		}
	}
	delete(formerContents, content)
	return content, formerContents
}

// VisitLabels visits the enum labels in texts, which is empty or parallel to Fields or AllFields.
func (f *Family) VisitLabels(texts [][]byte, visit func(LabelUse)) {
	for index, text := range texts {
		if field := &f.AllFields[index]; field.hasEnum && text != nil && !IsPlaceholder(text) {
			f.visitLabelsOfValue(field.baseType, string(text), visit)
		}
	}
}

func (f *Family) visitLabelsOfValue(valueType *Type, text string, visit func(LabelUse)) {
	if valueType.isEnum() {
		visit(LabelUse{Family: f.Settings.GetFamily(), Name: text, TypeID: valueType.ID})
	} else if len(valueType.PartIDs) > 0 {
		// It fails only for a base type with elements, such as point, and those are no enums.
		_, _ = f.Table.replaceParts(valueType, text, func(partType *Type, part string) (string, error) {
			f.visitLabelsOfValue(partType, part, visit)
			return part, nil
		})
	}
}

// HasCurrentName reports whether use shows the present name of its label. The labels from firstNewID on, unless that is 0,
// may have been renamed since the change: the catalogs do not tell a renamed label from one that was added under its name.
func (f *Family) HasCurrentName(use LabelUse, firstNewID uint32) bool {
	enum := f.Table.Types[use.TypeID]
	if enum == nil {
		return false
	}
	label, isFound := enum.Labels[use.Name]
	if !isFound || firstNewID == 0 || label.ID < firstNewID {
		return isFound
	}
	// Only another new label can have had this name.
	for other := range maps.Values(enum.Labels) {
		if other.ID >= firstNewID && other != label {
			return false
		}
	}
	return true
}
