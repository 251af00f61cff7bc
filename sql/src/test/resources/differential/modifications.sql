CREATE TABLE t (id int PRIMARY KEY, code varchar(3) UNIQUE, amount numeric(5,2) NOT NULL DEFAULT 1 + 0.255 CHECK (amount >= 0), note text DEFAULT 'none')
INSERT INTO t VALUES (1, 'a', 1.005, 'x'), (2, 'b', DEFAULT, NULL) RETURNING *, id + 1 AS next
INSERT INTO t VALUES (3)
INSERT INTO t (note, id) VALUES (4, '4')
INSERT INTO t DEFAULT VALUES
INSERT INTO t VALUES (1)
INSERT INTO t VALUES (5, 'a')
INSERT INTO t VALUES (5, 'z'), (6, 'z')
INSERT INTO t VALUES (5, 'long')
INSERT INTO t VALUES (5, 'e    ', -1)
INSERT INTO t VALUES (5, 'e', 1000)
INSERT INTO t VALUES (5, 'e', NULL)
INSERT INTO t VALUES (true)
INSERT INTO t VALUES (3000000000)
INSERT INTO t VALUES (5, 'e', 1, 'n', 'extra')
INSERT INTO t (id, code) VALUES (5)
INSERT INTO t (id, id) VALUES (5, 5)
INSERT INTO t (missing) VALUES (5)
INSERT INTO t VALUES (5), (6, 'f')
INSERT INTO t VALUES (id)
INSERT INTO t VALUES (5) RETURNING count(*)
INSERT INTO t SELECT id + 10, NULL, '2.5' FROM t
INSERT INTO t (SELECT max(id) + 1 FROM t) RETURNING id
INSERT INTO t VALUES ((SELECT max(id) + 1 FROM t)), ((SELECT max(id) + 2 FROM t)) RETURNING id
INSERT INTO t VALUES (31), (30) ORDER BY 1 LIMIT 1 RETURNING id
-- ON CONFLICT.
INSERT INTO t VALUES (1, 'q'), (40, 'a'), (41, 'r'), (41, 's') ON CONFLICT DO NOTHING RETURNING id, code
INSERT INTO t VALUES (42, 'a') ON CONFLICT (id) DO NOTHING
INSERT INTO t AS old VALUES (42, 'a', 5) ON CONFLICT (code) DO UPDATE SET amount = old.amount + excluded.amount, note = DEFAULT RETURNING *
INSERT INTO t VALUES (1) ON CONFLICT ON CONSTRAINT t_pkey DO UPDATE SET (id, note) = (50, 'moved') WHERE t.code = 'a' RETURNING *
INSERT INTO t VALUES (2) ON CONFLICT (id) DO UPDATE SET note = 'never' WHERE false RETURNING *
INSERT INTO t VALUES (2) ON CONFLICT (id) DO UPDATE SET code = 'a'
INSERT INTO t VALUES (2), (2) ON CONFLICT (id) DO UPDATE SET note = 'twice'
INSERT INTO t VALUES (60), (60) ON CONFLICT (id) DO UPDATE SET note = 'twice'
INSERT INTO t VALUES (2) ON CONFLICT (id) DO UPDATE SET note = note
INSERT INTO t VALUES (2, 'b', -1) ON CONFLICT DO NOTHING
INSERT INTO t VALUES (2) ON CONFLICT (note) DO NOTHING
INSERT INTO t VALUES (2) ON CONFLICT ON CONSTRAINT missing DO NOTHING
INSERT INTO t VALUES (2) ON CONFLICT DO UPDATE SET note = ''
CREATE UNIQUE INDEX ON t (note) WHERE amount > 100
INSERT INTO t VALUES (70, NULL, 200, 'big'), (71, NULL, 1, 'big')
INSERT INTO t VALUES (72, NULL, 200, 'big')
INSERT INTO t VALUES (72, NULL, 200, 'big') ON CONFLICT (note) DO NOTHING
INSERT INTO t VALUES (72, NULL, 300, 'big') ON CONFLICT (note) WHERE amount > 100 DO UPDATE SET amount = excluded.amount RETURNING *
SELECT id FROM t WHERE note = 'big' AND amount > 100
SELECT id FROM t WHERE note = 'big' AND amount > 0
-- UPDATE and DELETE. A row that moves forward in the scanned index is updated once.
UPDATE t SET id = id + 1000 WHERE id > 10 RETURNING id
UPDATE t SET id = id + 10000 WHERE id IN (2, 10002, 20002) RETURNING id
UPDATE t x SET code = code || 'x', note = x.code WHERE code >= 'a' RETURNING x.*
UPDATE t SET amount = (SELECT sum(amount) FROM t WHERE id < 5) WHERE id < 5 RETURNING *
UPDATE t SET id = 3 WHERE id = 4
UPDATE t SET amount = -1
UPDATE t SET note = 1, note = 2
UPDATE t SET missing = 1
UPDATE t SET amount = sum(amount)
UPDATE t SET amount = amount + v.delta FROM (VALUES (3, 1), (3, 1), (4, 2), (99, 3)) v (id, delta) WHERE t.id = v.id RETURNING *
DELETE FROM t USING generate_series(1, 3) g, generate_series(1, 2) h WHERE id = g RETURNING t.*, g
DELETE FROM t WHERE id IN (SELECT id FROM t ORDER BY id DESC LIMIT 2 FOR UPDATE SKIP LOCKED) RETURNING id
TABLE t
-- All parts of a statement read the same snapshot.
CREATE TABLE archive (LIKE t)
WITH moved AS (DELETE FROM t WHERE id > 1040 RETURNING *) INSERT INTO archive SELECT * FROM moved
WITH changed AS (UPDATE t SET amount = 7 RETURNING amount) SELECT (SELECT sum(amount) FROM changed), (SELECT sum(amount) FROM t)
WITH unread AS (INSERT INTO archive VALUES (1, NULL, 1)) SELECT count(*) FROM archive
WITH unread AS (INSERT INTO archive VALUES (2, NULL, 1), (3, NULL, 1) RETURNING id) SELECT * FROM unread LIMIT 0
WITH first AS (UPDATE t SET note = 'first' WHERE id = 4 RETURNING id) UPDATE t SET note = 'second' WHERE id IN (SELECT id FROM first) RETURNING *
WITH gone AS (DELETE FROM t WHERE id = 4 RETURNING id) INSERT INTO t (id, note) SELECT id, 'again' FROM gone RETURNING *
WITH one AS (INSERT INTO t VALUES (5, 'dup')) INSERT INTO t VALUES (6, 'dup')
WITH silent AS (DELETE FROM t) SELECT * FROM silent
SELECT * FROM (WITH gone AS (DELETE FROM t RETURNING id) SELECT * FROM gone) s
TABLE t
TABLE archive
DELETE FROM archive
-- An operator class in a conflict target must be that of the index.
CREATE TABLE logins (name varchar(9), email text UNIQUE, n int)
CREATE UNIQUE INDEX ON logins (n, lower(name) text_pattern_ops)
INSERT INTO logins VALUES ('a', 'b', 1)
INSERT INTO logins VALUES ('A', 'b', 1) ON CONFLICT (lower(name) text_pattern_ops, n) DO UPDATE SET name = excluded.name RETURNING *
INSERT INTO logins VALUES ('A', 'b', 1) ON CONFLICT (n, (lower(name)) pg_catalog.varchar_pattern_ops) DO UPDATE SET name = excluded.name RETURNING *
INSERT INTO logins VALUES ('A', 'b', 1) ON CONFLICT (lower(name), n) DO UPDATE SET name = excluded.name RETURNING *
INSERT INTO logins VALUES ('A', 'b', 1) ON CONFLICT (lower(name) bpchar_pattern_ops, n) DO UPDATE SET name = excluded.name RETURNING *
INSERT INTO logins VALUES ('A', 'b', 1) ON CONFLICT (lower(name), n text_pattern_ops) DO UPDATE SET name = excluded.name RETURNING *
INSERT INTO logins VALUES ('A', 'b', 1) ON CONFLICT (email text_pattern_ops) DO UPDATE SET name = excluded.name RETURNING *
CREATE TABLE explained (id int PRIMARY KEY)
EXPLAIN ANALYZE INSERT INTO explained VALUES (1), (1)
EXPLAIN (TIMING) SELECT 1
BEGIN READ ONLY; EXPLAIN ANALYZE DELETE FROM explained
ROLLBACK
SELECT 1; EXPLAIN ANALYZE WITH added AS (INSERT INTO explained VALUES (2)) INSERT INTO explained VALUES (3); EXPLAIN INSERT INTO explained VALUES (4)
TABLE explained
