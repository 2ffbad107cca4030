package postgres

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"example.com/lodestar/internal/origin/cdc"
)

const unqualifiedFunctionSchema = `
	CREATE FUNCTION trim_label(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT btrim($1)';
	CREATE FUNCTION count_label(text) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT length(trim_label($1))';
	ALTER TABLE offers ADD label text DEFAULT 'label'`

func TestFunctionInACheckConstraintFailsNoMiss(t *testing.T) {
	f := startFleet(t, offersSchema+";"+unqualifiedFunctionSchema+"; ALTER TABLE offers ADD CHECK (count_label(label) > 0)", offerTable)
	f.awaitFamily("offer")
	if row, err := f.readAtOrigin("offer:1:1"); err != nil || string(row.Value) != "10" {
		t.Fatalf("the row is %q with the error %v, expected 10", row.Value, err)
	}
}

// Unlike such an index, a statistics object can be created on every version.
func TestFunctionThatFailsThePlannerIsReported(t *testing.T) {
	f := startFleet(t, offersSchema+";"+unqualifiedFunctionSchema, offerTable)
	f.awaitFamily("offer")
	f.execute("CREATE STATISTICS labels ON (count_label(label)) FROM offers")
	if err := CheckReady(t.Context(), f.config); !strings.Contains(fmt.Sprint(err), `"count_label"`) {
		t.Errorf("the set-up's error is %v, expected it to name count_label", err)
	}
	f.waitUntil("the status names the function", func() bool {
		if _, err := f.readAtOrigin("offer:1:1"); err == nil || errors.Is(err, cdc.ErrSchemaChanged) {
			t.Fatalf("the read's error is %v, expected that of the function", err)
		}
		return strings.Contains(fmt.Sprint(f.backend.CheckAvailable()), `"count_label"`)
	})
	f.execute("ALTER FUNCTION count_label SET search_path = public")
	f.requireNoError(CheckReady(t.Context(), f.config))
	f.expectValue("offer:1:1", "10")
}
