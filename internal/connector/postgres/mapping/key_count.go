package mapping

// KeyCountsQuery estimates the keys that a scan of each family finds, as a JSON object by name. $2 is a JSON object from each name to its KeyCountRequest.
// It takes no lock. Without statistics that the role may read, a family has a key for each row.
const KeyCountsQuery = `
SELECT json_object_agg(name, (SELECT coalesce(sum(least(row_count * (1 - null_share), CASE WHEN "IsList" THEN value_count END)), 0)::int8
	FROM (SELECT greatest(reltuples, 0) AS row_count, relname, relnamespace FROM pg_class WHERE oid = ANY ("RelationIDs") AND relkind IN ('r', 'i')) relation,
	LATERAL (SELECT coalesce(max(null_frac), 0) AS null_share, max(greatest(n_distinct, -n_distinct * row_count)) AS value_count FROM pg_stats
		WHERE schemaname = (SELECT nspname FROM pg_namespace WHERE oid = relnamespace) AND tablename = relname AND attname = ANY ("KeyColumns")) statistics))
FROM json_each($2::json) AS request(name, fields), json_to_record(fields) AS family("RelationIDs" oid[], "KeyColumns" name[], "IsList" boolean)`

// KeyCountRequest describes one family to KeyCountsQuery.
type KeyCountRequest struct {
	// RelationIDs lists the tables that hold the family's rows, or their partial indexes.
	RelationIDs []uint32
	KeyColumns  []string
	IsList      bool
}

// BuildKeyCountRequest returns the family's part of the argument of KeyCountsQuery.
func (f *Family) BuildKeyCountRequest() KeyCountRequest {
	request := KeyCountRequest{RelationIDs: f.Table.ListMemberIDs(), KeyColumns: f.template.Columns, IsList: f.IsList()}
	if f.partialIndex == nil || f.IsList() {
		return request
	}
	for position, member := range f.Table.Members {
		if index := member.findIndexInOrderOf(f.partialIndex); index != nil {
			request.RelationIDs[position] = index.ID
		}
	}
	return request
}
