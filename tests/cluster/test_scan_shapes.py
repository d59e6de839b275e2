"""The query shapes that DuckDB answers wrongly have PostgreSQL's result on the scan endpoint.

Each query also names its executor, so that a common shape cannot move to the slower row executor unnoticed.
"""

from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import RawCursor, errors
from support.cluster import run_cluster, run_psql
from support.postgres import load_query_result
from support.sql_results import run_prepared_statement, run_simple_query

SCHEMA = """
CREATE TABLE crates (id int PRIMARY KEY, dock int, slot int, weight int, label text, tags text[]);
INSERT INTO crates VALUES (1, 1, 1, 10, 'x', '{a,b,c}'), (2, 1, 0, 20, '5', '{d}'), (3, 2, 2, 40, '6', NULL),
  (4, 2, NULL, 80, 'ÿes', '{f,e}'), (5, NULL, NULL, 160, NULL, '{}');
CREATE TABLE docks (id int PRIMARY KEY, capacity int);
CREATE VIEW shares AS SELECT id, slot, weight / slot AS share, coalesce(label::int, 0) AS number FROM crates;
CREATE VIEW dock_totals AS SELECT dock, slot, grouping(dock, slot) AS level, sum(weight), stddev(weight),
  percentile_cont(0.5) WITHIN GROUP (ORDER BY weight) FROM crates GROUP BY ROLLUP (dock, slot);
INSERT INTO docks VALUES (1, 20), (3, NULL), (4000, 1);
CREATE TABLE serials (id int PRIMARY KEY, bucket int);
CREATE INDEX ON serials (bucket);
"""
SERIAL_ROWS = "SELECT n AS id, n % 100 AS bucket FROM generate_series(1, 60000) n"
DESCENDING = "(SELECT n, n % 50 AS k FROM generate_series(1, 300000) n ORDER BY n DESC) s"
LONG_SERIES = "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 2000000000)"
DRAWS = "FROM generate_series(1, 2000) n"
PIVOT_AGGREGATES = [
    *("count(*)", "count('a')", "sum(2)", "count(DISTINCT dock)", "avg(weight / 2.5)", "min(label::char(4))"),
    *("max(tags)", "stddev(weight)", "covar_pop(1, slot)", "bool_and(slot > 0)", "count(ROW(dock, slot))"),
    *("string_agg(label, ',' ORDER BY id)", "percentile_disc(0.5) WITHIN GROUP (ORDER BY weight DESC)"),
    *("mode() WITHIN GROUP (ORDER BY dock)", "array_agg(slot ORDER BY id)"),
]
PIVOT_COLUMNS = ", ".join(f"{call} FILTER (WHERE id > {key})" for call in PIVOT_AGGREGATES for key in (1, 3, 5))

