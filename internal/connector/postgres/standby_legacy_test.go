package postgres

import (
	"slices"
	"strings"
	"testing"

	"example.com/lodestar/internal/format/wire"
)

// namedStandbySet is a set of format 5 whose standbys and promotable hosts all have the name a.
type namedStandbySet struct {
	senderIDs, hostRuns []int64
}

func (n *namedStandbySet) Code(c *wire.Codec) {
	codeTimelineFloor(c, &timelineFloor{7, 1})
	wire.Slice(c, new([]string), wire.String)
	wire.Slice(c, &[]string{"a"}, func(c *wire.Codec, name *string) {
		wire.String(c, name)
		wire.Int(c, new(len(n.senderIDs)))
		wire.Slice(c, &n.senderIDs, wire.Int)
		wire.Slice(c, new([]string), wire.String)
	})
	wire.Slice(c, &n.hostRuns, func(c *wire.Codec, run *int64) {
		wire.String(c, new("db-2:5432"))
		wire.String(c, new("a"))
		wire.Bool(c, new(true))
		wire.Slice(c, &n.senderIDs, wire.Int)
		wire.Int(c, run)
	})
	wire.Slice(c, new([]physicalSlot), codePhysicalSlot)
}

type migratedStandbySet struct{ standbySet }

func (m *migratedStandbySet) Code(c *wire.Codec) { decodeNamedStandbys(c, &m.standbySet) }

func migrateStandbySet(t *testing.T, named *namedStandbySet) *standbySet {
	t.Helper()
	var migrated migratedStandbySet
	if err := wire.Decode(wire.Append(nil, named), &migrated); err != nil {
		t.Fatal(err)
	}
	return &migrated.standbySet
}

// The operator lists a host of the standby's name, which may cascade from it.
func TestUpgradeKeepsADiscoveredStandbyUntilItsWithdrawal(t *testing.T) {
	set, view := migrateStandbySet(t, &namedStandbySet{senderIDs: []int64{50}}), buildOneSenderView(buildStreamingReport())
	set.recordSenders(view)
	if awaited := set.listAwaited(); !slices.Equal(awaited, []string{"a@50-1"}) {
		t.Fatalf("the awaited standbys are %q, expected a@50-1", awaited)
	}
	if warnings := set.listWarnings(view); len(warnings) != 1 || !strings.Contains(warnings[0], `withdraw "a@50-1"`) {
		t.Errorf("the warnings are %q, expected the command that withdraws a@50-1", warnings)
	}
	if err := set.setWithdrawn("a@50-1", true, view.policy); err != nil {
		t.Fatal(err)
	}
	if set.recordSenders(view); len(set.unlisted) > 0 {
		t.Errorf("the unlisted standbys are %v, expected none after the withdrawal", set.unlisted)
	}
}

// Format 5 had two senders and two hosts of one name.
func TestUpgradeKeepsAStandbyBesideACascadingHostOfItsName(t *testing.T) {
	for isCascading, expectedCount := range map[bool]int{true: 2, false: 0} {
		set, view := migrateStandbySet(t, &namedStandbySet{senderIDs: []int64{50, 60}, hostRuns: []int64{11, 12}}), buildOneSenderView(buildStreamingReport())
		if len(set.unlisted) != 2 {
			t.Fatalf("the unlisted standbys are %v before any host has replied, expected 2", set.unlisted)
		}
		second := buildStreamingReport()
		second.StartUnixMicro, view.reports["db-3:5432"] = 12, second
		view.listing.Senders = append(view.listing.Senders, walSender{60, 2, "a", false, 200})
		if isCascading {
			second.Senders = walSenders{{70, 3, "a", false, 200}}
		}
		if set.recordSenders(view); len(set.unlisted) != expectedCount {
			t.Errorf("cascading = %v: the unlisted standbys are %v, expected %d", isCascading, set.unlisted, expectedCount)
		}
	}
}
