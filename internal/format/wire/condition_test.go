package wire

import (
	"errors"
	"reflect"
	"testing"

	"example.com/lodestar/internal/keyspace"
)

// version5Write decodes the fields that the releases before Version6 know.
type version5Write Write

func (m *version5Write) Code(c *Codec) {
	Int(c, &m.ID)
	Bytes(c, &m.Key)
	Bytes(c, &m.Value)
	Bool(c, &m.IsDelete)
	Int(c, &m.Deadline)
	Bool(c, &m.ReturnsState)
}

func TestEarlierReleaseRejectsAConditionalWrite(t *testing.T) {
	tags := []keyspace.EntityTag{{Version: 1, ValueHash: 2}}
	for _, condition := range []*keyspace.Condition{
		nil, {Kind: keyspace.ConditionAbsent}, {Kind: keyspace.ConditionPresent}, keyspace.NewEqualCondition(nil),
		{Kind: keyspace.ConditionMatch, Tags: tags}, {Kind: keyspace.ConditionNoneMatch, Tags: tags},
	} {
		encoded := runCodec(Codec{version: Version5}, &Write{Key: []byte("k"), Condition: condition}).data
		if err := Decode(encoded, new(version5Write)); errors.Is(err, ErrMalformed) != (condition != nil) {
			t.Errorf("error of an earlier release for the condition %+v is %v, expected one only for a condition", condition, err)
		}
		decoded := Write{Condition: new(keyspace.Condition)}
		if err := Decode(encoded, &decoded); err != nil || !reflect.DeepEqual(decoded.Condition, condition) {
			t.Errorf("decoded condition is %+v with error %v, expected %+v", decoded.Condition, err, condition)
		}
	}
}
