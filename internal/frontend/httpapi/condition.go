package httpapi

import (
	"fmt"
	"net/http"
	"strings"

	"example.com/lodestar/internal/keyspace"
)

const (
	entityTagFormat = `"%d-%016x"`
	reasonUnmet     = "the key does not meet the request's If-Match or If-None-Match, so nothing was written; read the key again"
)

// parseCondition returns the precondition of a write (RFC 9110, section 13.1), or nil.
func parseCondition(header http.Header, isDelete bool) (*keyspace.Condition, error) {
	match, noneMatch := header["If-Match"], header["If-None-Match"]
	switch {
	case len(noneMatch) > 0 && isDelete:
		return nil, newStatusError(http.StatusBadRequest, "header If-None-Match is not supported with this method; send If-Match")
	case len(noneMatch) > 0 && len(match) > 0:
		return nil, newStatusError(http.StatusBadRequest, "the request has both If-Match and If-None-Match, expected one of them")
	case len(match) > 0:
		return parseEntityTags("If-Match", match, keyspace.ConditionMatch, keyspace.ConditionPresent)
	case len(noneMatch) > 0:
		return parseEntityTags("If-None-Match", noneMatch, keyspace.ConditionNoneMatch, keyspace.ConditionAbsent)
	default:
		return nil, nil
	}
}

// parseEntityTags returns a condition of wildcardKind for *, and otherwise one of listKind. That omits each tag that no value can have.
func parseEntityTags(name string, fields []string, listKind, wildcardKind keyspace.ConditionKind) (*keyspace.Condition, error) {
	list := strings.Join(fields, ",")
	if strings.TrimSpace(list) == "*" {
		return &keyspace.Condition{Kind: wildcardKind}, nil
	}
	condition := &keyspace.Condition{Kind: listKind}
	for rest, count := strings.Trim(list, ", \t"), 1; rest != "" || count == 1; rest, count = strings.TrimLeft(rest, ", \t"), count+1 {
		quoted, isWeak := strings.CutPrefix(rest, "W/")
		end := strings.IndexByte(quoted[min(1, len(quoted)):], '"') + 2
		if !strings.HasPrefix(quoted, `"`) || end == 1 || count > keyspace.MaxConditionTags {
			return nil, newStatusError(http.StatusBadRequest, "header %s is %.64q, expected * or up to %d values of ETag, each with its double quotes", name, list, keyspace.MaxConditionTags)
		}
		quoted, rest = quoted[:end], quoted[end:]
		var tag keyspace.EntityTag
		_, _ = fmt.Sscanf(quoted, entityTagFormat, &tag.Version, &tag.ValueHash) // Only its own spelling matches a tag.
		// If-Match uses the strong comparison, and If-None-Match the weak one.
		if fmt.Sprintf(entityTagFormat, tag.Version, tag.ValueHash) == quoted && (!isWeak || listKind == keyspace.ConditionNoneMatch) {
			condition.Tags = append(condition.Tags, tag)
		}
	}
	return condition, nil
}
