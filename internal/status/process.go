// Package status describes running processes to operators. Every role serves a
// Process at Path, and Collect joins them into a Fleet.
package status

import (
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"example.com/lodestar/internal/security/pki"
)

// FormatVersion is the version of the JSON forms in this package.
const FormatVersion = 1

// State summarizes the health of a process.
type State string

// The states.
const (
	// StateReady means that the process does its whole job.
	StateReady State = "ready"
	// StateWarming means that a cache node serves, and forwards the keys that it still lacks.
	StateWarming State = "warming"
	// StateDraining means that the process is handing its work over before it exits.
	StateDraining State = "draining"
	// StateNotReady means that the process runs, and Reason says why it cannot serve.
	StateNotReady State = "not_ready"
	// StateUnreachable means that the process gave no status, and Reason says why.
	StateUnreachable State = "unreachable"
)

// Member identifies a process.
type Member struct {
	Name     string   `json:"name"`
	Role     pki.Role `json:"role"`
	Region   string   `json:"region"`
	HTTPAddr string   `json:"http_addr"`
	// Shard is the index of the process's shard. A gateway has none.
	Shard int `json:"shard,omitempty"`
}

// Process is the status of one process. Unless it is unreachable, exactly the
// section of its role is set. Fields that end in Total count from its start.
type Process struct {
	FormatVersion int `json:"format_version"`
	Member
	// Identity is NAME@HOST:RPC_PORT#INSTANCE, as in the replies of a cache node or gateway. Other roles have none.
	Identity string `json:"identity,omitempty"`
	State    State  `json:"state"`
	Reason   string `json:"reason,omitempty"`
	// StartedUnixMS changes when the process restarts.
	StartedUnixMS int64        `json:"started_unix_ms,omitempty"`
	UptimeSeconds float64      `json:"uptime_seconds,omitempty"`
	Authorities   *Authorities `json:"authorities,omitempty"`

	Cache     *Cache     `json:"cache,omitempty"`
	Gateway   *Gateway   `json:"gateway,omitempty"`
	Log       *Log       `json:"log,omitempty"`
	Admission *Admission `json:"admission,omitempty"`
	Origin    *Origin    `json:"origin,omitempty"`

	// Families counts the reads of a cache node or gateway by family. Frequent outcomes are estimates.
	Families map[string]Reads `json:"family_reads_total,omitempty"`
	// HotKeys is set by a cache node or gateway that is asked for it. It sets HidesHotKeys instead for a credential without read access.
	HotKeys      []HotKey `json:"hot_keys,omitempty"`
	HidesHotKeys bool     `json:"hides_hot_keys,omitempty"`

	// AssignedPartitions is the number that the latest map gives a cache node, reachable or not. Collect sets it.
	AssignedPartitions int `json:"assigned_partitions,omitempty"`
	// Placement is set by a cache node or a log replica that is asked for it.
	Placement *Placement `json:"placement,omitempty"`
}

// Authorities names certificate authorities.
type Authorities struct {
	Trusted []string `json:"trusted"`
	// InUse have signed the process's certificates, or those with which it opened a connection that is still open.
	InUse []string `json:"in_use"`
}

// NewProcess returns a status whose state follows from a readiness check.
func NewProcess(role pki.Role, readinessError error, isDraining bool) Process {
	process := Process{FormatVersion: FormatVersion, Member: Member{Role: role}, State: StateReady}
	if isDraining {
		process.State = StateDraining
	} else if readinessError != nil {
		// A database driver repeats a line for each attempt at a host.
		lines := slices.Compact(strings.Split(readinessError.Error(), "\n"))
		process.State, process.Reason = StateNotReady, strings.Join(lines, "\n")
	}
	return process
}

// Placement lists the cache nodes of a placement map.
type Placement struct {
	Epoch uint64   `json:"epoch"`
	Nodes []Member `json:"nodes"`
	// OwnedPartitions counts by node name.
	OwnedPartitions map[string]int `json:"owned_partitions"`
	// Lost lists the nodes that left the map by failing, until they return or an operator removes them.
	Lost []Member `json:"lost,omitempty"`
	// Holders lists the current and former RPC addresses of each name.
	Holders []NameHolder `json:"holders,omitempty"`
	// Gateways lists those that a log replica has heard from within the failure grace.
	Gateways []Member `json:"gateways,omitempty"`
	// LostGateways lists those that have been silent for longer without announcing a stop, until they return or an operator removes them.
	LostGateways []Member `json:"lost_gateways,omitempty"`
}

// Cache is the status of a cache node.
type Cache struct {
	RESPAddr string `json:"resp_addr"`
	// ProofAgeSeconds is the age of the oldest proof of a followed partition, or
	// nil if one has no proof.
	ProofAgeSeconds *float64 `json:"proof_age_seconds"`
	// LogLagRecords is the distance from the applied index to the latest head.
	LogLagRecords uint64 `json:"log_lag_records"`
	// LogHead is the highest index that the node knows its log to have committed.
	LogHead uint64 `json:"log_head,omitempty"`
	// OwnedPartitions is part of FollowedPartitions, which adds those that the node is taking over.
	OwnedPartitions    int `json:"owned_partitions"`
	FollowedPartitions int `json:"followed_partitions"`
	// WarmFraction is the part of the followed partitions' data that has been loaded, from 0 to 1.
	WarmFraction float64 `json:"warm_fraction"`
	// WarmRemainingSeconds is nil while the node is warm or makes no progress.
	WarmRemainingSeconds *float64 `json:"warm_remaining_seconds,omitempty"`
	EntryCount           uint64   `json:"entry_count"`
	StoreBytes           uint64   `json:"store_bytes"`
	Reads                Reads    `json:"reads_total"`
	Writes               Writes   `json:"writes_total"`
	// RefusalsByCode counts refused client reads and writes by the name of the refusal's code.
	RefusalsByCode map[string]uint64 `json:"refusals_total,omitempty"`
}

