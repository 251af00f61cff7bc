-- Every USING of one statement reads the old row.
CREATE TABLE t (price numeric, fee numeric)
INSERT INTO t VALUES (12.50, 0.10)
ALTER TABLE t ALTER price TYPE int USING price * 100, ALTER fee TYPE int USING price * fee * 100
SELECT price, fee FROM t
DROP TABLE IF EXISTS t, u CASCADE; DROP TYPE IF EXISTS e; DROP SEQUENCE IF EXISTS s, old_s; SET TimeZone = 'UTC'

-- A literal keeps its type and value when a column changes its type.
CREATE TABLE t (seat int, active boolean)
CREATE UNIQUE INDEX ON t (seat) WHERE active = 't'
INSERT INTO t VALUES (1, true)
ALTER TABLE t ALTER active TYPE text
INSERT INTO t VALUES (1, true)
DROP TABLE IF EXISTS t, u CASCADE; DROP TYPE IF EXISTS e; DROP SEQUENCE IF EXISTS s, old_s; SET TimeZone = 'UTC'
CREATE TABLE t (id int, starts timestamp DEFAULT '2027-06-01 20:00')
INSERT INTO t (id) VALUES (1)
SET TimeZone = 'America/New_York'
ALTER TABLE t ALTER starts TYPE timestamptz
INSERT INTO t (id) VALUES (2)
SELECT * FROM t ORDER BY id
DROP TABLE IF EXISTS t, u CASCADE; DROP TYPE IF EXISTS e; DROP SEQUENCE IF EXISTS s, old_s; SET TimeZone = 'UTC'
CREATE TABLE t (sold timestamp CHECK (sold >= '2027-06-01 10:00'))
SET TimeZone = 'America/New_York'
ALTER TABLE t ALTER sold TYPE timestamptz
INSERT INTO t VALUES ('2027-06-01 07:00')
DROP TABLE IF EXISTS t, u CASCADE; DROP TYPE IF EXISTS e; DROP SEQUENCE IF EXISTS s, old_s; SET TimeZone = 'UTC'
CREATE TABLE t (id int, paid boolean DEFAULT 'f')
ALTER TABLE t ALTER paid TYPE text
INSERT INTO t (id) VALUES (1) RETURNING paid
DROP TABLE IF EXISTS t, u CASCADE; DROP TYPE IF EXISTS e; DROP SEQUENCE IF EXISTS s, old_s; SET TimeZone = 'UTC'
CREATE TABLE t (id int, rate real CHECK (rate <= '0.1'))
INSERT INTO t VALUES (1, 0.1)
ALTER TABLE t ALTER rate TYPE float8
UPDATE t SET id = 2
DROP TABLE IF EXISTS t, u CASCADE; DROP TYPE IF EXISTS e; DROP SEQUENCE IF EXISTS s, old_s; SET TimeZone = 'UTC'

-- An index cannot contain the labels of an enum.
CREATE TYPE e AS ENUM ('held')
CREATE TABLE t (id int PRIMARY KEY, seat text, s e)
CREATE UNIQUE INDEX ON t ((seat || s))
INSERT INTO t VALUES (1, 'A1', 'held')
ALTER TYPE e RENAME VALUE 'held' TO 'reserved'
SELECT count(*) FROM t WHERE seat || s = 'A1reserved'
DROP TABLE IF EXISTS t, u CASCADE; DROP TYPE IF EXISTS e; DROP SEQUENCE IF EXISTS s, old_s; SET TimeZone = 'UTC'
CREATE TYPE e AS ENUM ('held')
CREATE TABLE t (id int PRIMARY KEY, seat text, s e)
CREATE UNIQUE INDEX ON t ((seat || s))
INSERT INTO t VALUES (1, 'A1', 'held')
ALTER TYPE e RENAME VALUE 'held' TO 'reserved'
DELETE FROM t
SELECT id FROM t WHERE seat || s = 'A1held'
DROP TABLE IF EXISTS t, u CASCADE; DROP TYPE IF EXISTS e; DROP SEQUENCE IF EXISTS s, old_s; SET TimeZone = 'UTC'