DUCKDB_QUERIES = [
    # Only a positive constant divisor lets the table scan apply the filter.
    "SELECT id FROM crates WHERE slot % 2 = 0 AND weight / 20 > 0",
    "SELECT id FROM crates WHERE id > 5 AND slot % 0 = 0",
    "SELECT id FROM crates WHERE slot % NULL::int = 0 OR slot / -1 = -2",
    pytest.param(f"SELECT {PIVOT_COLUMNS} FROM crates", id="many filters"),
    pytest.param(f"SELECT {PIVOT_COLUMNS} FROM crates GROUP BY ROLLUP (dock)", id="many filters in groups"),
    "SELECT mode() WITHIN GROUP (ORDER BY coalesce(slot::float8, 'NaN')) FROM crates",
    "SELECT dock, mode() WITHIN GROUP (ORDER BY slot::real DESC) FILTER (WHERE id < 5) FROM crates GROUP BY dock",
    "SELECT bucket, min(v), max(v), max(v) FILTER (WHERE id < 50) FROM"
    " (SELECT *, nullif(repeat(chr(id % 251 + 93), id % 29), '') AS v FROM serials) s GROUP BY ROLLUP (bucket)",
    # LIMIT, OFFSET and DISTINCT ON over ordered input
    "(TABLE serials ORDER BY id DESC LIMIT 9000) UNION ALL (TABLE serials ORDER BY id LIMIT 5) LIMIT 4 OFFSET 8998",
    "SELECT max(id) FROM serials UNION ALL (VALUES (2), (1) UNION ALL SELECT min(id) FROM docks) LIMIT 2",
    "SELECT id, tag FROM (TABLE crates ORDER BY id DESC) c, unnest(tags) tag LIMIT 4",
    "SELECT id, n FROM (TABLE serials ORDER BY -id) s LEFT JOIN generate_series(bucket, 97, -1) n ON true LIMIT 5",
    "SELECT id, tag, n FROM (TABLE crates ORDER BY id DESC) c, unnest(tags) tag, generate_series(1, id) n OFFSET 9",
    "SELECT DISTINCT ON (id) id, tag FROM crates, unnest(tags) tag",
    "SELECT DISTINCT ON (d.id) * FROM docks d, LATERAL (SELECT id FROM serials WHERE bucket = d.id ORDER BY -id) s",
    "SELECT * FROM (SELECT unnest(array_agg(-id ORDER BY id)) FROM serials WHERE bucket = 1 GROUP BY bucket) s LIMIT 3",
    "SELECT * FROM (SELECT generate_series(capacity, 9000) FROM crates JOIN docks USING (id)) s LIMIT 2 OFFSET 5000",
    "SELECT id, (SELECT tag FROM unnest(tags) tag LIMIT 1 OFFSET 1) FROM crates ORDER BY id",
    "SELECT n FROM generate_series(1, 9000) n WHERE n / 50 IN (1, 50, 51, 53, 57) LIMIT 2",
    "SELECT array_agg(n) FROM generate_series(1, 9000) n WHERE n / 50 IN (1, 50, 51, 53, 57)",
    "SELECT k, sum(v), avg(v), sum(-v) FILTER (WHERE n < 200), sum(n / 7::float8 ORDER BY -n), sum(k::real ORDER BY k)"
    " FROM (SELECT id AS n, bucket % 5 AS k, CASE id WHEN 7 THEN 'NaN' ELSE (id % 3 - 1) * 1e57 + id / 4.0 END AS v"
    " FROM serials WHERE id < 9000) s GROUP BY k",
    "SELECT id, v.* FROM (TABLE crates ORDER BY -id) c"
    " LEFT JOIN LATERAL (VALUES (weight, label), (1.5, NULL), (slot, 'z')) v ON true LIMIT 7 OFFSET 1",
    "WITH RECURSIVE r (n) AS (VALUES (7), (1) UNION ALL SELECT n + 1 FROM r WHERE n < 99) TABLE r LIMIT 5 OFFSET 4",
    "SELECT * FROM (SELECT * FROM (VALUES (3), (1)) v (id) JOIN (TABLE docks ORDER BY id) d USING (id)) s LIMIT 9",
    "SELECT n, m FROM ((SELECT id FROM serials ORDER BY -id LIMIT 9) UNION ALL SELECT id FROM docks) u (n),"
    " generate_series(n, n + 1) m LIMIT 3",
    "SELECT id, (SELECT s.id FROM (TABLE serials ORDER BY id DESC) s WHERE bucket = c.id LIMIT 1) FROM crates c",
    f"SELECT id, n FROM docks LEFT JOIN LATERAL (SELECT n FROM {DESCENDING} WHERE k = id LIMIT 2 OFFSET 90) f ON true",
    "SELECT id FROM crates WHERE EXISTS (SELECT 1 FROM (VALUES (2), (1), (2)) v (n) WHERE n = dock LIMIT 1 OFFSET 1)",
    "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 4)"
    " SELECT count(*) FROM r WHERE EXISTS (SELECT 1 FROM (TABLE docks ORDER BY id) d WHERE id = n LIMIT 1)",
    "SELECT id, s.* FROM (TABLE crates ORDER BY id DESC) c"
    " LEFT JOIN LATERAL (SELECT unnest(tags), generate_series(id, 2, -1)) s ON true LIMIT 4 OFFSET 2",
    "SELECT id, n FROM (TABLE serials ORDER BY -id) s, generate_series(bucket, 0, -1) n"
    " WHERE n IN (SELECT id FROM docks) LIMIT 3",
    f"SELECT n, (SELECT capacity FROM docks WHERE id = k) FROM {DESCENDING} LIMIT 3 OFFSET 5048",
    "SELECT percentile_disc(NULL::float8) WITHIN GROUP (ORDER BY label) FROM crates",
    # A key of grouping sets that is also collected is NULL for all unmatched rows of a join
    *(
        f"SELECT {key}, {aggregate} FROM (SELECT id, bucket::text AS name FROM serials) s"
        f" RIGHT JOIN crates c ON s.id = c.id - 4 GROUP BY ROLLUP ({key})"
        for key, aggregate in [
            ("s.id", "array_agg(s.id ORDER BY c.id)"),
            ("s.id", "jsonb_object_agg(c.id, s.id)"),
            ("name", "string_agg(name, label ORDER BY c.id)"),
        ]
    ),
    # Each iteration has other join keys
    "WITH RECURSIVE r (n, total) AS (SELECT 0, 0::bigint UNION ALL SELECT n + 1, s.total FROM r LEFT JOIN"
    " (SELECT bucket, sum(id) AS total FROM serials WHERE id < 999 GROUP BY 1) s ON bucket = n WHERE n < 99) TABLE r",
    # Conditions of outer joins that fail only for rows without a match
    *(
        "SELECT c.id, d.id FROM (SELECT id, CASE id WHEN 2 THEN '(' ELSE 'a' END AS pattern FROM crates) c"
        f" LEFT JOIN docks d ON d.id = c.id AND {condition}"
        for condition in ("'a' ~ pattern", "regexp_like('a', pattern)")
    ),
    *(
        "SELECT c.id, d.id FROM (SELECT id, ARRAY[CASE id WHEN 2 THEN '(' ELSE '1' END] AS items FROM crates) c"
        f" LEFT JOIN docks d ON d.id = c.id AND {condition}"
        for condition in ("'1' ~ ANY (items)", "1 = ANY (items::int[])")
    ),
    "SELECT c.id, d.id FROM (SELECT id, CASE id WHEN 2 THEN 1e30 ELSE 1 END AS amount FROM crates) c"
    " LEFT JOIN docks d ON d.id = c.id AND amount::bigint > 0",
    "SELECT c.id, d.id FROM (SELECT id, CASE id WHEN 2 THEN 9999999999 ELSE 1 END AS amount FROM crates) c"
    " LEFT JOIN docks d ON d.id = c.id AND amount::oid > 0",
    # Filters above full joins
    "SELECT c.id, d.id FROM crates c FULL JOIN docks d ON c.dock = coalesce(d.capacity, 0)"
    " WHERE coalesce(c.dock, d.capacity, 0) < 2",
    "SELECT * FROM (SELECT id, slot > 0 AS is_used FROM crates) c FULL JOIN docks d ON c.id = d.id AND is_used"
    " WHERE NOT coalesce(is_used, d.id IS NOT NULL)",
    # Window frames
    "SELECT id, sum(weight) OVER (ORDER BY dock RANGE BETWEEN 1 PRECEDING AND 0 PRECEDING) FROM crates",
    "SELECT id, sum(weight) OVER (ORDER BY dock::numeric(3,1) RANGE BETWEEN 0.0 FOLLOWING AND 2 FOLLOWING) FROM crates",
    "SELECT id, count(*) OVER (ORDER BY date '2020-01-01' + dock"
    " RANGE BETWEEN '0 days' FOLLOWING AND '1 day' FOLLOWING) FROM crates",
    "SELECT id, sum(weight) OVER (PARTITION BY dock, dock), sum(weight) OVER (PARTITION BY dock, slot) FROM crates",
    "SELECT c.id, count(*) OVER (PARTITION BY c.dock, d.id), count(*) OVER (PARTITION BY c.dock, c.slot)"
    " FROM crates c JOIN docks d ON c.dock = d.id",
    "SELECT id, first_value(id) OVER (ROWS BETWEEN CURRENT ROW AND CURRENT ROW) FROM crates",
    "SELECT max(n), max(total) FROM (SELECT row_number() OVER () AS n, sum(id::bigint) OVER (ROWS UNBOUNDED PRECEDING)"
    " AS total FROM (TABLE serials UNION ALL TABLE serials) u) s",
    "SELECT count(*) FROM (SELECT row_number() OVER () AS n, count(*) OVER (ROWS UNBOUNDED PRECEDING) AS m"
    " FROM serials) s WHERE n <> m",
    "SELECT id, count(*) OVER (ORDER BY t DESC RANGE BETWEEN '2 days' PRECEDING AND '1 day' PRECEDING),"
    " count(*) OVER (ORDER BY t::date RANGE BETWEEN '1 day' FOLLOWING AND '2 days' FOLLOWING) FROM"
    " (SELECT id, CASE dock WHEN 1 THEN timestamp 'infinity' WHEN 2 THEN '-infinity' END AS t FROM crates) s",
    # Correlated subqueries
    "SELECT id, EXISTS (SELECT FROM crates i WHERE i.id = o.id AND i.weight <> o.slot) FROM crates o",
    "SELECT id FROM crates o WHERE NOT EXISTS (SELECT FROM crates i WHERE o.slot IS DISTINCT FROM i.slot)",
    "SELECT id, (SELECT count(*) + o.slot FROM crates i WHERE i.id = o.dock AND i.dock = o.dock) FROM crates o",
    "SELECT id, slot > ANY (SELECT i.slot FROM crates i WHERE i.dock = o.dock) FROM crates o",
    "SELECT id, (SELECT sum(weight / slot) FROM crates c WHERE c.id = d.id) FROM docks d",
    "SELECT d.id, c.id FROM docks d LEFT JOIN LATERAL"
    " (SELECT id FROM crates WHERE dock = d.id ORDER BY weight DESC LIMIT 1) c ON true",
    "SELECT id FROM crates WHERE EXISTS (SELECT FROM unnest(tags) tag WHERE tag > 'c')",
    "SELECT d.id, c.id FROM docks d LEFT JOIN crates c"
    " ON c.dock = d.id AND c.weight = (SELECT max(weight) FROM crates i WHERE i.dock = c.dock)",
    "WITH w AS (TABLE docks) SELECT id, (SELECT count(*) FROM w FULL JOIN crates i USING (id) WHERE i.dock = o.dock)"
    " FROM crates o",
    # Expression rules
    "SELECT id FROM crates WHERE NOT (dock = slot OR (dock IS NULL AND slot IS NULL))",
    "SELECT id FROM crates WHERE weight * -1 <> (-2147483648)::int",
    "SELECT id FROM crates WHERE label LIKE 'ÿ_s'",
    "SELECT count(*) FROM crates a JOIN (crates a CROSS JOIN docks d (d1, d2)) j ON j.d1 = 1",
    "SELECT id, label ~ '(?:)e', label ~ 'e(?:)', label ~ 'ÿe|ÿe' FROM crates",
    # Operators that hold rows back, above a LIMIT that ends its input early
    "SELECT sum(n) FROM (SELECT count(*) AS n FROM (TABLE serials LIMIT 5000) s GROUP BY bucket) g",
    "SELECT count(*) FROM (SELECT s.id FROM serials s JOIN crates c ON c.id = bucket LIMIT 10) s WHERE id > 0",
    "SELECT count(*) FROM (SELECT id FROM serials GROUP BY id LIMIT 10) s JOIN (VALUES (0), (1)) v (k) ON k = id % 2",
    # The LIMIT gets its last rows from the flush of a filter, and then more from that of a join
    """SELECT count(*) FROM (SELECT a FROM generate_series(1, 100000) a JOIN generate_series(1, 4100) b ON b % 2 = a % 2
        WHERE a % 100000 = 7 LIMIT 10) s WHERE a % 5 = 2""",
    # A filter that holds rows back, below a join that the LIMIT stops in the middle of a chunk
    """SELECT count(q) FROM (SELECT b / a AS q FROM generate_series(1, 100000) a
        JOIN generate_series(1, 1000) b ON b % 100 = a % 100 WHERE a % 1000 = 0 OR a % 50000 > 20000 LIMIT 10000) s""",
    "SELECT count(*) FROM (SELECT n FROM generate_series(1, 2050) n JOIN docks ON id = n / 9000 + 1 LIMIT 10) s"
    " WHERE n > 0",
    # Joins above LIMIT and OFFSET
    "SELECT count(*) FROM (SELECT id FROM serials ORDER BY id LIMIT 5) s JOIN docks d USING (id) WHERE capacity = 1",
    "SELECT s.id FROM (SELECT id FROM serials ORDER BY id OFFSET 10) s JOIN docks d USING (id)",
    "SELECT count(*) FROM (SELECT id FROM serials OFFSET 1) s JOIN (VALUES (40000), (40001)) t (id) USING (id)",
    # Guarded expressions
    "SELECT sum(weight / slot) FILTER (WHERE slot > 0), sum(label::int) FILTER (WHERE label ~ '^[0-9]$') FROM crates",
    "SELECT id, max(weight / slot) FILTER (WHERE slot > 0) OVER (ORDER BY id) FROM crates",
    "SELECT array_agg(id ORDER BY weight / slot) FILTER (WHERE slot > 0) FROM crates",
    "SELECT id, coalesce(nullif(id, 1), 9 / slot), coalesce(weight, 9 / slot) FROM crates",
    "SELECT id, CASE WHEN slot > 0 THEN weight / slot IN (1, 2, 3, 4, 5, 6, 7, 20) END FROM crates",
    "SELECT id, coalesce(weight, (SELECT i.weight FROM crates i WHERE i.dock = o.dock)) FROM crates o",
    "SELECT id, CASE WHEN id > 9 THEN (SELECT id FROM docks) ELSE (SELECT id FROM docks WHERE id = dock) END"
    " FROM crates",
    "SELECT id, CASE WHEN id > 4 THEN (SELECT id FROM docks) END FROM crates",
    "SELECT id FROM docks d WHERE id = 1 OR (SELECT weight FROM crates WHERE dock = d.id) IS NULL",
    "SELECT id, id > 1 AND (SELECT weight FROM crates WHERE dock = d.id) IS NULL FROM docks d",
    "SELECT id, id > 2 OR weight * 100000000 > 0, slot BETWEEN 0 AND 1 AND acos(slot) > 1 FROM crates",
    "SELECT count(*) FILTER (WHERE slot > 0 AND make_date(2020, slot, 1) > '2020-01-01') FROM crates",
    "SELECT id FROM crates WHERE NOT (id < 3 AND weight * 100000000 > 0)",
    # The row that must not reach the subquery comes after the result has begun to stream.
    "SELECT id, id = 59999 OR (SELECT c.id FROM crates c WHERE c.dock * 59999 = s.id) IS NULL FROM serials s",
    # Columns that only the outer query guards
    "SELECT id, CASE WHEN slot > 0 THEN share END FROM (SELECT id, slot, weight / slot AS share FROM crates) s",
    "SELECT sum(share) FILTER (WHERE slot > 0), max(CASE WHEN id IN (2, 3) THEN number END) FROM shares",
    "WITH w AS (SELECT *, share + 1 AS next FROM shares) SELECT id, CASE WHEN slot <> 0 THEN next END FROM w",
    "SELECT d.id, share FROM docks d LEFT JOIN shares s USING (id)",
    # Analytic views
    "SELECT * FROM dock_totals",
    "SELECT * FROM dock_totals WHERE dock IS NULL",
    # Many grouping sets
    "SELECT dock, slot, label, tags, weight / 3.0, grouping(slot, tags, dock), count(*), count(DISTINCT slot),"
    " array_agg(id ORDER BY id) FROM crates GROUP BY CUBE (dock, slot, label, tags, weight / 3.0)",
    "SELECT dock, tags, grouping(id, dock), count(*), max(label) FROM crates WHERE id < 0"
    " GROUP BY GROUPING SETS ((), CUBE (id, dock, slot, label, tags))",
    "SELECT id, label, dock FROM crates GROUP BY id, CUBE (dock, slot, weight, tags, id + 1) HAVING slot IS NULL",
    f"SELECT count(*) FROM (SELECT FROM crates GROUP BY CUBE ({', '.join(f'id + {i}' for i in range(10))})) g",
    # Set operations that cast their operands
    "SELECT DISTINCT id + 9007199254740990 FROM crates UNION ALL SELECT 1::float8",
    # Ordered input
    "SELECT id, ARRAY(SELECT label FROM crates WHERE id > d.id ORDER BY dock DESC, slot NULLS FIRST) FROM docks d",
    "SELECT id, ARRAY(SELECT slot FROM crates WHERE id >= d.id ORDER BY -weight LIMIT 3 OFFSET 1) FROM docks d",
    f"SELECT k, md5(array_agg(n)::text), md5(string_agg(n::text, ',')) FROM {DESCENDING} GROUP BY k",
    f"WITH w AS (SELECT n FROM {DESCENDING} WHERE k < 9) SELECT md5(json_agg(n)::text) FROM w",
    "SELECT sum(n * position), sum(step) FROM"
    f" (SELECT n, row_number() OVER () AS position, lag(n) OVER () - n AS step FROM {DESCENDING}) t",
    f"SELECT md5(ARRAY(SELECT n FROM {DESCENDING})::text)",
    f"SELECT n, count(*) OVER (), (SELECT capacity FROM docks WHERE id = k) FROM {DESCENDING} LIMIT 1",
    f"WITH w AS MATERIALIZED (SELECT n, n AS m FROM {DESCENDING}) SELECT md5(array_agg(n)::text) FROM w",
    f"WITH w AS (SELECT n FROM {DESCENDING}) SELECT n, (SELECT count(*) FROM w) FROM w LIMIT 2 OFFSET 150000",
    f"SELECT md5(array_agg(n)::text) FROM {DESCENDING} WHERE k > (SELECT min(id) FROM docks WHERE id > k % 2)",
    "SELECT DISTINCT ON (bucket) bucket, id FROM (SELECT * FROM serials ORDER BY bucket, id % 7, id DESC) s",
    "SELECT DISTINCT ON (dock) dock, id, generate_series(1, 2) FROM crates ORDER BY dock, id",
    "SELECT id, upper(unnest(tags)) || label FROM crates ORDER BY id LIMIT 5 OFFSET 1",
    "SELECT string_agg(DISTINCT label, '|' ORDER BY label DESC), json_object_agg(id, slot ORDER BY -id) FROM crates",
    # Volatile functions
    f"SELECT count(*) {DRAWS} WHERE floor(random() * 3)::int IN (0, 1, 2)",
    f"SELECT count(*) {DRAWS} WHERE floor(random() * 2)::int = ANY (ARRAY[0, 1])",
    f"SELECT count(DISTINCT n) > 1500 {DRAWS}, docks WHERE random() < 0.5",
    f"WITH w AS (SELECT random() AS r {DRAWS}) SELECT count(*) FROM w a JOIN w b USING (r) LIMIT 1",
]  # fmt: skip

