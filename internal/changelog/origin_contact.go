package changelog

// Timers, in ticks of tickInterval. The origin polls every replica each 100 ms.
// Their order keeps an origin that stops or starts from moving the leadership:
// no peer is steady by the time the leader has lost it, and the leader has heard
// it by the time a peer is steady.
const (
	originSilenceTicks = 16
	originLostTicks    = 40
	originSteadyTicks  = 60
)

// originContact tracks whether the origin reaches this replica. The origin
// publishes only to the leader, so writes stop while it cannot reach that one.
type originContact struct {
	silentTicks int
	// steadyTicks counts the ticks since the last silence.
	steadyTicks int
}

func (o *originContact) handleTick() {
	o.steadyTicks++
	o.silentTicks++
	if o.silentTicks > originSilenceTicks {
		o.steadyTicks = 0
	}
}

func (o *originContact) isSteady() bool { return o.steadyTicks >= originSteadyTicks }

func (o *originContact) isLost() bool { return o.silentTicks >= originLostTicks }
