package status

import (
	"net"
	"strings"
)

// The paths of a PostgreSQL origin's promotable standbys. Each replies with a list of Standby.
const (
	StandbysPath        = "/v1/standbys"
	WithdrawStandbyPath = "/v1/standbys/withdraw"
	RestoreStandbyPath  = "/v1/standbys/restore"
)

// StandbyRequest selects a standby by the Name of a Standby.
type StandbyRequest struct {
	Target string `json:"target"`
}

// StandbyState says whether markers wait for a Standby.
type StandbyState string

// Markers wait for a standby in the first four states.
const (
	StandbyPromotable   StandbyState = "promotable"
	StandbyJoining      StandbyState = "catching up"
	StandbyUnidentified StandbyState = "unidentified"
	StandbyUnlisted     StandbyState = "not in url"
	StandbyWithdrawn    StandbyState = "withdrawn"
	StandbyPrimary      StandbyState = "current or former primary"
)

// Standby describes a host of a PostgreSQL origin's url, or a connection or slot on the primary for which none accounts.
type Standby struct {
	// Name is HOST:PORT for a host, and otherwise NAME@ID.
	Name  string       `json:"name"`
	State StandbyState `json:"state"`
	// Problem is empty unless markers wait for it in vain.
	Problem string `json:"problem,omitempty"`
}

// MatchesStandby reports whether target is the Name of a Standby, or that of a host without its port.
func MatchesStandby(target, name string) bool {
	host, _, _ := net.SplitHostPort(name) // A Unix socket has no shorter form.
	return name == target || host != "" && strings.EqualFold(host, target)
}
