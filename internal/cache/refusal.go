package cache

import "example.com/lodestar/internal/frontend"

// getRefusalCode returns the code of a reason.
func getRefusalCode(reason string) frontend.RefusalCode {
	switch reason {
	case reasonOverloaded:
		return frontend.RefusalOverloaded
	case frontend.ReasonOverBudget:
		return frontend.RefusalOverBudget
	case reasonNoHead:
		return frontend.RefusalNoHead
	case reasonNoOrigin, reasonOriginClosing:
		return frontend.RefusalNoOrigin
	case reasonNoAdmission:
		return frontend.RefusalNoAdmission
	case reasonNameExpired, reasonNameInUse:
		return frontend.RefusalNoLease
	case reasonStarting:
		return frontend.RefusalStarting
	case reasonTimeout:
		return frontend.RefusalTimeout
	default:
		return frontend.RefusalOther
	}
}
