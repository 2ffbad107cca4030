package keylist

import (
	"slices"
	"strings"
	"testing"
)

func TestDecodeIsTheInverseOfEncode(t *testing.T) {
	for _, expected := range [][]string{{"a:{1}", "b"}, {`"`, `\`, "<é>", "\t"}, slices.Repeat([]string{"a"}, MaxKeyCount)} {
		if keys, err := Decode(Encode(expected), true); err != nil || !slices.Equal(keys, expected) {
			t.Errorf("keys are %.100q (%v), expected %.100q", keys, err, expected)
		}
	}
}

func TestValueThatNoRequestCouldFollowIsAnError(t *testing.T) {
	for _, value := range []string{"", "null", "{}", "[1]", "[null]", `[""]`, `["` + strings.Repeat("k", 1025) + `"]`, string(Encode(slices.Repeat([]string{"a"}, MaxKeyCount+1)))} {
		if keys, err := Decode([]byte(value), true); err == nil {
			t.Errorf("%.40q has %d keys, expected an error", value, len(keys))
		}
	}
}
