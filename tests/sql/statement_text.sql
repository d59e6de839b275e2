-- Text that is edited before it is parsed, split, or printed and parsed again.
CREATE TABLE texts (id int PRIMARY KEY, a boolean, b boolean, n int, m int)
INSERT INTO texts VALUES (1, true, false, 1, 2), (2, true, true, 3, 4), (3, false, false, 5, 6)

-- Subqueries without an alias
SELECT * FROM (SELECT 1); SELECT 2
SELECT * FROM (SELECT 1); /* disabled for no*/ SELECT 7 /* INSERT INTO texts */
SELECT 'ü' FROM (VALUES (1)), (SELECT * FROM (SELECT 2));SELECT * FROM (SELECT 3);SELECT * FROM (SELECT 4)
PREPARE unnamed AS SELECT * FROM (SELECT 1); EXECUTE unnamed
CREATE VIEW texts_view AS SELECT id FROM (SELECT 1), texts; SELECT * FROM texts_view

-- Comments and Unicode escapes
SELECT 1 NOT /* comment */ IN (2), now()::timestamp WITH /* /* nested */ */ TIME ZONE IS NULL
SELECT id FROM texts ORDER BY id NULLS /**/ FIRST
SELECT U&'\0061b'/**/U&"\0061b", U&'!0061' /**/ UESCAPE '!', '--', '/*', $$/*$$, N'a', 1/**/+/**/2

-- Multiple-column assignments
UPDATE texts SET (n, m) = (m, n), a = (n, m) = (1, 2), (b, id) = (SELECT * FROM (SELECT NOT b, id)) RETURNING *, (n, m) = (2, 1)
UPDATE texts SET (n) = ROW(7), (m, a)=(DEFAULT, (1, (SELECT 2)) = (1, 2)); SELECT * FROM texts
INSERT INTO texts VALUES (1, true, true, 8, 9) ON CONFLICT (id) DO UPDATE SET (m, n) = (excluded.n, excluded.m) RETURNING *
WITH changed AS (UPDATE texts SET (n, m) = (id, -id) RETURNING n, m) SELECT 1, (n, m) = (1, -1), (SELECT 1 FROM texts, changed LIMIT 1) = 1 FROM changed
UPDATE texts SET (n, m) = (1, 2, 3) -- error 42601
UPDATE texts SET (n, 1) = (1, 2) -- error 42601
UPDATE texts SET (n, m) = -- error 42601
UPDATE texts SET (n, m) = DEFAULT -- error 0A000
UPDATE texts SET (a, b) = (id < 3, id = 2)

-- Equal subqueries of a grouped query
SELECT (SELECT count(*) FROM texts WHERE (a OR b) IS NOT TRUE), (SELECT count(*) FROM texts WHERE a OR b IS NOT TRUE) FROM texts GROUP BY id
SELECT (SELECT id FROM texts ORDER BY id LIMIT least(1, 2)) FROM texts GROUP BY id
SELECT (SELECT t.id % 2) FROM texts t GROUP BY (SELECT   t.id%2)
SELECT DISTINCT (SELECT pg_catalog.btrim()) -- error 42883

-- Arguments of EXECUTE
PREPARE echo (text, text, text) AS SELECT $1, $2, $3
EXECUTE echo ((true OR false) IS NULL, (timestamptz '2024-01-01 23:00+00' AT TIME ZONE 'UTC')::date, (ARRAY['a', ')'])[2])
EXECUTE echo (lower('ABC')::pg_catalog.bpchar, /* , */ U&'\0061' || U&'b', ARRAY[1, 2])
EXECUTE echo (1, 2, pg_catalog.btrim()) -- error 42883

-- Stored expressions
CREATE TABLE stored_texts (id int, a text DEFAULT (ARRAY['a', 'b'])[1 + floor(random())::int], b text DEFAULT left('abc' || random(), 3)::pg_catalog.bpchar, c int DEFAULT (COALESCE(NULL, ARRAY[floor(random())::int]))[1], d text DEFAULT pg_catalog.btrim('xax' || left(random()::text, 0), 'x'), e boolean DEFAULT ('t'::boolean AND random() < 2))
ALTER TABLE stored_texts ADD CHECK ((CASE WHEN id > 0 THEN ARRAY[id] ELSE ARRAY[0] END)[1] < 5), ADD CHECK (id::text::pg_catalog.bpchar <> '-'), ADD CHECK (((id > 1 OR id < 0) IS NULL)::int = 0)
INSERT INTO stored_texts VALUES (1), (-10) RETURNING *
INSERT INTO stored_texts VALUES (5) -- error 23514
