package config

import "testing"

func TestFailoverSettingsAreChecked(t *testing.T) {
	for _, test := range []struct {
		settings Postgres
		expected string
	}{
		{Postgres{Failover: FailoverStandbyAck, UnpromotableStandbys: []string{"b"}}, ""},
		{Postgres{Failover: FailoverFenced}, ""},
		{Postgres{Failover: "Fenced"}, "failover"},
		{Postgres{Failover: FailoverFenced, UnpromotableStandbys: []string{"b"}}, "failover"},
		{Postgres{PromotableStandbys: []string{"a"}}, "promotable_standbys"},
	} {
		test.settings.URL, test.settings.Tables = "postgres://db/shop", []PostgresTable{{Keys: "price:<id>", Table: "products", ValueColumn: "price"}}
		var invalid string
		if test.settings.CheckSettings(func(setting, _ string) { invalid += setting }); invalid != test.expected {
			t.Errorf("invalid settings of %+v are %q, expected %q", test.settings, invalid, test.expected)
		}
	}
}
