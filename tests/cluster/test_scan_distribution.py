"""Queries that several scan workers share: their answers and plans, and what happens when a worker fails."""

import contextlib
import os
import re
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors
from support.cluster import run_cluster, run_psql, wait_until
from support.postgres import load_query_result
from support.sql_results import run_simple_query

WORKER_COUNT = 4
ROW_COUNT = 120_000
RUNNING_STATEMENT_LIMIT = 16
MINIMUM_BACKUP_DELAY_SECONDS = 0.4
SCHEMA = """
CREATE TABLE sales (id int PRIMARY KEY, shop int, buyer bigint, price numeric(10, 2), exact numeric, weight float8,
                    label text, token uuid, day date, pause interval, tags int[]);
CREATE TABLE shops (id int PRIMARY KEY, region text);
INSERT INTO shops SELECT n, 'region ' || n % 7 FROM generate_series(2, 60) n;
"""
SALES = f"""
SELECT n AS id, nullif(n % 53, 0) AS shop, n::bigint * 7919 % 40009 AS buyer, (n % 977 / 4.0)::numeric(10, 2) AS price,
       nullif(n % 11, 3) * 1.5 AS exact, n % 64 / 8.0 AS weight, repeat(md5((n % 5000)::text), n % 3) AS label,
       md5(n::text)::uuid AS token, date '2020-01-01' + n % 400 AS day, n % 5 * interval '12 hours' AS pause,
       ARRAY[n % 3, n % 4] AS tags
FROM generate_series(1, {ROW_COUNT}) n
"""
# Queries by how their stages pass their rows on, from the first to the last. None accepts any stages.
QUERIES = {
    "gathered": [
        "SELECT count(*), sum(price), avg(price), min(day), max(token::text), bool_or(shop > 51) FROM sales",
        "SELECT sum(exact), avg(exact), avg(price * price * buyer), min(label), sum(pause) FROM sales",
        "SELECT count(*), sum(price), avg(exact), max(label) FROM sales WHERE buyer < 0",
        "SELECT shop, day, sum(price), grouping(day) FROM sales WHERE shop < 4 GROUP BY ROLLUP (1, 2)",
        "SELECT sum(a.price * b.weight) FROM sales a JOIN sales b USING (id) WHERE b.shop = 3 AND a.buyer > 9",
        "SELECT count(*) FROM (SELECT shop FROM sales UNION ALL SELECT id FROM shops) u",
        """WITH RECURSIVE r (n) AS (SELECT max(shop) FROM sales UNION SELECT id FROM r JOIN sales ON id = n /
           2) TABLE r""",
    ],
    "partitioned gathered": [
        "SELECT shop, count(*) FILTER (WHERE price > 9), sum(weight), avg(exact) FROM sales GROUP BY 1",
        "SELECT label, shop, min(price) FROM sales GROUP BY 1, 2 ORDER BY 3, 1, 2 LIMIT 9 OFFSET 2",
        "SELECT count(DISTINCT buyer), sum(DISTINCT buyer) FROM sales",
        "SELECT shop, count(DISTINCT day), count(DISTINCT label) FROM sales GROUP BY 1",
        "SELECT shop, md5(array_agg(id ORDER BY token)::text) FROM sales GROUP BY 1",
        "SELECT DISTINCT shop, label FROM sales WHERE id % 9 = 0",
        "SELECT DISTINCT ON (shop) shop, token FROM sales ORDER BY shop, buyer DESC, id",
        "SELECT max(rank), sum(rank) FROM (SELECT rank() OVER (PARTITION BY shop ORDER BY price) FROM sales) r",
    ],
    "partitioned partitioned gathered": [
        "SELECT shop, count(DISTINCT day), count(*) FROM sales GROUP BY 1",
        "SELECT count(*), count(shop), count(region) FROM sales FULL JOIN shops ON shops.id = shop",
        "SELECT count(*), sum(a.price - b.price) FROM sales a JOIN sales b USING (buyer)",
        "SELECT max(n) FROM (SELECT count(*) n FROM sales a JOIN sales b USING (buyer) GROUP BY buyer) g",
        "SELECT buyer FROM sales WHERE shop = 1 EXCEPT ALL SELECT id FROM sales WHERE shop < 50",
    ],
    None: [
        "SELECT DISTINCT shop, tags, pause FROM sales",
        # Lookup joins: repeated, NULL, sparse and extreme keys; no match; no build column; each kind of column.
        """SELECT b.label, count(*), sum(a.price), sum(b.exact), max(b.day), max(b.pause), max(b.token::text)
           FROM sales a JOIN (SELECT * FROM sales WHERE id < 300 LIMIT 999) b USING (shop) GROUP BY 1""",
        """SELECT a.id, b.id, upper(b.label), b.weight FROM sales a JOIN (SELECT * FROM sales WHERE id < 99 LIMIT 999) b
           ON a.buyer * 1000003 = b.buyer * 1000003""",
        # Keys without gaps, in descending order, beside a NULL key.
        """SELECT a.id, b.label, b.exact, b.day, b.weight FROM sales a
           JOIN (SELECT *, nullif(3030 - id, 0) AS key FROM sales WHERE id BETWEEN 10 AND 3030 LIMIT 9999) b
           ON a.id - 40 = b.key""",
        """SELECT count(*), min(region) FROM sales JOIN shops
           ON (shop - 27) * 341606371735362066 = (least(shops.id, 54) - 27) * 341606371735362066""",
        "SELECT count(*) FROM sales JOIN shops ON shops.id = shop AND region < 'a'",
        "SELECT count(*) FROM sales JOIN shops ON shops.id = -shop",
        "SELECT count(*), sum(price) FROM sales JOIN shops ON shops.id / 3 = shop",
        """SELECT nullif(a.region, 'region 1'), b.region, count(*) FROM sales JOIN shops a ON a.id = shop
           JOIN (SELECT id, nullif(region, 'region 2') AS region FROM shops LIMIT 99) b
           ON b.id = buyer % 70 GROUP BY 1, 2""",
        """WITH t AS MATERIALIZED (SELECT shop, max(buyer) AS top FROM sales GROUP BY 1) SELECT count(*) FROM
           sales JOIN t ON buyer = top WHERE top > (SELECT avg(top) FROM t)""",
        "SELECT id FROM shops s WHERE EXISTS (SELECT FROM sales WHERE shop = s.id AND buyer < s.id * 9)",
    ],
    "streamed": [
        "SELECT shop, count(DISTINCT day) FROM sales GROUP BY ROLLUP (1)",
        "SELECT id, token, label, tags FROM sales WHERE upper(label) LIKE '%AB1%'",
        "SELECT id, sum(price) FROM sales WHERE buyer < 50 GROUP BY id",
    ],
    "broadcast partitioned gathered": [
        "SELECT region, sum(price) FROM sales JOIN shops ON shops.id = shop GROUP BY 1",
    ],
    "broadcast gathered": [
        "SELECT count(*), count(region) FROM sales LEFT JOIN shops ON shops.id = shop",
        "SELECT count(*) FROM sales WHERE shop NOT IN (SELECT nullif(id, 60) FROM shops)",
    ],
}
PLANS = {query: plan for plan, queries in QUERIES.items() for query in queries}
# About a second of CPU time for all rows.
SLOW_EXPRESSION = "length(md5(repeat(id::text, 600)))"
ENDLESS_QUERY = "SELECT shop, max(split_part(repeat('a', 5000000), 'a' || id, 2)) FROM sales GROUP BY 1"


