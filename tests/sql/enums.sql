CREATE TYPE mood AS ENUM ('sad', 'so so', 'happy', '');
CREATE TYPE mood AS ENUM (); -- error 42710
CREATE TABLE mood (id int); -- error 42710
CREATE TYPE twice AS ENUM ('a', 'a'); -- error 23505
CREATE TYPE color AS ENUM ('red', 'sad');
CREATE TABLE people (id int PRIMARY KEY, state mood NOT NULL DEFAULT 'so so', history mood[] DEFAULT '{sad}', label text, CHECK (state <> '' OR id > 100));
CREATE INDEX ON people (state);
CREATE UNIQUE INDEX people_sad ON people (label) WHERE state = 'sad'::mood;
INSERT INTO people VALUES (1, 'happy', '{happy,sad}', 'sad'), (2, 'sad', NULL, 'happy'), (3, DEFAULT, DEFAULT, 'so so');
INSERT INTO people (id, state, history) VALUES ($1, $2, $3) \bind 4 happy '{"so so"}'
INSERT INTO people (id, state) VALUES ($1, $2) \bind 5 angry -- error 22P02
INSERT INTO people (id, state) VALUES (5, 'angry'); -- error 22P02
INSERT INTO people (id, state) VALUES (5, ''); -- error 23514
INSERT INTO people (id, state) VALUES (5, 'sad'::text); -- error 42804
INSERT INTO people (id, state, label) VALUES (5, 'sad', 'happy'); -- error 23505
SELECT * FROM people ORDER BY state DESC, id;
SELECT id FROM people WHERE state > 'sad' AND state IN ('happy', 'so so');
SELECT id FROM people WHERE state = $1 \bind happy
SELECT id FROM people WHERE state = ANY ($1) \bind '{sad,"so so"}'
SELECT id FROM people WHERE state = 'angry'; -- error 22P02
SELECT id FROM people WHERE state = 'sad'::color; -- error 42883
SELECT id FROM people WHERE state = label; -- error 42883
SELECT id, label::mood < state, state::text || '!', 'sad' = ANY (history), history || state, to_jsonb(state), to_json(history), (id, state)::text FROM people;
SELECT state, count(*), min(state), max(history), array_agg(state ORDER BY id) FROM people GROUP BY state ORDER BY state;
SELECT DISTINCT greatest(state, 'so so'), CASE state WHEN 'sad' THEN 'happy' ELSE state END, coalesce(history[2], 'sad') FROM people;
SELECT a.id, b.id, rank() OVER (ORDER BY a.state) FROM people a JOIN people b ON a.state < b.state;
SELECT enum_range(NULL::mood), enum_first(NULL::mood), enum_last(state), enum_range(state, NULL), enum_range('sad', state) FROM people;
SELECT unnest(enum_range(NULL::mood)) ORDER BY 1;
SELECT pg_typeof(state)::text, pg_typeof(history)::text, 'public.mood[]'::regtype::text FROM people WHERE id = 1;
CREATE VIEW sad_people AS SELECT id, mood FROM (SELECT id, label::public.mood FROM people) AS converted (id, mood) WHERE mood = 'sad';
CREATE VIEW constant_mood AS SELECT mood FROM (SELECT 'sad'::mood) AS constants;
ALTER TYPE mood ADD VALUE 'meh' BEFORE 'so so';
ALTER TYPE mood ADD VALUE 'awful' BEFORE 'sad';
ALTER TYPE mood ADD VALUE 'fine' AFTER 'so so';
ALTER TYPE mood ADD VALUE 'last';
ALTER TYPE mood ADD VALUE 'last'; -- error 42710
ALTER TYPE mood ADD VALUE IF NOT EXISTS 'last';
ALTER TYPE mood ADD VALUE 'x' AFTER 'y'; -- error 22023
INSERT INTO people (id, state) VALUES (6, 'meh'), (7, 'awful'), (8, 'fine'), (9, 'last');
SELECT id FROM people WHERE state BETWEEN 'awful' AND 'fine' ORDER BY state, id;
BEGIN;
ALTER TYPE mood ADD VALUE 'undone';
ROLLBACK;
SELECT 'undone'::mood; -- error 22P02
UPDATE people SET label = NULL;
ALTER TABLE people ADD COLUMN first_state mood DEFAULT 'sad';
ALTER TYPE mood RENAME VALUE 'sad' TO 'blue';
ALTER TYPE mood RENAME VALUE 'so so' TO 'sad';
CREATE SCHEMA feelings;
ALTER TYPE mood RENAME TO temper;
ALTER TYPE temper SET SCHEMA feelings;
INSERT INTO people (id) VALUES (10);
SELECT * FROM people ORDER BY state, id;
SELECT id FROM people WHERE state = 'blue';
SELECT * FROM constant_mood;
SELECT * FROM sad_people;
SELECT enumlabel, enumsortorder FROM pg_enum WHERE enumtypid = 'feelings.temper'::regtype ORDER BY enumsortorder;
SELECT typname, typtype, typcategory, typlen, typinput::text, pg_type_is_visible(oid) FROM pg_type WHERE typname LIKE '%temper';
SELECT column_name::text, data_type::text, udt_schema::text, udt_name::text, column_default::text FROM information_schema.columns WHERE table_name = 'people';
SELECT pg_get_indexdef('people_sad'::regclass), pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'people_check';
DROP TYPE feelings.temper; -- error 2BP01
DROP SCHEMA feelings; -- error 2BP01
CREATE TABLE paints (shade text DEFAULT 'sad', other feelings.temper);
INSERT INTO paints VALUES ('red', 'sad');
ALTER TABLE paints ALTER shade DROP DEFAULT, ALTER shade TYPE color USING shade::color, ALTER other TYPE color USING other::text::color;
SELECT shade < other FROM paints;
PREPARE count_paints (color) AS SELECT count(*) FROM paints WHERE shade = $1;
EXECUTE count_paints ('red');
DROP SCHEMA feelings CASCADE;
SELECT * FROM people;
SELECT * FROM constant_mood; -- error 42P01
DROP TYPE IF EXISTS temper, color CASCADE;
CREATE EXTENSION IF NOT EXISTS plpgsql;
SELECT uuid_generate_v4(); -- error 42883
CREATE EXTENSION "uuid-ossp";
CREATE EXTENSION pgcrypto WITH SCHEMA public;
CREATE TABLE tokens (id uuid DEFAULT uuid_generate_v4(), name text, hash bytea GENERATED ALWAYS AS (digest(name, 'sha1')) STORED);
INSERT INTO tokens (name) VALUES ('a');
SELECT id IS NULL, hash, hmac(name, 'key', 'sha256'), public.uuid_generate_v5(uuid_ns_url(), name), uuid_generate_v3(uuid_ns_dns(), name) FROM tokens;
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'tokens'::regclass;
SELECT extname, extversion FROM pg_extension;
DROP FUNCTION uuid_generate_v4(); -- error 2BP01
DROP EXTENSION "uuid-ossp"; -- error 2BP01
DROP EXTENSION "uuid-ossp", pgcrypto CASCADE;
INSERT INTO tokens (name) VALUES ('b') RETURNING *;
