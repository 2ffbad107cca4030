package frontend

import "time"

// ReasonNoOrigin is the Reason of a write that a node refused because it cannot
// reach the origin. A node of another region may reach it.
const ReasonNoOrigin = "the origin is unreachable"

// ReasonNoHead is the Reason of a read that a node, or the owner that it asked,
// refused because it gets no head from the log. A node of another region may get one.
const ReasonNoHead = "freshness cannot be proved because the log, or a database that it follows, is unreachable or behind"

// ReasonNameInUse is the Reason of a request to a node whose name has moved from another
// address. A ready node gives it for the families with a max_stale. Any other node may answer.
const ReasonNameInUse = "a process that had this node's name at another address may still answer under it"

// ReasonOverBudget is the Reason of a read that needs the origin while more reads
// do than its budget allows. All regions share that budget.
const ReasonOverBudget = "origin read budget is exhausted"

// ReasonOriginRefused starts the Reason of a read that reached the origin and failed there.
const ReasonOriginRefused = "origin refused the read"

// ReasonWrongShard is the Reason of a request to a cache node for a key outside its shard.
const ReasonWrongShard = "the key belongs to another shard: send it to a gateway, or to a node of that shard"

// ReasonNoSuchVersion is the Reason of a read whose MinVersion does not exist.
const ReasonNoSuchVersion = "MINVERSION is above the key's current version"

// MaxMeanRetryAfter bounds the retry-after of ReasonOverBudget, before jitter.
const MaxMeanRetryAfter = 8 * time.Second

// ReasonNoConditions is the Reason of a conditional write whose next hop is of an earlier release.
const ReasonNoConditions = "a process on the way to the origin has no conditional writes; they work once the whole fleet is upgraded"
