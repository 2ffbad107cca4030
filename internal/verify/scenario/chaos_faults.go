package scenario

import (
	"slices"
	"time"

	"example.com/lodestar/internal/security/pki"
)

// chaosFaults plan one fault each, if it is possible at that time. Repeating a kind raises its probability.
var chaosFaults = []func(c *chaosPlanner, at time.Duration, role pki.Role){
	(*chaosPlanner).planRestart, (*chaosPlanner).planRestart, (*chaosPlanner).planRestart,
	(*chaosPlanner).planPause, (*chaosPlanner).planPause,
	(*chaosPlanner).planCut, (*chaosPlanner).planMembershipChange,
}

// drawEnd returns the end of a fault that starts at start. The durations lie on
// both sides of the election, request, heartbeat, proof and connection timeouts.
func (c *chaosPlanner) drawEnd(start time.Duration) time.Duration {
	limit := choose(c.random, 100*time.Millisecond, 500*time.Millisecond, 1500*time.Millisecond, 3*time.Second, 3*time.Second, 12*time.Second)
	return min(start+limit/4+time.Duration(c.random.Int64N(int64(limit*3/4))), c.round.length)
}

// drawTargets returns one process of role, or those of its role, of its region or of both.
func (c *chaosPlanner) drawTargets(at time.Duration, role pki.Role) []*plannedProcess {
	candidates := c.selectProcesses(hasNoFaultAt(at), hasRole(role))
	if len(candidates) == 0 {
		return nil
	}
	target := choose(c.random, candidates...)
	switch c.random.IntN(12) {
	case 0:
		return candidates
	case 1:
		return c.selectProcesses(hasNoFaultAt(at), isInRegion(target.Region))
	case 2, 3:
		return c.selectProcesses(hasNoFaultAt(at), isInRegion(target.Region), hasRole(role))
	default:
		return []*plannedProcess{target}
	}
}

func (c *chaosPlanner) planRestart(at time.Duration, role pki.Role) {
	targets := c.drawTargets(at, role)
	if len(targets) > 0 {
		c.addStep(at, choose(c.random, "kill", "kill", "stop"), targets...)
	}
	diskAction := c.drawDiskAction()
	for _, p := range targets {
		c.planStart(c.drawEnd(at), p, diskAction)
	}
}

func (c *chaosPlanner) planPause(at time.Duration, role pki.Role) {
	for _, p := range c.drawTargets(at, role) {
		c.pauseProcess(at, p)
	}
}

func (c *chaosPlanner) pauseProcess(at time.Duration, p *plannedProcess) {
	c.addStep(at, "pause", p)
	end := c.drawEnd(at)
	if c.random.IntN(8) == 0 {
		c.killProcess(end, p)
		return
	}
	c.addStep(end, "resume", p)
	c.endFault(end, p)
}

func (c *chaosPlanner) killProcess(at time.Duration, p *plannedProcess) {
	c.addStep(at, "kill", p)
	c.planStart(c.drawEnd(at), p, c.drawDiskAction())
}

func (c *chaosPlanner) drawDiskAction() string {
	return choose(c.random, "", "copy_disk", "wipe", "wipe", "restore_disk", "restore_disk", "install_export")
}

// planStart starts a stopped process, after diskAction if the promises cover that.
func (c *chaosPlanner) planStart(at time.Duration, p *plannedProcess, diskAction string) {
	mayLoseDisk := p.Role == pki.RoleCache || p == c.round.damagedReplica || p == c.round.damagedOrigin
	hasState := p.Role == pki.RoleCache || p.Role == pki.RoleLog || p.Role == pki.RoleOrigin && c.round.damagedOrigin != nil
	switch {
	case hasState && (diskAction == "copy_disk" || diskAction == "restore_disk" && !p.hasDiskCopy):
		p.hasDiskCopy = true
		c.addStep(at, "copy_disk", p)
	case mayLoseDisk && (diskAction == "wipe" || diskAction == "restore_disk"):
		c.addStep(at, diskAction, p)
	case p.Role == pki.RoleCache && diskAction == "install_export" && c.hasExport:
		c.addStep(at, "wipe", p)
		c.addStep(at, diskAction, p)
	}
	c.addStep(at, "start", p)
	c.endFault(at, p)
}

// endFault sometimes plans another fault, which interrupts the process's recovery.
func (c *chaosPlanner) endFault(at time.Duration, p *plannedProcess) {
	p.faultEnd = at
	next := at + time.Duration(c.random.Int64N(int64(500*time.Millisecond)))
	if next < c.round.length && c.random.IntN(5) == 0 {
		choose(c.random, c.killProcess, c.pauseProcess)(next, p)
	}
}

// planOriginChange starts a round of a fleet with origin replicas. A promotion also moves the preferred replica, and so the later faults' target.
func (c *chaosPlanner) planOriginChange() {
	origins := c.selectProcesses(hasRole(pki.RoleOrigin))
	c.round.damagedOrigin = choose(c.random, origins...)
	if c.random.IntN(2) == 0 {
		c.addStep(0, "promote", choose(c.random, origins...))
	}
}

// planRegionOutage silences every process of a region, and then resumes or restarts each.
func (c *chaosPlanner) planRegionOutage(at time.Duration, _ pki.Role) {
	if c.random.IntN(3) != 0 {
		return
	}
	end, isRestart := c.drawEnd(at), c.random.IntN(2) == 0
	for _, p := range c.selectProcesses(hasNoFaultAt(at), isInRegion(choose(c.random, c.regions...))) {
		c.addStep(at, "pause", p)
		if isRestart {
			c.addStep(end, "kill", p)
			c.planStart(end, p, "wipe")
		} else {
			c.addStep(end, "resume", p)
			c.endFault(end, p)
		}
	}
}

// planCut separates a region from one other region or from all, in one direction or in both.
func (c *chaosPlanner) planCut(at time.Duration, _ pki.Role) {
	order := c.random.Perm(len(c.regions))
	var outbound, inbound []routeText
	for _, index := range order[1:choose(c.random, 2, len(order))] {
		outbound = append(outbound, routeText{c.regions[order[0]], c.regions[index]})
		inbound = append(inbound, routeText{c.regions[index], c.regions[order[0]]})
	}
	routes := choose(c.random, outbound, inbound, slices.Concat(outbound, inbound))
	c.round.cuts = append(c.round.cuts, plannedCut{from: at, to: c.drawEnd(at), routes: routes})
}

// planMembershipChange makes a spare node join, or a member leave. A region keeps at least one member of each shard.
func (c *chaosPlanner) planMembershipChange(at time.Duration, _ pki.Role) {
	p := choose(c.random, slices.DeleteFunc(slices.Clone(c.processes), func(p *plannedProcess) bool { return p.Role != pki.RoleCache })...)
	switch {
	case p.faultEnd > at || slices.Contains(c.round.leavingNodes, p):
	case p.isSpare:
		p.isSpare = false
		c.planStart(at, p, c.drawDiskAction())
	case c.random.IntN(2) == 0:
		end := c.drawEnd(at)
		c.addStep(at, "begin_leave", p)
		c.addStep(end, "abort_leave", p)
		c.planStart(c.drawEnd(end), p, c.drawDiskAction())
	case len(c.selectProcesses(hasRole(p.Role), isInRegion(p.Region), isInShard(p.Shard))) > 1:
		p.isSpare, c.round.leavingNodes = true, append(c.round.leavingNodes, p)
		c.addStep(at, "begin_leave", p)
	}
}