ROW_EXECUTOR_QUERIES = [
    "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT dock FROM r JOIN crates ON id = n)"
    " SELECT n, (SELECT capacity FROM docks WHERE id = n) FROM r LIMIT 3",
    "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT dock FROM r JOIN crates ON id = n)"
    " SELECT n FROM r WHERE n IN (SELECT id FROM docks) LIMIT 3",
    "WITH RECURSIVE r (n, k) AS ((SELECT id, 0 FROM serials ORDER BY id) UNION ALL SELECT n, 1 FROM r"
    " WHERE k = 0 AND n / 50 IN (1, 50, 51, 53, 57)) SELECT n FROM r WHERE k IN (1, 2, 3, 4, 5) LIMIT 2",
    "WITH RECURSIVE r (n) AS ((SELECT id FROM crates ORDER BY -id) UNION ALL SELECT n + 5 FROM r WHERE n < 9)"
    " SELECT n FROM r WHERE 100 / (n - 1) > 0 LIMIT 1",
    "SELECT (SELECT sum(c.id ORDER BY d.id) FROM docks d) FROM crates c",
    "SELECT (SELECT sum(coalesce(d.id * NULL, c.id)) FROM docks d) FROM crates c",
    "SELECT id, (SELECT count(*) FROM docks WHERE id = c.dock GROUP BY c.tags) FROM crates c",
    "SELECT id, (SELECT tag FROM unnest(tags) tag LIMIT 1) FROM crates",
    "SELECT tag FROM crates, unnest(tags) tag WHERE id = 4 LIMIT 1",
    # Frames that start after their end
    "SELECT id, count(*) OVER (ORDER BY id ROWS BETWEEN 1 PRECEDING AND 3 PRECEDING) FROM crates",
    "SELECT id, count(*) OVER (ORDER BY id GROUPS BETWEEN 3 FOLLOWING AND 1 FOLLOWING) FROM crates",
    "SELECT id, last_value(id) OVER (ORDER BY id RANGE BETWEEN 3 FOLLOWING AND 1 FOLLOWING EXCLUDE TIES) FROM crates",
    # Correlated subqueries
    "SELECT id, (SELECT max(slot) NOT IN (SELECT id FROM docks WHERE id < 0) FROM crates WHERE dock = d.id)"
    " FROM docks d",
    "SELECT id FROM crates o WHERE EXISTS (SELECT FROM (SELECT slot FROM crates WHERE o.weight > weight) i"
    " WHERE i.slot <> o.weight)",
    "SELECT id, (SELECT 1 FROM docks d WHERE d.id = c.id HAVING max(capacity) IS NULL) FROM crates c",
    "SELECT id, total FROM docks d, LATERAL (SELECT sum(weight) AS total FROM crates WHERE dock = d.id ORDER BY 1) s",
    "SELECT id, (WITH w AS (SELECT c.weight) SELECT (SELECT weight FROM w WHERE c.dock = 1 LIMIT 1)) FROM crates c",
    "SELECT id, (WITH w AS MATERIALIZED (SELECT id FROM docks WHERE id > c.slot) SELECT c.id NOT IN (TABLE w))"
    " FROM crates c",
    "SELECT id FROM docks d WHERE NOT EXISTS (SELECT FROM crates c WHERE c.dock = 1 AND NOT EXISTS"
    " (SELECT FROM serials s WHERE s.id = c.id AND s.bucket <= d.capacity))",
    "SELECT * FROM docks a, docks b JOIN LATERAL (SELECT a.id + b.id AS n) l ON n < 0 RIGHT JOIN docks c ON true",
    "SELECT c.id, d.id FROM crates c FULL JOIN docks d ON c.id = d.id AND c.weight > (SELECT min(id) FROM docks)",
    "SELECT id FROM crates WHERE (dock, weight) = (SELECT 1, max(capacity) FROM docks)",
    "WITH RECURSIVE a (n) AS (SELECT 1 UNION ALL (WITH RECURSIVE b (n) AS (SELECT 1 UNION ALL"
    " (TABLE a UNION ALL TABLE b)) TABLE b)) SELECT * FROM a LIMIT 3",
    "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT EXISTS (SELECT FROM r WHERE n = 5)",
    "SELECT generate_series(timestamp '2020-01-01', 'infinity', '1 day') LIMIT 2",
    "SELECT generate_series(1, generate_series(1, id)) FROM crates",
    "SELECT ARRAY(SELECT '1 2'::int2vector FROM docks)",
    "SELECT id, (SELECT count(*) FROM crates c WHERE c.dock = d.id + 9 GROUP BY ROLLUP (slot)) FROM docks d",
    "SELECT id, (SELECT variance(weight) FROM crates WHERE dock = d.id HAVING true) FROM docks d",
    "SELECT (SELECT half) FROM (SELECT 100 / weight AS half FROM crates) s GROUP BY half",
    # Guarded expressions
    "SELECT id, CASE WHEN slot > 0 THEN (SELECT c.weight / c.slot) END FROM crates c",
    "SELECT id, coalesce(weight, (SELECT max(label::int) FROM crates)) FROM crates",
    # Ordered input
    "SELECT id, string_agg(tag, '') FROM crates, unnest(tags) tag GROUP BY id",
    "SELECT id, ARRAY(SELECT upper(tag) FROM unnest(tags) tag) FROM crates",
    # Volatile functions
    f"SELECT count(DISTINCT (SELECT gen_random_uuid() WHERE n / 5000 = 0)) {DRAWS}",
    f"SELECT count(DISTINCT m) FROM (SELECT 0 * n AS zero {DRAWS}) z,"
    " LATERAL (SELECT m FROM generate_series(1, 3) m WHERE zero = 0 ORDER BY random() LIMIT 1) l",
    f"SELECT count(*) > 0 {DRAWS} WHERE random() < 0.4 AND random() > 0.6",
    f"SELECT sum(random()) = sum(random()) {DRAWS}",
    # Its reads: more rows than the primary's budget, backward, and by key and index often enough to copy the maps.
    "SELECT count(*), sum((SELECT sum(i.id) FROM serials i WHERE i.id IN (s.id + 1, s.id + 2) HAVING true))"
    " FROM serials s",
    "SELECT sum((SELECT max(id) FROM serials WHERE bucket = n % 120 AND id < n * 20 HAVING true))"
    " FROM generate_series(1, 3000) n",
    "SELECT (SELECT id FROM serials ORDER BY id DESC LIMIT 1 OFFSET 3000) FROM pg_namespace WHERE nspname = 'public'",
]  # fmt: skip

