CREATE TABLE sales (id int PRIMARY KEY, show int, amount int, note text)
INSERT INTO sales SELECT g, g % 3, nullif(g * 7 % 5, 0), 'n' || g % 4 FROM generate_series(1, 14) g
SELECT id, row_number() OVER (ORDER BY id DESC), rank() OVER w, dense_rank() OVER w, percent_rank() OVER w, cume_dist() OVER w FROM sales WINDOW w AS (PARTITION BY show ORDER BY amount)
SELECT id, ntile(4) OVER (ORDER BY id), ntile(20) OVER (ORDER BY id), ntile(NULL) OVER () FROM sales
SELECT id, lag(note) OVER w, lead(amount, 2) OVER w, lag(amount, -1, 0) OVER w, lead(amount, amount, 1.5) OVER w FROM sales WINDOW w AS (PARTITION BY show ORDER BY id)
SELECT id, first_value(id) OVER w, last_value(id) OVER w, nth_value(id, 2) OVER w FROM sales WINDOW w AS (ORDER BY id ROWS BETWEEN 3 PRECEDING AND 1 PRECEDING)
SELECT id, sum(amount) OVER (ORDER BY show), count(*) OVER (), avg(amount) OVER (PARTITION BY note), max(note) FILTER (WHERE amount > 2) OVER (ORDER BY id ROWS 2 PRECEDING) FROM sales
SELECT id, array_agg(id) OVER (w ORDER BY id), sum(id) OVER (w ORDER BY amount RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) FROM sales WINDOW w AS (PARTITION BY show)
SELECT id, count(*) OVER (ORDER BY id ROWS BETWEEN 2 FOLLOWING AND 9223372036854775807 FOLLOWING) FROM sales WHERE false
SELECT id, count(*) OVER (ORDER BY id ROWS BETWEEN 2 FOLLOWING AND 1 FOLLOWING) FROM sales
SELECT show, sum(amount), rank() OVER (ORDER BY sum(amount) DESC), sum(count(*)) OVER () FROM sales GROUP BY show HAVING count(*) > 1
SELECT DISTINCT show, count(*) OVER (PARTITION BY show) FROM sales ORDER BY show
SELECT id, count(*) OVER () FROM sales ORDER BY id LIMIT 2
SELECT id FROM sales ORDER BY row_number() OVER (ORDER BY amount NULLS FIRST, id DESC)
SELECT * FROM (SELECT id, row_number() OVER (PARTITION BY show ORDER BY id DESC) AS n FROM sales) s WHERE n = 1
SELECT id, (SELECT max(n) FROM (SELECT row_number() OVER () AS n FROM sales i WHERE i.id <= o.id) s) FROM sales o
SELECT id FROM sales WHERE row_number() OVER () = 1
SELECT count(*) FROM sales HAVING rank() OVER () = 1
SELECT rank() OVER () FROM sales GROUP BY 1
SELECT sum(id) OVER (ORDER BY amount) FROM sales GROUP BY show
SELECT sum(rank() OVER ()) OVER () FROM sales
SELECT rank() FROM sales
SELECT lower(note) OVER () FROM sales
SELECT rank() OVER missing FROM sales
SELECT ntile(0) OVER () FROM sales
SELECT sum(id) OVER (ROWS -1 PRECEDING) FROM sales
SELECT sum(id) OVER (ROWS id PRECEDING) FROM sales
SELECT sum(id) OVER (ROWS BETWEEN CURRENT ROW AND 1 PRECEDING) FROM sales
WITH RECURSIVE n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 5) SELECT * FROM n a JOIN n b ON a.i = b.i + 1
WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT * FROM n LIMIT 3
WITH RECURSIVE n (i) AS (SELECT 1 UNION SELECT (i * 2) % 7 FROM n) TABLE n
WITH RECURSIVE tree AS (SELECT id, ARRAY[id] AS path FROM sales WHERE id = 1 UNION ALL SELECT s.id, path || s.id FROM sales s JOIN tree t ON s.id / 2 = t.id) SELECT * FROM tree ORDER BY path
SELECT id, (WITH RECURSIVE n (i) AS (SELECT id UNION ALL SELECT i / 2 FROM n WHERE i > 1) SELECT sum(i) FROM n) FROM sales
WITH RECURSIVE a AS (SELECT 1 AS i UNION SELECT 2), b AS (SELECT i FROM a UNION ALL SELECT b.i + 10 FROM b, a WHERE b.i < 10) TABLE b
WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1::bigint FROM n WHERE i < 5) TABLE n
WITH RECURSIVE n (i) AS (SELECT i FROM n UNION ALL SELECT 1) TABLE n
WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT a.i FROM n a, n b) TABLE n
WITH RECURSIVE sales AS (SELECT * FROM sales) TABLE sales
SELECT id FROM sales WHERE id = 1 FOR SHARE
SELECT id FROM sales WHERE id = 1 FOR KEY SHARE
SELECT lag(NULL) OVER ()
SELECT lead('x', 1) OVER ()
SELECT first_value(NULL) OVER ()
SELECT last_value('x') OVER ()
SELECT nth_value(NULL, 1) OVER ()
SELECT lag(NULL, 1, NULL) OVER (), lead(NULL, 1, 5) OVER (), lag('x', 1, 'y') OVER (), lag(NULL::int) OVER (), ntile('2') OVER (), lag(1, '0') OVER ()
WITH RECURSIVE r AS (SELECT 1 AS n UNION SELECT g FROM generate_series(1, 2) g LEFT JOIN r ON n = g) TABLE r
WITH RECURSIVE r AS (SELECT 1 AS n UNION SELECT g FROM (SELECT n FROM r) q RIGHT JOIN generate_series(1, 2) g ON n = g) TABLE r
WITH RECURSIVE r AS (SELECT 1 AS n UNION SELECT g FROM r LEFT JOIN generate_series(1, 2) g ON n < g) TABLE r
-- The buckets of ntile begin at the first count that is not null.
SELECT id, ntile(n) OVER (ORDER BY id) FROM (VALUES (1, NULL), (2, NULL), (3, 3), (4, 1), (5, NULL), (6, 2), (7, 2)) v (id, n)
