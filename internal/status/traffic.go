package status

import (
	"time"

	"example.com/lodestar/internal/security/pki"
)

// Reads counts client key reads by outcome. Local, Peer and Origin are the
// sources of fresh answers.
type Reads struct {
	Local   uint64 `json:"local"`
	Peer    uint64 `json:"peer"`
	Origin  uint64 `json:"origin"`
	Stale   uint64 `json:"stale"`
	Refused uint64 `json:"refused"`
}

// CountFresh returns the number of fresh answers.
func (r Reads) CountFresh() uint64 { return r.Local + r.Peer + r.Origin }

// CountAll returns the number of reads.
func (r Reads) CountAll() uint64 { return r.CountFresh() + r.Stale + r.Refused }

// Add returns the sum of r and other.
func (r Reads) Add(other Reads) Reads {
	return Reads{r.Local + other.Local, r.Peer + other.Peer, r.Origin + other.Origin, r.Stale + other.Stale, r.Refused + other.Refused}
}

// Subtract returns the reads since earlier, which the same run of a node reported.
func (r Reads) Subtract(earlier Reads) Reads {
	return Reads{r.Local - earlier.Local, r.Peer - earlier.Peer, r.Origin - earlier.Origin, r.Stale - earlier.Stale, r.Refused - earlier.Refused}
}

// Writes counts client writes by outcome.
type Writes struct {
	Acknowledged uint64 `json:"acknowledged"`
	Refused      uint64 `json:"refused"`
	Unknown      uint64 `json:"unknown"`
	// Invalid counts the ERR replies. They are the errors of a client or of the set-up, so they are in no share.
	Invalid uint64 `json:"invalid,omitempty"`
}

// CountAll returns the number of valid writes.
func (w Writes) CountAll() uint64 { return w.Acknowledged + w.Refused + w.Unknown }

// Outcomes is what clients got.
type Outcomes struct {
	Reads  Reads
	Writes Writes
}

func (o Outcomes) isBelowTarget() bool {
	return IsBelowTarget(o.Reads.CountFresh(), o.Reads.CountAll()) || IsBelowTarget(o.Writes.Acknowledged, o.Writes.CountAll())
}

func (o Outcomes) add(other Outcomes) Outcomes {
	a, b := o.Writes, other.Writes
	return Outcomes{o.Reads.Add(other.Reads), Writes{a.Acknowledged + b.Acknowledged, a.Refused + b.Refused, a.Unknown + b.Unknown, a.Invalid + b.Invalid}}
}

func (o Outcomes) subtract(earlier Outcomes) Outcomes {
	a, b := o.Writes, earlier.Writes
	return Outcomes{o.Reads.Subtract(earlier.Reads), Writes{a.Acknowledged - b.Acknowledged, a.Refused - b.Refused, a.Unknown - b.Unknown, a.Invalid - b.Invalid}}
}

// getCounters returns the totals of a process that serves clients.
func (p *Process) getCounters() (_ Outcomes, refusals map[string]uint64, servesClients bool) {
	switch {
	case p.Cache != nil:
		return Outcomes{p.Cache.Reads, p.Cache.Writes}, p.Cache.RefusalsByCode, true
	case p.Gateway != nil:
		return Outcomes{p.Gateway.Reads, p.Gateway.Writes}, nil, true
	default:
		return Outcomes{}, nil, false
	}
}

// Traffic is the outcomes of an interval. Cache nodes also count what gateways forward to them, so the two are never added.
type Traffic struct {
	Duration time.Duration
	// Nodes is the sum of Regions, and Gateways that of GatewayRegions.
	Nodes, Gateways               Outcomes
	Regions, GatewayRegions       map[string]Outcomes
	NodeFamilies, GatewayFamilies map[string]Reads
	// Refusals counts the cache nodes' refusals by the name of their code.
	Refusals map[string]uint64
}

// CountTraffic returns the traffic between consecutive statuses of a fleet. For each
// pair it omits a process that either lacks, unless the process has started in between.
func CountTraffic(fleets ...*Fleet) *Traffic {
	t := &Traffic{Regions: map[string]Outcomes{}, GatewayRegions: map[string]Outcomes{}, Refusals: map[string]uint64{}}
	t.NodeFamilies, t.GatewayFamilies = map[string]Reads{}, map[string]Reads{}
	for index := 1; index < len(fleets); index++ {
		t.addInterval(fleets[index-1], fleets[index])
	}
	return t
}

func (t *Traffic) addInterval(previous, current *Fleet) {
	type identity struct {
		role  pki.Role
		name  string
		shard int
	}
	earlierProcesses := map[identity]Process{}
	for _, process := range previous.Processes {
		earlierProcesses[identity{process.Role, process.Name, process.Shard}] = process
	}
	elapsed := max(time.Duration(current.CollectedUnixMS-previous.CollectedUnixMS)*time.Millisecond, 0)
	t.Duration += elapsed
	for _, process := range current.Processes {
		switch earlier := earlierProcesses[identity{process.Role, process.Name, process.Shard}]; {
		case earlier.StartedUnixMS == process.StartedUnixMS:
			t.addProcess(&earlier, &process)
		case earlier.StartedUnixMS != 0 || process.UptimeSeconds <= elapsed.Seconds():
			t.addProcess(&Process{}, &process)
		}
	}
}

func (t *Traffic) addProcess(earlier, current *Process) {
	outcomes, refusals, servesClients := current.getCounters()
	if !servesClients {
		return
	}
	earlierOutcomes, earlierRefusals, _ := earlier.getCounters()
	outcomes = outcomes.subtract(earlierOutcomes)
	for code, count := range refusals {
		t.Refusals[code] += count - earlierRefusals[code]
	}
	families := t.NodeFamilies
	if current.Gateway != nil {
		families = t.GatewayFamilies
	}
	for name, reads := range current.Families {
		families[name] = families[name].Add(reads.Subtract(earlier.Families[name]))
	}
	if current.Gateway != nil {
		t.Gateways = t.Gateways.add(outcomes)
		t.GatewayRegions[current.Region] = t.GatewayRegions[current.Region].add(outcomes)
		return
	}
	t.Nodes = t.Nodes.add(outcomes)
	t.Regions[current.Region] = t.Regions[current.Region].add(outcomes)
}
