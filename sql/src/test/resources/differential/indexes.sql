CREATE TABLE orders (id int PRIMARY KEY, token text, customer int, cents numeric, tags text[], details jsonb, note text, UNIQUE (token) INCLUDE (cents, id), UNIQUE (token), UNIQUE (token) INCLUDE (cents, id))
INSERT INTO orders VALUES (1, 'a', 7, 1.50, '{x}', '{"a": 1}', 'n'), (2, NULL, 7, NULL, NULL, NULL, NULL), (3, NULL, NULL, 2.5, '{}', '[]', ''), (4, 'b', 8, 3, '{NULL}', 'null', 'm')
CREATE INDEX ON orders (customer) INCLUDE (cents, tags, details)
CREATE UNIQUE INDEX by_note ON orders (lower(note) DESC) INCLUDE (note, customer) WITH (fillfactor = 90) WHERE customer > 0
CREATE INDEX by_cents ON orders (cents) INCLUDE (cents)
CREATE INDEX ON orders (customer) INCLUDE (missing)
CREATE INDEX ON orders (customer) INCLUDE ()
CREATE INDEX ON orders (customer) INCLUDE (note DESC)
CREATE INDEX ON orders (customer) INCLUDE (note text_pattern_ops)
CREATE INDEX ON orders (customer) INCLUDE (lower(note))
CREATE INDEX ON orders (id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id) INCLUDE (note, cents)
ALTER TABLE orders ADD UNIQUE (note) INCLUDE (missing)
CREATE TABLE invalid (a int UNIQUE INCLUDE (b), b int)
SELECT indexrelid::regclass::text, indnatts, indnkeyatts, indkey::text, indoption::text, cardinality(indclass::oid[]), indcollation::text FROM pg_index WHERE indrelid = 'orders'::regclass ORDER BY 1
SELECT indexdef FROM pg_indexes WHERE tablename = 'orders' AND indexname <> 'by_note' ORDER BY 1
SELECT n, pg_get_indexdef('by_note'::regclass, n, true) FROM generate_series(1, 4) n
SELECT conname, conkey, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'orders'::regclass ORDER BY 1
SELECT attnum, attname, atttypid::regtype::text FROM pg_attribute WHERE attrelid = 'orders_customer_cents_tags_details_idx'::regclass ORDER BY 1
SELECT relnatts FROM pg_class WHERE relname = 'by_note'
SELECT refobjsubid FROM pg_depend WHERE objid = 'orders_customer_cents_tags_details_idx'::regclass ORDER BY 1
SELECT constraint_name, column_name FROM information_schema.key_column_usage WHERE table_name = 'orders' ORDER BY 1, 2
-- Every change of an included column reaches the entries.
SELECT id, cents, tags, details FROM orders WHERE customer = 7
UPDATE orders SET cents = cents + 0.000, tags = tags || 'y'::text, details = '2' WHERE customer = 7
SELECT id, cents::text, tags, details FROM orders WHERE customer = 7
SELECT cents::text FROM orders WHERE cents = 1.5
SELECT id, cents FROM orders WHERE token = 'a'
SELECT id, cents FROM orders WHERE token IS NULL
SELECT note, customer FROM orders WHERE lower(note) = 'n' AND customer > 0
UPDATE orders SET id = id + 10
SELECT id, cents FROM orders WHERE token IN ('a', 'b', 'c')
SELECT * FROM orders WHERE token = 'b'
-- Included columns take no part in uniqueness.
INSERT INTO orders VALUES (5, 'a', 1, 9)
INSERT INTO orders VALUES (5, 'c', 1, 9, NULL, NULL, 'N')
INSERT INTO orders VALUES (5, 'a', 1, 9) ON CONFLICT (token) DO UPDATE SET cents = excluded.cents RETURNING id, cents
INSERT INTO orders VALUES (5, 'a', 1, 9) ON CONFLICT (token, cents) DO NOTHING
SELECT cents FROM orders WHERE token = 'a' FOR UPDATE SKIP LOCKED
CREATE TABLE refunds (token text REFERENCES orders (token) ON UPDATE CASCADE, cents numeric, PRIMARY KEY (token) INCLUDE (cents))
INSERT INTO refunds VALUES ('a', NULL)
INSERT INTO refunds VALUES ('z', 1)
UPDATE orders SET token = 'z' WHERE token = 'a'
SELECT * FROM refunds
SELECT pg_get_constraintdef(oid), pg_get_indexdef(conindid) FROM pg_constraint WHERE conname = 'refunds_pkey'
ALTER TABLE refunds DROP cents
SELECT count(*) FROM pg_index WHERE indrelid = 'refunds'::regclass
DROP TABLE refunds
ALTER TABLE orders RENAME cents TO price
ALTER TABLE orders ALTER price TYPE float8
ALTER TABLE orders ADD fee int DEFAULT 3
BEGIN
CREATE UNIQUE INDEX with_fee ON orders (customer, token) INCLUDE (fee, price)
SELECT fee, price FROM orders WHERE customer = 7
COMMIT
ALTER TABLE orders DROP tags
SELECT indexdef FROM pg_indexes WHERE tablename = 'orders' AND indexname <> 'by_note' ORDER BY 1
DELETE FROM orders WHERE customer = 7
SELECT id, price FROM orders WHERE token IS NULL OR token = 'z'
-- A unique key has the primary key in its value, unless it has a null.
CREATE TABLE pairs (a int, b text, region text, id int, payload int, UNIQUE (a, b) INCLUDE (payload), UNIQUE (payload))
ALTER TABLE pairs ADD PRIMARY KEY (region, id) INCLUDE (a)
INSERT INTO pairs SELECT nullif(n % 7, 0), CASE WHEN n % 5 > 0 THEN repeat('k', n / 7 * 3) END, chr(97 + n % 3), n, nullif(n % 50 * (1 - n / 50), 0) FROM generate_series(1, 60) n
SELECT * FROM pairs WHERE a = 3 AND b = 'kkkkkk' AND region = 'c' AND id = 17
SELECT * FROM pairs WHERE a = 3 AND b = 'kkkkkk' AND region IN ('a', 'b')
SELECT * FROM pairs WHERE a = 3 AND b = 'kkkkkk' AND region > 'a'
SELECT * FROM pairs WHERE a = 3 AND b IS NULL AND region = 'b' AND id > 0
SELECT * FROM pairs WHERE a IS NULL AND b >= 'kkk' ORDER BY b, region, id
SELECT * FROM pairs WHERE a = 4 AND b LIKE 'kkkk%' ORDER BY b DESC
SELECT * FROM pairs WHERE (a, b, region, id) > (3, 'kkkkkk', 'c', 16) ORDER BY a, b, region, id LIMIT 4
SELECT * FROM pairs WHERE (a, b, region, id) > (3, 'kkkkkk', 'c', 17) ORDER BY a, b, region, id LIMIT 4
SELECT * FROM pairs WHERE (a, b, region) < (3, 'kkkkkk', 'd') ORDER BY a DESC, b DESC, region DESC, id DESC LIMIT 4
SELECT * FROM pairs WHERE a BETWEEN 2 AND 4 ORDER BY a, b, region, id
SELECT region, id FROM pairs WHERE payload BETWEEN 3 AND 6 ORDER BY payload DESC
SELECT region, id FROM pairs WHERE (payload, region) > (47, 'a') AND payload < 50
SELECT region, id FROM pairs WHERE (payload, region, id) <= (2, 'c', 2) AND payload > 0
SELECT region, id FROM pairs WHERE payload IS NULL AND (region, id) > ('a', 54) ORDER BY payload, region, id
UPDATE pairs SET b = NULL, payload = NULL WHERE a = 1
UPDATE pairs SET b = 'x' WHERE a = 1
UPDATE pairs SET b = id, region = 'z' WHERE a = 1
SELECT a, b, region, id, payload FROM pairs WHERE a = 1
CREATE UNIQUE INDEX ON pairs (region)
