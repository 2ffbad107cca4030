package status

import (
	"errors"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

// The paths of the operator's requests. All take and return JSON.
const (
	// ExplainPath takes an ExplainRequest by POST. A cache node returns a KeyView,
	// and an admission server a Step.
	ExplainPath = "/v1/explain"
	// DrainPath starts a cache node's handover on POST, and cancels it on DELETE.
	DrainPath = "/v1/drain"
	// BudgetPath takes a BudgetRequest by PUT, at the origin.
	BudgetPath = "/v1/budget"
	// LogReplicasPath makes a process read log.replicas from its config file again,
	// on POST. It returns the RPC addresses in use.
	LogReplicasPath = "/v1/log-replicas"
)

// ErrBudgetUnconfirmed answers a BudgetRequest while the origin's database is read-only. The budget is then in a file that earlier releases ignore.
var ErrBudgetUnconfirmed = errors.New("the budget is saved, but a rollback would undo it until the origin has reached the log; repeat the request to confirm it")

// BudgetRequest sets the fleet's budget, in key reads per second. An origin takes its shard's part.
type BudgetRequest struct {
	Budget int `json:"budget"`
	// Revision orders the request among the changes of the budget, however late it arrives. With 0, its arrival does.
	Revision uint64 `json:"revision,omitempty"`
}

// ExplainRequest asks what a plain read of Key would do now.
type ExplainRequest struct {
	Key []byte `json:"key"`
	// Region is that of the reading node. Only an admission server uses it.
	Region string `json:"region,omitempty"`
	// IsForwarded selects a read that another node has forwarded.
	IsForwarded bool `json:"is_forwarded,omitempty"`
	// Lookups holds each owner's KeyView.Lookup by name. An omitted owner misses.
	Lookups map[string]Lookup `json:"lookups,omitempty"`
	// Declined holds the RPC addresses of the admission servers that would decline.
	Declined []string `json:"declined,omitempty"`
}

// Check returns an error if the key is past the size limit.
func (r *ExplainRequest) Check() error { return keyspace.CheckKeySize(len(r.Key)) }

// Lookup is a node's answer to the owner in another region.
type Lookup string

// Lookups names each answer.
var Lookups = map[wire.FetchStatus]Lookup{
	wire.FetchHit: "hit", wire.FetchMiss: "miss", wire.FetchWarmMiss: "warm_miss", wire.FetchBusy: "busy", wire.FetchRestoring: "restoring",
	wire.FetchRefillMiss: "refill_miss",
}

// KeyView is what one cache node knows about a key. It never holds the value.
type KeyView struct {
	Slot      int `json:"slot"`
	Partition int `json:"partition"`
	// Owners and Successors name nodes, by region, in this node's map.
	Owners     map[string]string `json:"owners"`
	Successors map[string]string `json:"successors,omitempty"`
	// PartitionState is unfollowed, restoring, warming or warm.
	PartitionState  string   `json:"partition_state"`
	ProofAgeSeconds *float64 `json:"proof_age_seconds"`
	// Entry is nil unless the store or the existence filter knows the key.
	Entry  *Entry `json:"entry"`
	Lookup Lookup `json:"lookup"`
	// Steps lists what the read would do on this node, in order.
	Steps []Step `json:"steps"`
	// AllowsStale reports whether Entry could answer marked-stale instead of a refusal.
	AllowsStale bool `json:"allows_stale"`
}

// Entry describes one version of a key.
type Entry struct {
	Version    uint64 `json:"version"`
	Exists     bool   `json:"exists"`
	ValueBytes int    `json:"value_bytes"`
}

// Action is the kind of a Step.
type Action string

// The actions. A read ends with ActionServe, ActionReadOrigin, ActionWait or ActionRefuse.
const (
	ActionServe        Action = "serve"
	ActionForward      Action = "forward"
	ActionLookUp       Action = "look_up"
	ActionAskAdmission Action = "ask_admission"
	ActionDecline      Action = "decline"
	ActionReadOrigin   Action = "read_origin"
	ActionWait         Action = "wait"
	ActionRefuse       Action = "refuse"
	// ActionUnknown stands for a process that did not answer.
	ActionUnknown Action = "unknown"
)

// Step is one decision of a read.
type Step struct {
	// Process names who decides. The caller of ExplainPath sets it.
	Process string `json:"process,omitempty"`
	Action  Action `json:"action"`
	// Target is a cache node's name, or an admission server's RPC address.
	Target string `json:"target,omitempty"`
	Reason string `json:"reason"`
}
