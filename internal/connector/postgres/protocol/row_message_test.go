package protocol

import (
	"reflect"
	"testing"
)

func TestTruncatedRowMessageIsAnError(t *testing.T) {
	const update = "U\x00\x00\x00\x09\x00\x00\x00\x07O\x00\x02t\x00\x00\x00\x011nN\x00\x02ut\x00\x00\x00\x00"
	var row RowMessage
	expected := RowMessage{SubtransactionID: 9, RelationID: 7, OldTuple: []TupleColumn{{Text: []byte("1")}, {}}, NewTuple: []TupleColumn{{IsUnchanged: true}, {Text: []byte{}}}}
	if err := row.Parse([]byte(update), true); err != nil || !reflect.DeepEqual(row, expected) {
		t.Fatalf("message is %v (%v), expected the rows ('1', NULL) and (unchanged, '')", row, err)
	}
	for size := len(update) - 8; size < len(update); size++ {
		if err := row.Parse([]byte(update[:size]), true); err == nil {
			t.Errorf("the first %d bytes parse as %v, expected an error", size, row)
		}
	}
}