def load_sales(cluster, postgres):
    run_psql(cluster.primary_url, "-c", SCHEMA)
    load_query_result(cluster, postgres, "sales", SALES)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, postgres):
    options = [f"--scan-workers={WORKER_COUNT}", "--standbys=0", "--loaders=1"]
    with run_cluster(
        tmp_path_factory.mktemp("cluster"), *options, settings=["force_distribution=1"]
    ) as started_cluster:
        load_sales(started_cluster, postgres)
        run_psql(postgres.url, "-c", SCHEMA, "-c", f"INSERT INTO sales {SALES}", "-c", "ANALYZE")
        yield started_cluster


@pytest.fixture
def scan(cluster):
    """A connection whose worker uses all the others."""
    with cluster.connect_scan() as connection:
        wait_until(
            lambda: list_stages(connection, "SELECT count(*) FROM sales")[0]["workers"] == WORKER_COUNT, "all work"
        )
        yield connection


def list_stages(connection, query):
    """From the first to the last: the word for each one's output, and its figures."""
    lines = [row[0] for row in connection.execute(f"EXPLAIN ANALYZE {query}".encode()) if row[0].startswith("Stage")]
    return [
        {"output": re.search(r", (\w+)", line)[1]}
        | {name: int(value) for name, value in re.findall(r"(\w+)=(\d+)", line)}
        for line in reversed(lines)
    ]


def read_metric(cluster, name):
    return {node["name"]: node["metrics"].get(name, 0) for node in cluster.list_nodes("scan_worker")}


def list_other_workers(cluster):
    """All but the one that has the test's connection."""
    wait_until(lambda: sum(read_metric(cluster, "connections").values()) == 1, "earlier connections are closed")
    return [name for name, count in read_metric(cluster, "connections").items() if count == 0]


