// Package mapping relates key families to PostgreSQL tables, without I/O. It decides from
// a table's catalog rows whether a family can be served, and whether two states of those
// rows give every key the same value. Only differences that are known to be harmless do.
package mapping

// CatalogQuery describes tables as of its own snapshot, and takes no lock on them.
//
// It returns a row for each name in $1: the snapshot, a stamp, and a Table as JSON unless the stamp equals
// the one in $2. $3 holds each table's GetTypeIDs, $4 the schemas to search, and $5 the publication.
const CatalogQuery = `
SELECT pg_current_snapshot(), stamp, CASE WHEN stamp <> request.known_stamp THEN (` + descriptionQuery + `) END
FROM unnest($1::text[], $2::text[], $3::text[]) WITH ORDINALITY AS request(name, known_stamp, types, number),
	LATERAL (SELECT (` + rootQuery + `) AS id OFFSET 0) root,
	LATERAL (SELECT ARRAY(
		WITH RECURSIVE tree(id) AS (SELECT root.id UNION SELECT unnest(ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhparent = id)) FROM tree)
		TABLE tree) AS ids OFFSET 0) members,
	LATERAL (` + alterationQuery + `) alteration,
	LATERAL (` + stampQuery + `) stamps
ORDER BY request.number`

// rootQuery resolves a name. to_regclass would use a later snapshot than the statement's.
const rootQuery = `
SELECT id FROM parse_ident(request.name) AS parts,
	unnest(CASE cardinality(parts) WHEN 1 THEN $4::text[] ELSE ARRAY[parts[cardinality(parts) - 1]] END) WITH ORDINALITY AS path(schema, rank),
	LATERAL (SELECT (SELECT oid FROM pg_class WHERE relname = parts[cardinality(parts)]::name
		AND relnamespace = (SELECT oid FROM pg_namespace WHERE nspname = path.schema::name)) AS id OFFSET 0) found
WHERE id IS NOT NULL ORDER BY rank LIMIT 1`

// StatusExpression is the status of the transaction whose 32-bit ID is id. It widens that to the nearest 64-bit one.
// It is independent of search_path.
const StatusExpression = `(SELECT pg_catalog.pg_xact_status((base OPERATOR(pg_catalog.+) (id OPERATOR(pg_catalog.-) base)::bit(32)::integer)::pg_catalog.text::pg_catalog.xid8)
	FROM CAST(pg_catalog.pg_snapshot_xmax(pg_catalog.pg_current_snapshot())::pg_catalog.text AS bigint) AS base)`

// replacersQuery lists the transactions and subtransactions that may have replaced the catalog row named examined. SQL does
// not show whether its xmax is a transaction or a multixact, so it is read as each. It is independent of search_path.
const replacersQuery = `SELECT examined.xmax AS replacer UNION ALL SELECT xid FROM pg_catalog.pg_get_multixact_members((
		SELECT examined.xmax FROM pg_catalog.pg_class WHERE oid OPERATOR(pg_catalog.=) examined.tableoid AND pg_catalog.mxid_age(examined.xmax) OPERATOR(pg_catalog.>) 0
		AND pg_catalog.mxid_age(examined.xmax) OPERATOR(pg_catalog.<=) pg_catalog.mxid_age(relminmxid)
	)) WHERE mode OPERATOR(pg_catalog.=) ANY ('{nokeyupd,upd}')`

// isRecentExpression is true if replacer has been assigned and does not precede the snapshot's xmin. It is independent of search_path.
const isRecentExpression = `pg_catalog.age(replacer) OPERATOR(pg_catalog.>) 0
	AND pg_catalog.age(replacer) OPERATOR(pg_catalog.<=) pg_catalog.age(pg_catalog.pg_snapshot_xmin(pg_catalog.pg_current_snapshot())::pg_catalog.xid)`

