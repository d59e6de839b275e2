CREATE TABLE parents (id int PRIMARY KEY, code varchar(5) UNIQUE, note text);
CREATE TABLE children (id int PRIMARY KEY, parent bigint REFERENCES parents, code text REFERENCES parents (code) ON UPDATE RESTRICT);
INSERT INTO parents VALUES (1, 'a'), (2, 'b'), (3, NULL);
INSERT INTO children VALUES (1, 1, 'b'), (2, NULL, NULL);
INSERT INTO children VALUES (3, 4); -- error 23503
INSERT INTO children VALUES (3, 5000000000); -- error 23503
INSERT INTO children VALUES (3, 1, 'too long'); -- error 23503
UPDATE children SET parent = 9; -- error 23503
DELETE FROM parents WHERE id = 1; -- error 23503
DELETE FROM parents WHERE id = 2; -- error 23503
UPDATE parents SET id = 7 WHERE id = 1; -- error 23503
UPDATE parents SET code = 'c' WHERE id = 2; -- error 23503
UPDATE parents SET id = id, code = code, note = 'x';
UPDATE parents SET id = 20 WHERE id = 2;
DELETE FROM parents WHERE id = 3;
TRUNCATE parents; -- error 0A000
DROP TABLE parents; -- error 2BP01
ALTER TABLE parents DROP CONSTRAINT parents_pkey; -- error 2BP01
ALTER TABLE parents DROP COLUMN code; -- error 2BP01
ALTER TABLE parents DROP CONSTRAINT parents_code_key CASCADE;
INSERT INTO children VALUES (3, 1, 'any');
ALTER TABLE parents ALTER id TYPE text; -- error 42804
ALTER TABLE parents ALTER id TYPE bigint USING id + 1; -- error 23503
ALTER TABLE parents ALTER id TYPE smallint;
DELETE FROM parents; -- error 23503
TRUNCATE parents CASCADE;
SELECT count(*) FROM children;
INSERT INTO children VALUES (1, 1); -- error 23503
DROP TABLE parents CASCADE;
INSERT INTO children VALUES (1, 1);
-- Definitions.
CREATE TABLE invalid (a int REFERENCES missing); -- error 42P01
CREATE TABLE invalid (a int REFERENCES children (parent)); -- error 42830
CREATE TABLE invalid (a int REFERENCES children (missing)); -- error 42703
CREATE TABLE invalid (a text REFERENCES children); -- error 42804
CREATE TABLE invalid (a int, b int, FOREIGN KEY (a, b) REFERENCES children); -- error 42830
CREATE TABLE invalid (a int REFERENCES invalid); -- error 42704
CREATE TABLE invalid (a int NOT NULL DEFERRABLE); -- error 42601
ALTER TABLE children ADD FOREIGN KEY (parent) REFERENCES children;
CREATE TABLE notes (child int);
INSERT INTO notes VALUES (1), (NULL), (2);
ALTER TABLE notes ADD FOREIGN KEY (child) REFERENCES children; -- error 23503
ALTER TABLE ONLY notes ADD CONSTRAINT note_child FOREIGN KEY (child) REFERENCES public.children (id) NOT VALID;
INSERT INTO notes VALUES (3); -- error 23503
ALTER TABLE notes VALIDATE CONSTRAINT note_child; -- error 23503
DELETE FROM notes WHERE child = 2;
ALTER TABLE notes VALIDATE CONSTRAINT note_child;
DROP TABLE children, notes;
-- Actions.
CREATE TABLE teams (id int PRIMARY KEY);
CREATE TABLE members (id int, team int REFERENCES teams ON DELETE CASCADE ON UPDATE CASCADE, PRIMARY KEY (team, id));
CREATE TABLE tasks (id int PRIMARY KEY, member int, team int, FOREIGN KEY (member, team) REFERENCES members (id, team) ON DELETE SET NULL ON UPDATE CASCADE, CHECK (team < 100));
CREATE INDEX ON tasks (team, id);
CREATE TABLE rooms (id int, team int DEFAULT 1 REFERENCES teams ON DELETE SET DEFAULT ON UPDATE SET NULL);
INSERT INTO teams VALUES (1), (2), (3);
INSERT INTO members VALUES (1, 1), (1, 2), (2, 2), (1, 3);
INSERT INTO tasks VALUES (1, 1, 2), (2, 2, 2), (3, 1, 3), (4, 9, NULL);
INSERT INTO tasks VALUES (5, 2, 1); -- error 23503
INSERT INTO rooms VALUES (1, 2), (2, 3);
UPDATE teams SET id = 200 WHERE id = 2; -- error 23514
UPDATE teams SET id = 20 WHERE id = 2;
DELETE FROM teams WHERE id = 3;
SELECT * FROM members;
SELECT * FROM tasks;
SELECT * FROM tasks WHERE team = 20;
SELECT * FROM rooms;
DELETE FROM teams WHERE id = 1; -- error 23503
ALTER TABLE rooms ALTER team SET DEFAULT 99;
DELETE FROM teams WHERE id = 1; -- error 23503
DELETE FROM tasks WHERE member IS NULL;
ALTER TABLE tasks ALTER member SET NOT NULL;
DELETE FROM members WHERE team = 20 AND id = 1; -- error 23502
CREATE TABLE shifts (member int, team int, FOREIGN KEY (team, member) REFERENCES members MATCH FULL);
INSERT INTO shifts VALUES (NULL, NULL), (1, 1);
INSERT INTO shifts VALUES (1, NULL); -- error 23503
-- Self-references are checked at the end of the statement.
CREATE TABLE nodes (id int PRIMARY KEY, parent int REFERENCES nodes ON DELETE CASCADE, successor int REFERENCES nodes);
INSERT INTO nodes VALUES (3, 2, 4), (2, 1, 3), (1, 1, 2), (4, NULL, NULL);
DELETE FROM nodes WHERE id = 4; -- error 23503
UPDATE nodes SET id = id + 10, parent = parent + 10, successor = successor + 10;
DELETE FROM nodes WHERE id = 11 RETURNING *;
SELECT * FROM nodes;
-- NO ACTION accepts another row with the old key, and RESTRICT does not.
CREATE TABLE slots (id numeric(4,1) PRIMARY KEY);
CREATE TABLE lenient (slot numeric REFERENCES slots);
CREATE TABLE rigid (slot numeric(6,3) REFERENCES slots ON UPDATE RESTRICT);
INSERT INTO slots VALUES (1), (2), (3);
INSERT INTO lenient VALUES (1.000);
INSERT INTO lenient VALUES (1.01); -- error 23503
INSERT INTO lenient VALUES (100000); -- error 23503
UPDATE slots SET id = id - 1;
INSERT INTO rigid VALUES (1);
UPDATE slots SET id = id - 1; -- error 23503
-- Deferred checks.
CREATE TABLE authors (id int PRIMARY KEY);
CREATE TABLE books (id int PRIMARY KEY, author int REFERENCES authors DEFERRABLE INITIALLY DEFERRED, editor int CONSTRAINT book_editor REFERENCES authors DEFERRABLE);
INSERT INTO books VALUES (1, 1); -- error 23503
BEGIN;
INSERT INTO books VALUES (1, 1), (2, 2), (3, 3);
INSERT INTO authors VALUES (1);
DELETE FROM books WHERE id = 2;
UPDATE books SET author = 1 WHERE id = 3;
COMMIT;
BEGIN;
INSERT INTO books VALUES (4, 4);
UPDATE books SET id = 5 WHERE id = 4;
COMMIT; -- error 23503
BEGIN;
DELETE FROM authors;
INSERT INTO authors VALUES (1);
COMMIT;
BEGIN;
DELETE FROM authors;
SET CONSTRAINTS ALL IMMEDIATE; -- error 23503
ROLLBACK;
BEGIN;
SET CONSTRAINTS book_editor DEFERRED;
INSERT INTO books VALUES (6, 1, 6);
TRUNCATE books; -- error 55006
ROLLBACK;
BEGIN;
SET CONSTRAINTS ALL DEFERRED;
INSERT INTO books VALUES (6, 1, 6);
INSERT INTO authors VALUES (6);
SET CONSTRAINTS ALL IMMEDIATE;
TRUNCATE books;
COMMIT;
BEGIN;
INSERT INTO books VALUES (7, 1, 7); -- error 23503
ROLLBACK;
BEGIN;
INSERT INTO books VALUES (8, 8);
SAVEPOINT first;
INSERT INTO authors VALUES (8);
SET CONSTRAINTS ALL IMMEDIATE;
ROLLBACK TO first;
COMMIT; -- error 23503
WITH book AS (INSERT INTO books VALUES (9, 1, 9) RETURNING editor) INSERT INTO authors SELECT editor FROM book;
WITH author AS (DELETE FROM authors WHERE id = 9 RETURNING id) DELETE FROM books WHERE editor IN (TABLE author);
SET CONSTRAINTS books_pkey DEFERRED; -- error 42809
SET CONSTRAINTS missing DEFERRED; -- error 42704
ALTER TABLE books ALTER CONSTRAINT books_author_fkey NOT DEFERRABLE;
BEGIN;
INSERT INTO books VALUES (7, 7); -- error 23503
ROLLBACK;
SELECT * FROM books;