def wait_until_released(cluster):
    metrics = ("active_fragments", "held_outputs")
    wait_until(lambda: not any(any(read_metric(cluster, name).values()) for name in metrics), "no fragment is left")


@contextlib.contextmanager
def restart_afterwards(cluster, name):
    """Yields the node's process id."""
    process_id = cluster.get_node(name)["pid"]
    try:
        yield process_id
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.kill(process_id, signal.SIGKILL)
        wait_until(lambda: cluster.get_node(name)["pid"] is None, f"{name} has exited")
        cluster.start_node(name)


@pytest.mark.parametrize("query", PLANS)
def test_stages_give_the_answer_of_postgres(scan, postgres, query):
    with postgres.connect() as reference:
        expected = run_simple_query(reference, query)
    assert expected.rows, expected.message

    def list_stages_without_backups():
        """Returns None if a busy machine delayed a worker for so long that backups may have done all its work."""
        start_time = time.monotonic()
        actual = run_simple_query(scan, query)
        assert actual == expected, actual.message
        stages = list_stages(scan, query)
        is_delayed = time.monotonic() - start_time >= MINIMUM_BACKUP_DELAY_SECONDS
        return None if is_delayed and any(stage["abandoned"] for stage in stages) else stages

    stages = wait_until(list_stages_without_backups, "no fragment is abandoned")
    assert max(stage["workers"] for stage in stages) == WORKER_COUNT
    assert PLANS[query] in (None, " ".join(stage["output"] for stage in stages))


def test_explain_reports_the_rows_and_bytes_of_stages(scan):
    query = "SELECT count(*) FROM (SELECT DISTINCT token FROM sales) tokens"
    partitioned, gathered = list_stages(scan, query)
    assert (partitioned["rows"], gathered["rows"]) == (ROW_COUNT, gathered["fragments"])
    assert 16 * ROW_COUNT <= partitioned["bytes"] < 17 * ROW_COUNT
    assert "Stage 1: divided by key range, partitioned into 4 buckets" in [
        row[0] for row in scan.execute(f"EXPLAIN {query}")
    ]


def test_small_query_stays_on_one_worker(scan):
    scan.execute("SET sidedb.distribution = auto")
    assert list_stages(scan, "SELECT shop, count(*) FROM sales GROUP BY 1") == []


def test_rows_of_a_key_range_are_not_exchanged(tmp_path):
    options = ["--scan-workers=2", "--standbys=0", "--loaders=1"]
    with run_cluster(tmp_path, *options, settings=["minimum_shard_bytes=100000"]) as cluster:
        run_psql(cluster.primary_url, "-c", "CREATE TABLE readings (site int, id int, PRIMARY KEY (site, id))")
        path = tmp_path / "readings.csv"
        path.write_text("site,id\n" + "".join(f"1,{number}\n" for number in range(3_000_000)))
        cluster.run_command("load", "--table=readings", path)
        with cluster.connect_scan() as connection:

            def count_stages(condition):
                plan = connection.execute(f"EXPLAIN SELECT * FROM readings WHERE {condition}")
                return sum(line.startswith("Stage") for (line,) in plan)

            connection.execute("SET sidedb.distribution = auto")
            wait_until(lambda: count_stages("site = 1 AND id % 9 = 0") == 1, "a filtered scan is distributed")
            assert count_stages("site > 0 AND id > 9") == 1
            assert count_stages("site > 0") == 0
            assert count_stages("site = 1 AND id BETWEEN 9 AND 2999990") == 0


def test_limit_ends_a_streamed_stage_early(scan):
    (stage,) = list_stages(scan, "SELECT id FROM sales WHERE price > 1 LIMIT 5")
    assert (stage["fragments"], stage["rows"]) == (1, 5)


def test_fragments_use_the_time_zone_of_the_session(scan):
    scan.execute("SET TIME ZONE 'Asia/Tokyo'")
    assert scan.execute("SELECT min(day::timestamptz::text) FROM sales").fetchone() == ("2020-01-01 00:00:00+09",)


def test_fragments_read_the_position_of_the_statement(cluster, scan):
    query = "SELECT count(*) FROM sales WHERE day IS NOT NULL"
    with cluster.connect_primary() as primary:
        scan.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        primary.execute(
            "ALTER TABLE sales RENAME day TO renamed_day; INSERT INTO sales (id, renamed_day) VALUES (0, now())"
        )
        try:
            assert scan.execute(query).fetchone() == (ROW_COUNT,)
        finally:
            primary.execute("ALTER TABLE sales RENAME renamed_day TO day; DELETE FROM sales WHERE id = 0")


