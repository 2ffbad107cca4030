package pgmodel

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/lodestar/internal/security/pki"
)

// nestedWarmTimeout bounds a scan that another step's fault may hold up.
const nestedWarmTimeout = 8 * time.Second

var warmActions = []action{
	newOperatorAction("warm-empty-fleet", 2, warmEmptyFleet),
	newOperatorAction("warm", 7, warmDuringNested, "change", "change", "change-many-rows", "commit-asynchronously", "truncate", "swap-columns", "change-mapping",
		"restart-origin", "wipe-cache", "pause-cache", "stall-connections", "fail-over", "restore"),
}

func (r *stepRun) wipeAllNodes() error {
	nodes := r.fleet.listProcesses(pki.RoleCache)
	return errors.Join(r.wipeProcesses(nodes...), r.fleet.startProcesses(nodes...))
}

// drawWarmCommand returns the arguments of a scan, and the keys of the target's unchanging rows that it covers.
func (r *stepRun) drawWarmCommand() (arguments, keys []string) {
	arguments = append([]string{"warm"}, pickOne(r.random, nil, []string{"--rows-per-second=100"}, []string{"--rows-per-second=300"})...)
	if r.random.IntN(2) == 0 {
		return arguments, r.target.listKeys(firstQuietRow, rowCount)
	}
	index := r.random.IntN(len(r.target.families))
	return append(arguments, r.target.families[index].name), r.target.keys[index][firstQuietRow:]
}

// warmEmptyFleet requires that no read of a scanned value needs the origin afterwards.
func warmEmptyFleet(r *stepRun) error {
	if !r.isTopLevel() {
		return warmDuringNested(r)
	}
	arguments, keys := r.drawWarmCommand()
	if err := errors.Join(r.wipeAllNodes(), r.fleet.runCommand(r.ctx, arguments...)); err != nil {
		return err
	}
	r.target.readMutex.Lock()
	defer r.target.readMutex.Unlock()
	for _, server := range r.client.servers {
		reads, _ := r.client.fetchReads(r.ctx, server, keys, false) // A refusal is allowed.
		for _, current := range reads {
			if current.value != valueAbsent && current.source == sourceOrigin {
				return fmt.Errorf("not warm after %q: %v", arguments, &current)
			}
		}
		r.options.Statistics.addCheckCount("keys read after a scan", len(reads))
	}
	return nil
}

// warmDuringNested changes rows while a scan fills empty nodes, and then reads the rows that only the scan has installed.
func warmDuringNested(r *stepRun) error {
	arguments, _ := r.drawWarmCommand()
	if err := r.wipeAllNodes(); err != nil {
		return err
	}
	awaitScan := r.startCommand(nestedWarmTimeout, func(ctx context.Context) error { return r.fleet.runCommand(ctx, arguments...) })
	for range 10 {
		r.runSQL("UPDATE {name} SET a = '{token}', b = '{token}' WHERE owner = {token} % 7; {change}; SELECT pg_sleep(0.05)")
	}
	if err := r.runSteps(r.step.nested); err != nil {
		return err
	}
	r.recordOutcome("warm", awaitScan())
	r.target.revealedCount.Store(rowCount)
	return nil
}
