package scenario

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/verify/history"
	"example.com/lodestar/internal/verify/localcluster"
)

const (
	// markRecovered follows the last round's recovery.
	markRecovered = "recovered"
	// finalInterval is the time without faults at the end of a chaos run.
	finalInterval = 3 * time.Second
	// roundInterval precedes each round. In it, a repaired log replica syncs what it has received.
	roundInterval = time.Second
	// recoveryReadCount is the number of items that each node must read after a round.
	recoveryReadCount = 128
)

// chaosPlanner plans rounds of overlapping faults. Each fault ends within its
// round, and the fleet must recover before the next round starts.
type chaosPlanner struct {
	random    *rand.Rand
	processes []*plannedProcess
	regions   []string
	hasExport bool
	steps     []Step
	round     chaosRound
}

// chaosRound is the round that is being planned. Its times count from its start.
type chaosRound struct {
	length time.Duration
	steps  []timedStep
	cuts   []plannedCut
	// leavingNodes have been told to leave, and must exit once the faults have ended.
	leavingNodes []*plannedProcess
	// damagedReplica is the one log replica whose disk the round may replace. A
	// committed record is on two disks, so it survives on one.
	damagedReplica *plannedProcess
	// damagedOrigin is the same for origin replicas. It is nil without standbys.
	damagedOrigin *plannedProcess
}

type timedStep struct {
	at time.Duration
	Step
}

type plannedCut struct {
	from, to time.Duration
	routes   []routeText
}

// plannedProcess is the state that a process has after the steps planned so far.
type plannedProcess struct {
	localcluster.Member
	// faultEnd is when the round's last fault on the process ends.
	faultEnd time.Duration
	// isSpare means a cache node that has not joined, or has left.
	isSpare     bool
	hasDiskCopy bool
}

// planChaos returns steps whose delays sum to duration. The last spareCount members start as spares.
func planChaos(random *rand.Rand, members []localcluster.Member, spareCount int, duration time.Duration) []Step {
	c := &chaosPlanner{random: random}
	for index, member := range members {
		c.processes = append(c.processes, &plannedProcess{Member: member, isSpare: index >= len(members)-spareCount})
		if !slices.Contains(c.regions, member.Region) {
			c.regions = append(c.regions, member.Region)
		}
	}
	if origins := c.selectProcesses(hasRole(pki.RoleOrigin)); len(origins) > 1 && origins[0].Name == string(pki.RoleOrigin) {
		origins[0].Name = firstOriginSelector
	}
	for remaining := duration - finalInterval; remaining > 0; {
		length := choose(random, 8*time.Second, 15*time.Second, 30*time.Second)
		if remaining-length < minChaosDuration {
			length = remaining
		}
		remaining -= length
		c.planRound(length - roundInterval)
		c.planRecovery(remaining == 0 || random.IntN(2) == 0)
	}
	return append(c.steps, Step{Mark: markRecovered}, newDelay(finalInterval))
}

// planRound uses a random subset of the kinds and roles, because a fleet that
// suffers all of them at once mostly refuses, which keeps every promise.
func (c *chaosPlanner) planRound(length time.Duration) {
	c.round = chaosRound{length: length, damagedReplica: choose(c.random, c.selectProcesses(hasRole(pki.RoleLog))...)}
	kinds := drawSubset(c.random, chaosFaults)
	roles := []pki.Role{
		pki.RoleCache, pki.RoleCache, pki.RoleCache, pki.RoleLog, pki.RoleLog,
		pki.RoleAdmission, pki.RoleOrigin,
	}
	if len(c.selectProcesses(hasRole(pki.RoleGateway))) > 0 {
		roles = append(roles, pki.RoleGateway, pki.RoleGateway)
	}
	if origins := c.selectProcesses(hasRole(pki.RoleOrigin), isInShard(0)); len(origins) > 1 {
		c.planOriginChange()
		roles, kinds = append(roles, pki.RoleOrigin, pki.RoleOrigin), append(kinds, (*chaosPlanner).planRegionOutage)
	}
	roles = drawSubset(c.random, roles)
	meanInterval := choose(c.random, 300*time.Millisecond, 700*time.Millisecond, 1500*time.Millisecond)
	for _, p := range c.processes {
		p.faultEnd = 0
	}
	if c.random.IntN(4) == 0 {
		c.hasExport = true
		c.addStep(0, "export")
	}
	for at := time.Duration(0); at < length; at += time.Duration(c.random.ExpFloat64() * float64(meanInterval)) {
		choose(c.random, kinds...)(c, at, choose(c.random, roles...))
	}
	c.addCutSteps()

	slices.SortStableFunc(c.round.steps, func(a, b timedStep) int { return cmp.Compare(a.at, b.at) })
	c.replaceWitnessedStops()
	previous := -roundInterval
	for _, next := range c.round.steps {
		next.After.Duration, previous = next.at-previous, next.at
		c.steps = append(c.steps, next.Step)
	}
	c.steps = append(c.steps, newDelay(length-previous))
}

