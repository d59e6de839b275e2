-- Without SELECT, the detail of a violation has only the values that the statement has supplied.
CREATE TABLE prices (id int PRIMARY KEY, contract text UNIQUE, price int NOT NULL, ceiling int DEFAULT 7, CHECK (price < ceiling))
CREATE TABLE offers (id int PRIMARY KEY, contract text REFERENCES prices (contract))
INSERT INTO prices VALUES (1, 'secret', 5, 987), (2, 'other', 5, 987); INSERT INTO offers VALUES (1, 'secret')
CREATE ROLE supplier; GRANT INSERT, UPDATE, DELETE ON prices, offers TO supplier
CREATE SCHEMA finance; CREATE SEQUENCE finance.receipts; GRANT USAGE ON SEQUENCE finance.receipts TO supplier
CREATE SEQUENCE invoices; SELECT nextval('invoices')
CREATE TABLE payments (id int DEFAULT nextval('finance.receipts'), code text DEFAULT 'r' || nextval('finance.receipts'))
ALTER TABLE payments OWNER TO supplier
SET ROLE supplier
-- offload off: an offloaded UPDATE or DELETE needs SELECT.
UPDATE prices SET price = NULL -- error 23502
UPDATE prices SET price = 1000 -- error 23514
UPDATE prices SET id = 3 -- error 23505
UPDATE prices SET contract = 'same' -- error 23505
DELETE FROM prices -- error 23503
UPDATE offers SET contract = 'missing' -- error 23503
-- offload on
INSERT INTO prices (price, id) VALUES (8, 3) -- error 23514
INSERT INTO prices VALUES (3) -- error 23502
INSERT INTO prices DEFAULT VALUES -- error 23502

-- Naming a sequence needs USAGE on its schema, but an OID or a stored default does not.
SELECT nextval(oid), currval(oid::regclass) FROM pg_class WHERE relname = 'receipts'
SELECT nextval(oid) FROM pg_class WHERE relname = 'invoices' -- error 42501
SELECT nextval('finance.receipts'::regclass::oid) -- error 42501
SELECT nextval('finance.receipts') -- error 42501
SELECT nextval(name) FROM (VALUES ('finance.receipts'), ('finance.receipts')) names (name) -- error 42501
ALTER TABLE payments ADD other int DEFAULT nextval('finance.receipts') -- error 42501
ALTER TABLE payments ALTER id TYPE bigint USING nextval('finance.receipts') -- error 42501
ALTER TABLE payments ALTER code TYPE varchar(9)
INSERT INTO payments DEFAULT VALUES RETURNING *
SELECT pg_sequence_last_value('invoices') -- error 42501
SELECT sequencename, last_value FROM pg_sequences WHERE sequencename IN ('invoices', 'receipts')
SELECT 'finance.receipts'::regclass -- error 42501

-- information_schema shows only what the role may use.
RESET ROLE; CREATE VIEW granted AS SELECT 1; CREATE VIEW hidden AS SELECT 1; GRANT SELECT ON granted TO supplier
CREATE TABLE finance.accounts (id int PRIMARY KEY REFERENCES finance.accounts CHECK (id > 0)); SET ROLE supplier
SELECT table_name, view_definition FROM information_schema.views WHERE table_name IN ('granted', 'hidden')
SELECT sequence_name FROM information_schema.sequences
SELECT table_name, count(*) FROM information_schema.table_constraints WHERE table_name IN ('accounts', 'prices') GROUP BY 1
SELECT constraint_name FROM information_schema.key_column_usage WHERE table_name IN ('accounts', 'prices')
SELECT constraint_name FROM information_schema.referential_constraints
SELECT constraint_name FROM information_schema.check_constraints
SELECT constraint_name FROM information_schema.constraint_column_usage

-- Ownership alone does not allow these.
ALTER TABLE payments RENAME TO receipts -- error 42501
RESET ROLE; CREATE ROLE auditor ROLE supplier; ALTER SCHEMA finance OWNER TO supplier; SET ROLE supplier
REASSIGN OWNED BY supplier TO auditor -- error 42501
RESET ROLE; DROP VIEW granted, hidden; DROP TABLE prices, offers, payments; DROP SCHEMA finance CASCADE; DROP SEQUENCE invoices; DROP ROLE supplier, auditor
