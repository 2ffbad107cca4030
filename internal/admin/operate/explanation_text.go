package operate

import (
	"fmt"
	"io"

	"example.com/lodestar/internal/status"
)

var actionVerbs = map[status.Action]string{
	status.ActionServe: "serves it", status.ActionForward: "forwards to", status.ActionLookUp: "asks", status.ActionAskAdmission: "asks",
	status.ActionDecline: "declines", status.ActionReadOrigin: "reads the origin", status.ActionWait: "waits, up to the request timeout",
	status.ActionRefuse: "refuses", status.ActionUnknown: "is unreachable",
}

// WriteExplanation writes the owners and the steps of each read.
func WriteExplanation(output io.Writer, explanation *Explanation) {
	location := fmt.Sprintf("slot %d, partition %d", explanation.Slot, explanation.Partition)
	if explanation.Shard != nil {
		location += fmt.Sprintf(", shard %d", *explanation.Shard)
	}
	_, _ = fmt.Fprintf(output, "%q is in %s.\n", explanation.Key, location)
	rows := [][]string{{}, {"REGION", "OWNER", "PARTITION", "PROOF AGE", "VERSION", "ENTRY"}}
	for _, owner := range explanation.Owners {
		row := []string{owner.Region, owner.Name, "unreachable", "-", "-", owner.Error}
		if owner.IsSuccessor {
			row[1] += " (successor)"
		}
		if view := owner.View; view != nil {
			row[2], row[3], row[5] = view.PartitionState, formatAge(view.ProofAgeSeconds), "not resident"
			if view.Entry != nil {
				row[4], row[5] = fmt.Sprint(view.Entry.Version), "absent"
			}
			if view.Entry != nil && view.Entry.Exists {
				row[5] = formatCount(view.Entry.ValueBytes) + " bytes"
			}
		}
		rows = append(rows, row)
	}
	writeTable(output, rows)
	for _, read := range explanation.Reads {
		rows = [][]string{{}, {fmt.Sprintf("A read at %s:", read.Node)}}
		for _, step := range read.Steps {
			text := "  " + step.Process + " " + actionVerbs[step.Action]
			if step.Target != "" {
				text += " " + step.Target
			}
			rows = append(rows, []string{text + ": " + step.Reason + "."})
		}
		if last := read.Steps[len(read.Steps)-1].Action; read.AllowsStale && (last == status.ActionRefuse || last == status.ActionWait) {
			rows = append(rows, []string{"  A client that accepts marked-stale replies gets the resident version instead of a refusal."})
		}
		writeTable(output, rows)
	}
}
