-- Renaming
CREATE TABLE venues (id serial PRIMARY KEY, name varchar(5) UNIQUE CHECK (venues.name <> ''), parent_id int REFERENCES venues, size int DEFAULT 1)
CREATE TABLE shows (id int PRIMARY KEY, venue_id int REFERENCES venues ON DELETE CASCADE, price text, title text)
CREATE UNIQUE INDEX large_venues ON venues (lower(name), (size / 10)) WHERE size > 100
INSERT INTO venues (name, size) VALUES ('Arena', 500), ('Club', 50)
INSERT INTO shows VALUES (1, 1, '12', 'a'), (2, 2, '7', 'b')
ALTER TABLE venues RENAME TO halls
ALTER TABLE halls RENAME name TO "Label"
ALTER TABLE halls RENAME COLUMN size TO capacity
ALTER TABLE halls RENAME CONSTRAINT venues_name_check TO has_label
ALTER TABLE halls RENAME CONSTRAINT venues_pkey TO halls_pkey
ALTER INDEX large_venues RENAME TO large_halls
ALTER SEQUENCE venues_id_seq RENAME TO halls_id_seq
SELECT lastval(), pg_get_serial_sequence('halls', 'id')
ALTER TABLE halls RENAME TO shows
ALTER TABLE halls RENAME capacity TO id
ALTER TABLE halls RENAME missing TO other
ALTER TABLE halls RENAME CONSTRAINT missing TO other
ALTER TABLE IF EXISTS venues RENAME TO other
TABLE venues
INSERT INTO halls ("Label", parent_id) VALUES ('Barn', 1) RETURNING *
INSERT INTO halls VALUES (10, '')
INSERT INTO halls VALUES (10, 'x', 99)
INSERT INTO shows VALUES (3, 99)
-- Indexes on expressions
INSERT INTO halls VALUES (10, 'ARENA', NULL, 505)
INSERT INTO halls VALUES (10, 'ARENA', NULL, 505) ON CONFLICT (lower("Label"), (capacity / 10)) WHERE capacity > 200 DO UPDATE SET capacity = 600 RETURNING *
INSERT INTO halls VALUES (10, 'ARENA', NULL, 505) ON CONFLICT (lower("Label"), (capacity / 10)) WHERE capacity > 50 DO NOTHING
INSERT INTO halls VALUES (10, 'ARENA', NULL, 505)
SELECT id FROM halls WHERE lower("Label") = 'arena' AND capacity >= 505 ORDER BY id
CREATE UNIQUE INDEX ON halls (upper("Label"))
CREATE INDEX ON halls (random())
CREATE INDEX ON shows (upper(title) DESC, title text_pattern_ops)
ALTER TABLE shows ADD note text DEFAULT 'none'
UPDATE shows SET title = 'c' WHERE upper(title) = 'A' RETURNING *
SELECT id FROM shows WHERE upper(title) > 'B'
ALTER TABLE shows DROP title
INSERT INTO shows VALUES (4, 1, '5') RETURNING *
DELETE FROM halls WHERE id = 2
TABLE shows
-- Changing a type
ALTER TABLE halls ALTER "Label" TYPE varchar(20) USING "Label"::varchar(20), ALTER id TYPE bigint
ALTER TABLE halls ALTER "Label" TYPE varchar(2)
ALTER TABLE halls ALTER capacity SET DATA TYPE numeric(6, 1)
ALTER TABLE halls ALTER id TYPE text
ALTER TABLE halls ALTER id TYPE bigint USING id + 100
ALTER TABLE shows ALTER price TYPE int
ALTER TABLE shows ALTER note TYPE int USING 0
ALTER TABLE shows ALTER price TYPE int USING price::int * id, ALTER note DROP DEFAULT, ALTER note TYPE bool USING note = 'none'
ALTER TABLE shows ALTER id TYPE smallint USING 1
ALTER TABLE shows ALTER id TYPE text USING 's' || id
TABLE shows
TABLE halls
INSERT INTO halls VALUES (11, 'arena', NULL, 600)
-- Sequences and identity
CREATE SEQUENCE numbers AS smallint START 5 CACHE 1
ALTER SEQUENCE numbers RESTART WITH 32766
SELECT last_value, is_called FROM numbers
SELECT nextval('numbers'::regclass), nextval('public.numbers')
SELECT nextval('numbers')
SELECT last_value, is_called FROM numbers
ALTER SEQUENCE numbers AS int INCREMENT 10
SELECT nextval(oid) FROM pg_class WHERE relname = 'numbers'
ALTER SEQUENCE numbers RESTART
ALTER SEQUENCE numbers MINVALUE 7
ALTER SEQUENCE numbers OWNED BY public.shows.price
ALTER TABLE shows ALTER price SET DEFAULT nextval('public.numbers'::regclass)
INSERT INTO shows (id) VALUES ('new') RETURNING price
DROP SEQUENCE numbers
ALTER TABLE shows DROP price
SELECT nextval('numbers')
CREATE TABLE codes (id int NOT NULL, other int)
ALTER TABLE codes ALTER other ADD GENERATED ALWAYS AS IDENTITY
ALTER TABLE codes ALTER id ADD GENERATED ALWAYS AS IDENTITY (SEQUENCE NAME public.code_numbers START WITH 7 NO MINVALUE CACHE 1)
INSERT INTO codes DEFAULT VALUES RETURNING id
DROP SEQUENCE code_numbers CASCADE
ALTER TABLE codes ALTER id DROP IDENTITY
ALTER TABLE codes ALTER id DROP IDENTITY
SELECT nextval('code_numbers')
CREATE SEQUENCE late_counter
CREATE TABLE late_rows (n int DEFAULT nextval('late_counter'::text))
DROP SEQUENCE late_counter
-- Views
CREATE VIEW booked (show) AS SELECT*FROM shows JOIN (SELECT id AS venue_id, "Label" FROM halls) h USING (venue_id) WHERE EXISTS (SELECT 1 FROM codes WHERE other IS NULL AND note)
CREATE VIEW totals AS SELECT "Label", count(*) AS n FROM booked WHERE show > -1 GROUP BY 1 UNION ALL VALUES ('none', 0)
ALTER TABLE shows ADD other int DEFAULT 1
ALTER TABLE codes ADD note bool DEFAULT false
TABLE booked
SELECT * FROM totals t (name) WHERE n > 0
SELECT id, n FROM halls LEFT JOIN totals USING ("Label")
CREATE VIEW totals AS SELECT 1
CREATE VIEW duplicates AS SELECT 1 AS a, 2 AS a
CREATE OR REPLACE VIEW totals AS SELECT 1 AS n
CREATE OR REPLACE VIEW totals AS SELECT "Label"::varchar, 1::bigint AS n, 2 AS extra FROM booked
TABLE totals
DROP TABLE shows
DROP VIEW booked
DROP VIEW shows
DROP TABLE booked
ALTER TABLE shows DROP note
ALTER TABLE shows ALTER note TYPE text
ALTER TABLE shows DROP other
ALTER VIEW totals RENAME TO sums
ALTER TABLE shows DROP note CASCADE
TABLE sums
CREATE VIEW grouped AS SELECT id, venue_id FROM shows GROUP BY id
ALTER TABLE shows DROP CONSTRAINT shows_pkey
ALTER TABLE shows DROP CONSTRAINT shows_pkey CASCADE
TABLE grouped
-- Deferred foreign keys
CREATE TABLE orders (id int PRIMARY KEY)
CREATE TABLE items (id int PRIMARY KEY, order_id int CONSTRAINT item_order REFERENCES orders DEFERRABLE INITIALLY DEFERRED, gift_id int CONSTRAINT item_gift REFERENCES orders DEFERRABLE)
INSERT INTO items VALUES (1, 1)
BEGIN
INSERT INTO items VALUES (1, 1), (2, 2)
INSERT INTO orders VALUES (1)
DELETE FROM items WHERE id = 2
COMMIT
BEGIN
DELETE FROM orders
SELECT count(*) FROM orders
COMMIT
BEGIN
DELETE FROM orders
INSERT INTO orders VALUES (1)
INSERT INTO items VALUES (2, 1, 5)
ROLLBACK
BEGIN
SET CONSTRAINTS item_gift DEFERRED
INSERT INTO items VALUES (2, 1, 5)
SAVEPOINT unresolved
INSERT INTO orders VALUES (5)
SET CONSTRAINTS ALL IMMEDIATE
INSERT INTO items VALUES (3, 9)
ROLLBACK TO unresolved
ALTER TABLE items RENAME CONSTRAINT item_gift TO renamed, ADD x int
ROLLBACK TO unresolved
ALTER TABLE items ADD x int
ROLLBACK TO unresolved
COMMIT
TABLE items
SET CONSTRAINTS missing IMMEDIATE
SET CONSTRAINTS orders_pkey DEFERRED
INSERT INTO codes VALUES (1, 77)
BEGIN
ALTER TABLE codes ADD FOREIGN KEY (other) REFERENCES orders INITIALLY DEFERRED
ROLLBACK

