package scenario

import (
	"cmp"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/verify/checker"
	"example.com/lodestar/internal/verify/localcluster"
	"example.com/lodestar/internal/verify/testsize"
)

func generateChaos(t *testing.T, seed uint64, duration time.Duration, gatewaysPerRegion int) *Scenario {
	t.Helper()
	generated, err := GenerateChaos(seed, duration, SizeFull, gatewaysPerRegion, 1, 1)
	if err != nil {
		t.Fatalf("seed %d: %v", seed, err)
	}
	return generated
}

func TestChaosDependsOnlyOnItsSeed(t *testing.T) {
	first, repeated, other := generateChaos(t, 7, time.Minute, 0), generateChaos(t, 7, time.Minute, 0), generateChaos(t, 8, time.Minute, 0)
	if first.Fleet != repeated.Fleet || first.Load != repeated.Load || !reflect.DeepEqual(first.Steps, repeated.Steps) {
		t.Error("seed 7 gave two different scenarios")
	}
	if reflect.DeepEqual(first.Steps, other.Steps) {
		t.Error("seeds 7 and 8 gave the same steps")
	}
}

// processTransitions maps an action and a process's state to its next state.
var processTransitions = map[string]map[string]string{
	"start":          {"down": "up"},
	"kill":           {"up": "down", "paused": "down"},
	"stop":           {"up": "down"},
	"pause":          {"up": "paused"},
	"resume":         {"paused": "up"},
	"begin_leave":    {"up": "leaving"},
	"finish_leave":   {"leaving": "down"},
	"abort_leave":    {"leaving": "down"},
	"wipe":           {"down": "down"},
	"copy_disk":      {"down": "down"},
	"restore_disk":   {"down": "down"},
	"install_export": {"down": "down"},
	"wait_ready":     {"up": "up"},
	"wait_warm":      {"up": "up"},
	"strict_read":    {"up": "up"},
	"write":          {"up": "up"},
}

// planModel follows a plan, and fails the test at a step that is impossible or
// that the promises do not cover.
type planModel struct {
	*testing.T
	seed           uint64
	members        map[string]localcluster.Member
	states         map[string]string
	hasDiskCopy    map[string]bool
	damagedReplica string
	isCut          bool
}

func newPlanModel(t *testing.T, s *Scenario) *planModel {
	t.Helper()
	m := &planModel{T: t, seed: s.Seed, members: map[string]localcluster.Member{}, states: map[string]string{}, hasDiskCopy: map[string]bool{}}
	for _, member := range s.Fleet.ListMembers(s.SpareNodes) {
		m.members[member.Name], m.states[member.Name] = member, "down"
	}
	for _, name := range s.Fleet.GetProcessNames(nil) {
		m.states[name] = "up"
	}
	return m
}

func (m *planModel) applyAction(action, name string) {
	next, isPossible := processTransitions[action][m.states[name]]
	if !isPossible || action == "restore_disk" && !m.hasDiskCopy[name] {
		m.Fatalf("seed %d: %s %s, which is %s (disk copy: %v)", m.seed, action, name, m.states[name], m.hasDiskCopy[name])
	}
	m.states[name], m.hasDiskCopy[name] = next, m.hasDiskCopy[name] || action == "copy_disk"
	if role := m.members[name].Role; (action == "wipe" || action == "restore_disk") && role != pki.RoleCache {
		if role != pki.RoleLog || m.damagedReplica != "" && m.damagedReplica != name {
			m.Fatalf("seed %d: %s %s can lose committed data (damaged replica: %q)", m.seed, action, name, m.damagedReplica)
		}
		m.damagedReplica = name
	}
}

func (m *planModel) checkRecovery(awaitedNames []string) {
	regionsWithNodes := map[string]bool{}
	for name, member := range m.members {
		isSpare := member.Role == pki.RoleCache && m.states[name] == "down"
		if !isSpare && !slices.Contains(awaitedNames, name) {
			m.Fatalf("seed %d: the recovery omits %s, which is %s", m.seed, name, m.states[name])
		}
		if member.Role == pki.RoleCache && !isSpare {
			regionsWithNodes[member.Region] = true
		}
	}
	if m.isCut || len(regionsWithNodes) != 3 {
		m.Fatalf("seed %d: at a recovery, cut is %v and the regions with nodes are %v", m.seed, m.isCut, regionsWithNodes)
	}
	m.damagedReplica = ""
}