// Gateway is the status of a gateway. It counts the outcomes that its own clients got.
type Gateway struct {
	RESPAddr string `json:"resp_addr"`
	Reads    Reads  `json:"reads_total"`
	Writes   Writes `json:"writes_total"`
}

// Log is the status of a log replica.
type Log struct {
	ReplicaIndex  int       `json:"replica_index"`
	IsLeader      bool      `json:"is_leader"`
	IsVoter       bool      `json:"is_voter"`
	IsSpare       bool      `json:"is_spare,omitempty"`
	Term          uint64    `json:"term"`
	Head          uint64    `json:"head"`
	TrimPoint     uint64    `json:"trim_point"`
	RetainedBytes int64     `json:"retained_bytes"`
	Subscriptions int       `json:"subscriptions"`
	Peers         []LogPeer `json:"peers"`
	// ContestedNames lists, at the leader, the live cache nodes for whose name a second process waits.
	ContestedNames []string `json:"contested_names,omitempty"`
}

// LogPeer is one replica's view of another.
type LogPeer struct {
	ReplicaIndex int    `json:"replica_index"`
	RPCAddr      string `json:"rpc_addr"`
	IsResponsive bool   `json:"is_responsive"`
	// IsOutsideQuorum marks a replica that does not vote: the spare, one in whose place the spare does, or one that is rejoining.
	IsOutsideQuorum bool `json:"is_outside_quorum,omitempty"`
}

// Admission is the status of an admission server.
type Admission struct {
	// IsStandby is set while the servers of another region, nearer to the active origin replica, hold the permits.
	IsStandby bool `json:"is_standby,omitempty"`
	// Permits counts those whose first window has passed.
	Permits          int    `json:"permits"`
	QueuedKeys       int    `json:"queued_keys"`
	ReadsInFlight    int    `json:"reads_in_flight"`
	OriginReadsTotal uint64 `json:"origin_reads_total"`
	RefusalsTotal    uint64 `json:"refusals_total"`
}

// Origin is the status of the origin.
type Origin struct {
	// Budget is the limit in force, in key reads per second. TargetBudget differs
	// while a change is pending. ConfiguredBudget is the one that it may override.
	Budget           int    `json:"budget"`
	TargetBudget     int    `json:"target_budget"`
	ConfiguredBudget int    `json:"configured_budget"`
	ReadsLastSecond  int64  `json:"reads_last_second"`
	ReadsTotal       int64  `json:"reads_total"`
	RejectedTotal    int64  `json:"rejected_total"`
	CommittedIndex   uint64 `json:"committed_index"`
	SequencedIndex   uint64 `json:"sequenced_index"`
	// Epoch is the one that the log has committed for this process, or 0.
	Epoch uint64 `json:"epoch,omitempty"`
	// IsStandby is set on a replica that is not the active one. LagRecords is its distance from the log's head.
	IsStandby  bool   `json:"is_standby,omitempty"`
	LagRecords uint64 `json:"lag_records,omitempty"`
	// IsCopying is set while a standby copies the rows of the active replica.
	IsCopying bool `json:"is_copying,omitempty"`
	// LogEpoch is the log's last epoch that the process knows of, and ActiveAddress the RPC address of its holder.
	LogEpoch      uint64 `json:"log_epoch,omitempty"`
	ActiveAddress string `json:"active_address,omitempty"`
	// PreferredReplica is the one to which the origin returns. It is empty without standbys.
	PreferredReplica string `json:"preferred_replica,omitempty"`
	// HasPendingEdit is set on a replica that has read other mappings, unpromotable_standbys or failover than those in force.
	HasPendingEdit bool `json:"has_pending_edit,omitempty"`
	// BudgetRevision is the highest that the origin has seen. It is nil in a release that accepts no BudgetRequest.Revision.
	BudgetRevision *uint64 `json:"budget_revision,omitempty"`
	// IsBudgetAwaitingLog is set until the log can expose a copy of the origin's directory from before the last change, and any database holds that change.
	IsBudgetAwaitingLog bool `json:"is_budget_awaiting_log,omitempty"`
	// KeyCount estimates the keys that have a value. It is 0 if that is unknown.
	KeyCount uint64 `json:"key_count,omitempty"`
	// StandbysWithoutSlot lists the database's promotable standbys whose promotion would discard the caches.
	StandbysWithoutSlot []string `json:"standbys_without_slot,omitempty"`
	// StandbyWarnings describes the database's standbys that are unlisted, or withdrawn although they stream.
	StandbyWarnings []string `json:"standby_warnings,omitempty"`
	// Export is nil unless one is in progress.
	Export *Export `json:"export,omitempty"`
}

// IsBudgetNearlyExhausted reports whether the last second used 90% of the budget.
func (o *Origin) IsBudgetNearlyExhausted() bool { return o.ReadsLastSecond*10 >= int64(o.Budget)*9 }

// Export is the progress of an export.
type Export struct {
	DonePartitions int `json:"done_partitions"`
	Partitions     int `json:"partitions"`
	// RowCount is the number of permits that the export has used.
	RowCount int64 `json:"row_count,omitempty"`
	// IsBudgetLimited means that the export waits for permits.
	IsBudgetLimited bool `json:"is_budget_limited,omitempty"`
}

// ReadMetric returns the value of a counter or a gauge.
func ReadMetric(metric prometheus.Metric) float64 {
	var sample dto.Metric
	_ = metric.Write(&sample) // counters and gauges never fail
	return sample.GetCounter().GetValue() + sample.GetGauge().GetValue()
}
