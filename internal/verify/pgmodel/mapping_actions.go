package pgmodel

import (
	"errors"
	"fmt"
	"slices"

	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

var mappingActions = []action{
	{name: "change-mapping", weight: 2, run: changeMapping},
	{name: "remove-mappings", weight: 2, isNesting: true, related: []string{"change", "restart-origin", "export", "unpublish-table"}, run: removeMappings},
	{name: "write-back", run: writeBack},
}

// applyMappings reloads the config. An enclosing step can make that fail, in which case the origin restarts instead.
func (r *stepRun) applyMappings() error {
	if err := r.writeConfig(); err != nil {
		return err
	}
	err := r.fleet.runCommand(r.ctx, "reload")
	r.recordOutcome("reload", err)
	if err == nil || r.isOnlyStep {
		return err
	}
	origins := r.fleet.listProcesses(pki.RoleOrigin)
	if err = errors.Join(killProcesses(r.ctx, origins...), r.fleet.startProcesses(origins...)); err == nil && len(r.shard.origins) > 1 {
		// An enclosing step may keep every replica from becoming active. None then serves the former mappings.
		pending := retryUntilTimeout(r.ctx, recoveryTimeout/3, r.applyPendingEdit)
		if r.recordOutcome("apply an edit", pending); errors.Is(pending, errEditPending) {
			return pending
		}
	}
	return err
}

var errEditPending = errors.New("the active origin replica lacks the mappings of its config file")

// applyPendingEdit returns nil if each active replica has its file's mappings in force.
// It repeats the reload while a replica is cut off, because a restart then applies no edit.
func (r *stepRun) applyPendingEdit() error {
	origins := r.fetchStatus().GetOrigins()
	if !origins.IsComplete() || slices.ContainsFunc(origins, func(origin *status.Origin) bool { return origin.IsStandby }) {
		return errors.New("a shard has no active origin replica")
	}
	if !slices.ContainsFunc(origins, func(origin *status.Origin) bool { return origin.HasPendingEdit }) {
		return nil
	}
	for _, p := range r.fleet.logProxies {
		if p.stallCount.Load() > 0 {
			return errors.Join(errEditPending, r.fleet.runCommand(r.ctx, "reload", "--timeout", "3s"))
		}
	}
	return errEditPending
}

// changeMapping gives a family another value column, and one another filter.
func changeMapping(r *stepRun) error {
	t := r.target
	if err := r.cluster.restoreStandby(r.ctx); err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.sampleCommittedLocked(r.ctx) != nil {
		return nil // An enclosing step has locked the table.
	}
	t.families[2].valueColumn = pickOne(r.random, "b", "c", "big", "owner")
	t.families[filteredFamilyIndex].filter = pickOne(r.random, filters...)
	if err := r.applyMappings(); err != nil {
		return err
	}
	_ = t.sampleCommittedLocked(r.ctx) // After a failure, the next change takes the sample.
	return nil
}

// removeMappings changes rows while some or all of the table's families are not mapped.
func removeMappings(r *stepRun) error {
	previous := r.unmappedFamilies
	for _, f := range r.target.families[r.random.IntN(2):] {
		r.unmappedFamilies = append(r.unmappedFamilies, f.name)
	}
	if !slices.ContainsFunc(r.tables, func(t *table) bool { return !slices.Contains(r.unmappedFamilies, t.families[0].name) }) {
		r.unmappedFamilies = previous // A config needs one mapping.
	}
	if err := r.applyMappings(); err != nil {
		return err
	}
	r.revealRowsDuring(func() { r.runSQL("{update}; {change}") })
	if err := r.runNested(); err != nil {
		return err
	}
	r.unmappedFamilies = previous
	return r.applyMappings()
}

// writeBack sets a row to the JSON value that it has, which must leave it unchanged.
func writeBack(r *stepRun) error {
	t, ordinal := r.target, r.drawOrdinal()
	if err := r.cluster.restoreStandby(r.ctx); err != nil {
		return err
	}
	condition := "({key}) = (" + t.formatKeyLiterals(ordinal) + ")"
	if t.extraType.sqlType == "jsonb" {
		r.runSQL("UPDATE {name} SET c = " + pickOne(r.random, "'null'", "NULL") + " WHERE " + condition)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.sampleCommittedLocked(r.ctx) != nil {
		return nil // An enclosing step has locked the table.
	}
	keys := t.listKeys(ordinal, ordinal+1)
	before := r.oracle.listCurrentValues(keys)
	server := r.client.drawServer()
	reply, _ := server.Do(r.ctx, "LS.GET", keys[1], "STRICT").Slice()
	if len(reply) == 0 || reply[0] == nil {
		return nil // The read was refused, or the row is absent.
	}
	r.recordOutcome("write back "+keys[1], server.Do(r.ctx, "LS.SET", keys[1], reply[0]).Err())
	_ = t.sampleCommittedLocked(r.ctx) // After a failure, the next change takes the sample.
	if after := r.oracle.listCurrentValues(keys); !slices.Equal(after, before) {
		return fmt.Errorf("writing back the value of %s changed %q to %q", keys[1], before, after)
	}
	return nil
}
