package status

import (
	"fmt"
	"time"

	"example.com/lodestar/internal/keyspace"
)

// The routes by which the active origin in front of a database serves lodestar audit. They need read access.
const (
	// SampleFamiliesPath returns the names of the families.
	SampleFamiliesPath = "/v1/samples/families"
	// SampleRowsPath takes a RowsRequest, and returns RowSamples.
	SampleRowsPath = "/v1/samples/rows"
	// SampleChangesPath takes a KeysRequest, and returns ChangeSamples.
	SampleChangesPath = "/v1/samples/changes"
	// SampleKeysPath takes a KeysRequest, and returns KeySamples.
	SampleKeysPath = "/v1/samples/keys"
)

const (
	// MaxSampleCount bounds the keys of one request.
	MaxSampleCount = 16
	// MaxSampleValueBytes bounds RowSample.Value.
	MaxSampleValueBytes = 64 << 10
)

func checkSampleCount(count int) error {
	if count < 1 || count > MaxSampleCount {
		return fmt.Errorf("key count is %d, expected 1 to %d", count, MaxSampleCount)
	}
	return nil
}

// RowsRequest asks for a query of keys.
type RowsRequest struct {
	Keys [][]byte `json:"keys_base64"`
}

// Check returns an error for a request outside the limits.
func (r *RowsRequest) Check() error {
	for _, key := range r.Keys {
		if err := keyspace.CheckKeySize(len(key)); err != nil {
			return err
		}
	}
	return checkSampleCount(len(r.Keys))
}

// RowSamples is the result of one query.
type RowSamples struct {
	// Rows is parallel to the request's keys.
	Rows []RowSample `json:"rows"`
	// PermitCount is what the query took of the budget.
	PermitCount int `json:"permit_count"`
}

// RowSample is what the database returned for a key, or an error.
type RowSample struct {
	Error  string `json:"error,omitempty"`
	Exists bool   `json:"exists,omitempty"`
	// Digest is the value's SHA-256. Value is omitted if it exceeds MaxSampleValueBytes.
	Digest []byte `json:"digest_base64,omitempty"`
	Value  []byte `json:"value_base64,omitempty"`
	// LastVersion is that of the key's last change, or 0 if it has none in History. It is sequenced, and covers each commit that the query saw.
	LastVersion keyspace.Version `json:"last_version,omitempty"`
	// History is equal in two samples only if their LastVersion can be compared.
	History string `json:"history,omitempty"`
}

// KeysRequest asks for up to Count keys of Family.
type KeysRequest struct {
	Family string `json:"family"`
	Count  int    `json:"count"`
}

// Check returns an error for a request outside the limits.
func (r *KeysRequest) Check() error { return checkSampleCount(r.Count) }

// KeySamples holds the distinct keys of random rows. They may be of any shard.
type KeySamples struct {
	Keys        [][]byte `json:"keys_base64"`
	PermitCount int      `json:"permit_count"`
}

// ChangeSamples holds the family's next changes, of distinct keys. It is empty if there was none for a second.
type ChangeSamples struct {
	Changes []ChangeSample `json:"changes"`
}

// ChangeSample is a sequenced change.
type ChangeSample struct {
	Key     []byte           `json:"key_base64"`
	Version keyspace.Version `json:"version"`
	// Age is the time from the commit to the reply, by the database's clock.
	Age time.Duration `json:"age_nanoseconds"`
}
