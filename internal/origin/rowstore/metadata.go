package rowstore

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.com/lodestar/internal/format/wire"
)

// replicatedKeys are the same in every replica. Each replicated commit carries all of them, so
// following any one replaces whatever a deposed origin has stored and never published.
var replicatedKeys = [][]byte{
	stateKey, stateDigestKey, lineageKey, slotClaimKey, settingsKey, leadingNoOpsKey, holderKey, preferredKey, backendConfigKey,
}

// metadataEntry has a nil value for a key that is not set.
type metadataEntry struct{ key, value []byte }

func (e *metadataEntry) code(c *wire.Codec) {
	isSet := e.value != nil
	wire.Bytes(c, &e.key)
	if wire.Bool(c, &isSet); isSet {
		wire.Bytes(c, &e.value)
	}
}

// readMetadata returns every replicated key, as it is once changed is stored.
func (s *Store) readMetadata(changed []metadataEntry) (entries []metadataEntry, err error) {
	entries = slices.Clone(changed)
	for _, key := range replicatedKeys {
		if !slices.ContainsFunc(changed, func(entry metadataEntry) bool { return bytes.Equal(entry.key, key) }) {
			value, readErr := readValue(s.pebble, key)
			entries, err = append(entries, metadataEntry{key, value}), errors.Join(err, readErr)
		}
	}
	return entries, err
}

func addMetadata(batch *pebble.Batch, entries []metadataEntry) (err error) {
	for _, entry := range entries {
		if bytes.Equal(entry.key, settingsKey) {
			err = errors.Join(err, batch.Set(hasChecksumsKey, computeDigest(entry.value), nil))
		}
		if entry.value == nil {
			err = errors.Join(err, batch.Delete(entry.key, nil))
		} else {
			err = errors.Join(err, batch.Set(entry.key, entry.value, nil))
		}
	}
	return err
}
