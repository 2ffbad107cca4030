package loadgen

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/lodestar/internal/verify/history"
)

// maxMissCauses bounds the causes between two calls of TakeMisses. Further ones lose their reason.
const maxMissCauses = 1024

// missCause groups the reads that were not fresh, and the writes that were not acknowledged.
type missCause struct {
	region  history.RegionID
	client  history.ClientKind
	class   history.Class
	kind    history.Kind
	outcome history.Outcome
	node    history.NodeID
	reason  string
}

type missTally struct {
	count                    int
	maxLatency, maxSendDelay time.Duration
}

type missLog struct {
	mutex   sync.Mutex
	tallies map[missCause]missTally
}

// addCall takes the mutex once for each run of operations with one cause, which is usually the whole page.
func (l *missLog) addCall(c *call) {
	var cause missCause
	var tally missTally
	for _, o := range c.operations {
		if !isMiss(o) {
			continue
		}
		next := missCause{o.Region, o.Client, o.Class, o.Kind, o.Outcome, o.Node, ""}
		if !o.HasVersion() {
			next.reason = c.reason
		}
		if next != cause {
			l.addTally(cause, tally)
			cause, tally = next, missTally{}
		}
		tally = tally.add(missTally{1, o.Latency(), o.Sent - o.Scheduled})
	}
	l.addTally(cause, tally)
}

func (t missTally) add(other missTally) missTally {
	return missTally{t.count + other.count, max(t.maxLatency, other.maxLatency), max(t.maxSendDelay, other.maxSendDelay)}
}

func (l *missLog) addTally(cause missCause, tally missTally) {
	if tally.count == 0 {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.tallies == nil {
		l.tallies = map[missCause]missTally{}
	}
	if len(l.tallies) >= maxMissCauses {
		cause.reason = ""
	}
	l.tallies[cause] = l.tallies[cause].add(tally)
}

func isMiss(o history.Operation) bool {
	return o.Outcome != history.OutcomeOK || !o.Kind.IsWrite() && o.Latency() > history.FreshLatency
}

// TakeMisses describes the operations that have missed since its last call, one
// line for each cause, the most frequent first. It requires Options.ExplainsMisses.
func (g *Generator) TakeMisses() (lines []string) {
	g.misses.mutex.Lock()
	tallies := g.misses.tallies
	g.misses.tallies = nil
	g.misses.mutex.Unlock()
	for _, cause := range slices.SortedFunc(maps.Keys(tallies), func(a, b missCause) int { return tallies[b].count - tallies[a].count }) {
		tally, outcome, nodeName := tallies[cause], cause.outcome.String(), "no node"
		if cause.outcome == history.OutcomeOK {
			outcome = "late"
		}
		if cause.node != history.NoNode {
			nodeName = g.getNode(cause.node).Name
		}
		lines = append(lines, strings.TrimSpace(fmt.Sprintf("%d %s: %v %v, %v client in %s, %s; at most %v, of which %v before the last send. %s",
			tally.count, outcome, cause.class, cause.kind, cause.client, g.history.Regions()[cause.region], nodeName,
			tally.maxLatency.Round(time.Millisecond), tally.maxSendDelay.Round(time.Millisecond), cause.reason)))
	}
	return lines
}
