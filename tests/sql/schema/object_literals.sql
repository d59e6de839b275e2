-- A regclass, regtype or regnamespace literal follows renames, and keeps its object from being dropped.
CREATE SCHEMA object_literals; CREATE SCHEMA named_schema
SET search_path = object_literals
CREATE TABLE a (k int PRIMARY KEY, v int); CREATE INDEX a_index ON a (v); CREATE VIEW a_view AS SELECT 1; CREATE SEQUENCE a_sequence
CREATE TABLE in_array (); CREATE TABLE untyped (); CREATE TABLE checked (); CREATE TABLE typed (); CREATE TABLE viewed ()
SELECT 'public.pg_missing'::regclass -- error 42P01
TABLE public.pg_missing -- error 42P01
GRANT SELECT ON public.pg_missing TO PUBLIC -- error 42P01
CREATE TABLE missing_name (x text DEFAULT 'missing'::regclass::text) -- error 42P01
CREATE TABLE missing_name (x text CHECK (x <> 'missing'::regclass::text)) -- error 42P01
CREATE TABLE t (own text DEFAULT 't'::regclass::text, key text DEFAULT 'a_pkey'::regclass::text, i text DEFAULT 'a_index'::regclass::text, v text DEFAULT 'a_view'::regclass::text, x varchar(20) CHECK (x <> 'checked'::regclass::text))
ALTER TABLE t ADD s text DEFAULT 'a_sequence'::regclass::text, ADD list text DEFAULT '{in_array,NULL,pg_class}'::regclass[]::text, ADD u text
ALTER TABLE t ALTER u SET DEFAULT coalesce(NULL::regclass, 'untyped')::text
ALTER TABLE t ADD r text DEFAULT 'typed'::regtype::text, ADD n text DEFAULT 'named_schema'::regnamespace::text, ADD b text DEFAULT 'int4'::regtype::text
CREATE VIEW names AS SELECT 'viewed'::regclass::text
ALTER TABLE t RENAME TO t2; ALTER TABLE in_array RENAME TO "in array"; ALTER TABLE untyped RENAME TO untyped2; ALTER TABLE checked RENAME TO checked2
ALTER TABLE typed RENAME TO typed2; ALTER SCHEMA named_schema RENAME TO named_schema2; ALTER INDEX a_index RENAME TO a_index2; TRUNCATE a
INSERT INTO t2 DEFAULT VALUES RETURNING *
INSERT INTO t2 (x) VALUES ('checked')
INSERT INTO t2 (x) VALUES ('checked2') -- error 23514
ALTER TABLE t2 ALTER x TYPE text, ALTER v TYPE varchar(30)
SELECT pg_get_constraintdef(oid) LIKE '%''checked2''::regclass%' FROM pg_constraint WHERE conrelid = 't2'::regclass
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 't2'::regclass AND adnum <> 8 ORDER BY adnum
DROP TABLE a -- error 2BP01
DROP INDEX a_index2 -- error 2BP01
DROP INDEX CONCURRENTLY a_index2 -- error 2BP01
ALTER TABLE a DROP v -- error 2BP01
ALTER TABLE a DROP CONSTRAINT a_pkey -- error 2BP01
DROP VIEW a_view -- error 2BP01
DROP SEQUENCE a_sequence -- error 2BP01
DROP TABLE "in array"; ALTER TABLE t2 DROP list
DROP TABLE untyped2 -- error 2BP01
DROP TABLE checked2 -- error 2BP01
DROP TABLE typed2 -- error 2BP01
DROP TABLE viewed -- error 2BP01
DROP SCHEMA named_schema2 -- error 2BP01
CREATE TABLE copied (LIKE t2 INCLUDING ALL)
DROP TABLE t2 -- error 2BP01
BEGIN; DROP TABLE a, t2, copied, checked2; ROLLBACK
DROP TABLE a, untyped2, checked2, typed2, viewed CASCADE
DROP VIEW a_view CASCADE; DROP SEQUENCE a_sequence CASCADE; DROP SCHEMA named_schema2 CASCADE
INSERT INTO copied (x) VALUES ('checked2') RETURNING *

-- A column's own default and checks are dropped with it.
CREATE TABLE own_index (x text UNIQUE, y int)
ALTER TABLE own_index ALTER x SET DEFAULT 'own_index_x_key'::regclass::text, ADD CHECK (x <> 'own_index_x_key'::regclass::text)
ALTER TABLE own_index DROP x

-- The same in views, whose definitions show the current names.
CREATE TABLE row_type (); CREATE TABLE relation (); CREATE SCHEMA viewed_schema; CREATE VIEW row_view AS SELECT 1
CREATE VIEW type_names AS SELECT 'row_type' AS plain, 'row_type'::regtype::text AS a, (regtype U&'row!005ftype' UESCAPE '!')::text AS b, $${row_type,int4}$$::regtype[]::text AS c, 'relation'::regclass::text AS d, 'row_view'::regtype::text AS e
CREATE VIEW schema_names AS SELECT (SELECT 'viewed_schema'::regnamespace::text) AS a, count(*) FROM type_names, pg_namespace WHERE oid = ANY ('{viewed_schema}'::regnamespace[]::oid[]) GROUP BY (SELECT 'viewed_schema'::regnamespace::text)
CREATE VIEW missing_name AS SELECT 'missing'::regtype -- error 42704
ALTER TABLE row_type RENAME TO "it's"; CREATE TABLE row_type (); ALTER TABLE relation RENAME TO relation2; ALTER SCHEMA viewed_schema RENAME TO viewed_schema2
SELECT * FROM type_names, schema_names
SELECT pg_get_viewdef('type_names') LIKE $$%'"it''s"'::regtype%'relation2'::regclass%$$, pg_get_viewdef('schema_names') LIKE '%''viewed_schema2''::regnamespace%'
DROP TABLE "it's" -- error 2BP01
DROP VIEW row_view -- error 2BP01
DROP SCHEMA viewed_schema2 -- error 2BP01
DROP TABLE row_type; BEGIN; DROP VIEW row_view, type_names, schema_names; ROLLBACK
DROP SCHEMA viewed_schema2 CASCADE; SELECT to_regclass('schema_names'), to_regclass('type_names')
DROP TABLE "it's" CASCADE; SELECT to_regclass('type_names')

-- A type that SideDB lacks is refused only where the default is evaluated.
CREATE TABLE array_type (x text DEFAULT 'relation2[]'::regtype::text); INSERT INTO array_type VALUES ('given') RETURNING x
CREATE VIEW catalog_type AS SELECT 'pg_class'::regtype
DROP SCHEMA object_literals CASCADE
