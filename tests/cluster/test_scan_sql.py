"""Queries give the same column names, types, rows and SQLSTATEs on the scan endpoint as on PostgreSQL."""

import datetime
import decimal
import uuid

import pytest
from support.cluster import run_psql
from support.postgres import load_query_result
from support.random_queries import COLUMNS
from support.sql_results import run_prepared_statement, run_simple_query

ROWS = r"""
(1, true, 32767, 9223372036854775807, 1.5, 1e300, 9999999999.99, 99.9, 123456789012345678901234567890.0123456789,
 0.000000000000000000000000000000000000000001, 'Zebra', 'ab', 'ab', '\x00ff', 'ffffffff-0000-0000-0000-000000000001',
 '2024-02-29', '2024-02-29 23:59:59.999999', '2024-03-31 00:30:00+00',
 '1 year 2 days 03:04:05', '{"b": [1, 2], "a": "x"}'),
(2, false, -32768, -9223372036854775808, 'NaN', '-Infinity', -0.05, -0.5, -1, 1.50, 'apple_pie', 'ab ', 'b', '',
 '00000000-0000-0000-8000-000000000000', '1969-12-31', '1969-12-31 12:00:00.5',
 '1999-12-31 23:59:59+00', '-1 day', '[]'),
(3, NULL, 7, 10, -0.0, 2.5, 10.10, 0, 0.5, 1.5, 'a long text with ünïcödé, 100% of it', 'abcde', 'abcd', 'abc',
 '7fffffff-ffff-ffff-ffff-ffffffffffff', 'infinity', '-infinity', 'infinity', '36 hours', '{"a": {"b": null}}'),
(4, true, 7, 3, 0.1, 'NaN', 3.00, 1, 2, 'NaN', '', '', '', 'z', NULL,
 '0044-03-15 BC', '2000-01-01', '-infinity', '0', '1.50'),
(5, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL)"""

COLUMN_LITERALS = {
    "flag": "false", "small": "7", "big": "3", "single": "'1.5'", "wide": "2.5", "cents": "3", "tiny": "0.05",
    "huge": "0.5", "exact": "1.500", "word": "'Zebra'", "code": "'ab'", "padded": "'ab '", "bytes": r"'\x00ff'",
    "token": "'7fffffff-ffff-ffff-ffff-ffffffffffff'", "day": "'1969-12-31'", "stamp": "'2000-01-01'",
    "instant": "'infinity'", "span": "'1 day 12 hours'",
}  # fmt: skip

