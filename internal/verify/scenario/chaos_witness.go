package scenario

import (
	"slices"

	"example.com/lodestar/internal/security/pki"
)

// replaceWitnessedStops changes a SIGTERM to a SIGKILL if the round's damaged log replica could become the witness of that
// stop, and loses its disk later in the round. The stopped replica would wait 5.5 minutes for its witness, which exceeds
// stepTimeout. A stop has a witness only while the third replica is absent. The round's steps must be sorted by time.
func (c *chaosPlanner) replaceWitnessedStops() {
	witness, steps := c.round.damagedReplica, c.round.steps
	others := c.selectProcesses(hasRole(pki.RoleLog), isInShard(witness.Shard), func(p *plannedProcess) bool { return p != witness })
	isWitnessDown := false
	for index := range steps {
		step := &steps[index]
		if step.appliesTo(witness, "start") {
			isWitnessDown = false
		}
		for rank, stopped := range others {
			// The plan does not bound the time in which a replica reconnects, so any earlier fault counts.
			mayBeAbsent := func(s timedStep) bool {
				return s.Do.name == "cut" || s.appliesTo(others[(rank+1)%len(others)], "kill", "stop", "pause")
			}
			losesDisk := func(s timedStep) bool { return s.appliesTo(witness, "wipe", "restore_disk") }
			if step.appliesTo(stopped, "stop") && !isWitnessDown && slices.ContainsFunc(steps[:index+1], mayBeAbsent) && slices.ContainsFunc(steps[index:], losesDisk) {
				step.Do.name = "kill"
			}
		}
		if step.appliesTo(witness, "kill", "stop") {
			isWitnessDown = true
		}
	}
}

// appliesTo reports whether the step performs one of actions on p.
func (s timedStep) appliesTo(p *plannedProcess, actions ...string) bool {
	return slices.Contains(actions, s.Do.name) && slices.Contains(splitSelectors(s.On), p.Name)
}
