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
BEGIN; ALTER SEQUENCE tickets MINVALUE 2 START 2; SELECT nextval('tickets')
SELECT nextval('tickets') -- error 2200H
ROLLBACK
DROP SEQUENCE tickets

-- A rollback undoes a restart even if the values drawn after it have passed the old position.
CREATE TABLE refilled (id smallserial, amount int)
BEGIN; TRUNCATE refilled RESTART IDENTITY; INSERT INTO refilled (amount) SELECT generate_series(1, 9); ROLLBACK
INSERT INTO refilled (amount) VALUES (1), (2) RETURNING id
BEGIN; TRUNCATE refilled RESTART IDENTITY
INSERT INTO refilled (amount) SELECT generate_series(1, 40000) -- error 2200H
ROLLBACK; SELECT nextval('refilled_id_seq')
BEGIN; ALTER SEQUENCE refilled_id_seq INCREMENT 2; SAVEPOINT first; ALTER SEQUENCE refilled_id_seq RESTART
INSERT INTO refilled (amount) SELECT generate_series(1, 9)
ROLLBACK TO first; SELECT nextval('refilled_id_seq')
ALTER SEQUENCE refilled_id_seq INCREMENT 1; SELECT setval('refilled_id_seq', 1)
INSERT INTO refilled (amount) SELECT generate_series(1, 9)
ROLLBACK TO first; SELECT nextval('refilled_id_seq')
COMMIT; SELECT nextval('refilled_id_seq')
DROP TABLE refilled
