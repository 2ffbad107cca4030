package postgres

import (
	"fmt"
	"strings"
)

// buildStatements returns an error if the write's key or value fits no row. Keys
// and values are always parameters.
func (s *session) buildStatements(write *pendingWrite) error {
	f, keyText, err := s.schema.locateKey(write.Key)
	if err != nil {
		return err
	}
	key := statement{arguments: encodeArguments([]string{keyText}), types: []uint32{f.columns[0].Type}}
	message := statement{
		text:      "SELECT pg_logical_emit_message(true, $1, concat_ws(' ', 'write', $2, false))",
		arguments: encodeArguments([]string{s.token, write.id}), types: []uint32{typeText, typeText},
	}
	change := key
	if write.IsDelete {
		message.text = fmt.Sprintf("SELECT pg_logical_emit_message(true, $1, concat_ws(' ', 'write', $2, EXISTS (SELECT FROM %s WHERE %s)))", f.table, f.buildValueCondition("$3"))
		message.arguments, message.types = append(message.arguments, key.arguments...), append(message.types, key.types...)
		change.text = f.buildDelete()
	} else {
		columns, texts, err := f.parseValue(keyText, write.Value)
		if err != nil {
			return err
		}
		change.text, change.arguments = f.buildUpsert(columns), append(change.arguments, texts...)
		for _, current := range columns {
			change.types = append(change.types, current.Type)
		}
	}
	write.statements = []statement{message, change}
	return nil
}

// buildValueCondition selects the row of the key in parameter, if the key has a value.
func (f *family) buildValueCondition(parameter string) string {
	condition := f.getKeyName() + " = " + parameter
	if !f.isJSON {
		// IS NOT NULL would be false for a composite value with a NULL field.
		condition += " AND num_nonnulls(" + joinNames(f.columns[1:]) + ") = 1"
	}
	return condition
}

// buildDelete never destroys a column that the family does not map.
func (f *family) buildDelete() string {
	if f.coversRow {
		return fmt.Sprintf("DELETE FROM %s WHERE %s = $1", f.table, f.getKeyName())
	}
	return fmt.Sprintf("UPDATE %s SET %s = NULL WHERE %s", f.table, joinNames(f.columns[1:]), f.buildValueCondition("$1"))
}

// buildUpsert updates first, since a plain upsert fails if another column is NOT NULL.
func (f *family) buildUpsert(columns []column) string {
	parameters, assignments := make([]string, len(columns)), make([]string, len(columns))
	for index, current := range columns {
		parameters[index] = fmt.Sprint("$", index+2)
		assignments[index] = quoteIdentifier(current.Name) + " = " + parameters[index]
	}
	return fmt.Sprintf(`WITH updated AS (UPDATE %[1]s SET %[3]s WHERE %[2]s = $1 RETURNING 1)
INSERT INTO %[1]s (%[2]s, %[4]s) OVERRIDING SYSTEM VALUE SELECT $1, %[5]s WHERE NOT EXISTS (SELECT FROM updated)
ON CONFLICT (%[2]s) DO UPDATE SET %[3]s`, f.table, f.getKeyName(), strings.Join(assignments, ", "), joinNames(columns), strings.Join(parameters, ", "))
}
