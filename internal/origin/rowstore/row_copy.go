package rowstore

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

// A standby copies the active replica's rows in pages, each as of another index, while it follows the log from the
// index of the first. A page is never older than the store, and the log repeats every change that it may have
// missed or overwritten. So the rows are exact once the store has reached the index of the last page.

// pageBytes ends a page. One more row leaves it below wire.MaxFrameBytes.
const pageBytes = 3 << 20

var (
	copyKey     = []byte("a")
	errPageFull = errors.New("the page is full")
)

// copyProgress is zero in a store that has never copied rows.
type copyProgress struct {
	isActive bool
	// position is that of the next page.
	position []byte
	// completeFrom is the least index at which the rows and the metadata are exact.
	completeFrom keyspace.Index
}

// Code implements wire.Coder.
func (p *copyProgress) Code(c *wire.Codec) {
	wire.Bool(c, &p.isActive)
	wire.Bytes(c, &p.position)
	wire.Int(c, &p.completeFrom)
}

func (p *copyProgress) addToBatch(batch *pebble.Batch) error {
	return batch.Set(copyKey, wire.Append(nil, p), nil)
}

func (s *Store) checkComplete() error {
	if s.copy.isActive || s.committed < s.copy.completeFrom {
		return fmt.Errorf("the origin replica in %s has not finished copying the active replica's rows: use another replica's directory, or empty this one", s.pebble.directory)
	}
	return nil
}

// rowPage holds pairs of a Pebble key and its value.
type rowPage [][]byte

// Code implements wire.Coder.
func (p *rowPage) Code(c *wire.Codec) { wire.Slice(c, (*[][]byte)(p), wire.Bytes) }

// ReadPage implements origin.ReplicaStore.
func (s *Store) ReadPage(position []byte) (reply wire.RowsReply, err error) {
	snapshot := s.pebble.NewSnapshot()
	defer func() { err = errors.Join(err, snapshot.Close()) }()
	applied, appliedErr := readMarker(snapshot, appliedKey)
	reply.Sequenced, err = readMarker(snapshot, trimPointKey)
	if err := errors.Join(appliedErr, err); err != nil {
		return reply, err
	}
	if applied > reply.Sequenced {
		return reply, fmt.Errorf("the rows include index %d, and only index %d is sequenced", applied, reply.Sequenced)
	}
	reply.Applied, reply.Descriptor = keyspace.Offset{LogID: s.logID, Index: applied}, wire.Append(nil, &descriptor{Description: s.Description, logID: s.logID})
	lower, upper := GetRowKeyBounds(0, keyspace.SlotCount-1)
	if bytes.Compare(lower, position) < 0 && bytes.Compare(position, upper) < 0 {
		lower = position
	}
	var page rowPage
	size := 0
	err = ScanRange(snapshot, lower, upper, func(key, value []byte) error {
		if size >= pageBytes {
			reply.Next = bytes.Clone(key)
			return errPageFull
		}
		pair := slices.Concat(key, value)
		page, size = append(page, pair[:len(key)], pair[len(key):]), size+len(pair)+indexBytes
		return nil
	})
	if errors.Is(err, errPageFull) {
		err = nil
	}
	reply.Rows = wire.Append(make([]byte, 0, size), &page)
	return reply, err
}

// StorePage implements origin.ReplicaStore.
func (s *Store) StorePage(reply *wire.RowsReply, isFirst bool) error {
	var page rowPage
	source := descriptor{}
	if err := errors.Join(wire.Decode(reply.Rows, &page), wire.Decode(reply.Descriptor, &source)); err != nil {
		return fmt.Errorf("decode a page of rows: %w", err)
	}
	if source.Kind != s.Kind {
		return fmt.Errorf("the active replica is a %s origin, expected a %s origin", source.Kind, s.Kind)
	}
	if !isFirst && reply.Applied.Index < s.trimmed {
		panic(fmt.Sprintf("I10: a page as of index %d would overwrite rows as of index %d", reply.Applied.Index, s.trimmed))
	}
	batch := s.newBatch()
	var err error
	if isFirst {
		// Only a commit has the metadata, so the store needs one after the page.
		s.Base, s.logID, s.copy.completeFrom = source.Base, source.logID, reply.Applied.Index+1
		lower, upper := GetRowKeyBounds(0, keyspace.SlotCount-1)
		err = errors.Join(batch.DeleteRange(lower, upper, nil), batch.Set(descriptorKey, wire.Append(nil, &s.descriptor), nil), s.addPosition(batch, reply.Applied.Index, 0))
	}
	for ; len(page) >= 2 && err == nil; page = page[2:] {
		err = batch.Set(page[0], page[1], nil)
	}
	s.copy = copyProgress{isActive: len(reply.Next) > 0, position: reply.Next, completeFrom: max(s.copy.completeFrom, reply.Sequenced)}
	return s.commitBatch(batch, pebble.Sync, errors.Join(err, s.copy.addToBatch(batch)))
}
