package postgres

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/origin/cdc"
	"example.com/lodestar/internal/origin/rowstore"
)

// lineageStore keeps a lineage durable. It is safe for concurrent use.
type lineageStore struct {
	// store is nil for a working copy.
	store *rowstore.Store
	// history is nil until the first attempt at a session.
	history atomic.Pointer[cdc.History]

	mutex   sync.Mutex // guards the fields below
	current lineage
	saved   []byte
	// awaited lists the standbys in saved that markers wait for.
	awaited []string
	// confirmed is used within a change of the lineage. It outlasts a session, but is not stored.
	confirmed confirmedConnections
}

func openLineageStore(store *rowstore.Store) (*lineageStore, error) {
	s := &lineageStore{store: store}
	return s, s.load()
}

// load replaces the lineage by the store's, which another replica may have changed.
func (s *lineageStore) load() (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.current = lineage{}
	if s.saved, err = s.store.LoadLineage(); err == nil && s.saved != nil {
		err = wire.Decode(s.saved, &s.current)
	}
	if err != nil {
		return fmt.Errorf("load the record of PostgreSQL's timelines: %w", err)
	}
	s.awaited = s.current.standbys.listAwaited()
	isOutdated, err := s.store.HasStateOfEarlierRelease()
	if err == nil && isOutdated {
		// That release has recorded no server, so the next session is an upgrade again. The first transaction saves this.
		s.current.followed, s.current.accepted, s.current.probed = serverIdentity{}, serverIdentity{}, serverIdentity{}
	}
	return err
}

// findFollowed returns the primary among results if the origin's last marker was from it, and it is still accepted. It changes nothing.
func (s *lineageStore) findFollowed(results []probeResult) (probeResult, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	primary, err := s.current.findPrimary(results)
	if err == nil && (primary.serverIdentity != s.current.followed || primary.serverIdentity != s.current.accepted) {
		err = fmt.Errorf("%v: %w", &primary, errNotFollowed)
	}
	return primary, err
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
		awaited := s.current.standbys.listAwaited()
		if history := s.history.Load(); history != nil {
			history.RecordMetadataChange(slices.ContainsFunc(awaited, func(target string) bool { return !slices.Contains(s.awaited, target) }))
		}
		s.saved, s.awaited = encoded, awaited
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
