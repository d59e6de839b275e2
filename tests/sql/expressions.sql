-- Literals and column names.
SELECT 1e23::float8, -1e23::float8, 50331648::real, 9007199254740993e1::float8, 1.7976931348623157e308::float8, 3e38::real;
SELECT 1, -1, 2147483648, -2147483648, 9223372036854775808, 1.50, 1e3, 'a', NULL, true;
SELECT 1 AS one, 1::bigint, '1'::varchar(3), abs(-1)::text, CASE WHEN true THEN 1 END, CASE WHEN true THEN 1 ELSE abs(2) END;
SELECT;
SELECT 1 WHERE false;
SELECT *; -- error 42601
SELECT missing; -- error 42703
SELEC 1; -- error 42601
SELECT 'unterminated; -- error 42601

-- Statements that differ only in literals, which the primary extracts to share a plan.
SELECT 0, 1, -2147483648, -(2147483648), - -2147483648, 'a', 1 = '1', -1::int2, 'it''s', 'a'::varchar(2);
SELECT 0, 1, -2147483648, 'a', 2 + -2 ^ 2, 1 = '1';
SELECT 0, 1.5, -2147483649, '', 2 + -3 ^ 2, 1 = '2';
SELECT 0, 1.5, -2147483649, '', 2 + -3 ^ 2, 1 = 'b'; -- error 22P02

-- Arithmetic.
SELECT 7 / 2, -7 / 2, 7 % 3, -7 % 3, 7 / 2.0, 2 * 3 + 4, +5, -(-5), mod(9, 4), 6 & 3, 6 | 3, 6 # 3;
SELECT 1::smallint + 1::smallint, 1::smallint + 1, 1 + 1::bigint, 1 + 1.5, 1::real + 1::real, 1::real + 1, 1.5 + 1::real;
SELECT 2147483647 + 1; -- error 22003
SELECT 32767::smallint + 1::smallint; -- error 22003
SELECT 9223372036854775807 * 2; -- error 22003
SELECT -(-2147483647 - 1); -- error 22003
SELECT (-9223372036854775807 - 1) / -1; -- error 22003
SELECT (-9223372036854775807 - 1) % -1;
SELECT 1 / 0; -- error 22012
SELECT 1.0 / 0; -- error 22012
SELECT 1::float8 / 0; -- error 22012
SELECT 1 % 0; -- error 22012
SELECT 1e308::float8 * 10; -- error 22003
SELECT 1e-308::float8 * 1e-100::float8; -- error 22003
SELECT 'Infinity'::float8 + 1, 'NaN'::float8 / 0, 0.1::real * 3::real, 1::float8 / 3;
SELECT 1 + '2', '2' * 1.5;
SELECT '1' + '2'; -- error 42725
SELECT 1 + 'a'; -- error 22P02
SELECT 1 + true; -- error 42883
SELECT 1 + 'a'::text; -- error 42883
SELECT round(2.5), round(-2.5), round(2.5::float8), round(3), round(1234.567, 2), round(1234.567, -2), round(1, 3);
SELECT trunc(-2.7), trunc(2.789, 1), floor(-2.5), ceil(2.1), ceiling(2.1::float8), floor(3), sign(-2.5), sign(0), abs(-2.50);
SELECT round(2.5::float8, 1); -- error 42883
SELECT sqrt(16), power(2, 10), 2 ^ 3, exp(0), ln(1);
SELECT sqrt(-1); -- error 2201F
SELECT ln(0); -- error 2201E
SELECT power(0, -1); -- error 2201F

-- Three-valued logic.
SELECT true AND NULL, false AND NULL, true OR NULL, false OR NULL, NOT NULL::boolean, NOT true;
SELECT NULL IS NULL, 1 IS NOT NULL, NULL::boolean IS UNKNOWN, NULL::boolean IS NOT TRUE, false IS FALSE, true IS NOT FALSE, true IS TRUE, true IS NOT UNKNOWN;
SELECT 1 IS DISTINCT FROM NULL, NULL IS NOT DISTINCT FROM NULL, 1 IS DISTINCT FROM 1.0, 'a' IS DISTINCT FROM 'b';
SELECT 1 AND true; -- error 42804
SELECT 1 WHERE 1; -- error 42804
SELECT 1 = 1.0, 1 < 2::bigint, 'a' < 'B', 'a '::char(2) = 'a', 0.1::real = 0.1, 'NaN'::float8 > 1e300, true > false, NULL = NULL;
SELECT 1 IN (1, 2), 3 IN (1, NULL), 3 NOT IN (1, NULL), NULL IN (1, 2), 1 IN (1.0, 2), 'a' IN ('a'), 3 NOT IN (1, 2), 0.1::real IN (0.1, 0.2);
SELECT 1 IN (1, true); -- error 42883
SELECT 2 BETWEEN 1 AND 3, 2 NOT BETWEEN 1 AND 3, 2 BETWEEN 3 AND 1, 2 BETWEEN SYMMETRIC 3 AND 1, 2 NOT BETWEEN SYMMETRIC 3 AND NULL;