# {table} is once a table in the page servers' memory and once a loaded one.
TABLE_QUERIES = [
    "SELECT * FROM {table}",
    "SELECT count(*), count(word), count(DISTINCT exact), count(DISTINCT small) FROM public.{table}",
    "SELECT sum(small), sum(id), sum(big), sum(cents), sum(tiny), sum(huge) FROM {table}",
    "SELECT avg(small), avg(id), avg(big), avg(cents), avg(tiny), avg(huge) FROM {table}",
    "SELECT sum(exact), avg(exact), min(exact) FROM {table} WHERE id < 4",
    "SELECT max(exact), min(huge), max(cents), min(word), max(day), min(instant) FROM {table}",
    "SELECT sum(cents), avg(id), coalesce(sum(cents), 0) FROM {table} WHERE id > 9",
    "SELECT sum(id) / count(*), sum(big) / count(*), round(avg(cents), 3), sum(DISTINCT small) FROM {table}",
    "SELECT small, avg(cents) FROM {table} GROUP BY 1 HAVING avg(cents) > 5 ORDER BY avg DESC",
    "SELECT count(*) FROM {table} GROUP BY exact",
    "SELECT id, sum(cents) OVER (ORDER BY id), avg(id) OVER (), rank() OVER (ORDER BY exact) FROM {table}",
    "SELECT cents / 3, cents * cents, cents % 7, cents + tiny, -huge, huge * cents, small * 1000, id / 2 FROM {table}",
    "SELECT length(padded), padded || '|', padded::text, upper(code), length(word), octet_length(bytes) FROM {table}",
    "SELECT id FROM {table} WHERE word LIKE '%\\_%' OR word LIKE '%100\\%%'",
    "SELECT id FROM {table} WHERE word ~ 'pp' OR word ~* 'ZEB'",
    "SELECT id FROM {table} WHERE word !~ 'e' AND word NOT ILIKE 'Z%'",
    "SELECT id FROM {table} WHERE word LIKE 'a%'",
    "SELECT id FROM {table} WHERE id IN (1, 3, 9) AND code IN ('ab', 'abcde')",
    "SELECT id FROM {table} WHERE id > 1 AND id <= 4 AND small <> 8",
    "SELECT id FROM {table} WHERE word IS NULL OR token IS NULL",
    'SELECT id FROM {table} WHERE document = \'{{"a":{{"b":null}}}}\'',
    "SELECT document -> 'b', document ->> 'a' = 'x', document -> 'b' ->> -1 FROM {table}",
    "SELECT document -> 'a', document -> 'a' -> 'b', document -> 0 FROM {table}",
    "SELECT date_trunc('month', day), date_trunc('year', stamp), date_trunc('hour', instant) FROM {table}",
    "SELECT day + 20, day - 1, instant > day + 20, instant::date, day::timestamptz, stamp::date FROM {table}",
    "SELECT instant + span, instant - interval '1 month', stamp + interval '1 year' FROM {table}",
    "SELECT instant - stamp, day - date '2000-01-01', instant AT TIME ZONE 'Asia/Tokyo' FROM {table} WHERE id < 3",
    "SELECT extract(year FROM day) / 10, extract(second FROM stamp), extract(epoch FROM instant), date_part('dow', day)"
    " FROM {table} WHERE id < 3",
    "SELECT flag::text, single::text, wide::text, cents::text, exact::text, bytes::text, span::text FROM {table}",
    "SELECT word::varchar(3)::text, word::char(6), cents::int, huge::numeric(35,1), exact::float8"
    " FROM {table} WHERE id <> 1",
    "SELECT a.id, b.id FROM {table} a JOIN {table} b ON a.exact = b.exact AND a.id <= b.id",
    "SELECT a.id, b.id FROM {table} a JOIN {table} b ON a.id = b.id + 1",
    "SELECT a.id, b.word FROM {table} a JOIN {table} b USING (id)",
    "SELECT a.id, b.id FROM {table} a JOIN {table} b USING (big)",
    "SELECT a.code, b.padded FROM {table} a LEFT JOIN {table} b ON a.id = b.small",
    "WITH t AS (SELECT id, cents FROM {table}) SELECT sum(a.cents), avg(b.id) FROM t a, t b WHERE a.id < b.id",
    "SELECT id, (SELECT max(id) FROM {table} b WHERE b.id < a.id), EXISTS (SELECT 1 WHERE a.flag) FROM {table} a",
    "SELECT count FROM (SELECT count(*) FROM {table} UNION ALL SELECT 1) counts",
    "SELECT flag, grouping(flag)::bigint, sum(cents) FROM {table} GROUP BY ROLLUP (flag)",
    "SELECT 1 / (id - 3) FROM {table}",
    "SELECT 1 / 0 FROM {table} WHERE id > 9",
    "SELECT 1 FROM ((SELECT 1 FROM {table} ORDER BY id LIMIT 3) UNION ALL"
    " (SELECT count(*) OVER (ORDER BY id) FROM {table} UNION ALL (SELECT 1 FROM {table} ORDER BY id))) t (n)"
    " WHERE n > 0",
    "SELECT greatest(single, -1::real), stamp - stamp FROM {table} WHERE id <> 3",
    "SELECT (SELECT single), (SELECT wide), (SELECT count(*) FROM {table} b WHERE b.wide = a.wide) FROM {table} a",
    "SELECT (SELECT max(id) FROM {table} b WHERE b.span = a.span) FROM {table} a",
    "WITH t AS (SELECT substr('\\x000000'::bytea, i % 5) AS b FROM generate_series(1, 40) i)"
    " SELECT count(*) FROM t, t u WHERE t.b < u.b",
    "SELECT i FROM (SELECT i, i / 9 AS k FROM generate_series(1, 20) i) t"
    " WHERE i % 2 <> ANY (SELECT 1 FROM generate_series(1, 999) j WHERE j > k)",
    "SELECT word || substring('' FROM 'a'), -CASE WHEN now() IS NULL THEN 1.5 END FROM {table}",
    "SELECT missing FROM {table}",
    "SELECT string_agg(DISTINCT code::text, ',' ORDER BY code) FROM {table}",
    "SELECT t IN (ROW(1, 2)) FROM (SELECT big, big AS copy FROM {table} WHERE id = 3) t",
    "WITH RECURSIVE t (n) AS (SELECT 1 UNION SELECT (SELECT n FROM t)) TABLE t",
    "SELECT id, count(*) FROM {table}",
    "SELECT (SELECT id FROM {table})",
    "SELECT id, CASE WHEN flag THEN cents ELSE 0 END, coalesce(cents, tiny, 0), greatest(cents, 5) FROM {table}",
    "SELECT id, sum(CASE WHEN flag THEN cents WHEN id = 2 THEN tiny ELSE 0 END) FROM {table} GROUP BY id",
    "SELECT cents FROM {table} UNION ALL SELECT tiny FROM {table} UNION ALL VALUES (0), (0.000)",
    "SELECT count(*) FROM (SELECT exact FROM {table} UNION SELECT 1.500) t",
    "SELECT exact FROM {table} WHERE id = 2 INTERSECT SELECT exact FROM {table} WHERE id = 3",
    "SELECT padded FROM {table} EXCEPT SELECT 'ab'::char(3)",
    "SELECT exact * 0 = 0 FROM (SELECT exact FROM {table} WHERE id IN (2, 3) EXCEPT ALL SELECT 1.5000) t",
    "SELECT stddev(cents), variance(id), var_pop(huge), stddev_pop(big), stddev(exact) FROM {table}",
    "SELECT stddev(single), var_pop(id::float8), corr(id, small), regr_intercept(id, tiny) FROM {table} WHERE id <> 2",
    "SELECT sqrt(abs(cents)), cents ^ 2, power(abs(tiny), 0.5), exp(tiny), ln(id + 0.5), log(id + 1.0) FROM {table}",
    "SELECT single * id, single + cents, single / 3::real, single = 0.1, sum(single) OVER (ORDER BY id) FROM {table}",
    "SELECT wide * wide FROM {table}",
    "SELECT cents::numeric(18,8) + cents::numeric(18,8) FROM {table}",
    "SELECT extract(year FROM day), date_part('week', day) FROM {table} WHERE id <> 3",
    "SELECT word ILIKE '%Ü%', word ~* 'Ü', word ~* 'LONG.*ü', word::name ~ '\\ypie', padded ~ 'b$' FROM {table}",
    """SELECT word ~ '\\ypie', word ~ 'ü\\y', word COLLATE "C" ~ '\\ypie' FROM {table}""",
    "SELECT regexp_replace(word, '[a-e]+', '<\\&>', 'gi'), substring(word FROM '(\\d+)%') FROM {table}",
    "SELECT padded LIKE 'ab', padded LIKE 'ab _', padded = 'ab '::text, padded = code FROM {table}",
    "SELECT (small, flag) = (7, true), (flag, id) < (true, 4), (id, small) IN ((3, 7), (5, 7)) FROM {table}",
    "SELECT id, (id, small) NOT IN (SELECT id, 7 FROM {table}), id = ANY (ARRAY[1, 2]) FROM {table}",
    "SELECT id, document > '[]', concat(flag, wide, padded), code, coalesce(code, 'x'), NULL FROM {table}",
    "SELECT id FROM {table} WHERE span = '1 month -31 days' OR span IN (SELECT interval '2 days -12 hours')",
    "SELECT id FROM {table} WHERE id <> 3 AND 6 / (id - 3) > 0",
    "SELECT id = 3 OR 6 / (id - 3) > 0 FROM {table}",
    "SELECT DISTINCT ON (small) small, id FROM {table} ORDER BY small, id DESC",
    "SELECT mode() WITHIN GROUP (ORDER BY small), string_agg(DISTINCT code, '|' ORDER BY code DESC) FROM {table}",
    "SELECT id FROM {table} WHERE word = id",
    *(f"SELECT id FROM {{table}} ORDER BY {column} DESC, id" for column in COLUMN_LITERALS),
    *(
        f"SELECT id FROM {{table}} WHERE {column} {operator} {literal}"
        for column, literal in COLUMN_LITERALS.items()
        for operator in ("=", "<", ">=")
    ),
]

