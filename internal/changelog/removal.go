package changelog

import (
	"errors"

	"example.com/lodestar/internal/status"
)

// RemoveNodes applies removal to the next map, which a change of leader can lose.
func (r *Replica) RemoveNodes(removal *status.Removal) error {
	if r.gateways.removeMembers(removal.GatewayNames); len(removal.Names) == 0 {
		return nil
	}
	if !r.isServingLeader() {
		return errors.New("this replica is not the log's leader")
	}
	return r.leadership.controller.RemoveNodes(removal.Names)
}
