package mapping

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// utcTimePattern covers what PostgreSQL prints in UTC, also outside the years of RFC 3339. Its groups are the date and the offset.
var utcTimePattern = regexp.MustCompile(`^(?i:-?infinity|(\d{4,}-\d\d-\d\d)(?:[ T]\d\d:\d\d(?::\d\d(?:\.\d+)?)?(Z|\+00(?::00)?)?)?(?: BC)?)$`)

func (t *Type) isTimestamp() bool { return t.ID == typeTimestamp || t.ID == typeTimestampTZ }

// convertTimesToUTC returns text in a form whose times PostgreSQL reads as time_format defines. The server
// would ignore the offset of a timestamp, and read a timestamptz without one in the session's time zone.
func (f *Family) convertTimesToUTC(valueType *Type, text string) (string, error) {
	switch {
	case !f.Settings.HasRFC3339Times():
		return text, nil
	case valueType.isTimestamp():
		return convertTimeToUTC(valueType, strings.TrimSpace(text))
	case !slices.ContainsFunc(f.Table.appendTypes(nil, valueType.ID), (*Type).isTimestamp):
		return text, nil
	default:
		return f.Table.replaceParts(valueType, text, f.convertTimesToUTC)
	}
}

func convertTimeToUTC(valueType *Type, text string) (string, error) {
	if parsed, isParsed := parseISOTime(text); isParsed && parsed.UTC().Year() > 0 {
		return parsed.UTC().Format(timeLayouts[valueType.ID]), nil
	}
	switch groups := utcTimePattern.FindStringSubmatch(text); {
	case groups == nil:
		return "", fmt.Errorf("the time is %.100q, expected RFC 3339, such as 2024-02-29T10:00:00Z", text)
	case groups[1] != "" && groups[2] == "":
		return text + " UTC", nil
	default:
		return text, nil
	}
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