# DuckDB evaluates these subqueries for rows that do not need them, and fails. The row executor then has the answer.
RETRIED_QUERIES = [
    "SELECT count(*) FROM docks UNION ALL SELECT sum(weight / slot) FROM crates LIMIT 1",
    "SELECT id FROM crates WHERE id > 0 OR weight = (SELECT id FROM docks)",
    "SELECT id, id < 0 AND weight = (SELECT id FROM docks) FROM crates",
    "SELECT (SELECT id FROM docks) FROM crates WHERE weight < 0",
    "SELECT dock FROM crates GROUP BY dock HAVING count(*) > 5 AND max(weight) > (SELECT id FROM docks)",
    "SELECT CASE WHEN id > 9 THEN EXISTS (SELECT FROM crates WHERE weight = (SELECT id FROM docks)) END FROM crates",
    "SELECT id FROM crates WHERE slot = 0 OR weight / slot IN (SELECT capacity FROM docks)",
    "SELECT id FROM crates c WHERE slot = 0 OR EXISTS (SELECT FROM docks WHERE capacity > c.weight / c.slot)",
    "SELECT id, CASE WHEN id < 3 THEN (SELECT c.weight * 100000000) END FROM crates c",
    "SELECT id, share FROM crates, LATERAL (SELECT weight / slot AS share) l WHERE slot > 0",
    # A row needs these, so the error stays.
    "SELECT id FROM crates WHERE id > 1 OR weight = (SELECT id FROM docks)",
    "SELECT id FROM docks d WHERE id = 3 OR (SELECT weight FROM crates WHERE dock = d.id) IS NULL",
]

