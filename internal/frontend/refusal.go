package frontend

// RefusalCode is the cause of a refusal. Programs act on it, and never on
// Result.Reason. The values cross the wire, so they do not change.
type RefusalCode uint8

// The causes.
const (
	// RefusalOther is any cause without a code of its own.
	RefusalOther RefusalCode = iota
	// RefusalOverloaded means that the process has no capacity for the request.
	RefusalOverloaded
	// RefusalOverBudget means that more reads need the origin than its budget allows.
	RefusalOverBudget
	// RefusalNoHead means that freshness cannot be proved without a head from the log.
	RefusalNoHead
	// RefusalNoOrigin means that the origin is unreachable or shutting down.
	RefusalNoOrigin
	// RefusalNoAdmission means that no admission server is reachable.
	RefusalNoAdmission
	// RefusalNoLease means that the node may not answer under its name.
	RefusalNoLease
	// RefusalStarting means that the process has not yet read a head.
	RefusalStarting
	// RefusalTimeout means that no fresh value was available by the deadline.
	RefusalTimeout
	// RefusalNoRoute means that no node is reachable.
	RefusalNoRoute
	// RefusalInvalidKey means that the origin rejected the key. It travels only between processes: a client gets StatusInvalid.
	RefusalInvalidKey
	// RefusalWrongShard means that the key belongs to another shard. No retry at this process can succeed.
	RefusalWrongShard
	// RefusalNotResident means that a warming node does not yet hold the key. It travels only to a router, which asks elsewhere.
	RefusalNotResident
	// RefusalFamilyLagging means that the origin is still applying a large transaction to the key's family.
	RefusalFamilyLagging
	// RefusalLogReplaced means that the request's floor, or its pending fill, is of another log than the process follows.
	RefusalLogReplaced
)

var refusalNames = [...]string{"other", "overloaded", "over_budget", "no_head", "no_origin", "no_admission", "no_lease", "starting", "timeout", "no_route", "invalid_key", "wrong_shard", "not_resident", "family_lagging", "log_replaced"}

func (c RefusalCode) String() string {
	if int(c) >= len(refusalNames) {
		return refusalNames[RefusalOther]
	}
	return refusalNames[c]
}
