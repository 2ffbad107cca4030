package postgres

import (
	"testing"

	"example.com/lodestar/internal/frontend"
)

func TestWritesResumeAfterATypeChangeThatATriggersPlanPredates(t *testing.T) {
	f := startFleet(t, `CREATE TABLE items (id int PRIMARY KEY, value text, seller int); CREATE TABLE history (seller bigint);
		CREATE FUNCTION record_seller() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO history VALUES (NEW.seller); RETURN NULL; END';
		CREATE TRIGGER record_seller AFTER INSERT OR UPDATE ON items FOR EACH ROW EXECUTE FUNCTION record_seller()`, writableItemTable)
	f.write("item:1", "first", frontend.StatusOK)
	f.execute("ALTER TABLE items ALTER seller TYPE bigint")
	f.waitUntil("a write is acknowledged", func() bool {
		return f.submit(frontend.Request{Operation: frontend.OperationSet, Key: []byte("item:1"), Value: []byte("second")}).Status == frontend.StatusOK
	})
	f.expectValue("item:1", "second")
}

func TestWritesAdoptAChangedSettingOfTheDatabase(t *testing.T) {
	f := startFleet(t, "CREATE TABLE items (id int PRIMARY KEY, value timestamptz)", writableItemTable)
	f.expectValue("item:1", absent)
	session := f.connector.session.Load()
	f.execute("ALTER DATABASE postgres SET timezone = 3")
	f.waitUntil("a write has the new time zone", func() bool {
		f.submit(frontend.Request{Operation: frontend.OperationSet, Key: []byte("item:1"), Value: []byte("2024-01-01 12:00")})
		return f.execute("SELECT value = '2024-01-01 09:00Z' FROM items") == "t"
	})
	f.waitUntil("one write connection is open", func() bool {
		return f.execute("SELECT count(*) FROM pg_stat_activity WHERE application_name LIKE 'lodestar-writer%'") == "1"
	})
	if f.connector.session.Load() != session {
		t.Fatal("the session ended, expected only its write connection to be replaced")
	}
}

func TestEndOfASessionCancelsNoWaitForAStandby(t *testing.T) {
	t.Parallel()
	for name, endSession := range map[string]func(*testFleet){
		"restart": func(f *testFleet) { f.stopOrigin(); f.startOrigin() },
		"stream":  func(f *testFleet) { f.execute("SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots") },
	} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, productsSchema, priceTable)
			f.expectValue("price:{1}", "1.00")
			f.requireMissingStandby()
			f.write("price:{1}", "7", frontend.StatusUnknown)
			previous := f.connector.session.Load()
			endSession(f)
			f.waitUntil("another session has begun", func() bool {
				current := f.connector.session.Load()
				return current != nil && current != previous
			})
			f.expectValue("price:{1}", "1.00")
			f.alterSystem("synchronous_standby_names = ''")
			f.write("price:{2}", "8", frontend.StatusOK)
			f.expectValue("price:{1}", "7.00")
		})
	}
}

func TestLoginWithAnotherRoleSeesItsWritersWaitForAStandby(t *testing.T) {
	f := newFleet(t, productsSchema+`; CREATE ROLE shop REPLICATION; GRANT ALL ON products TO shop;
		CREATE ROLE shop_login LOGIN REPLICATION IN ROLE shop; ALTER ROLE shop_login SET role = shop`)
	f.config.URL = f.server.GetURLFor("shop_login")
	f.start(priceTable).expectValue("price:{1}", "1.00")
	f.requireMissingStandby()
	f.write("price:{1}", "7", frontend.StatusUnknown)
	f.stopOrigin()
	f.startOrigin()
	f.expectValue("price:{1}", "1.00")
}
