CREATE TYPE state AS ENUM ('free', 'sold')
CREATE TABLE "Shows" (id serial PRIMARY KEY, dropped int, title varchar(20) NOT NULL DEFAULT 'new' UNIQUE, price numeric(6, 2) DEFAULT 0 CHECK (price IS NOT NULL), "time" timestamptz(3) DEFAULT now(), tags text[])
ALTER TABLE "Shows" DROP dropped
CREATE TABLE seats (show_id int NOT NULL REFERENCES "Shows" ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED, number bigint GENERATED ALWAYS AS IDENTITY, state state DEFAULT 'free', code char(3), rating real)
ALTER TABLE seats ADD PRIMARY KEY (number, show_id), ADD is_open bool DEFAULT true
CREATE INDEX by_code ON seats (code bpchar_pattern_ops DESC, state NULLS FIRST) WHERE rating IS NULL
CREATE UNIQUE INDEX ON "Shows" (cardinality(tags), id)
CREATE SEQUENCE counter AS smallint INCREMENT -2 CACHE 5
CREATE VIEW titles AS SELECT id, title FROM "Shows"
COMMENT ON TABLE seats IS 'one row a seat'
COMMENT ON COLUMN public."Shows".title IS 'as printed'
COMMENT ON COLUMN titles.id IS 'of the show'
COMMENT ON INDEX by_code IS 'lookup'
COMMENT ON CONSTRAINT seats_pkey ON seats IS 'key'
COMMENT ON TYPE state IS 'removed'
COMMENT ON TYPE state IS NULL
COMMENT ON SEQUENCE counter IS 'downward'
COMMENT ON VIEW seats IS 'x'
COMMENT ON TABLE missing IS 'x'
COMMENT ON COLUMN seats.missing IS 'x'
ALTER TABLE seats RENAME CONSTRAINT seats_pkey TO seat_key
SELECT relname, relkind, relnatts, relchecks, relhasindex, relhastriggers, relhasrules, relpersistence, relreplident, oid::regclass, pg_table_is_visible(oid), obj_description(oid, 'pg_class') FROM pg_class WHERE relnamespace = 'public'::regnamespace
SELECT attrelid::regclass, attnum, attname, format_type(atttypid, atttypmod), attlen, atttypmod, attnotnull, atthasdef, attidentity, attisdropped, attstorage, attalign, attcollation, col_description(attrelid, attnum) FROM pg_attribute a JOIN pg_class c ON c.oid = attrelid WHERE relnamespace = 2200 AND attnum > 0
SELECT adrelid::regclass, adnum, pg_get_expr(adbin, adrelid) FROM pg_attrdef
SELECT conname, contype, conrelid::regclass, confrelid::regclass, conindid::regclass, conkey, confkey, confdeltype, condeferred, pg_get_constraintdef(oid), pg_get_constraintdef(oid, true), obj_description(oid, 'pg_constraint') FROM pg_constraint WHERE connamespace = 2200
SELECT indexrelid::regclass, indisunique, indisprimary, indkey, indkey[0], indoption, pg_get_expr(indpred, indrelid), pg_get_expr(indexprs, indrelid), pg_get_indexdef(indexrelid), pg_get_indexdef(indexrelid, 1, true) FROM pg_index WHERE indrelid IN ('seats'::regclass, '"Shows"'::regclass)
SELECT opcname FROM pg_index, pg_opclass o WHERE indexrelid = 'by_code'::regclass AND o.oid = ANY (indclass)
SELECT seqrelid::regclass, seqtypid::regtype, seqstart, seqincrement, seqmin, seqmax, seqcache, seqcycle FROM pg_sequence
SELECT objid::regclass, refobjid::regclass, refobjsubid, deptype FROM pg_depend d JOIN pg_class c ON c.oid = objid AND classid = c.tableoid WHERE relkind = 'S' AND refclassid = c.tableoid
SELECT enumtypid::regtype, enumlabel, enumsortorder FROM pg_enum
SELECT oid, typname, typlen, typbyval, typtype, typcategory, typispreferred, typelem, typarray, typinput, typalign, typstorage, typcollation, format_type(oid, NULL) FROM pg_type WHERE oid IN (16, 17, 18, 19, 20, 21, 23, 24, 25, 26, 114, 700, 701, 1042, 1043, 1082, 1083, 1114, 1184, 1186, 1700, 2205, 2206, 2278, 2950, 3802, 1003, 1007, 1014, 1016, 1187)
SELECT typname, typtype, typcategory, typinput = 'pg_catalog.array_in'::regproc FROM pg_type WHERE oid IN ('state'::regtype, 'state[]'::regtype)
SELECT attrelid, attname, attnum, attnotnull FROM pg_attribute WHERE attnum > 0 AND attrelid IN (1247, 1249, 1259, 2606, 2608, 2610)
SELECT to_regclass('missing'), to_regclass('public.seats'), 'pg_class'::regclass::oid, 1259::regclass, 99::regclass, 'int4'::regtype, to_regtype('varchar(3)[]'), 'information_schema.tables'::regclass
SELECT 'missing'::regclass
SELECT 'missing'::regtype
SELECT 'missing'::regnamespace
SELECT tablename, hasindexes FROM pg_tables WHERE schemaname = current_schema
SELECT viewname FROM pg_catalog.pg_views WHERE schemaname = 'public'
SELECT tablename, indexname, indexdef FROM pg_indexes WHERE schemaname = 'public'
SELECT sequencename, data_type, start_value, increment_by, cache_size, last_value FROM pg_sequences
SELECT table_name, table_type FROM information_schema.tables WHERE table_schema = 'public'
SELECT table_name, column_name, ordinal_position, column_default, is_nullable, data_type, character_maximum_length, character_octet_length, numeric_precision, numeric_precision_radix, numeric_scale, datetime_precision, udt_schema, udt_name, is_identity, identity_generation FROM information_schema.columns WHERE table_schema = 'public'
SELECT sequence_name, data_type, numeric_precision, start_value, minimum_value, maximum_value, increment, cycle_option FROM information_schema.sequences
SELECT table_name, constraint_type, is_deferrable, initially_deferred, nulls_distinct FROM information_schema.table_constraints WHERE table_schema = 'public'
SELECT constraint_name, table_name, column_name, ordinal_position, position_in_unique_constraint FROM information_schema.key_column_usage WHERE table_schema = 'public'
SELECT constraint_name, unique_constraint_name, match_option, update_rule, delete_rule FROM information_schema.referential_constraints
SELECT constraint_name, table_name, column_name FROM information_schema.constraint_column_usage WHERE table_schema = 'public'
SET search_path = ''
SELECT pg_get_expr(adbin, adrelid), adrelid::regclass FROM pg_attrdef
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE contype = 'f'
SELECT format_type('public.state[]'::regtype, -1), pg_table_is_visible('public.seats'::regclass)
SELECT relname, reltype > 0, typname, typtype, typcategory, typrelid = c.oid FROM pg_class c LEFT JOIN pg_type t ON t.oid = reltype WHERE relnamespace = 'public'::regnamespace

