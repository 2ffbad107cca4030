package postgres

import (
	"sync"
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/origin"
)

// startHiddenRowRace commits a large transaction that inserts price:1 and is invisible, and then an update of a row outside the
// partial index, which shares that key but no row lock. streamCommits reveals the first, and returns once the second has overtaken it.
// The replica identity omits deleted_at, so that update is an invalidation.
func startHiddenRowRace(t *testing.T) (f *testFleet, streamCommits func()) {
	f = startFleet(t, `CREATE TABLE prices (id int PRIMARY KEY, sku int NOT NULL, price text, deleted_at timestamptz);
		CREATE UNIQUE INDEX ON prices (sku) WHERE deleted_at IS NULL; INSERT INTO prices VALUES (1, 1, 'hidden', now()), (3, 3, 'other', NULL);
		CREATE UNIQUE INDEX keyed ON prices (id, sku); ALTER TABLE prices REPLICA IDENTITY USING INDEX keyed;
		CREATE TABLE deletes (); CREATE FUNCTION log_delete() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.deletes SELECT; RETURN NULL; END';
		CREATE TRIGGER log_delete AFTER DELETE ON prices EXECUTE FUNCTION log_delete()`,
		config.PostgresTable{Keys: "price:<sku>", Table: "prices", Columns: []string{"price"}, Where: "deleted_at IS NULL", Writes: config.WritesAll})
	f.expectValue("price:2", absent)
	f.setBacklogWindow(0)
	f.setSpillBytes(32 << 10)
	resumeStream := f.pauseBackend("backend_type = 'walsender'")
	makeVisible := f.commitInvisibly("INSERT INTO prices VALUES (2, 1, 'new'); INSERT INTO prices SELECT id, id, repeat('x', 1000) FROM generate_series(10, 200) id")
	f.execute("UPDATE prices SET price = 'still hidden' WHERE id = 1")
	return f, func() {
		makeVisible()
		resumeStream()
		f.waitUntil("the large transaction is in the backlog", func() bool {
			progress, err := f.backend.AwaitProgress()
			return err == nil && len(progress.LaggingFamilies) > 0
		})
	}
}

func TestHiddenRowGivesAReplacedStateNoNewVersion(t *testing.T) {
	f, streamCommits := startHiddenRowRace(t)
	queried, isStreamed, results := make(chan struct{}), make(chan struct{}), make(chan origin.ReadResult, 1)
	go func() {
		pauseQuery := sync.OnceFunc(func() { close(queried); <-isStreamed })
		// The value of price:3 pauses the query of both keys.
		results <- f.backend.ReadRows([][]byte{[]byte("price:1"), []byte("price:3")}, func([]byte) error { pauseQuery(); return nil })[0]
		pauseQuery()
	}()
	<-queried
	func() {
		defer close(isStreamed)
		streamCommits()
	}()
	result := <-results
	f.completeBacklog()
	if current := f.expectValue("price:1", `{"price":"new"}`); result.Err == nil && result.Row.Value == nil && result.Row.Version >= current.Version {
		t.Errorf("price:1 is absent at version %d, expected a version below the %d of its row", result.Row.Version, current.Version)
	}
}

func TestHiddenRowLetsNoDeleteRemoveARowThatItDidNotSee(t *testing.T) {
	f, streamCommits := startHiddenRowRace(t)
	awaitOutcomes := f.backend.ApplyWrites([]origin.Write{{Key: []byte("price:1"), IsDelete: true}})
	f.waitUntil("the delete has committed", func() bool { return f.execute("SELECT count(*) FROM deletes") == "1" })
	streamCommits()
	awaitOutcomes()
	f.completeBacklog()
	f.expectValue("price:1", `{"price":"new"}`)
}