# z and r are 0 in some rows of the relation zeros, and -0 in others.
SIGNED_ZERO_QUERIES = [
    "SELECT id, (SELECT z::text), (SELECT r) FROM zeros",
    "SELECT id, (SELECT (SELECT concat(a.z, b.r)) FROM zeros b WHERE b.id = 2) FROM zeros a",
    "SELECT id, (SELECT a.z FROM zeros b WHERE b.z = a.z ORDER BY id LIMIT 1) FROM zeros a",
    "SELECT id, (SELECT a.z::text || count(*) FROM zeros b GROUP BY a.z) FROM zeros a",
    "SELECT id FROM zeros a WHERE EXISTS (SELECT FROM zeros b WHERE b.id = length(a.z::text) AND b.id > 1)",
    "SELECT id, (z::text, 1) IN (SELECT '-0', 1), z IN (SELECT r FROM zeros) FROM zeros",
    "SELECT id, v FROM zeros, LATERAL (SELECT -z UNION ALL VALUES (r)) t (v)",
    "SELECT id, n FROM zeros, generate_series(1, length(z::text)) n",
    "SELECT id, (SELECT z::text) FROM zeros GROUP BY id, z",
    "SELECT a.id, b.id, a.z, b.z, (SELECT b.z) FROM zeros a JOIN zeros b ON a.z = b.z",
    "SELECT id, (SELECT z) FROM zeros FULL JOIN (SELECT 1::float8) t (z) USING (z)",
]

