-- The first statement creates the table. PostgreSQL accepts each of the others.
CREATE TABLE t (a int PRIMARY KEY, b text)
SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY a) FROM t
SELECT * FROM t FULL JOIN t u ON t.a = u.a
SELECT * FROM t NATURAL JOIN t u
SELECT * FROM t TABLESAMPLE SYSTEM (10)
SELECT a FROM t GROUP BY ROLLUP (a)
SELECT a FROM t GROUP BY GROUPING SETS ((a), ())
SELECT a FROM t ORDER BY a FETCH FIRST 1 ROW WITH TIES
SELECT a FROM t ORDER BY a USING <
SELECT * FROM (SELECT * FROM t) s FOR UPDATE
SELECT a INTO u FROM t
SELECT t FROM t
SELECT (a, b) FROM t
SELECT b SIMILAR TO 'a' FROM t
SELECT a BETWEEN SYMMETRIC 2 AND 1 FROM t
SELECT (SELECT max(t.a)) FROM t
SELECT interval '1' day
SELECT B'1'
UPDATE t SET (a, b) = (SELECT 1, 'x')
MERGE INTO t USING t u ON t.a = u.a WHEN MATCHED THEN DELETE
EXPLAIN (ANALYZE, BUFFERS) SELECT 1
EXPLAIN (FORMAT JSON) SELECT 1
CREATE TEMPORARY TABLE u (a int)
CREATE UNLOGGED TABLE u (a int)
CREATE EXTENSION pg_trgm
CREATE TABLE u (a int) PARTITION BY HASH (a)
CREATE TABLE u (a int UNIQUE DEFERRABLE)
CREATE TABLE u (a int REFERENCES t ON DELETE SET DEFAULT)
CREATE TABLE u (a int REFERENCES t MATCH FULL)
CREATE TABLE u (a jsonb PRIMARY KEY)
CREATE TABLE u (LIKE t INCLUDING ALL)
CREATE INDEX ON t USING hash (b)
CREATE SEQUENCE s CYCLE
SELECT 1 GROUP BY ()
SELECT (SELECT max(t.a)) FROM t
SELECT sum(a) OVER (ORDER BY a RANGE 1 PRECEDING) FROM t
SELECT sum(a) OVER (ORDER BY a GROUPS 1 PRECEDING) FROM t
WITH RECURSIVE r AS (TABLE s), s AS (SELECT 1) TABLE r
SELECT * FROM t FOR SHARE NOWAIT
SELECT (ARRAY[1])[1:1]
SELECT ('{}'::jsonb)['a']
SELECT '10:00+01'::timetz
SELECT * FROM information_schema.routines
SELECT * FROM pg_stat_user_tables
SELECT stddev(a ORDER BY a) FROM t
SELECT * FROM jsonb_to_recordset('[{"k": 1}]') AS r (k int)
SELECT make_date(year := 2, month := 1, day := 1)
SELECT concat_ws(',', VARIADIC ARRAY['a', 'b'])
SELECT substring('seat' SIMILAR 's#"ea#"t' ESCAPE '#')
SELECT count(*) FROM t x JOIN t y USING (a) AS merged
SELECT a FROM t GROUP BY a, GROUPING SETS (b)
SELECT to_json(u) FROM t LEFT JOIN t u ON false
DELETE FROM t WHERE ctid IN (SELECT ctid FROM t LIMIT 10)
UPDATE t SET (a, b) = ROW(v.*) FROM (VALUES (1, 'x')) v (x, y)
CREATE TABLE u (seat int, CONSTRAINT one_seat EXCLUDE (seat WITH =))
CREATE TABLE u (a regclass)
CREATE TYPE pair AS (a int)
CREATE MATERIALIZED VIEW v AS SELECT 1
SET random_page_cost = 1
LOCK TABLE t
DECLARE c SCROLL CURSOR FOR SELECT 1
SELECT to_char(now(), 'DDth')
SELECT to_char(1.5, 'S9.99')
SELECT to_char(1.5::float8, '9.99')
SELECT to_date('2024-3-5', 'YYYY-MM-DD')
SELECT regexp_replace('ab', '(a)', '\1')
SELECT regexp_replace('aab', 'a*?b?', '')
SELECT current_setting('max_connections')
SELECT age(timestamp 'infinity', timestamp '2020-01-01')
SELECT ARRAY[ARRAY['A', '1'], ARRAY['B', '2']]::varchar(10)[][]
SELECT ARRAY['{a}'::text[]]::text[]
SELECT ARRAY[ARRAY[1], ARRAY[2]]::int[]
SELECT N'abc'
SELECT sind(30)
SELECT int4pl(1, 2)
SELECT int4range(1, 2)
SELECT setweight('a', 'A')
SELECT 'J2451187'::timestamptz
SELECT '1999.008'::timestamptz
SELECT '990108'::timestamptz
SELECT '04:05:06 Jan 8 1999'::timestamptz
SELECT 'Fri Jan 8 04:05:06 PST 1999'::timestamptz
SELECT '1999-01-08 04:05.5'::timestamptz
SELECT 'tomorrow 10:00'::timestamptz
SELECT '1999-01-08 allballs'::timestamptz
SELECT 'Sept 8, 1999'::timestamptz
SELECT 'January 8, 1999 at 4:05 pm'::timestamptz
SELECT '1999-01-08 Friday'::timestamptz
SELECT '1999-01-08 04:05 MSK'::timestamptz
SELECT now() AT TIME ZONE 'MSK'
SELECT (SELECT array_agg(1 ORDER BY g)) FROM generate_series(1, 2) g
CREATE ROLE limited CONNECTION LIMIT 5
GRANT SELECT ON pg_class TO PUBLIC
