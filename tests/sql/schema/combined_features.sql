-- Cascades run before the checks of rows that only move to another key, in either order of parents and children.
CREATE TABLE cf_tree (id int PRIMARY KEY, parent_id int REFERENCES cf_tree ON UPDATE CASCADE)
INSERT INTO cf_tree VALUES (1, 1), (2, 1), (3, 4), (4, 5), (5, NULL)
UPDATE cf_tree SET id = id + 10
UPDATE cf_tree SET id = 20, parent_id = 12 WHERE id = 12
SELECT * FROM cf_tree

-- ON CONFLICT does not update a row that another part of the statement has written.
CREATE TABLE cf_counters (id int PRIMARY KEY, total int)
WITH i AS (INSERT INTO cf_counters VALUES (1, 1) RETURNING *) INSERT INTO cf_counters TABLE i ON CONFLICT (id) DO UPDATE SET total = 2 -- error 21000

-- A cached statement resolves the name of a sequence again.
CREATE SCHEMA cf_first; CREATE SCHEMA cf_second; CREATE SEQUENCE cf_second.ids START 100; SET search_path = cf_first, cf_second
SELECT nextval('ids'), nextval('cf_second.ids')
CREATE SEQUENCE cf_first.ids START 200
SELECT nextval('ids'), nextval('cf_second.ids')
ALTER SCHEMA cf_second RENAME TO cf_third; CREATE SCHEMA cf_second; CREATE SEQUENCE cf_second.ids START 300
SELECT nextval('ids'), nextval('cf_second.ids')
RESET search_path

-- Undoing a restart does not return the values that were drawn before it.
BEGIN; CREATE SEQUENCE cf_ids; SAVEPOINT s; SELECT nextval('cf_ids'); ALTER SEQUENCE cf_ids RESTART 50; ROLLBACK TO s; COMMIT
SELECT nextval('cf_ids')
