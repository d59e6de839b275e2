-- The types in which IN and BETWEEN compare, and expressions that differ only in a type.
CREATE TABLE operands (r real, n numeric, i int, s smallint, first_day date, last_time timestamp)
INSERT INTO operands VALUES (0.1, 0.1, 16777217, 1, '2024-01-01', '2024-01-01 10:00')
SELECT r IN (0.1, 0.2, n + 5), r NOT IN (0.1, n + 5, 0.2), r IN (0.1, n + 5) FROM operands
SELECT i IN (16777216::real, 3::real), n IN (0.1::real, 3::real), i IN (16777216::real, 3, n), '0.1' IN (0.1::real, 3) FROM operands
SELECT count(*) FROM operands WHERE $1 BETWEEN first_day AND last_time \bind '2024-01-01 12:00'
SELECT count(*) FROM operands WHERE i > 0 AND '2024-01-01 12:00' BETWEEN first_day AND last_time
SELECT DISTINCT pg_typeof(s)::text, pg_typeof(s::bigint)::text FROM operands
