CREATE SEQUENCE s
CREATE TABLE o (id int PRIMARY KEY, k int, n1 bigint, n2 bigint)
INSERT INTO o VALUES (1, 2), (2, 2), (3, 2)
CREATE TABLE d (c bigint DEFAULT nextval('s'), a bigint, b bigint)
-- A lateral or correlated relation runs again for outer rows with equal values.
SELECT id, n FROM o LEFT JOIN LATERAL (SELECT nextval('s') n FROM generate_series(1, o.k)) t ON true
SELECT nextval('s'), setval('s', 1, false)
SELECT id, n FROM o JOIN LATERAL (SELECT nextval('s') n FROM generate_series(1, o.k)) t ON true
SELECT nextval('s'), setval('s', 1, false)
SELECT id, n FROM o LEFT JOIN LATERAL (SELECT nextval('s') n, o.k) t ON t.k = o.k
SELECT nextval('s'), setval('s', 1, false)
SELECT id, n FROM o LEFT JOIN abs(nextval('s') + o.k) n ON true
SELECT nextval('s'), setval('s', 1, false)
SELECT id, n FROM o LEFT JOIN unnest(ARRAY[nextval('s'), o.k]) n ON true
SELECT nextval('s'), setval('s', 1, false)
SELECT id, n FROM o LEFT JOIN (generate_series(1, 1) g LEFT JOIN LATERAL (SELECT nextval('s') n, o.k) t ON true) ON true
SELECT nextval('s'), setval('s', 1, false)
SELECT id, n FROM o LEFT JOIN LATERAL (SELECT * FROM (SELECT nextval('s') n, o.k) u) t ON t.k = 2
SELECT nextval('s'), setval('s', 1, false)
SELECT id, n FROM o LEFT JOIN (SELECT nextval('s') n) t ON true
SELECT nextval('s'), setval('s', 1, false)
SELECT id, (SELECT array_agg(n + t.k) FROM generate_series(1, 2) LEFT JOIN (SELECT nextval('s') n, o.k) t ON true) FROM o
SELECT nextval('s'), setval('s', 1, false)
SELECT id, (SELECT n FROM (SELECT nextval('s') n, 2 k) t WHERE t.k = o.k) FROM o
SELECT nextval('s'), setval('s', 1, false)
SELECT id, (WITH w AS (SELECT nextval('s') n, o.k) SELECT n FROM w) FROM o
SELECT nextval('s'), setval('s', 1, false)
SELECT id, (WITH w AS (SELECT nextval('s') n, o.k) SELECT ARRAY[a.n, b.n] FROM w a, w b) FROM o
SELECT nextval('s'), setval('s', 1, false)
SELECT id, (WITH w AS (SELECT nextval('s') n, o.k), v AS (SELECT n FROM w) SELECT a.n FROM v a JOIN v b USING (n)) FROM o
SELECT nextval('s'), setval('s', 1, false)
SELECT id, (WITH w AS (SELECT nextval('s') n, o.k) SELECT g FROM generate_series(1, 9) g WHERE g IN (SELECT n FROM w)) FROM o
SELECT nextval('s'), setval('s', 1, false)
SELECT id, (WITH w AS (SELECT nextval('s') n) SELECT n + o.k FROM w) FROM o
SELECT nextval('s'), setval('s', 1, false)
SELECT id, (WITH RECURSIVE w AS (SELECT nextval('s') n, o.k UNION ALL SELECT n, k - 1 FROM w WHERE k > 1) SELECT sum(n) FROM w) FROM o
SELECT nextval('s'), setval('s', 1, false)
SELECT id, 3 IN (SELECT nextval('s') + o.k - 2) FROM o
SELECT nextval('s'), setval('s', 1, false)
SELECT id, 3 = ANY (ARRAY[nextval('s'), o.k]) FROM o
SELECT nextval('s'), setval('s', 1, false)
SELECT id, 3 > ALL (SELECT nextval('s') + o.k - 2) FROM o
SELECT nextval('s'), setval('s', 1, false)
SELECT id, 3 IN (nextval('s'), 0) FROM o
SELECT nextval('s'), setval('s', 1, false)
SELECT id, (SELECT nextval('s')) FROM o
SELECT nextval('s'), setval('s', 1, false)
-- Calls that are written alike.
SELECT DISTINCT id, nextval('s'), nextval('s') FROM o
SELECT nextval('s'), setval('s', 1, false)
SELECT DISTINCT nextval('s'), currval('s'), nextval('s') FROM o ORDER BY nextval('s') DESC
SELECT nextval('s'), setval('s', 1, false)
SELECT DISTINCT ON (1, 2) nextval('s'), nextval('s') FROM o
SELECT nextval('s'), setval('s', 1, false)
SELECT DISTINCT ON (2) nextval('s'), nextval('s') FROM o
SELECT nextval('s'), setval('s', 1, false)
SELECT DISTINCT ON (id / 2) id, nextval('s') FROM o ORDER BY id / 2, id
SELECT nextval('s'), setval('s', 1, false)
SELECT nextval('s'), nextval('s') FROM o ORDER BY 2 DESC, 1
SELECT nextval('s'), setval('s', 1, false)
SELECT nextval('s'), nextval('s') FROM o ORDER BY 1
SELECT nextval('s'), setval('s', 1, false)
SELECT nextval('s'), nextval('s') FROM o ORDER BY 2
SELECT nextval('s'), setval('s', 1, false)
SELECT nextval('s'), nextval('s') FROM o ORDER BY nextval('s')
SELECT nextval('s'), setval('s', 1, false)
SELECT nextval('s'), nextval('s') FROM o ORDER BY id DESC
SELECT nextval('s'), setval('s', 1, false)
SELECT nextval('s') a, currval('s') b FROM o ORDER BY b DESC, a
SELECT nextval('s'), setval('s', 1, false)
SELECT nextval('s'), nextval('s') FROM o GROUP BY 1, 2
SELECT nextval('s'), setval('s', 1, false)
SELECT nextval('s'), nextval('s') FROM o GROUP BY 1
SELECT nextval('s'), setval('s', 1, false)
SELECT nextval('s') % 2, count(*) FROM o GROUP BY nextval('s') % 2, nextval('s') % 2
SELECT nextval('s'), setval('s', 1, false)
SELECT nextval('s'), nextval('s') FROM o UNION SELECT 0, 0
SELECT nextval('s'), setval('s', 1, false)
SELECT count(*) FILTER (WHERE nextval('s') % 2 = 0), count(*) FILTER (WHERE nextval('s') % 2 = 0) FROM o
SELECT nextval('s'), setval('s', 1, false)
SELECT sum(nextval('s')), sum(nextval('s')) FROM o
SELECT nextval('s'), setval('s', 1, false)
SELECT array_agg(nextval('s') ORDER BY nextval('s') DESC) FROM o
SELECT nextval('s'), setval('s', 1, false)
SELECT array_agg(DISTINCT nextval('s')) FROM o
SELECT nextval('s'), setval('s', 1, false)
SELECT id, sum(nextval('s')) OVER (ORDER BY id) FROM o
SELECT nextval('s'), setval('s', 1, false)
SELECT nextval('s'), rank() OVER (ORDER BY nextval('s') DESC) FROM o
SELECT nextval('s'), setval('s', 1, false)
-- An operand that an expression uses more than once.
SELECT CASE nextval('s') WHEN 2 THEN 'a' WHEN 3 THEN 'b' END FROM o
SELECT nextval('s'), setval('s', 1, false)
SELECT nullif(nextval('s'), 2), coalesce(nextval('s'), 0), greatest(nextval('s'), 0) FROM o
SELECT nextval('s'), setval('s', 1, false)
SELECT nextval('s') BETWEEN 2 AND 4 FROM o
SELECT nextval('s'), setval('s', 1, false)
SELECT nextval('s') IN (2, 3, 7) FROM o
SELECT nextval('s'), setval('s', 1, false)
SELECT (nextval('s'), 1) < (2, 2), (nextval('s'), 1) = (4, 1) FROM o
SELECT nextval('s'), setval('s', 1, false)
SELECT nextval('s') IS DISTINCT FROM 2 FROM o
SELECT nextval('s'), setval('s', 1, false)
SELECT n, n FROM (SELECT nextval('s') n FROM o) t WHERE n > 1
SELECT nextval('s'), setval('s', 1, false)
SELECT 1 FROM (SELECT nextval('s') FROM o) t
SELECT nextval('s'), setval('s', 1, false)
SELECT id FROM o WHERE id = nextval('s')
SELECT nextval('s'), setval('s', 1, false)
SELECT id FROM o WHERE id IN (nextval('s'), 0)
SELECT nextval('s'), setval('s', 1, false)
SELECT id FROM o WHERE id = nextval('s') OR id = 9
SELECT nextval('s'), setval('s', 1, false)
SELECT nextval('s') FROM o ORDER BY id LIMIT 1 OFFSET 1
SELECT nextval('s'), setval('s', 1, false)
-- The order of calls in a modification.
INSERT INTO d (b, a) SELECT nextval('s'), currval('s') FROM o RETURNING *
SELECT nextval('s'), setval('s', 1, false)
INSERT INTO d (b, a) SELECT nextval('s'), nextval('s') RETURNING *
SELECT nextval('s'), setval('s', 1, false)
INSERT INTO d (b) SELECT nextval('s') FROM o ORDER BY id DESC RETURNING *
SELECT nextval('s'), setval('s', 1, false)
INSERT INTO d (b, a) VALUES (nextval('s'), nextval('s')) RETURNING *
SELECT nextval('s'), setval('s', 1, false)
INSERT INTO d (b, a) VALUES (nextval('s'), nextval('s')), (nextval('s'), nextval('s')) RETURNING *
SELECT nextval('s'), setval('s', 1, false)
UPDATE o SET n2 = nextval('s'), n1 = nextval('s') RETURNING *
SELECT nextval('s'), setval('s', 1, false)
-- A volatile key of GROUP BY inside other expressions.
SELECT nextval('s') % 2 + 10, count(*) FROM o GROUP BY nextval('s') % 2
SELECT nextval('s'), setval('s', 1, false)
SELECT nextval('s') % 2, count(*) FROM o GROUP BY 1 HAVING nextval('s') % 2 = 0
SELECT nextval('s'), setval('s', 1, false)
SELECT k, -((id + nextval('s')) % 4) AS m, sum(id) FROM o WHERE id > 0 GROUP BY k, (id + nextval('s')) % 4 ORDER BY (id + nextval('s')) % 4 + 1
SELECT nextval('s'), setval('s', 1, false)
SELECT nextval('s') % 2 + 10, (SELECT nextval('s') % 2 + 100) > 0 FROM o GROUP BY nextval('s') % 2
SELECT nextval('s'), setval('s', 1, false)
-- A volatile key of GROUP BY inside an aggregate.
SELECT nextval('s') % 2 k, sum(nextval('s') % 2) FROM o GROUP BY nextval('s') % 2 HAVING nextval('s') % 2 >= 0
SELECT nextval('s'), setval('s', 1, false)
SELECT sum(nextval('s') % 2 + id), max(nextval('s') % 2), count(*) FILTER (WHERE nextval('s') % 2 = 0) FROM o GROUP BY nextval('s') % 2
SELECT nextval('s'), setval('s', 1, false)
SELECT array_agg(id ORDER BY nextval('s') % 2, id DESC) FROM o GROUP BY nextval('s') % 2
SELECT nextval('s'), setval('s', 1, false)
-- A condition of the enclosing query precedes the volatile calls of a subquery without LIMIT.
SELECT * FROM (SELECT id, nextval('s') n FROM o) q WHERE id = 2
SELECT nextval('s'), setval('s', 1, false)
SELECT * FROM (SELECT id, nextval('s') n FROM o) q WHERE n = 2
SELECT nextval('s'), setval('s', 1, false)
SELECT * FROM (SELECT id + k total, nextval('s') n FROM o ORDER BY -id) q WHERE total <> 4 AND n > 0
SELECT nextval('s'), setval('s', 1, false)
SELECT * FROM (SELECT id, nextval('s') n FROM o ORDER BY n DESC) q WHERE id > 1 AND n > 1
SELECT nextval('s'), setval('s', 1, false)
SELECT * FROM (SELECT id, nextval('s') n FROM o ORDER BY id, nextval('s')) q WHERE id = 1 OR id = 3
SELECT nextval('s'), setval('s', 1, false)
SELECT * FROM (SELECT id, nextval('s') n FROM o ORDER BY id LIMIT 3) q WHERE id = 2
SELECT nextval('s'), setval('s', 1, false)
SELECT * FROM (SELECT id, nextval('s') n FROM o) q WHERE id IN (SELECT k FROM o)
SELECT nextval('s'), setval('s', 1, false)
SELECT * FROM (SELECT id, nextval('s') n FROM o GROUP BY id) q WHERE id = 2
SELECT nextval('s'), setval('s', 1, false)
SELECT * FROM (SELECT 6 / (id - 1) ratio, id, nextval('s') n FROM o) q WHERE id > 1 AND ratio = 3
SELECT nextval('s'), setval('s', 1, false)
SELECT o.id, n FROM o JOIN (SELECT id, nextval('s') n FROM o) q USING (id) WHERE o.id = 3
SELECT nextval('s'), setval('s', 1, false)
SELECT o.id, n FROM o LEFT JOIN (SELECT id, nextval('s') n FROM o) q ON q.id = o.k WHERE o.k = 2
SELECT nextval('s'), setval('s', 1, false)
SELECT id, (SELECT n FROM (SELECT id, nextval('s') n FROM o) q WHERE q.id = p.k) FROM o p
SELECT nextval('s'), setval('s', 1, false)
WITH q AS (SELECT id FROM o WHERE nextval('s') > 0) SELECT id FROM q LIMIT 1
SELECT nextval('s'), setval('s', 1, false)
-- A filter ends NOT IN at a null, and a WITH query computes only the rows that are read.
SELECT id FROM o WHERE nextval('s') NOT IN (n1, k + 100)
WITH q AS (SELECT nextval('s') n FROM o) SELECT n, (SELECT n FROM q LIMIT 1) FROM q LIMIT 2
WITH q AS (SELECT nextval('s') n FROM o) SELECT a.n, b.n FROM q a, q b
SELECT id, nextval('s') * 2, rank() OVER (ORDER BY nextval('s') DESC) FROM o
SELECT nextval('s')
WITH q AS (SELECT nextval('s') n FROM o), w AS (INSERT INTO d (a) SELECT n FROM q) SELECT n FROM q LIMIT 1
SELECT nextval('s'), count(*) FROM d
-- The aggregates of one window alternate for each input row.
SELECT sum(nextval('s')) OVER (), sum(nextval('s') + 1) OVER () FROM o
SELECT id, sum(nextval('s')) OVER w, count(*) OVER w, lag(nextval('s')) OVER w, max(nextval('s')) FILTER (WHERE id > 1) OVER w FROM o WINDOW w AS (ORDER BY id ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING) ORDER BY id
SELECT id, min(nextval('s')) OVER w, sum(currval('s')) OVER w FROM o WINDOW w AS (PARTITION BY id / 2) ORDER BY id