EXPRESSIONS = [
    "7 / 2, -7 / 2, -7 % 3, mod(7, 4), 7 / 2.0, 1 / 3::numeric, 10::float8 / 4, 2147483648 / 2",
    "1 / 0", "1 % 0", "1.5 / 0", "1::float8 / 0", "(-2147483648)::int / -1", "2147483647 + 1",
    "1e3, 1.5e-3, 12345678901234567890, 0.12345678901234567890123456789012345678901234567890",
    "1.23456::numeric, '1.23456'::numeric(4,2), 2.5::int, 2.5::float8::int, 0.1::float, 0.1::float8::numeric",
    "round(2.5), round(2.5::float8), round(1.5, 3), trunc(-2.78, 1), round(1234, -2), ceil(1 / 3.0), abs(-1 / 3.0)",
    "'abc'::int", "'1.5'::int", "'2024-02-30'::date", "1000::numeric(3,1)", "abs(true)", "1 +",
    "true, 'text', NULL::text, CASE WHEN true THEN 1 END, nullif(1, 2), greatest(1 / 3.0, -10 / 3.0, 0.2)",
    "date '2024-01-01', timestamp(0) with time zone '2024-01-01 10:00:00.6+02', interval '90 minutes' / 4",
    "CAST('abc' AS character varying(2)) || '', double precision '1.5', '\\x01ff'::bytea, '{\"b\":1,\"a\":2}'::jsonb",
    "trim('  a '), substring('abcdef' FROM 2 FOR 3), position('c' IN 'abc'), 'a' || 1, 1 IS DISTINCT FROM 2",
    "current_date = now()::date, current_timestamp = now(), current_user, current_schema() || ''",
    '1 AS pivot, 2 AS "Quoted ""name"""',
    "sum(i)::bigint, percentile_disc(0.5) WITHIN GROUP (ORDER BY i)::int FROM generate_series(1, 10) i",
    "* FROM missing_table", "1 = '1'::text", 'a, "A" FROM (SELECT 1 AS a, 2 AS "A") t',
    "* FROM generate_series(1, 3) i, generate_series(i, 2, 0.5) n, generate_series(3::bigint, 1, -2)",
    "* FROM generate_series(date '2024-01-31', date '2024-04-01', interval '1 month')",
    "date '1998-12-01' - interval '90' day, age(timestamp '2024-03-01', timestamp '2023-01-31 12:00')",
    "* FROM (WITH RECURSIVE r (n, x) AS (VALUES (1, 0.5) UNION ALL SELECT n + 1, x * x FROM r WHERE n < 4) TABLE r) t",
    "substring('abcdef', -1, 3), substr('abcdef', -2), upper('äßa'), lpad('a', 3), btrim('xax', 'x')",
    "strpos('ab', 'b'), length('äb')",
    "percentile_cont(0.5) WITHIN GROUP (ORDER BY i::numeric(5,0)) FROM generate_series(1, 10) i",
    "extract(epoch FROM interval '1 year 1 day'), extract(epoch FROM date '2024-01-01'), 2 NOT BETWEEN 1 AND 3",
    "d ->> 'a', d -> 'n', d ->> 'n', d -> 'z', d ->> 'z', d -> 'missing', d -> 's', d ->> 's' FROM"
    """ (SELECT '{"a": {"b": [1, 2]}, "n": 12345678901234567890.50, "z": null, "s": "\\u00e4\\n"}'::jsonb AS d) t""",
    "day + interval '1 month', day + interval '30 days' FROM (VALUES (date '2024-01-31'), ('2024-03-01')) t (day)",
]  # fmt: skip

PARAMETER_QUERIES = [
    ("SELECT id FROM stored WHERE id = $1", ["2"]),
    ("SELECT id FROM stored WHERE cents > $1 AND day < $2", ["-0.055", "2030-01-01"]),
    ("SELECT id FROM stored WHERE word LIKE $1 ORDER BY id LIMIT $2", ["%\\_%", "5"]),
    ("SELECT id FROM stored WHERE token = $1 OR instant < $2", ["7fffffff-ffff-ffff-ffff-ffffffffffff", "2000-01-01"]),
    ("SELECT $1, $2::numeric * 2, cents + $3::int FROM stored", ["text", "1.250", None]),
    ("SELECT date_trunc($1, instant), length($2) FROM stored", ["year", "abc"]),
    ("SELECT id FROM stored WHERE exact = $1", ["1.5000"]),
    ("SELECT id FROM stored WHERE id = $1", ["two"]),
]


