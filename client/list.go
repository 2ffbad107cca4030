package client

import (
	"context"

	"example.com/lodestar/internal/format/keylist"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/native"
)

// List is the answer to GetList.
type List struct {
	// Result is that of the list's own key. Exists is false if it has no children.
	Result
	// Keys names the children, in the list's order. Children[i] is the outcome for Keys[i].
	Keys     []string
	Children []KeyResult
}

// GetList reads the key of a list family and its children, in one request. The list and each child have their own
// versions, and are not from one snapshot: a child that was just deleted has Exists false. MinVersion applies
// only to the list. The error is the list's, or else the first KeyResult.Err of a child that is not nil.
//
// A second request reads the children past 1 MiB of values, and those that the server could not answer. With a near
// cache, the list and the children are always two requests, either of which that cache may answer.
func (c *Client) GetList(ctx context.Context, key string, options ...ReadOption) (List, error) {
	listOptions := mergeReadOptions(options)
	listOptions.ReadsChildren = c.nearCache == nil
	answer := c.runCall(ctx, &request{readOptions: listOptions}, []string{key}, make([]KeyResult, 0, 1))[0]
	if answer.Err != nil || !answer.Exists {
		return List{Result: answer.Result}, answer.Err
	}
	list, err := decodeList(&answer, listOptions.ReadsChildren)
	if err != nil {
		return List{Result: list.Result}, &InvalidError{Node: answer.Node, Reason: err.Error()}
	}
	var missingKeys []string
	for index := range list.Children {
		if list.Children[index].ReceivedAt.IsZero() {
			missingKeys = append(missingKeys, list.Keys[index])
		}
	}
	var missing []KeyResult
	if len(missingKeys) > 0 {
		missing = c.runCall(ctx, &request{readOptions: native.ReadOptions{IsStrict: listOptions.IsStrict, AllowsStale: listOptions.AllowsStale}}, missingKeys, nil)
	}
	for index := range list.Children {
		child := &list.Children[index]
		if child.ReceivedAt.IsZero() {
			*child, missing = missing[0], missing[1:]
		}
		if err == nil {
			err = child.Err
		}
	}
	return list, err
}

// decodeList leaves each child without a result zero.
func decodeList(answer *KeyResult, isBundle bool) (list List, err error) {
	var frames []byte
	if list.Result = answer.Result; isBundle {
		if list.Value, frames, err = native.SplitBundle(answer.Value); err != nil {
			return list, err
		}
	}
	if list.Keys, err = keylist.Decode(list.Value, true); err != nil {
		return list, err
	}
	list.Children = make([]KeyResult, len(list.Keys))
	return list, native.VisitBundleResults(frames, len(list.Keys), func(index int, result *frontend.Result) {
		child := &list.Children[index]
		child.Node, child.ReceivedAt = answer.Node, answer.ReceivedAt
		switch result.Status {
		case frontend.StatusOK:
			child.Version, child.Exists, child.IsStale, child.Source = uint64(result.Version), result.Exists, result.IsStale, Source(result.Source)
			if result.Exists {
				child.Value = result.Value
			}
		case frontend.StatusRefused:
			child.Err = &RefusedError{Node: answer.Node, Code: result.Code, RetryAfter: result.RetryAfter, Reason: result.Reason}
		default:
			child.Err = &InvalidError{Node: answer.Node, Reason: result.Reason}
		}
	})
}
