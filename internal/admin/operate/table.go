package operate

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"

	"example.com/lodestar/internal/admin/progress"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

// maxUnreadyRows keeps the summary on one screen when a whole region is down.
const maxUnreadyRows = 10

// writeTable writes aligned rows. Control characters in a cell become spaces.
func writeTable(output io.Writer, rows [][]string) {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		for index := range row {
			row[index] = strings.Join(strings.FieldsFunc(strings.ReplaceAll(strings.TrimSuffix(row[index], "\n"), "\n", "; "), unicode.IsControl), " ")
		}
		_, _ = fmt.Fprintln(table, strings.Join(row, "\t"))
	}
	_ = table.Flush()
	for line := range strings.Lines(text.String()) {
		_, _ = fmt.Fprintln(output, strings.TrimRight(line, " \n"))
	}
}

// WriteHeadline writes what clients get, a line for each cause, and an empty line.
func WriteHeadline(output io.Writer, headline *status.Headline) {
	label := map[status.Health]string{status.HealthGood: "OK", status.HealthImpaired: "IMPAIRED", status.HealthFailing: "FAILING"}[headline.Health]
	var rows [][]string
	for outcomes := range slices.Chunk(headline.Outcomes, 2) {
		rows = append(rows, []string{"", strings.Join(outcomes, " ")})
	}
	rows[0][0] = label
	for _, cause := range headline.Causes {
		rows = append(rows, []string{"", cause})
	}
	writeTable(output, append(rows, nil))
}

// WriteStatus writes the regions, the other roles, and either every cache node or
// the first of those that are not ready.
func WriteStatus(output io.Writer, fleet *status.Fleet, listsAllNodes bool) {
	rows := [][]string{{"REGION", "NODES", "PROOF AGE", "LOG LAG", "LOADED", "ENTRIES", "MEMORY", "WARM"}}
	for _, region := range fleet.Regions {
		row := []string{region.Name, status.FormatStateCounts(region.NodeStates), "-", "-", "-", "-", "-", "-"}
		if region.NodeStates[status.StateUnreachable] < region.NodeCount {
			copy(row[2:], formatFigures(region.MaxProofAgeSeconds, region.MaxLogLagRecords, region.LoadedFraction, region.MaxWarmRemainingSeconds, region.EntryCount, region.StoreBytes))
		}
		if fleet.GetKeyCount() > 0 {
			row[7] = formatWarmUp(region.WarmFraction, nil)
		}
		rows = append(rows, row)
	}
	if len(fleet.Regions) == 0 {
		rows = [][]string{{"No cache node is known: no log replica has a map. Name a node's HTTP address with --seed."}}
	}
	writeTable(output, rows)
	if fleet.IsSharded() {
		writeShards(output, fleet.Shards)
	}

	rows = [][]string{{}, {"PROCESS", "REGION", "STATE", "DETAIL"}}
	for _, process := range fleet.ListAllProcesses() {
		if process.Role != pki.RoleCache {
			rows = append(rows, []string{process.Name, process.Region, process.State.FormatName(), describeServer(&process)})
		}
	}
	writeTable(output, rows)
	writeNodes(output, fleet, listsAllNodes)
}

func writeShards(output io.Writer, shards []status.Shard) {
	rows := [][]string{{}, {"SHARD", "SLOTS", "NODES", "SERVERS", "PROOF AGE"}}
	for _, shard := range shards {
		rows = append(rows, []string{
			fmt.Sprint(shard.Index), shard.FormatSlots(), shard.FormatNodeStates(), status.FormatStateCounts(shard.ServerStates), formatAge(shard.MaxProofAgeSeconds),
		})
	}
	writeTable(output, rows)
}

func writeNodes(output io.Writer, fleet *status.Fleet, listsAllNodes bool) {
	nodes := append(fleet.GetProcesses(pki.RoleCache), fleet.ListLostNodes()...)
	omittedCount := 0
	if !listsAllNodes {
		nodes = slices.DeleteFunc(nodes, func(node status.Process) bool { return node.State == status.StateReady })
		slices.SortStableFunc(nodes, func(a, b status.Process) int {
			return slices.Index(status.StatesBySeverity, b.State) - slices.Index(status.StatesBySeverity, a.State)
		})
		omittedCount = max(len(nodes)-maxUnreadyRows, 0)
	}
	if len(nodes) == 0 {
		return
	}
	rows := [][]string{{}, {"NODE", "REGION", "STATE", "PARTITIONS", "PROOF AGE", "LOG LAG", "LOADED", "ENTRIES", "MEMORY", "DETAIL"}}
	if fleet.IsSharded() {
		rows[1] = slices.Insert(rows[1], 2, "SHARD")
	}
	for _, node := range nodes[:len(nodes)-omittedCount] {
		row := []string{node.Name, node.Region, node.State.FormatName(), "-", "-", "-", "-", "-", "-", node.Reason}
		if c := node.Cache; c != nil {
			row[3] = fmt.Sprint(c.OwnedPartitions)
			copy(row[4:], formatFigures(c.ProofAgeSeconds, c.LogLagRecords, c.WarmFraction, c.WarmRemainingSeconds, c.EntryCount, c.StoreBytes))
		}
		if fleet.IsSharded() {
			row = slices.Insert(row, 2, fmt.Sprint(node.Shard))
		}
		rows = append(rows, row)
	}
	writeTable(output, rows)
	if omittedCount > 0 {
		_, _ = fmt.Fprintf(output, "%d more nodes are not ready; --nodes lists all.\n", omittedCount)
	}
}

