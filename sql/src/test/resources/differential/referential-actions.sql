-- A key that changes only its representation runs the ON UPDATE action.
CREATE TABLE periods (span interval PRIMARY KEY)
CREATE TABLE plans (span interval REFERENCES periods ON UPDATE CASCADE, kept interval REFERENCES periods)
INSERT INTO periods VALUES ('1 mon')
INSERT INTO plans VALUES ('1 mon', '1 mon')
UPDATE periods SET span = '30 days'
TABLE plans
CREATE TABLE rates (rate numeric PRIMARY KEY, ratio float8 UNIQUE, code bpchar UNIQUE)
CREATE TABLE fees (cascaded numeric REFERENCES rates ON UPDATE CASCADE, cleared numeric REFERENCES rates ON UPDATE SET NULL, ratio float8 REFERENCES rates (ratio) ON UPDATE CASCADE, code bpchar REFERENCES rates (code) ON UPDATE CASCADE)
INSERT INTO rates VALUES (2.5, 0, 'a')
INSERT INTO fees VALUES (2.5, 2.5, 0, 'a')
UPDATE rates SET rate = rate, ratio = ratio, code = code
TABLE fees
UPDATE rates SET rate = 2.500, ratio = '-0', code = 'a  '
TABLE fees
CREATE TABLE taxes (rate numeric REFERENCES rates ON UPDATE RESTRICT)
INSERT INTO taxes VALUES (2.500)
UPDATE rates SET rate = 2.50
INSERT INTO rates VALUES (2.50) ON CONFLICT (rate) DO UPDATE SET rate = excluded.rate
UPDATE rates SET rate = 2.500
-- Checks and actions run in the order of their rows.
CREATE TABLE parent (id int PRIMARY KEY)
CREATE TABLE child (id int PRIMARY KEY, cascaded int REFERENCES parent ON DELETE CASCADE ON UPDATE CASCADE, cleared int REFERENCES parent ON DELETE SET NULL)
INSERT INTO parent SELECT generate_series(1, 9)
INSERT INTO child VALUES (0, 9, 9)
WITH d AS (DELETE FROM parent WHERE id = 1) INSERT INTO child VALUES (1, 1)
WITH d AS (DELETE FROM parent WHERE id = 2) INSERT INTO child VALUES (2, NULL, 2)
WITH u AS (UPDATE parent SET id = 30 WHERE id = 3) INSERT INTO child VALUES (3, 3)
WITH d AS (DELETE FROM parent WHERE id = 4) UPDATE child SET cascaded = 4 WHERE id = 0
WITH i AS (INSERT INTO child VALUES (5, 5) RETURNING cascaded) DELETE FROM parent WHERE id IN (TABLE i)
WITH d AS (DELETE FROM parent WHERE id = 6 RETURNING id) INSERT INTO child SELECT id, id FROM d
WITH i AS (INSERT INTO child VALUES (7, 7)) DELETE FROM parent WHERE id = 7
WITH d AS (DELETE FROM parent WHERE id = 8) INSERT INTO child VALUES (8, 9)
TABLE parent
TABLE child
CREATE TABLE tree (id int PRIMARY KEY, parent_id int REFERENCES tree ON UPDATE CASCADE)
INSERT INTO tree VALUES (1, NULL), (2, NULL)
UPDATE tree SET parent_id = CASE id WHEN 1 THEN 2 END, id = CASE id WHEN 2 THEN 20 ELSE id END
INSERT INTO tree VALUES (3, 2), (2, NULL) ON CONFLICT (id) DO UPDATE SET id = 20
TABLE tree
CREATE TABLE linked (id int PRIMARY KEY, a int REFERENCES linked ON UPDATE CASCADE, b int REFERENCES linked ON UPDATE CASCADE)
INSERT INTO linked VALUES (1, 1, NULL), (2, 1, NULL)
UPDATE linked SET id = id + 10, b = 3
UPDATE linked SET id = id + 10, a = NULL, b = 2
UPDATE linked SET id = id + 10, b = 2
SELECT * FROM linked ORDER BY id