-- A NOT VALID constraint applies only to new and changed rows.
CREATE TABLE nv_parent (id int PRIMARY KEY, CHECK (id > 0) NOT VALID); CREATE TABLE nv (id int, parent_id int, fee int, code int UNIQUE); INSERT INTO nv VALUES (1, 7, -1, 5), (2, 7, NULL, 6)
ALTER TABLE nv ADD CHECK (fee >= 0)
ALTER TABLE nv ADD FOREIGN KEY (parent_id) REFERENCES nv_parent
ALTER TABLE nv ALTER fee SET NOT NULL
ALTER TABLE nv ADD PRIMARY KEY (fee)
ALTER TABLE nv ADD PRIMARY KEY (parent_id)
ALTER TABLE nv ADD UNIQUE (parent_id)
ALTER TABLE nv ADD UNIQUE (id) NOT VALID
ALTER TABLE nv ADD CHECK (fee >= 0) NOT VALID, ADD FOREIGN KEY (parent_id) REFERENCES nv_parent DEFERRABLE NOT VALID
ALTER TABLE nv RENAME CONSTRAINT nv_fee_check TO nv_fee
ALTER TABLE nv ADD PRIMARY KEY (id)
ALTER TABLE nv ALTER id TYPE numeric, ADD CHECK (id IS NOT NULL), ALTER code SET NOT NULL
SELECT conname, convalidated, pg_get_constraintdef(oid) FROM pg_constraint WHERE conname LIKE 'nv%'
INSERT INTO nv VALUES (3, NULL, -1, 7)
INSERT INTO nv VALUES (3, 7, 1, 7)
UPDATE nv SET code = 8 WHERE code = 6 RETURNING id
UPDATE nv SET code = 9 WHERE id = 1
ALTER TABLE nv VALIDATE CONSTRAINT nv_fee
ALTER TABLE nv VALIDATE CONSTRAINT nv_parent_id_fkey
SELECT 1; ALTER TABLE nv VALIDATE CONSTRAINT nv_parent_id_fkey
ALTER TABLE nv VALIDATE CONSTRAINT nv_pkey
ALTER TABLE nv VALIDATE CONSTRAINT missing
UPDATE nv SET fee = 0; INSERT INTO nv_parent VALUES (7); ALTER TABLE nv VALIDATE CONSTRAINT nv_fee
ALTER TABLE nv VALIDATE CONSTRAINT nv_parent_id_fkey
ALTER TABLE nv VALIDATE CONSTRAINT nv_fee
ALTER TABLE nv ALTER fee SET NOT NULL
UPDATE nv SET fee = NULL
SELECT conname, convalidated FROM pg_constraint WHERE conname LIKE 'nv%'
-- A change of collation checks the constraints on the column, and no change checks the others.
CREATE TABLE collated (email text COLLATE "C" CHECK (email = lower(email)))
INSERT INTO collated VALUES ('É')
ALTER TABLE collated ALTER email TYPE text
CREATE SEQUENCE check_calls
CREATE TABLE check_parents (id int PRIMARY KEY)
CREATE TABLE checked (id int CHECK (id > 0), parent_id int REFERENCES check_parents, v int CHECK (v + nextval('check_calls') < 2))
INSERT INTO check_parents VALUES (1)
INSERT INTO checked VALUES (1, 1, 0)
ALTER TABLE checked ALTER id TYPE bigint
ALTER TABLE checked ALTER id TYPE numeric USING id + 1
ALTER TABLE checked ALTER id TYPE numeric USING -id
ALTER TABLE checked ALTER parent_id TYPE int USING 7
ALTER TABLE checked ADD r float8 DEFAULT random()
ALTER TABLE checked ALTER id SET NOT NULL, ALTER r SET NOT NULL
ALTER TABLE checked ADD PRIMARY KEY (id), ADD n int
ALTER TABLE checked DROP CONSTRAINT checked_pkey
ALTER TABLE check_parents ALTER id TYPE bigint USING id * 1
SELECT currval('check_calls')
ALTER TABLE checked ALTER v TYPE bigint
-- A new primary key value does not check an unchanged reference.
CREATE TABLE moved_parent (id int PRIMARY KEY); CREATE TABLE moved (id int PRIMARY KEY, parent_id int); INSERT INTO moved VALUES (1, 7)
ALTER TABLE moved ADD FOREIGN KEY (parent_id) REFERENCES moved_parent NOT VALID
UPDATE moved SET id = 2 RETURNING *
ALTER TABLE moved VALIDATE CONSTRAINT moved_parent_id_fkey
INSERT INTO moved VALUES (2, 7) ON CONFLICT (id) DO UPDATE SET id = 3 RETURNING *
UPDATE moved SET id = 4, parent_id = 8
-- It does check a reference that the statement has changed before a cascade moves the row.
CREATE TABLE move_owner (id int PRIMARY KEY); INSERT INTO move_owner VALUES (3); ALTER TABLE moved ADD FOREIGN KEY (id) REFERENCES move_owner ON UPDATE CASCADE
WITH child AS (UPDATE moved SET parent_id = 9) UPDATE move_owner SET id = 4
UPDATE move_owner SET id = 5 RETURNING *
-- A foreign key outlives a primary key that was added after it.
CREATE TABLE early_parents (id int NOT NULL UNIQUE); CREATE TABLE early_children (parent_id int REFERENCES early_parents (id))
ALTER TABLE early_parents ADD CONSTRAINT later PRIMARY KEY (id)
ALTER TABLE early_parents DROP CONSTRAINT later CASCADE
INSERT INTO early_children VALUES (5)
ALTER TABLE early_parents DROP CONSTRAINT early_parents_id_key
-- The order of the actions of one statement.
CREATE TABLE ordered (id int PRIMARY KEY, a int, b int); INSERT INTO ordered VALUES (1, 1, 2)
ALTER TABLE ordered ADD FOREIGN KEY (id) REFERENCES ordered (a), ADD UNIQUE (a)
ALTER TABLE ordered ADD c int CHECK (c < d), ADD d int, ADD IF NOT EXISTS b int CHECK (b < 0)
ALTER TABLE ordered ALTER c TYPE bigint USING a + b, DROP b, ADD b text
SELECT * FROM ordered
SELECT conname FROM pg_constraint WHERE conrelid = 'ordered'::regclass
-- A pending check blocks harmless changes only to the table that was written.
CREATE TABLE pending_children (id int REFERENCES moved_parent DEFERRABLE INITIALLY DEFERRED)
BEGIN
INSERT INTO pending_children VALUES (5)
ALTER TABLE moved_parent ADD name text
INSERT INTO moved_parent VALUES (5)
COMMIT
BEGIN
DELETE FROM moved_parent
ALTER TABLE pending_children ADD name text
ALTER TABLE moved_parent ADD note text
ROLLBACK
CREATE TABLE rounded (sold_at timestamptz); CREATE INDEX ON rounded ((sold_at::timestamptz(0)))
-- A foreign key depends on the primary key if it names no columns, and otherwise on the oldest index.
CREATE TABLE key_owners (id int)
ALTER TABLE key_owners ADD CONSTRAINT owner_primary PRIMARY KEY (id)
CREATE TABLE key_users (a int REFERENCES key_owners (id), b int, c int)
ALTER TABLE key_owners ADD CONSTRAINT owner_unique UNIQUE (id)
ALTER TABLE key_owners ADD n serial
ALTER TABLE key_owners RENAME CONSTRAINT owner_unique TO owner_renamed
ALTER TABLE key_users ADD FOREIGN KEY (b) REFERENCES key_owners, ADD CONSTRAINT named FOREIGN KEY (c) REFERENCES key_owners (id)
ALTER TABLE key_users RENAME CONSTRAINT named TO renamed
BEGIN
ALTER TABLE key_owners DROP CONSTRAINT owner_primary
ROLLBACK
BEGIN
ALTER TABLE key_owners DROP CONSTRAINT owner_primary CASCADE
SELECT conname FROM pg_constraint WHERE conrelid = 'key_users'::regclass
ROLLBACK
BEGIN
ALTER TABLE key_owners DROP CONSTRAINT owner_renamed
ROLLBACK
BEGIN
ALTER TABLE key_owners DROP CONSTRAINT owner_renamed CASCADE
SELECT conname FROM pg_constraint WHERE conrelid = 'key_users'::regclass
ROLLBACK
DROP TABLE key_owners, key_users
CREATE TABLE key_owners (id int)
ALTER TABLE key_owners ADD CONSTRAINT owner_unique UNIQUE (id)
CREATE TABLE key_users (a int REFERENCES key_owners (id), b int, c int)
ALTER TABLE key_owners ADD CONSTRAINT owner_primary PRIMARY KEY (id)
ALTER TABLE key_owners ADD n serial
ALTER TABLE key_owners RENAME CONSTRAINT owner_unique TO owner_renamed
ALTER TABLE key_users ADD FOREIGN KEY (b) REFERENCES key_owners, ADD CONSTRAINT named FOREIGN KEY (c) REFERENCES key_owners (id)
ALTER TABLE key_users RENAME CONSTRAINT named TO renamed
BEGIN
ALTER TABLE key_owners DROP CONSTRAINT owner_primary
ROLLBACK
BEGIN
ALTER TABLE key_owners DROP CONSTRAINT owner_primary CASCADE
SELECT conname FROM pg_constraint WHERE conrelid = 'key_users'::regclass
ROLLBACK
BEGIN
ALTER TABLE key_owners DROP CONSTRAINT owner_renamed
ROLLBACK
BEGIN
ALTER TABLE key_owners DROP CONSTRAINT owner_renamed CASCADE
SELECT conname FROM pg_constraint WHERE conrelid = 'key_users'::regclass
ROLLBACK
DROP TABLE key_owners, key_users
-- A renamed constraint keeps its mode.
CREATE TABLE mode_nodes (id int PRIMARY KEY, parent_id int CONSTRAINT mode_old REFERENCES mode_nodes DEFERRABLE)
BEGIN
SET CONSTRAINTS mode_old DEFERRED
ALTER TABLE mode_nodes RENAME CONSTRAINT mode_old TO mode_new
INSERT INTO mode_nodes VALUES (1, 2)
INSERT INTO mode_nodes VALUES (2, 1)
COMMIT
-- PostgreSQL too reads a prepared label by its name, whenever it plans the statement again.
CREATE TYPE prepared_state AS ENUM ('open')
CREATE TABLE prepared_states (state prepared_state)
PREPARE by_label AS SELECT count(*) FROM prepared_states WHERE state = 'open'
ALTER TYPE prepared_state RENAME VALUE 'open' TO 'active'
CREATE INDEX ON prepared_states (state)
EXECUTE by_label
DEALLOCATE by_label
