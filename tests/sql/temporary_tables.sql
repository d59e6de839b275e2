CREATE TABLE shadowed (id int PRIMARY KEY);
INSERT INTO shadowed VALUES (1);
SELECT * FROM shadowed;
BEGIN;
CREATE TEMP TABLE undone (id int);
ROLLBACK;
CREATE TEMP TABLE shadowed (id serial PRIMARY KEY, name text UNIQUE);
INSERT INTO shadowed (name) VALUES ('a'), ('b');
SELECT * FROM shadowed;
SELECT * FROM pg_temp.shadowed, public.shadowed AS permanent;
SELECT current_schema(), current_schemas(false), relpersistence, relnamespace = pg_my_temp_schema() FROM pg_class WHERE oid = 'shadowed'::regclass;
CREATE TABLE still_permanent (id int REFERENCES shadowed); -- error 42P16
CREATE TEMP TABLE children (id int REFERENCES public.shadowed); -- error 42P16
CREATE TEMP TABLE public.misplaced (id int); -- error 42P16
CREATE TABLE kept (id int) ON COMMIT DROP; -- error 42P16
ALTER TABLE shadowed SET SCHEMA pg_catalog; -- error 0A000
CREATE TEMP VIEW shadowed_names AS SELECT name FROM shadowed;
CREATE TEMP TABLE copied AS SELECT * FROM shadowed_names;
SELECT name INTO TEMP selected FROM copied WHERE name > 'a';
SELECT * FROM selected;
CREATE TEMP TABLE emptied (id int) ON COMMIT DELETE ROWS;
BEGIN;
CREATE TEMP TABLE dropped ON COMMIT DROP AS SELECT 1 AS id;
INSERT INTO emptied SELECT * FROM dropped;
SELECT * FROM emptied;
COMMIT;
SELECT * FROM emptied;
SELECT * FROM dropped; -- error 42P01
DISCARD TEMP;
SELECT * FROM shadowed;
SELECT * FROM copied; -- error 42P01
CREATE TEMP TABLE copied (id int);
DROP TABLE copied;
CREATE UNLOGGED TABLE unlogged (id int PRIMARY KEY, weights int[], grid text[]);
SELECT relname, relpersistence FROM pg_class WHERE relname LIKE 'unlogged%';
ALTER TABLE unlogged SET LOGGED;
INSERT INTO unlogged VALUES (1, '{1,2}', '{{a,b},{c,d}}'), (2, NULL, NULL);
UPDATE unlogged SET weights[1] = 5, weights[id + 3] = weights[1], grid[2][1] = 'x' RETURNING *;
UPDATE unlogged SET weights[-1] = 7.6 RETURNING weights;
UPDATE unlogged SET grid[3][1] = 'x'; -- error 2202E
UPDATE unlogged SET grid[1] = 'x'; -- error 2202E
UPDATE unlogged SET weights[NULL] = 1; -- error 22004
CREATE TEMP TABLE emptied_parents (id int PRIMARY KEY) ON COMMIT DELETE ROWS;
CREATE TEMP TABLE kept_children (id int REFERENCES emptied_parents); -- error 0A000
CREATE TEMP TABLE emptied_children (id int REFERENCES emptied_parents) ON COMMIT DELETE ROWS; INSERT INTO emptied_parents VALUES (1); INSERT INTO emptied_children VALUES (1);