// mayBeHiddenExpression is false if the snapshot shows the commit of replacer. A snapshot lists no subtransaction, so
// each older transaction that has committed since it may be the parent. It is independent of search_path.
const mayBeHiddenExpression = `pg_catalog.age(replacer) OPERATOR(pg_catalog.<=) pg_catalog.age(pg_catalog.pg_snapshot_xmax(pg_catalog.pg_current_snapshot())::pg_catalog.xid)
	OR EXISTS (SELECT FROM pg_catalog.pg_snapshot_xip(pg_catalog.pg_current_snapshot()) AS parent
		WHERE pg_catalog.age(replacer) OPERATOR(pg_catalog.<=) pg_catalog.age(parent::pg_catalog.xid) AND pg_catalog.pg_xact_status(parent) OPERATOR(pg_catalog.=) 'committed')`

// hiddenStatusesQuery lists the statuses of the replacers of examined, without those whose commits the snapshot
// shows. It also shows the row, so those only locked it. It is independent of search_path.
const hiddenStatusesQuery = `SELECT status FROM (
		SELECT replacer, CASE WHEN ` + isRecentExpression + ` THEN ` + StatusExpression + ` END AS status
		FROM (` + replacersQuery + `) replacers, CAST(replacer::pg_catalog.text AS bigint) AS id OFFSET 0
	) statuses WHERE CASE WHEN status OPERATOR(pg_catalog.=) 'committed' THEN ` + mayBeHiddenExpression + ` ELSE status IS NOT NULL END`

// alterationQuery finds DDL that the snapshot does not show, and that excludes no writer. Decoding follows
// such DDL from its commit record on, even while it waits for a synchronous standby and others overtake it.
const alterationQuery = `
SELECT EXISTS (SELECT FROM (
		SELECT tableoid, xmax FROM pg_publication WHERE pubname = $5::name
		UNION ALL SELECT tableoid, xmax FROM pg_publication_rel WHERE prrelid = root.id
		UNION ALL SELECT tableoid, xmax FROM pg_inherits WHERE inhrelid = ANY (members.ids)
		UNION ALL SELECT tableoid, xmax FROM pg_enum WHERE enumtypid = ANY (request.types::oid[])
		UNION ALL SELECT tableoid, xmax FROM pg_class WHERE oid = ANY (ARRAY(SELECT typrelid FROM pg_type WHERE oid = ANY (request.types::oid[])))
	) examined WHERE CASE WHEN xmax <> 0 THEN 'aborted' <> ANY (` + hiddenStatusesQuery + `) END) AS is_being_altered OFFSET 0`

// hasStatementActions is true if the table has a rule, or a trigger for each INSERT or UPDATE statement. The mask
// of tgtype has the bits for FOR EACH ROW (1), INSERT (4) and UPDATE (16). It is independent of search_path.
const hasStatementActions = `(EXISTS (SELECT FROM pg_catalog.pg_rewrite WHERE ev_class OPERATOR(pg_catalog.=) root.id) OR EXISTS (SELECT FROM pg_catalog.pg_trigger
	WHERE tgrelid OPERATOR(pg_catalog.=) root.id AND (tgtype::integer OPERATOR(pg_catalog.&) 21) OPERATOR(pg_catalog.=) ANY ('{4,16,20}')))`

// hasDeleteStatementTrigger is true if a trigger runs once for each DELETE, whose flag in tgtype is 8.
const hasDeleteStatementTrigger = `EXISTS (SELECT FROM pg_catalog.pg_trigger
	WHERE tgrelid OPERATOR(pg_catalog.=) root.id AND (tgtype::integer OPERATOR(pg_catalog.&) 9) OPERATOR(pg_catalog.=) 8)`

