package mapping

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"example.com/lodestar/internal/keyspace/keytemplate"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/cdc"
)

// The OIDs of the built-in types that a key column may have.
const (
	typeBigint      = 20
	typeSmallint    = 21
	typeInteger     = 23
	typeText        = 25
	typeCharacter   = 1042
	typeVarchar     = 1043
	typeDate        = 1082
	typeTimestamp   = 1114
	typeTimestampTZ = 1184
	typeUUID        = 2950
)

const (
	keyTypeNames = "an integer, text, varchar, char, uuid, date or timestamp type, a domain over one, or an enum"
	// lengthModifierOffset is what a type modifier adds to the declared length.
	lengthModifierOffset = 4
	// These are the limits in PostgreSQL's manual.
	maxYearBC, maxTimestampYear, maxDateYear = 4713, 294276, 5874897
)

var (
	bitsByType = map[uint32]int{typeSmallint: 16, typeInteger: 32, typeBigint: 64}
	// timeLayouts are PostgreSQL's, with the origin's DateStyle and TimeZone.
	timeLayouts = map[uint32]string{typeDate: time.DateOnly, typeTimestamp: "2006-01-02 15:04:05.999999", typeTimestampTZ: "2006-01-02 15:04:05.999999-07"}
	// yearPattern has groups for a printed time's year, its remainder, and its era.
	yearPattern = regexp.MustCompile(`^([0-9]{4}|[1-9][0-9]{4,6})(-.*?)( BC)?$`)

	integerPartPattern = regexp.MustCompile(`^[0-9]+$`)
	uuidPartPattern    = regexp.MustCompile(`^[0-9a-f]*-?[0-9a-f]*$`)
	datePartPattern    = regexp.MustCompile(`^[0-9]*-?[0-9]*$`)
	timePartPattern    = regexp.MustCompile(`^[0-9]*[-:.+ ]?[0-9]*$`)
	// partPatterns match the separators that ordinary values of a type contain.
	partPatterns = map[uint32]*regexp.Regexp{
		typeSmallint: integerPartPattern, typeInteger: integerPartPattern, typeBigint: integerPartPattern,
		typeUUID: uuidPartPattern, typeDate: datePartPattern, typeTimestamp: timePartPattern, typeTimestampTZ: timePartPattern,
	}
)

func (t *Type) isEnum() bool { return t.Output == "enum_out" }

func (t *Type) isText() bool { return t.ID == typeText || t.ID == typeVarchar || t.ID == typeCharacter }

// isKeyType is false for a domain over an enum, which has no equality operator.
func (f *Field) isKeyType() bool {
	return f.baseType.isText() || partPatterns[f.baseType.ID] != nil || f.baseType.isEnum() && f.baseType.ID == f.TypeID
}

func (f *Field) usuallyContains(separator string) bool {
	pattern := partPatterns[f.baseType.ID]
	return pattern != nil && pattern.MatchString(separator)
}

// ParseKey returns the text of each key column. Its error is cdc.ErrImpossibleKey, or origin.ErrInvalidKey
// for a key of another form or spelling, such as 042, which no record would ever invalidate.
func (f *Family) ParseKey(key []byte) ([]string, error) {
	texts := f.template.SplitKey(key)
	if texts == nil {
		return nil, fmt.Errorf("%w %q, expected the form %q", origin.ErrInvalidKey, key, f.Settings.Keys)
	}
	normalized := make([][]byte, len(texts))
	for index, text := range texts {
		field := &f.Fields[index]
		spelling, isValue := field.normalizeText(text)
		if layout := timeLayouts[field.baseType.ID]; !isValue && layout != "" {
			// PostgreSQL accepts too many spellings of a time to rule one out.
			return nil, fmt.Errorf("%w %q, expected %q in the form %q", origin.ErrInvalidKey, key, field.Name, time.Unix(0, 0).UTC().Format(layout))
		}
		if !isValue {
			return nil, fmt.Errorf("%w: %q is %q, expected a value of type %s", cdc.ErrImpossibleKey, field.Name, text, field.TypeName)
		}
		normalized[index] = append([]byte{}, spelling...)
	}
	if expected := f.template.BuildKey(normalized); !bytes.Equal(expected, key) {
		return nil, fmt.Errorf("%w %q, expected the spelling %q", origin.ErrInvalidKey, key, expected)
	}
	return texts, nil
}