-- A new column captures no name in a view.
CREATE TABLE t (created timestamp)
CREATE VIEW v AS SELECT created::date AS sale_day, count(*) FROM t GROUP BY sale_day
ALTER TABLE t ADD sale_day date
SELECT * FROM v
DROP TABLE IF EXISTS t, u CASCADE; DROP TYPE IF EXISTS e; DROP SEQUENCE IF EXISTS s, old_s; SET TimeZone = 'UTC'
CREATE TABLE t (id int)
INSERT INTO t VALUES (1), (2)
CREATE VIEW v AS SELECT 'web'::text AS channel, count(*) FROM t GROUP BY channel
ALTER TABLE t ADD channel text
UPDATE t SET channel = id
SELECT * FROM v
DROP TABLE IF EXISTS t, u CASCADE; DROP TYPE IF EXISTS e; DROP SEQUENCE IF EXISTS s, old_s; SET TimeZone = 'UTC'
CREATE TABLE t (a int); CREATE TABLE u (b int)
INSERT INTO t VALUES (1); INSERT INTO u VALUES (2)
CREATE VIEW v AS SELECT (SELECT a FROM u AS t) AS x FROM t
ALTER TABLE u ADD a int DEFAULT 9
SELECT * FROM v
DROP TABLE IF EXISTS t, u CASCADE; DROP TYPE IF EXISTS e; DROP SEQUENCE IF EXISTS s, old_s; SET TimeZone = 'UTC'

-- A printed timestamptz has an offset.
CREATE TABLE t (sold timestamptz CONSTRAINT k CHECK (sold >= '2027-01-01'))
SELECT pg_get_constraintdef(oid) LIKE '%+00%' FROM pg_constraint WHERE conname = 'k'
DROP TABLE IF EXISTS t, u CASCADE; DROP TYPE IF EXISTS e; DROP SEQUENCE IF EXISTS s, old_s; SET TimeZone = 'UTC'

-- A rename follows every spelling of a name.
CREATE TABLE t (b int CHECK ("b"IN (1, 2)))
ALTER TABLE t RENAME TO u
INSERT INTO u VALUES (1)
DROP TABLE IF EXISTS t, u CASCADE; DROP TYPE IF EXISTS e; DROP SEQUENCE IF EXISTS s, old_s; SET TimeZone = 'UTC'
CREATE SEQUENCE s
CREATE TABLE t (id int DEFAULT nextval(CAST('s' AS regclass)))
ALTER SEQUENCE s RENAME TO old_s; CREATE SEQUENCE s START 100
INSERT INTO t DEFAULT VALUES RETURNING id
DROP TABLE IF EXISTS t, u CASCADE; DROP TYPE IF EXISTS e; DROP SEQUENCE IF EXISTS s, old_s; SET TimeZone = 'UTC'

-- CAST is an index key.
CREATE TABLE t (a int)
CREATE INDEX ON t (CAST(a AS bigint))
DROP TABLE IF EXISTS t, u CASCADE; DROP TYPE IF EXISTS e; DROP SEQUENCE IF EXISTS s, old_s; SET TimeZone = 'UTC'

-- ALTER SEQUENCE continues after the last used value.
CREATE SEQUENCE s
SELECT nextval('s')
ALTER SEQUENCE s MAXVALUE 30
DROP TABLE IF EXISTS t, u CASCADE; DROP TYPE IF EXISTS e; DROP SEQUENCE IF EXISTS s, old_s; SET TimeZone = 'UTC'

-- Implicit casts keep their types.
CREATE TABLE t (price numeric CHECK (price / 2 > 1), seats int, CHECK (price / seats <> 1), d numeric DEFAULT 1.5, n date DEFAULT NULL)
ALTER TABLE t ALTER price TYPE int, ALTER d TYPE text, ALTER n TYPE int USING 0
INSERT INTO t VALUES (3, 2) RETURNING *
ALTER TABLE t ALTER price TYPE bigint, ALTER price TYPE text
ALTER TABLE t ALTER price TYPE int USING seats * 5, ALTER seats TYPE int USING price
SELECT * FROM t
DROP TABLE t
CREATE TABLE t (rate real CHECK (rate::text = '0.1')); INSERT INTO t VALUES (0.1)
ALTER TABLE t ALTER rate TYPE float8
DROP TABLE t
CREATE TYPE e AS ENUM ('held', 'sold'); CREATE TABLE t (s varchar(9) CHECK (s IN ('held', 'void')), sold timestamp, a int)
ALTER TABLE t ALTER s TYPE e USING s::e
INSERT INTO t VALUES ('sold')
CREATE UNIQUE INDEX ON t (nullif(a, 5000000000)) WHERE sold > '2027-01-01' AND a > 0.5
INSERT INTO t VALUES ('held', '2028-01-01', 1), ('held', '2028-01-01', 1) ON CONFLICT (nullif(a, 5000000000)) WHERE sold > '2027-01-01' AND a > 0.5 DO NOTHING
ALTER TABLE t ALTER sold TYPE timestamptz
DROP TABLE t

