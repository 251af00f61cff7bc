CREATE TABLE o (id int PRIMARY KEY, g int, s text, kind text)
INSERT INTO o VALUES (1, 0, 'x', 'other'), (2, 2, '2', 'number'), (3, 0, 'x', 'other'), (4, 4, '4', 'number'), (5, NULL, NULL, NULL), (6, 0, '', 'other')
CREATE TABLE t (id int PRIMARY KEY, k int, v int, name text); CREATE INDEX ON t (k, id); CREATE INDEX ON t (name)
INSERT INTO t SELECT n, n, n, 'a' || n FROM generate_series(1, 5) n
CREATE TABLE attribute (id int PRIMARY KEY, kind text, value text)
INSERT INTO attribute VALUES (1, 'text', 'x'), (2, 'number', '2'), (3, 'text', 'y'), (4, 'number', '4')
CREATE TABLE no_rows (v int); CREATE VIEW t_view AS SELECT * FROM t; CREATE SEQUENCE q
-- Index keys, bounds and lists.
SELECT id, (SELECT v FROM t WHERE g <> 0 AND t.id = 4 / g) FROM o
SELECT id, (SELECT v FROM t WHERE t.id = 4 / g AND g <> 0) FROM o
SELECT id, (SELECT v FROM t WHERE s ~ '^[0-9]+$' AND t.id = s::int) FROM o
SELECT id, (SELECT v FROM t WHERE s ~ '^[0-9]+$' AND s::int > 2 AND k = s::int) FROM o
SELECT id, (SELECT count(*) FROM t WHERE g <> 0 AND t.id > 4 / g) FROM o
SELECT id, (SELECT max(t.id) FROM t WHERE g <> 0 AND t.id BETWEEN 1 AND 4 / g) FROM o
SELECT id, (SELECT count(*) FROM t WHERE g <> 0 AND (k, t.id) > (1, 4 / g)) FROM o
SELECT id, (SELECT count(*) FROM t WHERE g <> 0 AND t.id IN (5, 4 / g)) FROM o
SELECT id, (SELECT count(*) FROM t WHERE g <> 0 AND t.id = ANY (ARRAY[5, 4 / g])) FROM o
SELECT id, (SELECT count(*) FROM t WHERE g <> 0 AND t.id IN (SELECT u.v / g FROM t u)) FROM o
SELECT id, (SELECT count(*) FROM t WHERE g <> 0 AND name LIKE 'a' || 4 / g || '%') FROM o
SELECT id, (SELECT v FROM t WHERE (SELECT true FROM t u WHERE u.id = g) AND t.id = 4 / g) FROM o
SELECT id, (SELECT v FROM t WHERE g <> 0 AND t.id = ratio) FROM (SELECT id, g, 4 / g ratio FROM o) p
SELECT id, (SELECT u.v FROM t JOIN t u ON u.k = t.v WHERE g <> 0 AND t.id = 4 / g) FROM o
SELECT id, EXISTS (SELECT 1 FROM t WHERE g <> 0 AND t.id = 4 / g) FROM o
SELECT o.id, v FROM o, LATERAL (SELECT v FROM t WHERE g <> 0 AND t.id = 4 / g) l
SELECT o.id, v FROM o LEFT JOIN LATERAL (SELECT v FROM t WHERE g <> 0 AND t.id >= 4 / g ORDER BY t.id LIMIT 1) l ON true
SELECT o.id, v FROM o JOIN t ON g <> 0 AND t.id = 4 / g
-- Hash keys, filters and other relations.
SELECT id, (SELECT k FROM t WHERE g <> 0 AND v = 4 / g) FROM o
SELECT id, (SELECT k FROM t WHERE v = 4 / g AND g <> 0) FROM o
SELECT id, (SELECT count(*) FROM t WHERE v > 4 / g AND g <> 0) FROM o
SELECT id, (SELECT v FROM t_view WHERE g <> 0 AND t_view.id = 4 / g) FROM o
SELECT id, (SELECT n FROM (SELECT count(*) n FROM t WHERE t.id = 4 / g) c WHERE g <> 0) FROM o
SELECT id, (SELECT count(*) FROM generate_series(1, 4 / g) WHERE g <> 0) FROM o
WITH c AS (SELECT * FROM t) SELECT id, (SELECT v FROM c WHERE g <> 0 AND c.id = 4 / g), (SELECT count(*) FROM c) FROM o
SELECT id, (SELECT v FROM no_rows WHERE v = 4 / g) FROM o
SELECT id, (SELECT a.id FROM attribute a WHERE a.kind = o.kind AND value::int = g) FROM o
SELECT id, (SELECT a.id FROM attribute a WHERE a.kind = o.kind AND value::int = s::int) FROM o
SELECT id, (SELECT count(*) FROM attribute a WHERE a.kind = o.kind AND value::int > 2) FROM o
SELECT id, (SELECT count(*) FROM (SELECT kind, value::int n FROM attribute) a WHERE a.kind = o.kind AND n > 2) FROM o
-- Constants and parameters as guards.
SELECT v FROM t WHERE 'x' ~ '^[0-9]+$' AND id = (SELECT 'x')::int
PREPARE by_key(int) AS SELECT v FROM t WHERE $1 <> 0 AND id = 4 / $1
EXECUTE by_key(0)
EXECUTE by_key(2)
PREPARE by_view(text) AS SELECT v FROM t_view WHERE $1 ~ '^[0-9]+$' AND id = $1::int
EXECUTE by_view('x')
EXECUTE by_view('2')
PREPARE by_join(int) AS SELECT t.id FROM o JOIN t ON v = g WHERE $1 <> 0 AND t.id >= 4 / $1
EXECUTE by_join(0)
EXECUTE by_join(2)
PREPARE by_exists(int) AS SELECT id FROM o WHERE EXISTS (SELECT 1 FROM t WHERE $1 <> 0 AND t.id = 1 AND v = g / $1)
EXECUTE by_exists(0)
EXECUTE by_exists(2)
PREPARE by_lock(int) AS SELECT v FROM t WHERE $1 <> 0 AND id >= 4 / $1 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED
EXECUTE by_lock(0)
EXECUTE by_lock(2)
PREPARE by_locking_subquery(int) AS SELECT v FROM (SELECT * FROM t FOR UPDATE) l WHERE $1 <> 0 AND id = 4 / $1
EXECUTE by_locking_subquery(0)
EXECUTE by_locking_subquery(2)
UPDATE t SET v = 0 WHERE 0 <> 0 AND id = 4 / 0
DELETE FROM t WHERE 0 <> 0 AND id IN (1, 4 / 0)
-- The number of volatile calls.
SELECT id, (SELECT nextval('q') FROM t WHERE g <> 0 AND t.id = 4 / g) FROM o
SELECT nextval('q'), setval('q', 4, false)
SELECT id, (SELECT v FROM t WHERE g <> 0 AND t.id = 4 / g AND nextval('q') > 0) FROM o
SELECT nextval('q'), setval('q', 4, false)
SELECT id, (SELECT v FROM t WHERE g <> 0 AND t.id = (SELECT nextval('q')) / g) FROM o
SELECT nextval('q'), setval('q', 4, false)
SELECT id, (SELECT n FROM (SELECT id, nextval('q') n FROM t) l WHERE g <> 0 AND l.id = 4 / g) FROM o
SELECT nextval('q'), setval('q', 4, false)
SELECT id, (SELECT v FROM t WHERE g <> 0 AND t.id = 4 / g FOR UPDATE) FROM o
SELECT id, (SELECT l.id FROM (SELECT 1) one, (SELECT id, random() FROM t LIMIT 5) l WHERE g <> 0 AND l.id = 4 / g) FROM o
SELECT id, (SELECT l.id FROM (SELECT id, random() FROM t LIMIT 5) l WHERE g <> 0 AND l.id = 4 / g) FROM o
SELECT id, (SELECT l.id FROM (SELECT id FROM t WHERE t.id = 4 / g FOR UPDATE) l WHERE g <> 0) FROM o
-- With an index or a hash join, PostgreSQL fails on these.
ANALYZE
SELECT id, (SELECT count(*) FROM t WHERE (g <> 0 AND t.id = 4 / g) OR t.id = 5) FROM o
SELECT o.id, v FROM o LEFT JOIN t ON g <> 0 AND t.id > 4 / g
-- HAVING guards the arguments of aggregates.
SELECT g, sum(4 / g) FROM o GROUP BY g HAVING g <> 0
SELECT kind, max(value::int) FROM attribute GROUP BY kind HAVING count(*) > 1 AND kind IN ('number', 'count')
SELECT g + 1, sum(4 / g) FROM o GROUP BY g + 1 HAVING g + 1 > 1
SELECT g, count(*) FROM o GROUP BY g HAVING g IS NULL OR count(*) > 1
SELECT g, sum(4 / g) FROM o GROUP BY g HAVING now() + g * interval '1 day' > now()
CREATE SEQUENCE having_calls
SELECT g, count(nextval('having_calls')) FROM o GROUP BY g HAVING g <> 0
SELECT currval('having_calls')
SELECT count(*) FROM o HAVING 1 = 1
SELECT max(id) FROM o HAVING 1 = 2
SELECT g, sum(4 / g) FROM o GROUP BY g HAVING g <> 2
-- An error remains if no guard excludes its row.
SELECT id, (SELECT v FROM t WHERE t.id = 4 / g) FROM o
SELECT id, (SELECT v FROM t WHERE o.id > 1 AND t.id = 4 / g) FROM o
SELECT id, (SELECT k FROM t WHERE o.id > 1 AND v = 4 / g) FROM o
SELECT o.id, v FROM o LEFT JOIN t ON o.id > 1 AND t.id = 4 / g
SELECT o.id, k FROM o JOIN t ON v = 4 / g
SELECT id, (SELECT a.id FROM attribute a WHERE o.id > 1 AND value::int = g) FROM o
SELECT id, (SELECT count(*) FROM attribute a WHERE a.kind = b.kind AND a.value::int > 2) FROM attribute b WHERE id > 1
SELECT id, 4 / g IN (SELECT v FROM t) FROM o
SELECT v FROM t WHERE 1 <> 0 AND id = 4 / 0
WITH c AS (INSERT INTO no_rows SELECT 4 / (3 - id) FROM t RETURNING v) SELECT v FROM t WHERE 0 <> 0 AND id IN (SELECT v FROM c)
WITH c AS (INSERT INTO no_rows SELECT 4 / (3 - id) FROM t RETURNING v) SELECT v FROM c WHERE 0 <> 0
SELECT count(*) FROM no_rows
WITH c AS (SELECT 4 / (3 - id) n FROM t) SELECT (SELECT sum(n) FROM c WHERE 0 <> 0), (SELECT sum(n) FROM c)
SELECT g, sum(4 / g) FROM generate_series(0, 2) g GROUP BY g HAVING NOT (g = 0 OR count(*) > 5) ORDER BY g
SELECT g, sum(4 / g) FROM generate_series(0, 2) g GROUP BY g HAVING NOT (g = 0 AND count(*) > 0) ORDER BY g
SELECT (SELECT 1 WHERE 4 / g > 0 AND g <> 0) FROM generate_series(0, 2) g ORDER BY g
SELECT (SELECT 1 WHERE 4 / g > 0 AND g <> 1) FROM generate_series(0, 2) g ORDER BY g
CREATE TABLE share (id int PRIMARY KEY, g int, m numeric); INSERT INTO share VALUES (1, 0, 0), (2, 2, 1.0), (3, 2, 1.00), (4, 4, 2), (5, NULL, NULL)
SELECT * FROM (SELECT g, sum(4 / g) FROM share GROUP BY g) q WHERE g <> 0
SELECT * FROM (SELECT g, sum(4 / g) s FROM share GROUP BY g HAVING count(*) > 0 ORDER BY 2) q WHERE (g IN (2, 4) OR g IS NULL) AND s IS DISTINCT FROM 1
SELECT s FROM (SELECT m, sum(4 / m)::int s FROM share GROUP BY m) q WHERE m > 0
SELECT * FROM (SELECT DISTINCT g, 4 / g FROM share) q WHERE g <> 0
SELECT * FROM share s LEFT JOIN (SELECT g, sum(4 / g) FROM share GROUP BY g) q ON q.g = s.g AND q.g <> 0
SELECT * FROM share s LEFT JOIN (SELECT g, count(*) FROM share GROUP BY g) q ON q.g = s.g WHERE q.g IS NULL
SELECT * FROM (SELECT DISTINCT ON (g) g, id FROM share ORDER BY g, id) q WHERE id <> 2
SELECT * FROM (SELECT DISTINCT ON (count(*)) g, count(*) FROM share GROUP BY g ORDER BY count(*), g) q WHERE g <> 0
SELECT * FROM (SELECT g, count(*) FROM share GROUP BY g ORDER BY g LIMIT 2) q WHERE g <> 0
SELECT * FROM (SELECT g, rank() OVER (ORDER BY g) FROM share GROUP BY g) q WHERE g <> 0
SELECT (SELECT count(*) FROM share WHERE id = 4 / s.g HAVING s.g <> 0) FROM share s
SELECT (SELECT count(*) FROM share WHERE id = 4 / s.g HAVING s.g <> 2) FROM share s
WITH q AS (SELECT g, sum(4 / g) FROM share GROUP BY g) SELECT * FROM q WHERE g <> 0
WITH q AS (SELECT g, count(*) FROM share GROUP BY g) SELECT * FROM q a, q b WHERE a.g <> 0
