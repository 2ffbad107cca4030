package config

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"example.com/lodestar/internal/keyspace"
)

// ByteSize is a setting such as 4KiB or 256MiB.
type ByteSize int64

// UnmarshalText parses a size with an optional unit.
func (s *ByteSize) UnmarshalText(text []byte) error {
	size, err := humanize.ParseBytes(string(text))
	if err != nil || size > math.MaxInt64 {
		return fmt.Errorf("size is %q, expected a number of bytes with an optional unit, such as 256MiB", text)
	}
	*s = ByteSize(size)
	return nil
}

// Duration is a time.Duration that flags and files spell as text, such as 60ms.
// It is a struct so that a TOML integer is an error instead of nanoseconds.
type Duration struct{ time.Duration }

// UnmarshalText parses a duration with a unit.
func (d *Duration) UnmarshalText(text []byte) error {
	duration, err := time.ParseDuration(string(text))
	if err != nil {
		return fmt.Errorf("duration is %q, expected a number with a unit, such as 60ms or 10s", text)
	}
	d.Duration = duration
	return nil
}

// MarshalText returns the form that UnmarshalText parses.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// BaseData describes the base data set.
type BaseData struct {
	Items      uint64     `toml:"items" json:"items" default:"100000" help:"Items in the base data set; each has a price, stock and catalog key."`
	ValueSizes ValueSizes `toml:"value_sizes" json:"value_sizes" default:"price=32,stock=16,catalog=256" help:"Value size in bytes of each family of the base data set."`
	TextValues bool       `toml:"text_values,omitempty" json:"text_values,omitempty" help:"Give the base data set decimal prices and stocks and JSON catalog entries, instead of incompressible bytes."`
}

// BaseFamilies lists the key families of the base data set.
var BaseFamilies = [...]string{"price", "stock", "catalog"}

// ValueSizes holds the value size in bytes of each family of the base data set.
type ValueSizes struct{ Price, Stock, Catalog int }

var defaultValueSizes = ValueSizes{Price: 32, Stock: 16, Catalog: 256}

func (s ValueSizes) String() string {
	return fmt.Sprintf("price=%d,stock=%d,catalog=%d", s.Price, s.Stock, s.Catalog)
}

// MarshalText returns the form that UnmarshalText parses.
func (s ValueSizes) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText parses family=bytes pairs. An omitted family has its default size.
func (s *ValueSizes) UnmarshalText(text []byte) error {
	sizes := []int{defaultValueSizes.Price, defaultValueSizes.Stock, defaultValueSizes.Catalog}
	for pair := range strings.SplitSeq(string(text), ",") {
		family, sizeText, _ := strings.Cut(pair, "=")
		familyIndex := slices.Index(BaseFamilies[:], family)
		size, err := strconv.Atoi(sizeText)
		if familyIndex < 0 || err != nil || size < 0 || size > keyspace.MaxValueBytes {
			return fmt.Errorf("value size is %q, expected price=N, stock=N or catalog=N with N from 0 to %d", pair, keyspace.MaxValueBytes)
		}
		sizes[familyIndex] = size
	}
	*s = ValueSizes{Price: sizes[0], Stock: sizes[1], Catalog: sizes[2]}
	return nil
}
