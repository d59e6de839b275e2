CREATE TABLE voyages (id int PRIMARY KEY, ship int, tons int, label name, notes json);
INSERT INTO voyages VALUES (1, 1, 100, repeat('k', 70), '{"a": 1, "b": "\ud800z"}'), (2, 1, 200, 'b', '{"a": "\u0000"}'), (3, 2, 400, 'c', '[]');

-- Dates, times and intervals.
SELECT 'Tue May 06 07:08:09 2025'::timestamp, '2025-05-06 07:08:09 MSK'::timestamptz, '2025-05-06 07:08:09 IST'::timestamptz, '2025.126'::date, 'J2460802'::date;
SELECT '2025-05-06 08:15 Europe/Oslo'::time, '08:15 MSK'::time, '08:15 Etc/GMT+3'::time;
SELECT '08:15 Europe/Oslo'::time; -- error 22007
SELECT '2025-06-May'::date; -- error 22007
SELECT '0'::date; -- error 22008
SELECT interval 'P0001-02-03T04:05:06', interval '-9223372036854775808 us', interval '@ 1 hour @ 42 minutes';
SELECT '2.5 seconds 7 milliseconds'::interval; -- error 22007
SELECT interval '2147483646 months 2147483646 days 9223372036854775806 us' + interval '1 month 1 day 1 us'; -- error 22008
SELECT interval '-2147483648 days' - interval '-2147483648 days';
SELECT to_timestamp('2025-05-06 07:08:09.678', 'YYYY-MM-DD HH24:MI:SS.FF' || id), to_timestamp('2025-05-06 07:08 45', 'YYYY-MM-DD HH24:MI TZM') FROM voyages;
SELECT * FROM generate_series('2025-03-29 00:00+00'::timestamptz, '2025-04-01 00:00+00', '1 day', 'Europe/Oslo');

-- Numbers, names and JSON.
SELECT trunc(6e20000, -20001) = 0, round(6e20000, -20001) = 1e20001, round(1.5, -2147483648), scale(round(1.5, 2147483647));
SELECT round(5.5e131071, -131072); -- error 22003
SELECT label = 'kkkkkkkkkkkkkkkkkkkkkkkkkkkkkkkkkkkkkkkkkkkkkkkkkkkkkkkkkkkkkkkkkkkkkk', label = repeat('k', 70) FROM voyages;
SELECT json_build_object(v, 1) FROM voyages v; -- error 22023
SELECT notes -> 'a' FROM voyages WHERE id = 1; -- error 22P02
SELECT notes #> '{b}' FROM voyages WHERE id = 2; -- error 22P05
SELECT json_object_keys(notes) FROM voyages WHERE id = 1; -- error 22P02
SELECT json_typeof(notes), json_array_length('["\ud800"]') FROM voyages;

-- The names of result columns and of a whole row's fields.
SELECT (SELECT * FROM (SELECT id FROM voyages WHERE id = 1) s), (SELECT CASE WHEN id = 1 THEN 2 END), (SELECT '2.5'::numeric), (VALUES (id)), (SELECT 1)::text FROM voyages;
SELECT (SELECT (v.*)::text), (SELECT tons UNION SELECT NULL LIMIT 0), row_to_json(v)::text FROM voyages v (a, b);
SELECT DISTINCT (SELECT * FROM (SELECT 1 AS one) s), (SELECT * FROM (SELECT 1 AS one) s);
CREATE TABLE berths (id int, depth int);
INSERT INTO berths VALUES (1, 2);
CREATE VIEW berth_documents AS SELECT to_jsonb(b) AS document FROM berths b;
ALTER TABLE berths ADD width int DEFAULT 3;
ALTER TABLE berths RENAME depth TO draft;
SELECT * FROM berth_documents;

-- A set-returning function runs after DISTINCT ON if the query has ORDER BY and no key reads the function.
SELECT DISTINCT ON (ship) ship, id, generate_series(1, 2) + tons AS n FROM voyages ORDER BY ship, id;
SELECT DISTINCT ON (ship) ship, generate_series(1, 2) AS n FROM voyages ORDER BY ship, n DESC;
SELECT DISTINCT ON (ship) ship, unnest(array_agg(id ORDER BY id)) FROM voyages GROUP BY ship ORDER BY ship LIMIT 2;
SELECT DISTINCT ON (ship) ship, generate_series(1, 2) FROM voyages;

-- A constant that does not fit its column consumes no sequence value.
CREATE TABLE tickets (id serial, seat smallint);
INSERT INTO tickets (seat) VALUES (40000); -- error 22003
INSERT INTO tickets (seat) VALUES (1) RETURNING id;
DROP TABLE tickets;
VALUES (lastval()); -- error 55000

-- Parameters.
SET enable_memoize = off;
SET lc_numeric = 'C';
SET work_mem = '2048kB';
SET effective_cache_size = 1024;
SELECT current_setting('enable_memoize'), current_setting('work_mem'), current_setting('effective_cache_size');
SET work_mem = 'large'; -- error 22023
SET tenant."bad-name" = 1; -- error 42602
SET search_path = missing, pg_catalog, public;
SELECT current_schema;
SET search_path = DEFAULT;

-- A key under a cast to a wider integer type does not group the column itself.
SELECT n FROM generate_series(1, 3) n GROUP BY n::bigint; -- error 42803
SELECT count(*) FROM generate_series(1, 3) n GROUP BY n::bigint HAVING n > 1; -- error 42803
SELECT a.n FROM generate_series(1, 3) a (n) LEFT JOIN generate_series(1::bigint, 2) b (n) USING (n) GROUP BY n; -- error 42803
SELECT n::bigint + 1, n::bigint::int, sum(n) FROM generate_series(1, 3) n GROUP BY n::bigint ORDER BY n::bigint;
SELECT n, n::bigint FROM generate_series(1, 3) n GROUP BY n::bigint, n;
SELECT ship FROM voyages GROUP BY ship::bigint; -- error 42803
SELECT id, ship FROM voyages GROUP BY id, ship::bigint;
