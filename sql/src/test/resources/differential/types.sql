-- Enums
CREATE TYPE seat_state AS ENUM ('free', 'held', 'sold')
CREATE TABLE state_name (id int PRIMARY KEY, name text, state seat_state)
CREATE INDEX ON state_name ((name::seat_state))
CREATE INDEX ON state_name (id) WHERE name::seat_state = 'free'
CREATE INDEX ON state_name (id) WHERE state = 'free'
CREATE INDEX ON state_name (id) WHERE state IN ('free'::seat_state, 'held')
DROP TABLE state_name
CREATE TYPE seat_state AS ENUM ()
CREATE TYPE "Tier" AS ENUM ('gold', 'silver')
CREATE TABLE seats (id int PRIMARY KEY, state seat_state NOT NULL DEFAULT 'free', tier public."Tier", history seat_state[] DEFAULT '{}', CHECK (state <> 'sold' OR tier IS NOT NULL))
CREATE INDEX ON seats (state)
CREATE INDEX held_seats ON seats (id) WHERE state = 'held'::seat_state
INSERT INTO seats (id) VALUES (1), (2)
INSERT INTO seats VALUES (3, 'sold', 'gold', '{free,held}'), (4, 'held', 'silver', ARRAY['free']::seat_state[])
INSERT INTO seats VALUES (5, 'lost')
INSERT INTO seats VALUES (5, 'free'::text)
INSERT INTO seats VALUES (5, 'sold')
ALTER TYPE seat_state ADD VALUE 'blocked' BEFORE 'held'
ALTER TYPE seat_state ADD VALUE 'unlisted' BEFORE 'free'
ALTER TYPE seat_state ADD VALUE 'refunded'
ALTER TYPE seat_state ADD VALUE 'offered' AFTER 'blocked'
ALTER TYPE seat_state ADD VALUE 'held'
ALTER TYPE seat_state ADD VALUE IF NOT EXISTS 'held'
ALTER TYPE seat_state ADD VALUE 'x' AFTER 'y'
INSERT INTO seats VALUES (5, 'offered'), (6, 'unlisted'), (7, 'refunded')
ALTER TYPE seat_state RENAME VALUE 'offered' TO 'quoted'
SELECT id, state::text, history::text FROM seats ORDER BY seats.state, id
SELECT id FROM seats WHERE state > 'free' AND state IN ('held', 'quoted', 'unlisted') ORDER BY id
SELECT id FROM seats WHERE state = ANY ('{held,sold}') AND 'free' = ANY (history) ORDER BY id
SELECT min(state)::text, max(state)::text, array_agg(DISTINCT state)::text, count(DISTINCT tier) FROM seats
SELECT state = tier FROM seats
SELECT state = 'free'::text FROM seats
SELECT state || '!', to_jsonb(state), pg_typeof(state), (history || state)::text FROM seats WHERE id = 3
PREPARE by_state AS SELECT id FROM seats WHERE state = $1
ALTER TYPE seat_state ADD VALUE 'late'
INSERT INTO seats VALUES (8, 'late')
EXECUTE by_state('late')
ALTER TYPE seat_state RENAME TO status
SELECT id FROM seats WHERE state = 'held'::status
UPDATE seats SET state = 'held' WHERE id = 1
DROP TYPE status
DROP TYPE missing
DROP TYPE IF EXISTS missing
DROP TYPE "Tier", status CASCADE
TABLE seats
SELECT 'a'::status
-- Array columns
CREATE TABLE shows (id int PRIMARY KEY, tags varchar(5)[], prices numeric(4, 1)[], days date[3])
INSERT INTO shows VALUES (1, '{rock,"a b",NULL}', '{1.25,2}', '{2024-02-29}'), (2, '{}', NULL, NULL), (3, ARRAY['pop'], ARRAY[3], '{}')
INSERT INTO shows VALUES (4, '{toolong}')
TABLE shows
SELECT id, tags[1], tags[0], tags[4], prices[2], array_lower(tags, 1), array_upper(tags, 1), array_ndims(tags) FROM shows
SELECT id FROM shows WHERE tags @> '{rock}' OR tags && ARRAY['pop']::varchar[] ORDER BY id
SELECT id, tags <@ '{pop,rock}', 'pop' = ANY (tags), array_position(tags, NULL), array_to_string(tags, ',', '*') FROM shows
UPDATE shows SET tags = array_append(array_remove(tags, NULL), 'new'), prices = 0.5 || prices || '{9}' RETURNING *
SELECT id, tag, n FROM shows, unnest(tags) WITH ORDINALITY u (tag, n)
SELECT ARRAY(SELECT id FROM shows s WHERE s.id < shows.id ORDER BY 1 DESC), generate_subscripts(tags, 1) FROM shows
SELECT ARRAY[1] || 2::bigint, array_cat('{1}'::int[], NULL), array_prepend(0, '{1}'::int[]), string_to_array('a,,b', ','), string_to_array('ab', NULL)
SELECT (1)[1]
SELECT (information_schema._pg_expandarray(ARRAY[5, 6])).n, information_schema._pg_expandarray(ARRAY['a b', NULL])
SELECT '1 2'::int2vector, ('3 4'::int2vector)[0], '1 2'::int2vector::int2[], 2 = ANY ('1 2'::int2vector), ('abc'::name)[1]
-- real, time and json columns
CREATE TABLE slots (starts time(0) PRIMARY KEY, rating real UNIQUE, weight float(10), body json)
INSERT INTO slots VALUES ('19:30:00.6', 0.1, 1e10, '{"b":  1, "a": [1.50, {"c": null}], "b": "é\n"}'), ('24:00', -0.0, 16777217, ' 7 ')
INSERT INTO slots VALUES ('08:00', 0)
INSERT INTO slots VALUES ('08:00', 1, 1, '{"a"}')
TABLE slots
SELECT starts + interval '5 hours', date '2024-01-31' + starts, extract(minute FROM starts), rating * 2, rating * rating FROM slots WHERE starts > '19:30'
SELECT starts FROM slots WHERE rating = 0.1
SELECT starts FROM slots WHERE rating = '0.1'
SELECT body -> 'a', body ->> 'b', body #> '{a,1}', body #>> '{a,-1,c}', body -> 0, json_typeof(body), body::jsonb FROM slots
SELECT DISTINCT body FROM slots
SELECT body = body FROM slots
SELECT starts FROM slots ORDER BY body
-- Conversions to JSON
SELECT row_to_json(s), to_jsonb(s.*), to_json(ROW(1, 'a')), array_to_json(ARRAY[1, NULL]) FROM slots s
SELECT json_agg(s ORDER BY starts), jsonb_agg(rating ORDER BY starts), json_agg(starts ORDER BY starts) FROM slots s
SELECT json_object_agg(id, tags ORDER BY id), jsonb_object_agg(id, days) FROM shows
SELECT json_build_object('a', 1, 2, ARRAY[true]), json_build_array(1, 'x', NULL), json_build_object(), (SELECT json_agg(1) WHERE false)
SELECT * FROM json_each('{"b": [1, 2], "a": null}')
SELECT * FROM jsonb_each_text('{"b": "x", "a": null}')
SELECT * FROM jsonb_array_elements('[1, {"a": 2}]') WITH ORDINALITY
SELECT e.value, e ->> 'a' FROM jsonb_array_elements('[{"a": 2}]') e (value), LATERAL (SELECT value AS e) s
SELECT json_array_elements_text('["a", null, 1.0]'), jsonb_object_keys('{"bb": 1, "a": 2}')
SELECT jsonb_array_elements('{}')
SELECT jsonb_set('{"a": [1]}', '{a,5}', '2'), jsonb_set('{"a": [1]}', '{a,-5}', '2'), jsonb_set('{"a": 1}', '{b}', '2', false), jsonb_set('{"a": 1}', '{b,c}', '2')
SELECT '{"a": [1, 2]}'::jsonb #- '{a,0}', '[1, 2]'::jsonb - -1, '{"a": 1, "b": 2}'::jsonb - '{a,c}'::text[], jsonb_strip_nulls('[{"a": null}, null]')
SELECT jsonb_set('[1]', '{x}', '2')
-- Other spellings
SELECT date(timestamp '2024-05-06 07:08'), float8(3), int4('7'), text(5)
SELECT 'a' COLLATE "C" < 'b', 1 OPERATOR(pg_catalog.+) 2, 'x'::pg_catalog.char, 'xy'::"char", -1::oid::int, '-1'::oid
SELECT 1 COLLATE "C"
SELECT format('%s %I %L %% %1$s', 1, 'a b', 'it''s'), format('%L %s', NULL, NULL), quote_ident('time'), quote_literal('a\b'), quote_nullable(NULL)
SELECT format('%s')
SELECT pg_size_pretty(10239::bigint), pg_size_pretty(10240::bigint), pg_size_pretty(-123456789012)
SELECT string_agg(v, '\x00') FROM (VALUES ('\x01'::bytea), (NULL), ('\x02')) t (v)
SELECT timestamp '20240305T100000', timestamp 'Mar 5 10:00:00 2024', timestamp 'Tue Mar 5 2024 10:00', time '2024-03-05 10:00+02'
SELECT interval '1 day - 2 seconds', interval 'P0001-02-03T04:05:06'
SELECT z, timestamptz '2024-03-05 10:00Z' AT TIME ZONE z FROM unnest(string_to_array('hst akst pst akdt pdt mst cst mdt est cdt edt ast nst adt brt ndt z zulu ut utc gmt wet bst cet met wat cest mest eet ist sast eest eat idt pkt ict awst hkt myt pht jst kst acst aest acdt aedt nzst nzdt', ' ')) z
SELECT n FROM generate_series(2000000000, 2000000000) n WHERE n * 2 = NULL
-- The alias of a function with a scalar result is that value.
SELECT jsonb_agg(seat) FROM jsonb_array_elements('[{"id": "A1"}, {"id": "A2"}]') seat
SELECT jsonb_build_object('tag', tag) FROM jsonb_array_elements_text('["vip"]') tag
SELECT json_agg(numbers), json_agg(numbers.*) FROM unnest(ARRAY[1, 2]) numbers(n)
SELECT to_jsonb(f) FROM upper('a') f(n)
SELECT to_jsonb(e) FROM (SELECT 1) one LEFT JOIN generate_series(1, 0) e(n) ON true
SELECT jsonb_agg(numbers) FROM unnest(ARRAY[1, 2]) WITH ORDINALITY numbers(n, i)
SELECT jsonb_agg(pair) FROM jsonb_each('{"a": 1}') pair
SELECT jsonb_agg(one) FROM (SELECT 1 AS n) one
