CREATE DOMAIN quantity AS int CHECK (VALUE > 0);
CREATE DOMAIN quantity AS text; -- error 42710
CREATE DOMAIN small_quantity AS quantity DEFAULT 1 NOT NULL CONSTRAINT is_small CHECK (VALUE < 100);
CREATE DOMAIN port_code varchar(5) DEFAULT 'NLRTM' CHECK (VALUE ~ '^[A-Z]+$') CHECK (length(VALUE) > 2);
CREATE DOMAIN price numeric(8, 2) CHECK (VALUE >= 0);
CREATE DOMAIN tag_list text[] CHECK (cardinality(VALUE) < 3);
CREATE DOMAIN invalid int CHECK (other > 0); -- error 42703
CREATE DOMAIN invalid int CHECK (VALUE); -- error 42804
CREATE DOMAIN invalid int DEFAULT 1 DEFAULT 2; -- error 42601
CREATE DOMAIN invalid int NULL NOT NULL; -- error 42601
CREATE DOMAIN invalid int UNIQUE; -- error 42601
CREATE DOMAIN invalid int DEFAULT 'a'; -- error 22P02
SELECT 5::quantity, NULL::quantity, 'ABCDEFG'::port_code, 1.005::price, '{a}'::tag_list, ARRAY['a', 'b']::tag_list, 5::small_quantity + 1;
SELECT 0::quantity; -- error 23514
SELECT 0::small_quantity; -- error 23514
SELECT 100::small_quantity; -- error 23514
SELECT NULL::small_quantity; -- error 23502
SELECT 'AB'::port_code; -- error 23514
SELECT (-0.004)::price;
SELECT pg_typeof(5::quantity), pg_typeof(5::quantity + 1), pg_typeof(5::quantity::int), pg_typeof(coalesce(5::quantity, 6::quantity)), pg_typeof(coalesce(5::quantity, 6)), pg_typeof(nullif(5::quantity, 1)), 'quantity'::regtype, format_type('port_code'::regtype, NULL);
CREATE TABLE consignments (id quantity PRIMARY KEY, pieces small_quantity, origin port_code, destination port_code DEFAULT NULL, fee price DEFAULT 2.5 CHECK (fee < 1000), tags tag_list, doubled quantity GENERATED ALWAYS AS (pieces * 2 - 1) STORED);
CREATE INDEX ON consignments (origin);
INSERT INTO consignments (id) VALUES (1) RETURNING *;
INSERT INTO consignments (id, pieces, origin, fee, tags) VALUES (2, 99, 'SEGOT', 10.555, '{a,b}'), (3, DEFAULT, NULL, NULL, NULL);
INSERT INTO consignments (id) VALUES (0); -- error 23514
INSERT INTO consignments (id, pieces) VALUES (4, NULL); -- error 23502
INSERT INTO consignments (id, origin) VALUES (4, 'TOOLONG'); -- error 22001
INSERT INTO consignments (id, origin) VALUES (1, 'a') ON CONFLICT DO NOTHING; -- error 23514
INSERT INTO consignments (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET pieces = 0; -- error 23514
UPDATE consignments SET fee = fee - 3; -- error 23514
UPDATE consignments SET tags[3] = 'c' WHERE id = 2; -- error 23514
UPDATE consignments SET origin = DEFAULT, pieces = pieces - 1 WHERE id = 2;
MERGE INTO consignments USING (VALUES (1)) AS changes (id) ON changes.id = consignments.id WHEN MATCHED THEN UPDATE SET pieces = 200; -- error 23514
SELECT * FROM consignments WHERE id > -1 AND origin IS DISTINCT FROM 'lower';
SELECT origin, sum(pieces), max(fee), pg_typeof(max(fee)), pg_typeof(origin) FROM consignments GROUP BY 1;
SELECT id, (fee + 1)::price, (pieces + 1)::small_quantity, (id + floor(random())::int)::quantity, lower(origin)::text FROM consignments;
SELECT (id - 1)::quantity FROM consignments; -- error 23514
SELECT other.pieces::small_quantity FROM consignments LEFT JOIN consignments other ON other.id = consignments.id + 1;
SELECT attname, format_type(atttypid, atttypmod), attnotnull, atthasdef, attndims FROM pg_attribute WHERE attrelid = 'consignments'::regclass AND attnum > 0;
SELECT column_name, column_default, data_type, udt_name, domain_name, domain_schema, is_nullable, character_maximum_length, numeric_precision, numeric_scale FROM information_schema.columns WHERE table_name = 'consignments';
SELECT typname, typtype, typcategory, typlen, typnotnull, format_type(typbasetype, typtypmod), typndims, typelem, typdefault, pg_get_expr(typdefaultbin, 0) FROM pg_type WHERE typtype = 'd' AND typnamespace = 'public'::regnamespace;
SELECT contypid::regtype::text, conname, contype, pg_get_constraintdef(oid) FROM pg_constraint WHERE contypid <> 0 AND connamespace = 'public'::regnamespace;
SELECT conname, pg_get_constraintdef(oid), (SELECT relchecks FROM pg_class WHERE oid = conrelid) FROM pg_constraint WHERE conrelid = 'consignments'::regclass;
CREATE TABLE copied_consignments AS SELECT id, id + 0 AS number, origin FROM consignments;
CREATE TABLE similar_consignments (LIKE consignments);
CREATE VIEW consignment_origins AS SELECT origin, pieces::quantity, (SELECT fee) FROM consignments;
CREATE TABLE united_consignments AS SELECT id, id AS number, pieces AS mixed FROM consignments UNION ALL SELECT id, -1, id FROM consignments;
SELECT attrelid::regclass::text, attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid IN ('copied_consignments'::regclass, 'consignment_origins'::regclass, 'united_consignments'::regclass) AND attnum > 0;
INSERT INTO copied_consignments (number) VALUES (-1) RETURNING *;
INSERT INTO copied_consignments (id) VALUES (-1); -- error 23514
INSERT INTO similar_consignments (id) VALUES (1) RETURNING *;
INSERT INTO similar_consignments (id, pieces) VALUES (1, 0); -- error 23514
ALTER DOMAIN quantity ADD CONSTRAINT is_tiny CHECK (VALUE < 50); -- error 23514
ALTER DOMAIN quantity ADD CONSTRAINT is_bounded CHECK (VALUE < 500);
ALTER DOMAIN quantity ADD CONSTRAINT is_bounded CHECK (VALUE < 600); -- error 42710
INSERT INTO consignments (id) VALUES (500); -- error 23514
ALTER DOMAIN quantity RENAME CONSTRAINT is_bounded TO has_bound;
ALTER DOMAIN quantity VALIDATE CONSTRAINT has_bound;
ALTER DOMAIN quantity DROP CONSTRAINT is_bounded; -- error 42704
ALTER DOMAIN quantity DROP CONSTRAINT IF EXISTS is_bounded;
BEGIN; ALTER DOMAIN quantity DROP CONSTRAINT has_bound; INSERT INTO consignments (id) VALUES (500); ROLLBACK;
SELECT 500::quantity; -- error 23514
ALTER DOMAIN port_code SET NOT NULL; -- error 23502
ALTER DOMAIN port_code SET DEFAULT 'DEHAM';
ALTER DOMAIN small_quantity DROP NOT NULL;
ALTER DOMAIN small_quantity DROP DEFAULT;
INSERT INTO consignments (id) VALUES (4) RETURNING *;
ALTER DOMAIN small_quantity SET NOT NULL; -- error 23502
ALTER TABLE consignments ADD transit port_code, ADD weight quantity;
ALTER TABLE consignments ADD volume quantity DEFAULT 0; -- error 23514
CREATE DOMAIN required_text text NOT NULL;
ALTER TABLE consignments ADD note required_text; -- error 23502
ALTER TABLE consignments ALTER transit SET DEFAULT 'BEANR';
ALTER TABLE consignments ALTER destination DROP DEFAULT;
ALTER TABLE consignments RENAME weight TO "Gross weight";
INSERT INTO consignments (id, "Gross weight") VALUES (5, 0); -- error 23514
INSERT INTO consignments (id) VALUES (5);
SELECT * FROM consignments;
ALTER TABLE copied_consignments ALTER number TYPE quantity; -- error 23514
ALTER TABLE copied_consignments ALTER number TYPE quantity USING abs(number), ALTER id TYPE int, ALTER origin TYPE text;
INSERT INTO copied_consignments (id) VALUES (-1) RETURNING *;
INSERT INTO copied_consignments (number) VALUES (-1); -- error 23514
CREATE FUNCTION subtract_one(amount quantity) RETURNS quantity LANGUAGE sql AS 'SELECT (amount - 1)::quantity';
CREATE FUNCTION subtract_two(amount quantity) RETURNS quantity LANGUAGE plpgsql AS 'BEGIN RETURN amount - 2; END';
SELECT subtract_one(2), subtract_two(3), pg_typeof(subtract_two(3)), 'subtract_one(quantity)'::regprocedure::text;
SELECT subtract_one(0); -- error 23514
SELECT subtract_one(1); -- error 23514
SELECT subtract_two(2); -- error 23514
DO 'DECLARE amount quantity := 1; BEGIN amount := amount - 1; END'; -- error 23514
DO 'DECLARE note required_text; BEGIN NULL; END'; -- error 23502
CREATE FUNCTION is_even(int) RETURNS boolean LANGUAGE sql IMMUTABLE AS 'SELECT $1 % 2 = 0';
CREATE DOMAIN even_number int CHECK (is_even(VALUE));
CREATE TABLE even_numbers (number even_number);
INSERT INTO even_numbers VALUES (2);
INSERT INTO even_numbers VALUES (3); -- error 23514
DROP FUNCTION is_even; -- error 2BP01
DROP FUNCTION is_even CASCADE;
INSERT INTO even_numbers VALUES (3);
SELECT * FROM even_numbers;
CREATE TYPE cargo_kind AS ENUM ('dry', 'cold');
CREATE DOMAIN known_kind cargo_kind DEFAULT 'dry' CHECK (VALUE::text <> 'other');
ALTER TABLE even_numbers ADD kind known_kind;
ALTER TYPE cargo_kind ADD VALUE 'other';
INSERT INTO even_numbers VALUES (4, 'other'); -- error 23514
SELECT * FROM even_numbers ORDER BY kind, number;
DROP TYPE cargo_kind; -- error 2BP01
DROP DOMAIN cargo_kind; -- error 42809
DROP TYPE cargo_kind CASCADE;
SELECT * FROM even_numbers;
ALTER DOMAIN quantity RENAME TO piece_count;
COMMENT ON DOMAIN piece_count IS 'at least one';
SELECT obj_description('piece_count'::regtype, 'pg_type'), pg_typeof(id) FROM consignments WHERE id = 1;
INSERT INTO consignments (id) VALUES (0); -- error 23514
DROP DOMAIN piece_count; -- error 2BP01
DROP DOMAIN piece_count, port_code CASCADE;
SELECT * FROM consignments;
DROP DOMAIN IF EXISTS small_quantity, price, tag_list, required_text, even_number CASCADE;
