package config

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"example.com/lodestar/internal/keyspace"
)

const (
	defaultSlot = "lodestar"
	// DefaultReadConnections applies if Postgres.ReadConnections is 0.
	DefaultReadConnections = 4
	maxReadConnections     = 64

	// FailoverStandbyAck is the default, and makes every promotable standby acknowledge each marker.
	FailoverStandbyAck = "standby_ack"
	// FailoverFenced states that the platform stops a former primary before its successor takes a write. It saves the standbys' round trip and
	// a login for each marker, and their outages. It is off because nothing can check that statement: see journal/decisions/postgres-standby-acknowledgement.md.
	FailoverFenced = "fenced"
)

// slotPattern is within PostgreSQL's rule for slots, and leaves room for the prefix of application_name.
var slotPattern = regexp.MustCompile(`^[a-z_][a-z0-9_]{0,39}$`)

// ErrInvalidURL reports a PostgreSQL URL without quoting it, because it may hold a password.
var ErrInvalidURL = errors.New("the PostgreSQL URL is malformed, expected postgres://USER@HOST:PORT/DATABASE")

// Postgres is the table origin.postgres of the config file. docs/connectors/postgres.md describes each setting.
type Postgres struct {
	URL                  string          `toml:"url"`
	StandbyURL           string          `toml:"standby_url,omitempty"`
	PasswordFile         string          `toml:"password_file,omitempty"`
	Slot                 string          `toml:"slot,omitempty"`
	ReadConnections      int             `toml:"read_connections,omitempty"`
	Failover             string          `toml:"failover,omitempty"`
	UnpromotableStandbys []string        `toml:"unpromotable_standbys,omitempty"`
	Tables               []PostgresTable `toml:"tables"`
	// PromotableStandbys is a former setting, which CheckSettings refuses with its replacement.
	PromotableStandbys []string `toml:"promotable_standbys,omitempty"`

	// otherShardSlots has the slot of each other shard that has the same URL.
	otherShardSlots []string
	// foreignShards lists the shards that have another URL.
	foreignShards []keyspace.Shard
}

// HasForeignShards reports whether any shard has another database.
func (c *Postgres) HasForeignShards() bool { return len(c.foreignShards) > 0 }

// FindForeignShard returns the shard of key if that has another database.
func (c *Postgres) FindForeignShard(key []byte) (shard keyspace.Shard, isFound bool) {
	for _, foreign := range c.foreignShards {
		if foreign.ContainsKey(key) {
			return foreign, true
		}
	}
	return shard, false
}

// CountShards returns the number of shards whose keys the database holds.
func (c *Postgres) CountShards() int { return 1 + len(c.otherShardSlots) }

// IsSlotOfOtherShard reports whether name is the slot and the publication of another of those shards.
func (c *Postgres) IsSlotOfOtherShard(name string) bool {
	return slices.Contains(c.otherShardSlots, name)
}

// GetSlot returns the name of the replication slot and of the publication.
func (c *Postgres) GetSlot() string { return cmp.Or(c.Slot, defaultSlot) }

// IsFenced reports whether failover is FailoverFenced.
func (c *Postgres) IsFenced() bool { return c.Failover == FailoverFenced }

// CheckSettings reports each invalid setting by its name within the table.
func (c *Postgres) CheckSettings(report func(setting, problem string)) {
	require := func(isValid bool, setting string, value any, expected string) {
		if !isValid {
			report(setting, fmt.Sprintf("is %#v, expected %s", value, expected))
		}
	}
	checkURL("url", c.URL, report)
	if c.StandbyURL != "" {
		checkURL("standby_url", c.StandbyURL, report)
	}
	require(slotPattern.MatchString(c.GetSlot()), "slot", c.Slot, "1 to 40 lower-case letters, digits or underscores, not starting with a digit")
	require(c.Failover == "" || c.Failover == FailoverStandbyAck || c.IsFenced(), "failover", c.Failover, fmt.Sprintf("%q or %q", FailoverStandbyAck, FailoverFenced))
	require(!c.IsFenced() || len(c.UnpromotableStandbys) == 0, "failover", c.Failover, fmt.Sprintf("%q beside unpromotable_standbys", FailoverStandbyAck))
	require(len(c.PromotableStandbys) == 0, "promotable_standbys", c.PromotableStandbys, "none, because a name identifies no server: add the host of each such standby to url instead")
	require(c.ReadConnections >= 0 && c.ReadConnections <= maxReadConnections, "read_connections", c.ReadConnections, fmt.Sprint("1 to ", maxReadConnections))
	if len(c.Tables) == 0 {
		report("tables", "is empty, expected at least one [[origin.postgres.tables]]")
	}
	for index, table := range c.Tables {
		prefix := fmt.Sprintf("tables[%d].", index)
		require(slices.IndexFunc(c.Tables, func(other PostgresTable) bool { return other.GetFamily() == table.GetFamily() }) == index,
			prefix+"keys", table.Keys, "each family once")
		table.checkSettings(func(setting, problem string) { report(prefix+setting, problem) })
	}
}

// checkURL never quotes text, which may hold a password.
func checkURL(setting, text string, report func(setting, problem string)) {
	switch _, password, err := SplitPassword(text); {
	case err != nil:
		report(setting, "is not a URL, expected postgres://USER@HOST:PORT/DATABASE")
	case password != "":
		report(setting, "has a password, expected it in password_file, because every machine has a copy of this file")
	}
}

// postgresURLPattern isolates the hosts. net/url rejects many of libpq's, such as "a:5432,b" and "%2Frun%2Fpostgresql".
var postgresURLPattern = regexp.MustCompile(`^(postgres(?:ql)?://(?:[^/?]*@)?)(` + hostPattern + `(?:,` + hostPattern + `)*)([/?].*)?$`)

const (
	hostPattern      = `(?:\[[^\]]+\]|[^/?:,]*)(?::[0-9]*)?`
	hostsPlaceholder = "[::]"
)

// SplitPassword returns a PostgreSQL URL without its password, and the password.
func SplitPassword(text string) (withoutPassword, password string, err error) {
	parts := postgresURLPattern.FindStringSubmatch(text)
	if parts == nil {
		return "", "", ErrInvalidURL
	}
	parsed, err := url.Parse(parts[1] + hostsPlaceholder + parts[3])
	if err != nil {
		return "", "", ErrInvalidURL
	}
	password, hasPassword := parsed.User.Password()
	if hasPassword {
		parsed.User = url.User(parsed.User.Username())
	}
	if query := parsed.Query(); query.Has("password") {
		password = query.Get("password")
		query.Del("password")
		parsed.RawQuery = strings.ReplaceAll(query.Encode(), "+", "%20")
	}
	if password == "" {
		return text, "", nil
	}
	return strings.Replace(parsed.String(), hostsPlaceholder, parts[2], 1), password, nil
}