// addCutSteps blocks the union of the overlapping cuts, because a cut step replaces the previous one.
func (c *chaosPlanner) addCutSteps() {
	var changeTimes []time.Duration
	for _, cut := range c.round.cuts {
		changeTimes = append(changeTimes, cut.from, cut.to)
	}
	slices.Sort(changeTimes)
	for _, at := range slices.Compact(changeTimes) {
		step := newStep("heal")
		for _, cut := range c.round.cuts {
			for _, route := range cut.routes {
				if cut.from <= at && at < cut.to && !slices.Contains(step.Routes, route) {
					step.Do.name, step.Routes = "cut", append(step.Routes, route)
				}
			}
		}
		c.round.steps = append(c.round.steps, timedStep{at, step})
	}
}

// planRecovery requires every process to be ready, and every node to serve fresh reads and a write.
func (c *chaosPlanner) planRecovery(waitsUntilWarm bool) {
	if len(c.round.leavingNodes) > 0 {
		c.steps = append(c.steps, newStep("finish_leave", c.round.leavingNodes...))
	}
	nodes := c.selectProcesses(hasRole(pki.RoleCache))
	servers := slices.Concat(nodes, c.selectProcesses(hasRole(pki.RoleGateway)))
	read, write := newStep("strict_read", servers...), newStep("write", servers...)
	read.Key, read.Count, write.Key = &keyText{history.NewKey(0, 0)}, recoveryReadCount, &keyText{history.NewKey(0, 0)}
	c.steps = append(c.steps, newStep("wait_ready", c.selectProcesses()...), read, write)
	if waitsUntilWarm {
		c.steps = append(c.steps, newStep("wait_warm", nodes...))
	}
}

// selectProcesses returns the processes that are not spare and meet all conditions.
func (c *chaosPlanner) selectProcesses(conditions ...func(*plannedProcess) bool) []*plannedProcess {
	return slices.DeleteFunc(slices.Clone(c.processes), func(p *plannedProcess) bool {
		return p.isSpare || slices.ContainsFunc(conditions, func(isMet func(*plannedProcess) bool) bool { return !isMet(p) })
	})
}

func hasRole(role pki.Role) func(*plannedProcess) bool {
	return func(p *plannedProcess) bool { return p.Role == role }
}

func isInRegion(region string) func(*plannedProcess) bool {
	return func(p *plannedProcess) bool { return p.Region == region }
}

func isInShard(shard int) func(*plannedProcess) bool {
	return func(p *plannedProcess) bool { return p.Shard == shard }
}

func hasNoFaultAt(at time.Duration) func(*plannedProcess) bool {
	return func(p *plannedProcess) bool { return p.faultEnd <= at }
}

func (c *chaosPlanner) addStep(at time.Duration, action string, processes ...*plannedProcess) {
	c.round.steps = append(c.round.steps, timedStep{at, newStep(action, processes...)})
}

func newStep(action string, processes ...*plannedProcess) Step {
	var names []string
	for _, p := range processes {
		names = append(names, p.Name)
	}
	return Step{Do: actionName{action}, On: strings.Join(names, ",")}
}

func newDelay(delay time.Duration) Step { return Step{After: config.Duration{Duration: delay}} }

// drawSubset returns at least half of elements.
func drawSubset[T any](random *rand.Rand, elements []T) (subset []T) {
	for _, index := range random.Perm(len(elements))[random.IntN(len(elements)/2+1):] {
		subset = append(subset, elements[index])
	}
	return subset
}
