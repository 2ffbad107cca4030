package postgres

import (
	"context"
	"fmt"
	"hash/crc32"
	"slices"

	"example.com/lodestar/internal/connector/postgres/mapping"
)

// A published table rejects updates while it has no replica identity, so the set-up removes those without a mapping from the publication.
// Its config may be newer than the running origin's, or be a second fleet's. The origin therefore holds an advisory
// lock for each table that it maps. The key is a hash of the slot XOR the backend's process ID, followed by the table's OID.
// While the slot has an owner but no backend holds such a lock, as during a restart, that owner's tables are unknown, and none is removed.

const tableLockKey = "($1::int8 # pg_backend_pid()) << 32 | id::int8"

// tableLocksQuery takes the locks of the tables in $2, and releases those of $3.
const tableLocksQuery = `SELECT (SELECT count(pg_advisory_lock(` + tableLockKey + `)::text) FROM unnest($2::oid[]) AS id),
	(SELECT count(pg_advisory_unlock(` + tableLockKey + `)) FROM unnest($3::oid[]) AS id)`

// unmappedQuery lists the tables of publication $2 outside $3, and the set-up's indexes that no publication needs without those.
// $4 is true if a fleet owns the slot.
const unmappedQuery = `
WITH locked AS MATERIALIZED (
	SELECT objid FROM pg_locks WHERE locktype = 'advisory' AND classid::int8 = $1::int8 # pid
), unmapped AS MATERIALIZED (
	SELECT prrelid AS id, prrelid::regclass::text AS name, prrelid IN (TABLE locked) AS isFollowed, $4::bool AND NOT EXISTS (TABLE locked) AS isUnknown
	FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid WHERE pubname = $2 AND prrelid <> ALL ($3::oid[])
), published AS MATERIALIZED (
	SELECT relid FROM pg_publication, pg_get_publication_tables(pubname::text) WHERE pubname <> $2 UNION SELECT id FROM unmapped WHERE isFollowed OR isUnknown
)
SELECT (SELECT json_agg(unmapped ORDER BY name) FROM unmapped) AS tables, (SELECT json_agg(unused ORDER BY name) FROM (
	SELECT indexrelid::regclass::text AS name, indrelid::regclass::text AS tableName, indisreplident AS isIdentity FROM pg_class JOIN pg_index ON indexrelid = oid
	WHERE starts_with(relname, '` + mapping.IdentityIndexPrefix + `') AND indrelid <> ALL ($3::oid[])
	AND NOT EXISTS (SELECT FROM published WHERE relid = indrelid OR relid IN (SELECT pg_partition_ancestors(indrelid)))
) unused) AS indexes`

type unmappedFacts struct {
	Tables []struct {
		Name                  string
		IsFollowed, IsUnknown bool
	}
	Indexes []struct {
		Name, TableName string
		IsIdentity      bool
	}
}

func hashSlotName(slot string) string { return fmt.Sprint(crc32.ChecksumIEEE([]byte(slot))) }

// lockMappedTables makes the watcher's backend hold the locks of the tables in seen, and no others.
func (w *catalogWatcher) lockMappedTables(seen *observation) error {
	var ids []uint32
	for _, table := range seen.tables {
		addOnce(&ids, table.ID)
	}
	if slices.Sort(ids); slices.Equal(ids, w.lockedTableIDs) {
		return nil
	}
	// A lock that is taken twice outlasts one release.
	if _, err := queryText(w.ctx, w.catalog.conn, tableLocksQuery, hashSlotName(w.publication), mapping.FormatNumbers(ids), mapping.FormatNumbers(w.lockedTableIDs)); err != nil {
		return fmt.Errorf("take the advisory locks of the mapped tables: %w", err)
	}
	w.lockedTableIDs = ids
	return nil
}

// checkUnmappedTables adds the statements that undo the set-up of the tables outside seen.
func checkUnmappedTables(ctx context.Context, catalog *catalogReader, seen *observation, problems *mapping.Problems) error {
	var mappedIDs []uint32
	for _, table := range seen.tables {
		mappedIDs = append(mappedIDs, table.ListMemberIDs()...)
	}
	stored, err := loadSlotRecord(ctx, catalog.conn, catalog.publication)
	if err != nil {
		return err
	}
	var facts unmappedFacts
	if err := queryObject(ctx, catalog.conn, &facts, unmappedQuery, hashSlotName(catalog.publication), catalog.publication, mapping.FormatNumbers(mappedIDs), fmt.Sprint(stored.checkOwner(0, false) != nil)); err != nil {
		return fmt.Errorf("list the published tables without a mapping: %w", err)
	}
	for _, table := range facts.Tables {
		if table.IsUnknown {
			problems.AddNote("%s has no mapping here, but the slot's owner may map it: repeat the set-up while an origin of this release runs to remove it from publication %s", table.Name, catalog.publication)
			continue
		}
		if table.IsFollowed {
			problems.AddNote("%s has no mapping here, but the running origin maps it: after lodestar reload, repeat the set-up to remove it from publication %s", table.Name, catalog.publication)
			continue
		}
		problems.Add(mapping.Problem{
			Description: fmt.Sprintf("%s has no mapping but is in publication %s, so PostgreSQL would reject its updates without a replica identity", table.Name, catalog.publication),
			Statement:   "ALTER PUBLICATION " + mapping.QuoteIdentifier(catalog.publication) + " DROP TABLE ONLY " + table.Name, IsAdvisory: true, IsPrerequisite: true,
		})
	}
	for _, index := range facts.Indexes {
		if index.IsIdentity {
			problems.Add(mapping.Problem{
				Description: fmt.Sprintf("no publication needs the replica identity of %s", index.TableName), Cost: "a brief exclusive lock",
				Statement: "ALTER TABLE " + index.TableName + " REPLICA IDENTITY DEFAULT", IsAdvisory: true, IsPrerequisite: true,
			})
		}
		problems.Add(mapping.Problem{Description: "no mapping needs " + index.Name, Statement: "DROP INDEX CONCURRENTLY " + index.Name, IsAdvisory: true, IsConcurrent: true})
	}
	return nil
}
