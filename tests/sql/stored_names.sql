-- Which objects the names in defaults and views denote after a rename.
CREATE SCHEMA stored_names
SET search_path = stored_names, pg_catalog
CREATE SEQUENCE s; CREATE TABLE a (k int)
CREATE TABLE t (early bigint DEFAULT nextval('s'::regclass) + 0, late bigint DEFAULT nextval('s'::text), source text DEFAULT 'a'::regclass::text)
CREATE VIEW v AS SELECT '{a,NULL,pg_type}'::regclass[]::text
ALTER SEQUENCE s RENAME TO old_s; CREATE SEQUENCE s START 1000; ALTER TABLE a RENAME TO b; CREATE TABLE a (k int)
INSERT INTO t DEFAULT VALUES RETURNING *
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 't'::regclass AND adnum > 1
SELECT * FROM v
DROP SEQUENCE s

-- A table that hides a system catalog
SELECT count(*) > 0 FROM pg_class
CREATE TABLE pg_class (k int); CREATE VIEW class_count AS SELECT count(*) FROM pg_class
SELECT count(*) > 0 FROM pg_class
SELECT * FROM class_count

-- Type changes
CREATE TABLE codes (v varchar(5), c char(5), n numeric, CHECK (v = c)); INSERT INTO codes VALUES ('a ', 'a', 1.5)
ALTER TABLE codes ALTER v TYPE text
ALTER TABLE codes ALTER n TYPE int, ALTER n TYPE numeric(5, 2) -- error 0A000
DROP SCHEMA stored_names CASCADE
