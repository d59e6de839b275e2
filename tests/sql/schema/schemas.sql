CREATE SCHEMA sales;
CREATE SCHEMA sales; -- error 42P06
CREATE SCHEMA IF NOT EXISTS sales;
CREATE SCHEMA pg_mine; -- error 42939
ALTER SCHEMA sales OWNER TO sidedb;
COMMENT ON SCHEMA sales IS 'a schema';
CREATE TABLE missing.orders (id int); -- error 3F000
CREATE TABLE orders (id serial PRIMARY KEY, origin text DEFAULT 'public');
CREATE TABLE sales.orders (id serial PRIMARY KEY, origin text DEFAULT 'sales', other int REFERENCES orders);
INSERT INTO orders DEFAULT VALUES;
INSERT INTO sales.orders (other) VALUES (1), (1);
-- offload off: a load takes other values from a sequence.
INSERT INTO sales.orders (other) VALUES (2); -- error 23503
-- offload on
SELECT origin FROM orders;
SET search_path = missing, sales, public;
SELECT origin FROM orders;
SELECT nextval('orders_id_seq'), nextval('public.orders_id_seq');
SELECT sales.orders.id FROM sales.orders;
CREATE SEQUENCE counter;
CREATE TABLE labels (label text DEFAULT 'n' || nextval('counter'));
CREATE VIEW origins AS SELECT * FROM orders;
CREATE VIEW public.origin_names AS SELECT origin FROM origins;
CREATE TABLE public.shadowed (id int DEFAULT 1);
INSERT INTO shadowed DEFAULT VALUES RETURNING *;
CREATE TABLE shadowed (id int DEFAULT 2);
INSERT INTO shadowed DEFAULT VALUES RETURNING *;
SET search_path = '';
CREATE TABLE nowhere (id int); -- error 3F000
SELECT origin FROM orders; -- error 42P01
RESET search_path;
SELECT * FROM labels; -- error 42P01
INSERT INTO sales.labels DEFAULT VALUES RETURNING *;
ALTER SCHEMA sales RENAME TO shop;
INSERT INTO shop.labels DEFAULT VALUES RETURNING *;
ALTER TABLE shop.orders SET SCHEMA public; -- error 42P07
ALTER TABLE shop.labels SET SCHEMA public;
SELECT * FROM labels;
-- Views follow their tables.
ALTER TABLE shop.orders ADD note text;
ALTER TABLE shop.orders RENAME origin TO source;
ALTER TABLE shop.orders RENAME TO purchases;
SELECT * FROM shop.origins;
ALTER TABLE shop.purchases DROP note;
ALTER TABLE shop.purchases DROP source; -- error 2BP01
ALTER TABLE shop.purchases ALTER source TYPE varchar; -- error 0A000
ALTER VIEW origin_names RENAME COLUMN origin TO name;
ALTER VIEW origin_names RENAME TO names;
TRUNCATE shop.purchases;
INSERT INTO shop.purchases DEFAULT VALUES;
SELECT * FROM names;
DROP TABLE shop.purchases; -- error 2BP01
DROP VIEW shop.origins; -- error 2BP01
DROP TABLE names; -- error 42809
DROP VIEW IF EXISTS missing.names;
DROP VIEW missing.names; -- error 3F000
BEGIN;
DROP VIEW shop.origins, names;
ROLLBACK;
DROP SCHEMA shop; -- error 2BP01
DROP SCHEMA shop CASCADE;
DROP SCHEMA shop; -- error 3F000
DROP SCHEMA IF EXISTS shop;
SELECT * FROM names; -- error 42P01
INSERT INTO labels DEFAULT VALUES RETURNING *;
-- CREATE TABLE AS.
CREATE TABLE copied AS SELECT id * 2 AS twice, origin::varchar(3), 'x' AS constant FROM orders;
CREATE TABLE IF NOT EXISTS copied AS SELECT 1;
CREATE TABLE shape (a, b) AS SELECT * FROM copied WITH NO DATA;
CREATE TABLE invalid (a, b) AS SELECT 1; -- error 42601
CREATE TABLE invalid AS SELECT 1 AS a, 2 AS a; -- error 42701
CREATE TABLE invalid AS SELECT 1 / (id - 1) FROM orders; -- error 22012
SELECT * FROM copied;
SELECT * FROM shape;
DROP SCHEMA public CASCADE;
CREATE TABLE copied (id int); -- error 3F000
CREATE SCHEMA public;
CREATE TABLE copied (id int);
