-- Columns.
CREATE TABLE parts (id int NOT NULL, name varchar(5) NOT NULL, weight numeric(5,1)) WITH (fillfactor = 90);
CREATE INDEX parts_name ON parts USING btree (name varchar_pattern_ops) WITH (fillfactor = 90);
INSERT INTO parts VALUES (1, 'bolt', 1.5), (2, 'nut', NULL), (2, 'cam', 0.4);
ALTER TABLE parts ADD color text DEFAULT 'red' NOT NULL, ADD COLUMN size int, ADD stock int DEFAULT 2 + 3 CHECK (stock > 0);
INSERT INTO parts VALUES (3, 'gear', 2, 'blue', 1, NULL);
ALTER TABLE parts ALTER color SET DEFAULT 'green', ALTER stock DROP DEFAULT;
INSERT INTO parts VALUES (4, 'pin');
UPDATE parts SET size = 9 WHERE id = 1;
SELECT * FROM parts;
CREATE INDEX ON parts (color, stock);
SELECT name FROM parts WHERE color = 'red' AND stock = 5;
ALTER TABLE parts ADD size int; -- error 42701
ALTER TABLE parts ADD IF NOT EXISTS size int;
ALTER TABLE parts ADD required int NOT NULL; -- error 23502
ALTER TABLE parts ADD code int DEFAULT 1 UNIQUE; -- error 23505
ALTER TABLE parts ADD code int DEFAULT 0 CHECK (code > 0); -- error 23514
ALTER TABLE parts ADD xmin int; -- error 42701
ALTER TABLE parts ADD added timestamptz DEFAULT now(), ADD number serial, ADD token float8 DEFAULT random();
SELECT count(DISTINCT added), count(DISTINCT token), sum(number) FROM parts;
ALTER TABLE parts DROP added, DROP COLUMN number, DROP token, DROP IF EXISTS missing, DROP stock;
SELECT nextval('parts_number_seq'); -- error 42P01
DROP INDEX parts_color_stock_idx; -- error 42704
ALTER TABLE parts DROP missing; -- error 42703
ALTER TABLE parts ADD stock int;
SELECT * FROM parts;
ALTER TABLE parts RENAME COLUMN size TO length;
ALTER TABLE parts RENAME COLUMN length TO name; -- error 42701
ALTER TABLE parts RENAME COLUMN missing TO other; -- error 42703
ALTER TABLE parts ALTER weight SET NOT NULL; -- error 23502
ALTER TABLE parts ALTER name DROP NOT NULL;
INSERT INTO parts VALUES (5, NULL);
SELECT id FROM parts WHERE name IS NULL;
SELECT name FROM parts WHERE name > 'c' ORDER BY name;
-- Primary keys.
ALTER TABLE parts ADD PRIMARY KEY (id); -- error 23505
ALTER TABLE parts ADD PRIMARY KEY (name); -- error 23502
DELETE FROM parts WHERE name = 'cam';
ALTER TABLE parts ADD PRIMARY KEY (id);
ALTER TABLE parts ADD PRIMARY KEY (id); -- error 42P16
ALTER TABLE parts ALTER id DROP NOT NULL; -- error 42P16
INSERT INTO parts VALUES (1); -- error 23505
SELECT * FROM parts WHERE name = 'nut';
ALTER TABLE parts DROP CONSTRAINT parts_pkey, ADD CONSTRAINT parts_key PRIMARY KEY (color, id);
INSERT INTO parts VALUES (1);
ALTER INDEX parts_key RENAME TO parts_identity;
INSERT INTO parts VALUES (1); -- error 23505
ALTER TABLE parts DROP color;
INSERT INTO parts VALUES (1);
SELECT * FROM parts;
-- Types.
ALTER TABLE parts ALTER id TYPE bigint, ALTER name TYPE varchar(20), ALTER weight TYPE numeric(9,1);
INSERT INTO parts VALUES (5000000000, 'a longer name', 1234567.8);
ALTER TABLE parts ALTER name TYPE varchar(5); -- error 22001
ALTER TABLE parts ALTER id TYPE int; -- error 22003
ALTER TABLE parts ALTER name TYPE int; -- error 42804
ALTER TABLE parts ALTER length SET DEFAULT '7', ADD CHECK (weight < 2000000);
ALTER TABLE parts ALTER name TYPE text, ALTER weight TYPE numeric(30,3), ALTER length TYPE text;
ALTER TABLE parts ALTER length TYPE int USING length::int;
ALTER TABLE parts ALTER weight TYPE numeric USING weight * 2; -- error 23514
ALTER TABLE parts ALTER stock TYPE bigint USING id;
INSERT INTO parts VALUES (6);
SELECT * FROM parts;
SELECT id FROM parts WHERE name = 'bolt';
-- Transactions.
BEGIN;
INSERT INTO parts VALUES (7);
ALTER TABLE parts ADD flag boolean DEFAULT true, DROP name;
ALTER TABLE parts RENAME TO pieces;
SELECT * FROM pieces;
TRUNCATE pieces;
INSERT INTO pieces VALUES (8);
ALTER TABLE pieces ADD PRIMARY KEY (id);
SELECT * FROM pieces;
ROLLBACK;
SELECT * FROM parts;
BEGIN ISOLATION LEVEL REPEATABLE READ;
SELECT count(*) FROM parts;
CREATE INDEX ON parts (id);
ALTER TABLE parts ALTER weight TYPE real;
SELECT weight FROM parts WHERE id = 1;
COMMIT;
ALTER TABLE missing ADD a int; -- error 42P01
ALTER TABLE IF EXISTS missing ADD a int;
ALTER TABLE parts_name ADD a int; -- error 42809
ALTER TABLE parts RENAME TO parts_name; -- error 42P07
ALTER TABLE parts OWNER TO sidedb;
CREATE TABLE empty ();
INSERT INTO empty DEFAULT VALUES;
ALTER TABLE empty ADD a int DEFAULT 1, ADD b int;
UPDATE empty SET b = 2 RETURNING *;
-- TRUNCATE and sequences.
CREATE TABLE events (id serial PRIMARY KEY, kind text UNIQUE);
INSERT INTO events (kind) VALUES ('a'), ('b');
TRUNCATE TABLE events, empty;
INSERT INTO events (kind) VALUES ('a') RETURNING *;
ALTER SEQUENCE events_id_seq INCREMENT BY 10;
ALTER SEQUENCE events_id_seq RENAME TO event_ids;
INSERT INTO events (kind) VALUES ('b') RETURNING *;
TRUNCATE events RESTART IDENTITY;
INSERT INTO events (kind) VALUES ('a'), ('b') RETURNING *;
TRUNCATE event_ids; -- error 42809
BEGIN;
ALTER SEQUENCE event_ids RESTART WITH 500;
SELECT nextval('event_ids');
ROLLBACK;
SELECT nextval('event_ids');
ALTER SEQUENCE event_ids MAXVALUE 35;
SELECT nextval('event_ids');
SELECT nextval('event_ids'); -- error 2200H
ALTER SEQUENCE event_ids RESTART WITH 36; -- error 22023
ALTER SEQUENCE events RESTART; -- error 42809
CREATE SEQUENCE labels OWNED BY events.kind;
ALTER TABLE parts ALTER name SET DEFAULT 'p' || nextval('labels');
ALTER SEQUENCE labels RENAME TO "Label's";
INSERT INTO parts VALUES (9) RETURNING name;
DROP TABLE events; -- error 2BP01
DROP TABLE events CASCADE;
INSERT INTO parts VALUES (10) RETURNING name;
-- LIKE, comments and maintenance.
CREATE TABLE original (dropped int, id int GENERATED ALWAYS AS IDENTITY (START 5) PRIMARY KEY, code text UNIQUE DEFAULT 'x', size int NOT NULL DEFAULT 1 CHECK (size > 0));
ALTER TABLE original DROP dropped;
CREATE TABLE plain_copy (extra int, LIKE original);
CREATE TABLE full_copy (LIKE original INCLUDING ALL);
INSERT INTO plain_copy VALUES (1, 1, 'a', -1), (1, 1, 'a', -1);
INSERT INTO plain_copy DEFAULT VALUES; -- error 23502
INSERT INTO full_copy DEFAULT VALUES RETURNING *;
INSERT INTO full_copy DEFAULT VALUES; -- error 23505
INSERT INTO full_copy (code, size) VALUES ('y', 0); -- error 23514
COMMENT ON TABLE original IS 'a table';
COMMENT ON COLUMN public.original.code IS 'a column';
COMMENT ON INDEX original_pkey IS NULL;
COMMENT ON CONSTRAINT original_size_check ON original IS 'a constraint';
COMMENT ON SEQUENCE original_id_seq IS 'a sequence';
COMMENT ON COLUMN original.missing IS 'x'; -- error 42703
COMMENT ON CONSTRAINT missing ON original IS 'x'; -- error 42704
COMMENT ON VIEW original IS 'x'; -- error 42809
VACUUM ANALYZE original;
ANALYZE missing; -- error 42P01
BEGIN;
ANALYZE;
VACUUM; -- error 25001
ROLLBACK;