func TestChaosStaysWithinThePromises(t *testing.T) {
	testsize.SkipIfShort(t)
	stepCounts := map[string]int{}
	for seed := range uint64(400) {
		duration := minChaosDuration + time.Duration(seed)*700*time.Millisecond
		s := generateChaos(t, seed, duration, int(seed/300)*2)
		model := newPlanModel(t, s)
		var totalDelay time.Duration
		for _, step := range s.Steps {
			totalDelay += step.After.Duration
			action := step.Do.name
			for _, name := range splitSelectors(step.On) {
				model.applyAction(action, name)
				stepCounts[action+" "+string(model.members[name].Role)]++
			}
			model.isCut = action == "cut" || model.isCut && action != "heal"
			stepCounts[action]++
			if len(step.Routes) == 1 {
				stepCounts["one-way cut"]++
			}
			if action == "wait_ready" {
				model.checkRecovery(splitSelectors(step.On))
			}
		}
		if totalDelay != duration {
			t.Fatalf("seed %d: the delays sum to %v, expected %v", seed, totalDelay, duration)
		}
	}
	for _, expected := range []string{
		"kill cache", "kill log", "kill admission", "kill origin", "pause cache", "pause log", "pause admission", "pause origin",
		"wipe cache", "wipe log", "restore_disk cache", "restore_disk log", "install_export cache",
		"finish_leave cache", "abort_leave cache", "one-way cut", "surge", "kill gateway", "pause gateway", "strict_read gateway",
	} {
		if stepCounts[expected] == 0 {
			t.Errorf("no seed has the step %q", expected)
		}
	}
}

func TestChaosOnPostgresRaisesOnlyABudgetThatItsWritesExceed(t *testing.T) {
	// Seeds 90721 and 90732 have a budget of 500, and only the first has no inline values. Seed 1 has a budget of 2,000.
	for seed, expectedCount := range map[uint64]int{90721: 450, 90732: 0, 1: 0} {
		s := generateChaos(t, seed, 10*time.Second, 0)
		s.AdaptChaosToPostgres()
		if last := s.Steps[len(s.Steps)-1]; last.Count != expectedCount || s.Load.WriteRate != 600 || s.Check() != nil {
			t.Errorf("seed %d: last step is %+v, write rate %v and error %v, expected a count of %d, 600 and none", seed, last, s.Load.WriteRate, s.Check(), expectedCount)
		}
	}
}

func TestViolationShowsThePrecedingFaults(t *testing.T) {
	start := time.Now()
	var recorded timeline
	for index, description := range []string{"kill log-0", "cut r0>r1", "pause origin", "heal"} {
		recorded.addStep(start.Add(time.Duration(index)*time.Second), description, nil)
	}
	var report checker.Report
	report.Verdicts[checker.Strict] = checker.Verdict{ViolationCount: 1, Examples: []checker.Violation{{At: start.Add(2500 * time.Millisecond)}}}
	recorded.annotateViolations(&report, start)
	text := strings.Join(strings.Fields(report.String()), " ")
	if expected := "0.000000s kill log-0 1.000000s cut r0>r1 2.000000s pause origin in effect: cut r0>r1"; !strings.Contains(text, expected) || strings.Contains(text, "heal") {
		t.Errorf("report is %q, expected it to contain %q and no later step", text, expected)
	}
}

func TestChaosDamagesOneOriginReplicaInARound(t *testing.T) {
	stepCounts := map[string]int{}
	for seed := range uint64(10) {
		s, err := GenerateChaos(seed, time.Minute, SizeFull, 0, 1, 3)
		if err != nil {
			t.Fatal(err)
		}
		damagedName := ""
		for _, step := range s.Steps {
			if step.Do.name == "wait_ready" {
				damagedName = ""
			}
			if !strings.HasPrefix(step.On, "origin-") {
				continue
			}
			if stepCounts[step.Do.name]++; step.Do.name == "wipe" || step.Do.name == "restore_disk" {
				if damagedName = cmp.Or(damagedName, step.On); damagedName != step.On {
					t.Fatalf("seed %d: one round damages %s and %s", seed, damagedName, step.On)
				}
			}
		}
	}
	for _, action := range []string{"promote", "kill", "stop", "pause", "wipe", "restore_disk"} {
		if stepCounts[action] == 0 {
			t.Errorf("no seed has the step %s on an origin replica", action)
		}
	}
}
