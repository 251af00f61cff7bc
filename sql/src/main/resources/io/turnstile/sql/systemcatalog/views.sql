-- The system views. Each has a name on a line of its own, and a query that ends with a semicolon.

pg_catalog.pg_tables
SELECT n.nspname AS schemaname, c.relname AS tablename, pg_get_userbyid(c.relowner) AS tableowner,
  NULL::name AS tablespace, c.relhasindex AS hasindexes, c.relhasrules AS hasrules,
  c.relhastriggers AS hastriggers, c.relrowsecurity AS rowsecurity
FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
WHERE c.relkind = 'r';

pg_catalog.pg_publication_tables
SELECT p.pubname, n.nspname AS schemaname, c.relname AS tablename,
  ARRAY(SELECT a.attname FROM pg_attribute a
    WHERE a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped ORDER BY a.attnum) AS attnames,
  NULL::text AS rowfilter
FROM pg_publication p, pg_get_publication_tables(p.pubname) t, pg_class c, pg_namespace n
WHERE c.oid = t.relid AND n.oid = c.relnamespace;

pg_catalog.pg_views
SELECT n.nspname AS schemaname, c.relname AS viewname, pg_get_userbyid(c.relowner) AS viewowner,
  pg_get_viewdef(c.oid) AS definition
FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
WHERE c.relkind = 'v';

pg_catalog.pg_indexes
SELECT n.nspname AS schemaname, t.relname AS tablename, c.relname AS indexname,
  NULL::name AS tablespace, pg_get_indexdef(c.oid) AS indexdef
FROM pg_index i JOIN pg_class c ON c.oid = i.indexrelid JOIN pg_class t ON t.oid = i.indrelid
JOIN pg_namespace n ON n.oid = c.relnamespace;

pg_catalog.pg_sequences
SELECT n.nspname AS schemaname, c.relname AS sequencename,
  pg_get_userbyid(c.relowner) AS sequenceowner, s.seqtypid::regtype AS data_type,
  s.seqstart AS start_value, s.seqmin AS min_value, s.seqmax AS max_value,
  s.seqincrement AS increment_by, s.seqcycle AS cycle, s.seqcache AS cache_size,
  CASE WHEN has_sequence_privilege(c.oid, 'SELECT,USAGE') THEN pg_sequence_last_value(c.oid) END AS last_value
FROM pg_sequence s JOIN pg_class c ON c.oid = s.seqrelid JOIN pg_namespace n ON n.oid = c.relnamespace;

pg_catalog.pg_user
SELECT rolname AS usename, oid AS usesysid, rolcreatedb AS usecreatedb, rolsuper AS usesuper,
  rolreplication AS userepl, rolbypassrls AS usebypassrls, rolpassword AS passwd,
  rolvaliduntil AS valuntil, rolconfig AS useconfig
FROM pg_roles
WHERE rolcanlogin;

information_schema.schemata
SELECT current_database() AS catalog_name, nspname AS schema_name,
  pg_get_userbyid(nspowner) AS schema_owner
FROM pg_namespace;

information_schema.tables
SELECT current_database() AS table_catalog, n.nspname AS table_schema, c.relname AS table_name,
  (CASE c.relkind WHEN 'r' THEN 'BASE TABLE' ELSE 'VIEW' END)::varchar AS table_type,
  (CASE WHEN c.relkind = 'r' AND n.nspname <> 'pg_catalog' THEN 'YES' ELSE 'NO' END)::varchar(3) AS is_insertable_into,
  'NO'::varchar(3) AS is_typed
FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
WHERE c.relkind IN ('r', 'v');

information_schema.table_privileges
SELECT pg_get_userbyid(p.grantor) AS grantor,
  CASE p.grantee WHEN 0 THEN 'PUBLIC'::name ELSE pg_get_userbyid(p.grantee) END AS grantee,
  current_database() AS table_catalog, n.nspname AS table_schema, c.relname AS table_name,
  p.privilege_type::varchar AS privilege_type,
  (CASE WHEN p.is_grantable OR pg_has_role(p.grantee, c.relowner, 'USAGE') THEN 'YES' ELSE 'NO' END)::varchar(3) AS is_grantable,
  (CASE p.privilege_type WHEN 'SELECT' THEN 'YES' ELSE 'NO' END)::varchar(3) AS with_hierarchy
FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace, aclexplode(coalesce(c.relacl, acldefault('r', c.relowner))) p
WHERE c.relkind IN ('r', 'v') AND (p.grantee = 0 OR pg_has_role(p.grantor, 'USAGE') OR pg_has_role(p.grantee, 'USAGE'));

information_schema.role_table_grants
SELECT * FROM information_schema.table_privileges
WHERE pg_has_role(grantor, 'USAGE') OR grantee <> 'PUBLIC';

information_schema.views
SELECT current_database() AS table_catalog, schemaname AS table_schema, viewname AS table_name,
  definition::varchar AS view_definition, 'NONE'::varchar AS check_option,
  'NO'::varchar(3) AS is_updatable, 'NO'::varchar(3) AS is_insertable_into
FROM pg_views;

information_schema.columns
SELECT current_database() AS table_catalog, n.nspname AS table_schema, c.relname AS table_name,
  a.attname AS column_name, a.attnum::int AS ordinal_position,
  (CASE a.attgenerated WHEN '' THEN pg_get_expr(d.adbin, d.adrelid) END)::varchar AS column_default,
  (CASE WHEN a.attnotnull THEN 'NO' ELSE 'YES' END)::varchar(3) AS is_nullable,
  (CASE WHEN t.typcategory = 'A' THEN 'ARRAY' WHEN t.typtype = 'e' THEN 'USER-DEFINED'
    ELSE format_type(t.oid, NULL) END)::varchar AS data_type,
  information_schema._pg_char_max_length(t.oid, a.atttypmod) AS character_maximum_length,
  CASE WHEN t.typname IN ('text', 'varchar', 'bpchar')
    THEN CASE WHEN a.atttypmod < 0 THEN 1 << 30 ELSE 4 * (a.atttypmod - 4) END END AS character_octet_length,
  CASE WHEN t.typname IN ('int2', 'int4', 'int8') THEN 8 * t.typlen
    WHEN t.typname = 'float4' THEN 24 WHEN t.typname = 'float8' THEN 53
    WHEN t.typname = 'numeric' AND a.atttypmod >= 0 THEN (a.atttypmod - 4) >> 16 END AS numeric_precision,
  CASE WHEN t.typname IN ('int2', 'int4', 'int8', 'float4', 'float8') THEN 2
    WHEN t.typname = 'numeric' THEN 10 END AS numeric_precision_radix,
  CASE WHEN t.typname IN ('int2', 'int4', 'int8') THEN 0
    WHEN t.typname = 'numeric' AND a.atttypmod >= 0 THEN (a.atttypmod - 4) & 65535 END AS numeric_scale,
  CASE WHEN t.typname = 'date' THEN 0
    WHEN t.typcategory IN ('D', 'T') THEN coalesce(nullif(a.atttypmod, -1), 6) END AS datetime_precision,
  NULL::varchar AS interval_type, NULL::name AS character_set_name, NULL::name AS collation_name,
  NULL::name AS domain_schema, NULL::name AS domain_name,
  current_database() AS udt_catalog, tn.nspname AS udt_schema, t.typname AS udt_name,
  a.attnum::name AS dtd_identifier,
  (CASE a.attidentity WHEN '' THEN 'NO' ELSE 'YES' END)::varchar(3) AS is_identity,
  (CASE a.attidentity WHEN 'a' THEN 'ALWAYS' WHEN 'd' THEN 'BY DEFAULT' END)::varchar AS identity_generation,
  CASE WHEN a.attidentity <> '' THEN (SELECT seqstart::varchar FROM pg_sequence
    WHERE seqrelid = pg_get_serial_sequence(c.oid::regclass::text, a.attname)::regclass::oid) END AS identity_start,
  CASE WHEN a.attidentity <> '' THEN (SELECT seqincrement::varchar FROM pg_sequence
    WHERE seqrelid = pg_get_serial_sequence(c.oid::regclass::text, a.attname)::regclass::oid) END AS identity_increment,
  CASE WHEN a.attidentity <> '' THEN (SELECT seqmax::varchar FROM pg_sequence
    WHERE seqrelid = pg_get_serial_sequence(c.oid::regclass::text, a.attname)::regclass::oid) END AS identity_maximum,
  CASE WHEN a.attidentity <> '' THEN (SELECT seqmin::varchar FROM pg_sequence
    WHERE seqrelid = pg_get_serial_sequence(c.oid::regclass::text, a.attname)::regclass::oid) END AS identity_minimum,
  'NO'::varchar(3) AS identity_cycle,
  (CASE a.attgenerated WHEN '' THEN 'NEVER' ELSE 'ALWAYS' END)::varchar AS is_generated,
  (CASE a.attgenerated WHEN 's' THEN pg_get_expr(d.adbin, d.adrelid) END)::varchar AS generation_expression,
  (CASE WHEN c.relkind = 'r' AND n.nspname <> 'pg_catalog' THEN 'YES' ELSE 'NO' END)::varchar(3) AS is_updatable
