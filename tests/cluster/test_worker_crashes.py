"""A statement during which two scan workers have crashed fails. One whose workers were killed starts again."""

import contextlib
import os
import resource
from concurrent.futures import ThreadPoolExecutor
from signal import SIGABRT, SIGKILL

import pytest
from support.cluster import run_cluster, wait_until
from support.known_bugs import check_result, mark_known_bug
from support.sql_results import run_simple_query

WORKER_COUNT = 4
ROW_COUNT = 90_000
# Both need minutes. The first reads too few rows to be distributed.
OFFLOADED_QUERY = (
    "SELECT max(md5(repeat(md5(id || '-' || n), 2000))) FROM items, generate_series(1, 9999) n WHERE id < 999"
)
DISTRIBUTED_QUERY = "SELECT max(split_part(repeat('a', 5000000), 'a' || id, 2)) FROM items"
QUERY_CANCELED = "57014"
INTERNAL_ERROR = "XX000"


@pytest.fixture(scope="module")
def started_cluster(tmp_path_factory):
    options = [f"--scan-workers={WORKER_COUNT}", "--standbys=0", "--loaders=1"]
    settings = ["scan_worker.thread_count=1"]
    with run_cluster(tmp_path_factory.mktemp("cluster"), *options, settings=settings) as cluster:
        cluster.expected_exit_codes.add(-SIGABRT)
        with cluster.connect_primary() as connection:
            connection.execute("CREATE TABLE items (id int PRIMARY KEY)")
            connection.execute(f"INSERT INTO items SELECT generate_series(1, {ROW_COUNT})")
        yield cluster


@pytest.fixture
def cluster(started_cluster):
    yield started_cluster
    for node in started_cluster.list_nodes("scan_worker"):
        if node["state"] != "up":
            wait_until(lambda name=node["name"]: started_cluster.get_node(name)["pid"] is None, "the worker has exited")
            started_cluster.start_node(node["name"])
    wait_until(lambda: not list_workers(started_cluster, "active_queries"), "the statement has ended")
    wait_until(lambda: not list_workers(started_cluster, "active_fragments"), "its fragments have ended")


def list_workers(cluster, metric):
    """The process ids of the workers whose metric is not zero."""
    return {node["pid"] for node in cluster.list_nodes("scan_worker") if node["metrics"].get(metric)}


def count_abandoned_fragments(cluster):
    """By the coordinator, which has the test's connection."""
    (node,) = (node for node in cluster.list_nodes("scan_worker") if node["metrics"].get("connections"))
    return node["metrics"]["abandoned_fragments"]


def signal_worker(process_id, signal_number):
    resource.prlimit(process_id, resource.RLIMIT_CORE, (0, 0))
    os.kill(process_id, signal_number)


@contextlib.contextmanager
def start_statement(connection, statement):
    """Yields the future of its outcome."""
    with ThreadPoolExecutor(1) as executor:
        try:
            yield executor.submit(run_simple_query, connection, statement)
        finally:
            connection.cancel()


def check_outcome(outcome, expected_sqlstate):
    assert outcome.sqlstate == expected_sqlstate, outcome.message
    assert ("crashed while running the statement" in outcome.message) == (expected_sqlstate == INTERNAL_ERROR)


FAULTS = pytest.mark.parametrize(
    ("signal_numbers", "expected_sqlstate"),
    [((SIGABRT, SIGABRT), INTERNAL_ERROR), ((SIGKILL, SIGABRT, SIGKILL), QUERY_CANCELED)],
    ids=["two_crashes", "two_kills_and_one_crash"],
)


@FAULTS
def test_offloaded_statement_starts_again_unless_two_workers_crashed(cluster, signal_numbers, expected_sqlstate):
    failed_workers = set()

    def wait_for_next_worker():
        (process_id,) = wait_until(lambda: list_workers(cluster, "active_queries") - failed_workers, "a worker runs")
        return process_id

    with cluster.connect_primary(options="-c sidedb.statement_row_budget=100") as connection:
        with start_statement(connection, OFFLOADED_QUERY) as future:
            for signal_number in signal_numbers:
                process_id = wait_for_next_worker()
                failed_workers.add(process_id)
                signal_worker(process_id, signal_number)
            if expected_sqlstate == QUERY_CANCELED:
                wait_for_next_worker()
                connection.cancel()
            outcome = future.result(timeout=60)
        check_outcome(outcome, expected_sqlstate)
        # The crashes, which the workers may still report, preceded this statement.
        assert connection.execute("SELECT count(*) FROM items WHERE id < 999").fetchone() == (998,)


@FAULTS
def test_fragments_start_again_unless_two_workers_crashed(cluster, signal_numbers, expected_sqlstate):
    with cluster.connect_scan(options="-c sidedb.distribution=always") as connection:
        plan_query = "EXPLAIN ANALYZE SELECT count(*) FROM items"
        wait_until(lambda: f"workers={WORKER_COUNT}" in str(connection.execute(plan_query).fetchall()), "all work")
        with start_statement(connection, DISTRIBUTED_QUERY) as future:
            wait_until(lambda: len(list_workers(cluster, "active_fragments")) == WORKER_COUNT, "all run a fragment")
            victims = list_workers(cluster, "active_fragments") - list_workers(cluster, "connections")
            abandoned_count = count_abandoned_fragments(cluster)
            for process_id, signal_number in zip(victims, signal_numbers, strict=False):
                signal_worker(process_id, signal_number)
            if expected_sqlstate == QUERY_CANCELED:
                expected_count = abandoned_count + len(victims)
                wait_until(lambda: count_abandoned_fragments(cluster) >= expected_count, "their fragments start again")
                connection.cancel()
            check_outcome(future.result(timeout=60), expected_sqlstate)


@mark_known_bug("a kill for lack of memory looks like any other kill")
def test_statement_that_gets_each_of_its_workers_killed_leaves_one(cluster):
    killed_workers = set()
    with (
        cluster.connect_primary(options="-c sidedb.statement_row_budget=100") as connection,
        start_statement(connection, OFFLOADED_QUERY) as future,
    ):

        def kill_worker_unless_done():
            for process_id in list_workers(cluster, "active_queries") - killed_workers:
                killed_workers.add(process_id)
                signal_worker(process_id, SIGKILL)
            return future.done()

        wait_until(kill_worker_unless_done, "the statement has failed")
    check_result(len(killed_workers) < WORKER_COUNT, True)


@mark_known_bug("the first fragments start on all workers at once")
def test_defect_in_the_first_rows_of_a_distributed_query_spares_a_worker(cluster):
    """No fragment finishes, so such a defect would end each worker that has started one."""
    exposed_workers = set()

    def has_exposed_all_workers():
        exposed_workers.update(list_workers(cluster, "active_fragments"))
        return len(exposed_workers) == WORKER_COUNT

    with cluster.connect_scan(options="-c sidedb.distribution=always") as connection:
        plan_query = "EXPLAIN ANALYZE SELECT count(*) FROM items"
        wait_until(lambda: f"workers={WORKER_COUNT}" in str(connection.execute(plan_query).fetchall()), "all work")
        with start_statement(connection, DISTRIBUTED_QUERY), contextlib.suppress(AssertionError):
            wait_until(has_exposed_all_workers, "all run a fragment")
    check_result(len(exposed_workers) < WORKER_COUNT, True)
