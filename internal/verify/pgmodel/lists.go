package pgmodel

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/redis/go-redis/v9"
)

// A table with two key columns has a list family: the keys of its first family, by the first column. The ordinals 2n and 2n+1 share a list.

const (
	listFamilySuffix = "list"
	// listEffect is in every list that has a child. A write's token is in none.
	listEffect = "["
)

func isListKey(key string) bool { return strings.Contains(key, listFamilySuffix+":{") }

// listListKeys returns the keys of the lists of the ordinals from firstRow up to endRow, each once.
func (t *table) listListKeys(firstRow, endRow int) []string {
	return slices.Compact(slices.DeleteFunc(t.listKeys(firstRow, endRow), func(key string) bool { return !isListKey(key) }))
}

// formatList returns the value of an ordinal's list. Each second key column's order is that of its texts.
func (s *sample) formatList(ordinal int) string {
	if s.rows == nil {
		return valueUndefined
	}
	var childKeys []string
	id := s.table.listKeyTexts(ordinal)[0]
	for _, texts := range s.keyTexts {
		if texts[0] == id {
			childKeys = append(childKeys, s.table.families[0].buildKey(texts))
		}
	}
	if slices.Sort(childKeys); childKeys == nil {
		return valueAbsent
	}
	return encodeJSON(slices.Compact(childKeys))
}

// readLists reads keys with LS.LIST, and records the fresh replies for the lists and for their children. It returns the first other one.
func (c *client) readLists(ctx context.Context, server keyServer, keys []string, isStrict bool) (firstErr error) {
	commands, template := sendReads(ctx, server, "LS.LIST", keys, isStrict)
	for index, command := range commands {
		reply, err := command.Slice()
		if err != nil {
			firstErr = cmp.Or(firstErr, fmt.Errorf("read list %s at %s: %w", keys[index], server.name, err))
			continue
		}
		childKeys, results := reply[3].([]any), reply[4].([]any)
		list := []any{nil, reply[0], reply[1], reply[2]}
		if len(childKeys) > 0 {
			list[0] = encodeJSON(childKeys)
		}
		_, err = c.recordReply(template, keys[index], redis.NewCmdResult(list, nil))
		firstErr = cmp.Or(firstErr, err)
		for childIndex, childKey := range childKeys {
			failure, _ := results[childIndex].(error)
			_, err = c.recordReply(template, childKey.(string), redis.NewCmdResult(results[childIndex], failure))
			firstErr = cmp.Or(firstErr, err)
		}
	}
	return firstErr
}
