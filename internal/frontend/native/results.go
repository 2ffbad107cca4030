package native

import (
	"encoding/binary"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
)

// A frame of TypeResults has, for each reply, its ID less the previous one, flags, and one of
//
//	version, [written kind], [log ID], [as_of less the previous one, as_of less written_at, age], value size, value
//	refusal code, retry-after, [reason size, reason]
//
// An omitted field is as in the previous reply of the frame.

// maxResultsBytes is the size from which a frame of TypeResults is full. It bounds
// what a client copies when a socket read ends within a frame.
const maxResultsBytes = 4 << 10

// ResultsPrefixBytes is a size beyond which a frame of TypeResults has only the rest of its last value or reason.
const ResultsPrefixBytes = 2 * maxResultsBytes

// encodedIncrement is 1 as a signed varint.
const encodedIncrement = 2

// The flags of a reply. The low two bits are the status less StatusOK, and the next two the source.
const (
	resultSourceShift = 2
	resultExists      = 1 << (iota + 3)
	resultIsStale
	resultHasEvidence
	resultHasLogID
	resultHasReason = resultHasEvidence
	// resultHasWrittenKind replaces the source, which a write does not have.
	resultHasWrittenKind = 3 << resultSourceShift
	// writtenKindIsUnmet is a flag in the written kind. Only a conditional write can have it.
	writtenKindIsUnmet = 1 << 7
)

// resultsEncoder appends replies to frames of TypeResults. The zero value is ready.
type resultsEncoder struct {
	// bodyStart is the index of the open frame's body, or 0 if none is open.
	bodyStart  int
	previousID uint64
	evidence   frontend.Evidence
	reason     string
}

func (e *resultsEncoder) appendResult(destination []byte, id uint64, result *frontend.Result, hasEvidence bool) []byte {
	if e.bodyStart == 0 {
		destination = append(destination, 0, 0, 0, 0, byte(TypeResults))
		e.bodyStart = len(destination)
	}
	destination = binary.AppendVarint(destination, int64(id-e.previousID))
	e.previousID = id
	if result.Status == frontend.StatusOK {
		destination = e.appendAnswer(destination, result, hasEvidence)
	} else {
		destination = e.appendFailure(destination, result)
	}
	if len(destination)-e.bodyStart >= maxResultsBytes {
		e.finishFrame(destination)
	}
	return destination
}

func (e *resultsEncoder) appendAnswer(destination []byte, result *frontend.Result, hasEvidence bool) []byte {
	flagsIndex := len(destination)
	destination = append(destination, byte(result.Source)<<resultSourceShift|encodeBool(result.Exists)*resultExists|encodeBool(result.IsStale)*resultIsStale)
	destination = binary.AppendUvarint(destination, uint64(result.Version))
	if result.WrittenKind != 0 || result.IsUnmet {
		destination[flagsIndex] |= resultHasWrittenKind
		destination = append(destination, byte(result.WrittenKind)|encodeBool(result.IsUnmet)*writtenKindIsUnmet)
	}
	if evidence := &result.Evidence; hasEvidence && *evidence != e.evidence {
		destination[flagsIndex] |= resultHasEvidence
		if evidence.LogID != e.evidence.LogID {
			destination[flagsIndex] |= resultHasLogID
			destination = binary.AppendUvarint(destination, uint64(evidence.LogID))
		}
		destination = binary.AppendVarint(destination, int64(evidence.AsOf-e.evidence.AsOf))
		destination = binary.AppendVarint(destination, int64(evidence.AsOf-evidence.WrittenAt))
		destination = binary.AppendVarint(destination, int64(evidence.Age))
		e.evidence = *evidence
	}
	return append(binary.AppendUvarint(destination, uint64(len(result.Value))), result.Value...)
}

func (e *resultsEncoder) appendFailure(destination []byte, result *frontend.Result) []byte {
	hasReason := result.Reason != e.reason
	destination = append(destination, byte(result.Status-frontend.StatusOK)|encodeBool(hasReason)*resultHasReason, byte(result.Code))
	destination = binary.AppendUvarint(destination, uint64(result.RetryAfter))
	if hasReason {
		e.reason = result.Reason
		destination = append(binary.AppendUvarint(destination, uint64(len(e.reason))), e.reason...)
	}
	return destination
}