@pytest.mark.parametrize(
    ("expression", "sqlstate"), [("1 / (id - 99999)", "22012"), ("id * 20000", "22003"), ("label::int", "22P02")]
)
def test_error_of_a_fragment_keeps_its_sqlstate(cluster, scan, expression, sqlstate):
    assert run_simple_query(scan, f"SELECT shop, max({expression}) FROM sales GROUP BY 1").sqlstate == sqlstate
    wait_until_released(cluster)


def test_nan_in_any_fragment_starts_the_query_again(cluster, scan):
    with cluster.connect_primary() as primary:
        primary.execute(f"INSERT INTO sales (id, shop, price) VALUES ({ROW_COUNT + 1}, 1, 'NaN')")
        try:
            assert scan.execute("SELECT sum(price)::text FROM sales").fetchone() == ("NaN",)
            prices = [row[0] for row in scan.execute("SELECT price::text, token, label FROM sales WHERE shop > 0")]
            assert prices.count("NaN") == 1
        finally:
            primary.execute(f"DELETE FROM sales WHERE id > {ROW_COUNT}")


def test_cancel_and_timeout_reach_every_fragment(cluster, scan):
    with ThreadPoolExecutor(1) as executor:
        result = executor.submit(scan.execute, ENDLESS_QUERY)
        wait_until(lambda: all(read_metric(cluster, "active_fragments").values()), "all workers run a fragment")
        scan.cancel_safe()
        with pytest.raises(errors.QueryCanceled, match="user request"):
            result.result()
    wait_until_released(cluster)
    scan.execute("SET statement_timeout = 300")
    with pytest.raises(errors.QueryCanceled, match="statement timeout"):
        scan.execute(ENDLESS_QUERY)
    wait_until_released(cluster)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
@pytest.mark.parametrize(
    "query",
    [
        f"SELECT sum(n), count(*) FROM (SELECT buyer, sum({SLOW_EXPRESSION}) / 32 AS n FROM sales GROUP BY 1) g",
        f"SELECT count(*), count(DISTINCT buyer) FROM (SELECT buyer FROM sales WHERE {SLOW_EXPRESSION} > 0 OFFSET 0) s",
    ],
)
def test_fragments_of_a_failed_worker_run_elsewhere(cluster, scan, query, signal_number):
    victim = list_other_workers(cluster)[0]
    abandoned_counts = read_metric(cluster, "abandoned_fragments")
    with restart_afterwards(cluster, victim) as process_id, ThreadPoolExecutor(1) as executor:
        # The worker is stopped first, so that it cannot finish its fragment before the signal.
        os.kill(process_id, signal.SIGSTOP)
        result = executor.submit(scan.execute, query)
        time.sleep(0.2)
        os.kill(process_id, signal_number)
        assert result.result().fetchone() == (ROW_COUNT, 40009)
    assert any(count > abandoned_counts[name] for name, count in read_metric(cluster, "abandoned_fragments").items())


def test_slow_worker_is_overtaken_by_backups(cluster, scan):
    process_id = cluster.get_node(list_other_workers(cluster)[0])["pid"]
    has_finished = threading.Event()
    running_seconds = []

    def throttle_worker():
        """The pauses are too short for the worker to be taken for dead."""
        resume_time = time.monotonic()
        while not has_finished.is_set():
            os.kill(process_id, signal.SIGSTOP)
            running_seconds.append(time.monotonic() - resume_time)
            has_finished.wait(0.2)
            resume_time = time.monotonic()
            os.kill(process_id, signal.SIGCONT)
            time.sleep(0.002)

    def run_beside_throttled_worker():
        """Returns None if a busy machine delayed the pauses, so that the worker was not slow."""
        running_seconds.clear()
        (stage,) = list_stages(scan, f"SELECT sum({SLOW_EXPRESSION}) FROM sales")
        return stage if max(running_seconds, default=0) < 0.02 else None

    with ThreadPoolExecutor(1) as executor:
        executor.submit(throttle_worker)
        try:
            stage = wait_until(run_beside_throttled_worker, "the pauses are on time")
            assert scan.execute(f"SELECT sum({SLOW_EXPRESSION}) FROM sales").fetchone() == (32 * ROW_COUNT,)
        finally:
            has_finished.set()
    assert stage["abandoned"] > 0 and stage["workers"] == WORKER_COUNT - 1


