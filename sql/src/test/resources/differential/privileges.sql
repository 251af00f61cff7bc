CREATE ROLE shop
CREATE ROLE support
CREATE ROLE analyst
CREATE SCHEMA sales AUTHORIZATION shop
SET ROLE shop
CREATE TABLE denied (a int)
CREATE SCHEMA denied
SET search_path = sales, public
CREATE TYPE state AS ENUM ('held', 'sold')
CREATE TABLE customer (id serial PRIMARY KEY, dropped int, email text UNIQUE, country text CHECK (country <> ''), state state DEFAULT 'held')
ALTER TABLE customer DROP dropped
CREATE TABLE ticket (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, customer_id int REFERENCES customer ON DELETE CASCADE, price int)
INSERT INTO customer (email, country) VALUES ('a@example.com', 'FR'), ('b@example.com', 'DE'), ('c@example.com', 'DE')
INSERT INTO ticket (customer_id, price) VALUES (1, 10), (2, 20), (3, 30)
CREATE VIEW contact AS SELECT id, email, country FROM customer
SELECT count(*) FROM customer
SELECT count(*) FROM sales.customer
-- A plan that the owner has cached, without USAGE on the schema
RESET ROLE
SET ROLE analyst
SELECT count(*) FROM customer
SELECT count(*) FROM sales.customer
SELECT 'held'::sales.state
SELECT nextval('sales.customer_id_seq')
SELECT 'sales.customer'::regclass
SELECT current_schemas(false)
DROP TABLE sales.customer
RESET ROLE
CREATE TABLE public.customer (id int)
GRANT SELECT ON public.customer TO analyst
SET ROLE analyst
SELECT count(*) FROM customer
SET ROLE shop
SELECT count(*) FROM customer
GRANT USAGE ON SCHEMA sales TO support, analyst
SET ROLE analyst
SELECT count(*) FROM customer
-- Columns
SET ROLE shop
GRANT SELECT (id, country) ON customer TO analyst
SET ROLE analyst
SELECT count(*) FROM customer
SELECT id, country FROM customer
SELECT * FROM customer
TABLE customer
SELECT email FROM customer
SELECT id FROM customer WHERE email LIKE 'a%'
SELECT id FROM customer ORDER BY email
SELECT count(*) FROM customer GROUP BY email
SELECT count(email) FROM customer
SELECT count(*) FILTER (WHERE email > '') FROM customer
SELECT rank() OVER (ORDER BY email) FROM customer
SELECT DISTINCT ON (email) 1 FROM customer
SELECT to_jsonb(c) FROM customer c
SELECT to_jsonb(c.*) FROM customer c
SELECT 1 FROM customer a JOIN customer b USING (email)
SELECT 1 FROM customer a JOIN customer b USING (id)
SELECT (SELECT email) FROM customer
SELECT 1 FROM customer c, LATERAL (SELECT c.email) s
SELECT 1 FROM customer c, unnest(ARRAY[c.email]) s
SELECT id FROM (SELECT * FROM customer) s
SELECT 1 WHERE EXISTS (SELECT * FROM customer)
SELECT b FROM customer AS c (a, b)
SELECT x FROM customer AS c (a, b, x)
WITH c AS (SELECT email FROM customer) SELECT count(*) FROM c
SELECT id FROM customer UNION SELECT id FROM ticket
SELECT 1 FROM ticket WHERE false
SELECT id FROM customer FOR UPDATE
SELECT id FROM customer FOR SHARE
EXPLAIN SELECT email FROM customer
EXPLAIN ANALYZE SELECT email FROM customer
BEGIN
LOCK TABLE customer IN ACCESS SHARE MODE
ROLLBACK
BEGIN
DECLARE emails CURSOR FOR SELECT email FROM customer
ROLLBACK
PREPARE emails AS SELECT email FROM customer
EXECUTE emails
SELECT * FROM customer_id_seq
SELECT pg_sequence_last_value('customer_id_seq')
SELECT sequencename, last_value FROM pg_sequences
SELECT rolname FROM pg_authid
-- Views
SELECT country FROM contact
SET ROLE shop
GRANT SELECT (email) ON contact TO analyst
SET ROLE analyst
SELECT email FROM contact
SELECT count(*) FROM contact
SELECT email FROM contact WHERE id = 1
SELECT contact.email, customer.email FROM contact, customer
RESET ROLE
GRANT CREATE ON SCHEMA public TO analyst
SET ROLE analyst
CREATE VIEW public.leak AS SELECT email FROM sales.customer
CREATE VIEW public.nested AS SELECT email FROM contact
CREATE TABLE public.copy (LIKE sales.customer)
CREATE TABLE public.child (id int REFERENCES sales.customer)
SELECT * FROM leak
GRANT SELECT ON nested, leak TO support
SET ROLE support
SELECT * FROM nested
SELECT * FROM leak
RESET ROLE
ALTER VIEW leak OWNER TO shop
SET ROLE support
SELECT * FROM leak
SET ROLE shop
REVOKE SELECT ON contact FROM analyst
GRANT REFERENCES (id) ON customer TO analyst
SET ROLE support
SELECT * FROM nested
SET ROLE analyst
CREATE TABLE public.child (id int REFERENCES sales.customer)
CREATE TABLE public.other_child (email text REFERENCES sales.customer (email))
-- Modifications
SET ROLE shop
GRANT INSERT (email, country), UPDATE (country), DELETE ON customer TO support
GRANT INSERT ON ticket TO support
SET ROLE support
INSERT INTO customer (email) VALUES ('d@example.com')
INSERT INTO ticket (customer_id) VALUES (1)
INSERT INTO ticket (customer_id) VALUES (99)
INSERT INTO ticket DEFAULT VALUES
INSERT INTO ticket (customer_id) VALUES (1) RETURNING id
INSERT INTO ticket (customer_id) VALUES (1) RETURNING 1
SELECT lastval()
SELECT currval('ticket_id_seq')
SET ROLE shop
GRANT USAGE ON SEQUENCE customer_id_seq TO support
SET ROLE support
INSERT INTO customer (email) VALUES ('d@example.com')
INSERT INTO customer (id, email) VALUES (DEFAULT, 'e@example.com')
INSERT INTO customer VALUES (50)
INSERT INTO customer (email) SELECT email FROM customer
SELECT currval('customer_id_seq') = lastval()
SELECT setval('customer_id_seq', 1)
INSERT INTO customer (email) VALUES ('d@example.com') ON CONFLICT DO NOTHING
INSERT INTO customer (email) VALUES ('d@example.com') ON CONFLICT (email) DO NOTHING
INSERT INTO customer (email) VALUES ('d@example.com') ON CONFLICT ON CONSTRAINT customer_email_key DO NOTHING
UPDATE customer SET country = 'FR'
UPDATE customer SET country = country
UPDATE customer SET country = 'FR' WHERE id = 1
UPDATE customer SET email = 'x'
UPDATE customer SET country = 'FR' RETURNING *
UPDATE customer SET country = 'FR' FROM ticket
DELETE FROM customer WHERE id = 1
DELETE FROM ticket
WITH deleted AS (DELETE FROM ticket) SELECT 1
TRUNCATE ticket
SET ROLE shop
GRANT SELECT (id, email) ON customer TO support
SET ROLE support
INSERT INTO customer (email) VALUES ('d@example.com') ON CONFLICT (email) DO UPDATE SET country = 'DE'
INSERT INTO customer (email) VALUES ('d@example.com') ON CONFLICT (email) DO UPDATE SET country = excluded.country
INSERT INTO customer (email) VALUES ('d@example.com') ON CONFLICT (email) DO UPDATE SET email = 'x'
INSERT INTO customer (email) VALUES ('d@example.com') ON CONFLICT (email) DO UPDATE SET country = 'DE' WHERE customer.country = 'FR'
SELECT id FROM customer WHERE id = 1 FOR UPDATE
-- A referential action needs no privilege
DELETE FROM customer WHERE id = 1
SET ROLE shop
SELECT count(*) FROM ticket
GRANT TRUNCATE ON customer TO support
SET ROLE support
TRUNCATE customer CASCADE
SET ROLE shop
GRANT TRUNCATE ON ticket TO support
SET ROLE support
TRUNCATE ticket RESTART IDENTITY
TRUNCATE ticket
-- Only the owner changes an object
ALTER TABLE customer ADD note text
ALTER TABLE customer ADD CHECK (id > 0)
ALTER TABLE customer RENAME TO client
ALTER TABLE customer SET SCHEMA public
ALTER TABLE customer OWNER TO support
ALTER TABLE customer REPLICA IDENTITY FULL
ALTER INDEX customer_pkey RENAME TO other
ALTER SEQUENCE customer_id_seq RESTART
ALTER TYPE state ADD VALUE 'free'
ALTER TYPE state RENAME VALUE 'held' TO 'free'
ALTER SCHEMA sales RENAME TO other
ALTER SCHEMA sales OWNER TO support
CREATE INDEX ON customer (country)
CREATE OR REPLACE VIEW contact AS SELECT id, email, country FROM customer
CREATE SEQUENCE number
CREATE PUBLICATION everything FOR ALL TABLES
COMMENT ON TABLE customer IS 'x'
COMMENT ON COLUMN customer.id IS 'x'
COMMENT ON SCHEMA sales IS 'x'
DROP TABLE ticket
DROP VIEW contact
DROP INDEX customer_email_key
DROP TYPE state CASCADE
DROP SCHEMA sales CASCADE
ANALYZE customer
VACUUM FULL customer
SET ROLE analyst
CREATE OR REPLACE VIEW public.leak AS SELECT 'x'::text AS email
CREATE SEQUENCE public.number OWNED BY public.customer.id
ALTER TABLE child SET SCHEMA sales
ALTER TABLE child OWNER TO shop
ALTER TABLE child OWNER TO absent
-- Grant options
SET ROLE shop
GRANT SELECT ON ticket TO support WITH GRANT OPTION
GRANT SELECT ON ticket TO PUBLIC WITH GRANT OPTION
GRANT USAGE ON ticket TO support
GRANT DELETE (price) ON ticket TO support
GRANT SELECT (absent) ON ticket TO support
GRANT SELECT ON SCHEMA sales TO support
GRANT SELECT ON SEQUENCE ticket TO support
GRANT SELECT ON ticket_pkey TO support
GRANT SELECT ON ticket TO absent
GRANT READ ON ticket TO support
SET ROLE analyst
GRANT SELECT ON ticket TO analyst
SET ROLE support
GRANT SELECT, INSERT ON ticket TO analyst
SET ROLE analyst
SELECT count(*) FROM ticket
INSERT INTO ticket DEFAULT VALUES
SET ROLE shop
SELECT relname, relowner::regrole::text, relacl::text FROM pg_class WHERE relnamespace = 'sales'::regnamespace AND relname !~ 'contact'
SELECT attname, attacl::text FROM pg_attribute WHERE attrelid = 'sales.customer'::regclass AND attnum > 0 AND NOT attisdropped
SELECT grantor::text, grantee::text, privilege_type::text, is_grantable::text FROM information_schema.table_privileges WHERE table_name = 'ticket'
SELECT grantee::text, privilege_type::text FROM information_schema.role_table_grants WHERE table_name = 'ticket'
REVOKE SELECT ON ticket FROM analyst
REVOKE GRANT OPTION FOR SELECT ON ticket FROM support
REVOKE GRANT OPTION FOR SELECT ON ticket FROM support CASCADE
SELECT has_table_privilege('support', 'ticket', 'SELECT'), has_table_privilege('support', 'ticket', 'select with grant option'), has_table_privilege('analyst', 'ticket', 'SELECT, UPDATE')
SELECT has_column_privilege('analyst', 'customer', 'email', 'SELECT'), has_column_privilege('analyst', 'customer', 4::int2, 'SELECT'), has_any_column_privilege('analyst', 'customer', 'SELECT'), has_column_privilege('customer', 2::int2, 'SELECT')
SELECT has_schema_privilege('sales', 'CREATE'), has_schema_privilege('analyst', 'sales', 'CREATE'), has_schema_privilege('pg_catalog', 'USAGE'), has_table_privilege('public', 'pg_class', 'SELECT'), has_table_privilege(0::oid, 'SELECT')
SELECT has_sequence_privilege('support', 'customer_id_seq', 'USAGE'), has_database_privilege(current_database(), 'CREATE'), has_database_privilege(current_database(), 'TEMP')
SELECT has_table_privilege('ticket', 'USAGE')
SELECT has_table_privilege('absent', 'ticket', 'SELECT')
SELECT has_sequence_privilege('ticket', 'USAGE')
SELECT has_schema_privilege('absent', 'USAGE')
-- The owner can revoke its own privileges, and a rollback restores them
BEGIN
REVOKE ALL ON ticket FROM shop
SAVEPOINT revoked
SELECT count(*) FROM ticket
ROLLBACK
SELECT count(*) FROM ticket
RESET ROLE
BEGIN
GRANT SELECT ON ticket TO analyst
SET LOCAL ROLE analyst
SELECT count(*) FROM ticket
ROLLBACK
SET ROLE analyst
SELECT count(*) FROM ticket
-- All objects of a schema, and default privileges
SET ROLE shop
REVOKE ALL ON ALL TABLES IN SCHEMA sales FROM support, analyst
GRANT SELECT ON ALL SEQUENCES IN SCHEMA sales TO analyst
GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA sales TO analyst
SELECT count(*) FROM pg_attribute WHERE attacl IS NOT NULL AND attrelid = 'sales.customer'::regclass
ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO analyst
ALTER DEFAULT PRIVILEGES IN SCHEMA sales GRANT INSERT, UPDATE ON TABLES TO support
ALTER DEFAULT PRIVILEGES IN SCHEMA sales REVOKE UPDATE ON TABLES FROM support
ALTER DEFAULT PRIVILEGES IN SCHEMA sales GRANT USAGE ON SEQUENCES TO support
ALTER DEFAULT PRIVILEGES FOR ROLE analyst GRANT SELECT ON TABLES TO shop
ALTER DEFAULT PRIVILEGES IN SCHEMA sales GRANT USAGE ON SCHEMAS TO support
ALTER DEFAULT PRIVILEGES GRANT SELECT (id) ON TABLES TO support
CREATE TABLE refund (id serial)
CREATE VIEW refunds AS SELECT id FROM refund
SELECT relname, grantee::regrole::text, privilege_type FROM pg_class, aclexplode(relacl) WHERE relname IN ('refund', 'refunds', 'refund_id_seq')
SELECT defaclrole::regrole::text, defaclnamespace::regnamespace::text, defaclobjtype::text, defaclacl::text FROM pg_default_acl
SET ROLE support
INSERT INTO refund DEFAULT VALUES
SET ROLE analyst
SELECT * FROM refunds
-- Owners
RESET ROLE
ALTER SEQUENCE refund_id_seq OWNER TO support
ALTER TABLE refund OWNER TO support
ALTER TABLE refund ADD second serial
SELECT relname, pg_get_userbyid(relowner), has_table_privilege('shop', oid, 'SELECT') FROM pg_class WHERE relname LIKE 'refund%'
SELECT typname, typowner::regrole::text FROM pg_type WHERE typname IN ('state', '_state', 'refund')
SELECT nspname, nspowner::regrole::text, nspacl::text FROM pg_namespace WHERE nspname IN ('sales', 'public')
SET ROLE shop
DROP VIEW refunds
DROP TABLE refund
RESET ROLE
DROP ROLE analyst
REASSIGN OWNED BY analyst TO support
SELECT tableowner FROM pg_tables WHERE tablename = 'child'
DROP ROLE analyst
DROP OWNED BY analyst
DROP ROLE analyst
DROP OWNED BY shop
DROP OWNED BY shop CASCADE
DROP ROLE shop
SELECT relname FROM pg_class WHERE relowner = 'support'::regrole
SELECT count(*) FROM pg_default_acl
-- CREATE TABLE AS, and generated columns
CREATE TABLE public.fee (id int PRIMARY KEY, cents int, secret int, total int GENERATED ALWAYS AS (cents + secret) STORED)
INSERT INTO public.fee VALUES (1, 2, 3)
GRANT SELECT (id), INSERT (id), UPDATE (cents) ON public.fee TO support
GRANT CREATE ON SCHEMA public TO support
SET ROLE support
UPDATE public.fee SET cents = 5 WHERE id = 1
INSERT INTO public.fee (id) VALUES (2)
CREATE TABLE public.fee_copy AS SELECT * FROM public.fee
CREATE TABLE public.fee_copy AS SELECT id FROM public.fee
SELECT * FROM public.fee_copy
CREATE EXTENSION pg_stat_statements
RESET ROLE
REVOKE CREATE ON SCHEMA public FROM support
SET ROLE support
CREATE TABLE public.second_copy AS SELECT 1
-- Stored expressions cannot name the objects of public without USAGE on it
RESET ROLE
CREATE SCHEMA desk AUTHORIZATION support
CREATE SEQUENCE public.receipt_number
CREATE TYPE public.urgency AS ENUM ('low')
GRANT ALL ON public.receipt_number TO support
REVOKE USAGE ON SCHEMA public FROM PUBLIC, support
SET ROLE support
SET search_path = desk, public
CREATE TABLE receipt (id int PRIMARY KEY DEFAULT nextval('receipt_number'))
CREATE TABLE request (id serial PRIMARY KEY, level text)
INSERT INTO request (level) VALUES ('low') RETURNING *
ALTER TABLE request ADD CHECK (level::urgency IS NOT NULL)
ALTER TABLE request ALTER id TYPE bigint USING nextval('receipt_number')
ALTER TABLE request ALTER id TYPE bigint USING nextval('public.receipt_number'::text)
CREATE VIEW relation_names AS SELECT relname FROM pg_class
RESET ROLE
GRANT USAGE ON SCHEMA public TO PUBLIC
SELECT is_called FROM receipt_number
