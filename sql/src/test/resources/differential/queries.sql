CREATE TABLE a (id int PRIMARY KEY, name text, score numeric, top int)
CREATE TABLE b (id bigint, a_id int, label varchar(10))
INSERT INTO a VALUES (1, 'x', 1.0, 1), (2, 'y', 2.50, NULL), (3, 'x', NULL, 3), (4, NULL, 1.0, 3)
INSERT INTO b VALUES (1, 1, 'p'), (2, 1, 'q'), (3, 3, NULL), (9, NULL, 'r'), (9, NULL, 'r')
-- Names.
TABLE a
SELECT a.*, public.a.id, top FROM public.a
SELECT * FROM a t (p, q) WHERE p = 1
SELECT * FROM a t (p, q, r, s, u)
SELECT a.id FROM a t
SELECT missing FROM a
SELECT id FROM a, b
SELECT * FROM a, a
SELECT * FROM missing
SELECT * FROM a_pkey
SELECT *
-- Order and limits. Statements that differ only in a position must not share a plan.
SELECT id, top FROM a ORDER BY 1 DESC, 2
SELECT id, top FROM a ORDER BY 2 DESC, 1
SELECT id, top FROM a ORDER BY 3 DESC, 1
SELECT name::varchar(1), 'abc'::varchar(1) FROM a
SELECT name::varchar(1), 'abc'::varchar(2) FROM a
SELECT -id AS id FROM a ORDER BY id
SELECT -id AS id FROM a ORDER BY a.id
SELECT id AS n, top AS n FROM a ORDER BY n
SELECT id FROM a ORDER BY 'x'
SELECT id FROM a ORDER BY name NULLS FIRST, id + 1 DESC OFFSET 1 LIMIT ALL
SELECT id FROM a ORDER BY id OFFSET 1 ROW FETCH FIRST 2 ROWS ONLY
SELECT id FROM a ORDER BY id FETCH NEXT ROW ONLY
SELECT id FROM a ORDER BY id LIMIT (SELECT 1 + 1) OFFSET NULL
SELECT id FROM a ORDER BY id LIMIT 9223372036854775807 OFFSET 2
SELECT id FROM a LIMIT -1
SELECT id FROM a OFFSET -1
SELECT id FROM a LIMIT id
(SELECT id FROM a LIMIT 2) ORDER BY id DESC
SELECT x FROM generate_series(1, 9000) x ORDER BY x % 1000 DESC, x LIMIT 12 OFFSET 3
SELECT count(*) FROM (SELECT r, r <= lead AS is_ordered FROM (SELECT random() r, 2 AS lead FROM a ORDER BY 1) s) t WHERE is_ordered
-- Grouping.
SELECT name, count(*), count(score), sum(score), avg(top), min(id), bool_or(top > 1) FROM a GROUP BY name
SELECT count(*), sum(id), max(name) FROM a WHERE false
SELECT name FROM a WHERE false GROUP BY name
SELECT id % 2, count(*) FROM a GROUP BY id % 2
SELECT id % 2, count(*) FROM a GROUP BY id % 3
SELECT id % 3 + 1 AS k, count(*) FROM a GROUP BY k HAVING sum(id) > 2 ORDER BY count(*), 1
SELECT sum(id + 1), sum(id + 1) FROM a
SELECT sum(id + 1), sum(id + 2) FROM a
SELECT a.*, count(b.id) FROM a LEFT JOIN b ON a_id = a.id GROUP BY a.id
SELECT label FROM b GROUP BY id
SELECT name, (SELECT count(*) FROM b WHERE label > name) FROM a GROUP BY name
SELECT name, (SELECT count(*) FROM b WHERE a_id = top) FROM a GROUP BY name
SELECT id FROM a WHERE count(*) > 1
SELECT max(count(*)) FROM a
SELECT count(*) FROM a GROUP BY 1
SELECT 1 FROM a HAVING true
SELECT 'k', count(*) FROM a GROUP BY 1
SELECT count(*) FROM (SELECT random() < 0.5 AS side FROM generate_series(1, 500) GROUP BY 1) s WHERE side
SELECT string_agg(name, ',' ORDER BY id DESC), array_agg(DISTINCT top), count(DISTINCT name), count(*) FILTER (WHERE top = 3) FROM a
SELECT count() FROM a
SELECT DISTINCT name FROM a ORDER BY name
SELECT DISTINCT name FROM a ORDER BY id
SELECT DISTINCT count(*) FROM a GROUP BY name ORDER BY count(*)
SELECT DISTINCT ON (name) name, id FROM a ORDER BY name, id DESC LIMIT 2
SELECT DISTINCT ON (name) name, id FROM a ORDER BY id
-- Joins and subqueries.
SELECT * FROM a JOIN b USING (id)
SELECT * FROM a RIGHT JOIN b USING (id)
SELECT id, a.id, b.id FROM a LEFT OUTER JOIN b USING (id)
SELECT * FROM a JOIN b USING (name)
SELECT count(*) FROM a CROSS JOIN b, a c
SELECT * FROM a LEFT JOIN (SELECT 1 AS one, a_id FROM b) s ON s.a_id = a.id WHERE one IS NULL
SELECT * FROM a LEFT JOIN b ON false
SELECT * FROM a LEFT JOIN b JOIN a c ON c.id = b.id ON b.a_id = a.id
SELECT * FROM a, LATERAL (SELECT label FROM b WHERE a_id = a.id ORDER BY id DESC LIMIT 1) s
SELECT * FROM a LEFT JOIN LATERAL (SELECT count(*) FROM b WHERE a_id = a.id HAVING count(*) > 0) s ON true
SELECT * FROM a, (SELECT a.id) s
SELECT (SELECT id FROM b)
SELECT (SELECT id, label FROM b)
SELECT 1 IN (SELECT id, label FROM b)
SELECT id, (SELECT (SELECT a.id + b.id) FROM b WHERE b.id = a.id) FROM a
SELECT id, (WITH w AS (SELECT a.id * 2 AS twice) SELECT (SELECT twice FROM w)) FROM a
SELECT count(DISTINCT r) FROM a, (SELECT random() r) s
SELECT count(DISTINCT (SELECT random())) FROM a
-- WITH, VALUES, set operations and functions.
WITH a (n) AS (SELECT id + 10 FROM a), c AS MATERIALIZED (SELECT n FROM a) SELECT * FROM c, public.a WHERE n = id + 10
WITH r AS (SELECT random() v) SELECT x.v = y.v FROM r x, r y
WITH w AS (SELECT 1), w AS (SELECT 2) SELECT 1
VALUES (1, 'a'), (2.5, NULL) ORDER BY 1 DESC
VALUES (1), (1, 2)
VALUES (1), (true)
SELECT * FROM (VALUES (1, 'a'), (2, 'b')) v (id, letter) JOIN a USING (id)
SELECT 1 UNION SELECT '2' UNION ALL SELECT 2 INTERSECT SELECT 2.0 EXCEPT SELECT NULL
SELECT id FROM b EXCEPT ALL (SELECT 9) ORDER BY id DESC LIMIT 3
SELECT 1 UNION SELECT 1, 2
SELECT 1 UNION SELECT true
SELECT * FROM generate_series(1, 3), generate_series(5, 1, -3) g, generate_series(0.5, 1.6) h (n)
SELECT * FROM generate_series(9223372036854775806, 9223372036854775807)
SELECT * FROM generate_series(1, 2, 0)
SELECT * FROM generate_series(1, NULL)
SELECT * FROM generate_series(timestamp '2024-01-31', '2024-04-01', '1 month') m, generate_series(date '2024-01-01', date '2024-01-02', interval '1 day') d
SELECT id, g FROM a, generate_series(1, top) g
SELECT id, generate_series(1, top) * 2, unnest(ARRAY['u', 'v']) FROM a ORDER BY 1, 2, 3
SELECT * FROM unnest(ARRAY[1, 2], ARRAY['a']) WITH ORDINALITY u (n, s)
SELECT * FROM upper('a')
-- Locking clauses.
SELECT id FROM a ORDER BY id LIMIT 2 FOR UPDATE
SELECT id FROM a ORDER BY top, id FOR NO KEY UPDATE SKIP LOCKED LIMIT 2 OFFSET 1
SELECT a.id, label FROM a LEFT JOIN b ON a_id = a.id FOR UPDATE OF a NOWAIT
SELECT * FROM a LEFT JOIN b ON a_id = a.id FOR UPDATE
SELECT count(*) FROM a FOR UPDATE
SELECT * FROM a FOR UPDATE OF b
-- Every key type, as a primary key and in a secondary index.
CREATE TABLE k (f float8, n numeric, c char(3), i interval, y bytea, u uuid, t timestamptz, o bool, j jsonb, PRIMARY KEY (f, n, c, i, y, u, t, o))
CREATE INDEX ON k (y, o, u)
CREATE INDEX ON k (i DESC, c)
INSERT INTO k VALUES ('-0', 1.50, 'a', '24 hours', '\x0000ff', '00000000-0000-0000-0000-000000000001', '2024-01-01 00:00+00', true, '{"a": 1}')
INSERT INTO k VALUES (0, 1.5, 'a  ', '1 day', '\x0000ff', '00000000-0000-0000-0000-000000000001', '2024-01-01 01:00+01', true, NULL)
INSERT INTO k VALUES ('NaN', -1e20, '', '-1 month', '\x00', 'ffffffff-0000-0000-0000-000000000001', '-infinity', false, '[]'), ('-Infinity', 0, 'b', '0', '', '7fffffff-0000-0000-0000-000000000001', 'infinity', false, '1')
SELECT * FROM k ORDER BY f
SELECT y, o, u FROM k WHERE y >= '\x00' ORDER BY y DESC
SELECT i, c FROM k WHERE i = '1 day' AND c = 'a'
SELECT f FROM k WHERE f = 0 AND n = 1.500 AND c = 'a '::varchar
-- OR through several indexes
CREATE TABLE spans (id int PRIMARY KEY, k int, label text)
CREATE INDEX ON spans (k)
CREATE INDEX ON spans (label) WHERE k IS NULL
INSERT INTO spans SELECT g, nullif(g % 17, 3), 'l' || g % 5 FROM generate_series(1, 90) g
SELECT id FROM spans WHERE k BETWEEN 1 AND 5 OR k BETWEEN 4 AND 6 OR id < 9
SELECT id FROM spans WHERE (k IS NULL AND label = 'l0') OR (id IN (3, 20, 21) AND label <> 'l1') OR (k = 9 OR k = NULL)
SELECT id FROM spans WHERE id = 5 OR label = 'l2'
SELECT id FROM spans WHERE (id = 7 OR k = 2) AND (id > 80 OR k < 3) ORDER BY id DESC LIMIT 3
SELECT x.id, y.id FROM spans x JOIN spans y ON (x.id = 5 AND y.id = 6) OR (x.k = 7 AND y.k = 8)
SELECT x.id, y.id FROM spans x LEFT JOIN spans y ON (x.id = 5 AND y.id = 6) OR (x.k = 7 AND y.k = 8)
SELECT x.id, y.id FROM spans x JOIN spans y ON y.id = x.k OR y.k = x.id WHERE x.id < 6
UPDATE spans SET k = k + 1 WHERE k = 1 OR k = 2 OR id = 1 RETURNING id, k
DELETE FROM spans WHERE k = 3 OR id BETWEEN 2 AND 4 RETURNING id