-- What Sequelize, Prisma, Drizzle, TypeORM and jOOQ send.
RESET search_path
CREATE TABLE framework_seat (id int PRIMARY KEY)
SET TIME ZONE INTERVAL '-03:05' HOUR TO MINUTE
SELECT current_setting('TimeZone'), '2027-01-01 00:00+00'::timestamptz::text
SET TIME ZONE INTERVAL '1 day'
SET TIME ZONE 'UTC'
SELECT schemaname, relid = 'framework_seat'::regclass FROM pg_catalog.pg_statio_all_tables WHERE relname = 'framework_seat'
CREATE SCHEMA IF NOT EXISTS "public"
CREATE SCHEMA public
SELECT ('"' || current_database() || '"."public".framework_seat')::regclass, (current_database() || '.public.framework_seat')::regclass
SELECT * FROM pg_policies
SELECT information_schema._pg_char_max_length(1043, 14), information_schema._pg_char_max_length(1043, -1), information_schema._pg_char_max_length(1700, 14)

-- What Rails sends.
SELECT typname FROM pg_type WHERE typinput = 'array_in(cstring,oid,integer)'::regprocedure AND typelem = 23
SET intervalstyle = iso_8601
SELECT i, ARRAY[i, NULL] FROM unnest('{0,1 day,-14 months 3 days,1 year -1:02:03.5,100 hours,-0.25 seconds,-60.5 seconds}'::interval[]) i
SELECT i::text, 'in ' || i, concat(i), to_json(i), jsonb_build_object('a', i), array_to_string(ARRAY[i], ','), ARRAY[i]::text, interval '2 days'::text FROM unnest('{1 day,100 hours}'::interval[]) i
RESET intervalstyle
CREATE TYPE ordered_weekday AS ENUM ('mon', 'tue', 'wed', 'thu', 'fri', 'sat', 'sun')
SELECT enumlabel FROM pg_enum WHERE enumtypid = 'ordered_weekday'::regtype ORDER BY oid
SELECT '{int,NULL,int8}'::regtype[], 20::oid = ANY ('{int,int8}'::regtype[]), pg_collation_is_visible(100), pg_collation_is_visible(1)
SELECT '{absent}'::regclass[]