// normalizeText returns the spelling that text has in a key, and whether the column can hold it.
func (f *Field) normalizeText(text string) (string, bool) {
	switch id := f.baseType.ID; {
	case bitsByType[id] != 0:
		return keytemplate.NormalizeInteger(text, bitsByType[id])
	case id == typeUUID:
		return keytemplate.NormalizeUUID(text)
	case timeLayouts[id] != "":
		spelling, isValue := normalizeTime(text, f.getTimeLayout())
		return spelling, isValue || f.isPrintedTime(text)
	case f.baseType.isEnum():
		_, isLabel := f.baseType.Labels[text]
		return text, isLabel
	case id == typeCharacter:
		text = strings.TrimRight(text, " ")
	}
	// PostgreSQL would cut trailing spaces to fit, and so write another key.
	isTooLong := f.getLengthLimit() >= 0 && utf8.RuneCountInString(text) > f.getLengthLimit()
	return text, utf8.ValidString(text) && !strings.Contains(text, "\x00") && !isTooLong
}

// getLengthLimit is negative for a column without a limit.
func (f *Field) getLengthLimit() int { return f.modifier - lengthModifierOffset }

// getTimeLayout has the column's precision. PostgreSQL would round further digits, and so write another key.
func (f *Field) getTimeLayout() string {
	layout := timeLayouts[f.baseType.ID]
	if f.modifier < 0 {
		return layout
	}
	return strings.Replace(layout, ".999999", strings.TrimSuffix("."+strings.Repeat("9", f.modifier), "."), 1)
}

func normalizeTime(text, layout string) (string, bool) {
	for _, accepted := range []string{layout, time.RFC3339Nano} {
		if parsed, err := time.Parse(accepted, text); err == nil && parsed.UTC().Year() > 0 {
			return parsed.UTC().Format(layout), true
		}
	}
	return text, text == "infinity" || text == "-infinity"
}

// isPrintedTime reports whether PostgreSQL prints a value of the field as text. Go's layouts
// have only the years up to 9999, so it substitutes one from the calendar's cycle of 400 years.
func (f *Field) isPrintedTime(text string) bool {
	groups := yearPattern.FindStringSubmatch(text)
	if groups == nil {
		return false
	}
	year, _ := strconv.Atoi(groups[1]) // It has at most seven digits.
	signedYear, maxYear := year, maxTimestampYear
	if groups[3] != "" {
		signedYear, maxYear = 1-year, maxYearBC
	} else if f.baseType.ID == typeDate {
		maxYear = maxDateYear
	}
	substitute := strconv.Itoa(2000+signedYear%400) + groups[2]
	spelling, isValue := normalizeTime(substitute, f.getTimeLayout())
	return isValue && spelling == substitute && year >= 1 && year <= maxYear
}

// BuildKey returns the key of the row whose fields have texts, or nil if no client can name the row.
func (f *Family) BuildKey(texts [][]byte) []byte {
	fields := make([][]byte, 0, 4)
	for index, field := range f.GetKeyFields() {
		fields = append(fields, field.trimPadding(texts[index]))
	}
	return f.template.BuildKey(fields)
}

// IsPadded reports whether the column's text can end in spaces that are no part of a key.
func (f *Field) IsPadded() bool { return f.baseType.ID == typeCharacter }

// HasTimeKey reports whether a key column is a date or timestamp.
func (f *Family) HasTimeKey() bool {
	return slices.ContainsFunc(f.GetKeyFields(), func(field Field) bool { return timeLayouts[field.baseType.ID] != "" })
}
