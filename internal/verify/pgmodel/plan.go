package pgmodel

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const (
	// topLevelStepCount is the number of drawn steps in a plan. The fleet must recover after each.
	topLevelStepCount = 5
	maxNestingDepth   = 2
	stepSeedCount     = 1000
)

// impact is the most that a step may do to the keys whose values it does not change.
type impact int

const (
	impactNone impact = iota
	impactRefusal
	impactDiscard
)

// scope is what an action may disturb.
type scope int

const (
	// scopeTable, the default, may discard its table's entries.
	scopeTable scope = iota
	// scopeLock may refuse its table's reads.
	scopeLock
	// scopeOutage may refuse every read.
	scopeOutage
	// scopeFleet may discard every entry.
	scopeFleet
)

var impactsByScope = map[scope]struct{ onTarget, onOthers impact }{
	scopeTable: {impactDiscard, impactNone}, scopeLock: {impactRefusal, impactNone},
	scopeOutage: {impactRefusal, impactRefusal}, scopeFleet: {impactDiscard, impactDiscard},
}

// action is a production of the grammar.
type action struct {
	// name contains "partition" if the action needs the partitioned table.
	name  string
	scope scope
	// weight is the action's relative frequency. The default is 1.
	weight int
	// isNesting is true if other steps can run while the action is in effect.
	isNesting bool
	// related names the actions from which half of the nested steps are drawn.
	related []string
	run     func(*stepRun) error
}

var (
	grammarActions = slices.Concat(dataActions, schemaActions, reversibleActions, mappingActions, databaseActions, fleetActions, warmActions)
	actions        = slices.Concat(grammarActions, directedActions, replicaActions)
)

func findAction(name string) *action {
	index := slices.IndexFunc(actions, func(a action) bool { return a.name == name })
	if index < 0 {
		return nil
	}
	return &actions[index]
}

// step is an action with a seed for its own choices, so that it does the same when other steps are removed.
type step struct {
	action *action
	seed   uint64
	nested plan
}

// plan is a sequence of steps. Its text is like "stop-standby/7(change/12 fail-over/3) truncate/5".
type plan []step

func (p plan) String() string {
	texts := make([]string, len(p))
	for index, s := range p {
		texts[index] = fmt.Sprint(s.action.name, "/", s.seed)
		if len(s.nested) > 0 {
			texts[index] += "(" + s.nested.String() + ")"
		}
	}
	return strings.Join(texts, " ")
}

// drawSeedPlan ends with one of directedActions. Consecutive seeds take them in turn, each on two versions of PostgreSQL.
func drawSeedPlan(seed uint64) plan {
	random := rand.New(rand.NewPCG(seed, planStream))
	p := drawPlan(random, topLevelStepCount, 0, nil)
	return append(p, step{action: findAction(directedActions[seed/2%uint64(len(directedActions))].name), seed: random.Uint64N(stepSeedCount)})
}

func drawPlan(random *rand.Rand, stepCount, depth int, related []string) (p plan) {
	var weighted []string
	for _, a := range grammarActions {
		weighted = append(weighted, slices.Repeat([]string{a.name}, max(a.weight, 1))...)
	}
	for range stepCount {
		names := weighted
		if len(related) > 0 && random.IntN(2) == 0 {
			names = related
		}
		s := step{action: findAction(pickOne(random, names...)), seed: random.Uint64N(stepSeedCount)}
		if s.action.isNesting && depth < maxNestingDepth {
			s.nested = drawPlan(random, random.IntN(4-depth), depth+1, s.action.related)
		}
		if depth == 0 && s.action.isConfined() && s.seed%3 > 0 {
			s.nested = s.nested.confineToTable(s.getTableIndex())
		}
		p = append(p, s)
	}
	return p
}

// isConfined reports whether the action must leave the other table undisturbed.
func (a *action) isConfined() bool { return impactsByScope[a.scope].onOthers == impactNone }

// confineToTable moves the steps to one table, and removes those that would still disturb the other.
// Few plans with nested steps would test the isolation of tables by chance.
func (p plan) confineToTable(tableIndex int) (kept plan) {
	for _, s := range p {
		s.seed = s.seed/tableCount*tableCount + uint64(tableIndex)
		s.nested = s.nested.confineToTable(tableIndex)
		if s.action.isConfined() && s.getTableIndex() == tableIndex {
			kept = append(kept, s)
		}
	}
	return kept
}

// removeActions replaces the steps of the named actions by their nested steps.
func (p plan) removeActions(names []string) (kept plan) {
	for _, s := range p {
		s.nested = s.nested.removeActions(names)
		if slices.Contains(names, s.action.name) {
			kept = append(kept, s.nested...)
		} else {
			kept = append(kept, s)
		}
	}
	return kept
}

var planTokenPattern = regexp.MustCompile(`[()]|[^()\s]+`)

func parsePlan(text string) (plan, error) {
	stack := []plan{nil}
	for _, token := range planTokenPattern.FindAllString(text, -1) {
		top := len(stack) - 1
		switch {
		case token == "(" && len(stack[top]) > 0 && stack[top][len(stack[top])-1].action.isNesting:
			stack = append(stack, nil)
		case token == ")" && top > 0:
			parent := stack[top-1]
			parent[len(parent)-1].nested = stack[top]
			stack = stack[:top]
		default:
			name, seedText, _ := strings.Cut(token, "/")
			seed, err := strconv.ParseUint(seedText, 10, 64)
			if err != nil || findAction(name) == nil {
				return nil, fmt.Errorf("plan has %q, expected ACTION/SEED", token)
			}
			stack[top] = append(stack[top], step{action: findAction(name), seed: seed})
		}
	}
	if len(stack) > 1 {
		return nil, fmt.Errorf("plan %q lacks a closing parenthesis", text)
	}
	return stack[0], nil
}

func (s *step) getTableIndex() int {
	if strings.Contains(s.action.name, "partition") {
		return partitionedTableIndex
	}
	return int(s.seed % tableCount)
}

// hasAction reports whether any step on a table has the named action.
func (p plan) hasAction(name string, tableIndex int) bool {
	return slices.ContainsFunc(p, func(s step) bool {
		return s.action.name == name && s.getTableIndex() == tableIndex || s.nested.hasAction(name, tableIndex)
	})
}

// getImpact returns the highest impact of any step on a table.
func (p plan) getImpact(tableIndex int) (highest impact) {
	for _, s := range p {
		impacts := impactsByScope[s.action.scope]
		highest = max(highest, impacts.onOthers, s.nested.getImpact(tableIndex))
		if s.getTableIndex() == tableIndex {
			highest = max(highest, impacts.onTarget)
		}
	}
	return highest
}