@pytest.mark.parametrize("key", ["token", "gen_random_uuid()"])
def test_lost_output_is_computed_again(cluster, scan, key):
    """With random keys, the new output has other rows in each bucket, so consumers that had finished must run again."""
    # The second stage is slow only for the rows with a NULL key, which are in one bucket.
    query = f"""
        SELECT count(*), sum(id), sum(CASE WHEN key IS NULL THEN {SLOW_EXPRESSION} * sign(position)::int END)
        FROM (SELECT id, key, row_number() OVER (PARTITION BY key) AS position
              FROM (SELECT id, CASE WHEN id % 2 = 0 THEN {key} END AS key FROM sales) keys) positions"""
    expected_row = (ROW_COUNT, ROW_COUNT * (ROW_COUNT + 1) // 2, 16 * ROW_COUNT)
    # The slow bucket is on the worker before the coordinator, which this connection would often exclude.
    scan.close()

    def kill_last_consumer():
        """Returns false if the query had ended before, or the slow bucket was on a worker with a connection."""
        with cluster.connect_scan() as connection, ThreadPoolExecutor(1) as executor:
            initial_count = sum(read_metric(cluster, "completed_fragments").values())
            result = executor.submit(connection.execute, query)
            victim = None
            while not result.done() and not victim:
                metrics = {node["name"]: node["metrics"] for node in cluster.list_nodes("scan_worker")}
                if (
                    sum(each["completed_fragments"] for each in metrics.values()) - initial_count
                    >= 2 * WORKER_COUNT - 1
                ):
                    victim = next(
                        (
                            name
                            for name, each in metrics.items()
                            if each["active_fragments"] and not each["connections"]
                        ),
                        None,
                    )
            with restart_afterwards(cluster, victim) if victim else contextlib.nullcontext() as process_id:
                if victim:
                    os.kill(process_id, signal.SIGKILL)
                assert result.result().fetchone() == expected_row
        return victim

    wait_until(kill_last_consumer, "a worker was killed during the second stage")
    wait_until_released(cluster)


def test_workers_drop_the_fragments_of_a_dead_coordinator(cluster, scan):
    (coordinator,) = read_metric(cluster, "connections").keys() - list_other_workers(cluster)
    scan.pgconn.send_query(ENDLESS_QUERY.encode())
    wait_until(lambda: all(read_metric(cluster, "active_fragments").values()), "all workers run a fragment")
    with restart_afterwards(cluster, coordinator):
        pass
    scan.close()
    wait_until_released(cluster)


def test_short_query_does_not_wait_for_long_ones(create_cluster, postgres):
    cluster = create_cluster("--scan-workers=1", "--loaders=1", settings=["force_distribution=1"])
    load_sales(cluster, postgres)
    with contextlib.ExitStack() as stack:
        for _ in range(RUNNING_STATEMENT_LIMIT):
            busy = stack.enter_context(contextlib.closing(cluster.connect_scan()))
            busy.pgconn.send_query(b"SELECT count(*) FROM sales a, sales b WHERE a.buyer + b.buyer < 0 AND a.shop > 0")
        wait_until(lambda: sum(read_metric(cluster, "active_queries").values()) == RUNNING_STATEMENT_LIMIT, "all run")
        with cluster.connect_scan() as connection:
            assert connection.execute("SELECT count(*) FROM shops").fetchone() == (59,)
        assert sum(read_metric(cluster, "completed_queries").values()) == 1


def test_outputs_spill_and_fragments_obey_the_memory_limit(create_cluster, postgres):
    settings = ["force_distribution=1", "scan_worker.memory_bytes=100000000", "scan_worker.thread_count=1"]
    cluster = create_cluster("--loaders=1", settings=settings)
    load_sales(cluster, postgres)
    # Each worker's output is about 60 MB, and a quarter of memory_bytes holds outputs.
    noise = " || ".join(["gen_random_uuid()::text"] * 28)
    query = f"""SELECT sum(n), sum(length(noise)) FROM (SELECT noise, count(*) OVER (PARTITION BY id + 1) AS n
                FROM (SELECT id, {noise} AS noise FROM sales) s) w"""
    with cluster.connect_scan() as connection:

        def run_query_and_check_spills():
            """A backup may do the work of a delayed worker, which then has no output."""
            assert connection.execute(query).fetchone() == (ROW_COUNT, ROW_COUNT * 28 * 36)
            wait_until_released(cluster)
            return all(read_metric(cluster, "spilled_outputs").values())

        wait_until(run_query_and_check_spills, "each worker has spilled an output")
        with pytest.raises(errors.OutOfMemory):
            connection.execute("SELECT max(repeat(token::text, 100000)) FROM sales")
    wait_until_released(cluster)
    wait_until(lambda: not list(cluster.directory.glob("data/scan-*/spill/exchange-*")), "the spill files are removed")
