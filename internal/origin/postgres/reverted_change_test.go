package postgres

import (
	"fmt"
	"testing"
)

// Each transaction restores the names and types in the catalogs, so no marker sees its schema.
func TestRevertedSchemaChangesAreGaps(t *testing.T) {
	const schema = `CREATE TYPE mood AS ENUM ('sad', 'glad');
		CREATE TABLE moods (earlier mood DEFAULT 'sad', id int PRIMARY KEY, value mood, later mood DEFAULT 'sad');
		INSERT INTO moods (id, value) VALUES (1, 'sad')`
	swapWith := func(column string) string {
		return fmt.Sprintf(`ALTER TABLE moods RENAME value TO kept; ALTER TABLE moods RENAME %[1]s TO value; UPDATE moods SET kept = 'glad';
			ALTER TABLE moods RENAME value TO %[1]s; ALTER TABLE moods RENAME kept TO value`, column)
	}
	for name, statements := range map[string]string{
		"unique index": `ALTER TABLE moods DROP CONSTRAINT moods_pkey; INSERT INTO moods (id, value) VALUES (1, 'glad');
			DELETE FROM moods WHERE value = 'sad'; ALTER TABLE moods ADD PRIMARY KEY (id)`,
		"enum label":     "ALTER TYPE mood RENAME VALUE 'glad' TO 'other'; UPDATE moods SET value = 'other'; ALTER TYPE mood RENAME VALUE 'other' TO 'glad'",
		"earlier column": swapWith("earlier"),
		"later column":   swapWith("later"),
	} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, schema, Table{Keys: "mood:*", Table: "moods", KeyColumn: "id", ValueColumn: "value"})
			f.expectValue("mood:1", "sad")
			f.execute(statements)
			f.expectValue("mood:1", "glad")
			f.expectGapCount(1)
		})
	}
}

func TestDroppingAnEarlierUnmappedColumnIsNoGap(t *testing.T) {
	f := startFleet(t, "CREATE TABLE items (unmapped int, id int PRIMARY KEY, value text, note text); INSERT INTO items VALUES (0, 1, 'first')",
		Table{Keys: "item:*", Table: "items", KeyColumn: "id", ValueColumn: "value"})
	f.expectValue("item:1", "first")
	f.execute("UPDATE items SET value = 'second'")
	f.execute("ALTER TABLE items DROP unmapped")
	f.execute("UPDATE items SET value = 'third'")
	f.expectValue("item:1", "third")
	f.expectGapCount(0)
}
