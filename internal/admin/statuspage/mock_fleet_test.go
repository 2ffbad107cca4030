package statuspage

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"time"

	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

// mockFleet is a fleet whose time advances by hand. As an http.RoundTripper it
// answers status requests without a network.
type mockFleet struct {
	now       time.Time
	processes []status.Process
	lostNodes []status.Member

	mutex         sync.Mutex // guards requestCounts
	requestCounts map[string]int
}

func newMockFleet(nodeCount int, regions ...string) *mockFleet {
	m := &mockFleet{now: time.Unix(1_800_000_000, 0), requestCounts: map[string]int{}}
	addProcess := func(role pki.Role, name, region string) *status.Process {
		process := status.NewProcess(role, nil, false)
		process.Name, process.Region, process.HTTPAddr = name, region, fmt.Sprintf("host-%d.invalid:7401", len(m.processes))
		process.StartedUnixMS, process.UptimeSeconds = 1, 3600
		m.processes = append(m.processes, process)
		return &m.processes[len(m.processes)-1]
	}
	addProcess(pki.RoleOrigin, "origin", regions[0]).Origin = &status.Origin{Budget: 40_000, KeyCount: uint64(nodeCount / len(regions) * mockEntryCount)}
	for index := range 2 {
		addProcess(pki.RoleAdmission, fmt.Sprintf("admission-%d", index), regions[0]).Admission = &status.Admission{Permits: 20_000}
	}
	for index, region := range regions {
		addProcess(pki.RoleLog, fmt.Sprintf("log-%d", index), region).Log = &status.Log{IsLeader: index == 0}
	}
	for index := range nodeCount {
		region := regions[index%len(regions)]
		addProcess(pki.RoleCache, fmt.Sprintf("%s-%d", region, index/len(regions)), region).Cache = newMockCache()
	}
	return m
}

const mockEntryCount = 1000

func newMockCache() *status.Cache {
	return &status.Cache{ProofAgeSeconds: new(0.12), FollowedPartitions: 30, OwnedPartitions: 30, WarmFraction: 1, EntryCount: mockEntryCount}
}

// changeProcesses applies change to the processes of role in region, or in every region if that is empty.
func (m *mockFleet) changeProcesses(role pki.Role, region string, change func(*status.Process)) {
	for index := range m.processes {
		if process := &m.processes[index]; process.Role == role && (region == "" || process.Region == region) {
			change(process)
		}
	}
}

func stopProcess(process *status.Process) {
	*process = status.Process{Member: process.Member, State: status.StateUnreachable, Reason: "connection refused"}
}

func (m *mockFleet) startEmptyNode(node *status.Process) {
	node.FormatVersion, node.State, node.Reason, node.StartedUnixMS, node.UptimeSeconds = status.FormatVersion, status.StateWarming, "", m.now.UnixMilli(), 0
	node.Cache = newMockCache()
	node.Cache.WarmFraction = 0
}

// advanceSecond lets every running node answer 15,000 reads, its warm fraction of them locally, and returns the status.
func (m *mockFleet) advanceSecond() *status.Fleet {
	m.now = m.now.Add(time.Second)
	processes := slices.Clone(m.processes)
	for index, process := range processes {
		if c := process.Cache; c != nil {
			m.processes[index].UptimeSeconds++
			localCount := uint64(15_000 * c.WarmFraction)
			c.Reads = c.Reads.Add(status.Reads{Local: localCount, Peer: 15_000 - localCount})
			c.Writes.Acknowledged += 200
			processes[index].Cache = new(*c)
			processes[index].Families = map[string]status.Reads{
				"price": process.Families["price"].Add(status.Reads{Local: 900, Origin: 80, Refused: 20}), "stock": process.Families["stock"].Add(status.Reads{Local: 100}), "idle": {},
			}
			m.processes[index].Families = processes[index].Families
		}
	}
	return status.NewFleet(m.now, processes)
}

func (m *mockFleet) newClient() *status.Client {
	client := &status.Client{HTTP: &http.Client{Transport: m}, Timeout: time.Minute}
	for _, process := range m.processes {
		if process.Role != pki.RoleCache {
			client.Seeds = append(client.Seeds, process.Member)
		}
	}
	return client
}

func (m *mockFleet) RoundTrip(request *http.Request) (*http.Response, error) {
	process := m.processes[slices.IndexFunc(m.processes, func(p status.Process) bool { return p.HTTPAddr == request.URL.Host })]
	m.mutex.Lock()
	m.requestCounts[process.Name]++
	m.mutex.Unlock()
	if process.State == status.StateUnreachable {
		return nil, errors.New(process.Reason)
	}
	if process.Role == pki.RoleLog {
		process.Placement = &status.Placement{Epoch: 1, Lost: m.lostNodes, OwnedPartitions: map[string]int{}}
		m.changeProcesses(pki.RoleCache, "", func(node *status.Process) {
			if node.Shard != process.Shard {
				return
			}
			process.Placement.Nodes = append(process.Placement.Nodes, node.Member)
			process.Placement.OwnedPartitions[node.Name] = 30
		})
	}
	recorder := httptest.NewRecorder()
	status.WriteJSON(recorder, process)
	return recorder.Result(), nil
}
