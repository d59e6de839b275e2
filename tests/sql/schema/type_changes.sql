-- Constraints are checked after the last type change of a statement.
CREATE SCHEMA conversions; SET search_path = conversions
CREATE TABLE bounds (low int PRIMARY KEY, high int REFERENCES bounds, CHECK (low <= high)); INSERT INTO bounds VALUES (5, 9), (9, 9)
ALTER TABLE bounds ALTER low TYPE bigint USING low * 100, ALTER high TYPE bigint USING high * 100
ALTER TABLE bounds ALTER low TYPE int USING low * 2, ALTER high TYPE int -- error 23514
ALTER TABLE bounds ALTER low TYPE int, ALTER high TYPE int USING high * 2 -- error 23503
ALTER TABLE bounds ALTER low TYPE text, ALTER high TYPE text
SELECT * FROM bounds

-- USING follows search_path.
CREATE SEQUENCE conversion_ids START 1000; CREATE SEQUENCE public.conversion_ids
CREATE TABLE labels (id text); INSERT INTO labels VALUES ('a')
ALTER TABLE labels ALTER id TYPE bigint USING nextval('conversion_ids')
SELECT id, nextval('public.conversion_ids') FROM labels

-- A default keeps its instant in any time zone.
SET TimeZone = 'UTC'; CREATE TABLE periods (until timestamptz DEFAULT least(now(), '2024-01-01'))
SET TimeZone = 'Asia/Tokyo'; ALTER TABLE periods ADD since timestamptz DEFAULT '2024-01-01'
SET TimeZone = 'Europe/Oslo'; ALTER TABLE periods ALTER since TYPE timestamptz(3), ALTER until TYPE timestamptz(3)
INSERT INTO periods DEFAULT VALUES RETURNING *
ALTER TABLE periods ALTER since TYPE timestamp
INSERT INTO periods DEFAULT VALUES RETURNING *

-- A view of a whole row depends only on the columns that it names.
CREATE TABLE notes (id int, body text, size int); INSERT INTO notes VALUES (1, 'a', 2)
CREATE VIEW documents AS SELECT to_jsonb(notes) AS document FROM notes WHERE id > 0
ALTER TABLE notes DROP body, ALTER size TYPE text
SELECT * FROM documents
ALTER TABLE notes DROP id -- error 2BP01

-- A rewritten table keeps its rows when a second rewrite is rolled back through nested savepoints.
BEGIN; ALTER TABLE labels ALTER id TYPE numeric; CREATE UNIQUE INDEX labels_id ON labels (id)
SAVEPOINT outer_step; ALTER TABLE labels ALTER id TYPE text
SAVEPOINT inner_step; ALTER TABLE labels ADD CHECK (id = '') -- error 23514
ROLLBACK TO outer_step; COMMIT
SELECT * FROM labels
INSERT INTO labels VALUES (1000) -- error 23505
RESET ALL; DROP SCHEMA conversions CASCADE; DROP SEQUENCE conversion_ids

-- A default keeps its digits and its time zone when the precision changes.
BEGIN; SET LOCAL TIME ZONE 'America/New_York'; CREATE TABLE rounded_default (a timestamptz(1) DEFAULT '2024-01-02 03:04:05.678901', b timestamptz(1)[] DEFAULT '{2024-01-02 03:04:05.678901}')
SET LOCAL TIME ZONE 'Asia/Tokyo'; INSERT INTO rounded_default DEFAULT VALUES RETURNING *
ALTER TABLE rounded_default ALTER a TYPE timestamptz, ALTER b TYPE timestamptz(3)[]; INSERT INTO rounded_default DEFAULT VALUES RETURNING *
ROLLBACK
