-- Creation
CREATE SCHEMA sales
CREATE SCHEMA sales
CREATE SCHEMA IF NOT EXISTS sales
CREATE SCHEMA "Box Office"
CREATE SCHEMA pg_mine
CREATE SCHEMA information_schema
CREATE TABLE absent.t (a int)
CREATE TABLE pg_catalog.t (a int)
CREATE TYPE state AS ENUM ('old')
CREATE TYPE sales.state AS ENUM ('held', 'sold')
CREATE TABLE seat (id serial PRIMARY KEY, name text, state state)
INSERT INTO seat (name, state) VALUES ('public', 'old')
SELECT name FROM seat
CREATE TABLE sales.seat (id serial PRIMARY KEY, name text UNIQUE, state sales.state DEFAULT 'held' CHECK (state <> 'sold'::sales.state OR name IS NOT NULL))
CREATE TABLE "Box Office".seat (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, name text, seat_id int REFERENCES sales.seat ON DELETE CASCADE DEFERRABLE)
CREATE INDEX by_name ON "Box Office".seat (lower(name))
CREATE INDEX by_name ON sales.seat (name) WHERE state = 'held'
CREATE INDEX by_name ON seat (name)
INSERT INTO sales.seat (name) VALUES ('sales'), ('second') RETURNING *
INSERT INTO "Box Office".seat (name, seat_id) VALUES ('office', 1), ('other', 2) RETURNING "Box Office".seat.id
INSERT INTO "Box Office".seat (name, seat_id) VALUES ('office', 9)
DELETE FROM sales.seat WHERE sales.seat.id = 2
SELECT * FROM "Box Office".seat
-- Absent objects
SELECT * FROM absent.seat
SELECT * FROM sales.absent
INSERT INTO absent.seat VALUES (1)
DROP TABLE absent.seat
DROP TABLE IF EXISTS absent.seat
DROP TABLE sales.absent
ALTER TABLE absent.seat ADD b int
ALTER TABLE IF EXISTS absent.seat ADD b int
SELECT 'a'::absent.state
SELECT 'a'::sales.absent
SELECT nextval('absent.s')
SELECT 'absent.s'::regclass
SELECT to_regclass('absent.s'), to_regnamespace('absent'), to_regnamespace('"Box Office"')
TRUNCATE absent.seat
-- One cached statement under several paths
SET search_path = sales
SELECT name FROM seat
SET search_path = absent, "Box Office", public
SHOW search_path
SELECT name FROM seat
SELECT current_schema, current_schemas(false), current_schemas(true)
SET search_path = ''
SELECT name FROM seat
SELECT current_schema
CREATE TABLE nowhere (a int)
INSERT INTO public.seat (name) VALUES ('default') RETURNING id
SET search_path = 'sales, public'
SHOW search_path
SELECT name FROM seat
SELECT set_config('search_path', 'SALES , "Box Office"', false)
SELECT name FROM seat
SELECT set_config('search_path', 'a,,b', false)
SET SCHEMA 'Box Office'
SELECT name FROM seat
RESET search_path
SELECT name FROM seat
BEGIN
SET LOCAL search_path = sales
SELECT name FROM seat
COMMIT
SELECT name FROM seat
-- A new table hides the one that a cached plan has used
CREATE TABLE venue (name text)
INSERT INTO venue VALUES ('public')
SET search_path = sales, public
PREPARE venue_names AS SELECT name FROM venue
EXECUTE venue_names
SELECT name FROM venue
CREATE TABLE venue (name text)
SELECT name FROM venue
DROP TABLE venue
EXECUTE venue_names
CREATE TABLE sales.hall (name text)
CREATE TABLE public.hall (name text)
INSERT INTO public.hall VALUES ('public')
SELECT * FROM hall
CREATE TYPE sales.venue AS ENUM ()
SELECT name FROM venue
DROP TYPE venue
SET search_path = "Box Office"
EXECUTE venue_names
-- Stored text keeps the meaning that it had under the path of its definition
SET search_path = sales, public
CREATE SEQUENCE ticket_number START 100
CREATE SEQUENCE public.ticket_number START 500
CREATE TABLE public.ticket (a bigint DEFAULT nextval('ticket_number'), b bigint DEFAULT nextval('public.ticket_number'), c text DEFAULT 'sold'::state, CHECK (c::state IS NOT NULL))
CREATE VIEW public.held AS SELECT name, nullif(state, 'sold'::state) AS state FROM seat
CREATE VIEW public.pairs AS SELECT sales.seat.name AS first, public.seat.name AS second FROM sales.seat JOIN public.seat ON sales.seat.id = public.seat.id
RESET search_path
CREATE TABLE receipt (a bigint DEFAULT nextval('ticket_number'), b text DEFAULT 'old'::state)
CREATE TABLE pg_like (id serial)
INSERT INTO ticket DEFAULT VALUES RETURNING *
SELECT * FROM held
SELECT * FROM pairs
SET search_path = sales
INSERT INTO public.receipt DEFAULT VALUES RETURNING *
INSERT INTO public.pg_like DEFAULT VALUES RETURNING *
SELECT nextval('ticket_number'), currval('public.ticket_number'), pg_get_serial_sequence('seat', 'id')
CREATE TABLE bad (a bigint DEFAULT nextval('pg_like_id_seq'))
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'public.ticket'::regclass AND adnum < 3 ORDER BY adnum
SELECT c.oid::regclass::text, pg_table_is_visible(c.oid) FROM pg_class c WHERE relname IN ('seat', 'by_name', 'ticket')
SELECT t.oid::regtype::text, pg_type_is_visible(t.oid) FROM pg_type t WHERE typname IN ('state', '_state')
RESET search_path
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'public.ticket'::regclass AND adnum < 3 ORDER BY adnum
-- Relations of one name in one query
SELECT sales.seat.name, public.seat.name FROM sales.seat, public.seat
SELECT seat.name FROM sales.seat, public.seat
SELECT 1 FROM seat, public.seat
SELECT sales.seat.* FROM sales.seat, seat WHERE public.seat.id = 1
SELECT name FROM seat WHERE EXISTS (SELECT FROM sales.seat WHERE sales.seat.id = public.seat.id)
SELECT sales.seat.name FROM seat
SELECT sales.s.name FROM sales.seat s
UPDATE seat SET name = sales.seat.name || '!' FROM sales.seat WHERE public.seat.id = sales.seat.id RETURNING public.seat.name
-- System tables
COMMENT ON SCHEMA sales IS 'tickets'
COMMENT ON COLUMN sales.seat.name IS 'label'
COMMENT ON INDEX sales.by_name IS 'index'
SELECT nspname, obj_description(oid, 'pg_namespace') FROM pg_namespace WHERE nspname !~ '^(pg_|inf)'
SELECT col_description('sales.seat'::regclass, 2), col_description('seat'::regclass, 2), obj_description('sales.by_name'::regclass, 'pg_class')
SELECT schemaname, tablename, indexname FROM pg_indexes WHERE tablename = 'seat'
SELECT pg_get_indexdef('"Box Office".by_name'::regclass)
SELECT schemaname, sequencename FROM pg_sequences
SELECT conname, connamespace::regnamespace::text, pg_get_constraintdef(oid) FROM pg_constraint WHERE contype = 'f' AND confrelid = 'sales.seat'::regclass
SELECT table_schema::text, column_name::text, udt_schema::text FROM information_schema.columns WHERE table_name = 'seat'
SELECT constraint_schema::text, constraint_name::text, table_schema::text FROM information_schema.table_constraints WHERE table_name = 'seat' AND constraint_type <> 'CHECK'
SELECT constraint_schema::text, unique_constraint_schema::text FROM information_schema.referential_constraints
SELECT table_schema::text, constraint_schema::text, column_name::text FROM information_schema.constraint_column_usage WHERE table_name = 'seat'
SELECT table_schema::text, constraint_name::text FROM information_schema.key_column_usage WHERE table_name = 'seat'
SELECT sequence_schema::text, sequence_name::text FROM information_schema.sequences
CREATE PUBLICATION feed FOR TABLE sales.seat, seat, public.seat
SELECT schemaname, tablename FROM pg_publication_tables
ALTER PUBLICATION feed SET TABLE "Box Office".seat, seat
SELECT schemaname, tablename FROM pg_publication_tables
DROP PUBLICATION feed
BEGIN
SET CONSTRAINTS "Box Office".seat_seat_id_fkey DEFERRED
INSERT INTO "Box Office".seat (seat_id) VALUES (77)
COMMIT
BEGIN
SET CONSTRAINTS seat_seat_id_fkey DEFERRED
ROLLBACK
-- Moves
CREATE SCHEMA archive
ALTER TABLE sales.seat SET SCHEMA public
ALTER TABLE sales.seat SET SCHEMA absent
ALTER TABLE sales.seat SET SCHEMA sales
ALTER SEQUENCE sales.seat_id_seq SET SCHEMA archive
ALTER TABLE sales.by_name SET SCHEMA archive
ALTER SEQUENCE sales.ticket_number OWNED BY public.ticket.a
ALTER TABLE sales.seat SET SCHEMA archive
ALTER TYPE sales.state SET SCHEMA archive
ALTER SEQUENCE sales.ticket_number SET SCHEMA archive
ALTER VIEW pairs SET SCHEMA archive
INSERT INTO archive.seat (name) VALUES ('moved') RETURNING *
INSERT INTO ticket DEFAULT VALUES RETURNING *
SELECT * FROM held
SELECT * FROM archive.pairs
SELECT relname FROM pg_class WHERE relnamespace = 'archive'::regnamespace
ALTER SCHEMA archive RENAME TO sales
ALTER SCHEMA absent RENAME TO other
ALTER SCHEMA archive RENAME TO history
SELECT * FROM archive.seat
SELECT * FROM held
SELECT * FROM history.pairs
INSERT INTO history.seat (name) VALUES ('renamed') RETURNING *
DELETE FROM history.seat WHERE id = 1
SELECT count(*) FROM "Box Office".seat
SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'history.seat'::regclass AND attnum > 0 ORDER BY attnum
-- Drops
DROP SCHEMA history
DROP SCHEMA absent
DROP SCHEMA IF EXISTS absent
BEGIN
DROP SCHEMA history CASCADE
ROLLBACK
SELECT count(*) FROM history.seat
DROP SCHEMA history CASCADE
SELECT * FROM held
INSERT INTO ticket DEFAULT VALUES RETURNING *
INSERT INTO "Box Office".seat (seat_id) VALUES (77)
DROP SCHEMA sales, "Box Office" CASCADE
BEGIN
DROP SCHEMA public CASCADE
SELECT current_schema
CREATE SCHEMA public
CREATE TABLE seat (a int)
SELECT relname FROM pg_class WHERE relnamespace = 'public'::regnamespace
ALTER SCHEMA public RENAME TO former
SELECT * FROM former.seat
CREATE TABLE seat (a int)
ROLLBACK
-- A sequence name of type text is resolved at each call
CREATE SCHEMA late
CREATE SEQUENCE late.late_number START 100
CREATE SEQUENCE public.late_number START 900
SET search_path = late, public
CREATE TABLE late_row (late_id bigint DEFAULT nextval('late_number'::text), early_id bigint DEFAULT nextval('late_number'))
INSERT INTO late_row DEFAULT VALUES RETURNING *
SET search_path = public
INSERT INTO late.late_row DEFAULT VALUES RETURNING *
