package provision

import (
	"fmt"
	"strings"
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/security/pki"
)

// origin-1 was unreachable when create-log continued from origin, and has returned with its store.
func TestStoreOfAnEarlierLogIsNotSelectedForItsHigherEpoch(t *testing.T) {
	shard := &shardProbe{fleet: new(config.Fleet), members: []*member{
		{process: config.Process{Name: "origin", Role: pki.RoleOrigin}, state: State{LogID: 8, IsComplete: true, Epoch: 2}},
		{process: config.Process{Name: "origin-1", Role: pki.RoleOrigin}, state: State{LogID: 7, IsComplete: true, Epoch: 5}},
	}}
	for _, acceptsStandby := range []bool{false, true} {
		if source, err := selectSource(shard, acceptsStandby); !strings.Contains(fmt.Sprint(err), "stores of different logs") {
			t.Errorf("selectSource(acceptsStandby=%v) = %+v, %v, expected a refusal", acceptsStandby, source, err)
		}
	}
}