RACING_QUERIES = [
    "SELECT id FROM (SELECT id FROM crates ORDER BY id LIMIT 2) c JOIN (SELECT 3 AS id) t USING (id)",
    "SELECT sum(id) OVER () FROM (SELECT id FROM docks WHERE id = 9 UNION ALL SELECT id FROM crates) u",
    "SELECT count(DISTINCT n) FROM (SELECT bucket, row_number() OVER () AS n FROM"
    " (SELECT bucket FROM serials WHERE id < 9000 UNION ALL SELECT bucket FROM serials WHERE id > 51000) u) s"
    " LEFT JOIN docks ON id = bucket",
]

REFUSED_QUERIES = [
    "SELECT variance(1e70000 + id) FROM crates",
    "SELECT variance(n * 1e-9000) FROM generate_series(1, 3) n",
    "SELECT (SELECT min(i.id) FROM crates i GROUP BY GROUPING SETS (o.id, i.id) HAVING o.id = i.id) FROM crates o",
    "SELECT slot AS a, slot AS b FROM crates GROUP BY a, ROLLUP (b)",
]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    settings = ["scan_worker.thread_count=4", "scan_worker.memory_bytes=1073741824"]
    with run_cluster(tmp_path_factory.mktemp("cluster"), settings=settings) as started_cluster:
        yield started_cluster


