package mapping

import (
	"fmt"
	"regexp"
	"strings"
	"time"
)

// utcTimeSyntax covers what PostgreSQL prints in UTC, also outside the years of RFC 3339.
const utcTimeSyntax = `-?infinity|\d{4,}-\d\d-\d\d([ T]\d\d:\d\d(:\d\d(\.\d+)?)?(Z|\+00(:00)?)?)?( BC)?`

var (
	utcTimePattern = regexp.MustCompile(`^(?i:` + utcTimeSyntax + `)$`)
	// utcTimesPattern matches the text of arrays and ranges of such times.
	utcTimesPattern = regexp.MustCompile(`^(?i:` + utcTimeSyntax + `|null|empty|\[-?\d+:-?\d+\]|[\[\](){}",= \\])*$`)
)

// convertTimesToUTC returns text in a form whose times PostgreSQL reads as time_format = "rfc3339" defines. The server
// would ignore the offset of a timestamp, and read a timestamptz without one in the session's time zone.
func (f *Family) convertTimesToUTC(valueType *Type, text string) (string, error) {
	if valueType.ID != typeTimestamp && valueType.ID != typeTimestampTZ {
		for len(valueType.PartIDs) == 1 {
			valueType = f.Table.Types[valueType.PartIDs[0]]
		}
		if valueType.ID == typeTimestamp && !utcTimesPattern.MatchString(text) {
			return "", fmt.Errorf("the value is %.100q, expected its times in UTC and in the form 2024-02-29 10:00:00", text)
		}
		return text, nil
	}
	if parsed, isParsed := parseISOTime(text); isParsed && parsed.UTC().Year() > 0 {
		return parsed.UTC().Format(timeLayouts[valueType.ID]), nil
	}
	if !utcTimePattern.MatchString(text) {
		return "", fmt.Errorf("the time is %.100q, expected RFC 3339, such as 2024-02-29T10:00:00Z", text)
	}
	return text, nil
}

// parseISOTime accepts the common variants of RFC 3339. A time without an offset is in UTC.
func parseISOTime(text string) (time.Time, bool) {
	text = strings.Replace(strings.ToUpper(text), "T", " ", 1)
	for _, layout := range []string{time.DateTime, "2006-01-02 15:04", time.DateOnly} {
		for _, offsetLayout := range []string{"Z07:00", "", "Z0700", "Z07", " Z07:00", " Z0700"} {
			if parsed, err := time.Parse(layout+offsetLayout, text); err == nil {
				return parsed, true
			}
		}
	}
	return time.Time{}, false
}
