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

// NewConnector returns a connector that maps each table of database.
func NewConnector(database *Database, options Options) *Connector {
	c := &Connector{Options: options, database: database, names: slices.Sorted(maps.Keys(database.tables)), families: map[string]*family{}}
	for _, name := range c.names {
		c.families[name] = new(family)
	}
	return c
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
		description := cdc.FamilyDescription{Name: name, Mapping: mapping{name}, IsSuspended: c.families[name].suspensionCount > 0}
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
	return uint64(len(c.database.tables[family.Name].rows))
}

// OpenSession implements cdc.Connector. The database runs statements only for its latest session.
func (c *Connector) OpenSession(ctx context.Context, options cdc.SessionOptions) (cdc.Session, error) {
	if err := c.awaitMessage(ctx); err != nil {
		return nil, err
	}
	d := c.database
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.outageCount > 0 {
		return nil, errOutage
	}
	d.endSession()
	d.session = &session{Connector: c, ctx: ctx, history: options.History, logChanged: task.NewNotifier(), firstSequence: d.lastSequence + 1}
	return d.session, nil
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
		f, current := c.families[name], seen.tables[name]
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
type mapping struct{ name string }

func (m mapping) GetTableName() string { return m.name }

func (mapping) ParseKey(key []byte) ([]string, error) { return []string{string(key)}, nil }

func (mapping) MayRepeatValues() bool { return true }

func (mapping) HasSameTarget(cdc.Mapping) bool { return true }

func (mapping) GetKeyPattern() (existence.KeyPattern, bool) { return existence.KeyPattern{}, false }
