-- Errors in values that the result does not need.
CREATE TABLE gauges (id int PRIMARY KEY, reading int, note text, document jsonb)
INSERT INTO gauges VALUES (0, 3, '2024-01-31', '[1]'), (1, 100000, 'none', '{}'), (2, -2147483648, '', '7')

SELECT CASE WHEN id = 0 THEN square END FROM (SELECT id, reading * reading AS square FROM gauges) s ORDER BY id
SELECT sum(magnitude) FILTER (WHERE id < 2) FROM (SELECT id, abs(reading) AS magnitude FROM gauges) s
SELECT coalesce(nullif(id, 0), negated) FROM (SELECT id, -reading AS negated FROM gauges) s ORDER BY id
SELECT CASE WHEN note LIKE '2%' THEN day END FROM (SELECT *, to_date(note, 'YYYY-MM-DD') AS day FROM gauges) s ORDER BY id
SELECT CASE jsonb_typeof(document) WHEN 'array' THEN n END FROM (SELECT *, jsonb_array_length(document) AS n FROM gauges) s ORDER BY id
SELECT n, CASE WHEN n <> 1 THEN square END FROM generate_series(-1, 1) n LEFT JOIN (SELECT id, reading * reading AS square FROM gauges) s ON id = n ORDER BY n
SELECT next_id, count(*), (SELECT next_id) FROM (SELECT id + 1 AS next_id FROM gauges) s GROUP BY ROLLUP (next_id) ORDER BY 1
SELECT square FROM (SELECT reading * reading AS square FROM gauges) s -- error 22003

SELECT 1 FROM gauges WHERE 1 / id = 1 HAVING 1 < 2
SELECT 1 FROM gauges WHERE 1 / id = 1 HAVING 1 > 2
SELECT 1 FROM gauges a JOIN gauges b ON 1 / a.id = b.id GROUP BY ()
SELECT 1 FROM generate_series(0, 1) a WHERE 1 / a = 1 HAVING 1 < 2
SELECT (SELECT a.id FROM gauges b WHERE b.id > a.id HAVING a.id > 0) FROM gauges a ORDER BY a.id
SELECT 1 FROM gauges WHERE 1 / 0 = id HAVING 1 < 2 -- error 22012
SELECT count(*) FROM gauges WHERE 1 / id = 1 HAVING 1 < 2 -- error 22012
