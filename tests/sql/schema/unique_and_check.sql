-- UNIQUE.
CREATE TABLE users (id int PRIMARY KEY UNIQUE, email text UNIQUE, region int, code int, visits int DEFAULT 0, UNIQUE (region, code));
INSERT INTO users VALUES (1, 'a', 1, 1), (2, 'b', 1, 2), (3, NULL, 1, NULL), (4, NULL, 1, NULL);
INSERT INTO users VALUES (1, 'a'); -- error 23505
INSERT INTO users VALUES (5, 'a'); -- error 23505
INSERT INTO users VALUES (5, 'c', 1, 2); -- error 23505
INSERT INTO users VALUES (5, 'c'), (6, 'c'); -- error 23505
UPDATE users SET email = 'b' WHERE id = 1; -- error 23505
UPDATE users SET email = 'a', visits = 1 WHERE id = 1;
UPDATE users SET id = 10 WHERE id = 1;
INSERT INTO users VALUES (1, 'a'); -- error 23505
BEGIN;
DELETE FROM users WHERE email = 'a';
INSERT INTO users VALUES (1, 'a');
UPDATE users SET email = 'z' WHERE id = 2;
INSERT INTO users VALUES (5, 'b');
INSERT INTO users VALUES (6, 'z'); -- error 23505
ROLLBACK;
INSERT INTO users VALUES (7, 'a', 2, 7), (2, 'x', 2, 8), (8, 'y', 1, 2), (9, 'n', 2, 9), (11, 'n', 2, 11) ON CONFLICT DO NOTHING RETURNING id;
INSERT INTO users VALUES (7, 'a') ON CONFLICT (id) DO NOTHING; -- error 23505
INSERT INTO users VALUES (2, 'x') ON CONFLICT (email) DO NOTHING; -- error 23505
INSERT INTO users VALUES (2, 'a') ON CONFLICT (email) DO NOTHING;
INSERT INTO users VALUES (7, 'a') ON CONFLICT (email) DO UPDATE SET visits = users.visits + excluded.id RETURNING *;
INSERT INTO users VALUES (7, 'q', 1, 2) ON CONFLICT (code, region) DO UPDATE SET email = excluded.email RETURNING *;
INSERT INTO users VALUES (7, 'a', 1, 2) ON CONFLICT ON CONSTRAINT users_region_code_key DO UPDATE SET email = excluded.email; -- error 23505
INSERT INTO users VALUES (7, 'a') ON CONFLICT (email) DO UPDATE SET visits = 0 WHERE false RETURNING *;
INSERT INTO users VALUES (7, 'r'), (8, 'r') ON CONFLICT (email) DO UPDATE SET visits = 0; -- error 21000
INSERT INTO users VALUES (7, NULL) ON CONFLICT (email) DO UPDATE SET visits = 5 RETURNING *;
INSERT INTO users VALUES (8) ON CONFLICT (region) DO NOTHING; -- error 42P10
INSERT INTO users VALUES (8) ON CONFLICT ON CONSTRAINT users_id_key DO NOTHING; -- error 42704
SELECT * FROM users;
SELECT id FROM users WHERE email = 'q';
CREATE UNIQUE INDEX ON users (region); -- error 23505
CREATE UNIQUE INDEX users_code ON users (code DESC);
INSERT INTO users (id, code) VALUES (20, 2); -- error 23505
INSERT INTO users (id, code) VALUES (20, 2) ON CONFLICT ON CONSTRAINT users_code DO NOTHING; -- error 42704
ALTER TABLE users ADD CONSTRAINT one_code UNIQUE NULLS NOT DISTINCT (code); -- error 23505
CREATE UNIQUE INDEX CONCURRENTLY users_visit ON users (id, visits);
ALTER TABLE users ADD CONSTRAINT users_visit_key UNIQUE USING INDEX users_visit;
DROP INDEX users_visit_key; -- error 2BP01
ALTER TABLE users DROP CONSTRAINT users_email_key;
INSERT INTO users VALUES (21, 'a');
BEGIN;
CREATE INDEX CONCURRENTLY ON users (visits); -- error 25001
ROLLBACK;
CREATE TABLE amounts (value numeric UNIQUE, ratio float8 UNIQUE, label char(4) UNIQUE NULLS NOT DISTINCT);
INSERT INTO amounts VALUES (1.0, 0, 'a'), (NULL, 'NaN', NULL);
-- offload off: a load may show either spelling of a repeated value.
INSERT INTO amounts VALUES (1.00, 1, 'b'); -- error 23505
INSERT INTO amounts VALUES (2, '-0', 'b'); -- error 23505
-- offload on
INSERT INTO amounts VALUES (2, 'NaN', 'b'); -- error 23505
INSERT INTO amounts VALUES (2, 2, 'a  '); -- error 23505
INSERT INTO amounts VALUES (2, 2, NULL); -- error 23505
-- A long INSERT reports its first violation.
CREATE TABLE pairs (a int UNIQUE, b int UNIQUE CHECK (b <> 990));
INSERT INTO pairs SELECT i, nullif(i, 50) FROM generate_series(0, 300) i;
-- offload off: a load reports any one of its violations.
INSERT INTO pairs SELECT i, NULL FROM generate_series(500, 300, -1) i; -- error 23505
INSERT INTO pairs SELECT CASE i WHEN 985 THEN 1 ELSE i END, CASE i WHEN 980 THEN 2 ELSE i END FROM generate_series(900, 999) i; -- error 23505
INSERT INTO pairs SELECT 1000 + least(i, 61 - i), NULL FROM generate_series(1, 60) i; -- error 23505
INSERT INTO pairs SELECT 1000 + i % 200, NULL FROM generate_series(20, 400) i; -- error 23505
-- offload on
BEGIN;
SAVEPOINT first;
DELETE FROM pairs WHERE a = 1;
INSERT INTO pairs VALUES (-1, 1);
ROLLBACK TO first;
INSERT INTO pairs VALUES (-1, -1);
INSERT INTO pairs VALUES (-2, 1); -- error 23505
ROLLBACK;
-- CHECK and NOT NULL.
CREATE TABLE items (id int PRIMARY KEY CHECK (id > 0) CHECK (id < 100), price numeric(6,2) CHECK (items.price >= 0), name text NOT NULL DEFAULT 'x', CHECK (price < id * 100), CONSTRAINT a_name CHECK (length(name) < 5));
INSERT INTO items VALUES (1, 1), (2, NULL);
INSERT INTO items VALUES (0, NULL); -- error 23514
INSERT INTO items VALUES (100, 1); -- error 23514
INSERT INTO items VALUES (1, -1); -- error 23514
INSERT INTO items VALUES (3, 300, repeat('é', 50)); -- error 23514
INSERT INTO items VALUES (-3, 1, NULL); -- error 23502
INSERT INTO items VALUES (1, -1) ON CONFLICT DO NOTHING; -- error 23514
INSERT INTO items VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET price = 500; -- error 23514
INSERT INTO items VALUES (1, 1) ON CONFLICT ON CONSTRAINT a_name DO NOTHING; -- error 42809
UPDATE items SET price = price - 2; -- error 23514
ALTER TABLE items ADD CHECK (price > 5); -- error 23514
ALTER TABLE items ADD CONSTRAINT expensive CHECK (price > 5) NOT VALID;
UPDATE items SET name = 'y' WHERE id = 1; -- error 23514
ALTER TABLE items VALIDATE CONSTRAINT expensive; -- error 23514
UPDATE items SET price = 6 WHERE id = 1;
ALTER TABLE items VALIDATE CONSTRAINT expensive;
ALTER TABLE items VALIDATE CONSTRAINT items_pkey; -- error 42809
ALTER TABLE items ADD CONSTRAINT expensive CHECK (true); -- error 42710
ALTER TABLE items ADD CHECK (id); -- error 42804
ALTER TABLE items ADD CHECK (missing > 0); -- error 42703
ALTER TABLE items ADD CHECK (count(*) > 0); -- error 42803
ALTER TABLE items ADD CHECK (id IN (SELECT 1)); -- error 0A000
ALTER TABLE items RENAME price TO "Unit Price";
ALTER TABLE items RENAME TO products;
ALTER TABLE products RENAME CONSTRAINT expensive TO z_expensive;
INSERT INTO products VALUES (3, -1); -- error 23514
INSERT INTO products VALUES (3, 1); -- error 23514
ALTER TABLE products DROP COLUMN "Unit Price";
INSERT INTO products VALUES (3);
ALTER TABLE products DROP CONSTRAINT items_check; -- error 42704
ALTER TABLE products DROP CONSTRAINT IF EXISTS items_check, DROP CONSTRAINT items_id_check;
INSERT INTO products VALUES (-1) RETURNING *;
CREATE TABLE flags (a bool, b bool, c text DEFAULT (-1)::text || random()::int * 0, CHECK ((a OR b) IS NULL), CHECK (((NOT a) = b) IS NOT TRUE), CHECK (2 - (length(c) - 1) = 0));
INSERT INTO flags VALUES (true, NULL); -- error 23514
INSERT INTO flags VALUES (false, NULL) RETURNING *;
-- Identity columns.
CREATE TABLE tickets (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, number smallint GENERATED BY DEFAULT AS IDENTITY (START 10 INCREMENT 5), note text);
INSERT INTO tickets (note) VALUES ('a'), ('b') RETURNING *;
INSERT INTO tickets VALUES (DEFAULT, 7) RETURNING *;
INSERT INTO tickets VALUES (50); -- error 428C9
INSERT INTO tickets OVERRIDING SYSTEM VALUE VALUES (50) RETURNING *;
INSERT INTO tickets OVERRIDING USER VALUE VALUES (60, 60) RETURNING *;
-- offload off: a load takes other values from a sequence.
INSERT INTO tickets (number) VALUES (NULL); -- error 23502
-- offload on
UPDATE tickets SET id = 9; -- error 428C9
UPDATE tickets SET id = DEFAULT, number = 1 WHERE id = 50 RETURNING *;
DROP SEQUENCE tickets_id_seq CASCADE; -- error 2BP01
ALTER TABLE tickets ALTER id SET DEFAULT 1; -- error 42601
ALTER TABLE tickets ALTER number DROP NOT NULL; -- error 42601
ALTER TABLE tickets ALTER id SET GENERATED BY DEFAULT RESTART WITH 100;
INSERT INTO tickets VALUES (70), (DEFAULT) RETURNING *;
ALTER TABLE tickets ALTER id TYPE bigint;
ALTER TABLE tickets ALTER id RESTART WITH 5000000000;
ALTER TABLE tickets ALTER number DROP IDENTITY;
ALTER TABLE tickets ALTER number DROP IDENTITY; -- error 55000
ALTER TABLE tickets ALTER number DROP IDENTITY IF EXISTS;
SELECT nextval('tickets_number_seq'); -- error 42P01
ALTER TABLE tickets ALTER note ADD GENERATED ALWAYS AS IDENTITY; -- error 22023
ALTER TABLE tickets ALTER id ADD GENERATED ALWAYS AS IDENTITY; -- error 55000
ALTER TABLE tickets ALTER number ADD GENERATED ALWAYS AS IDENTITY (SEQUENCE NAME public.numbers START WITH 3 NO MINVALUE NO MAXVALUE CACHE 1);
INSERT INTO tickets DEFAULT VALUES RETURNING *, currval('numbers');
CREATE TABLE invalid (a text GENERATED ALWAYS AS IDENTITY); -- error 22023
CREATE TABLE invalid (a int DEFAULT 1 GENERATED ALWAYS AS IDENTITY); -- error 42601
