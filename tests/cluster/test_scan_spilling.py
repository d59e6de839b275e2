"""Groupings are right when only some of their inputs spill."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors
from support.cluster import run_cluster
from support.postgres import load_query_result

LARGE_INPUT = "SELECT i FROM generate_series(1, 4000000) i"
SMALL_INPUT = "SELECT i FROM generate_series(1, 20000) i"


@pytest.fixture(scope="module")
def small_scan(tmp_path_factory):
    settings = ["scan_worker.thread_count=2", f"scan_worker.memory_bytes={128 << 20}"]
    with (
        run_cluster(tmp_path_factory.mktemp("cluster"), "--scan-workers=1", settings=settings) as cluster,
        cluster.connect_scan() as connection,
    ):
        yield connection


@pytest.mark.parametrize("thread_count", [1, 2])
def test_grouping_of_a_large_and_a_small_input(create_cluster, thread_count):
    settings = [f"scan_worker.thread_count={thread_count}", "scan_worker.memory_bytes=200000000"]
    with create_cluster("--scan-workers=1", settings=settings).connect_scan() as scan:
        for inputs in ([LARGE_INPUT, SMALL_INPUT], [SMALL_INPUT, LARGE_INPUT]):
            groups = f"SELECT count(*) AS n, max(i) AS m FROM ({' UNION ALL '.join(inputs)}) u GROUP BY i, i % 1000003"
            query = f"SELECT count(m), count(*) FILTER (WHERE n = 2) FROM ({groups}) g"
            assert scan.execute(query).fetchone() == (4_000_000, 20_000)


def test_groupings_fit_in_little_memory(create_cluster):
    settings = ["scan_worker.thread_count=1", "scan_worker.memory_bytes=100000000"]
    with create_cluster("--scan-workers=1", settings=settings).connect_scan() as scan:
        groups = f"SELECT count(*) AS n FROM ({LARGE_INPUT} UNION ALL {SMALL_INPUT}) u GROUP BY i"
        assert scan.execute(f"SELECT count(*), sum(n) FROM ({groups}) g").fetchone() == (4_000_000, 4_020_000)
        keys = "SELECT DISTINCT i FROM generate_series(1, 4000000::bigint) i"
        assert scan.execute(f"SELECT count(*) FROM ({keys}) g").fetchone() == (4_000_000,)
        counts = ", ".join(f"count(DISTINCT i % {divisor})" for divisor in range(1, 61))
        assert scan.execute(f"SELECT {counts} FROM ({SMALL_INPUT}) s").fetchone() == tuple(range(1, 61))


@pytest.mark.parametrize("thread_count", [1, 4])
def test_several_large_distinct_aggregates_spill(create_cluster, thread_count):
    settings = [f"scan_worker.thread_count={thread_count}", f"scan_worker.memory_bytes={128 << 20}"]
    counts = ", ".join(f"count(DISTINCT 'a key of column {index}: ' || i)" for index in range(6))
    with create_cluster("--scan-workers=1", settings=settings).connect_scan() as scan:
        assert scan.execute(f"SELECT {counts} FROM generate_series(1, 1000000) i").fetchone() == (1_000_000,) * 6
        rows = " UNION ALL ".join(["SELECT i FROM generate_series(1, 300000) i"] * 2)
        query = f"SELECT count(*), {counts} FROM ({rows}) u GROUP BY i % 2"
        assert scan.execute(query).fetchall() == [(300_000, *(150_000,) * 6)] * 2
        sets = ", ".join(f"'a key of set {index}: ' || i" for index in range(6))
        groups = f"SELECT count(*) AS n FROM ({rows}) u GROUP BY GROUPING SETS ({sets})"
        assert scan.execute(f"SELECT count(*), min(n), max(n) FROM ({groups}) g").fetchone() == (1_800_000, 2, 2)


def test_concurrent_groupings_spill(create_cluster):
    settings = ["thread_count=2", f"memory_bytes={128 << 20}", "scan_queue_timeout_ms=600000"]
    cluster = create_cluster("--scan-workers=1", settings=[f"scan_worker.{setting}" for setting in settings])

    def count_groups(_):
        groups = "SELECT DISTINCT lpad(i::text, 100) FROM generate_series(1, 500000) i"
        with cluster.connect_scan() as scan:
            return scan.execute(f"SELECT count(*) FROM ({groups}) g").fetchone()

    with ThreadPoolExecutor(12) as pool:
        assert list(pool.map(count_groups, range(12))) == [(500_000,)] * 12


def test_concurrent_sorts_stream_their_rows(create_cluster):
    settings = ["thread_count=2", f"memory_bytes={128 << 20}", "scan_queue_timeout_ms=600000"]
    cluster = create_cluster("--scan-workers=1", settings=[f"scan_worker.{setting}" for setting in settings])

    def count_rows(_):
        rows = "SELECT lpad(i::text, 200) AS v FROM generate_series(1, 500000) i ORDER BY -i OFFSET 1"
        with cluster.connect_scan() as scan:
            return scan.execute(f"SELECT right(v, 9) FROM ({rows}) s").rowcount

    with ThreadPoolExecutor(16) as pool:
        assert list(pool.map(count_rows, range(16))) == [499_999] * 16


def test_grouping_above_a_large_join_spills(create_cluster, postgres):
    settings = ["scan_worker.thread_count=2", f"scan_worker.memory_bytes={256 << 20}"]
    cluster = create_cluster("--scan-workers=1", settings=settings)
    with cluster.connect_primary() as primary:
        primary.execute("""CREATE TABLE orders (id bigint PRIMARY KEY, reference text);
            CREATE TABLE payments (id bigint PRIMARY KEY, order_id bigint, amount numeric(12, 2), note text)""")
    series = "FROM generate_series(0::bigint, 2299999) id"
    load_query_result(cluster, postgres, "orders", f"SELECT id, lpad(id::text, 18, 'B') AS reference {series}")
    payments = f"SELECT id, id * 7919 % 2300000 AS order_id, 1 AS amount, 'bank transfer ' || id AS note {series}"
    load_query_result(cluster, postgres, "payments", payments)
    groups = "SELECT sum(amount) AS total FROM orders o JOIN payments ON order_id = o.id GROUP BY reference"
    with cluster.connect_scan() as scan:
        for key in ("o.id", "note"):
            assert scan.execute(f"SELECT sum(total) FROM ({groups}, {key}) g").fetchone() == (2_300_000,)


def test_sort_with_a_large_offset_spills(create_cluster):
    settings = ["scan_worker.thread_count=2", f"scan_worker.memory_bytes={128 << 20}"]
    query = "SELECT i, lpad(i::text, 200) FROM generate_series(1, 1000000) i ORDER BY i DESC LIMIT 2 OFFSET 999990"
    with create_cluster("--scan-workers=1", settings=settings).connect_scan() as scan:
        assert [row[0] for row in scan.execute(query)] == [10, 9]


def test_limit_over_ordered_rows_lets_a_grouping_spill(small_scan):
    groups = "SELECT i, ARRAY[count(*), 0] AS counts FROM generate_series(1, 1000000) i GROUP BY i"
    query = f"({groups} ORDER BY i DESC LIMIT 2) UNION ALL ({groups} ORDER BY i LIMIT 2) LIMIT 3"
    assert [row[0] for row in small_scan.execute(query)] == [1_000_000, 999_999, 1]
    query = f"SELECT n FROM (SELECT unnest(counts) AS n FROM ({groups}) g) s LIMIT 3"
    assert small_scan.execute(query).fetchall() == [(1,), (0,), (1,)]


def test_limit_over_a_lateral_select_list_lets_a_grouping_spill(small_scan):
    groups = "SELECT ARRAY[count(*), 0] AS counts FROM generate_series(1, 1000000) i GROUP BY i"
    query = f"SELECT n FROM ({groups}) g, LATERAL (SELECT unnest(counts) AS n) s LIMIT 3"
    assert small_scan.execute(query).fetchall() == [(1,), (0,), (1,)]


def test_limit_over_lateral_values_lets_a_grouping_spill(small_scan):
    groups = "SELECT count(*) AS n FROM generate_series(1, 1000000) i GROUP BY i"
    query = f"SELECT v FROM ({groups}) g, LATERAL (VALUES (n), (0)) s (v) LIMIT 3"
    assert small_scan.execute(query).fetchall() == [(1,), (0,), (1,)]


def test_correlated_limit_beside_a_recursion_lets_a_grouping_spill(small_scan):
    query = """WITH RECURSIVE r (n) AS (SELECT 0 UNION ALL SELECT 1 FROM r WHERE n = 0), b (v) AS (VALUES (9), (0))
        SELECT sum(v) FROM (SELECT i, (SELECT v FROM b WHERE v <= i LIMIT 1) AS v
            FROM generate_series(1, 1000000) i JOIN r ON n = i % 2 GROUP BY 1, 2) g"""
    assert small_scan.execute(query).fetchone() == (9 * (1_000_000 - 8),)


@pytest.mark.parametrize("condition", ["EXISTS (SELECT 1 {})", "EXISTS (SELECT * {})", "(SELECT n {}) > 2"])
def test_correlated_limit_over_sorted_rows_lets_a_grouping_spill(small_scan, condition):
    rows = "FROM (SELECT n FROM generate_series(1, 4) n ORDER BY -n) s WHERE n % 2 = i % 2 LIMIT 1"
    groups = f"SELECT i, count(*) FROM generate_series(1, 1000000) i WHERE {condition.format(rows)} GROUP BY i"
    assert small_scan.execute(f"SELECT count(*) FROM ({groups}) g").fetchone() == (1_000_000,)


@pytest.mark.xfail(strict=True, raises=errors.OutOfMemory, reason="only the row executor keeps this order")
@pytest.mark.parametrize(
    "recursion",
    [
        "(SELECT generate_series(1, 2) ORDER BY 1) UNION ALL SELECT n + 2 FROM r WHERE n < 9",
        "SELECT 1 UNION ALL SELECT i FROM r JOIN generate_series(1, 9) i ON i = n + 1",
        "SELECT 1 UNION SELECT (n + 1) % 7 FROM r",
    ],
    ids=["sorted start", "join", "no condition"],
)
def test_limit_over_a_recursion_lets_a_grouping_spill(small_scan, recursion):
    group_count = f"SELECT count(*) FROM ({LARGE_INPUT} GROUP BY i) g"
    query = f"WITH RECURSIVE r (n) AS ({recursion}) SELECT n, ({group_count}) FROM r LIMIT 1"
    assert small_scan.execute(query).fetchall() == [(1, 4_000_000)]


@pytest.mark.xfail(strict=True, raises=errors.OutOfMemory, reason="only the row executor would stop the recursion")
def test_limit_over_a_filtered_recursion_lets_a_grouping_spill(small_scan):
    recursion = "WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT (n + 1) % 7 FROM r)"
    query = f"{recursion} SELECT n FROM r WHERE n < (SELECT count(*) FROM ({LARGE_INPUT} GROUP BY i) g) LIMIT 1"
    assert small_scan.execute(query).fetchall() == [(1,)]


@pytest.mark.xfail(strict=True, raises=errors.OutOfMemory, reason="only the row executor would stop the recursion")
def test_correlated_limit_over_a_recursion_lets_a_grouping_spill(small_scan):
    recursion = "WITH RECURSIVE r (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM r WHERE n < 9)"
    groups = f"{LARGE_INPUT} WHERE EXISTS (SELECT 1 FROM r WHERE n = i % 2 LIMIT 1) GROUP BY i"
    assert small_scan.execute(f"{recursion} SELECT count(*) FROM ({groups}) g").fetchone() == (4_000_000,)


def test_grouped_string_agg_spills(small_scan):
    groups = "SELECT string_agg(lpad(i::text, 200), '' ORDER BY i) AS s FROM generate_series(1, 1000000) i"
    assert small_scan.execute(f"SELECT max(length(s)) FROM ({groups} GROUP BY i % 100000) g").fetchone() == (2000,)


@pytest.mark.parametrize(
    "query",
    [
        pytest.param(
            """SELECT count(*), sum(length(a)), sum(length(b[2])), sum(c), sum(d) FROM (
                SELECT string_agg(v, '') AS a, array_agg(v ORDER BY i) FILTER (WHERE i % 2 = 0) AS b,
                    count(DISTINCT i % 4) FILTER (WHERE i % 3 = 0) AS c,
                    percentile_disc(0.5) WITHIN GROUP (ORDER BY i) AS d
                FROM input GROUP BY GROUPING SETS (nullif(i % 40001, 7), (i / 5000)::numeric / 2)) g""",
            id="lists",
        ),
        pytest.param(
            """SELECT md5(percentile_disc(0.3) WITHIN GROUP (ORDER BY v COLLATE "C" DESC)),
                percentile_cont(0.37) WITHIN GROUP (ORDER BY nullif(i % 1001, 5)) FILTER (WHERE i > 10),
                mode() WITHIN GROUP (ORDER BY (i % 7)::smallint DESC) FROM input""",
            id="percentiles",
        ),
    ],
)
def test_collecting_aggregates_spill(small_scan, postgres, query):
    query = f"WITH input AS (SELECT i, lpad(i::text, 400 + i % 5) AS v FROM generate_series(1, 400000) i) {query}"
    with postgres.connect() as reference:
        assert small_scan.execute(query).fetchall() == reference.execute(query).fetchall()


def test_sort_of_wide_rows_spills(small_scan):
    rows = "SELECT i, lpad(i::text, 1000) AS v FROM generate_series(1, 200000) i ORDER BY i % 1001, i"
    steps = f"SELECT v::int - lag(i) OVER () AS step FROM ({rows}) s"
    query = f"SELECT count(*) FROM ({steps}) w WHERE step = 1001"
    assert small_scan.execute(query).fetchone() == (200_000 - 1001,)


def test_partitioned_window_spills(create_cluster):
    settings = ["scan_worker.thread_count=1", f"scan_worker.memory_bytes={384 << 20}"]
    rows = """SELECT v, row_number() OVER (PARTITION BY i / 3 ORDER BY i DESC) AS rank
        FROM (SELECT i, lpad(i::text, 60) AS v FROM generate_series(0, 4499999) i) padded"""
    query = f"SELECT count(*) FROM ({rows}) s WHERE rank = 1 AND right(v, 7)::int % 3 = 2"
    with create_cluster("--scan-workers=1", settings=settings).connect_scan() as scan:
        assert scan.execute(query).fetchone() == (1_500_000,)


def test_sort_spills_after_a_small_input_has_ended(small_scan):
    rows = " UNION ALL ".join(
        f"SELECT {key} AS i, lpad(({key})::text, 200) AS v FROM generate_series(1, {row_count}) n"
        for key, row_count in [("n * 200 - 1", 5000), ("n * 7 % 1000003 * 2", 1_000_002)]
    )
    steps = f"SELECT i, v, lag(i) OVER () AS previous FROM ({rows} ORDER BY 1) s"
    query = f"SELECT count(*) FROM ({steps}) w WHERE i > previous AND v::int = i"
    assert small_scan.execute(query).fetchone() == (1_005_001,)


@pytest.mark.xfail(strict=True, raises=errors.OutOfMemory, reason="each thread pins several vectors of 2,048 rows")
def test_sort_of_very_wide_rows_spills(small_scan):
    rows = "SELECT lpad(i::text, 24000) AS v FROM generate_series(1, 10000) i ORDER BY -i OFFSET 1"
    assert small_scan.execute(f"SELECT count(*) FROM ({rows}) s WHERE length(v) > 0").fetchone() == (9999,)
