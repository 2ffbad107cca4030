package mapping

import (
	"encoding/json"
	"slices"
)

// PostgreSQL gives a table a new file in VACUUM FULL, CLUSTER, TRUNCATE and ALTER TABLE. The first two keep every row.
// journal/decisions/rewarm.md has the source of these rules for the others:
//
//   - ALTER TABLE evaluates an expression only for a column that it adds, or whose catalog row it updates. If that
//     expression changes the table, the stream sends the change, but it goes to the old file and is lost.
//   - The stream sends each TRUNCATE of a published table, but not that of a partition.
//   - A published table cannot be set UNLOGGED, but its partition can.

// addRewriteHash appends a hash of the catalog rows of the table, without its file, and of all of its columns, unless partitions
// are involved or checksMergeIdentity is false. It is stored among rowVersions, where it proves no less to IsPublishedLike than the columns' own elements.
func (f *Family) addRewriteHash() {
	var fields map[string]any
	members, d := f.Table.Members, &f.Definition
	if len(members) != 1 || members[0].IsPartition || !f.Table.checksMergeIdentity() || json.Unmarshal([]byte(members[0].Definition), &fields) != nil {
		return
	}
	delete(fields, "relfilenode")
	d.rewriteHash = hashFacts(fields, members[0].ColumnCount, d.rowVersions[1:])
	d.rowVersions = append(d.rowVersions, d.rewriteHash)
}

// AdoptRewrite gives d the table's file in later, if only a decoded TRUNCATE can have changed a row by replacing it. Continues then compares all else.
func (d *Definition) AdoptRewrite(later *Definition) {
	if later.rewriteHash != 0 && slices.Contains(d.rowVersions, later.rewriteHash) {
		d.members = slices.Clone(d.members)
		d.members[0].content = later.members[0].content
	}
}