func formatFigures(proofAgeSeconds *float64, logLag uint64, warmFraction float64, warmRemainingSeconds *float64, entryCount, storeBytes uint64) []string {
	return []string{formatAge(proofAgeSeconds), formatCount(logLag), formatWarmUp(warmFraction, warmRemainingSeconds), formatCount(entryCount), humanize.IBytes(storeBytes)}
}

func formatWarmUp(fraction float64, remainingSeconds *float64) string {
	text := fmt.Sprintf("%d%%", int(100*fraction))
	if remainingSeconds != nil {
		text += ", " + progress.FormatRemaining(*remainingSeconds)
	}
	return text
}

func describeServer(process *status.Process) string {
	var details []string
	switch {
	case process.Origin != nil:
		details = append(details, describeOrigin(process.Origin))
	case process.Gateway != nil:
		details = append(details, "RESP at "+process.Gateway.RESPAddr)
	case process.Admission != nil && process.Admission.IsStandby:
		details = append(details, "standby")
	case process.Admission != nil:
		details = append(details, fmt.Sprintf("%s permits, %s keys queued", formatCount(process.Admission.Permits), formatCount(process.Admission.QueuedKeys)))
	case process.Log != nil:
		role := "follower"
		if process.Log.IsLeader {
			role = "leader"
		} else if !process.Log.IsVoter {
			role = "learner"
		}
		if process.Log.IsSpare {
			role = "spare, " + role
		}
		details = append(details, fmt.Sprintf("%s, head %s, %s retained", role, formatCount(process.Log.Head), humanize.IBytes(uint64(process.Log.RetainedBytes))))
	}
	if process.Reason != "" {
		details = append(details, process.Reason)
	}
	return strings.Join(details, "; ")
}

func describeOrigin(origin *status.Origin) string {
	switch role := origin.FormatRole(); {
	case origin.IsStandby:
		return fmt.Sprintf("%s, %s records behind", role, formatCount(origin.LagRecords))
	case role != "":
		return fmt.Sprintf("%s in epoch %d, %s", role, origin.Epoch, describeBudget(origin))
	default:
		return describeBudget(origin)
	}
}

// WriteBudgets writes the fleet's budget, if every origin has answered, and then each shard's.
func WriteBudgets(output io.Writer, origins status.Origins) {
	if origins.IsComplete() {
		_, _ = fmt.Fprintln(output, describeBudget(origins.Sum()))
	}
	for index, origin := range origins {
		if origin != nil && len(origins) > 1 {
			_, _ = fmt.Fprintf(output, "shard %d: %s\n", index, describeBudget(origin))
		}
	}
}

// describeBudget returns the budget and its use.
func describeBudget(origin *status.Origin) string {
	text := fmt.Sprintf("budget %s reads/s", formatCount(origin.Budget))
	switch {
	case origin.TargetBudget > origin.Budget:
		text += fmt.Sprintf(" (raising to %s)", formatCount(origin.TargetBudget))
	case origin.TargetBudget < origin.Budget:
		text += fmt.Sprintf(" (lowering to %s)", formatCount(origin.TargetBudget))
	case origin.ConfiguredBudget != origin.Budget:
		text += fmt.Sprintf(" (configured: %s)", formatCount(origin.ConfiguredBudget))
	}
	return text + fmt.Sprintf(", %s used in the last second (%d%%), %s rejected",
		formatCount(origin.ReadsLastSecond), 100*origin.ReadsLastSecond/int64(max(origin.Budget, 1)), formatCount(origin.RejectedTotal))
}

func formatCount[Count int | int64 | uint64](count Count) string { return humanize.Comma(int64(count)) }

func formatAge(seconds *float64) string {
	if seconds == nil {
		return "none"
	}
	return time.Duration(*seconds * float64(time.Second)).Round(time.Millisecond).String()
}
