package client

import (
	"context"
	"errors"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
)

// ErrConditionFailed is the error of a SetIf or DeleteIf whose key did not meet the condition. Nothing was written.
var ErrConditionFailed = errors.New("lodestar: the key does not meet the write's condition")

// Condition is what a write requires of its key. The origin decides it, atomically with the write.
type Condition struct{ required *keyspace.Condition }

// IfAbsent requires that the key have no value.
func IfAbsent() Condition { return Condition{&keyspace.Condition{Kind: keyspace.ConditionAbsent}} }

// IfPresent requires that the key have a value.
func IfPresent() Condition { return Condition{&keyspace.Condition{Kind: keyspace.ConditionPresent}} }

// IfEqual requires that a read of the key would return exactly value. It does not retain value.
func IfEqual(value []byte) Condition { return Condition{keyspace.NewEqualCondition(value)} }

// IfMatch requires that the key still have the value and the version of read. Unlike IfEqual, it
// fails for a value that has been changed and changed back. If read has no value, it is IfAbsent.
func IfMatch(read Result) Condition {
	if !read.Exists {
		return IfAbsent()
	}
	tag := keyspace.MakeEntityTag(keyspace.Version(read.Version), read.Value)
	return Condition{&keyspace.Condition{Kind: keyspace.ConditionMatch, Tags: []keyspace.EntityTag{tag}}}
}

// SetIf is Set if the key meets condition, and otherwise returns ErrConditionFailed. To try again, read the key with Strict.
func (c *Client) SetIf(ctx context.Context, key string, value []byte, condition Condition) (WriteResult, error) {
	if condition.required == nil {
		return WriteResult{}, &InvalidError{Reason: "the condition is the zero value, expected a result of IfAbsent, IfPresent, IfEqual or IfMatch"}
	}
	return c.writeKey(ctx, key, &request{kind: frontend.OperationSet, value: value, condition: condition.required})
}

// DeleteIf is Delete if the key meets condition, and otherwise returns ErrConditionFailed. The condition must require a value.
func (c *Client) DeleteIf(ctx context.Context, key string, condition Condition) (WriteResult, error) {
	if condition.required == nil || !condition.required.AllowsDelete() {
		return WriteResult{}, &InvalidError{Reason: "the condition of a delete requires no value, expected IfPresent, IfEqual, or IfMatch of a key that exists"}
	}
	return c.writeKey(ctx, key, &request{kind: frontend.OperationDelete, condition: condition.required})
}
