-- A schema with rows, which DumpTest takes from PostgreSQL to Turnstile and back.
CREATE TYPE seat_state AS ENUM ('free', 'held', 'sold');
CREATE TYPE "Tier" AS ENUM ('gold', 'it''s silver');
CREATE SEQUENCE ticket_numbers START 1000 INCREMENT 5;
CREATE TABLE customers (
  id uuid PRIMARY KEY DEFAULT gen_random_uuid(),
  email varchar(100) NOT NULL CHECK (email LIKE '%@%'),
  country char(2) DEFAULT 'FR' CHECK (country IN ('FR', 'DE')),
  tags text[] NOT NULL DEFAULT '{}',
  profile jsonb DEFAULT '{}',
  photo bytea,
  created_at timestamptz NOT NULL DEFAULT now());
CREATE UNIQUE INDEX customers_email ON customers (lower(email));
CREATE TABLE "Shows" (
  id serial PRIMARY KEY,
  removed int,
  title text NOT NULL UNIQUE,
  day date,
  "time" time(0) DEFAULT '20:00',
  duration interval DEFAULT '2 hours',
  rating real,
  program json,
  announced_at timestamp DEFAULT (now() AT TIME ZONE 'utc'));
ALTER TABLE "Shows" DROP removed;
CREATE TABLE seats (
  show_id int REFERENCES "Shows" ON DELETE CASCADE,
  number smallint,
  state seat_state NOT NULL DEFAULT 'free',
  tier "Tier",
  price numeric(8, 2) NOT NULL CHECK (price BETWEEN 0 AND 1000),
  PRIMARY KEY (show_id, number));
CREATE INDEX free_seats ON seats (show_id, price DESC) WHERE state = 'free';
CREATE TABLE tickets (
  id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  number bigint NOT NULL DEFAULT nextval('ticket_numbers'),
  customer_id uuid REFERENCES customers DEFERRABLE INITIALLY DEFERRED,
  show_id int,
  seat_number smallint,
  UNIQUE (show_id, seat_number),
  FOREIGN KEY (show_id, seat_number) REFERENCES seats ON UPDATE CASCADE);
CREATE TABLE audit_log (message text);
CREATE VIEW revenue AS
  SELECT h.id, h.title, count(*) FILTER (WHERE s.state = 'sold') AS sold_count, coalesce(sum(s.price), 0) AS total
  FROM "Shows" h LEFT JOIN seats s ON s.show_id = h.id AND s.state IN ('held', 'sold')
  GROUP BY h.id;
CREATE VIEW ranking AS SELECT *, rank() OVER (ORDER BY total DESC) FROM revenue WHERE sold_count > 0;
COMMENT ON TABLE seats IS 'One row for each seat of a show';
COMMENT ON COLUMN seats.price IS 'In euros';
COMMENT ON INDEX free_seats IS 'Cheapest last';

INSERT INTO customers (email, tags, profile, photo)
  SELECT 'Buyer' || g || '@example.org', ARRAY['a b', NULL, g::text], jsonb_build_object('n', g), sha256(g::text::bytea)
  FROM generate_series(1, 200) g;
INSERT INTO "Shows" (title, day, rating, program)
  VALUES ('Première', '2030-01-31', 4.1, '{"b": 1,  "a": [2]}'), (E'tab\tand\nline', NULL, NULL, NULL);
INSERT INTO seats
  SELECT h.id, g, (ARRAY['free', 'held', 'sold']::seat_state[])[g % 3 + 1], 'it''s silver', g / 7.0
  FROM "Shows" h, generate_series(1, 3000) g;
INSERT INTO tickets (customer_id, show_id, seat_number)
  SELECT (SELECT min(id::text)::uuid FROM customers), show_id, number FROM seats WHERE state = 'sold';
INSERT INTO audit_log VALUES ('twice'), ('twice'), (NULL);

-- Another schema repeats the names of a table, an index and a type, and refers to both schemas.
CREATE SCHEMA "Archive";
COMMENT ON SCHEMA "Archive" IS 'past seasons';
CREATE TYPE "Archive".season AS ENUM ('spring', 'autumn');
CREATE TABLE "Archive".customers (
  id serial PRIMARY KEY,
  customer_id uuid REFERENCES public.customers,
  season "Archive".season DEFAULT 'spring' CHECK (season <> 'autumn' OR customer_id IS NOT NULL)
);
INSERT INTO "Archive".customers (customer_id) SELECT id FROM public.customers LIMIT 1;
CREATE VIEW "Archive".returning_customers AS
  SELECT old.id, old.season FROM "Archive".customers old JOIN public.customers ON customers.id = old.customer_id;
CREATE EXTENSION "uuid-ossp";
CREATE TABLE scans (
  id uuid PRIMARY KEY DEFAULT uuid_generate_v4(),
  gate int,
  hall int GENERATED ALWAYS AS (gate / 10) STORED,
  scanner inet,
  UNIQUE NULLS NOT DISTINCT (gate, scanner));
INSERT INTO scans (gate, scanner) VALUES (21, '10.0.0.7/24'), (21, NULL), (NULL, '::1');
