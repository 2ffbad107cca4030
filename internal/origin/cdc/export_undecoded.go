package cdc

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/task"
)

// maxUndecodedKeys bounds the keys of one query, and so the values that one partition of an export holds in memory.
const maxUndecodedKeys = 32

// undecodedEntries exports the rows whose last change did not carry its value. It reads them as a
// miss does, because the scan may have preceded that change, or run on a standby that lacked it.
type undecodedEntries struct {
	exporter *exporter
	visit    func(*keyspace.Entry) error
	// versions holds the version of each of keys at the export's offset.
	keys     [][]byte
	versions []keyspace.Version
}

// skipReservation is the origin.ReserveFunc of a caller that bounds its keys instead.
func skipReservation([]byte) error { return nil }

func (u *undecodedEntries) addKey(ctx context.Context, key []byte, version keyspace.Version) error {
	u.keys, u.versions = append(u.keys, bytes.Clone(key)), append(u.versions, version)
	if len(u.keys) < maxUndecodedKeys {
		return nil
	}
	return u.flushKeys(ctx)
}

// flushKeys visits the keys, except those that exceed keyspace.MaxValueBytes, or that the log changes after the export's offset.
func (u *undecodedEntries) flushKeys(ctx context.Context) error {
	for len(u.keys) > 0 {
		results, err := u.readFirstKeys(ctx)
		if err != nil {
			return err
		}
		for index, result := range results {
			if row := &result.Row; result.Err == nil && row.Kind != keyspace.KindInvalidated && row.Version == u.versions[index] {
				if err := u.visit(&keyspace.Entry{Key: u.keys[index], Value: row.Value, Version: row.Version, Kind: row.Kind}); err != nil {
					return err
				}
			}
		}
		u.keys, u.versions = u.keys[len(results):], u.versions[len(results):]
	}
	return nil
}

// readFirstKeys reads as many keys as it gets permits for. A result has no error other than ErrRowChanged and ErrListTooLarge.
func (u *undecodedEntries) readFirstKeys(ctx context.Context) ([]origin.ReadResult, error) {
	scheduler := u.exporter.scheduler
	for deadline := scheduler.Now().Add(exportEvidenceTimeout); ; {
		keyCount, returnPermits, err := u.exporter.limiter.AwaitPermits(ctx, len(u.keys), 0)
		if err != nil {
			return nil, err
		}
		results := u.exporter.backend.ReadRows(u.keys[:keyCount], skipReservation)
		returnPermits()
		for index, result := range results {
			if result.Err != nil && !errors.Is(result.Err, ErrRowChanged) && !errors.Is(result.Err, ErrListTooLarge) {
				err = fmt.Errorf("%w: read %q: %w", host.ErrUnavailable, u.keys[index], result.Err)
			}
		}
		if err == nil || scheduler.Now().After(deadline) || task.Sleep(ctx, scheduler, maxRetryDelay) != nil {
			return results, err
		}
	}
}
