-- NULLS NOT DISTINCT
CREATE TABLE codes (id serial PRIMARY KEY, a int, b text, c int UNIQUE NULLS NOT DISTINCT, UNIQUE NULLS NOT DISTINCT (a, b), UNIQUE NULLS DISTINCT (a, b))
INSERT INTO codes (a, b, c) VALUES (NULL, NULL, NULL), (1, NULL, 1), (NULL, 'x', 2), (1, 'x', 3)
INSERT INTO codes (a, b, c) VALUES (1, NULL, 4)
INSERT INTO codes (a, b, c) VALUES (2, NULL, NULL)
UPDATE codes SET b = NULL WHERE c = 2
UPDATE codes SET id = id + 100
INSERT INTO codes (a, b, c) VALUES (9, NULL, NULL) ON CONFLICT (c) DO UPDATE SET a = excluded.a RETURNING *
INSERT INTO codes (a, b, c) VALUES (1, NULL, 8) ON CONFLICT DO NOTHING RETURNING *
SELECT id, c FROM codes WHERE c IS NULL
SELECT id FROM codes WHERE c IS NULL AND id > 101
SELECT id, a, b FROM codes WHERE a = 1 AND b IS NULL AND id = 102
SELECT id, a, b FROM codes WHERE a = 1 ORDER BY b DESC, id
SELECT id FROM codes WHERE c = NULL
SELECT id, c FROM codes WHERE c > 0 ORDER BY c
CREATE UNIQUE INDEX codes_b ON codes (b) NULLS NOT DISTINCT
ALTER TABLE codes ADD UNIQUE NULLS NOT DISTINCT (b)
CREATE UNIQUE INDEX codes_lower ON codes (lower(b)) INCLUDE (a) NULLS NOT DISTINCT WHERE c < 3
INSERT INTO codes (a, c) VALUES (7, -1)
ALTER TABLE codes ALTER c TYPE numeric
INSERT INTO codes (a) VALUES (8)
DELETE FROM codes WHERE c IS NULL
INSERT INTO codes (a) VALUES (8) RETURNING a
TRUNCATE codes
INSERT INTO codes (a) VALUES (1), (2)
SELECT indexrelid::regclass, indnullsnotdistinct, split_part(pg_get_indexdef(indexrelid), 'WHERE', 1) FROM pg_index WHERE indrelid = 'codes'::regclass
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'codes'::regclass
-- CREATE TABLE AS
CREATE TYPE state AS ENUM ('held', 'sold')
CREATE TABLE seats (id int PRIMARY KEY, price numeric(6, 2) NOT NULL, code char(3), state state, tags varchar(4)[], sold_at timestamptz(0))
INSERT INTO seats SELECT g, g, 'a', 'held', '{x}', '2020-01-01' FROM generate_series(1, 3000) g
CREATE TABLE copied AS SELECT *, 'text' AS t, NULL AS n, ARRAY[state] AS states, code::bpchar AS padded FROM seats WHERE id < 2500
SELECT count(*), sum(price), min(state), min(states), max(t) FROM copied
SELECT attname, format_type(atttypid, atttypmod), attnotnull FROM pg_attribute WHERE attrelid = 'copied'::regclass AND attnum > 0
CREATE TABLE copied AS SELECT 1
CREATE TABLE IF NOT EXISTS copied AS SELECT 1 / (id - 1) FROM seats
CREATE TABLE empty (a, b) AS (TABLE seats) WITH NO DATA
TABLE empty
CREATE TABLE named (a) WITH (fillfactor = 70) AS VALUES (1, 2) WITH DATA
TABLE named
CREATE TABLE bad (a, b) AS SELECT 1
CREATE TABLE bad AS SELECT 1 AS a, 2 AS a
CREATE TABLE bad AS SELECT 1 / (id - 2000) FROM seats
CREATE TABLE bad AS TABLE bad
CREATE TABLE bad AS SELECT pg_sleep(0)
CREATE TABLE moved AS WITH removed AS (DELETE FROM seats WHERE id > 10 RETURNING id) SELECT * FROM removed
SELECT (SELECT count(*) FROM moved), count(*) FROM seats
CREATE SCHEMA archive; SET search_path = archive, public
CREATE TABLE seats AS SELECT id FROM seats
SELECT count(*) FROM archive.seats
RESET search_path
BEGIN; CREATE TABLE undone AS TABLE seats; ROLLBACK
TABLE undone
-- Extensions
CREATE EXTENSION IF NOT EXISTS plpgsql WITH SCHEMA pg_catalog
CREATE EXTENSION "uuid-ossp" SCHEMA archive
CREATE EXTENSION "uuid-ossp"
CREATE EXTENSION IF NOT EXISTS pgcrypto
CREATE EXTENSION pg_stat_statements SCHEMA absent
COMMENT ON EXTENSION pgcrypto IS 'keys'
SELECT extname, extnamespace::regnamespace, extversion FROM pg_extension
SELECT obj_description(oid, 'pg_extension') FROM pg_extension WHERE extname = 'pgcrypto'
SELECT name, installed_version FROM pg_available_extensions WHERE name IN ('pgcrypto', 'pg_stat_statements')
SELECT e.extname, a.default_version FROM pg_extension e LEFT JOIN pg_catalog.pg_available_extensions() a(name, default_version, comment) ON a.name = e.extname
CREATE TABLE tokens (id uuid DEFAULT archive.uuid_generate_v4() PRIMARY KEY, n int)
INSERT INTO tokens (n) VALUES (1), (2) RETURNING substr(id::text, 15, 1)
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'tokens'::regclass
SET search_path = public, archive
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'tokens'::regclass
RESET search_path
DROP EXTENSION pgcrypto
DROP EXTENSION pgcrypto
DROP EXTENSION IF EXISTS pgcrypto
DROP SCHEMA archive CASCADE
SELECT extname FROM pg_extension
CREATE TABLE counted (id int GENERATED ALWAYS AS IDENTITY (START 5 INCREMENT 2), s serial)
SELECT column_name, identity_start, identity_increment, identity_maximum, identity_minimum, identity_cycle FROM information_schema.columns WHERE table_name = 'counted'
-- The columns of a replica identity stay NOT NULL
CREATE TABLE identified (code int NOT NULL, note text NOT NULL)
CREATE UNIQUE INDEX identified_code ON identified (code) INCLUDE (note)
ALTER TABLE identified REPLICA IDENTITY USING INDEX identified_code
ALTER TABLE identified ALTER code DROP NOT NULL
ALTER TABLE identified ALTER note DROP NOT NULL
ALTER TABLE identified REPLICA IDENTITY FULL
ALTER TABLE identified ALTER code DROP NOT NULL
