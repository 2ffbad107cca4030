package provision

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

// member is a process that the config file lists, and its reply to one request for its State.
type member struct {
	process config.Process
	state   State
	// err is nil if the process has replied.
	err error
}

// shardProbe holds the members of one shard. It is no snapshot: each was read at its own time.
type shardProbe struct {
	fleet   *config.Fleet
	members []*member
}

// probeShards reads the log replicas last, so that their states include every plan that an origin's state shows as committed.
func probeShards(ctx context.Context, client *status.Client, shards []*config.Fleet) (probes []*shardProbe) {
	var others, replicas []*member
	for _, shard := range shards {
		probe := &shardProbe{fleet: shard}
		for _, process := range shard.ListServers() {
			probe.members = append(probe.members, &member{process: process})
		}
		probes = append(probes, probe)
		others = slices.Concat(others, probe.listMembers(pki.RoleOrigin), probe.listMembers(pki.RoleAdmission))
		replicas = append(replicas, probe.listMembers(pki.RoleLog)...)
	}
	for _, members := range [][]*member{others, replicas} {
		var group sync.WaitGroup
		for _, m := range members {
			group.Go(func() { m.state, m.err = fetchState(ctx, client, m.process) })
		}
		group.Wait()
	}
	return probes
}

func fetchState(ctx context.Context, client *status.Client, process config.Process) (state State, err error) {
	err = client.Call(ctx, http.MethodGet, process.HTTPAddr, Path, nil, &state)
	if reply, isReply := errors.AsType[*status.ReplyError](err); isReply && reply.StatusCode == http.StatusNotFound {
		state.Name, err = "a cache node, a gateway or a process of an earlier release", nil
	}
	if err != nil {
		return State{}, fmt.Errorf("%s: %w", process.Name, err)
	}
	if state.Name != process.Name {
		client.HTTP.CloseIdleConnections() // The next request resolves the name again.
		return State{}, fmt.Errorf("%s: its address %s belongs to %s", process.Name, process.HTTPAddr, state.Name)
	}
	return state, nil
}

// listMembers returns the members of role, in the config file's order.
func (s *shardProbe) listMembers(role pki.Role) []*member {
	return slices.DeleteFunc(slices.Clone(s.members), func(m *member) bool { return m.process.Role != role })
}

// listFirstMembers omits the log's spare, which joins from an empty directory.
func (s *shardProbe) listFirstMembers() []*member {
	return s.listMembers(pki.RoleLog)[:len(s.fleet.Log.Replicas)]
}

// findMember returns the first of members that matches, or nil.
func findMember(members []*member, matches func(*State) bool) *member {
	if index := slices.IndexFunc(members, func(m *member) bool { return matches(&m.state) }); index >= 0 {
		return members[index]
	}
	return nil
}

// findPreparedOrigin returns the origin replica that has a plan, or nil.
func (s *shardProbe) findPreparedOrigin() *member {
	return findMember(s.listMembers(pki.RoleOrigin), func(state *State) bool { return state.Plan != nil })
}

// findLogHolder returns a log replica that has a log, or nil.
func (s *shardProbe) findLogHolder() *member {
	return findMember(s.members, func(state *State) bool { return state.HasLog })
}

// listCommittedMembers returns the log replicas whose plan the origin has committed.
func (s *shardProbe) listCommittedMembers() []*member {
	return slices.DeleteFunc(s.listFirstMembers(), func(m *member) bool {
		return m.state.Plan == nil || findMember(s.members, func(other *State) bool { return other.LogID == m.state.Plan.LogID && other.Plan == nil }) == nil
	})
}

// checkLogComplete returns nil if no replica of an existing log can be waiting for its commit.
func (s *shardProbe) checkLogComplete() error {
	if findMember(s.members, func(state *State) bool { return state.IsReady }) != nil {
		return nil // The others join through the leader.
	}
	return checkReplies(s.listFirstMembers())
}

// checkReplies returns the error of the first member without a reply.
func checkReplies(members []*member) error {
	for _, m := range members {
		if m.err != nil {
			return m.err
		}
	}
	return nil
}

// findEarlierLog describes what shows that the shard has had a log, or returns "".
func (s *shardProbe) findEarlierLog() string {
	prepared := s.findPreparedOrigin()
	for _, m := range s.members {
		switch name, state := m.process.Name, &m.state; {
		case m == prepared:
		case state.HasLog:
			return name + " has a log"
		case state.LogID != 0:
			return fmt.Sprintf("%s is bound to log %016x", name, uint64(state.LogID))
		case state.Plan != nil && prepared == nil:
			return fmt.Sprintf("%s has the plan of log %016x, which no origin replica has", name, uint64(state.Plan.LogID))
		case state.HasSeenLog && m.process.Role == pki.RoleLog:
			return "a cache node that has used a log is connected to " + name
		case state.HasSeenLog:
			return name + " has served an origin"
		}
	}
	return ""
}