// stampQuery hashes the version of each catalog row that a Definition depends on.
const stampQuery = `
SELECT encode(sha256(convert_to(ROW(
	request.types, is_being_altered, ` + hasStatementActions + `, current_setting('lc_monetary'),
	ARRAY(SELECT ROW(oid, xmin) FROM pg_class WHERE oid = ANY (members.ids)),
	ARRAY(SELECT xmin FROM pg_inherits WHERE inhrelid = ANY (members.ids)),
	ARRAY(SELECT xmin FROM pg_index WHERE indrelid = ANY (members.ids)),
	ARRAY(SELECT ROW(oid, xmin) FROM pg_constraint WHERE conrelid = root.id AND contype IN ('p', 'u')),
	ARRAY(SELECT ROW(oid, xmin) FROM pg_cast WHERE castsource = ANY (request.types::oid[]) AND casttarget = 'json'::regtype),
	ARRAY(SELECT ROW(oid, xmin, (SELECT xmin FROM pg_namespace WHERE oid = collnamespace)) FROM pg_collation
		WHERE oid = ANY (ARRAY(SELECT unnest(indcollation::oid[]) FROM pg_index WHERE indrelid = root.id))),
	ARRAY(SELECT xmin FROM pg_attribute WHERE attnum > 0
		AND attrelid = ANY (root.id || ARRAY(SELECT typrelid FROM pg_type WHERE oid = ANY (request.types::oid[])))),
	ARRAY(SELECT xmin FROM pg_enum WHERE enumtypid = ANY (request.types::oid[])),
	ARRAY(SELECT ROW(oid, xmin) FROM pg_publication_rel WHERE prrelid = root.id),
	(SELECT xmin FROM pg_publication WHERE pubname = $5::name),
	(SELECT xmin FROM pg_namespace WHERE oid = (SELECT relnamespace FROM pg_class WHERE oid = root.id))
)::text, 'UTF8')), 'hex') AS stamp OFFSET 0`

// A definition is the whole catalog row without these fields, so a field that a later
// release adds counts as harmful. Each decoded change is checked for its replica identity.
const (
	harmlessTableFields = `'{relname,relnamespace,relowner,relacl,reloptions,relpages,reltuples,relallvisible,relallfrozen,relfrozenxid,relminmxid,
		relnatts,relchecks,reltoastrelid,relhasindex,relhasrules,relhastriggers,relhassubclass,relreplident}'::text[]`
	harmlessColumnFields = `'{attacl,attoptions,attstattarget,attnotnull,atthasdef,attidentity,attstorage,attcompression}'::text[]`
)

const descriptionQuery = `
SELECT to_json(description) FROM (SELECT root.id::int8 AS id, is_being_altered AS isBeingAltered, ` + hasStatementActions + ` AS hasStatementActions,
	current_setting('server_version_num')::int >= 180000 AS canPublishGenerated, current_setting('server_version_num')::int AS serverVersion,
	current_setting('max_locks_per_transaction')::int8 * (current_setting('max_connections')::int + current_setting('max_prepared_transactions')::int) AS lockTableSize,
	(SELECT json_agg(m ORDER BY m.id) FROM (` + membersQuery + `) m) AS members,
	(SELECT json_agg(c ORDER BY c.number) FROM (` + columnsQuery + `) c) AS columns,
	(SELECT json_object_agg(t.id, t) FROM (` + typesQuery + `) t) AS types,
	(SELECT to_json(p) FROM (` + publicationQuery + `) p) AS publication) description`

// creationQuery returns a row that only the creation of table c writes: its row type's dependency on it. A GRANT rewrites even a system column's row.
const creationQuery = `SELECT xmin, cmin, xmax FROM pg_depend WHERE classid = 'pg_type'::regclass AND objid = c.reltype AND refobjid = c.oid AND deptype = 'i'`