@pytest.fixture(scope="module")
def connections(cluster, postgres):
    for url in (cluster.primary_url, postgres.url):
        run_psql(url, "-c", SCHEMA)
    run_psql(postgres.url, "-c", f"INSERT INTO serials {SERIAL_ROWS}", "-c", "ANALYZE")
    load_query_result(cluster, postgres, "serials", SERIAL_ROWS)
    options = "-c statement_timeout=300s"
    with cluster.connect_scan(options=options) as scan, postgres.connect(options=options) as reference:
        yield scan, reference


def assert_same_outcome(connections, query):
    actual, expected = (run_simple_query(connection, query) for connection in connections)
    assert actual == expected, actual.message
    assert expected.sqlstate in (None, "21000"), expected.message


def runs_on_duckdb(scan, query):
    """DuckDB draws boxes around the operators of a plan."""
    return scan.execute(f"EXPLAIN (COSTS off) {query}".encode()).fetchone()[0].startswith("┌")


@pytest.mark.parametrize("query", DUCKDB_QUERIES)
def test_query_on_duckdb(connections, query):
    assert_same_outcome(connections, query)
    assert runs_on_duckdb(connections[0], query)


@pytest.mark.parametrize("query", ROW_EXECUTOR_QUERIES)
def test_query_on_row_executor(connections, query):
    assert_same_outcome(connections, query)
    assert not runs_on_duckdb(connections[0], query)


@pytest.mark.parametrize("query", RETRIED_QUERIES)
def test_subquery_fails_only_for_a_row_that_needs_it(connections, query):
    assert_same_outcome(connections, query)


@pytest.mark.parametrize(
    "query",
    ["SELECT n, n IN (1, 5, 9, 22, 30) FROM {} LIMIT 3", "SELECT n FROM {} WHERE n % 7 IN (1, 2, 3, 4, 5) LIMIT 3"],
)
def test_long_in_list_keeps_the_order_of_a_large_sort(connections, query):
    for _ in range(3):
        assert_same_outcome(connections, query.format(DESCENDING))


def test_filter_with_a_constant_divisor_of_zero_fails(connections):
    query = "SELECT id FROM crates WHERE slot % (1 - 1) = 0"
    assert [run_simple_query(connection, query).sqlstate for connection in connections] == ["22012", "22012"]


def expect_timeout(reason):
    return pytest.mark.xfail(strict=True, raises=errors.QueryCanceled, reason=reason)


