package audit

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"reflect"
	"time"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/status"
)

// stalenessBound is that of promise 2.
const stalenessBound = 2 * time.Second

// verdict is the result of comparing one key in one cache.
type verdict string

const (
	verdictMatch    verdict = "match"
	verdictMismatch verdict = "mismatch"
	// verdictChanged means that the reply differs from the last query's, and may be a value that the key had meanwhile.
	verdictChanged verdict = "changed"
	verdictRefused verdict = "refused"
	// verdictUncached means that Redis has no entry, so that an application would query the database.
	verdictUncached verdict = "uncached"
	// verdictFailed means that the cache gave no reply, or an error other than a refusal.
	verdictFailed verdict = "failed"
	// verdictUnverified means that a query failed, or that the family had a gap between the queries.
	verdictUnverified verdict = "unverified"
)

// reply is a cache's answer for one key.
type reply struct {
	// failure is empty if the cache answered with a fresh value or absence.
	failure verdict
	exists  bool
	value   []byte
	version keyspace.Version
	// isForeign is set for a reply of Redis, which has no version, and whose JSON is formatted by an application.
	isForeign bool
	// server names the process that answered.
	server string
}

// judgeReply takes a reply to a read that was sent at least stalenessBound after before was returned, and that ended before after was requested.
//
// Versions only tell whether the key has changed, which two equal values cannot. What is right is always a value from the database.
func judgeReply(before, after *status.RowSample, r *reply) verdict {
	switch {
	case r.failure != "":
		return r.failure
	case before.Error != "" || after.Error != "":
		return verdictUnverified
	case r.equalsRow(after):
		return verdictMatch
	case before.History != after.History:
		return verdictUnverified
	case isUnchanged(before, after), !r.isForeign && r.version < before.LastVersion:
		return verdictMismatch
	default:
		return verdictChanged
	}
}

// isUnchanged reports whether the key had one state from the return of before until the query of after.
func isUnchanged(before, after *status.RowSample) bool {
	return before.Error == "" && after.Error == "" && before.History == after.History &&
		before.LastVersion == after.LastVersion && before.Exists == after.Exists && bytes.Equal(before.Digest, after.Digest)
}

func (r *reply) equalsRow(row *status.RowSample) bool {
	if !r.exists || !row.Exists {
		return r.exists == row.Exists
	}
	digest := sha256.Sum256(r.value)
	return bytes.Equal(digest[:], row.Digest) || r.isForeign && isEqualJSON(r.value, row.Value)
}

// isEqualJSON ignores white space, escapes, the order of fields, and the trailing zeros of fractions.
func isEqualJSON(first, second []byte) bool {
	firstValue, isFirstValid := decodeJSON(first)
	secondValue, isSecondValid := decodeJSON(second)
	return isFirstValid && isSecondValid && reflect.DeepEqual(firstValue, secondValue)
}

// decodeJSON keeps every digit of a number, so that large IDs and amounts that differ stay different.
func decodeJSON(text []byte) (value any, isValid bool) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	if !json.Valid(text) || decoder.Decode(&value) != nil {
		return nil, false
	}
	return trimFractions(value), true
}

// trimFractions turns 19.90 into 19.9, and 20.0 into 20.
func trimFractions(value any) any {
	switch value := value.(type) {
	case json.Number:
		if digits := []byte(value); bytes.ContainsRune(digits, '.') && !bytes.ContainsAny(digits, "eE") {
			return json.Number(bytes.TrimSuffix(bytes.TrimRight(digits, "0"), []byte(".")))
		}
	case []any:
		for index := range value {
			value[index] = trimFractions(value[index])
		}
	case map[string]any:
		for name := range value {
			value[name] = trimFractions(value[name])
		}
	}
	return value
}