// ATTACH PARTITION and DETACH PARTITION update the row of each user column. A row that the
// command that created the table wrote, and that is inherited, thus shows that neither has run. So does one of the
// next command ID, which stores the inherited defaults: an insert before an ATTACH PARTITION would have used that ID.
const membersQuery = `
SELECT c.oid::int8 AS id, (SELECT quote_ident(nspname) FROM pg_namespace WHERE oid = relnamespace) AS schema, quote_ident(relname) AS name,
	relkind AS kind, relpersistence AS persistence, relispartition AS isPartition, relrowsecurity AS hasRowSecurity, relreplident = 'f' AS hasFullIdentity, relreplident = 'i' AS hasIndexIdentity,
	(to_jsonb(c) - ` + harmlessTableFields + `)::text AS definition, c.xmin::text AS version, relnatts AS columnCount,
	(SELECT xmin::text FROM pg_namespace WHERE oid = relnamespace) AS schemaVersion,
	ARRAY(SELECT xmin FROM pg_index WHERE indrelid = c.oid AND ` + isIdentityIndex + `)::text AS identityVersion,
	ARRAY(SELECT xmin FROM pg_inherits WHERE inhrelid = c.oid)::text AS link,
	(SELECT xmin::text::int8 FROM (` + creationQuery + `) created) AS creatorID,
	relfilenode IN (0, c.oid) AND EXISTS (SELECT FROM (` + creationQuery + `) created, pg_attribute inherited
		WHERE inherited.attrelid = c.oid AND inherited.attinhcount > 0
		AND inherited.xmin = created.xmin AND inherited.cmin::text::int8 - created.cmin::text::int8 IN (0, 1)
		AND inherited.xmax = 0 AND created.xmax = 0) AS isCreatedEmpty,
	CASE WHEN relispartition THEN (SELECT inhparent::int8 FROM pg_inherits WHERE inhrelid = c.oid) END AS parentID, partition_key.*,
	(SELECT count(*) FROM pg_index WHERE indrelid = c.oid) AS indexCount,
	(SELECT json_agg(i ORDER BY i.id) FROM (` + indexesQuery + ` AND indpred IS NULL AND indisunique AND indimmediate) i) AS indexes,
	(SELECT json_agg(i ORDER BY i.id) FROM (` + indexesQuery + ` AND indpred IS NULL AND NOT (indisunique AND indimmediate) AND ` + isBTree + `) i) AS otherIndexes,
	(SELECT json_agg(i ORDER BY i.id) FROM (` + indexesQuery + ` AND indpred IS NOT NULL AND indisunique AND indimmediate) i) AS partialIndexes,
	(SELECT json_agg(i ORDER BY i.id) FROM (` + indexesQuery + ` AND indpred IS NOT NULL AND NOT (indisunique AND indimmediate) AND ` + isBTree + `) i) AS otherPartialIndexes
FROM pg_class c, LATERAL (` + partitionKeyQuery + `) partition_key WHERE c.oid = ANY (members.ids)`

const partitionKeyQuery = `
SELECT array_agg(coalesce((SELECT attname FROM pg_attribute WHERE attrelid = c.oid AND attnum = number), '')) AS partitionColumns,
	bool_and(EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attnum = number AND attcollation = collation_id)
		AND (SELECT opcdefault FROM pg_opclass WHERE oid = class_id)) AS hasDefaultComparison
FROM pg_partitioned_table, unnest(partattrs::int2[], partcollation::oid[], partclass::oid[]) AS part(number, collation_id, class_id)
WHERE partrelid = c.oid AND c.relkind = 'p'`

const isIdentityIndex = `(c.relreplident = 'd' AND indisprimary OR c.relreplident = 'i' AND indisreplident)`

const isBTree = `(SELECT relam FROM pg_class WHERE oid = indexrelid) = (SELECT oid FROM pg_am WHERE amname = 'btree')`

// indexSignature is equal for two indexes on the same columns if they have the same order.
const indexSignature = `ROW(indclass, indcollation, indoption)::text`