@pytest.mark.parametrize(
    "query",
    [
        f"{LONG_SERIES} SELECT n, (SELECT max(id) FROM docks) FROM r LIMIT 3",
        f"{LONG_SERIES} SELECT (SELECT n FROM r WHERE n > id LIMIT 1) FROM docks ORDER BY id",
        f"{LONG_SERIES} SELECT count(*) FROM docks WHERE EXISTS (SELECT 1 FROM r WHERE n > id LIMIT 1)",
        "WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n + 1 FROM r)"
        " SELECT n FROM r WHERE n NOT IN (SELECT id FROM docks) LIMIT 3",
        pytest.param(
            f"{LONG_SERIES} SELECT n FROM r WHERE n NOT IN (SELECT id FROM docks) LIMIT 3",
            marks=expect_timeout("the sort above the subquery's join reads all rows"),
        ),
        f"{LONG_SERIES} SELECT n FROM r WHERE n = 4 LIMIT 1",
        "WITH RECURSIVE r (n) AS (SELECT 3 UNION ALL SELECT dock FROM r JOIN crates ON id = n)"
        " SELECT n, (SELECT max(id) FROM docks) FROM r WHERE n > 1 LIMIT 1 OFFSET 1",
        pytest.param(
            f"{LONG_SERIES} SELECT n, sum(n) OVER (ROWS 1 PRECEDING) FROM r LIMIT 3",
            marks=pytest.mark.xfail(
                strict=True,
                raises=(errors.QueryCanceled, errors.OutOfMemory),
                reason="a window reads its whole partition first",
            ),
        ),
    ],
)
def test_limit_stops_a_recursion(request, connections, query):
    scan, reference = connections
    expected_rows = reference.execute(query).fetchall()
    timeout_ms = 2000 if request.node.get_closest_marker("xfail") else 30_000
    with scan.transaction():
        scan.execute(f"SET LOCAL statement_timeout = {timeout_ms}")
        assert scan.execute(query).fetchall() == expected_rows


@pytest.mark.parametrize(
    ("target", "condition"),
    [("n", "bucket IN (SELECT id FROM docks)"), ("(SELECT capacity FROM docks WHERE id = n)", "true")],
)
def test_limit_over_a_lateral_function_does_not_sort_all_rows(connections, target, condition):
    query = f"SELECT {target} FROM serials, generate_series(1, bucket) n WHERE {condition} LIMIT 100"
    plan = str(connections[0].execute(f"EXPLAIN {query}").fetchall())
    assert "TOP_N" in plan
    assert "ORDER_BY" not in plan.partition("TOP_N")[2]


def test_filter_of_a_left_join_is_evaluated_only_for_its_rows(connections):
    query = "SELECT count(*) FROM docks d LEFT JOIN serials s ON s.id = d.id WHERE 100 / coalesce(s.id, 0) > 1"
    scan, reference = connections
    assert reference.execute(query).fetchall() == scan.execute(query).fetchall()
    with pytest.raises(errors.DivisionByZero):
        scan.execute(query.replace("s.id = d.id", "s.id = -d.id"))


@expect_timeout("DuckDB joins all pairs of rows before the LIMIT")
def test_correlated_limit_with_an_inequality_stops_at_its_first_row(connections):
    scan = connections[0]
    first_id = "SELECT id FROM (TABLE serials ORDER BY -id) s WHERE id >= n LIMIT 1"
    with scan.transaction():
        scan.execute("SET LOCAL statement_timeout = 2000")
        assert scan.execute(f"SELECT min(({first_id})) FROM generate_series(1, 50000) n").fetchone() == (60000,)


@pytest.mark.xfail(
    strict=True,
    raises=(errors.ProgramLimitExceeded, errors.OutOfMemory),
    reason="DuckDB computes all rows of the function before the LIMIT",
)
def test_limit_stops_a_lateral_function(connections):
    query = "SELECT n FROM (TABLE serials ORDER BY id) s, LATERAL (SELECT generate_series(id, 100000) n) f LIMIT 2"
    assert connections[0].execute(query).fetchall() == [(1,), (2,)]


def test_join_of_more_columns_than_fit_in_a_block(cluster, connections):
    columns = ", ".join(f"c{index} text" for index in range(1500))
    with cluster.connect_primary() as primary:
        primary.execute(f"CREATE TABLE forms (id int PRIMARY KEY, {columns}); INSERT INTO forms VALUES (1)")
    lengths = ", ".join(f"length(t{index}::text)" for index in range(13))
    joins = " ".join(f"LEFT JOIN forms t{index + 1} ON t{index + 1}.id = t{index}.id" for index in range(12))
    assert connections[0].execute(f"SELECT {lengths} FROM forms t0 {joins}").fetchall() == [(1503,) * 13]


def test_prepared_statement_returns_to_duckdb_after_a_retry(connections):
    scan = connections[0]
    query = "SELECT count(*) FROM crates WHERE id > 0 OR weight = (SELECT id FROM docks WHERE id > %s)"
    assert scan.execute(query, [0], prepare=True).fetchone() == (5,)
    explain = f"EXPLAIN ANALYZE {query}"
    plans = [scan.execute(explain, [lowest_id], prepare=True).fetchall() for lowest_id in (0, 3)]
    assert ["┌" in str(plan) for plan in plans] == [False, True]


@pytest.mark.parametrize(("condition", "scan_count"), [("id = c.dock", 2), ("capacity = c.dock", 3)])
def test_guarded_lookup_by_unique_key_is_not_counted(connections, condition, scan_count):
    query = f"EXPLAIN SELECT id < 2 OR (SELECT id FROM docks WHERE {condition}) > 1 FROM crates c"
    assert str(connections[0].execute(query).fetchall()).count("SIDEDB_SCAN") == scan_count


@pytest.mark.parametrize("item", ["generate_series(1, 5000) n", "(SELECT id + 1 AS n FROM serials) s"])
def test_fallible_correlation_is_a_hash_join(connections, item):
    query = f"SELECT id, (SELECT count(*) FROM {item} WHERE n % 100 = o.bucket) FROM serials o WHERE id < 200"
    assert_same_outcome(connections, query)
    plan = "\n".join(line for (line,) in connections[0].execute(f"EXPLAIN {query}".encode()))
    assert "FILTER" not in plan, plan


