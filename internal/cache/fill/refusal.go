package fill

import "example.com/lodestar/internal/frontend"

// GetRefusalCode returns the code of a reason.
func GetRefusalCode(reason string) frontend.RefusalCode {
	switch reason {
	case ReasonOverloaded:
		return frontend.RefusalOverloaded
	case frontend.ReasonOverBudget:
		return frontend.RefusalOverBudget
	case ReasonNoHead:
		return frontend.RefusalNoHead
	case ReasonNoOrigin:
		return frontend.RefusalNoOrigin
	case ReasonNoAdmission:
		return frontend.RefusalNoAdmission
	case ReasonNameExpired, ReasonNameInUse:
		return frontend.RefusalNoLease
	case ReasonStarting:
		return frontend.RefusalStarting
	case ReasonTimeout:
		return frontend.RefusalTimeout
	case ReasonWrongShard:
		return frontend.RefusalWrongShard
	case ReasonFamilyLagging:
		return frontend.RefusalFamilyLagging
	case ReasonLogReplaced:
		return frontend.RefusalLogReplaced
	default:
		return frontend.RefusalOther
	}
}

// The reasons of refusals.
const (
	ReasonStarting      = "the node is starting"
	ReasonOverloaded    = "too many requests are pending on the node"
	ReasonTimeout       = "no fresh value was available within the request timeout"
	ReasonSlowOrigin    = "too many reads are waiting for the origin"
	ReasonNoHead        = frontend.ReasonNoHead
	ReasonNoAdmission   = "no admission server is reachable"
	ReasonNoOrigin      = frontend.ReasonNoOrigin
	ReasonNameExpired   = "the node has not reached the log for too long to answer under its name"
	ReasonNameInUse     = frontend.ReasonNameInUse
	ReasonWrongShard    = frontend.ReasonWrongShard
	ReasonLogReplaced   = "the log was replaced"
	ReasonFamilyLagging = "a large transaction on the key's table is still being applied, or a schema change is unfinished"
	ReasonNoSuchVersion = frontend.ReasonNoSuchVersion
)
