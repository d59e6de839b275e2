-- The table `ordinals` has the ids 1 to 10.

PREPARE by_id (bigint) AS SELECT id, name FROM ordinals WHERE id = $1
EXECUTE by_id (3)
EXECUTE by_id ('4')
EXECUTE by_id (2.6 + length('ab'))
EXECUTE by_id (NULL)
EXECUTE by_id (5) \bind
EXECUTE by_id (true) -- error 42804
EXECUTE by_id ('x') -- error 22P02
EXECUTE by_id (id) -- error 42703
EXECUTE by_id -- error 42601
PREPARE by_id AS SELECT 1 -- error 42P05
PREPARE broken AS SELECT * FROM missing_table -- error 42P01
PREPARE "as" AS /* AS */ SELECT $1 || 'x' AS label, $2 + 1, 7 AS seven
EXECUTE "as" ('it''s', -2)
DEALLOCATE by_id
EXECUTE by_id (3) -- error 26000
PREPARE by_id AS SELECT name FROM ordinals WHERE id = 1; EXECUTE by_id (3)
DEALLOCATE ALL

SELECT statement_timestamp() = now() FROM ordinals WHERE id = 1
BEGIN; SELECT statement_timestamp() = now() FROM ordinals WHERE id = 1
SELECT statement_timestamp() > now() FROM ordinals WHERE id = 1
COMMIT

DECLARE c CURSOR FOR SELECT 1 -- error 25P01
FETCH c -- error 34000
CLOSE c -- error 34000
DECLARE c CURSOR FOR SELECT 1; FETCH c
DECLARE c CURSOR FOR SELECT 1; COMMIT; DECLARE c CURSOR FOR SELECT 2; FETCH c
DECLARE c SCROLL CURSOR WITH HOLD FOR SELECT 1; MOVE ALL c; ROLLBACK; FETCH FIRST c -- error 34000
BEGIN
DECLARE c NO SCROLL CURSOR FOR SELECT * FROM ordinals WHERE id > $1 ORDER BY id \bind 1
FETCH c
FETCH 2 FROM c \bind
MOVE 1 IN c
FETCH RELATIVE 2 FROM c
FETCH ABSOLUTE 8 FROM c
FETCH ALL FROM c
FETCH NEXT FROM c
MOVE ALL c
SAVEPOINT a; FETCH PRIOR FROM c -- error 55000
ROLLBACK TO a; DECLARE c CURSOR FOR SELECT 1 -- error 42P03
ROLLBACK TO a; DECLARE inner_cursor CURSOR FOR SELECT 1; ROLLBACK TO a; FETCH inner_cursor -- error 34000
ROLLBACK TO a; CLOSE c
DECLARE s SCROLL CURSOR FOR SELECT id, name, id * 0.5 FROM ordinals ORDER BY id
FETCH PRIOR s
FETCH LAST s
FETCH BACKWARD 3 s
FETCH 0 s
FETCH -2 s
FETCH RELATIVE -2 s
FETCH ABSOLUTE -3 s
FETCH ABSOLUTE 99 s
MOVE 0 s
FETCH PRIOR s
MOVE BACKWARD ALL s
FETCH FORWARD 2 s
FETCH RELATIVE -5 s
FETCH s
MOVE ABSOLUTE 0 s
FETCH ALL s
FETCH FIRST s
DECLARE held CURSOR WITH HOLD FOR SELECT id FROM ordinals ORDER BY id; FETCH 2 held
COMMIT
FETCH s -- error 34000
FETCH 2 held
BEGIN; DECLARE undone CURSOR WITH HOLD FOR SELECT 1; FETCH held; ROLLBACK
FETCH undone -- error 34000
FETCH held
CLOSE ALL
FETCH held -- error 34000

BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY; LOCK ordinals IN ACCESS SHARE MODE; SELECT count(*) FROM ordinals
COMMIT

-- What pg_dump, drivers and connection pools send.
SET transaction_timeout = 0; SET check_function_bodies = false; SET xmloption = content; SET row_security = off
SET default_tablespace = ''; SET default_table_access_method = heap; SET default_with_oids = false; SET jit = off
SET SESSION AUTHORIZATION DEFAULT; RESET ROLE; SET NAMES 'UTF8'; UNLISTEN *
SET TIME ZONE INTERVAL '-03:30' HOUR TO MINUTE; SHOW TimeZone
SET search_path = "$user", 'My Schema', public; SHOW search_path
SET search_path = ''; SHOW search_path
SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL SERIALIZABLE
SHOW transaction_isolation
SHOW max_index_keys
RESET ALL; SHOW row_security
SET TIME ZONE INTERVAL '5' HOUR; SELECT '2024-01-01 00:00Z'::timestamptz
SET TIME ZONE INTERVAL '-08:30' HOUR TO MINUTE; SELECT '2024-01-01 00:00Z'::timestamptz
SET TIME ZONE INTERVAL '90' HOUR TO MINUTE; SELECT '2024-01-01 00:00Z'::timestamptz
DECLARE type_names SCROLL CURSOR FOR SELECT pg_typeof(1), 'ordinals'::regclass; FETCH type_names
PREPARE relation_name (text) AS SELECT $1; EXECUTE relation_name ('ordinals'::regclass)
SELECT 1; DISCARD ALL -- error 25001
SELECT 1; DECLARE deletion CURSOR FOR WITH d AS (DELETE FROM ordinals RETURNING id) SELECT * FROM d -- error 0A000

-- A cursor on the catalogs computes its rows as they are fetched.
BEGIN; SET LOCAL app.step = 'first'
DECLARE c SCROLL CURSOR FOR SELECT current_setting('app.step'), attrelid::regclass FROM pg_attribute WHERE attrelid = 'public.ordinals'::regclass AND attnum > 0
FETCH c
SET LOCAL app.step = 'second'; SET LOCAL search_path = ''
FETCH ALL c
COMMIT

BEGIN; DECLARE s SCROLL CURSOR FOR SELECT pg_typeof(id), ARRAY[pg_typeof(name)] FROM ordinals ORDER BY name; FETCH s
COMMIT
