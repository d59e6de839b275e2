-- Tables.
CREATE TABLE accounts (id bigint, owner text NULL, CONSTRAINT accounts_key PRIMARY KEY (id));
CREATE TABLE accounts (id int); -- error 42P07
CREATE TABLE IF NOT EXISTS accounts (id int);
CREATE TABLE accounts_key (id int); -- error 42P07
CREATE TABLE invalid (a int, a int); -- error 42701
CREATE TABLE invalid (a int PRIMARY KEY, b int PRIMARY KEY); -- error 42P16
CREATE TABLE invalid (a int, PRIMARY KEY (b)); -- error 42703
CREATE TABLE invalid (a int, PRIMARY KEY (a, a)); -- error 42701
CREATE TABLE invalid (a int NULL NOT NULL); -- error 42601
CREATE TABLE invalid (a serial DEFAULT 1); -- error 42601
CREATE TABLE invalid (a int DEFAULT 'x'); -- error 22P02
CREATE TABLE invalid (a int DEFAULT now()); -- error 42804
CREATE TABLE invalid (a int, b int DEFAULT a); -- error 0A000
CREATE TABLE invalid (a int DEFAULT nextval('missing')); -- error 42P01
CREATE TABLE invalid (a no_such_type); -- error 42704
CREATE TABLE invalid (a varchar(0)); -- error 22023
INSERT INTO accounts VALUES (NULL, 'a'); -- error 23502
CREATE TABLE "Mixed Case" (a smallint, b integer, c bigint, d numeric(10,3), e real, f double precision, g boolean, h text, i varchar(7), j char(2), k bytea, l uuid, m date, n timestamp(3), o timestamptz, p jsonb, q char, r float(10), s decimal);
INSERT INTO "Mixed Case" VALUES (-1, 2, 3, 4.5, 0.1, 0.1, 'yes', 'h', 'i', 'j', 'k', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', '2020-01-02', '2020-01-02 03:04:05.6789', '2020-01-02 03:04:05+02', '[1]', 'q', 1, 1.230);
SELECT * FROM "Mixed Case";
CREATE TABLE defaults (a int DEFAULT -5, b text DEFAULT 'it''s', c date DEFAULT current_date - 1, d uuid DEFAULT gen_random_uuid(), e boolean DEFAULT NULL, f timestamp DEFAULT now(), g float8 DEFAULT 1 / 3::float8, h int DEFAULT (CASE WHEN random() < 2 THEN -1 ELSE 2 END) * (1 + 2), i timestamptz DEFAULT '2020-01-01 00:00+03');
INSERT INTO defaults DEFAULT VALUES RETURNING a, b, current_date - c, d IS NULL, e, f = localtimestamp, g, h, i;
CREATE TABLE no_columns ();
INSERT INTO no_columns DEFAULT VALUES;
SELECT count(*) FROM no_columns;
DROP TABLE no_columns, defaults, defaults;
DROP TABLE defaults; -- error 42P01
DROP TABLE IF EXISTS defaults, "Mixed Case" CASCADE;
SELECT * FROM "Mixed Case"; -- error 42P01

-- Indexes, on a filled table.
INSERT INTO accounts VALUES (1, 'b'), (2, 'a'), (3, NULL);
SELECT id FROM accounts WHERE owner = 'a';
CREATE INDEX ON accounts (owner);
CREATE INDEX ON accounts USING btree (owner DESC);
SELECT id FROM accounts WHERE owner = 'a';
CREATE INDEX accounts_owner_idx1 ON accounts (id); -- error 42P07
CREATE INDEX IF NOT EXISTS accounts_owner_idx ON accounts (id);
CREATE INDEX ON accounts (missing); -- error 42703
CREATE INDEX ON missing (id); -- error 42P01
DROP INDEX accounts_owner_idx;
SELECT id FROM accounts WHERE owner = 'a';
SELECT id FROM accounts ORDER BY owner LIMIT 3;
DROP INDEX accounts_owner_idx; -- error 42704
DROP INDEX IF EXISTS accounts_owner_idx;
DROP INDEX accounts_key; -- error 2BP01
DROP INDEX accounts; -- error 42809
DROP TABLE accounts_owner_idx1; -- error 42809
DROP INDEX accounts_owner_idx1;
CREATE TABLE a_table_name_that_is_long_enough_to_be_truncated_in_other_names (a_column_name_that_is_also_rather_long serial PRIMARY KEY);
SELECT nextval('a_table_name_that_is_long_eno_a_column_name_that_is_also_ra_seq');

-- Transactional DDL. The same texts run before, within and after a transaction that is rolled back.
SELECT * FROM accounts WHERE owner = 'a';
BEGIN;
INSERT INTO accounts VALUES (4, 'a');
CREATE INDEX temporary_index ON accounts (owner);
INSERT INTO accounts VALUES (5, 'a');
SELECT * FROM accounts WHERE owner = 'a';
DROP TABLE accounts;
CREATE TABLE accounts (owner text, number serial);
INSERT INTO accounts VALUES ('a');
SELECT * FROM accounts WHERE owner = 'a';
ROLLBACK;
SELECT * FROM accounts WHERE owner = 'a';
BEGIN ISOLATION LEVEL REPEATABLE READ;
CREATE TABLE ledger (id serial PRIMARY KEY, owner text);
INSERT INTO ledger (owner) VALUES ('a'), ('b');
CREATE INDEX ON ledger (owner);
SELECT * FROM ledger WHERE owner = 'b';
COMMIT;
INSERT INTO ledger (owner) VALUES ('b');
SELECT * FROM ledger WHERE owner = 'b';

-- Sequences.
CREATE SEQUENCE tickets START 5 INCREMENT BY 5 MAXVALUE 20 NO CYCLE;
SELECT currval('tickets'); -- error 55000
SELECT nextval('tickets'), currval('tickets'), nextval('public.TICKETS'::regclass), lastval();
SELECT nextval('tick' || lower('ETS')), CASE WHEN false THEN nextval('tickets') END, nextval(NULL);
SELECT CASE nextval('tickets') WHEN 0 THEN 'zero' WHEN 20 THEN 'once' END;
SELECT nextval('tickets'); -- error 2200H
SELECT setval('tickets', 7), currval('tickets'), nextval('tickets');
SELECT setval('tickets', 3, false), nextval('tickets');
SELECT setval('tickets', 21); -- error 22003
BEGIN; SELECT nextval('tickets'); ROLLBACK;
SELECT nextval('tickets');
SELECT nextval('missing'); -- error 42P01
SELECT nextval('accounts'); -- error 42809
CREATE SEQUENCE tickets; -- error 42P07
CREATE SEQUENCE IF NOT EXISTS tickets;
CREATE SEQUENCE invalid INCREMENT 0; -- error 22023
CREATE SEQUENCE invalid START 0; -- error 22023
CREATE SEQUENCE invalid AS smallint MAXVALUE 100000; -- error 22023
CREATE SEQUENCE invalid START 1 START 2; -- error 42601
CREATE SEQUENCE countdown AS integer INCREMENT -2 NO MINVALUE;
SELECT nextval('countdown') AS value FROM accounts ORDER BY value;
CREATE TABLE labels (a int DEFAULT nextval('countdown'), b text DEFAULT 'T-' || nextval('tickets'));
INSERT INTO labels DEFAULT VALUES RETURNING *;
DROP SEQUENCE countdown; -- error 2BP01
DROP SEQUENCE tickets; -- error 2BP01
DROP SEQUENCE ledger_id_seq; -- error 2BP01
DROP SEQUENCE labels; -- error 42809
DROP TABLE labels, ledger;
SELECT nextval('ledger_id_seq'); -- error 42P01
DROP SEQUENCE tickets, countdown;
SELECT nextval('tickets'); -- error 42P01
CREATE SEQUENCE tickets;
SELECT nextval('tickets');
DROP SEQUENCE IF EXISTS missing;

CREATE TABLE narrowed_rows (a int, b int); ALTER TABLE narrowed_rows DROP b
SELECT has_column_privilege('narrowed_rows', '........pg.dropped.2........', 'SELECT')
SELECT has_column_privilege('narrowed_rows', '........pg.dropped.1........', 'SELECT') -- error 42703
