-- A constant subexpression fails without any row, unless a constant condition makes it unreachable.
CREATE TABLE no_rows (id int PRIMARY KEY, code varchar(2), pieces smallint);
SELECT 1 / 0 FROM no_rows; -- error 22012
SELECT id + (1 / 0) FROM no_rows; -- error 22012
SELECT 1 / 0 WHERE false; -- error 22012
SELECT 1 / 0 LIMIT 0; -- error 22012
SELECT id FROM no_rows WHERE pieces = 2147483647 + 1; -- error 22003
SELECT id FROM no_rows WHERE pieces = 2147483646 + 1;
SELECT id FROM no_rows WHERE pieces IN (1, 1 / 0); -- error 22012
SELECT id FROM no_rows ORDER BY 1 / 0 + id; -- error 22012
SELECT count(*) FROM no_rows GROUP BY id + 1 / 0; -- error 22012
SELECT id FROM no_rows GROUP BY id HAVING id > 1 / 0; -- error 22012
SELECT sum(1 / 0) FROM no_rows; -- error 22012
SELECT id / 0 FROM no_rows;
SELECT random() / 0 FROM no_rows;
SELECT 'x'::text::int FROM no_rows; -- error 22P02
SELECT 'x'::text::date FROM no_rows;
SELECT 2147483647 + 1 FROM no_rows WHERE pieces = 1 / 0; -- error 22003
SELECT CASE WHEN id > 0 THEN 1 / 0 END FROM no_rows; -- error 22012
SELECT CASE WHEN id > 0 THEN 1 ELSE 1 / 0 END FROM no_rows; -- error 22012
SELECT CASE WHEN false THEN 1 / 0 WHEN NULL THEN 1 / 0 ELSE id END FROM no_rows;
SELECT CASE WHEN id > 0 THEN 1 WHEN 1 = 1 THEN 2 WHEN 1 / 0 = 1 THEN 3 ELSE 1 / 0 END FROM no_rows;
SELECT CASE 1 WHEN 0 THEN 1 / 0 ELSE 2 END, CASE WHEN id + NULL > 0 THEN 1 / 0 END FROM no_rows;
SELECT 1 / CASE WHEN 1 = 1 THEN 0 ELSE 1 / 0 END FROM no_rows; -- error 22012
SELECT coalesce(id, 1, 1 / 0), id > 0 AND false AND 1 / 0 = 1, id > 0 OR true OR 1 / 0 = 1 FROM no_rows;
SELECT coalesce(id, NULL, 1 / 0) FROM no_rows; -- error 22012
SELECT 1 / 0 = 1 AND false FROM no_rows; -- error 22012
SELECT NULL + 1 / 0 FROM no_rows; -- error 22012
SELECT $1::int / $2 FROM no_rows \bind 1 0 -- error 22012
SELECT CASE WHEN $2 <> 0 THEN $1::int / $2 END FROM no_rows \bind 1 0
UPDATE no_rows SET code = 'too long'; -- error 22001
UPDATE no_rows SET pieces = 40000 WHERE id = 1 / 0; -- error 22003
UPDATE no_rows SET code = $1 WHERE id = $2 \bind 'too long' 1 -- error 22001
UPDATE no_rows SET code = 'ok' RETURNING 1 / 0; -- error 22012
DELETE FROM no_rows WHERE pieces = 1 / 0; -- error 22012
INSERT INTO no_rows SELECT 1, 'too long' WHERE false; -- error 22001
INSERT INTO no_rows VALUES (1, 'a'), (1, 'b'), (2, 'too long'); -- error 22001
INSERT INTO no_rows VALUES (1) ON CONFLICT (id) DO UPDATE SET pieces = 1 / 0; -- error 22012
INSERT INTO no_rows VALUES (1) ON CONFLICT (id) DO UPDATE SET pieces = 1 WHERE 1 / 0 = 1; -- error 22012
SELECT count(*) FROM no_rows;
