-- The types in which IN and BETWEEN compare, and expressions that differ only in a type.
CREATE TABLE operands (r real, n numeric, i int, s smallint, first_day date, last_time timestamp)
INSERT INTO operands VALUES (0.1, 0.1, 16777217, 1, '2024-01-01', '2024-01-01 10:00')
SELECT r IN (0.1, 0.2, n + 5), r NOT IN (0.1, n + 5, 0.2), r IN (0.1, n + 5) FROM operands
SELECT i IN (16777216::real, 3::real), n IN (0.1::real, 3::real), i IN (16777216::real, 3, n), '0.1' IN (0.1::real, 3) FROM operands
SELECT '1' IN (1, 2, n::text), '0.1' IN (1.0, 2, n::text), (SELECT 1 FROM operands u WHERE u.r IN (t.s, 0.1)) FROM operands t
SELECT count(*) FROM operands WHERE $1 BETWEEN first_day AND last_time \bind '2024-01-01 12:00'
SELECT count(*) FROM operands WHERE i > 0 AND '2024-01-01 12:00' BETWEEN first_day AND last_time
SELECT DISTINCT pg_typeof(s)::text, pg_typeof(s::bigint)::text FROM operands

-- Casts of floats to text follow extra_float_digits.
SET extra_float_digits = 0
SELECT (s / 7::float8)::text, (1 / 7::float8)::varchar, ARRAY[r / 3]::text[], 'x' || r / 7, ROW(r / 3)::text FROM operands
SET extra_float_digits = 1
SELECT (s / 7::float8)::text, (1 / 7::float8)::varchar, ARRAY[r / 3]::text[], 'x' || r / 7, ROW(r / 3)::text FROM operands

-- Columns that have taken their interval fields from a literal
CREATE TABLE durations AS SELECT interval '90' minute AS minutes, interval '1' day AS days, interval '1' year AS years
INSERT INTO durations VALUES ('1 min 30 sec', '1 mon 2 days 3 hours', '14 mons 1 day'), ('5', '5', '5') RETURNING *
UPDATE durations SET minutes = minutes / -7 RETURNING *
