package wire

import (
	"bytes"
	"errors"
	"reflect"
	"testing"

	"example.com/lodestar/internal/keyspace"
)

// fillValue gives every field a distinct non-zero value.
func fillValue(value reflect.Value, counter *int) {
	*counter++
	switch {
	case value.Type() == reflect.TypeFor[*keyspace.Condition]():
		value.Set(reflect.ValueOf(keyspace.NewEqualCondition([]byte{byte(*counter)})))
	case value.Kind() == reflect.Struct:
		for index := range value.NumField() {
			fillValue(value.Field(index), counter)
		}
	case value.Kind() == reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 2, 2))
		fillValue(value.Index(0), counter)
		fillValue(value.Index(1), counter)
	case value.Kind() == reflect.String:
		value.SetString(string(rune('a' + *counter)))
	case value.Kind() == reflect.Bool:
		value.SetBool(true)
	case value.CanInt():
		value.SetInt(int64(*counter))
	default:
		value.SetUint(uint64(*counter))
	}
}

func makeMessages() []Message {
	var messages []Message
	for messageType := range 256 {
		if message := newMessage(Type(messageType)); message != nil {
			fillValue(reflect.ValueOf(message).Elem(), new(int))
			messages = append(messages, message)
		}
	}
	return messages
}

func TestEveryFieldOfEveryMessageIsCoded(t *testing.T) {
	for _, expected := range makeMessages() {
		frame := AppendFrame(nil, expected)
		decoded, size, err := ParseFrame(frame)
		if err != nil || size != len(frame) || !reflect.DeepEqual(decoded, expected) {
			t.Errorf("ParseFrame = %+v, %d, %v, expected %+v, %d", decoded, size, err, expected, len(frame))
		}
		for length := range frame {
			if message, size, err := ParseFrame(frame[:length]); message != nil || err != nil || size <= length {
				t.Errorf("%T cut to %d bytes: ParseFrame = %v, %d, %v, expected an incomplete frame", expected, length, message, size, err)
			}
		}
	}
}

func FuzzParseFrame(f *testing.F) {
	for _, message := range makeMessages() {
		f.Add(AppendFrame(nil, message))
	}
	f.Add([]byte{255, 255, 255, 255})
	f.Fuzz(func(t *testing.T, data []byte) {
		message, _, err := ParseFrame(data)
		if err != nil && !errors.Is(err, ErrMalformed) {
			t.Fatalf("error = %v, expected ErrMalformed", err)
		}
		if message == nil {
			return
		}
		if again, _, err := ParseFrame(AppendFrame(nil, message)); err != nil || !reflect.DeepEqual(again, message) {
			t.Fatalf("second decoding = %+v, %v, expected %+v", again, err, message)
		}
	})
}

func FuzzParseRecord(f *testing.F) {
	f.Add(AppendRecord(nil, &keyspace.Record{Index: 300, Slot: 9, Entry: keyspace.Entry{Key: []byte("k"), Value: []byte("v"), Version: 7, Kind: keyspace.KindValue}}))
	f.Add([]byte{1, 1, 1, 1, 200, 1, 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		var record, again keyspace.Record
		if _, err := ParseRecord(data, &record); err != nil {
			if !errors.Is(err, ErrMalformed) {
				t.Fatalf("error = %v, expected ErrMalformed", err)
			}
			return
		}
		remainder, err := ParseRecord(append(AppendRecord(nil, &record), 42), &again)
		if err != nil || !bytes.Equal(remainder, []byte{42}) || !reflect.DeepEqual(again, record) {
			t.Fatalf("second decoding = %+v, %v, %v, expected %+v", again, remainder, err, record)
		}
	})
}

func TestParserReusesMessagesOnlyAfterReset(t *testing.T) {
	var parser Parser
	for _, reply := range []FetchReply{{Status: FetchRefused, Reason: "busy", Value: []byte{}}, {Status: FetchHit, Value: []byte("v")}} {
		var parsed []Message
		for id := uint64(0); !parser.IsFull(); id++ {
			reply.ID = id
			message, _, err := parser.ParseFrame(AppendFrame(nil, &reply))
			if err != nil {
				t.Fatal(err)
			}
			parsed = append(parsed, message)
		}
		for id, message := range parsed {
			if reply.ID = uint64(id); !reflect.DeepEqual(message, &reply) {
				t.Fatalf("message = %+v, expected %+v", message, reply)
			}
		}
		parser.Reset()
	}
}
