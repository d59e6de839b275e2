-- When SCROLL and WITH HOLD cursors compute their rows.
-- offload off: an offloaded cursor computes all rows at its first FETCH.
CREATE TABLE fetched_rows (id int PRIMARY KEY); INSERT INTO fetched_rows SELECT generate_series(1, 6); CREATE ROLE row_fetcher

BEGIN; SET LOCAL app.step = 'declare'
DECLARE s SCROLL CURSOR FOR SELECT id, current_user = 'row_fetcher', current_setting('app.step') FROM fetched_rows
DECLARE h NO SCROLL CURSOR WITH HOLD FOR SELECT id, current_user = 'row_fetcher', current_setting('app.step') FROM fetched_rows
DECLARE sh SCROLL CURSOR WITH HOLD FOR SELECT id, current_setting('app.step') FROM fetched_rows
FETCH s
FETCH h
DELETE FROM fetched_rows WHERE id > 4; SET LOCAL app.step = 'fetch'; SET ROLE row_fetcher
FETCH s
FETCH h
RESET ROLE; SET LOCAL app.step = 'commit'
FETCH LAST s
COMMIT; SET app.step = 'later'
FETCH ALL h
FETCH ABSOLUTE -2 sh
FETCH BACKWARD ALL sh
CLOSE ALL

-- The error of a row is raised by its FETCH, or by the COMMIT.
BEGIN; DECLARE s SCROLL CURSOR WITH HOLD FOR SELECT 6 / (3 - id) FROM fetched_rows; FETCH 2 s
SAVEPOINT a; FETCH s -- error 22012
ROLLBACK TO a; FETCH FIRST s -- error 55000
ROLLBACK TO a; COMMIT
FETCH s -- error 34000
BEGIN; INSERT INTO fetched_rows VALUES (9); DECLARE h CURSOR WITH HOLD FOR SELECT 6 / (3 - id) FROM fetched_rows; FETCH h
COMMIT -- error 22012
FETCH h -- error 34000
SELECT count(*) FROM fetched_rows
DECLARE h CURSOR WITH HOLD FOR SELECT 6 / (3 - id) FROM fetched_rows -- error 22012
DECLARE h CURSOR WITH HOLD FOR SELECT 6 / (3 - id) FROM fetched_rows; FETCH h -- error 22012
DECLARE h CURSOR WITH HOLD FOR SELECT 6 / (3 - id) FROM fetched_rows; CLOSE h
DROP ROLE row_fetcher

-- A cursor on the catalogs does not see later DDL.
BEGIN; DECLARE c CURSOR WITH HOLD FOR SELECT relname FROM pg_class WHERE relname LIKE 'fetched_rows%' ORDER BY 1
ALTER TABLE fetched_rows RENAME TO fetched_rows_2; CREATE TABLE fetched_rows_3 (); FETCH c
COMMIT; FETCH c
CLOSE c

-- statement_timeout does not cover the commit that computes a held cursor.
SET statement_timeout = '500ms'
BEGIN; DECLARE h CURSOR WITH HOLD FOR SELECT pg_sleep(0.6); COMMIT
FETCH h; CLOSE h
DECLARE h CURSOR WITH HOLD FOR SELECT pg_sleep(0.6)
CLOSE h; RESET statement_timeout

-- A SCROLL cursor returns to a row after changes of the parameters that it does not read, and after a reverted change.
CREATE TABLE refetched_rows (id int PRIMARY KEY, name text); INSERT INTO refetched_rows SELECT n, 'name ' || n FROM generate_series(1, 9) n
BEGIN; SET LOCAL app.step = 'first'
DECLARE s SCROLL CURSOR WITH HOLD FOR SELECT id, name || current_setting('app.step'), to_timestamp(id) FROM refetched_rows WHERE id < 4
FETCH ALL s
SET LOCAL app.other = 'second'; SET LOCAL TIME ZONE 'Asia/Tokyo'
FETCH BACKWARD 2 s
SET LOCAL app.step = 'second'; SET LOCAL app.step = 'first'
FETCH FIRST s
COMMIT; SET app.step = 'later'
FETCH FIRST s
FETCH ALL s
CLOSE s
