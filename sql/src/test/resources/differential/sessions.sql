-- Transaction modes and savepoints
CREATE TABLE notes (id int)
BEGIN
SAVEPOINT inner_scope
SET TRANSACTION READ ONLY
RELEASE inner_scope
SHOW transaction_read_only
INSERT INTO notes VALUES (1)
ROLLBACK
BEGIN READ ONLY
SAVEPOINT inner_scope
SET TRANSACTION READ WRITE
ROLLBACK
BEGIN
SAVEPOINT inner_scope
SET TRANSACTION ISOLATION LEVEL REPEATABLE READ
ROLLBACK
BEGIN
SELECT 1
SET TRANSACTION ISOLATION LEVEL REPEATABLE READ
ROLLBACK
BEGIN
SELECT 1
SET TRANSACTION DEFERRABLE
ROLLBACK
BEGIN READ ONLY
SELECT 1
BEGIN READ WRITE
ROLLBACK
BEGIN ISOLATION LEVEL SERIALIZABLE
SELECT 1
SET TRANSACTION ISOLATION LEVEL SERIALIZABLE, READ ONLY
ROLLBACK
-- The names of custom settings
SET app."a-b" = 1
SET app."1a" = 1
SET "app." = 1
SET app.a$1.é = 1
-- Statements that need a transaction of their own
CREATE INDEX notes_id ON notes (id)
BEGIN
DROP INDEX CONCURRENTLY notes_id
ROLLBACK
SELECT 2; VACUUM notes
VACUUM notes; SELECT 2
SELECT 2; DISCARD ALL
SET application_name = 'a'; CREATE INDEX CONCURRENTLY ON notes (id)
DROP INDEX CONCURRENTLY notes_id; SELECT 2
DROP INDEX CONCURRENTLY notes_id CASCADE
DROP INDEX CONCURRENTLY notes_id, notes_id
DROP INDEX CONCURRENTLY notes_id
SELECT 2; ANALYZE notes
-- set_config
BEGIN
SELECT set_config('app.tenant', 'a', false), set_config('TimeZone', 'Europe/Paris', true), current_setting('app.tenant')
SHOW TimeZone
COMMIT
SELECT current_setting('TimeZone'), current_setting('app.tenant')
SELECT set_config('no_such_setting', 'a', false)
SELECT set_config('search_path', '', false), current_schema, current_schemas(true), 'public.notes'::regclass
RESET search_path
SET enable_seqscan = off
SET plan_cache_mode = force_custom_plan
RESET SESSION AUTHORIZATION
SET ROLE NONE
UNLISTEN *
-- Cursors
INSERT INTO notes SELECT generate_series(1, 9)
DECLARE outside CURSOR FOR TABLE notes
BEGIN
DECLARE plain NO SCROLL CURSOR FOR SELECT id FROM notes ORDER BY id
DECLARE held CURSOR WITH HOLD FOR SELECT id FROM notes ORDER BY id DESC
FETCH plain
DELETE FROM notes WHERE id < 5
FETCH FORWARD 2 FROM plain
MOVE 2 IN plain
SAVEPOINT later
DECLARE nested CURSOR FOR SELECT 1
DECLARE plain CURSOR FOR SELECT 1
ROLLBACK TO later
FETCH ALL plain
FETCH NEXT FROM plain
FETCH 2 held
COMMIT
FETCH plain
FETCH nested
FETCH 6 held
CLOSE held
CLOSE held
BEGIN
DECLARE abandoned CURSOR WITH HOLD FOR SELECT 1
ROLLBACK
FETCH abandoned
CLOSE ALL
-- PREPARE
PREPARE add_note (bigint) AS INSERT INTO notes VALUES ($1 + $2) RETURNING id
PREPARE add_note AS SELECT 1
EXECUTE add_note (20, '2')
EXECUTE add_note (1)
DEALLOCATE add_note
EXECUTE add_note (1, 2)
-- LOCK and advisory locks
LOCK notes IN ACCESS SHARE MODE
BEGIN
LOCK TABLE public.notes IN ACCESS SHARE MODE NOWAIT
SELECT pg_advisory_xact_lock(1), pg_try_advisory_lock(1), pg_advisory_lock(1), pg_try_advisory_lock_shared(1, 2)
ROLLBACK
SELECT pg_advisory_unlock(1), pg_advisory_unlock(1), pg_advisory_unlock(1), pg_advisory_unlock(1, 2)
SELECT pg_advisory_unlock_all()
SELECT pg_advisory_unlock_shared(1, 2)
ROLLBACK
CREATE TABLE divisors (id int PRIMARY KEY)
INSERT INTO divisors VALUES (1), (2), (3)
BEGIN
DECLARE quotients CURSOR FOR SELECT id, 10 / (2 - id) FROM divisors ORDER BY id
SAVEPOINT s
INSERT INTO divisors VALUES (9)
ROLLBACK TO s
FETCH 1 FROM quotients
FETCH ALL FROM quotients
ROLLBACK
-- A prepared statement keeps the zone of its literals, its parameter types and its result type.
SET TIME ZONE 'UTC'; CREATE TABLE openings (id int, starts_at timestamptz)
PREPARE add_opening AS INSERT INTO openings VALUES ($1 + 1, '2030-01-01 20:00') RETURNING id, starts_at AT TIME ZONE 'UTC'
SET TIME ZONE 'America/New_York'
EXECUTE add_opening(1)
EXECUTE add_opening('2')
EXECUTE add_opening(NULL)
EXECUTE add_opening(2.6)
EXECUTE add_opening(true)
EXECUTE add_opening('2'::text)
EXECUTE add_opening(generate_series(1, 0))
PREPARE list_openings AS SELECT * FROM openings
ALTER TABLE openings ADD name text
EXECUTE list_openings
SET TIME ZONE 16
SELECT extract(timezone FROM now())
SET TIME ZONE 'EST'
SELECT extract(timezone FROM now()), current_setting('TimeZone')
SET TIME ZONE 'UTC'
SELECT current_setting('kept.local', true), set_config('kept.local', '7', true)
SELECT current_setting('kept.local'), current_setting('KEPT.local', true), current_setting('kept.never', true)
BEGIN
SAVEPOINT before_setting
SET kept.savepoint = 1
ROLLBACK TO before_setting
SHOW kept.savepoint
SET kept.rollback = 1
ROLLBACK
SET kept.reset = 1
RESET ALL
SELECT current_setting('kept.savepoint'), current_setting('kept.rollback'), current_setting('kept.reset')