FROM pg_attribute a
JOIN pg_class c ON c.oid = a.attrelid
JOIN pg_namespace n ON n.oid = c.relnamespace
JOIN pg_type t ON t.oid = a.atttypid
JOIN pg_namespace tn ON tn.oid = t.typnamespace
LEFT JOIN pg_attrdef d ON d.adrelid = a.attrelid AND d.adnum = a.attnum
WHERE c.relkind IN ('r', 'v');

information_schema.sequences
SELECT current_database() AS sequence_catalog, n.nspname AS sequence_schema,
  c.relname AS sequence_name, format_type(s.seqtypid, NULL)::varchar AS data_type,
  8 * t.typlen AS numeric_precision, 2 AS numeric_precision_radix, 0 AS numeric_scale,
  s.seqstart::varchar AS start_value, s.seqmin::varchar AS minimum_value,
  s.seqmax::varchar AS maximum_value, s.seqincrement::varchar AS increment,
  'NO'::varchar(3) AS cycle_option
FROM pg_sequence s JOIN pg_class c ON c.oid = s.seqrelid JOIN pg_type t ON t.oid = s.seqtypid
JOIN pg_namespace n ON n.oid = c.relnamespace
WHERE c.oid NOT IN (SELECT objid FROM pg_depend WHERE classid = 'pg_class'::regclass AND deptype = 'i');

information_schema.table_constraints
SELECT current_database() AS constraint_catalog, n.nspname AS constraint_schema,
  k.conname AS constraint_name, current_database() AS table_catalog, n.nspname AS table_schema,
  c.relname AS table_name,
  (CASE k.contype WHEN 'p' THEN 'PRIMARY KEY' WHEN 'u' THEN 'UNIQUE' WHEN 'f' THEN 'FOREIGN KEY'
    ELSE 'CHECK' END)::varchar AS constraint_type,
  (CASE WHEN k.condeferrable THEN 'YES' ELSE 'NO' END)::varchar(3) AS is_deferrable,
  (CASE WHEN k.condeferred THEN 'YES' ELSE 'NO' END)::varchar(3) AS initially_deferred,
  'YES'::varchar(3) AS enforced, (CASE k.contype WHEN 'u' THEN 'YES' END)::varchar(3) AS nulls_distinct
FROM (
  SELECT conname, conrelid, contype, condeferrable, condeferred FROM pg_constraint
  UNION ALL
  SELECT concat_ws('_', c.relnamespace, attrelid, attnum, 'not_null')::name, attrelid, 'c', false, false
  FROM pg_attribute JOIN pg_class c ON c.oid = attrelid WHERE attnotnull) k
JOIN pg_class c ON c.oid = k.conrelid
JOIN pg_namespace n ON n.oid = c.relnamespace
WHERE c.relkind = 'r' AND n.nspname <> 'pg_catalog';

information_schema.check_constraints
SELECT current_database() AS constraint_catalog, n.nspname AS constraint_schema,
  conname AS constraint_name, substr(pg_get_constraintdef(k.oid), 7)::varchar AS check_clause
FROM pg_constraint k JOIN pg_namespace n ON n.oid = k.connamespace
WHERE contype = 'c';

