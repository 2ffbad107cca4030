package postgres

import (
	"testing"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/origin"
)

const (
	callsSchema = productsSchema + `; CREATE UNIQUE INDEX ON products (price); CREATE TABLE calls (number serial, operation text);
		CREATE FUNCTION record_call() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO calls (operation) VALUES (TG_OP); RETURN NULL; END$$;`
	statementTrigger = "CREATE TRIGGER record_call AFTER INSERT OR UPDATE ON products EXECUTE FUNCTION record_call()"
	callsQuery       = "SELECT string_agg(operation, ' ' ORDER BY number) FROM calls"
)

func TestSetRunsOnlyTheActionsOfItsOperation(t *testing.T) {
	t.Parallel()
	for name, actions := range map[string]string{
		"trigger": statementTrigger,
		"rules": `CREATE RULE inserted AS ON INSERT TO products DO ALSO INSERT INTO calls (operation) VALUES ('INSERT');
			CREATE RULE updated AS ON UPDATE TO products DO ALSO INSERT INTO calls (operation) VALUES ('UPDATE')`,
	} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, callsSchema+actions, priceTable, catalogTable)
			f.expectValue("price:{1}", "1.00")
			f.executeOn(f.connect(), "BEGIN; SELECT id FROM products WHERE id = 2 FOR UPDATE")
			steps := []struct {
				key, value     string
				expectedStatus wire.WriteStatus
			}{
				{"price:{1}", "201", wire.WriteSequenced}, {"price:{2}", "202", wire.WriteRefused}, {"price:{200}", "203", wire.WriteSequenced},
				{"catalog:{200}", `{"price":204}`, wire.WriteSequenced}, {"price:{201}", "3", wire.WriteInvalid},
				{"catalog:{1}", "", wire.WriteSequenced}, {"price:{1}", "205", wire.WriteSequenced},
			}
			var writes []origin.Write
			for _, step := range steps {
				writes = append(writes, origin.Write{Key: []byte(step.key), Value: []byte(step.value), IsDelete: step.value == ""})
			}
			for index, outcome := range f.backend.ApplyWrites(writes)() {
				if outcome.Status != steps[index].expectedStatus {
					t.Errorf("outcome of %+v is %+v", steps[index], outcome)
				}
			}
			f.expectQueryResult(callsQuery, "UPDATE INSERT UPDATE INSERT")
		})
	}
}

func TestSetChecksForANewStatementTrigger(t *testing.T) {
	f := startFleet(t, callsSchema, priceTable)
	f.write("price:{1}", "201", frontend.StatusOK)
	if outcome := f.writeAfterMigration(statementTrigger, origin.Write{Key: []byte("price:{1}"), Value: []byte("202")}); outcome.Status != wire.WriteRefused {
		t.Errorf("outcome is %+v, expected a refusal", outcome)
	}
	f.write("price:{1}", "202", frontend.StatusOK)
	f.expectQueryResult(callsQuery, "UPDATE")
	f.expectGapCount(0)
}

// The trigger inserts the key after the probe, and that row is rolled back, like one that another transaction has deleted again.
func TestLostInsertRaceIsRefusedAfterTheRowIsGone(t *testing.T) {
	f := startFleet(t, callsSchema+statementTrigger+`;
		CREATE FUNCTION insert_first() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO products VALUES (NEW.id); RETURN NEW; END$$;
		CREATE TRIGGER insert_first BEFORE INSERT ON products FOR EACH ROW WHEN (pg_trigger_depth() = 0) EXECUTE FUNCTION insert_first()`, priceTable)
	f.expectValue("price:{200}", absent)
	if outcome := f.backend.ApplyWrites([]origin.Write{{Key: []byte("price:{200}"), Value: []byte("201")}})()[0]; outcome.Status != wire.WriteRefused {
		t.Errorf("outcome is %+v, expected a refusal", outcome)
	}
}
