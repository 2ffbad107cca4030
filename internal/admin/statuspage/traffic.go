package statuspage

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"example.com/lodestar/internal/status"
)

const maxListedHotKeys = 10

// familyView is the reads of one family at the gateways, or at the cache nodes.
type familyView struct {
	Name, Role, Reads, Local, Misses, Stale, Refusals string
	IsAlarming                                        bool
}

type hotKeyView struct{ Key, Reads, Misses, Refusals, Busiest string }

// listFamilyViews omits the families without reads.
func listFamilyViews(traffic *status.Traffic) (views []familyView) {
	addViews := func(role string, families map[string]status.Reads) {
		for _, name := range slices.Sorted(maps.Keys(families)) {
			if reads := families[name]; reads.CountAll() > 0 {
				views = append(views, familyView{
					Name: name, Role: role, Reads: formatRate(reads.CountAll(), traffic.Duration), Local: status.FormatShare(reads.Local, reads.CountAll()),
					Misses: formatRate(reads.Origin, traffic.Duration), Stale: formatRate(reads.Stale, traffic.Duration), Refusals: formatRate(reads.Refused, traffic.Duration),
					IsAlarming: status.IsBelowTarget(reads.CountFresh(), reads.CountAll()),
				})
			}
		}
	}
	addViews("gateways", traffic.GatewayFamilies)
	addViews("nodes", traffic.NodeFamilies)
	slices.SortStableFunc(views, func(first, second familyView) int { return cmp.Compare(first.Name, second.Name) })
	return views
}

// addHotKeys shows keys only if both the viewer and the server's own token may read them.
func (v *view) addHotKeys(fleet *status.Fleet, mayReadKeys bool) {
	switch {
	case !mayReadKeys:
		v.HotKeysNote = "Keys are shown to a viewer with read access."
	case slices.ContainsFunc(fleet.Processes, func(process status.Process) bool { return process.HidesHotKeys }):
		v.HotKeysNote = "Keys are shown if the --token-file of this page has read access."
	default:
		hotKeys, formatKeyRate := fleet.ListHotKeys(), func(rate float64) string { return formatCount(int64(math.Ceil(rate))) }
		for _, hot := range hotKeys[:min(len(hotKeys), maxListedHotKeys)] {
			v.HotKeys = append(v.HotKeys, hotKeyView{
				formatKey(hot.Key), formatKeyRate(hot.ReadsPerSecond), formatKeyRate(hot.MissesPerSecond), formatKeyRate(hot.RefusalsPerSecond), hot.Busiest,
			})
		}
		if len(hotKeys) == 0 {
			v.HotKeysNote = "No key stands out."
		}
	}
}

// formatKey quotes a key that has white space, quotes, or bytes that are not printable.
func formatKey(key []byte) string {
	text := string(key)
	if quoted := strconv.Quote(text); text == "" || len(quoted) != len(text)+len(`""`) || strings.Contains(text, " ") {
		return quoted
	}
	return text
}