// A constraint's OID, unlike its index's, survives REINDEX CONCURRENTLY.
const indexesQuery = `
SELECT coalesce((SELECT oid FROM pg_constraint WHERE conrelid = indrelid AND conindid = indexrelid AND contype IN ('p', 'u')), indexrelid)::int8 AS id, indexrelid::int8 AS relationID,
	(SELECT quote_ident(relname) FROM pg_class WHERE oid = indexrelid) AS name, indisprimary AS isPrimary, indcheckxmin AS checksXmin, ` + indexSignature + ` AS signature,
	indoption::int2[] AS options, ROW(indcollation, ARRAY(SELECT (SELECT opcfamily FROM pg_opclass WHERE oid = class_id) FROM unnest(indclass::oid[]) AS class_id))::text AS comparison,
	` + isIdentityIndex + ` AS isIdentity, NOT ` + isBTree + ` AS isUnordered,
	ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = indrelid AND attnum = ANY (indkey[0:indnkeyatts - 1]) ORDER BY array_position(indkey, attnum)) AS columns,
	CASE WHEN c.oid = root.id THEN (SELECT json_object_agg(o.name, o) FROM (` + orderingsQuery + `) o) END AS orderings,
	CASE WHEN indpred IS NOT NULL THEN (SELECT to_json(p) FROM (` + predicateQuery + `) p) END AS predicate
FROM pg_index WHERE indrelid = c.oid AND indisvalid AND indexprs IS NULL`

// The bits of indoption are DESC and NULLS FIRST. The keys of operators are the strategy numbers of B-trees.
// A statement needs USAGE on the schema of each name, so it leaves the column's own collation implicit.
const orderingsQuery = `
SELECT attname AS name, options & 1 <> 0 AS isDescending, options & 2 <> 0 AS hasNullsFirst,
	collnamespace::regnamespace || '.' || quote_ident(collname) AS collation, typnamespace::regnamespace || '.' || quote_ident(typname) AS type,
	operators, array_remove(operator_schemas || collnamespace || typnamespace, NULL)::regnamespace[]::text[] AS schemas
FROM unnest(indkey::int2[], indcollation::oid[], indclass::oid[], indoption::int2[]) AS part(number, collation_id, class_id, options)
	JOIN pg_attribute ON attrelid = indrelid AND attnum = part.number JOIN pg_opclass ON pg_opclass.oid = class_id
	LEFT JOIN pg_collation ON pg_collation.oid = collation_id AND collation_id <> attcollation
	LEFT JOIN pg_type ON pg_type.oid = opcintype AND typtype <> 'p',
	LATERAL (SELECT json_object_agg(amopstrategy, format('OPERATOR(%s.%s)', oprnamespace::regnamespace, oprname)) AS operators, array_agg(oprnamespace) AS operator_schemas
		FROM pg_amop JOIN pg_operator ON pg_operator.oid = amopopr WHERE amopfamily = opcfamily AND amoplefttype = opcintype AND amoprighttype = opcintype) family`

// mayBeInvalidJSONB is true for every added default whose json parts jsonb rejects: for a NUL, a lone surrogate, a huge number or deep nesting.
// Each level of quoting doubles a backslash, so a run of another length has a literal one, which separates a pair.
const mayBeInvalidJSONB = `(regexp_replace(attmissingval::text, $$(?<!\\)(\\|\\{2}|\\{4}|\\{8}|\\{16}|\\{32})ud[89ab][0-9a-f]{2}\1ud[c-f]$$, '', 'gi') ~* $$\\u(0000|d[89a-f])|[0-9]e[-+]?[0-9]{4}|([0-9]{250}){4}$$
	OR length(attmissingval::text) - length(translate(attmissingval::text, '[{', '')) > 1000)`