-- Conditional expressions.
SELECT CASE 2 WHEN 1 THEN 'one' WHEN 2 THEN 'two' END, CASE WHEN NULL THEN 1 ELSE 2.5 END, CASE NULL WHEN NULL THEN 1 END;
SELECT CASE WHEN 1 = 1 THEN 1 ELSE 1 / 0 END, coalesce(1, 1 / 0);
SELECT CASE WHEN true THEN 1 ELSE 'a'::text END; -- error 42804
SELECT coalesce(NULL, 2, 3.5), coalesce(NULL, NULL), coalesce('a'::varchar, 'b'::text), coalesce('a'::varchar(2), 'b'::varchar(2));
SELECT nullif(1, 1), nullif(1, 2), nullif(1, 2::bigint), nullif(1, 2.5), nullif('a', 'b'), nullif('a'::varchar(3), 'b');
SELECT greatest(1, 2.5, NULL), least('b', 'a'), greatest(NULL::int, NULL), least(date '2020-01-01', timestamp '2019-01-01 10:00');

-- Casts.
SELECT '12'::int, 12.5::int, 13.5::float8::int, 1::boolean, true::int, true::text, 12::text, 'abcdef'::varchar(3), 'a'::char(3), 1.005::numeric(5,2);
SELECT 100000::smallint; -- error 22003
SELECT 1000::numeric(4,2); -- error 22003
SELECT 'x'::uuid; -- error 22P02
SELECT true::date; -- error 42846
SELECT 1::no_such_type; -- error 42704
SELECT '{"b": 1, "a": [1.0, null]}'::jsonb, '1'::jsonb = '1.0'::jsonb, '\x00ff'::bytea || 'ab', 'A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11'::uuid;

-- Strings.
SELECT 'a' || 'b', 'a' || 1, 1.50 || 'a', 'a' || NULL, 'a' || true, 'a'::char(3) || 'b', 'a'::varchar || date '2020-01-02';
SELECT 1 || 2; -- error 42883
SELECT concat('a', NULL, 1, true), concat_ws(', ', 'a', NULL, 2), concat_ws(NULL, 'a');
SELECT length('häus'), octet_length('häus'), char_length('a '::char(4)), octet_length('a'::char(4)), length('\x0001'::bytea), upper('abcä'), lower('ABC');
SELECT substring('häuser' FROM 2 FOR 3), substr('hello', 0, 3), substr('hello', -5, 2), substr('hello', 4), substring('hello' FOR 2), substr('\x010203'::bytea, 2, 1);
SELECT substr('hello', 1, -1); -- error 22011
SELECT left('häuser', 2), left('hello', -2), right('häuser', 5), right('hello', -2), right('hi', 9), left('hi', -9);
SELECT trim('  a  '), ltrim('xxaxx', 'x'), rtrim('aää', 'ä'), trim(BOTH 'xy' FROM 'xyayx'), reverse('häus');
SELECT position('u' IN 'häus'), strpos('abc', 'x'), strpos('abc', ''), replace('aXbXX', 'X', '--'), replace('abc', '', 'x'), starts_with('abc', 'ab');
SELECT repeat('ab', 3), repeat('a', -1), lpad('7', 3, '0'), rpad('a', 6, 'xyä'), lpad('hello', 2), lpad('a', -1), rpad('a', 3, '');
SELECT split_part('a,b,c', ',', 2), split_part('a,b,c', ',', -1), split_part('a,b', ',', 5), split_part('a,b', '', 1);
SELECT lower(1); -- error 42883
SELECT 'abc' LIKE 'a%', 'abc' LIKE '_b_', 'häus' LIKE 'h_us', 'abc' NOT LIKE '%c', 'ABC' ILIKE 'a%c', 'a%' LIKE 'a\%', '' LIKE '%', 'a' LIKE '';
SELECT 'aXbXc' LIKE '%X_', 'aaab' LIKE '%aab', 'ab' LIKE 'a%b%_', 'a_' LIKE 'a!_' ESCAPE '!', 'a\' LIKE 'a\' ESCAPE '', 'a'::char(3) LIKE 'a', NULL LIKE 'a';
SELECT 'ab' LIKE 'a\'; -- error 22025

