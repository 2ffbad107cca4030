package postgres

import (
	"testing"

	"example.com/lodestar/internal/frontend"
)

func TestTimeKeysCoverTheRangeOfTheirType(t *testing.T) {
	t.Parallel()
	for typeName, test := range map[string]struct{ valid, invalid []string }{
		"date": {
			[]string{"10000-02-29", "0001-02-29 BC", "4713-01-01 BC", "5874897-12-31"},
			[]string{"10100-02-29", "0004-02-29 BC", "0000-01-01 BC", "0000-01-01", "010000-01-01", "4714-01-01 BC", "5874898-01-01"},
		},
		"timestamptz(1)": {
			[]string{"294276-12-31 23:59:59.9+00", "0044-03-15 10:00:00+00 BC"},
			[]string{"294277-01-01 00:00:00+00", "10000-01-01 10:00:00+02", "10000-01-01 10:00:00.25+00"},
		},
	} {
		t.Run(typeName, func(t *testing.T) {
			schema := "CREATE TABLE items (id " + typeName + " PRIMARY KEY, value text)"
			for _, text := range test.valid {
				schema += "; INSERT INTO items VALUES ('" + text + "', 'initial')"
			}
			f := startFleet(t, schema, writableItemTable)
			for _, text := range test.valid {
				f.expectValue("item:"+text, "initial")
				f.write("item:"+text, "written", frontend.StatusOK)
				f.expectValue("item:"+text, "written")
			}
			for _, text := range test.invalid {
				f.write("item:"+text, "invalid", frontend.StatusInvalid)
			}
		})
	}
}