// finishFrame completes the open frame, if any, which ends destination.
func (e *resultsEncoder) finishFrame(destination []byte) {
	if e.bodyStart != 0 {
		finishFrame(destination, e.bodyStart-headerBytes)
		*e = resultsEncoder{}
	}
}

// ResultsDecoder decodes a frame of TypeResults.
type ResultsDecoder struct {
	cursor
	previousID uint64
	evidence   frontend.Evidence
	reason     string
	// DiscardedBytes is the size of the frame's end that the body lacks.
	DiscardedBytes int
	// IsValueDiscarded is true if the latest result lacks its value for that reason.
	IsValueDiscarded bool
}

// NewResultsDecoder returns a decoder of body.
func NewResultsDecoder(body []byte) ResultsDecoder { return ResultsDecoder{cursor: cursor{data: body}} }

// GetRest returns the bytes that have yet to be decoded. It is empty after an error.
func (d *ResultsDecoder) GetRest() []byte { return d.data }

// PeekID returns the ID of the next result, which must exist.
func (d *ResultsDecoder) PeekID() uint64 {
	// A server mostly answers in order.
	if d.data[0] == encodedIncrement {
		return d.previousID + 1
	}
	return d.decodeNextID()
}

func (d *ResultsDecoder) decodeNextID() uint64 {
	rest := cursor{data: d.data}
	return d.previousID + uint64(rest.takeVarint())
}

// Fork returns a decoder of body, which is a copy of the next results.
func (d *ResultsDecoder) Fork(body []byte) ResultsDecoder {
	forked := *d
	forked.data = body
	return forked
}

// DecodeResult overwrites result with the next one, whose value aliases the frame.
// It returns false at the end of the frame and after an error.
func (d *ResultsDecoder) DecodeResult(result *frontend.Result) (id uint64, isDecoded bool) {
	if len(d.data) == 0 {
		return 0, false
	}
	d.previousID += uint64(d.takeVarint())
	flags := d.takeByte()
	*result = frontend.Result{}
	result.Status = frontend.StatusOK + frontend.Status(flags&3)
	if result.Status == frontend.StatusOK {
		d.decodeAnswer(result, flags)
	} else {
		d.decodeFailure(result, flags)
	}
	return d.previousID, !d.isTruncated
}

func (d *ResultsDecoder) decodeAnswer(result *frontend.Result, flags byte) {
	result.Source = min(frontend.Source(flags>>resultSourceShift&3), frontend.SourceOrigin)
	result.Exists, result.IsStale = flags&resultExists != 0, flags&resultIsStale != 0
	result.Version = keyspace.Version(d.takeUvarint())
	if flags&resultHasWrittenKind == resultHasWrittenKind {
		kind := d.takeByte()
		result.Source, result.WrittenKind, result.IsUnmet = 0, keyspace.Kind(kind&^writtenKindIsUnmet), kind&writtenKindIsUnmet != 0
	}
	if flags&resultHasLogID != 0 {
		d.evidence.LogID = keyspace.LogID(d.takeUvarint())
	}
	if flags&resultHasEvidence != 0 {
		d.evidence.AsOf += keyspace.Index(d.takeVarint())
		d.evidence.WrittenAt = d.evidence.AsOf - keyspace.Index(d.takeVarint())
		d.evidence.Age = time.Duration(d.takeVarint())
	}
	result.Evidence = d.evidence
	if result.Value, d.IsValueDiscarded = d.takeLastField(); d.IsValueDiscarded {
		result.Value, result.WrittenKind = nil, keyspace.KindInvalidated
	}
}

// takeLastField is takeBytes for a field that may end with the DiscardedBytes.
func (d *ResultsDecoder) takeLastField() (field []byte, isIncomplete bool) {
	if d.DiscardedBytes > 0 {
		rest := d.cursor
		if size := rest.takeUvarint(); size == uint64(len(rest.data)+d.DiscardedBytes) {
			d.data = nil
			return rest.data, true
		}
	}
	return d.takeBytes(), false
}

func (d *ResultsDecoder) decodeFailure(result *frontend.Result, flags byte) {
	result.Code = frontend.RefusalCode(d.takeByte())
	result.RetryAfter = time.Duration(d.takeUvarint())
	if flags&resultHasReason != 0 {
		reason, _ := d.takeLastField()
		d.reason = string(reason)
	}
	result.Reason = d.reason
}
