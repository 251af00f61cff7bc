-- Precedence and lexical rules.
SELECT 1 + 2 * 3, 2 ^ 3 * 4, -2 ^ 2, 'a' || 1 + 2, 7 - -2, 7--2
SELECT 1 = 1 IS NULL, NOT 1 IS NULL, 1 IN (1) = true, NOT 1 = 2 AND true OR false
SELECT 1 < 2 = true
SELECT '{"k":"x"}'::jsonb ->> 'k' = 'x', '{"k":{"j":1}}'::jsonb -> 'k' ->> 'j' || 'y'
SELECT 2 BETWEEN 1 AND 3 AND false, 2 NOT BETWEEN 1 + 2 AND 4, 'a%' LIKE 'a' || '!%' ESCAPE '!', 'A' ILIKE 'a'
SELECT -2147483648, 2147483648, -2147483649, -9223372036854775808, 9223372036854775808, 007, 1.50, 1e2, .5, 5.
SELECT -2147483648::int
SELECT 2147483647 + 1
SELECT 1 + 1
SELECT 3000000000 + 1
SELECT 1abc
SELECT 1<-2, 1<>-2, 1*-2, 1!=2, 5%2, @-3, ~1
SELECT 'it''s', E'a\tb\\\'\x41\101\u00e9', $$a'b$$, $tag$ $$ $tag$, '' AS "Quoted ""name""", /* a /* nested */ comment */ 1 top
SELECT 'unterminated
SELECT 1 AS select, 2 value, 3 AS aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa
SELECT
SELECT 1,
SELECT (1
SELEC 1
SELECT $1
SELECT ((SELECT 1) + 1), ((SELECT 2)), ((SELECT 3) UNION SELECT 3), 1 IN ((SELECT 1), 2)
-- Casts and typed literals.
SELECT 1::text, '1'::int, CAST(1.5 AS int), 'abcdef'::varchar(3), 'a'::char(3), 'ab'::char, 1.255::numeric(5,2), 1::double precision
SELECT date '2024-02-29', timestamp '2024-01-01 10:00', timestamp with time zone '2024-01-01 10:00+02', interval '1 day', char 'abc', numeric(4,1) '1.25'
SELECT '2024-01-01 10:00:00.126'::timestamp(2) without time zone, timestamp '2024-01-01' AT TIME ZONE 'Asia/Tokyo', 'x'::character varying
SELECT 'x'::int
SELECT 1::uuid
SELECT 1::no_such_type
SELECT NULL, NULL::int, true, 'a', NULL IS NULL, 'a' = 'a', NULL = NULL
SELECT 1 + 'a'
SELECT 1 = 'a'::text
SELECT no_such_function(1)
SELECT 1 WHERE 1
SELECT 1 WHERE 't'
-- Conditionals.
SELECT CASE WHEN false THEN 1 WHEN true THEN 2.5 END, CASE 1 WHEN 2 THEN 'a' ELSE 'b' END, CASE WHEN true THEN NULL END
SELECT CASE WHEN true THEN 1 ELSE 'a'::text END
SELECT CASE WHEN x = 0 THEN 0 ELSE 6 / x END FROM generate_series(0, 2) x
SELECT count(*) FROM generate_series(1, 200) WHERE CASE (random() < 0.5) WHEN true THEN true WHEN false THEN true END
SELECT coalesce(NULL, 1, 2.5), nullif(1, 1), nullif(1, 2.5), nullif('a', 'b'), greatest(1, NULL, 3), least('b', 'a'), coalesce(NULL, NULL)
SELECT NULL IS TRUE, NULL IS NOT FALSE, NULL::bool IS UNKNOWN, 1 IS DISTINCT FROM NULL, NULL IS NOT DISTINCT FROM NULL, 1 ISNULL, 1 NOTNULL
SELECT NULL AND false, NULL AND true, NULL OR true, NULL OR false, NOT NULL
-- Lists, arrays and rows.
SELECT 1 IN (2, NULL), 1 NOT IN (2, NULL), 1 IN (1, NULL), NULL IN (1, 2), 1 IN (1.0, 2), '1' IN (1, 2), 'a' IN ('a', 'b')
SELECT 1 IN (1, 'a'::text)
SELECT 1 = ANY('{1,2}'), 1 = ANY('{}'), NULL = ANY('{}'::int[]), 1 = ANY(NULL::int[]), 1 <> ALL(NULL::int[]), 1 < ALL('{2,NULL}'), 'ab' LIKE ANY(ARRAY['a%', 'c'])
SELECT 1 = ANY(1)
SELECT ARRAY[1, 2.5], ARRAY['a', NULL], ARRAY[]::int[], ARRAY['1']::int[]
SELECT ARRAY[]
SELECT (1, 2) < (1, 3), (1, NULL) < (2, 0), (1, NULL) < (1, 0), (1, NULL) = (2, NULL), (1, NULL) <> (2, NULL), ROW(1, 2) = ROW(1, 2)
SELECT (1, NULL) IS NULL, (1, NULL) IS NOT NULL, (1, NULL) IS DISTINCT FROM (1, NULL), (1, 2) IN ((1, NULL), (3, 4))
SELECT (1, 2) = (1, 2, 3)
SELECT x, x IN (SELECT nullif(y, 3) FROM generate_series(1, 20) y), (x, 1) IN (SELECT y, nullif(1, y) FROM generate_series(1, 20) y) FROM generate_series(0, 5) x
SELECT 'a '::char(3) = 'a'::varchar, 'a '::char(3) = 'a '::text, 'a'::char(2) IN ('a ', 'b'), date '2024-01-01' IN (timestamp '2024-01-01', NULL)
-- Functions with keyword syntax.
SELECT extract(year FROM date '2024-02-29'), position('b' IN 'abc'), substring('abcdef' FROM 2 FOR 3), substring('abc' FOR 2), substring('abc', 2)
SELECT trim(' a '), trim(leading 'x' FROM 'xax'), trim(trailing FROM ' a '), trim('x' FROM 'xax'), left('abc', 1), pg_catalog.upper('a')
SELECT current_date = now()::date, current_timestamp = now(), 1::int::text, CASE WHEN true THEN 1 END::text, (SELECT 1 AS one)::text, EXISTS (SELECT)
SELECT upper(DISTINCT 'a')
SELECT (0.1::real, 1) IN ((0.1, 1), (0.2, 2)), (0.5::real, 1) IN ((0.5, 1), (0.2, 2)), 0.1::real IN (0.1, 0.2)
SELECT '{}'::json IS DISTINCT FROM NULL, NULL IS NOT DISTINCT FROM NULL::json
SELECT timestamp '2020-01-01' AT TIME ZONE interval '2 hours', timestamptz '2020-01-01 00:00+00' AT TIME ZONE interval '-90 minutes'
SELECT timestamp '2020-01-01' AT TIME ZONE interval '1 day'
CREATE TABLE mixed_lists (rate real, wide float8, other int, created timestamp, code varchar, fixed char(3), CHECK (rate IN (0.1, 0.2, other)))
CREATE INDEX ON mixed_lists ((rate IN (0.1, 0.2, other)))
INSERT INTO mixed_lists VALUES (0.1, 7, 5, '2021-01-01', 'a ', 'z'), (5, 7, 5, NULL, 'z', 'z'), (0.3, NULL, NULL, NULL, NULL, NULL)
SELECT rate IN (0.1, 0.2, other), rate NOT IN (other, 0.1, 0.2), rate IN (0.1, other), rate IN (0.1, NULL, other), abs(rate + rate - rate) IN (0.1, 0.2, other) FROM mixed_lists ORDER BY rate
SELECT rate IN ('0.1', '0.2', wide), rate IN ('0.1', wide), '05' IN ('5', 6, other), code IN ('a'::char(3), 'b'::char(3), fixed) FROM mixed_lists ORDER BY rate
SELECT created IN ('2021-01-01 00:00+05', now(), created + interval '1 day') FROM mixed_lists ORDER BY rate
SELECT (SELECT rate IN (0.1, other)), (SELECT rate IN (0.1, other, n) FROM generate_series(1, 1) n) FROM mixed_lists ORDER BY rate
SELECT rate IN (0.1, 0.2, max(other)), rate IN (0.1, max(other)), rate IN (0.1, max(max(other)) OVER ()) FROM mixed_lists GROUP BY rate ORDER BY rate
SELECT rate FROM mixed_lists WHERE (rate IN (0.1, 0.2, other)) = true ORDER BY rate
SELECT max(a), min(a) FROM (VALUES ('a  '::bpchar), ('a')) v(a)
SELECT nullif('12:30'::time, '15 min'::interval), nullif('12:30'::time, '12:00'), nullif('2020-01-01'::date, '2020-01-02'::timestamp)
SELECT 2 = ANY (ARRAY(SELECT 1) || ARRAY(SELECT 2)), 3 > ALL (ARRAY(SELECT 1)::bigint[]), 1 = ANY ((ARRAY(SELECT 1 WHERE false)))