-- Dates and times.
SELECT date '2024-02-28' + 2, 2 + date '2024-02-28', date '2024-03-01' - 1, date '2024-03-01' - date '2023-03-01', date '2024-01-31' + interval '1 month';
SELECT timestamp '2024-01-01 10:00' - interval '90 minutes', timestamp '2024-03-01' - timestamp '2024-01-01 12:00', timestamptz '2024-01-01 00:00+02' + '1 day';
SELECT interval '1 day' + interval '2 hours', interval '1 day' - interval '1 hour', -interval '1 month', interval '1 hour' * 2.5, 2 * interval '1 day', interval '1 day' / 4;
SELECT date '2024-01-01' < timestamp '2024-01-01 00:00:01', date '2024-01-01' = timestamptz '2024-01-01 00:00+00', interval '1 month' = interval '30 days';
SELECT date '2024-01-01' + 1::bigint; -- error 42883
SELECT extract(year FROM date '2024-12-30'), extract(week FROM date '2024-12-30'), extract(dow FROM date '2024-12-29'), extract(isodow FROM date '2024-12-29'), extract(doy FROM date '2024-12-30'), extract(epoch FROM date '2024-12-30');
SELECT extract(second FROM timestamp '2024-05-06 07:08:09.5'), extract(hour FROM timestamptz '2024-05-06 07:08:09+02'), extract(epoch FROM timestamptz '2024-05-06 07:08:09.25+00'), date_part('quarter', timestamp '2024-05-06'), date_part('minute', timestamp '1960-05-06 01:02');
SELECT extract(epoch FROM interval '1 year 2 months 3 days 04:05:06'), extract(month FROM interval '14 months'), extract(hour FROM interval '-30 hours');
SELECT date_trunc('month', date '2024-05-06'), date_trunc('week', timestamp '2024-05-09 07:08'), date_trunc('quarter', timestamp '2024-05-09'), date_trunc('hour', timestamp '1960-05-09 07:08:09'), date_trunc('year', timestamptz '2024-05-09 01:00+00');
SELECT to_timestamp(1700000000.5), make_date(2024, 2, 29), timestamptz '2024-07-01 12:00+00' AT TIME ZONE 'Europe/Oslo', timestamp '2024-07-01 12:00' AT TIME ZONE 'America/New_York';
SELECT make_date(2023, 2, 29); -- error 22008
SELECT now() = current_timestamp, current_date = now()::date, localtimestamp = now()::timestamp, clock_timestamp() >= now(), statement_timestamp() >= now();
SELECT now(), current_date + 14, current_timestamp(0), localtimestamp, gen_random_uuid(), random(), version(), pg_backend_pid() WHERE false;
SELECT gen_random_uuid() <> gen_random_uuid(), substr(gen_random_uuid()::text, 15, 1), random() < 1;
SET TIME ZONE 'Europe/Oslo';
SELECT timestamptz '2024-03-30 12:00' + interval '1 day', timestamptz '2024-03-30 12:00' + interval '24 hours', date_trunc('day', timestamptz '2024-03-31 12:00'), timestamptz '2024-01-01 23:30+00'::date;
SET TIME ZONE 'UTC';
SELECT timestamptz '2024-03-30 12:00' + interval '1 day', timestamptz '2024-03-30 12:00' + interval '24 hours', date_trunc('day', timestamptz '2024-03-31 12:00'), timestamptz '2024-01-01 23:30+00'::date;

-- The types name and void.
SELECT current_user, session_user, current_catalog, current_database(), coalesce(current_user, 'x'), nullif(current_user, 'x') WHERE false;
SELECT current_schema, current_schema() = 'public', current_schema IN ('a', 'public'), upper(current_schema), current_schema || '.', length(current_schema), current_schema::char(3), current_schema LIKE 'p%', max(current_schema);
SELECT coalesce(nullif(current_schema, 'public'), repeat('ä', 40)), coalesce('a'::text, current_schema), coalesce('a'::varchar, current_schema), greatest(current_schema, 'q');
SELECT pg_sleep(0), pg_sleep(0) IS NULL, pg_sleep(0)::text, pg_sleep(NULL), CASE WHEN true THEN pg_sleep(0) END;
SELECT pg_sleep(0) = ''; -- error 42883
SELECT length(pg_sleep(0)); -- error 42883
SELECT DISTINCT pg_sleep(0); -- error 42883
SELECT pg_sleep(0) ORDER BY 1; -- error 42883
SELECT greatest(pg_sleep(0), pg_sleep(0)); -- error 42883

-- Long IN lists are hashed after some rows.
SELECT i, nullif(i, 30) IN (2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22, 24, 26, 28, 30, 32, 34, 36, $1), i NOT IN (2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22, 24, 26, 28, 30, 32, 34, 36, NULL), i / 2.0 IN (2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22, 24, 26, 28, 30, 32, 34, 36), i::char(3) IN ('2 ', '4 ', '6 ', '8 ', '10 ', '12 ', '14 ', '16 ', '18 ', '20 ', '22 ', '24 ', '26 ', '28 ', '30 ', '32 ', '34 ', '36 ') FROM generate_series(1, 40) i \bind 39
