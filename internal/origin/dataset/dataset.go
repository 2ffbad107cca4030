// Package dataset computes the base data set: price:{i}, stock:{i} and
// catalog:{i} for each item i, at version 1. Nothing is stored, so it can hold
// billions of keys.
package dataset

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/keyspace"
)

// BaseVersion is the version of every base key until it is written.
const BaseVersion keyspace.Version = 1

// MaxItems bounds Dataset.Items.
const MaxItems = config.MaxItems

// maxItemDigits is the length of MaxItems in decimal.
const maxItemDigits = 13

// Families lists the key families. A family index is an index into it.
var Families = config.BaseFamilies

// Dataset describes a base data set.
type Dataset struct {
	Items                                uint64
	PriceBytes, StockBytes, CatalogBytes int
	// HasTextValues selects decimal prices and stocks and JSON catalog entries, instead of incompressible bytes.
	HasTextValues bool
}

// Validate returns an error if the item count or a value size is out of range.
func (d Dataset) Validate() error {
	if d.Items > MaxItems {
		return fmt.Errorf("item count is %d, expected at most %d", d.Items, uint64(MaxItems))
	}
	for familyIndex, family := range Families {
		if size := d.GetValueSize(familyIndex); size < 0 || size > keyspace.MaxValueBytes {
			return fmt.Errorf("%s value size is %d, expected 0 to %d", family, size, keyspace.MaxValueBytes)
		}
	}
	return nil
}

// GetValueSize returns the size of a family's base values.
func (d Dataset) GetValueSize(familyIndex int) int {
	return [...]int{d.PriceBytes, d.StockBytes, d.CatalogBytes}[familyIndex]
}

// AppendKey appends the key of item in a family to destination.
func AppendKey(destination []byte, familyIndex int, item uint64) []byte {
	destination = append(append(destination, Families[familyIndex]...), ":{"...)
	return append(strconv.AppendUint(destination, item, 10), '}')
}

// CountKeys returns the number of keys in the data set.
func (d Dataset) CountKeys() uint64 { return d.Items * uint64(len(Families)) }

// AppendKeyAt appends the key at keyIndex, in the order of items and then families.
func AppendKeyAt(destination []byte, keyIndex uint64) []byte {
	const familyCount = uint64(len(Families))
	return AppendKey(destination, int(keyIndex%familyCount), keyIndex/familyCount)
}

// ParseKey reports whether key is in the data set, and if so its family index
// and item. Only the form that AppendKey builds is: price:{07} is not.
func (d Dataset) ParseKey(key []byte) (familyIndex int, item uint64, isBase bool) {
	family, tag, _ := bytes.Cut(key, []byte(":{"))
	digits, isClosed := bytes.CutSuffix(tag, []byte("}"))
	if !isClosed || len(digits) == 0 || len(digits) > maxItemDigits || len(digits) > 1 && digits[0] == '0' {
		return 0, 0, false
	}
	for _, digit := range digits {
		if digit < '0' || digit > '9' {
			return 0, 0, false
		}
		item = item*10 + uint64(digit-'0')
	}
	for familyIndex, name := range Families {
		if string(family) == name && item < d.Items {
			return familyIndex, item, true
		}
	}
	return 0, 0, false
}

// AppendValue appends the base value of key to destination. If key is not in the
// data set, it returns destination and false.
func (d Dataset) AppendValue(destination, key []byte) ([]byte, bool) {
	familyIndex, _, isBase := d.ParseKey(key)
	if !isBase {
		return destination, false
	}
	return d.AppendFamilyValue(destination, familyIndex, key), true
}

// AppendFamilyValue is AppendValue for a key of the data set whose family is known.
func (d Dataset) AppendFamilyValue(destination []byte, familyIndex int, key []byte) []byte {
	size := d.GetValueSize(familyIndex)
	if d.HasTextValues {
		return appendTextValue(destination, familyIndex, size, uint64(keyspace.HashKey(key)))
	}
	destination = slices.Grow(destination, size)
	value := destination[len(destination) : len(destination)+size]
	// The value is the SplitMix64 sequence that the key's hash seeds.
	state := uint64(keyspace.HashKey(key))
	for ; len(value) >= 8; value = value[8:] {
		binary.LittleEndian.PutUint64(value, generateWord(&state))
	}
	for index, word := 0, generateWord(&state); index < len(value); index++ {
		value[index] = byte(word >> (8 * index))
	}
	return destination[:len(destination)+size]
}

func generateWord(state *uint64) uint64 {
	*state += 0x9e3779b97f4a7c15
	word := (*state ^ *state>>30) * 0xbf58476d1ce4e5b9
	word = (word ^ word>>27) * 0x94d049bb133111eb
	return word ^ word>>31
}