// columnObject is a column's catalog row. Stored hashes depend on its conversion to jsonb, so it has another form only
// if that may fail: if an added default contains such json, or a type whose cast to json runs a user's function.
const columnObject = `CASE WHEN atthasmissing AND EXISTS (
		WITH RECURSIVE used(id) AS (SELECT atttypid UNION ` + nextTypesQuery + `)
		SELECT FROM used WHERE id = 'json'::regtype AND ` + mayBeInvalidJSONB + ` OR EXISTS (SELECT FROM pg_cast JOIN pg_proc ON pg_proc.oid = castfunc
			WHERE castsource = id AND casttarget = 'json'::regtype AND probin IS NULL))
	THEN jsonb_build_object('fields', ROW(attrelid, attname, atttypid, attnum, atttypmod, attcollation, attgenerated, attinhcount, attmissingval::text)::text)
	ELSE to_jsonb(a) END`

const columnsQuery = `
SELECT attname AS name, attnum AS number, xmin::text::int8 AS version, atttypid::int8 AS typeID, atttypmod AS modifier, format_type(atttypid, atttypmod) AS typeName,
	attgenerated AS generation, attnotnull AS isNotNull, attidentity = 'a' AS isAlwaysIdentity, (` + columnObject + ` - ` + harmlessColumnFields + `)::text AS definition,
	EXISTS (SELECT FROM pg_attribute WHERE attrelid = ANY (members.ids) AND attname = a.attname AND atthasmissing) AS hasAddedDefault,
	coalesce((SELECT collisdeterministic FROM pg_collation WHERE oid = attcollation), true) AS isDeterministic
FROM pg_attribute a WHERE attrelid = root.id AND attnum > 0 AND NOT attisdropped`

const typeParts = `array_remove(ARRAY[t.typelem, t.typbasetype]
	|| ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0)
	|| ARRAY(SELECT rngsubtype FROM pg_range WHERE rngtypid = t.oid OR rngmultitypid = t.oid), 0::oid)`

// nextTypesQuery lists the types from which those in used are built.
const nextTypesQuery = `SELECT unnest((SELECT ` + typeParts + ` FROM pg_type t WHERE t.oid = used.id)) FROM used`

// A label's xmin shows a rename that was reverted.
const typesQuery = `
SELECT t.oid::int8 AS id, typbasetype::int8 AS baseID, typelem::int8 AS elementID, typarray::int8 AS arrayID, typtypmod AS modifier, typname AS name, typdelim AS delimiter, typlen < 0 AS hasVariableSize,
	` + typeParts + `::int8[] AS partIDs,
	ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0 AND NOT attisdropped ORDER BY attnum)::int8[] AS attributeIDs,
	(SELECT proname FROM pg_proc WHERE oid = typoutput) AS output, (SELECT provolatile = 'i' FROM pg_proc WHERE oid = typoutput) AS isImmutable,
	(SELECT json_object_agg(enumlabel, json_build_object('id', oid::int8, 'version', xmin::text::int8)) FROM pg_enum WHERE enumtypid = t.oid) AS labels,
	ROW(ARRAY(SELECT ROW(oid, xmin) FROM pg_enum WHERE enumtypid = t.oid ORDER BY oid),
		ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0 ORDER BY attnum),
		CASE WHEN t.oid = 'money'::regtype THEN current_setting('lc_monetary') END)::text AS definition
FROM pg_type t WHERE t.oid = ANY (ARRAY(
	WITH RECURSIVE used(id) AS (SELECT atttypid FROM pg_attribute WHERE attrelid = root.id AND attnum > 0
		UNION ` + nextTypesQuery + `)
	TABLE used))`

const publicationQuery = `
SELECT pubinsert AND pubupdate AND pubdelete AND pubtruncate AND pubviaroot AS isComplete, to_jsonb(p) ->> 'pubgencols' = 's' AS hasGeneratedColumns,
	r.oid IS NOT NULL AS hasTable, prqual IS NOT NULL OR prattrs IS NOT NULL AS isFiltered,
	ROW(p.oid, p.xmin, r.oid)::text AS definition
FROM pg_publication p LEFT JOIN pg_publication_rel r ON prpubid = p.oid AND prrelid = root.id WHERE pubname = $5::name`