information_schema.key_column_usage
SELECT current_database() AS constraint_catalog, n.nspname AS constraint_schema,
  k.conname AS constraint_name, current_database() AS table_catalog, n.nspname AS table_schema,
  c.relname AS table_name, a.attname AS column_name, u.ordinal::int AS ordinal_position,
  array_position(i.indkey, k.confkey[u.ordinal]) + 1 AS position_in_unique_constraint
FROM pg_constraint k
JOIN pg_class c ON c.oid = k.conrelid
JOIN pg_namespace n ON n.oid = k.connamespace
JOIN pg_index i ON i.indexrelid = k.conindid
CROSS JOIN unnest(k.conkey) WITH ORDINALITY u (attnum, ordinal)
JOIN pg_attribute a ON a.attrelid = k.conrelid AND a.attnum = u.attnum;

information_schema.referential_constraints
SELECT current_database() AS constraint_catalog, n.nspname AS constraint_schema,
  k.conname AS constraint_name,
  CASE WHEN u.oid IS NOT NULL THEN current_database() END AS unique_constraint_catalog,
  un.nspname AS unique_constraint_schema,
  u.conname AS unique_constraint_name, 'NONE'::varchar AS match_option,
  on_update.rule::varchar AS update_rule, on_delete.rule::varchar AS delete_rule
FROM pg_constraint k
JOIN (VALUES ('a', 'NO ACTION'), ('r', 'RESTRICT'), ('c', 'CASCADE'), ('n', 'SET NULL')) on_update (code, rule)
  ON on_update.code = k.confupdtype
JOIN (VALUES ('a', 'NO ACTION'), ('r', 'RESTRICT'), ('c', 'CASCADE'), ('n', 'SET NULL')) on_delete (code, rule)
  ON on_delete.code = k.confdeltype
JOIN pg_namespace n ON n.oid = k.connamespace
LEFT JOIN pg_constraint u ON u.conindid = k.conindid AND u.contype IN ('p', 'u')
LEFT JOIN pg_namespace un ON un.oid = u.connamespace;

information_schema.constraint_column_usage
SELECT current_database() AS table_catalog, tn.nspname AS table_schema, c.relname AS table_name,
  a.attname AS column_name, current_database() AS constraint_catalog,
  n.nspname AS constraint_schema, k.conname AS constraint_name
FROM pg_constraint k
JOIN pg_class c ON c.oid = CASE k.contype WHEN 'f' THEN k.confrelid ELSE k.conrelid END
JOIN pg_namespace n ON n.oid = k.connamespace
JOIN pg_namespace tn ON tn.oid = c.relnamespace
JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum = ANY (coalesce(k.confkey, k.conkey));

pg_catalog.pg_statio_all_tables
SELECT c.oid AS relid, n.nspname AS schemaname, c.relname
FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
WHERE c.relkind = 'r';

pg_catalog.pg_stat_database_conflicts
SELECT oid AS datid, datname, 0::int8 AS confl_tablespace, 0::int8 AS confl_lock, 0::int8 AS confl_snapshot,
  0::int8 AS confl_bufferpin, 0::int8 AS confl_deadlock
FROM pg_database;

pg_catalog.pg_stat_user_indexes
SELECT c.oid AS relid, i.oid AS indexrelid, n.nspname AS schemaname, c.relname, i.relname AS indexrelname
FROM pg_class c JOIN pg_index x ON x.indrelid = c.oid JOIN pg_class i ON i.oid = x.indexrelid
JOIN pg_namespace n ON n.oid = c.relnamespace;

pg_catalog.pg_stat_bgwriter
SELECT 0::int8 AS checkpoints_timed, 0::int8 AS checkpoints_req, 0::float8 AS checkpoint_write_time,
  0::float8 AS checkpoint_sync_time, 0::int8 AS buffers_checkpoint, 0::int8 AS buffers_clean,
  0::int8 AS maxwritten_clean, 0::int8 AS buffers_backend, 0::int8 AS buffers_backend_fsync,
  0::int8 AS buffers_alloc, timestamptz 'epoch' AS stats_reset;

pg_catalog.pg_stat_archiver
SELECT 0::int8 AS archived_count, NULL::text AS last_archived_wal, NULL::timestamptz AS last_archived_time,
  0::int8 AS failed_count, NULL::text AS last_failed_wal, NULL::timestamptz AS last_failed_time,
  timestamptz 'epoch' AS stats_reset;
