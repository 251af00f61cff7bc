-- Beyond 1,024 rows a statement writes while it still reads.
CREATE TABLE jobs (id int PRIMARY KEY, rank int, owner int, note text)
CREATE INDEX ON jobs (rank)
CREATE TABLE owners (id int, bonus int)
INSERT INTO jobs SELECT n, n, n % 3, repeat('x', n % 2 * 4000) FROM generate_series(1, 3000) n
INSERT INTO owners VALUES (0, 1), (0, 1), (1, 2), (1, 2), (2, 3)
UPDATE jobs SET id = id + 3000 WHERE id < 9000
UPDATE jobs SET rank = rank + 1500 WHERE rank BETWEEN 1 AND 9000
UPDATE jobs SET rank = rank + 2000 WHERE rank BETWEEN 1 AND 3000 OR rank BETWEEN 3500 AND 9000
UPDATE jobs SET rank = rank + 1 WHERE rank IN (SELECT generate_series(1, 9000))
SELECT count(*), sum(id), sum(rank), sum(length(note)) FROM jobs
UPDATE jobs SET owner = owner + bonus, rank = rank + bonus FROM owners WHERE owners.id = owner
UPDATE jobs SET id = jobs.id + 10000, owner = 0 FROM owners WHERE owners.bonus <= owner
SELECT owner, count(*), sum(id), sum(rank), sum(length(note)) FROM jobs GROUP BY 1
WITH changed AS (UPDATE jobs SET rank = (SELECT max(rank) FROM jobs) + id RETURNING rank, length(note) n) SELECT sum(rank), sum(n) FROM changed
UPDATE jobs SET rank = 1 / (id - 16000)
SELECT sum(rank) FROM jobs
CREATE TABLE steps (job_id int REFERENCES jobs ON DELETE CASCADE ON UPDATE CASCADE, number int, PRIMARY KEY (job_id, number))
INSERT INTO steps SELECT 13001, generate_series(1, 1500)
UPDATE jobs SET id = id - 13000
SELECT job_id, count(*) FROM steps GROUP BY 1
-- Later scans skip the rows that the block has deleted, until one returns.
BEGIN
DELETE FROM jobs WHERE id IN (SELECT id FROM jobs ORDER BY id LIMIT 100)
DELETE FROM jobs WHERE id IN (SELECT id FROM jobs ORDER BY id DESC LIMIT 100)
SELECT (SELECT id FROM jobs ORDER BY id LIMIT 1), (SELECT id FROM jobs ORDER BY id DESC LIMIT 1)
DECLARE earlier CURSOR FOR SELECT id FROM jobs ORDER BY id
SAVEPOINT s
DELETE FROM jobs WHERE id IN (SELECT id FROM jobs ORDER BY id LIMIT 100)
SELECT id FROM jobs ORDER BY id LIMIT 1
FETCH earlier
SELECT id FROM jobs WHERE id > 50 AND id < 150 ORDER BY id LIMIT 1
ROLLBACK TO s
SELECT (SELECT id FROM jobs ORDER BY id LIMIT 1), (SELECT id FROM jobs ORDER BY id DESC LIMIT 1)
INSERT INTO jobs VALUES (50), (2950)
SELECT (SELECT id FROM jobs ORDER BY id LIMIT 1), (SELECT id FROM jobs ORDER BY id DESC LIMIT 1)
COMMIT
WITH deleted AS (DELETE FROM jobs USING owners WHERE jobs.id % 7 > 0 RETURNING jobs.id, length(note) n) SELECT count(*), sum(id), sum(n) FROM deleted
SELECT count(*), (SELECT count(*) FROM steps) FROM jobs
-- A join compares its further rows with the old values of a row that has been updated.
CREATE TABLE shares (id int PRIMARY KEY, divisor int)
INSERT INTO shares SELECT generate_series(1, 1500), 1
UPDATE shares SET divisor = 0 FROM owners WHERE bonus / divisor > 0
