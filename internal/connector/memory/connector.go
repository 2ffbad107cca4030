package memory

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/existence"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/origin/cdc"
	"example.com/lodestar/internal/origin/rowstore"
	"example.com/lodestar/internal/task"
)

// StoreKind is that of the origin's data directory.
const StoreKind = "memory"

var (
	errOutage    = errors.New("the database refuses connections")
	errSuspended = errors.New("a gap of the family may be pending")
)

// Create creates the origin's data directory.
func Create(fs vfs.FS, directory string) error {
	return rowstore.Create(fs, directory, rowstore.Description{Kind: StoreKind}, 0)
}

// Options configure a Connector.
type Options struct {
	Scheduler task.Scheduler
	// ReadClock reads the clock of a write's deadline.
	ReadClock func() clock.Instant
	// GetLatency, if set, returns the one-way delay of the next message to or from the database. Calls may overlap.
	GetLatency func() time.Duration
	// MaxStreamedBytes, unless 0, is the size above which the stream omits a value.
	MaxStreamedBytes int
}

// Connector implements cdc.Connector for one run of an origin.
type Connector struct {
	Options
	database *Database
	// names is sorted.
	names    []string
	families map[string]*family
	// latest is the snapshot that families were last checked against.
	latest *snapshot
}

// family is what the connector has seen of one table.
type family struct {
	tableState
	// isFollowed is set if revision is that of the current or next generation.
	isFollowed bool
}

// NewConnector returns a connector that maps each table and list of database.
func NewConnector(database *Database, options Options) *Connector {
	names := slices.AppendSeq(slices.Collect(maps.Keys(database.tables)), maps.Keys(database.lists))
	slices.Sort(names)
	return &Connector{Options: options, database: database, names: names, families: map[string]*family{}}
}

// state is saved with the rows. No release stores it, so it has no format version.
type state struct {
	cdc.State
	families map[string]*family
}

// Code implements wire.Coder.
func (s *state) Code(c *wire.Codec) {
	s.CodeFields(c, true, func(c *wire.Codec, name string) { wire.Int(c, &s.families[name].revision) })
}

// EncodeState implements cdc.Connector.
func (c *Connector) EncodeState(saved *cdc.State) []byte {
	return wire.Append(nil, &state{*saved, c.families})
}

// DecodeState implements cdc.Connector.
func (c *Connector) DecodeState(encoded []byte) (cdc.State, error) {
	for _, name := range c.names {
		c.families[name] = new(family)
	}
	if encoded == nil {
		return cdc.State{}, nil
	}
	decoded := state{families: c.families}
	err := wire.Decode(encoded, &decoded)
	for _, saved := range decoded.Families {
		c.families[saved.Name].isFollowed = saved.IsReadable
	}
	return decoded.State, err
}

// DescribeFamilies implements cdc.Connector.
func (c *Connector) DescribeFamilies() (descriptions []cdc.FamilyDescription) {
	for _, name := range c.names {
		description := cdc.FamilyDescription{Name: name, Mapping: mapping{name, c.database.lists[name].MaxRowCount}, IsSuspended: c.families[name].suspensionCount > 0}
		if description.IsSuspended {
			description.Failure = fmt.Errorf("family %q: %w", name, errSuspended)
		}
		descriptions = append(descriptions, description)
	}
	return descriptions
}

// EstimateRows implements cdc.Connector.
func (c *Connector) EstimateRows(family *cdc.Family) uint64 {
	c.database.mutex.Lock()
	defer c.database.mutex.Unlock()
	return uint64(len(c.database.tables[c.database.getTableName(family.Name)].rows))
}

// ListStandbysWithoutSlot implements cdc.Connector.
func (*Connector) ListStandbysWithoutSlot() []string { return nil }

// OpenSession implements cdc.Connector.
func (c *Connector) OpenSession(ctx context.Context, options cdc.SessionOptions) (cdc.Session, error) {
	s, err := c.connect(ctx)
	if err != nil {
		return nil, err
	}
	if _, err = s.Activate(options); err == nil {
		err = s.Fence()
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// PrepareSession implements cdc.Connector. A stream costs nothing to open, so it prepares only the connection.
func (c *Connector) PrepareSession(ctx context.Context, options cdc.PrepareOptions) (cdc.PreparedSession, error) {
	if _, err := options.LoadCursor(); err != nil {
		return nil, err
	}
	return c.connect(ctx)
}

func (c *Connector) connect(ctx context.Context) (*session, error) {
	if err := c.awaitMessage(ctx); err != nil {
		return nil, err
	}
	d := c.database
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.outageCount > 0 {
		return nil, errOutage
	}
	s := &session{Connector: c, ctx: ctx, logChanged: task.NewNotifier()}
	d.sessions = append(d.sessions, s)
	return s, nil
}

func (c *Connector) awaitMessage(ctx context.Context) error {
	if c.GetLatency == nil {
		return context.Cause(ctx)
	}
	return task.Sleep(ctx, c.Scheduler, c.GetLatency())
}

// checkTables reports the gaps that seen shows. It is later than the previous one.
func (c *Connector) checkTables(history *cdc.History, seen *snapshot) error {
	var gaps []cdc.Gap
	hasChanged := false
	c.latest = seen
	for _, name := range c.names {
		f, current := c.families[name], seen.tables[c.database.getTableName(name)]
		if !f.isFollowed || f.revision != current.revision {
			gaps = append(gaps, cdc.Gap{Family: name, Cause: "the family is new or was truncated"})
			f.isFollowed = true
		}
		hasChanged, f.tableState = hasChanged || f.tableState != current, current
	}
	if len(gaps) > 0 {
		return history.ReportGaps(gaps)
	}
	if hasChanged {
		history.PublishFamilies()
	}
	return nil
}

// mapping implements cdc.Mapping. A row's one key column is the whole key.
type mapping struct {
	name        string
	maxListRows int
}

func (m mapping) GetListLimits() cdc.ListLimits { return cdc.ListLimits{MaxRowCount: m.maxListRows} }

func (m mapping) GetTableName() string { return m.name }

func (mapping) ParseKey(key []byte) ([]string, error) { return []string{string(key)}, nil }

func (mapping) MayRepeatValues() bool { return true }

func (mapping) HasSameTarget(cdc.Mapping) bool { return true }

func (mapping) GetKeyPattern() (existence.KeyPattern, bool) { return existence.KeyPattern{}, false }
