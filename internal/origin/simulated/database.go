// Package simulated is an origin for tests and demonstrations: a versioned store
// of the written keys over a computed base data set.
package simulated

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/dataset"
	"example.com/lodestar/internal/origin/rowstore"
)

const storeKind = "simulated"

// Database implements origin.Backend.
type Database struct {
	*rowstore.Store
	origin.Stateless
	// dataset is decoded from base. A replica that has started empty gets it from the active one.
	dataset      dataset.Dataset
	base         string
	baseKeyCount atomic.Uint64
}

var (
	_ origin.Backend    = (*Database)(nil)
	_ origin.Replicated = (*Database)(nil)
)

// storedDataset is the base of the store's description.
type storedDataset dataset.Dataset

// Code implements wire.Coder.
func (d *storedDataset) Code(c *wire.Codec) {
	wire.Int(c, &d.Items)
	wire.Int(c, &d.PriceBytes)
	wire.Int(c, &d.StockBytes)
	wire.Int(c, &d.CatalogBytes)
	// The default keeps the encoding of version 1.
	if d.HasTextValues || c.HasUnreadBytes() {
		wire.Bool(c, &d.HasTextValues)
	}
}

// Create creates the database of an origin that holds base. It fails if directory
// has one already.
func Create(fs vfs.FS, directory string, base dataset.Dataset) error {
	if err := base.Validate(); err != nil {
		return err
	}
	return rowstore.Create(fs, directory, rowstore.Description{Kind: storeKind, Base: string(wire.Append(nil, (*storedDataset)(&base)))}, 0)
}

// Open opens the database in directory, which must be bound to a log.
func Open(fs vfs.FS, directory string, options rowstore.Options) (*Database, error) {
	store, err := rowstore.Open(fs, directory, storeKind, options)
	if err != nil {
		return nil, err
	}
	d := &Database{Store: store}
	if err := d.loadDataset(); err != nil {
		return nil, errors.Join(fmt.Errorf("%w in %s", err, directory), store.Close())
	}
	return d, nil
}

func (d *Database) loadDataset() error {
	if d.base == d.Base {
		return nil
	}
	if err := wire.Decode([]byte(d.Base), (*storedDataset)(&d.dataset)); err != nil {
		return fmt.Errorf("decode the base data set: %w", err)
	}
	d.base = d.Base
	d.baseKeyCount.Store(d.dataset.CountKeys())
	return nil
}

// Activate implements origin.Replicated.
func (d *Database) Activate(wire.OriginEpoch) error { return d.loadDataset() }

// Commit implements origin.Backend.
func (d *Database) Commit(writes []origin.Write) ([]origin.Batch, error) {
	if hasCondition(writes) {
		return d.commitConditionally(writes)
	}
	return d.commitWrites(writes)
}

func (d *Database) commitWrites(writes []origin.Write) ([]origin.Batch, error) {
	return d.Store.Commit(writes, rowstore.CommitOptions{HasValue: func(key []byte) (bool, error) {
		row, err := d.ReadRow(key)
		return row.Kind == keyspace.KindValue, err
	}})
}

// ReadRow implements origin.Backend.
func (d *Database) ReadRow(key []byte) (origin.Row, error) {
	if row, err := d.Store.ReadRow(key); err != nil || row.Kind != 0 {
		return row, err
	}
	return d.buildBaseRow(key), nil
}

// buildBaseRow returns the row of a key that was never written.
func (d *Database) buildBaseRow(key []byte) origin.Row {
	if value, isBase := d.dataset.AppendValue(nil, key); isBase {
		return origin.Row{Kind: keyspace.KindValue, Version: dataset.BaseVersion, Value: value}
	}
	return origin.Row{Kind: keyspace.KindAbsent}
}
