package statuspage

import (
	"strings"
	"testing"

	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

func newShardedMockFleet() *mockFleet {
	fleet := newMockFleet(1, "r0")
	for _, process := range newMockFleet(1, "r0").processes {
		process.Name, process.HTTPAddr, process.Shard = process.Name+"-s1", "s1-"+process.HTTPAddr, 1
		fleet.processes = append(fleet.processes, process)
	}
	return fleet
}

func TestShardStaysListedWhileItsLogIsDown(t *testing.T) {
	fleet := newShardedMockFleet()
	previous := collectFleet(t.Context(), fleet.newClient(), nil)
	fleet.changeProcesses(pki.RoleLog, "", func(replica *status.Process) {
		if replica.Shard == 1 {
			stopProcess(replica)
		}
	})
	s := newServer(collectFleet(t.Context(), fleet.newClient(), previous))
	for _, test := range []struct{ path, expected string }{
		{"/", "<td>8192-16383</td><td>1 ready</td>"},
		{"/", "budget 80,000"},
		{"/v1/targets", `{"instance":"r0-0-s1","region":"r0","role":"cache","shard":"1"}`},
	} {
		if body := fetchPath(s, test.path).Body.String(); !strings.Contains(body, test.expected) {
			t.Errorf("%s lacks %q:\n%s", test.path, test.expected, body)
		}
	}
}
