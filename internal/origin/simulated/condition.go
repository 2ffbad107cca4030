package simulated

import (
	"slices"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/rowstore"
)

func hasCondition(writes []origin.Write) bool {
	return slices.ContainsFunc(writes, func(write origin.Write) bool { return write.Condition != nil })
}

// commitConditionally is Commit for writes of which some have a condition.
func (d *Database) commitConditionally(writes []origin.Write) (batches []origin.Batch, err error) {
	applied, err := d.evaluateConditions(writes)
	if err != nil {
		return nil, err
	}
	if len(applied) == 0 {
		// The log takes the record only if this origin still has its epoch, and so had the latest rows (I10).
		return d.CommitNoOp()
	}
	batches, err = d.commitWrites(applied)
	for index := range writes {
		if !writes[index].IsUnmet {
			writes[index], applied = applied[0], applied[1:]
		}
	}
	return batches, err
}

// evaluateConditions sets the results of the writes whose conditions are unmet, and returns the others. Each sees the writes before it.
func (d *Database) evaluateConditions(writes []origin.Write) (applied []origin.Write, err error) {
	latest := map[string]origin.Row{}
	for index := range writes {
		write := &writes[index]
		if write.Condition != nil {
			row, isKnown := latest[string(write.Key)]
			if !isKnown {
				if row, err = d.ReadRow(write.Key); err != nil {
					return nil, err
				}
			}
			if write.IsUnmet = !write.Condition.IsMet(row.Kind, row.Value, row.Version); write.IsUnmet {
				write.Version, write.Index = row.Version, row.Index
				continue
			}
		}
		applied = append(applied, *write)
		recordIndex := d.GetCommitted() + keyspace.Index(len(applied))
		latest[string(write.Key)] = origin.Row{Kind: write.GetKind(), Value: write.Value, Index: recordIndex, Version: rowstore.GetVersion(recordIndex)}
	}
	return applied, nil
}