@pytest.fixture(scope="module")
def connections(cluster, postgres):
    for url in (cluster.primary_url, postgres.url):
        run_psql(url, "-c", f"CREATE TABLE stored {COLUMNS}; CREATE TABLE loaded {COLUMNS}")
        run_psql(url, "-c", f"INSERT INTO stored VALUES {ROWS}")
    # Repeated values are dictionary-encoded.
    other_columns = ", ".join([*COLUMN_LITERALS, "document"])
    run_psql(postgres.url, "-c", "INSERT INTO loaded TABLE stored")
    repeated_rows = f"SELECT id + 5 * copy AS id, {other_columns} FROM stored, generate_series(0, 999) copy"
    load_query_result(cluster, postgres, "loaded", repeated_rows)
    run_psql(cluster.primary_url, "-c", "DELETE FROM loaded WHERE id > 5")
    with cluster.connect_scan() as scan, postgres.connect() as reference:
        yield scan, reference


def assert_same_outcome(connections, run_statement, *arguments):
    actual, expected = (run_statement(connection, *arguments) for connection in connections)
    assert actual.sqlstate == expected.sqlstate, (actual.message, expected.message)
    assert actual.rows == expected.rows
    assert actual.columns == expected.columns
    assert actual.parameter_types == expected.parameter_types
    assert actual.command_tag == expected.command_tag


@pytest.mark.parametrize("query", TABLE_QUERIES)
def test_table_query(connections, query):
    for table in ("stored", "loaded"):
        assert_same_outcome(connections, run_simple_query, query.format(table=table))


@pytest.mark.parametrize("query", SIGNED_ZERO_QUERIES)
def test_correlated_subquery_keeps_the_sign_of_zero(connections, query):
    zeros = "SELECT id, (id % 2 - 0.5)::float8 * 0 AS z, (0.5 - id % 2)::real * 0::real AS r FROM stored"
    assert_same_outcome(connections, run_simple_query, f"WITH zeros AS ({zeros}) {query}")


@pytest.mark.parametrize("expression", EXPRESSIONS)
def test_expression(connections, expression):
    assert_same_outcome(connections, run_simple_query, f"SELECT {expression}")


@pytest.mark.parametrize(("query", "parameters"), PARAMETER_QUERIES)
def test_inferred_parameters(connections, query, parameters):
    assert_same_outcome(connections, run_prepared_statement, query, parameters)


def test_binary_parameters_and_results(connections):
    query = "SELECT *, %b, %b, %b FROM stored WHERE id <= %b AND cents <> %b ORDER BY id"
    parameters = [uuid.UUID(int=5), datetime.date(2024, 1, 2), b"\x00", 2, decimal.Decimal("1.25")]
    query = query.replace("*", ", ".join(name for name in COLUMN_LITERALS if name != "single"))
    actual, expected = (connection.execute(query, parameters, binary=True).fetchall() for connection in connections)
    assert actual == expected


def test_current_schema_may_be_a_system_schema(connections):
    query = "SET LOCAL search_path = missing, pg_catalog, public; SELECT current_schema"
    assert_same_outcome(connections, run_simple_query, query)


def test_session_time_zone(connections):
    query = """SET LOCAL TIME ZONE 'Europe/Berlin';
        SELECT instant, instant::date, instant + interval '1 day', instant + interval '24 hours', day::timestamptz,
               date_trunc('day', instant), date_trunc('month', day), extract(hour FROM instant), instant::text,
               extract(epoch FROM instant), instant > '2024-03-31 01:00', instant < stamp, instant::timestamp
        FROM stored WHERE id < 3"""
    assert_same_outcome(connections, run_simple_query, query)


def test_unsupported_value_or_function_is_refused(cluster, connections):
    run_psql(cluster.primary_url, "-c", "CREATE TABLE odd (id int PRIMARY KEY, stamp timestamp)")
    run_psql(cluster.primary_url, "-c", "INSERT INTO odd VALUES (1, '294270-01-01')")
    for query in (
        "SELECT stamp, sidedb_snapshot_lsn() FROM odd",
        "SELECT '1:00'::timetz",
        "SELECT extract(year FROM day) FROM stored",
        r"SELECT 'aa' ~ '(a)\1'",
    ):
        assert run_simple_query(connections[0], query).sqlstate == "0A000", query
