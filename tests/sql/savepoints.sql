CREATE TABLE drafts (id int PRIMARY KEY, title text); CREATE INDEX ON drafts (title)
SAVEPOINT a -- error 25P01
RELEASE a -- error 25P01
SELECT 1; ROLLBACK TO a -- error 25P01

-- Rows and index entries.
BEGIN; INSERT INTO drafts VALUES (1, 'one'), (2, 'two'); SAVEPOINT a
UPDATE drafts SET title = 'uno' WHERE id = 1; DELETE FROM drafts WHERE id = 2; INSERT INTO drafts VALUES (3, 'three')
SAVEPOINT b; UPDATE drafts SET id = 4 WHERE id = 3; ROLLBACK TO b
SELECT * FROM drafts WHERE title > '' ORDER BY title
ROLLBACK TO SAVEPOINT a
SELECT * FROM drafts WHERE title > '' ORDER BY title
ROLLBACK TO b -- error 3B001
SELECT 1 -- error 25P02
SAVEPOINT c -- error 25P02
RELEASE a -- error 25P02
ROLLBACK TO a
INSERT INTO drafts VALUES (5, 'five'), (1, 'duplicate') -- error 23505
ROLLBACK TO a; INSERT INTO drafts VALUES (6, 'six'); RELEASE SAVEPOINT a
COMMIT
SELECT * FROM drafts WHERE title > '' ORDER BY title

-- Equal names, and a commit of a failed block.
BEGIN; SAVEPOINT a; INSERT INTO drafts VALUES (7); SAVEPOINT a; INSERT INTO drafts VALUES (8); ROLLBACK TO a
SELECT id FROM drafts
RELEASE a; ROLLBACK TO a; SELECT id FROM drafts
INSERT INTO drafts VALUES (9); SAVEPOINT b; SELECT 1 / 0 -- error 22012
COMMIT
SELECT id FROM drafts

-- Definitions and sequences.
BEGIN; CREATE TABLE kept_notes (id serial PRIMARY KEY, body text); SAVEPOINT a
INSERT INTO kept_notes (body) VALUES ('undone'); CREATE TABLE undone_notes (id int PRIMARY KEY); INSERT INTO undone_notes VALUES (1)
DROP TABLE drafts; ROLLBACK TO a
SELECT * FROM undone_notes -- error 42P01
ROLLBACK TO a; CREATE TABLE later_notes (body text PRIMARY KEY); SELECT * FROM later_notes
INSERT INTO later_notes VALUES ('x'); INSERT INTO kept_notes (body) VALUES ('kept') RETURNING id
SAVEPOINT b; INSERT INTO kept_notes (body) VALUES ('undone'); DROP TABLE kept_notes; ROLLBACK TO b
COMMIT
INSERT INTO kept_notes (body) VALUES ('last'); SELECT * FROM kept_notes
SELECT * FROM later_notes
SELECT id FROM drafts
BEGIN; SAVEPOINT a; CREATE INDEX undone_index ON drafts (id, title); ROLLBACK TO a; INSERT INTO drafts VALUES (10, 'ten'); COMMIT
DROP INDEX undone_index -- error 42704

-- Settings.
BEGIN; SET application_name = 'before'; SET LOCAL app.tenant = '1'; SAVEPOINT a
SET application_name = 'after'; SET LOCAL app.tenant = '2'; SET lock_timeout = 5000; ROLLBACK TO a
SELECT current_setting('application_name'), current_setting('app.tenant'), current_setting('lock_timeout')
SET LOCAL app.tenant = '3'; RELEASE a; SHOW app.tenant
COMMIT; SELECT current_setting('application_name'), current_setting('app.tenant')
BEGIN; SAVEPOINT a; SET TRANSACTION ISOLATION LEVEL SERIALIZABLE -- error 25001
ROLLBACK TO a; SET TRANSACTION READ ONLY; DELETE FROM drafts -- error 25006
ROLLBACK TO a; SHOW transaction_read_only
SET TRANSACTION READ ONLY; RELEASE a; SHOW transaction_read_only
ROLLBACK

-- AND CHAIN.
COMMIT AND CHAIN -- error 25P01
BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY DEFERRABLE; SELECT 1; COMMIT AND CHAIN
SELECT current_setting('transaction_isolation'), current_setting('transaction_read_only')
ROLLBACK AND CHAIN
SHOW transaction_isolation
COMMIT AND NO CHAIN

-- LOCK and advisory locks within one session.
LOCK drafts -- error 25P01
BEGIN; LOCK TABLE drafts, public.kept_notes IN SHARE ROW EXCLUSIVE MODE NOWAIT
LOCK missing_table -- error 42P01
ROLLBACK
SELECT pg_advisory_lock(1), pg_try_advisory_lock(1), pg_advisory_lock_shared(0, 1), pg_advisory_xact_lock(-1, -2)
SELECT pg_advisory_unlock(1), pg_advisory_unlock(1), pg_advisory_unlock(1), pg_advisory_unlock(0, 1)
SELECT pg_advisory_unlock_all(), pg_advisory_unlock_shared(0, 1), pg_try_advisory_lock(NULL)
SELECT pg_advisory_lock(2)
DISCARD ALL
SELECT pg_advisory_unlock(2)

-- A deferred check outlives a later savepoint, and a failed statement.
CREATE TABLE remarks (draft_id int REFERENCES drafts DEFERRABLE INITIALLY DEFERRED, weight int CHECK (weight > 0))
BEGIN; INSERT INTO remarks VALUES (99, 1); SAVEPOINT a; INSERT INTO drafts VALUES (99); ROLLBACK TO a
INSERT INTO remarks VALUES (98, 1), (1, 0) -- error 23514
ROLLBACK TO a; COMMIT -- error 23503
BEGIN; SAVEPOINT a; INSERT INTO remarks VALUES (99, 1); ROLLBACK TO a; INSERT INTO remarks VALUES (1, 1); COMMIT

-- A prepared statement follows the search path.
CREATE SCHEMA archived; CREATE TABLE archived.drafts (id int); PREPARE count_drafts AS SELECT count(*) FROM drafts
BEGIN; SAVEPOINT a; SET search_path = archived; EXECUTE count_drafts
ROLLBACK TO a; EXECUTE count_drafts
COMMIT
