package gateway

import "errors"

// phase is a stage in the life of a gateway.
type phase uint8

const (
	// phaseStarting lasts until the client port opens. A gateway then needs every shard.
	phaseStarting phase = iota
	// phaseServing needs only one shard, because a dead shard is dead for all gateways.
	phaseServing
	phaseStopping
)

var (
	errStarting = errors.New(reasonStarting)
	errStopping = errors.New(reasonStopped)
	errNoNode   = errors.New("no cache node is ready and accepts the gateway's token")
	// errFleetOutage affects every gateway alike.
	errFleetOutage = errors.New("the cache nodes answer, but none is ready; their status gives the cause")
)

// CheckInRotation is CheckReady for load balancers. In an outage of the whole fleet, as when its
// database is down, a gateway stays in rotation for marked-stale replies and retry-afters.
func (g *Gateway) CheckInRotation() error {
	err := g.CheckReady()
	if errors.Is(err, errFleetOutage) {
		return nil
	}
	return err
}

// checkServing returns the fraction of the shards that the gateway can serve, or else
// why it takes no clients. It runs in a turn of both env and the router.
func (g *Gateway) checkServing() (servedShare float64, err error) {
	servedCount := 0
	for index, s := range g.shards {
		switch {
		case !s.hasHead():
			err = errStarting
		case g.options.Router.IsReady(index):
			servedCount++
		case g.phase == phaseServing && g.options.Router.ReachesMostNodes(index):
			err = errFleetOutage
		default:
			err = errNoNode
		}
	}
	switch {
	case g.phase == phaseStopping:
		return 0, errStopping
	case servedCount == 0 || g.phase == phaseStarting && err != nil:
		return 0, err
	default:
		return float64(servedCount) / float64(len(g.shards)), nil
	}
}

func (g *Gateway) endStartup() {
	if g.phase != phaseStarting {
		return
	}
	g.phase = phaseServing
	if g.options.OpenClientPort != nil {
		g.options.OpenClientPort()
	}
}
