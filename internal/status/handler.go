package status

import (
	"encoding/json"
	"net/http"
	"time"

	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/placement"
	"example.com/lodestar/internal/security/pki"
)

// Path is where every role serves its Process. The query placement=true adds the
// list of cache nodes, and hot_keys=true the hottest keys.
const Path = "/v1/status"

// Reporter is the state machine of a role.
type Reporter interface {
	// GetStatus runs in a turn. It leaves the name, region, address and times empty.
	GetStatus(needsPlacement bool) Process
}

// NewHandler returns the handler of Path for a process that starts now. complete adds, outside the turns, what reporter does not know.
func NewHandler(self Member, env rpc.Env, reporter Reporter, complete func(*Process, *http.Request)) http.Handler {
	startedAt := time.Now()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var process Process
		needsPlacement := request.URL.Query().Get("placement") == "true"
		env.Do(func() { process = reporter.GetStatus(needsPlacement) })
		if process.Role == "" {
			http.Error(writer, "process is stopping", http.StatusServiceUnavailable)
			return
		}
		process.Name, process.Region, process.Shard, process.HTTPAddr = self.Name, self.Region, self.Shard, request.Host
		process.StartedUnixMS, process.UptimeSeconds = startedAt.UnixMilli(), time.Since(startedAt).Seconds()
		complete(&process, request)
		WriteJSON(writer, process)
	})
}

// WriteJSON sends body as the reply.
func WriteJSON(writer http.ResponseWriter, body any) {
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(body) // fails only if the client is gone
}

// NewPlacement lists the nodes of current, which may be nil.
func NewPlacement(current *placement.Map) *Placement {
	if current == nil {
		return nil
	}
	listed := &Placement{Epoch: current.Epoch, OwnedPartitions: map[string]int{}}
	for _, region := range current.Regions {
		for _, owner := range region.Owners {
			if owner != placement.NoNode {
				listed.OwnedPartitions[current.Nodes[owner].Name]++
			}
		}
	}
	for _, node := range current.Nodes {
		member := Member{Name: node.Name, Role: pki.RoleCache, Region: node.Region, HTTPAddr: node.HTTPAddr, Shard: current.Shard.GetIndex()}
		listed.Holders = append(listed.Holders, NameHolder{Name: node.Name, RPCAddr: node.RPCAddr, IsAlive: node.IsAlive})
		if node.IsAlive || listed.OwnedPartitions[node.Name] > 0 {
			listed.Nodes = append(listed.Nodes, member)
		} else {
			listed.Lost = append(listed.Lost, member)
		}
	}
	for _, holder := range current.FormerHolders {
		if holder.Name != "" {
			listed.Holders = append(listed.Holders, NameHolder{Name: holder.Name, RPCAddr: holder.RPCAddr, IsFormer: true})
		}
	}
	return listed
}
