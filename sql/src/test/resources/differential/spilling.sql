-- Most statements exceed the 16 MiB of the test's query memory, unless it spills.
CREATE TABLE customers (id int PRIMARY KEY, email text, region int)
INSERT INTO customers SELECT g, repeat(md5(g::text), 8), g % 7 FROM generate_series(1, 10000) g
CREATE VIEW orders AS SELECT g AS id, g * 7919 % 10007 AS customer_id, CASE WHEN g % 10 > 0 THEN repeat(md5((g % 40000)::text), 8) END AS token, g % 977 * 0.25 AS price FROM generate_series(1, 60000) g
ANALYZE customers
SELECT id FROM orders ORDER BY token DESC, id OFFSET 59990
SELECT sum(id * n) FROM (SELECT id, row_number() OVER () AS n FROM (SELECT id FROM orders ORDER BY token NULLS FIRST, price DESC, id) s) r
SELECT count(DISTINCT token), count(DISTINCT price), sum(price), max(token) FROM orders
SELECT id % 3, count(DISTINCT token), sum(DISTINCT price) FILTER (WHERE id > 9), md5(string_agg(left(token, 2), '' ORDER BY token, id)) FROM orders GROUP BY 1
SELECT count(*), sum(n * s), max(ids) FROM (SELECT count(DISTINCT price) AS n, sum(price) AS s, array_agg(id ORDER BY id DESC) AS ids FROM orders GROUP BY token HAVING token > '') g
SELECT count(*), max(token) FROM (SELECT DISTINCT token FROM orders) d
SELECT sum(id * n) FROM (SELECT id, row_number() OVER () AS n FROM (SELECT DISTINCT ON (token) id FROM orders ORDER BY token, id DESC) d) r
SELECT sum(id * r), sum(s * id), sum(id::bigint * previous) FROM (SELECT id, rank() OVER w AS r, sum(price) OVER w AS s, lag(id, 20000) OVER (ORDER BY token, id) AS previous FROM orders WINDOW w AS (ORDER BY token)) x
SELECT sum(s), max(t) FROM (SELECT sum(price) OVER (PARTITION BY customer_id ORDER BY id ROWS 2 PRECEDING) AS s, token AS t FROM orders) x
SELECT count(*), sum(a.id - b.id), max(b.token) FROM orders a JOIN orders b ON a.token = b.token
SELECT region, count(*), sum(price), max(email) FROM orders o LEFT JOIN customers c ON c.id = o.customer_id AND c.region < 5 GROUP BY 1
SELECT sum((SELECT 1 / (c.id - 10000) + region FROM customers c WHERE c.id = o.customer_id AND 1 / (c.id - 10000) <= 0)) FROM orders o WHERE customer_id < 10000
SELECT count(*) FROM orders WHERE token IN (SELECT token FROM orders WHERE id % 7 > 0)
SELECT count(*) FROM orders WHERE id < 100 AND token NOT IN (SELECT token FROM orders WHERE id > 50)
SELECT count(*) FROM (SELECT token FROM orders EXCEPT ALL SELECT token FROM orders WHERE id % 3 > 0) e
SELECT count(*) FROM (SELECT token FROM orders INTERSECT SELECT token FROM orders WHERE id % 3 > 0) e
WITH o AS MATERIALIZED (SELECT * FROM orders) SELECT (SELECT max(token) FROM o), (SELECT sum(price) FROM o)
-- An error after the spill leaves no file.
SELECT count(DISTINCT token || 1 / (60000 - id)) FROM orders
SELECT count(*) FROM (SELECT token FROM orders ORDER BY token || 1 / (60000 - id) OFFSET 1) s
DECLARE held CURSOR WITH HOLD FOR SELECT id, token FROM orders
MOVE 59998 IN held
FETCH 5 FROM held
CLOSE held
SET temp_file_limit = 2048
SHOW temp_file_limit
SELECT id FROM orders ORDER BY token, id OFFSET 59990
SET temp_file_limit = '1 parsec'
RESET temp_file_limit
