CREATE TABLE parent (id int PRIMARY KEY, code text, region int, UNIQUE (region, code))
CREATE TABLE bad (p int REFERENCES missing)
CREATE TABLE bad (p text REFERENCES parent)
CREATE TABLE bad (p text REFERENCES parent (code))
CREATE TABLE bad (p int, q int, FOREIGN KEY (p, q) REFERENCES parent)
CREATE TABLE child (id int PRIMARY KEY, parent_id bigint REFERENCES parent, code varchar(5), region smallint, FOREIGN KEY (code, region) REFERENCES parent (code, region) ON UPDATE CASCADE ON DELETE SET NULL)
CREATE TABLE grandchild (child_id int REFERENCES child ON DELETE CASCADE ON UPDATE RESTRICT)
INSERT INTO parent VALUES (1, 'a', 1), (2, 'b', 1), (3, 'c', 2)
INSERT INTO child VALUES (10, 1, 'b', 1), (11, NULL, 'c', 2), (12, NULL, 'zz', NULL)
INSERT INTO grandchild VALUES (10), (10), (11)
INSERT INTO child VALUES (13, 9)
INSERT INTO child VALUES (13, NULL, 'a', 2)
UPDATE child SET parent_id = 9
DELETE FROM parent WHERE id = 1
UPDATE parent SET id = 9 WHERE id = 1
UPDATE parent SET id = id, code = code || 'x'
UPDATE parent SET code = 'too long' WHERE id = 2
DELETE FROM parent WHERE id = 3
UPDATE child SET id = 20 WHERE id = 10
TABLE child
WITH new_parent AS (INSERT INTO parent VALUES (5)) INSERT INTO child VALUES (15, 5)
WITH gone AS (DELETE FROM parent WHERE id = 2) INSERT INTO child VALUES (16, 2)
WITH gone AS (DELETE FROM parent WHERE id = 5 RETURNING id) INSERT INTO parent SELECT id FROM gone
WITH gone AS (DELETE FROM child WHERE id = 10) DELETE FROM parent WHERE id = 1
TABLE grandchild
TRUNCATE parent
DROP TABLE parent
ALTER TABLE parent DROP COLUMN code
ALTER TABLE parent DROP CONSTRAINT parent_pkey
ALTER TABLE parent DROP COLUMN code CASCADE
INSERT INTO child VALUES (17, NULL, 'none', 7)
ALTER TABLE child ADD FOREIGN KEY (region) REFERENCES parent
ALTER TABLE child DROP CONSTRAINT child_parent_id_fkey
DELETE FROM parent
UPDATE child SET parent_id = NULL
ALTER TABLE child ADD CONSTRAINT again FOREIGN KEY (parent_id) REFERENCES parent (id) MATCH SIMPLE NOT DEFERRABLE
TRUNCATE parent CASCADE
TABLE grandchild
DROP TABLE parent CASCADE
INSERT INTO child VALUES (1, 99)
DROP TABLE child, grandchild
-- A self-reference, and a cascade deeper than a call stack.
CREATE TABLE node (id int PRIMARY KEY, next_id int UNIQUE REFERENCES node ON DELETE CASCADE ON UPDATE CASCADE)
INSERT INTO node SELECT g, nullif(g + 1, 3001) FROM generate_series(1, 3000) g
UPDATE node SET id = -id WHERE id < 5
SELECT * FROM node WHERE id < 7
DELETE FROM node WHERE id = 2999
TABLE node
UPDATE node SET id = 1, next_id = 1
ALTER TABLE node ADD COLUMN number serial
TRUNCATE node
DROP TABLE node
CREATE TABLE pending_parent (id int PRIMARY KEY)
CREATE TABLE pending_child (a int CONSTRAINT pending_key REFERENCES pending_parent DEFERRABLE INITIALLY DEFERRED)
INSERT INTO pending_parent VALUES (1)
INSERT INTO pending_child VALUES (1)
BEGIN
INSERT INTO pending_child VALUES (2)
ALTER TABLE pending_child RENAME a TO b
ALTER TABLE pending_parent RENAME id TO code
ALTER TABLE pending_child RENAME CONSTRAINT pending_key TO renamed_key
ALTER TABLE pending_child RENAME TO renamed_child
ALTER TABLE pending_parent RENAME TO renamed_parent
COMMIT
BEGIN
DELETE FROM pending_parent
ALTER TABLE pending_child RENAME a TO b
ALTER TABLE pending_parent RENAME id TO code
ALTER TABLE pending_child RENAME CONSTRAINT pending_key TO renamed_key
ALTER TABLE pending_child RENAME TO renamed_child
ALTER TABLE pending_parent RENAME TO renamed_parent
SET CONSTRAINTS renamed_key IMMEDIATE
ROLLBACK
BEGIN
INSERT INTO pending_child VALUES (2)
SAVEPOINT before_rename
ALTER TABLE pending_child RENAME CONSTRAINT pending_key TO renamed_key
ALTER TABLE pending_child RENAME TO renamed_child
ALTER TABLE pending_parent RENAME TO renamed_parent
ROLLBACK TO before_rename
COMMIT
BEGIN
INSERT INTO pending_child VALUES (2)
ALTER TABLE pending_child RENAME TO renamed_child
TRUNCATE renamed_child
ROLLBACK
BEGIN
INSERT INTO pending_child VALUES (2)
ALTER TABLE pending_child RENAME a TO b
ALTER TABLE pending_parent RENAME id TO code
ALTER TABLE pending_child RENAME CONSTRAINT pending_key TO renamed_key
ALTER TABLE pending_child RENAME TO renamed_child
ALTER TABLE pending_parent RENAME TO renamed_parent
INSERT INTO renamed_parent VALUES (2)
COMMIT
SELECT b FROM renamed_child ORDER BY b
CREATE TABLE pending_tree (id int PRIMARY KEY, parent int REFERENCES pending_tree DEFERRABLE INITIALLY DEFERRED)
BEGIN
INSERT INTO pending_tree VALUES (1, 2)
ALTER TABLE pending_tree RENAME TO renamed_tree
COMMIT
CREATE TABLE altered_parent (note int CONSTRAINT positive CHECK (note > 0), id int PRIMARY KEY)
CREATE TABLE altered_child (note int CONSTRAINT positive CHECK (note > 0), id int CONSTRAINT altered_key REFERENCES altered_parent DEFERRABLE INITIALLY DEFERRED, code int PRIMARY KEY)
INSERT INTO altered_parent VALUES (1, 1)
INSERT INTO altered_child VALUES (1, 1, 1)
BEGIN
INSERT INTO altered_child VALUES (1, 2, 2)
ALTER TABLE altered_parent ADD CHECK (id > 0) NOT VALID
ALTER TABLE altered_parent VALIDATE CONSTRAINT positive
ALTER TABLE altered_parent DROP CONSTRAINT positive
ALTER TABLE altered_parent ALTER note TYPE numeric
ALTER TABLE altered_parent DROP note
SAVEPOINT altered
SET CONSTRAINTS ALL IMMEDIATE
ROLLBACK TO altered
INSERT INTO altered_parent (id) VALUES (2)
SET CONSTRAINTS ALL IMMEDIATE
ROLLBACK
BEGIN
INSERT INTO altered_child VALUES (1, 2, 2)
ALTER TABLE altered_parent ALTER id TYPE smallint
ROLLBACK
BEGIN
INSERT INTO altered_child VALUES (1, 2, 2)
SAVEPOINT violated
ALTER TABLE altered_parent DROP id CASCADE
SET CONSTRAINTS ALL IMMEDIATE
ROLLBACK TO violated
DROP TABLE altered_parent CASCADE
SET CONSTRAINTS ALL IMMEDIATE
ROLLBACK TO violated
ALTER TABLE altered_parent DROP CONSTRAINT altered_parent_pkey CASCADE
SET CONSTRAINTS ALL IMMEDIATE
ROLLBACK TO violated
TRUNCATE altered_parent CASCADE
SET CONSTRAINTS ALL IMMEDIATE
ROLLBACK TO violated
ALTER TABLE altered_child DROP CONSTRAINT altered_key
SET CONSTRAINTS ALL IMMEDIATE
ROLLBACK TO violated
COMMIT
BEGIN
DELETE FROM altered_parent
ALTER TABLE altered_child ADD CHECK (id > 0) NOT VALID
ALTER TABLE altered_child VALIDATE CONSTRAINT positive
ALTER TABLE altered_child DROP CONSTRAINT positive
ALTER TABLE altered_child ALTER note TYPE numeric
ALTER TABLE altered_child DROP note
SAVEPOINT altered
SET CONSTRAINTS ALL IMMEDIATE
ROLLBACK TO altered
DELETE FROM altered_child
SET CONSTRAINTS ALL IMMEDIATE
ROLLBACK
BEGIN
DELETE FROM altered_parent
ALTER TABLE altered_child ALTER id TYPE smallint
ROLLBACK
BEGIN
DELETE FROM altered_parent
SAVEPOINT violated
ALTER TABLE altered_child DROP id CASCADE
SET CONSTRAINTS ALL IMMEDIATE
ROLLBACK TO violated
DROP TABLE altered_child CASCADE
SET CONSTRAINTS ALL IMMEDIATE
ROLLBACK TO violated
ALTER TABLE altered_child DROP CONSTRAINT altered_child_pkey CASCADE
SET CONSTRAINTS ALL IMMEDIATE
ROLLBACK TO violated
TRUNCATE altered_child CASCADE
SET CONSTRAINTS ALL IMMEDIATE
ROLLBACK TO violated
ALTER TABLE altered_child DROP CONSTRAINT altered_key
SET CONSTRAINTS ALL IMMEDIATE
ROLLBACK TO violated
COMMIT
CREATE TABLE mode_parent (id int PRIMARY KEY); CREATE TABLE mode_child (p int CONSTRAINT mode_key REFERENCES mode_parent DEFERRABLE); CREATE TABLE mode_other (p int)
BEGIN; SET CONSTRAINTS mode_key DEFERRED; ALTER TABLE mode_other ADD CONSTRAINT mode_key FOREIGN KEY (p) REFERENCES mode_parent DEFERRABLE
INSERT INTO mode_other VALUES (9)
ROLLBACK
BEGIN; SET CONSTRAINTS mode_key DEFERRED; ALTER TABLE mode_child DROP CONSTRAINT mode_key, ADD CONSTRAINT mode_key FOREIGN KEY (p) REFERENCES mode_parent DEFERRABLE
INSERT INTO mode_child VALUES (9)
ROLLBACK
BEGIN; SET CONSTRAINTS mode_key DEFERRED; DROP TABLE mode_child; CREATE TABLE mode_child (p int CONSTRAINT mode_key REFERENCES mode_parent DEFERRABLE)
INSERT INTO mode_child VALUES (9)
ROLLBACK
BEGIN; SET CONSTRAINTS mode_key DEFERRED; ALTER TABLE mode_child RENAME TO mode_renamed
INSERT INTO mode_renamed VALUES (9)
ROLLBACK
BEGIN; SET CONSTRAINTS mode_key DEFERRED; TRUNCATE mode_child, mode_parent
INSERT INTO mode_child VALUES (9)
ROLLBACK
BEGIN; SET CONSTRAINTS mode_key DEFERRED; SAVEPOINT s; ALTER TABLE mode_child RENAME CONSTRAINT mode_key TO renamed_key; ROLLBACK TO s
INSERT INTO mode_child VALUES (9)
ROLLBACK
