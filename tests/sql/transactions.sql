CREATE TABLE counters (id int PRIMARY KEY, value int);
CREATE SEQUENCE counter_ids;

-- Blocks.
START TRANSACTION;
INSERT INTO counters VALUES (1, 0);
BEGIN;
END;
COMMIT;
ROLLBACK;
BEGIN;
INSERT INTO counters VALUES (2, 0);
ABORT;
SELECT * FROM counters;

-- A failed block.
BEGIN;
INSERT INTO counters VALUES (3, 0);
SELECT 1 / 0; -- error 22012
SELECT * FROM counters; -- error 25P02
SHOW statement_timeout; -- error 25P02
BEGIN; -- error 25P02
SELEC 1; -- error 42601
;
COMMIT;
SELECT * FROM counters;

-- Several statements in one query.
INSERT INTO counters VALUES (4, 0); INSERT INTO counters VALUES (1, 0); INSERT INTO counters VALUES (5, 0); -- error 23505
INSERT INTO counters VALUES (6, 0); COMMIT; INSERT INTO counters VALUES (7, 0); SELECT 1 / 0; -- error 22012
INSERT INTO counters VALUES (8, 0); COMMIT; SELEC 1; -- error 42601
INSERT INTO counters VALUES (9, 0); BEGIN; INSERT INTO counters VALUES (10, 0);
ROLLBACK;
CREATE TABLE notes (body text);; INSERT INTO notes VALUES ('a;b'); SELECT * FROM notes /* ; */
SELECT * FROM counters;

-- Access modes and isolation levels.
BEGIN READ ONLY;
SHOW transaction_read_only;
UPDATE counters SET value = 1; -- error 25006
ROLLBACK;
BEGIN READ ONLY; SELECT * FROM counters FOR UPDATE; -- error 25006
ROLLBACK;
BEGIN READ ONLY; SELECT nextval('counter_ids'); -- error 25006
ROLLBACK;
BEGIN READ ONLY; CREATE TABLE refused (a int); -- error 25006
ROLLBACK;
BEGIN READ ONLY; SELECT 1; SET TRANSACTION READ WRITE; -- error 25001
ROLLBACK;
BEGIN;
SET TRANSACTION ISOLATION LEVEL REPEATABLE READ;
SHOW TRANSACTION ISOLATION LEVEL;
SELECT current_setting('transaction_isolation');
SET TRANSACTION ISOLATION LEVEL READ COMMITTED; -- error 25001
ROLLBACK;
SHOW transaction_isolation;
SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY;
SHOW transaction_isolation;
DELETE FROM counters; -- error 25006
BEGIN READ WRITE; DELETE FROM counters WHERE id = 6; COMMIT;
RESET default_transaction_read_only;
SET default_transaction_isolation TO DEFAULT;
SHOW transaction_isolation;

-- Run-time parameters.
SET statement_timeout = 90000;
SHOW statement_timeout;
BEGIN; SET statement_timeout = '2min'; ROLLBACK;
SHOW statement_timeout;
BEGIN; SET LOCAL statement_timeout = '3min';
SHOW statement_timeout;
COMMIT;
SHOW statement_timeout;
SET statement_timeout = '4min'; SELECT 1 / 0; -- error 22012
SHOW statement_timeout;
SET statement_timeout = 'soon'; -- error 22023
SET missing = 1; -- error 42704
SHOW missing; -- error 42704
SHOW timezone;
SET application.tenant = 'a';
SELECT current_setting('application.tenant'), set_config('application.tenant', 'b', false), current_setting('application.missing', true);
SHOW application.tenant;
RESET ALL;
SHOW statement_timeout;

-- Session state.
DEALLOCATE ALL;
DEALLOCATE missing; -- error 26000
SELECT nextval('counter_ids');
DISCARD PLANS;
DISCARD ALL;
SELECT currval('counter_ids'); -- error 55000
BEGIN; DISCARD ALL; -- error 25001
ROLLBACK;
BEGIN ISOLATION LEVEL READ UNCOMMITTED;
SHOW TRANSACTION ISOLATION LEVEL;
COMMIT;
SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL READ UNCOMMITTED;
SHOW TRANSACTION ISOLATION LEVEL;

-- DEFERRABLE has no effect, but is a property of the transaction.
BEGIN DEFERRABLE;
SHOW transaction_deferrable;
COMMIT AND CHAIN;
SELECT current_setting('transaction_deferrable');
SET TRANSACTION NOT DEFERRABLE; -- error 25001
ROLLBACK;
SHOW transaction_deferrable;
SET SESSION CHARACTERISTICS AS TRANSACTION DEFERRABLE;
SHOW transaction_deferrable;
