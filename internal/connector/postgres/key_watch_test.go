package postgres

import (
	"encoding/json"
	"fmt"
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin/rowstore"
)

// Each update has one record and adds 1 to views, so a version determines its value.
func TestRowWithAToastColumnIsReadableWhileItChanges(t *testing.T) {
	f := startFleet(t, `
		CREATE TABLE pages (id int PRIMARY KEY, views int, body text); ALTER TABLE pages ALTER body SET STORAGE EXTERNAL;
		INSERT INTO pages VALUES (1, 0, repeat('x', 3000)); CREATE SEQUENCE max_views START 200`, config.PostgresTable{Keys: "page:<id>", Table: "pages", Columns: []string{"views", "body"}})
	f.expectValue("page:2", absent)
	conn, pacer, results := f.connect(), f.connect(), make(chan error, 1)
	go func() {
		results <- conn.Exec(t.Context(), `SET synchronous_commit = off; COMMIT`).Close()
		results <- conn.Exec(t.Context(), `DO $$ BEGIN WHILE NOT EXISTS (SELECT FROM pages WHERE id = 2) LOOP
			UPDATE pages SET views = views + 1 WHERE id = 1 AND views < (SELECT last_value FROM max_views); COMMIT; PERFORM pg_sleep(0.001); END LOOP; END $$`).Close()
	}()
	f.requireNoError(<-results)
	for readCount, viewCount := 0, 0; readCount < 50 || viewCount < 200; readCount++ {
		row, err := f.readAtOrigin("page:1")
		f.requireNoError(err)
		var page struct{ Views int }
		f.requireNoError(json.Unmarshal(row.Value, &page))
		if viewCount = page.Views; row.Version != rowstore.GetVersion(keyspace.Index(viewCount)) {
			t.Fatalf("the value with %d views has version %d, expected %d", viewCount, row.Version, viewCount+1)
		}
		// Otherwise the stream's lag has no bound on a host that applies fewer than 1,000 updates a second.
		f.executeOn(pacer, fmt.Sprintf("SELECT setval('max_views', %d)", viewCount+200))
	}
	f.execute("INSERT INTO pages (id) VALUES (2)")
	f.requireNoError(<-results)
}
