package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/config"
)

var errBecameFenced = fmt.Errorf("failover changed to %q", config.FailoverFenced)

// Reload replaces the mappings with those of settings. Only a family that is added, changed or removed has a gap.
// It changes nothing if the database is not ready for them. It is called outside the turns.
func (o *Origin) Reload(ctx context.Context, settings *config.Postgres) error {
	c := o.connector
	expected := *c.config
	expected.Tables, expected.UnpromotableStandbys = settings.Tables, settings.UnpromotableStandbys
	if !reflect.DeepEqual(&expected, settings) {
		return errors.New("a setting of origin.postgres other than tables and unpromotable_standbys changed, which needs a restart of the origin; nothing was reloaded")
	}
	problems, err := findProblems(ctx, settings, false)
	if err := cmp.Or(err, problems.OmitAdvisory().BuildError()); err != nil {
		return fmt.Errorf("%w; nothing was reloaded", err)
	}
	if err := o.refreshSearchPath(ctx); err != nil {
		return fmt.Errorf("%w; nothing was reloaded", err)
	}
	backend := o.GetBackend()
	if err := c.settings.replaceLocal(settings, backend.IsActive); err != nil || !backend.IsActive() {
		return err // A standby only reports its edit.
	}
	if s, _ := backend.AwaitSession().(*session); s != nil && s.standbys != nil && c.isFenced() {
		if err := o.replaceSession(ctx, s, errBecameFenced); err != nil {
			return err
		}
	}
	if _, err := backend.AwaitProgress(); err != nil {
		return fmt.Errorf("the mappings apply once the origin follows PostgreSQL again: %w", err)
	}
	if err := backend.AwaitMetadata(ctx); err != nil {
		return fmt.Errorf("the log may lack the mappings, so repeat the command: %w", err)
	}
	return nil
}

// refreshSearchPath replaces the session if it looks for tables in other schemas than a new connection, such as the set-up's.
func (o *Origin) refreshSearchPath(ctx context.Context) error {
	c := o.connector
	s, _ := o.GetBackend().AwaitSession().(*session)
	if s == nil {
		return nil // The next session reads the path.
	}
	searchPath, err := loadSearchPath(ctx, c.config)
	if err != nil || searchPath == s.searchPath {
		return err
	}
	return o.replaceSession(ctx, s, fmt.Errorf("the schemas of search_path changed from %s to %s", s.searchPath, searchPath))
}

// replaceSession ends s, and waits for the next session.
func (o *Origin) replaceSession(ctx context.Context, s *session, cause error) error {
	s.fail(cause)
	for current := s; current == s || current == nil; current, _ = o.GetBackend().AwaitSession().(*session) {
		if err := clock.Sleep(ctx, pollInterval); err != nil {
			return fmt.Errorf("reconnect because %w: %w", cause, err)
		}
	}
	return nil
}
