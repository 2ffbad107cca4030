package status

// The paths of a PostgreSQL origin's promotable standbys. Each replies with a list of Standby.
const (
	StandbysPath        = "/v1/standbys"
	WithdrawStandbyPath = "/v1/standbys/withdraw"
	RestoreStandbyPath  = "/v1/standbys/restore"
)

// StandbyRequest names a standby by its slot, its application_name or its host in url.
type StandbyRequest struct {
	Target string `json:"target"`
}

// Standby describes the PostgreSQL standbys that have one name on the primary.
type Standby struct {
	// Name is empty for a host of url that the origin has never identified.
	Name  string   `json:"name"`
	Hosts []string `json:"hosts,omitempty"`
	// Count is 0 if the name is withdrawn.
	Count int `json:"count"`
	// Problem is empty unless markers wait for it in vain.
	Problem string `json:"problem,omitempty"`
}
