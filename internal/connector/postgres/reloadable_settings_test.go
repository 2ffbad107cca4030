package postgres

import (
	"slices"
	"testing"

	"example.com/lodestar/internal/config"
)

// buildNameConfig returns the fleet's config with the column name as the value, and an unpromotable standby.
func (f *testFleet) buildNameConfig() *config.Postgres {
	changed := *f.config
	changed.Tables, changed.UnpromotableStandbys = slices.Clone(changed.Tables), []string{"reports"}
	changed.Tables[0].ValueColumn = "name"
	return &changed
}

func (f *testFleet) restartReplica(r *testReplica, index int) *testReplica {
	r.stop()
	return f.waitUntilEligible(f.startReplica(index))
}

func TestTakeoverKeepsAReloadThatTheStandbyMissed(t *testing.T) {
	for name, restartCount := range map[string]int{"running": 0, "restarted with its former file": 2} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, productsSchema)
			f.execute("UPDATE products SET name = 'first' WHERE id = 1")
			first, second := f.startReplicas()
			f.requireNoError(first.Reload(t.Context(), f.buildNameConfig()))
			f.expectValue("price:{1}", "first")
			for range restartCount {
				second = f.restartReplica(second, 1)
			}
			first.stop()
			f.waitUntilActive(second)
			f.execute("UPDATE products SET name = 'second' WHERE id = 1")
			f.expectValue("price:{1}", "second")
			if names := f.connector.standbyPolicy.Load().unpromotable; !slices.Equal(names, []string{"reports"}) {
				t.Errorf("unpromotable_standbys is %q, expected reports", names)
			}

			// A reload at the active replica applies its file, although that is unchanged.
			f.requireNoError(second.Reload(t.Context(), f.config))
			f.expectValue("price:{1}", "1.00")
		})
	}
}

func TestRollingRestartAppliesAnEditUnlessAReloadFollowedIt(t *testing.T) {
	for name, expected := range map[string]string{"rolling restart": "first", "later reload": "1.00"} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, productsSchema)
			first, second := f.startReplicas()
			original := f.config
			f.config = f.buildNameConfig()
			second = f.restartReplica(f.restartReplica(second, 1), 1)
			if name == "later reload" {
				f.requireNoError(first.Reload(t.Context(), original))
				f.config = original
			}
			first.stop()
			f.waitUntilActive(second)
			f.expectColumn(priceTable.ValueColumn, second)
			if f.waitUntilEligible(f.startReplica(0)); name == "rolling restart" {
				f.waitUntilEditApplies()
			}
			f.execute("UPDATE products SET name = 'first' WHERE id = 1")
			f.expectValue("price:{1}", expected)
		})
	}
}

// restartWithEditActiveFirst restarts both replicas with a file whose value is the column id, and returns the value column that is then in force.
func (f *testFleet) restartWithEditActiveFirst(active, standby *testReplica) string {
	f.config = f.buildNameConfig()
	f.config.Tables[0].ValueColumn = "id"
	active.stop()
	f.waitUntilActive(standby)
	active = f.waitUntilEligible(f.startReplica(0))
	standby.stop()
	f.waitUntilActive(active)
	f.waitUntilEligible(f.startReplica(1))
	f.waitUntilEditApplies()
	return f.getValueColumn()
}

func TestTakeoverWithTheMappingsInForceKeepsAnotherReplicasEdit(t *testing.T) {
	f := newFleet(t, productsSchema)
	f.execute("UPDATE products SET name = 'first' WHERE id = 1")
	first, second := f.startReplicas()
	f.config = f.buildNameConfig()
	f.requireNoError(first.Reload(t.Context(), f.config))
	f.waitUntilSettingsAreReplicated(first, second)
	f.requireNoError(second.Reload(t.Context(), f.config))
	if column := f.restartWithEditActiveFirst(first, second); column != "id" {
		t.Fatalf("the value column is %s, expected id", column)
	}
	f.expectValue("price:{1}", "1")
}

func (f *testFleet) waitUntilSettingsAreReplicated(active, standby *testReplica) {
	expected, err := active.connector.settings.store.LoadBackendConfig()
	f.requireNoError(err)
	f.waitUntil("the standby has the settings in force", func() bool {
		encoded, err := standby.connector.settings.store.LoadBackendConfig()
		return err == nil && slices.Equal(encoded, expected)
	})
}
