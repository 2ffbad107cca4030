package sim

import (
	"fmt"
	"time"

	"example.com/lodestar/internal/verify/stall"
)

// stallFaultKinds are enabled by config.HasStalls.
var stallFaultKinds = []faultKind{{"host stalls", 1, []role{roleCache, roleGateway}, (*faultInjector).injectHostStalls}}

// injectHostStalls pauses the target's process again and again, for the rest of the fault phase.
func (i *faultInjector) injectHostStalls(f fault) string {
	if f.target.isStalling {
		return ""
	}
	f.target.isStalling = true
	i.scheduleStall(f.target, 0)
	return fmt.Sprint(f.target, ", until the faults end")
}

func (i *faultInjector) scheduleStall(m *machine, delay time.Duration) {
	running, stalled := stall.DrawCycle(i.random, stall.DefaultShare)
	i.world.Schedule(delay+running, func() {
		if m.isStalling = i.isInjectingFaults(); m.isStalling {
			i.pauseProcess(fault{target: m, duration: i.limitToFaultPhase(stalled)})
			i.scheduleStall(m, stalled)
		}
	})
}