@pytest.mark.parametrize("query", REFUSED_QUERIES)
def test_query_that_neither_executor_can_run_is_refused(connections, query):
    assert run_simple_query(connections[0], query).sqlstate == "0A000"


@pytest.mark.parametrize("query", RACING_QUERIES)
def test_result_does_not_depend_on_the_order_of_threads(cluster, connections, query):
    expected = run_simple_query(connections[1], query)

    def run_queries(_):
        with cluster.connect_scan() as scan:
            return [outcome for _ in range(40) if (outcome := run_simple_query(scan, query)) != expected]

    with ThreadPoolExecutor(6) as pool:
        assert not any(pool.map(run_queries, range(6)))


def test_parameter_that_duckdb_cannot_take_moves_the_statement(connections):
    query = "SELECT id, nth_value(weight, $1) OVER (ORDER BY id) FROM crates"
    for count in ("2", None, "1"):
        actual, expected = (run_prepared_statement(connection, query, [count]) for connection in connections)
        assert actual == expected


def test_equal_parameter_values_do_not_merge_grouping_keys(connections):
    keys = "weight / $1, weight / $2"
    query = f"SELECT {keys}, count(*) FROM crates GROUP BY ROLLUP ({keys}) ORDER BY 1, 2, 3"
    actual, expected = (RawCursor(each).execute(query, [100_000, 100_000]).fetchall() for each in connections)
    assert actual == expected
    cursor = RawCursor(connections[0])
    plans = [cursor.execute(f"EXPLAIN {query}", [7, divisor], prepare=True).fetchall() for divisor in (7, 8)]
    assert ["┌" in str(plan) for plan in plans] == [False, True]


def test_row_executor_reads_the_snapshot_and_obeys_timeouts(cluster, connections):
    query = "SELECT (SELECT sum(capacity) FROM docks WHERE id = n HAVING true) FROM generate_series(1, 1) n"
    with cluster.connect_scan() as scan:
        scan.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert scan.execute(query).fetchone() == (20,)
        run_psql(cluster.primary_url, "-c", "UPDATE docks SET capacity = 21 WHERE id = 1")
        assert scan.execute(query).fetchone() == (20,)
        scan.execute("COMMIT")
        assert scan.execute(query).fetchone() == (21,)
        run_psql(cluster.primary_url, "-c", "UPDATE docks SET capacity = 20 WHERE id = 1")
        assert run_simple_query(scan, f"{query}, LATERAL (SELECT FROM docks FOR UPDATE) d").sqlstate == "25006"
        scan.execute("SET statement_timeout = '200ms'")
        assert run_simple_query(scan, "SELECT sum(random()) FROM serials a, serials b").sqlstate == "57014"


@pytest.mark.parametrize(
    ("aggregate", "expected"),
    [
        ("string_agg((n / 100000)::text, '' ORDER BY n)", "".join(map(str, range(20)))),
        ("(array_agg((n / 100000)::text ORDER BY -n))[2]", "18"),
    ],
)
def test_ordered_aggregate_of_many_groups_fits_in_memory(connections, aggregate, expected):
    groups = f"SELECT {aggregate} AS value FROM generate_series(0, 1999999) n GROUP BY n % 100000"
    assert connections[0].execute(f"SELECT value, count(*) FROM ({groups}) s GROUP BY 1").fetchall() == [
        (expected, 100000)
    ]


def test_nan_in_scaled_numeric_column(cluster, postgres, connections):
    """The NaN of the large table is in its last row, so a streaming query meets it after many others."""
    schema = "CREATE TABLE few (id int PRIMARY KEY, price numeric(4,1)); "
    schema += "CREATE TABLE many (id int PRIMARY KEY, price numeric(10,2))"
    many_rows = (
        "SELECT id, CASE id WHEN 400000 THEN 'NaN' ELSE id % 9.0 END AS price FROM generate_series(1, 400000) id"
    )
    for url in (cluster.primary_url, postgres.url):
        run_psql(url, "-c", schema, "-c", "INSERT INTO few VALUES (1, 'NaN'), (2, 5), (3, NULL), (4, -1.5)")
    run_psql(postgres.url, "-c", f"INSERT INTO many {many_rows}")
    load_query_result(cluster, postgres, "many", many_rows)
    for query in (
        "SELECT *, price * 2, price::float8, price::text FROM few ORDER BY 2",
        "SELECT sum(price), min(price), max(price), avg(price) FILTER (WHERE id > 1) FROM few",
        "SELECT id FROM few WHERE price > 4",
        "SELECT id FROM few WHERE price = 'NaN' OR price IN (5, -1.5)",
        "SELECT few.price, count(*) FROM few JOIN many USING (price) GROUP BY ROLLUP (1)",
        "SELECT x::numeric(5,2) FROM (VALUES ('NaN'::float8), (1.005)) t (x)",
        "SELECT price FROM many",
        "SELECT id::numeric FROM serials UNION ALL SELECT sum(price) FROM many",
    ):
        assert_same_outcome(connections, query)
        assert runs_on_duckdb(connections[0], query), query


def test_recursive_query_meets_a_nan_in_a_late_iteration(cluster, connections):
    with cluster.connect_primary() as primary:
        primary.execute("""
            CREATE TABLE parts (id bigint PRIMARY KEY, parent int, price numeric(10, 2), name text);
            INSERT INTO parts SELECT n, n + 5000, CASE n WHEN 51111 THEN 'NaN' ELSE 1.0 END, n
            FROM generate_series(1, 60000) n""")
    query = """WITH RECURSIVE w AS (SELECT *, 0 AS depth FROM parts WHERE id <= 5000 UNION ALL
        SELECT p.*, depth + 1 FROM w {} parts p ON w.parent = p.id WHERE depth < 11) TABLE w"""
    for join in ["JOIN", "LEFT JOIN"] * 4:
        assert connections[0].execute(query.format(join)).rowcount == 60000