-- RENAME VALUE changes the literals of the enum, and no text.
CREATE TABLE t (id int, s e DEFAULT 'held' CHECK (s = ANY ('{held}') OR id > 5), note text DEFAULT 'held')
CREATE UNIQUE INDEX ON t (id) WHERE s = 'held'; CREATE VIEW v AS SELECT id, 'held' AS label FROM t WHERE s IN ('held')
ALTER TYPE e RENAME VALUE 'held' TO 'it''s, reserved'; ALTER TYPE e RENAME VALUE 'sold' TO 'held'
INSERT INTO t VALUES (1) RETURNING s::text, note
INSERT INTO t VALUES (1)
INSERT INTO t VALUES (2, 'held')
INSERT INTO t VALUES (7, 'held'), (7, 'held')
SELECT * FROM v
DROP VIEW v; ALTER TYPE e RENAME TO "E 2"
INSERT INTO t VALUES (3) RETURNING s::text
DROP TABLE t; DROP TYPE "E 2"

-- A literal is read in the time zone of the session that stores it.
SET TimeZone = 'Asia/Tokyo'
CREATE TABLE t (id int, sold timestamptz DEFAULT '2027-01-01' CHECK (sold >= timestamptz '2027-01-01'), times timestamptz[] DEFAULT '{2027-01-01}')
CREATE UNIQUE INDEX ON t (id) WHERE sold < '2027-01-01 01:00'; CREATE VIEW v AS SELECT id FROM t WHERE sold = '2027-01-01'
SET TimeZone = 'America/New_York'
INSERT INTO t VALUES (1) RETURNING *
INSERT INTO t VALUES (1, '2026-12-31 16:00+00')
INSERT INTO t VALUES (2, '2026-12-31 14:59+00')
SELECT * FROM v
SELECT column_default::text FROM information_schema.columns WHERE table_name = 't' AND column_name = 'sold'
ALTER TABLE t ALTER times TYPE timestamptz USING '2027-02-01'
SELECT * FROM t
DROP TABLE t CASCADE

CREATE SEQUENCE s; SELECT nextval('s')
ALTER SEQUENCE s MAXVALUE 30 INCREMENT 5
SELECT nextval('s')
CREATE TABLE t (a int DEFAULT nextval(('s')), b int DEFAULT nextval(regclass 's'), c int DEFAULT currval(('s')::regclass))
ALTER SEQUENCE s RENAME TO old_s; CREATE SEQUENCE s START 100; CREATE INDEX ON t (CAST(a AS bigint), ((a + b)::text))
INSERT INTO t DEFAULT VALUES RETURNING *
SELECT indexname FROM pg_indexes WHERE tablename = 't'
-- An IN list keeps its type when the column's type changes.
CREATE TABLE padded (a char(4) CHECK (a IN ('10', 'a')), b text CHECK (coalesce(b, '9') IN ('9', 'a ')), c numeric CHECK (c NOT IN (0.1, 2.5)))
ALTER TABLE padded ALTER a TYPE varchar, ALTER b TYPE char(4), ALTER c TYPE real
INSERT INTO padded (a) VALUES ('a ')
INSERT INTO padded (b) VALUES ('a')
INSERT INTO padded (c) VALUES (0.1)
-- A type change validates a check that depends on the time zone, even if the type stays.
SET TimeZone = 'Asia/Tokyo'; CREATE TABLE zoned (a timestamptz CHECK (a >= date '2027-06-02')); INSERT INTO zoned VALUES ('2027-06-02')
SET TimeZone = 'America/New_York'
ALTER TABLE zoned ALTER a TYPE timestamptz
-- A function's alias names its column.
CREATE VIEW shadowing AS SELECT g, (SELECT sum(g) FROM generate_series(1, 3) g) AS total FROM generate_series(1, 1) g
SELECT * FROM shadowing
-- Forms that pg_dump prints.
CREATE TABLE documents (id int, details jsonb DEFAULT jsonb_build_object('buyer', jsonb_build_object('email', 'a'), 'refund', NULL::unknown))
CREATE UNIQUE INDEX ON documents (jsonb_extract_path_text(details, VARIADIC ARRAY['buyer'::text, 'email'::text]))
INSERT INTO documents (id) VALUES (1) RETURNING details, json_extract_path(details::json, VARIADIC ARRAY['refund'])
INSERT INTO documents (id) VALUES (2)
CREATE VIEW tiers AS VALUES (2, 'circle'::text), (1, 'stalls'::text) ORDER BY "*VALUES*".column1 LIMIT 1
CREATE VIEW last_tiers AS VALUES (1, 'stalls'), (2, 'circle') ORDER BY -column1 LIMIT 1
SELECT * FROM tiers, last_tiers
