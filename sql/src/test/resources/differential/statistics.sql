-- Statistics select other indexes and join orders, also stale ones, but no other answers.
CREATE TYPE stage AS ENUM ('new', 'paid', 'void')
CREATE TABLE orders (id int PRIMARY KEY, status stage, customer int, price numeric, code char(4), email text, created timestamptz)
CREATE TABLE customers (id int PRIMARY KEY, region int)
CREATE TABLE notes (customer int, note text)
CREATE INDEX ON orders (status, created)
CREATE INDEX ON orders (customer)
CREATE INDEX ON orders (price)
CREATE INDEX ON orders (code)
CREATE UNIQUE INDEX ON orders (lower(email))
CREATE INDEX ON orders (created) WHERE status = 'new'
CREATE INDEX ON customers (region)
ANALYZE
INSERT INTO customers SELECT g, g % 3 FROM generate_series(0, 99) g
INSERT INTO notes SELECT g % 5, 'n' || g FROM generate_series(1, 20) g
INSERT INTO orders SELECT g, CASE WHEN g % 500 = 0 THEN 'new' ELSE 'paid' END::stage, CASE WHEN g % 2 = 0 THEN 7 WHEN g % 11 > 0 THEN g % 100 END, g % 40 / 4.0, 'c' || g % 3, CASE WHEN g % 9 > 0 THEN repeat('U', 100) || g END, timestamptz '2026-01-01 00:00+00' + g * interval '1 min' FROM generate_series(1, 6000) g
SELECT count(*) FROM orders WHERE status = 'paid' AND customer = 9
VACUUM ANALYZE
SELECT count(*) FROM orders WHERE status = 'paid' AND customer = 9
SELECT count(*) FROM orders WHERE status = 'paid' AND customer = 7
SELECT count(*) FROM orders WHERE status = 'new' AND customer = 7
SELECT count(*) FROM orders WHERE status = 'void' AND customer = 7
SELECT count(*) FROM orders WHERE status = 'bad' AND customer = 7
SELECT count(*) FROM orders WHERE status = NULL AND customer = 7
SELECT count(*) FROM orders WHERE customer IS NULL AND price = 1.250
SELECT count(*) FROM orders WHERE customer = ANY ('{7,9,NULL}') AND code = 'c1  '
SELECT count(*) FROM orders WHERE customer = ANY (NULL::int[]) OR customer = ANY ('{}')
SELECT count(*) FROM orders WHERE customer > 3000000000 OR price BETWEEN 9 AND 2
SELECT count(*) FROM orders WHERE lower(email) = repeat('u', 100) || '17' OR lower(email) IS NULL
SELECT count(*) FROM orders WHERE (status, created) > ('new', '2026-01-03') AND customer < 5
SELECT id FROM orders WHERE status = 'paid' ORDER BY created DESC LIMIT 3
SELECT id FROM orders WHERE status = 'new' ORDER BY id DESC LIMIT 3
SELECT id FROM orders WHERE customer = 7 ORDER BY price DESC, id LIMIT 3
SELECT min(id) FROM orders WHERE code = 'c2' AND customer IN (9, 13)
SELECT region, count(*) FROM orders o JOIN customers c ON c.id = o.customer WHERE status = 'new' GROUP BY 1 ORDER BY 1
SELECT region, count(*) FROM orders o JOIN customers c ON c.id = o.customer JOIN notes n ON n.customer = c.id GROUP BY 1 ORDER BY 1
SELECT count(*), count(o.id) FROM customers c LEFT JOIN orders o ON o.customer = c.id AND status = 'paid' WHERE region = 1
SELECT count(*) FROM customers c WHERE EXISTS (SELECT 1 FROM orders o WHERE o.customer = c.id AND status = 'void')
UPDATE orders SET status = 'void', customer = customer + 1 WHERE status = 'paid' AND code <> 'c0'
SELECT count(*) FROM orders WHERE status = 'void' AND customer = 8
SELECT count(*) FROM customers c WHERE EXISTS (SELECT 1 FROM orders o WHERE o.customer = c.id AND status = 'void')
BEGIN
CREATE TABLE uncommitted (id int PRIMARY KEY)
DELETE FROM orders WHERE customer = 8
ANALYZE
SELECT count(*) FROM orders WHERE status = 'void'
ROLLBACK
ANALYZE missing
