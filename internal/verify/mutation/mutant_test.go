package mutation

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"
)

// internalDirectory is the base of every path in a mutant.
const internalDirectory = "../.."

// mutant removes one rule from the production code.
type mutant struct {
	// Test is the directory of a package, a dot, and the test that must fail.
	Test string
	// Edits holds triples: a file, text that occurs once in it, and its replacement.
	Edits [][3]string
	// IsMetered adds the statement counters that a simulated CPU needs.
	IsMetered bool `toml:"metered"`
	// NotApplicable says why the code has no such rule. It excludes the other fields.
	NotApplicable string `toml:"not_applicable"`

	name, packageDirectory, testName string
}

// loadMutants returns the mutants in order of name, and omits the rules that do not apply.
func loadMutants(t *testing.T) []*mutant {
	t.Helper()
	paths, err := filepath.Glob("mutants/*.toml")
	requireNoError(t, err)
	byName := map[string]*mutant{}
	for _, path := range paths {
		data, err := os.ReadFile(path)
		requireNoError(t, err)
		var tables map[string]*mutant
		if err := toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().Decode(&tables); err != nil {
			t.Fatalf("%s: %v", path, err)
		}
		for name, m := range tables {
			if byName[name] != nil || (m.NotApplicable == "") == (len(m.Edits) == 0) {
				t.Fatalf("%s: mutant %s needs a unique name, and either edits or not_applicable", path, name)
			}
			m.name, byName[name] = name, m
			m.packageDirectory, m.testName, _ = strings.Cut(m.Test, ".")
		}
	}
	for _, rule := range modelRules {
		if byName[rule] == nil {
			t.Fatalf("rule %s has no mutant", rule)
		}
	}
	maps.DeleteFunc(byName, func(_ string, m *mutant) bool { return m.NotApplicable != "" })
	return slices.SortedFunc(maps.Values(byName), func(a, b *mutant) int { return strings.Compare(a.name, b.name) })
}

// modelRules are the rules of the randomized model of I1 to I5 and I7 that preceded the code.
var modelRules = strings.Fields(`
	sequencedBeforeVisible originWaitsForPending publisherDeduplicates committedRecordsDurable offsetsCarryLogID
	newLogSkipsOutbox ageFromSendTime admissionAddsAge fenceSeesRecords fenceSeesReplies fillRequiresOffset
	residentEntryIsFence floorUsesWriteOffset floorIncludesApplied floorAfterRestart floorGatesFill floorGatesRecord
	floorGatesBulk floorGatesSnapshot replyUpdatesCopy writeAckIsLearned gapUnprovesEntries gapUnprovesFills
	ownershipUnprovesEntries bulkHiddenUntilReplay snapshotOmitsUnproven snapshotUsesStartOffset snapshotDropsAge
	proofPerPartition proofUsesSendTime proofRequiresApply headIsLinearizable proofBeforeLookup clockAfterRequest
	waiterUsesOwnStart recordWaitersChecked staleSkipsInvalidated strictUsesNewHead noInstallBeforeHead`)

// applyEdits returns the mutated text of each edited file, by absolute path.
func (m *mutant) applyEdits() (map[string]string, error) {
	sources := map[string]string{}
	for _, edit := range m.Edits {
		file, pattern, replacement := edit[0], edit[1], edit[2]
		path, err := filepath.Abs(filepath.Join(internalDirectory, file))
		if err != nil {
			return nil, err
		}
		if strings.HasSuffix(file, "_test.go") || pattern == replacement {
			return nil, fmt.Errorf("the edit of %s changes no production code", file)
		}
		if sources[path] == "" {
			data, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			sources[path] = strings.ReplaceAll(string(data), "\r\n", "\n")
		}
		if count := strings.Count(sources[path], pattern); count != 1 {
			return nil, fmt.Errorf("%s has %d occurrences of %q, expected 1: update the mutant in internal/verify/mutation/mutants", file, count, pattern)
		}
		sources[path] = strings.Replace(sources[path], pattern, replacement, 1)
	}
	return sources, nil
}

func TestEveryMutantMatchesTheSource(t *testing.T) {
	declaration := regexp.MustCompile(`(?m)^func ((?:Test|Fuzz)\w+)\(`)
	declared := map[string]bool{}
	for _, m := range loadMutants(t) {
		if _, err := m.applyEdits(); err != nil {
			t.Errorf("%s: %v", m.name, err)
		}
		if declared[m.Test] {
			continue
		}
		paths, err := filepath.Glob(filepath.Join(internalDirectory, m.packageDirectory, "*_test.go"))
		requireNoError(t, err)
		for _, path := range paths {
			source, err := os.ReadFile(path)
			requireNoError(t, err)
			for _, match := range declaration.FindAllSubmatch(source, -1) {
				declared[m.packageDirectory+"."+string(match[1])] = true
			}
		}
		if !declared[m.Test] {
			t.Errorf("%s: test %q does not exist", m.name, m.Test)
		}
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
