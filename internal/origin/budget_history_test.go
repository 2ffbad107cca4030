package origin

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

type memorySettings struct{ encoded []byte }

func (m *memorySettings) LoadSettings() ([]byte, error) { return m.encoded, nil }

func (m *memorySettings) SaveSettings(encoded []byte) error {
	m.encoded = encoded
	return nil
}

func (*memorySettings) LoadLocalBudget() ([]byte, error) { return nil, nil }

func (*memorySettings) SaveLocalBudget([]byte) error { return errors.ErrUnsupported }

// historyModel runs the settings of three shards. Every state that one has had can reach any shard at any later time.
type historyModel struct {
	t        *testing.T
	random   *rand.Rand
	shards   []settings
	sent     []wire.BudgetState
	revision uint64
	steps    []string
}

func (m *historyModel) startOrigin(index, configuredBudget int) {
	m.steps = append(m.steps, fmt.Sprintf("shard %d starts with %d", index, configuredBudget))
	loaded, err := loadSettings(&memorySettings{wire.Append(nil, &m.shards[index])}, m.shards[index].shard)
	if err != nil || loaded != m.shards[index] {
		m.t.Fatalf("loadSettings = %+v, %v, expected %+v", loaded, err, m.shards[index])
	}
	m.revision += 10
	m.shards[index].setConfiguredBudget(configuredBudget, m.revision)
	m.sent = append(m.sent, m.shards[index].history.getState())
}

func (m *historyModel) setBudget(budget int, indexes []int) {
	m.steps = append(m.steps, fmt.Sprintf("budget %d reaches shards %v", budget, indexes))
	m.revision += 10
	for _, index := range indexes {
		if !m.shards[index].setOverride(budget, m.revision) {
			m.t.Fatalf("shard %d refused the latest change, after:\n%s", index, strings.Join(m.steps, "\n"))
		}
		m.sent = append(m.sent, m.shards[index].history.getState())
	}
}

func (m *historyModel) deliverState(index int, state wire.BudgetState) (isChanged bool) {
	if isChanged = m.shards[index].appendReport(state); isChanged {
		m.steps = append(m.steps, fmt.Sprintf("shard %d takes %+v", index, state))
		m.sent = append(m.sent, m.shards[index].history.getState())
	}
	return isChanged
}

// deliverAllStates repeats every state, in random order, until none changes a shard.
func (m *historyModel) deliverAllStates() {
	for roundCount, isChanged := 0, true; isChanged; roundCount++ {
		if isChanged = false; roundCount == 100 {
			m.t.Fatalf("the shards keep changing, after:\n%s", strings.Join(m.steps, "\n"))
		}
		for _, position := range m.random.Perm(len(m.sent) * len(m.shards)) {
			isChanged = m.deliverState(position%len(m.shards), m.sent[position/len(m.shards)]) || isChanged
		}
	}
}

// expectBudget requires the parts of budget at the shards in indexes, and no more at the others.
func (m *historyModel) expectBudget(budget int, indexes []int) {
	m.t.Helper()
	m.deliverAllStates()
	for index := range m.shards {
		actual, part := m.shards[index].getBudget(), m.shards[index].shard.GetPart(budget)
		if actual > part || actual < part && slices.Contains(indexes, index) {
			m.t.Fatalf("shard %d has %d, expected %d, after:\n%s", index, actual, part, strings.Join(m.steps, "\n"))
		}
	}
}

func TestLastChangeOfTheBudgetWinsInAnyOrderOfReports(t *testing.T) {
	const shardCount keyspace.ShardCount = 3
	budgets, allIndexes := []int{30, 300, 3001, 30_002}, []int{0, 1, 2}
	for seed := range uint64(3000) {
		m := &historyModel{t: t, random: rand.New(rand.NewPCG(seed, 0))} //nolint:gosec // the test is deterministic
		drawBudget := func() int { return budgets[m.random.IntN(len(budgets))] }
		drawIndexes := func() []int { return m.random.Perm(len(allIndexes))[:1+m.random.IntN(len(allIndexes))] }
		for index := range allIndexes {
			m.shards = append(m.shards, settings{shard: shardCount.GetShard(index)})
			m.startOrigin(index, 300)
		}
		for range m.random.IntN(30) {
			switch index := m.random.IntN(len(m.shards)); m.random.IntN(5) {
			case 0:
				m.startOrigin(index, drawBudget())
			case 1:
				m.setBudget(drawBudget(), drawIndexes())
			default:
				m.deliverState(index, m.sent[m.random.IntN(len(m.sent))])
			}
		}
		if budget, indexes := drawBudget(), drawIndexes(); seed%2 == 0 {
			m.setBudget(budget, indexes)
			m.expectBudget(budget, indexes)
		} else {
			for _, index := range indexes {
				m.startOrigin(index, budget+1)
			}
			m.expectBudget(budget+1, indexes)
		}
	}
}

// A standby's start precedes the report of the same change by another shard, and its activation follows it.
func TestConfiguredRaiseAppliesAfterItsReport(t *testing.T) {
	var s settings
	s.setConfiguredBudget(100, 1)
	s.appendReport(wire.BudgetState{Revision: 20, FleetBudget: 900, ConfiguredBudget: 900})
	if s.getBudget() != 100 {
		t.Errorf("the budget is %d after the report, expected 100", s.getBudget())
	}
	if s.setConfiguredBudget(900, 10); s.getBudget() != 900 {
		t.Errorf("the budget is %d after the activation, expected 900", s.getBudget())
	}
}

func TestSettingsHaveTheLowestFormatVersion(t *testing.T) {
	var s settings
	for _, step := range []struct {
		change   func()
		expected int
	}{
		{func() { s.setConfiguredBudget(600, 1) }, 1},
		{func() { s.setOverride(100, 2) }, historyFormatVersion},
		{func() { s.appendReport(wire.BudgetState{Revision: 3, FleetBudget: 50, ConfiguredBudget: 600}) }, reportFormatVersion},
		{func() { s.setOverride(50, 4) }, historyFormatVersion},
		{func() { s.setConfiguredBudget(700, 5) }, historyFormatVersion},
	} {
		if step.change(); s.getFormatVersion() != step.expected {
			t.Errorf("%+v has format version %d, expected %d", s, s.getFormatVersion(), step.expected)
		}
	}
}

func TestStoredSettingsKeepTheShardsBudget(t *testing.T) {
	shard := keyspace.ShardCount(2).GetShard(1)
	for name, test := range map[string]struct {
		encoded                         string
		budget, authorized, fleetBudget int
	}{
		// Each has the run ID 77, and a configured budget of 100.
		"format 1 without an override": {"\x01\x4d\x32\x64\x32", 50, 50, 100},
		"format 1 with a raise":        {"\x01\x4d\x3c\x64\x3c", 60, 60, 121},
		"format 1 with a lowering":     {"\x01\x4d\x0a\x64\x0a", 10, 10, 21},
		"format 3":                     {"\x03\x4d\x32\x64\x32\x00\x01\x07\x14", 10, 50, 20},
	} {
		loaded, err := loadSettings(&memorySettings{[]byte(test.encoded)}, shard)
		if err != nil || loaded.getBudget() != test.budget || loaded.authorizedBudget != test.authorized || loaded.history.getState().FleetBudget != test.fleetBudget {
			t.Errorf("%s: loadSettings = %+v, %v, expected %+v", name, loaded, err, test)
		}
		if encoded := string(wire.Append(nil, &loaded)); encoded != test.encoded {
			t.Errorf("%s: the settings are saved as %q, expected %q", name, encoded, test.encoded)
		}
	}
}