-- Conditions that move into an outer join, a view or EXISTS, and those that must not.
CREATE TABLE jc (id int PRIMARY KEY, email varchar(9) UNIQUE, tier int); CREATE TABLE jo (id int PRIMARY KEY, c_id bigint, fee int); CREATE INDEX ON jo (c_id)
INSERT INTO jc VALUES (1, 'a', 1), (2, 'b', NULL), (3, NULL, 0); INSERT INTO jo VALUES (1, 1, 1), (2, 1, 0), (3, 2, NULL), (4, NULL, 2), (5, 9, 2), (6, 3, 0)
CREATE VIEW jv AS SELECT o.id, o.fee, c.email, c.tier FROM jo o LEFT JOIN jc c ON c.id = o.c_id; CREATE VIEW jw (n) AS SELECT * FROM jv
SELECT o.id, email FROM jo o LEFT JOIN jc c ON c.id = o.c_id WHERE email = 'a' UNION ALL SELECT -n, email FROM jw WHERE email = 'a'
SELECT o.id, email FROM jo o LEFT JOIN jc c ON c.id = o.c_id WHERE email IS NULL UNION ALL SELECT -n, email FROM jw WHERE email IS NULL
SELECT o.id, email FROM jo o LEFT JOIN jc c ON c.id = o.c_id WHERE email IS NOT NULL AND NOT tier > 0 UNION ALL SELECT -n, email FROM jw WHERE email IS NOT NULL AND NOT tier > 0
SELECT o.id, email FROM jo o LEFT JOIN jc c ON c.id = o.c_id WHERE email IN ('a', 'b') OR fee = 2 UNION ALL SELECT -n, email FROM jw WHERE email IN ('a', 'b') OR fee = 2
SELECT o.id, email FROM jo o LEFT JOIN jc c ON c.id = o.c_id WHERE coalesce(tier, 1) = 1 UNION ALL SELECT -n, email FROM jw WHERE coalesce(tier, 1) = 1
SELECT o.id, email FROM jo o LEFT JOIN jc c ON c.id = o.c_id WHERE (tier > 0) IS NOT TRUE UNION ALL SELECT -n, email FROM jw WHERE (tier > 0) IS NOT TRUE
SELECT o.id, email FROM jo o LEFT JOIN jc c ON c.id = o.c_id WHERE tier NOT IN (SELECT 1 WHERE false) UNION ALL SELECT -n, email FROM jw WHERE tier NOT IN (SELECT 1 WHERE false)
SELECT o.id, email FROM jo o LEFT JOIN jc c ON c.id = o.c_id WHERE (fee, tier) > (1, 0) UNION ALL SELECT -n, email FROM jw WHERE (fee, tier) > (1, 0)
SELECT o.id, email FROM jo o LEFT JOIN jc c ON c.id = o.c_id WHERE (tier, fee) <> (1, 1) UNION ALL SELECT -n, email FROM jw WHERE (tier, fee) <> (1, 1)
SELECT o.id, email FROM jo o LEFT JOIN jc c ON c.id = o.c_id WHERE concat(email, 'x') = 'x' UNION ALL SELECT -n, email FROM jw WHERE concat(email, 'x') = 'x'
SELECT * FROM jo LEFT JOIN jw ON n = id AND 'a' = email
SELECT * FROM (SELECT id FROM jo ORDER BY id LIMIT 2) q WHERE id > 1
SELECT * FROM (SELECT id FROM jo ORDER BY id DESC) q WHERE id < 4 LIMIT 1
SELECT * FROM (SELECT id, count(*) OVER () FROM jo) q WHERE id = 1
SELECT * FROM (SELECT DISTINCT ON (c_id) id FROM jo ORDER BY c_id, id) q WHERE id = 2
SELECT id, (SELECT count(*) FROM (SELECT fee FROM jo WHERE c_id = jc.id) q WHERE fee = 0) FROM jc
SELECT id FROM jo o WHERE EXISTS (SELECT 1 FROM jc c WHERE c.id = o.c_id AND email = 'a')
SELECT id FROM jo o WHERE EXISTS (SELECT 1 FROM jc c WHERE o.c_id = c.id AND tier = fee AND email = 'a')
SELECT id FROM jo o WHERE EXISTS (SELECT 1 FROM jc c WHERE tier = fee AND email = 'b')
SELECT id FROM jo o WHERE EXISTS (SELECT 1 FROM jc c WHERE c.id = o.c_id AND tier > fee AND email = 'a')
SELECT id FROM jo o WHERE EXISTS (SELECT 1 FROM jc c WHERE c.id = o.c_id AND email = 'a' OFFSET 1)
SELECT id FROM jo o WHERE EXISTS (SELECT 1 FROM jc c WHERE c.id = o.c_id AND email = 'z' HAVING true)
-- Repeated subqueries and calls.
CREATE TABLE rc (id int PRIMARY KEY, city text, tags text[]); CREATE TABLE ro (id int PRIMARY KEY, customer_id int, total int)
INSERT INTO rc VALUES (1, 'Cork', '{a,b}'), (2, 'Cork', '{b}'), (3, 'Sligo', '{}'); INSERT INTO ro VALUES (1, 1, 10), (2, 1, 20), (3, 2, 20)
SELECT (SELECT max(total) + 1 FROM ro o WHERE o.customer_id = c.id), count(*) FROM rc c GROUP BY (SELECT max(total) + 1 FROM ro o WHERE o.customer_id = c.id)
SELECT EXISTS (SELECT 1 FROM ro o WHERE o.customer_id = c.id), count(*) FROM rc c GROUP BY EXISTS (SELECT 1 FROM ro o WHERE o.customer_id = c.id)
SELECT CASE WHEN id IN (SELECT customer_id FROM ro) THEN 'buyer' ELSE 'visitor' END, count(*) FROM rc c GROUP BY CASE WHEN id IN (SELECT customer_id FROM ro) THEN 'buyer' ELSE 'visitor' END
SELECT (SELECT max(total) + 1 FROM ro o WHERE o.customer_id = c.id), count(*) FROM rc c GROUP BY (SELECT max(total) + 2 FROM ro o WHERE o.customer_id = c.id)
SELECT DISTINCT ON ((SELECT max(total) + 1 FROM ro o WHERE o.customer_id = c.id)) (SELECT max(total) + 1 FROM ro o WHERE o.customer_id = c.id), id FROM rc c ORDER BY (SELECT max(total) + 1 FROM ro o WHERE o.customer_id = c.id), id
CREATE VIEW repeated AS SELECT (SELECT max(total) + 1 FROM ro o WHERE o.customer_id = c.id) AS largest, count(*) FROM rc c GROUP BY (SELECT max(total) + 1 FROM ro o WHERE o.customer_id = c.id)
SELECT * FROM repeated
SELECT DISTINCT (SELECT max(total) + 1 FROM ro o WHERE o.customer_id = c.id) FROM rc c ORDER BY (SELECT max(total) + 1 FROM ro o WHERE o.customer_id = c.id)
SELECT DISTINCT count(*) OVER (PARTITION BY city) FROM rc c ORDER BY count(*) OVER (PARTITION BY city)
SELECT DISTINCT unnest(tags) FROM rc c ORDER BY unnest(tags)
SELECT DISTINCT array_agg(id ORDER BY id DESC) FROM rc GROUP BY city ORDER BY array_agg(id ORDER BY id DESC)
SELECT array_agg(id ORDER BY id), array_agg(id ORDER BY id DESC), array_agg(id), array_agg(id ORDER BY city DESC, id) FROM rc
SELECT sum((SELECT id + 1)), sum((SELECT id + 1)) FROM rc
SELECT sum((SELECT id + 1)), sum((SELECT id + 2)) FROM rc
SELECT rank() OVER w, row_number() OVER w > 0, lag(city, 1) OVER w, lag(city, 1) OVER w, sum(id) OVER w FROM rc WINDOW w AS (ORDER BY id)
SELECT lag(id, 1) OVER w, lag(id, 2) OVER w, sum(id) OVER (w ROWS 1 PRECEDING), sum(id) OVER (w ROWS 2 PRECEDING), sum(id) OVER w FROM rc WINDOW w AS (ORDER BY id)
SELECT generate_series(1, 2), generate_series(1, 2)
SELECT generate_series(1, 2), generate_series(1, 3)
SELECT jsonb_array_elements('["a"]'), jsonb_array_elements_text('["a"]')
-- A row that the query excludes raises no error in a subquery's output or in a join key.
CREATE TABLE notes (id int PRIMARY KEY, kind text, target text); INSERT INTO notes VALUES (1, 'order', '1'), (2, 'user', 'bob'), (3, 'order', '2')
CREATE VIEW all_notes AS SELECT * FROM notes; CREATE VIEW shares AS SELECT id, 100 / sum(total - 10) AS share FROM ro GROUP BY id
SELECT share FROM shares WHERE id = 2
WITH w AS (SELECT kind, target::int AS n FROM notes) SELECT n FROM w WHERE kind = 'order'
WITH w AS (SELECT kind, id + 1 AS n FROM notes) SELECT a.n, b.n FROM w a, w b WHERE a.kind = 'order' AND b.kind = 'user'
SELECT n FROM (SELECT kind, target::int AS n FROM notes) s WHERE kind LIKE 'ord%' AND n + 1 > 2
SELECT o.id, n.id FROM ro o LEFT JOIN all_notes n ON n.target ~ '^[0-9]+$' AND n.target::int = o.id
WITH w AS (SELECT * FROM notes) SELECT o.id, n.id FROM ro o LEFT JOIN w n ON n.kind = 'order' AND n.target::int = o.id
-- A computed column fails only on a row whose value is read.
CREATE TABLE remarks (kind text, target text, divisor int)
INSERT INTO remarks VALUES ('order', '1', 1), ('user', 'bob', 0), ('order', '2', 2)
CREATE TABLE remark_kinds (kind text PRIMARY KEY)
INSERT INTO remark_kinds VALUES ('order')
CREATE VIEW remark_targets AS SELECT kind, target::int AS id, 10 / divisor AS share FROM remarks
CREATE VIEW all_remark_targets AS SELECT kind, id, share + 1 AS share FROM remark_targets
SELECT * FROM all_remark_targets WHERE kind LIKE 'ord%'
SELECT share FROM (SELECT * FROM all_remark_targets) v WHERE id = 2 AND kind LIKE 'ord%'
SELECT v.* FROM all_remark_targets v JOIN remark_kinds USING (kind)
SELECT sum(share) FROM remark_kinds k LEFT JOIN remark_targets v ON v.kind = k.kind
SELECT id FROM (TABLE remark_targets UNION ALL TABLE all_remark_targets) v WHERE kind LIKE 'ord%'
SELECT CASE WHEN kind = 'order' THEN id END FROM all_remark_targets
WITH v AS (TABLE all_remark_targets) SELECT id FROM v WHERE kind IN (TABLE remark_kinds) ORDER BY id
SELECT id FROM all_remark_targets
SELECT kind FROM all_remark_targets WHERE share > 0 AND kind LIKE 'u%'
SELECT count(id) FROM all_remark_targets
SELECT kind FROM all_remark_targets ORDER BY share
SELECT count(*) FROM (TABLE remark_targets UNION TABLE all_remark_targets) v
INSERT INTO remarks SELECT kind, NULL, share FROM all_remark_targets
-- Qualifiers do not distinguish two subqueries, unless they name other columns.
SELECT (SELECT max(u.target) FROM remarks u WHERE kind = r.kind) FROM remarks r GROUP BY (SELECT max(target) FROM remarks u WHERE u.kind = r.kind)
SELECT (SELECT max(target) FROM remarks u WHERE u.kind = r.kind) FROM remarks r GROUP BY (SELECT max(target) FROM remarks u WHERE r.kind = r.kind)
SELECT (SELECT max(u.target) FROM remarks u, remarks w WHERE u.kind = r.kind) FROM remarks r GROUP BY (SELECT max(w.target) FROM remarks u, remarks w WHERE u.kind = r.kind)
-- A subquery fails the statement only on a row that is not excluded.
CREATE TABLE divisors (a int PRIMARY KEY)
INSERT INTO divisors VALUES (0), (1), (2)
SELECT v FROM (SELECT * FROM (SELECT a, (SELECT 2 / a) v FROM divisors d) x) y WHERE a + 0 > 0 ORDER BY a
SELECT v FROM (SELECT * FROM (SELECT a, (SELECT 2 / a) v FROM divisors d) x) y WHERE a + 0 < 2 ORDER BY a
SELECT v FROM (SELECT * FROM (SELECT a, (SELECT e.a FROM divisors e WHERE e.a > d.a) v FROM divisors d) x) y WHERE a + 0 > 0 ORDER BY a
SELECT v FROM (SELECT * FROM (SELECT a, (SELECT e.a FROM divisors e WHERE e.a > d.a) v FROM divisors d) x) y WHERE a + 0 < 2 ORDER BY a
SELECT v FROM (SELECT * FROM (SELECT a, ARRAY(SELECT e.a / d.a FROM divisors e ORDER BY 1) v FROM divisors d) x) y WHERE a + 0 > 0 ORDER BY a
SELECT v FROM (SELECT * FROM (SELECT a, (SELECT sum(e.a / d.a) FROM divisors e JOIN divisors f ON e.a + 1 = f.a + 0) v FROM divisors d) x) y WHERE a + 0 > 0 ORDER BY a
SELECT v FROM (SELECT * FROM (SELECT a, EXISTS (SELECT FROM divisors e WHERE e.a / d.a = 2) v FROM divisors d) x) y WHERE a + 0 > 0 ORDER BY a
SELECT v FROM (SELECT a, (SELECT 2 / a) v FROM divisors) x JOIN (VALUES (1), (2)) k (b) ON a + 0 = b ORDER BY a
-- A WITH query that has failed for an excluded row fails for the next row too.
WITH q AS (SELECT 2 / a n, random() FROM divisors) SELECT v FROM (SELECT * FROM (SELECT a, (SELECT sum(n + d.a) FROM q) v FROM divisors d) x) y WHERE a + 0 > 0 ORDER BY a
WITH q AS MATERIALIZED (SELECT 2 / a n FROM divisors) SELECT v FROM (SELECT * FROM (SELECT a, (SELECT sum(n + d.a) FROM q) v FROM divisors d) x) y WHERE a + 0 > 0 ORDER BY a
WITH q AS (SELECT 2 / a n, random() FROM divisors) SELECT v FROM (SELECT * FROM (SELECT a, a IN (SELECT n FROM q) v FROM divisors d) x) y WHERE a + 0 > 0 ORDER BY a
WITH q AS (INSERT INTO divisors SELECT 9 / (1 - a) FROM divisors RETURNING a n) SELECT v FROM (SELECT * FROM (SELECT a, (SELECT sum(n + d.a) FROM q) v FROM divisors d) x) y WHERE a + 0 > 99 ORDER BY a
SELECT count(*) FROM divisors
SELECT v FROM (SELECT * FROM (SELECT a, (CASE a WHEN 0 THEN 'on day 3' ELSE '2027-01-31' END)::date v FROM divisors) x) y WHERE a + 0 > 0
SELECT (SELECT array_agg(g ORDER BY n) FROM generate_series(1, 2) n) FROM generate_series(1, 2) g ORDER BY g
