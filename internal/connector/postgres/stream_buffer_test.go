package postgres

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pglogrepl"
)

// encodeStep returns the message of pgoutput for a step: its type, followed by a transaction ID, LSN or table ID. A row has that many bytes.
func encodeStep(step string, isInStream bool) []byte {
	var number uint32
	_, _ = fmt.Sscan(step[1:], &number) // Some steps have none.
	message, padding := []byte{step[0]}, make([]byte, 32)
	switch step[0] {
	case 'B':
		return append(binary.BigEndian.AppendUint64(message, uint64(number)), padding...)
	case 'R':
		if isInStream {
			message = append(message, 0, 0, 0, 1)
		}
		return append(binary.BigEndian.AppendUint32(message, number), "s\x00t\x00d\x00\x00"...)
	case 'I':
		return append(message, make([]byte, number)...)
	case 'c': // Each streamed transaction commits at the LSN that equals its ID.
		return append(binary.BigEndian.AppendUint64(append(binary.BigEndian.AppendUint32(message, number), 0), uint64(number)), padding...)
	default:
		return append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(message, number), number), padding...)
	}
}

// replayRecorder implements messageHandler.
type replayRecorder struct {
	stepsByMessage map[string]string
	steps          []string
}

func (r *replayRecorder) handleMessage(_ context.Context, data []byte) error {
	r.steps = append(r.steps, r.stepsByMessage[string(data)])
	return nil
}

func (r *replayRecorder) restoreRelation(relation *pglogrepl.RelationMessage) {
	r.steps = append(r.steps, fmt.Sprint("r", relation.RelationID))
}

func TestStreamBufferReplaysWhatFollowsTheCursor(t *testing.T) {
	const incomplete = "incomplete"
	tests := []struct {
		name, steps string
		start       pglogrepl.LSN
		expected    string
	}{
		{"the anchor stays", "B10 I1 C B20 I2 C B30 I3 C", 20, "B20 I2 C B30 I3 C"},
		{"a description outlasts its transaction", "B10 R7 I1 C B20 I2 C", 20, "r7 B20 I2 C"},
		{"an unfinished transaction stays", "B10 I1", 20, "B10 I1"},
		{"descriptions keep their order behind an open stream", "S40 R7 I1 E B10 R7 I2 C B15 I3 C B20 C", 20, "S40 R7 I1 E r7 B20 C"},
		{"a streamed transaction goes with its commit", "S10 R7 I1 E S30 I2 E c10 B20 C c30", 20, "r7 S30 I2 E B20 C c30"},
		{"an aborted transaction goes", "S10 R7 I1 E A10 B20 C", 20, "r7 B20 C"},
		{"an overflow before the cursor is harmless", "B10 R7 I9000 C B15 I9000 C B20 I1 C", 20, "r7 B20 I1 C"},
		{"an overflow at the cursor is not", "B20 I9000 C B25 I9000 C B30 C", 20, incomplete},
		{"an open transaction that overflows holds back no other", "S40 I9000 E S40 I9000 E B20 C", 20, incomplete},
		{"its commit must precede the cursor", "S40 I9000 E S40 I9000 E B20 C c40", 20, incomplete},
		{"it is then forgotten", "S10 I9000 E S10 I9000 E S10 R7 I1 E c10 B20 C", 20, "r7 B20 C"},
		{"the rest of a dropped transaction cannot be decoded", "B10 I20000", 20, incomplete},
	}
	for _, test := range tests {
		buffer, recorder, isInStream := newStreamBuffer(16_000), &replayRecorder{stepsByMessage: map[string]string{}}, false
		for step := range strings.FieldsSeq(test.steps) {
			message := encodeStep(step, isInStream)
			recorder.stepsByMessage[string(message)], isInStream = step, step[0] == 'S' || isInStream && step != "E"
			if err := buffer.addMessage(message); err != nil || buffer.byteCount > buffer.maxBytes {
				t.Fatalf("%s: error of %s = %v with %d bytes, expected nil and at most %d", test.name, step, err, buffer.byteCount, buffer.maxBytes)
			}
		}
		if buffer.trimBefore(test.start); !buffer.isCompleteFrom(test.start) {
			recorder.steps = []string{incomplete}
		} else if err := buffer.replayMessages(t.Context(), recorder); err != nil {
			t.Fatal(err)
		}
		if !slices.Equal(recorder.steps, strings.Fields(test.expected)) {
			t.Errorf("%s: replay = %v, expected %s", test.name, recorder.steps, test.expected)
		}
	}
}
