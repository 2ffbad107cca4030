package changelog

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Replica 1 has lost its record of the copy's incarnation, and believes no relayed claim until it holds the log again.
// At each stage of its recovery, it is left alone with the former process of replica 2.
func TestFormerProcessFormsNoQuorumWithAReplicaThatLostItsDisk(t *testing.T) {
	for name, createLostDisk := range map[string]func() *vfs.MemFS{
		"empty disk":          vfs.NewCrashableMem,
		"disk of another log": func() *vfs.MemFS { return createDisk(t, testLogID+1, 1, 3) },
	} {
		t.Run(name, func(t *testing.T) {
			for delay, hasRecovered := time.Duration(0), false; !hasRecovered; delay += roundTrip / 2 {
				c := startCluster(t, nil)
				former := c.moveNameOfHungReplica(2, c.copyDisk(2))
				c.startAll()
				c.waitUntilReady()
				c.restartReplica(1, createLostDisk())
				c.Run(delay)
				hasRecovered = c.areAllReady()
				if err := isolateWithFormerReplica(c, former); err != nil {
					t.Fatalf("%v after the restart: %v", delay, err)
				}
			}
		})
	}
}
