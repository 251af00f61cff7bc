CREATE ROLE staff
CREATE USER ada PASSWORD 'secret' VALID UNTIL '2040-01-01' IN ROLE staff
CREATE ROLE manager NOINHERIT CREATEROLE ADMIN ada
CREATE ROLE "Night shift" WITH LOGIN REPLICATION CONNECTION LIMIT -1
CREATE ROLE ada
CREATE ROLE pg_mine
CREATE ROLE "public"
CREATE ROLE twice LOGIN NOLOGIN
CREATE ROLE unknown_option FAST
CREATE ROLE bad_date VALID UNTIL 'never'
CREATE ROLE orphan IN ROLE absent
SELECT rolname, rolsuper, rolinherit, rolcreaterole, rolcanlogin, rolreplication, rolvaliduntil, rolpassword FROM pg_roles WHERE rolname !~ '^pg_'
SELECT rolname, rolpassword LIKE 'SCRAM-SHA-256$4096:%' FROM pg_authid WHERE rolname IN ('ada', 'staff')
SELECT roleid::regrole::text, member::regrole::text, admin_option FROM pg_auth_members WHERE member = 'ada'::regrole
GRANT ada TO staff
GRANT staff TO staff
GRANT staff TO PUBLIC
GRANT staff TO manager, "Night shift"
SELECT pg_has_role('manager', 'staff', 'USAGE'), pg_has_role('manager', 'staff', 'MEMBER'), pg_has_role('ada', 'manager', 'MEMBER WITH ADMIN OPTION'), pg_has_role('staff', 'ada', 'MEMBER'), pg_has_role('staff', 'USAGE')
CREATE TABLE seat (id int)
GRANT SELECT ON seat TO staff, "Night shift"
SELECT relacl::text FROM pg_class WHERE relname = 'seat'
-- Inheritance, and changes of the session's role
SET SESSION AUTHORIZATION ada
SELECT current_user, session_user, current_setting('is_superuser')
SELECT * FROM seat
SET ROLE "Night shift"
SET ROLE absent
SET ROLE turnstile
SELECT set_config('role', 'turnstile', false)
SET log_min_duration_statement = 0
SET ROLE manager
SELECT current_user, session_user
SELECT * FROM seat
RESET ALL
SELECT current_user
SET TIME ZONE 'UTC'
BEGIN
SET ROLE staff
ROLLBACK
SELECT current_user
-- CREATEROLE
CREATE ROLE intern
CREATE ROLE root SUPERUSER
CREATE ROLE feed REPLICATION
ALTER ROLE intern LOGIN
ALTER ROLE intern SUPERUSER
ALTER ROLE "Night shift" NOLOGIN
ALTER ROLE turnstile PASSWORD 'x'
ALTER ROLE turnstile SET statement_timeout = 1
GRANT turnstile TO intern
GRANT staff TO intern
DROP ROLE manager
DROP ROLE ada
ALTER ROLE intern RENAME TO trainee
RESET ROLE
CREATE ROLE other
DROP ROLE trainee
ALTER ROLE trainee PASSWORD 'x'
ALTER ROLE ada PASSWORD 'new'
ALTER ROLE CURRENT_USER SET search_path = "Box office", public
ALTER ROLE ada SET statement_timeout TO '5s'
ALTER ROLE ada SET log_min_duration_statement = 0
ALTER ROLE ada SET absent = 0
ALTER ROLE ada SET statement_timeout TO 'soon'
ALTER ROLE ada CREATEROLE
ALTER ROLE ada VALID UNTIL 'infinity'
GRANT manager TO trainee
GRANT staff TO trainee
REVOKE staff FROM trainee
REASSIGN OWNED BY trainee TO ada
DROP OWNED BY trainee
RESET SESSION AUTHORIZATION
SELECT current_user, current_setting('is_superuser'), rolconfig FROM pg_roles WHERE rolname = 'ada'
ALTER ROLE ada RESET statement_timeout
SELECT setconfig FROM pg_db_role_setting WHERE setrole = 'ada'::regrole
ALTER ROLE ada RESET ALL
SELECT rolconfig FROM pg_roles WHERE rolname = 'ada'
REVOKE ADMIN OPTION FOR manager FROM ada
SET ROLE ada
REVOKE manager FROM trainee
SELECT * FROM seat
RESET ROLE
REVOKE staff FROM ada
SET ROLE ada
SELECT * FROM seat
DISCARD ALL
SELECT current_user
-- Predefined roles
CREATE SCHEMA hidden
CREATE TABLE hidden.note (id serial)
GRANT pg_write_all_data TO ada
SET ROLE ada
INSERT INTO hidden.note DEFAULT VALUES
SELECT * FROM hidden.note
TRUNCATE hidden.note
RESET ROLE
GRANT pg_read_all_data TO ada
SET ROLE ada
SELECT * FROM hidden.note FOR UPDATE
RESET ROLE
ALTER ROLE ada NOINHERIT
SET ROLE ada
SELECT * FROM hidden.note
RESET ROLE
ALTER ROLE ada SUPERUSER
SET ROLE ada
SELECT * FROM hidden.note
ALTER ROLE ada NOSUPERUSER
SELECT * FROM hidden.note
RESET ROLE
ALTER ROLE pg_monitor LOGIN
DROP ROLE pg_monitor
-- $user follows the role
CREATE SCHEMA AUTHORIZATION trainee
SET ROLE trainee
SELECT * FROM seat
CREATE TABLE seat (name text)
SELECT * FROM seat
RESET ROLE
SELECT * FROM seat
-- A new name keeps the privileges, and a new role of an old name has none
ALTER ROLE staff RENAME TO team
ALTER ROLE team RENAME TO ada
CREATE ROLE staff
SELECT has_table_privilege('staff', 'seat', 'SELECT'), has_table_privilege('team', 'seat', 'SELECT'), pg_has_role('trainee', 'team', 'MEMBER'), pg_has_role('trainee', 'staff', 'MEMBER')
DROP ROLE team
REVOKE ALL ON seat FROM team
DROP ROLE team, staff
DROP ROLE IF EXISTS team
DROP ROLE team
CREATE ROLE team
SELECT pg_has_role('trainee', 'team', 'MEMBER')
BEGIN
CREATE ROLE uncommitted
SET ROLE uncommitted
SELECT current_user
ROLLBACK
SET ROLE uncommitted
-- A referential action evaluates checks as the table's owner
RESET ROLE
CREATE ROLE check_owner; CREATE ROLE check_caller
CREATE TABLE check_parent (id int PRIMARY KEY); INSERT INTO check_parent VALUES (1), (2); GRANT ALL ON check_parent TO PUBLIC
CREATE SEQUENCE check_calls; GRANT USAGE ON SEQUENCE check_calls TO check_owner
CREATE TABLE check_child (id int REFERENCES check_parent ON DELETE SET NULL CHECK (id IS NOT NULL OR (current_user = 'check_owner' AND nextval('check_calls') > 0)))
INSERT INTO check_child VALUES (1), (2); ALTER TABLE check_child OWNER TO check_owner
DELETE FROM check_parent WHERE id = 1
SET ROLE check_caller
DELETE FROM check_parent WHERE id = 2 RETURNING current_user
RESET ROLE
-- DROP OWNED leaves the grants that its user could not revoke
CREATE ROLE check_group ROLE check_caller; GRANT SELECT ON check_child TO check_group
SET ROLE check_caller
DROP OWNED BY check_group
SELECT count(*) FROM check_child
RESET ROLE
DROP OWNED BY check_group
SELECT has_table_privilege('check_caller', 'check_child', 'SELECT')
