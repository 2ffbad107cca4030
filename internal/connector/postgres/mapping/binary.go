package mapping

import (
	"fmt"
	"strconv"
	"time"
)

// postgresEpoch is the zero of binary dates and timestamps.
var postgresEpoch = time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)

// ConvertBinary returns the text of a value in PostgreSQL's binary format. It returns nil
// unless a key column can have the field's type, and for a time outside the years 1 to 9999.
func (f *Field) ConvertBinary(data []byte) []byte {
	switch id := f.baseType.ID; {
	case f.baseType.isText() || f.baseType.isEnum():
		return data
	case bitsByType[id] != 0:
		return strconv.AppendInt(nil, parseSigned(data), 10)
	case id == typeUUID:
		return fmt.Appendf(nil, "%x-%x-%x-%x-%x", data[:4], data[4:6], data[6:8], data[8:10], data[10:])
	case id == typeDate:
		return formatTime(postgresEpoch.AddDate(0, 0, int(parseSigned(data))), id)
	case id == typeTimestamp || id == typeTimestampTZ:
		microseconds := parseSigned(data)
		return formatTime(time.Unix(postgresEpoch.Unix()+microseconds/1e6, microseconds%1e6*1e3), id)
	default:
		return nil
	}
}

// parseSigned parses a big-endian integer of up to 8 bytes.
func parseSigned(data []byte) int64 {
	value := int64(int8(data[0]))
	for _, next := range data[1:] {
		value = value<<8 | int64(next)
	}
	return value
}

func formatTime(value time.Time, typeID uint32) []byte {
	if value = value.UTC(); value.Year() < 1 || value.Year() > 9999 {
		return nil
	}
	return value.AppendFormat(nil, timeLayouts[typeID])
}
