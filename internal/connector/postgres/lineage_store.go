package postgres

import (
	"bytes"
	"fmt"
	"sync"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/origin/cdc"
	"example.com/lodestar/internal/origin/rowstore"
)

// lineageStore keeps a lineage durable. It is safe for concurrent use.
type lineageStore struct {
	// store is nil for a working copy.
	store *rowstore.Store

	mutex   sync.Mutex // guards the fields below
	current lineage
	saved   []byte
}

func openLineageStore(store *rowstore.Store) (_ *lineageStore, err error) {
	s := &lineageStore{store: store}
	if s.saved, err = store.LoadLineage(); err == nil && s.saved != nil {
		err = wire.Decode(s.saved, &s.current)
	}
	if err != nil {
		return nil, fmt.Errorf("load the record of PostgreSQL's timelines: %w", err)
	}
	isOutdated, err := store.HasStateOfEarlierRelease()
	if err == nil && isOutdated {
		// That release has recorded no server, so the next session is an upgrade again. The first transaction saves this.
		s.current.followed, s.current.accepted, s.current.probed = serverIdentity{}, serverIdentity{}, serverIdentity{}
	}
	return s, err
}

// runTransaction returns the result of access once any change that it made is durable.
func (s *lineageStore) runTransaction(access func(*lineage) error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	accessErr := access(&s.current)
	if encoded := wire.Append(nil, &s.current); s.store != nil && !bytes.Equal(encoded, s.saved) {
		if err := s.store.SaveLineage(encoded); err != nil {
			return fmt.Errorf("%w: %w", cdc.ErrStore, err)
		}
		s.saved = encoded
	}
	return accessErr
}

// applyChange is runTransaction for a change that cannot fail.
func (s *lineageStore) applyChange(change func(*lineage)) error {
	return s.runTransaction(func(l *lineage) error {
		change(l)
		return nil
	})
}
