package keytemplate

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

const uuidBytes = 16

var uuidPunctuation = strings.NewReplacer("-", "", "{", "", "}", "")

// NormalizeInteger returns PostgreSQL's spelling of field, if that is an integer of bitCount bits.
func NormalizeInteger(field string, bitCount int) (string, bool) {
	number, err := strconv.ParseInt(strings.TrimSpace(field), 10, bitCount)
	return strconv.FormatInt(number, 10), err == nil
}

// NormalizeUUID returns PostgreSQL's spelling of field, if that is a UUID.
func NormalizeUUID(field string) (string, bool) {
	id, err := hex.DecodeString(uuidPunctuation.Replace(field))
	if err != nil || len(id) != uuidBytes {
		return "", false
	}
	return fmt.Sprintf("%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:]), true
}

// IsCanonicalKey reports whether key matches t, and has no field that would be a misspelling
// in an integer, uuid or char(n) column. It serves processes that do not know the columns' types.
func (t *Template) IsCanonicalKey(key []byte) bool {
	fields := t.SplitKey(key)
	return fields != nil && !slices.ContainsFunc(fields, func(field string) bool {
		integer, isInteger := NormalizeInteger(field, 64)
		uuid, isUUID := NormalizeUUID(field)
		return isInteger && integer != field || isUUID && uuid != field || strings.HasSuffix(field, " ")
	})
}
