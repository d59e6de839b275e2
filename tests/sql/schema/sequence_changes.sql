-- The position of a sequence follows ALTER SEQUENCE through savepoints and rollbacks.
BEGIN; CREATE SEQUENCE tickets AS int; SAVEPOINT first; COMMENT ON SEQUENCE tickets IS 'x'
SELECT nextval('tickets')
ROLLBACK TO first
SELECT nextval('tickets')
COMMIT
BEGIN; ALTER SEQUENCE tickets AS bigint; SELECT setval('tickets', 3000000000)
ROLLBACK; SELECT nextval('tickets')
BEGIN; ALTER SEQUENCE tickets MAXVALUE 10 INCREMENT 2; SELECT nextval('tickets')
SAVEPOINT first; ALTER SEQUENCE tickets INCREMENT 3; SELECT setval('tickets', 1), nextval('tickets')
SELECT setval('tickets', 100) -- error 22003
ROLLBACK TO first; SELECT nextval('tickets')
COMMIT; SELECT nextval('tickets')
ALTER SEQUENCE tickets MAXVALUE 2000 MINVALUE 1000 START 1000 -- error 22023
ALTER SEQUENCE tickets MAXVALUE 8 -- error 22023
SELECT setval('tickets', 4, false)
ALTER SEQUENCE tickets INCREMENT -1; SELECT nextval('tickets'), nextval('tickets')
DROP SEQUENCE tickets
