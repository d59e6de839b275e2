"""`--since TIMESTAMP` for a time that occurs twice, and for one at which a commit was not yet durable."""

import contextlib
import itertools
import os
import re
import shutil
import signal
import struct
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

import psycopg
import pytest
from cluster.test_monitoring import read_url
from support.cluster import wait_until
from support.known_bugs import check_exit_code, mark_known_bug
from support.loading import get_load_state, run_failing_load, start_load, sum_loader_metric, write_csv

from faults.scenario import pause_node
from faults.test_log_recovery import compile_library, kill_nodes, query_rows, start_cluster_with_row, start_nodes


@pytest.fixture
def clock(tmp_path, monkeypatch):
    class Clock:
        """The wall clock of the nodes that start_nodes() starts."""

        path = tmp_path / "clock"
        library = compile_library("stopped_clock", tmp_path)

        def set_back(self, seconds):
            descriptor = os.open(self.path, os.O_WRONLY | os.O_CREAT)  # without truncation, because nodes map the file
            os.write(descriptor, struct.pack("qqq", 0, 0, seconds))
            os.close(descriptor)

        def start_nodes(self, cluster):
            with monkeypatch.context() as patch:
                patch.setenv("LD_PRELOAD", str(self.library))
                patch.setenv("STOPPED_CLOCK_FILE", str(self.path))
                start_nodes(cluster)

    return Clock()


def read_extract_time(cluster):
    """Over a second after the last commit."""
    return query_rows(cluster.connect_primary, "SELECT pg_sleep(1.5), clock_timestamp()::text")[0][1]


def assert_later_deletion_is_kept(cluster, extract_time):
    query_rows(cluster.connect_primary, "DELETE FROM t RETURNING k")
    options = ["--table=t", "--on-conflict=keep-newer", f"--since={extract_time}"]
    assert "precede --since" in cluster.run_command("load", *options, "-", input="k\n1\n", check=False).stderr
    assert query_rows(cluster.connect_primary, "TABLE t") == []
    cluster.run_command("load", *options, "--on-ambiguous=keep", "-", input="k\n1\n2\n")
    assert query_rows(cluster.connect_primary, "TABLE t") == [(2,)]


@pytest.mark.parametrize("replaces_log_directories", [False, True])
def test_restarted_log_nodes_notice_a_slower_primary(create_cluster, clock, replaces_log_directories):
    cluster = start_cluster_with_row(create_cluster, "--standbys=0")
    extract_time = read_extract_time(cluster)
    kill_nodes(cluster, "primary")
    kill_nodes(cluster, "log_node")
    start_nodes(cluster, excluded_names=["primary-1"])
    for node in cluster.list_nodes("log_node") if replaces_log_directories else []:
        wait_until(lambda: all(peer["state"] == "up" for peer in cluster.list_nodes("log_node")), "the log is up")
        cluster.kill_node(node["name"])
        shutil.rmtree(node["data_directory"])
        cluster.start_node(node["name"])
    clock.set_back(60)
    clock.start_nodes(cluster)
    assert_later_deletion_is_kept(cluster, extract_time)


def test_an_idle_primary_notices_that_its_clock_is_set_back(create_cluster, clock):
    cluster = start_cluster_with_row(create_cluster, "--standbys=0")
    kill_nodes(cluster, "primary")
    clock.set_back(0)
    clock.start_nodes(cluster)
    extract_time = read_extract_time(cluster)
    clock.set_back(60)
    assert_later_deletion_is_kept(cluster, extract_time)


def test_a_time_after_a_restart_of_all_nodes_is_exact(create_cluster):
    cluster = start_cluster_with_row(create_cluster, "--standbys=0")
    cluster.stop()
    cluster.start()
    query_rows(cluster.connect_primary, "DELETE FROM t RETURNING k")
    [(extract_time,)] = query_rows(cluster.connect_primary, "SELECT clock_timestamp()::text")
    with cluster.connect_primary() as connection:
        connection.execute("INSERT INTO t VALUES (2)")
        connection.execute("DELETE FROM t")
    options = ["--table=t", "--on-conflict=keep-newer", f"--since={extract_time}"]
    cluster.run_command("load", *options, "-", input="k\n1\n2\n")
    assert query_rows(cluster.connect_primary, "TABLE t") == [(1,)]


def test_a_commit_that_a_scan_could_not_see_yet_follows_the_extract(create_cluster):
    cluster = start_cluster_with_row(create_cluster, "--standbys=0", "--log-nodes=1")
    with cluster.connect_primary() as writer:
        writer.execute("BEGIN; DELETE FROM t")
        with pause_node(cluster, "log-1"):
            writer.pgconn.send_query(b"COMMIT")
            time.sleep(0.2)
            extract_time = datetime.now(UTC)
        assert writer.pgconn.get_result().status == psycopg.pq.ExecStatus.COMMAND_OK
        assert writer.pgconn.get_result() is None
    cluster.run_command("load", "--table=t", "--on-conflict=keep-newer", f"--since={extract_time}", "-", input="k\n1\n")
    assert query_rows(cluster.connect_primary, "TABLE t") == []


def test_a_time_at_which_the_last_commit_of_a_failed_primary_was_in_flight_is_refused(create_cluster):
    cluster = start_cluster_with_row(create_cluster, "--standbys=0", settings=["primary_lease_ms=3000"])
    with contextlib.closing(cluster.connect_primary()) as writer:
        writer.execute("BEGIN; DELETE FROM t")
        flush_lsn = max(node["metrics"]["flush_lsn"] for node in cluster.list_nodes("log_node"))
        with pause_node(cluster, "log-1"), pause_node(cluster, "log-2"):
            writer.pgconn.send_query(b"COMMIT")
            wait_until(lambda: cluster.get_node("log-3")["metrics"]["flush_lsn"] > flush_lsn, "log-3 has the commit")
            extract_time = datetime.now(UTC)
            cluster.kill_node("primary-1")
    wait_until(lambda: query_rows(cluster.connect_scan, "TABLE t") == [], "the log nodes commit the deletion")
    cluster.start_node("primary-1")
    options = ["--table=t", "--on-conflict=keep-newer", f"--since={extract_time}"]
    result = cluster.run_command("load", *options, "-", input="k\n1\n", check=False)
    assert query_rows(cluster.connect_primary, "TABLE t") == []
    assert "precede --since" in result.stderr


def restart_primary_during_commit(cluster, statement):
    """Returns a time of the outage, of which the log cannot tell whether it follows the commit of statement."""
    with contextlib.closing(cluster.connect_primary()) as writer:
        writer.execute("CREATE TABLE marker (k int PRIMARY KEY)")
        writer.execute(f"BEGIN; INSERT INTO marker VALUES (1); {statement}")
        flush_lsn = max(node["metrics"]["flush_lsn"] for node in cluster.list_nodes("log_node"))
        with pause_node(cluster, "log-1"), pause_node(cluster, "log-2"):
            writer.pgconn.send_query(b"COMMIT")
            wait_until(lambda: cluster.get_node("log-3")["metrics"]["flush_lsn"] > flush_lsn, "log-3 has the commit")
            cluster.kill_node("primary-1")
    wait_until(lambda: query_rows(cluster.connect_scan, "TABLE marker"), "the log nodes commit the transaction")
    outage_time = datetime.now(UTC)
    cluster.start_node("primary-1")
    query_rows(cluster.connect_primary, "SELECT 1")
    return outage_time


def load_extract(cluster, table, since, text, *options):
    arguments = [f"--table={table}", "--on-conflict=keep-newer", f"--since={since}", *options]
    return cluster.run_command("load", *arguments, "-", input=text, check=False)


def test_a_time_in_an_outage_is_refused_only_for_the_keys_of_the_last_commits(create_cluster):
    cluster = start_cluster_with_row(create_cluster, "--standbys=0", settings=["primary_lease_ms=3000"])
    with cluster.connect_primary() as connection:
        connection.execute("CREATE TABLE u (k int PRIMARY KEY, v int); INSERT INTO u SELECT generate_series(1, 4), 0")
        [earlier_lsn] = connection.execute("SELECT sidedb_current_lsn()").fetchone()
    statement = "UPDATE u SET v = 1 WHERE k = 1; DELETE FROM u WHERE k = 2; TRUNCATE t"
    outage_time = restart_primary_during_commit(cluster, statement)
    query_rows(cluster.connect_primary, "UPDATE u SET v = 2 WHERE k = 3 RETURNING k")
    for mode, key in itertools.product(["upsert", "update", "delete"], [1, 2]):
        result = load_extract(cluster, "u", outage_time, f"k,v\n{key},9\n4,9\n", f"--mode={mode}")
        assert result.returncode == 1 and "precede --since" in result.stderr
    assert "--on-ambiguous keep" in result.stderr
    assert "was truncated" in load_extract(cluster, "t", outage_time, "k\n1\n").stderr
    assert query_rows(cluster.connect_primary, "TABLE t") == []
    for since, value in [(outage_time, 5), (outage_time - timedelta(microseconds=1), 4), (earlier_lsn, 3)]:
        result = load_extract(cluster, "u", since, f"k,v\n3,{value}\n4,{value}\n5,{value}\n")
        assert result.returncode == 0, result.stderr
    assert query_rows(cluster.connect_primary, "TABLE u ORDER BY k") == [(1, 1), (3, 2), (4, 5), (5, 5)]
    assert load_extract(cluster, "u", outage_time, "k,v\n1,6\n2,6\n4,6\n", "--on-ambiguous=keep").returncode == 0
    assert query_rows(cluster.connect_primary, "TABLE u ORDER BY k") == [(1, 1), (3, 2), (4, 6), (5, 5)]


def test_on_ambiguous_decides_about_the_last_commits_but_not_about_later_extracts(create_cluster):
    cluster = start_cluster_with_row(create_cluster, "--standbys=0", settings=["primary_lease_ms=3000"])
    with cluster.connect_primary() as connection:
        connection.execute("CREATE TABLE u (k int PRIMARY KEY, v text)")
    outage_time = restart_primary_during_commit(cluster, "INSERT INTO u VALUES (1, 'committed')")
    query_rows(cluster.connect_primary, "INSERT INTO u VALUES (3, 'newer') RETURNING k")
    assert load_extract(cluster, "u", outage_time, "k,v\n2,later\n").returncode == 0

    def load_earlier_extract(keys, *options):
        text = "k,v\n" + "".join(f"{key},earlier\n" for key in keys)
        return load_extract(cluster, "u", outage_time - timedelta(microseconds=1), text, *options)

    def read_values():
        return [value for (value,) in query_rows(cluster.connect_primary, "SELECT v FROM u ORDER BY k")]

    assert "precede --since" in load_earlier_extract([1, 2]).stderr
    assert load_earlier_extract([1, 2, 3, 4], "--on-ambiguous=keep").returncode == 0
    assert "cannot be ordered" in load_earlier_extract([1, 2], "--on-ambiguous=overwrite").stderr
    assert read_values() == ["committed", "later", "newer", "earlier"]
    assert load_earlier_extract([1, 3], "--on-ambiguous=overwrite").returncode == 0
    assert read_values() == ["earlier", "later", "newer", "earlier"]
    assert load_extract(cluster, "u", outage_time, "k,v\n1,later\n", "--on-ambiguous=overwrite").returncode == 0
    assert read_values() == ["later", "later", "newer", "earlier"]


def restart_primary_after_reading_lsn(cluster):
    """Creates table u. Returns an LSN between the primary's last two commits, and a time in its outage."""
    primary = cluster.get_node("primary-1")

    def read_end_lsn():
        """Unlike `sidedb status`, this does not wait for the paused log nodes."""
        return int(re.search(r"(?m)^sidedb_end_lsn\S* (\d+)$", read_url(primary["metrics_url"]))[1])

    def start_commit(connection, key):
        previous_lsn = read_end_lsn()
        connection.pgconn.send_query(b"INSERT INTO t VALUES (%d)" % key)
        wait_until(lambda: read_end_lsn() > previous_lsn, f"the primary has appended the commit of key {key}")

    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(contextlib.closing(cluster.connect_primary())) for _ in range(2)]
        connections[0].execute("CREATE TABLE u (k int PRIMARY KEY, v text)")
        with pause_node(cluster, "log-1"), pause_node(cluster, "log-2"):
            start_commit(connections[0], 2)
            lsn = read_end_lsn()
            start_commit(connections[1], 3)
        for connection in connections:
            connection.pgconn.get_result()
        os.kill(primary["pid"], signal.SIGKILL)
    outage_time = datetime.now(UTC)
    cluster.stop()
    cluster.start()
    query_rows(cluster.connect_primary, "SELECT 1")
    return lsn, outage_time


def test_an_lsn_between_the_last_commits_does_not_overwrite_an_extract_of_the_outage(create_cluster):
    cluster = start_cluster_with_row(create_cluster, "--standbys=0", settings=["primary_lease_ms=10000"])
    lsn, outage_time = restart_primary_after_reading_lsn(cluster)
    for since, value in [(outage_time, "later"), (lsn, "earlier")]:
        result = load_extract(cluster, "u", since, f"k,v\n1,{value}\n")
        assert result.returncode == 0 or "cannot be ordered" in result.stderr
    assert query_rows(cluster.connect_primary, "TABLE u") == [(1, "later")]


def test_a_sealed_lsn_extract_does_not_overwrite_an_extract_of_the_outage(create_cluster, tmp_path):
    cluster = start_cluster_with_row(create_cluster, "--standbys=0", settings=["primary_lease_ms=10000"])
    lsn, outage_time = restart_primary_after_reading_lsn(cluster)
    path = write_csv(tmp_path / "a.csv", [[1, "earlier"], [2, "earlier"]], ["k", "v"])
    with cluster.connect_primary() as blocker:
        blocker.execute("BEGIN; INSERT INTO u VALUES (2, 'blocker')")
        with start_load(cluster, "--label=a", "--table=u", "--on-conflict=keep-newer", f"--since={lsn}", path) as load:
            wait_until(lambda: get_load_state(cluster, "a") == "sealed", "the earlier extract is sealed")
            result = load_extract(cluster, "u", outage_time, "k,v\n1,later\n")
            blocker.execute("ROLLBACK")
            load.communicate(timeout=300)
    if result.returncode == 0 and query_rows(cluster.connect_primary, "SELECT v FROM u WHERE k = 1") != [("later",)]:
        pytest.fail("the earlier extract has overwritten the later one")


def test_a_resumed_load_is_also_refused_for_the_keys_of_the_last_commits(create_cluster, tmp_path):
    cluster = start_cluster_with_row(create_cluster, "--standbys=0", settings=["primary_lease_ms=3000"])
    outage_time = restart_primary_during_commit(cluster, "DELETE FROM t")
    path = write_csv(tmp_path / "a.csv", [[1]], ["k"])
    arguments = ["--label=a", "--table=t", "--on-conflict=keep-newer", f"--since={outage_time}", path]
    with pause_node(cluster, "page-1"), start_load(cluster, *arguments):
        wait_until(lambda: sum_loader_metric(cluster, "mapped_rows") > 0, "the first run has a plan")
    assert "precede --since" in run_failing_load(cluster, *arguments)
    assert query_rows(cluster.connect_primary, "TABLE t") == []


def test_a_commit_that_was_acknowledged_beside_others_precedes_the_extract(create_cluster):
    cluster = start_cluster_with_row(create_cluster, "--standbys=0")
    writer_count = 8
    barrier = threading.Barrier(writer_count)

    def insert_key(connection, key):
        barrier.wait()
        connection.execute(f"INSERT INTO t VALUES ({key})")
        return datetime.now(UTC), key

    with contextlib.ExitStack() as stack, ThreadPoolExecutor(writer_count) as pool:
        connections = [stack.enter_context(cluster.connect_primary()) for _ in range(writer_count)]
        for first_key in range(100, 4100, 100):
            extract_time, key = min(pool.map(insert_key, connections, itertools.count(first_key)))
            assert load_extract(cluster, "t", extract_time, f"k\n{key}\n", "--mode=delete").returncode == 0
            assert connections[0].execute(f"SELECT k FROM t WHERE k = {key}").fetchall() == []


def test_a_time_after_the_last_commit_of_a_primary_stays_exact_across_restarts(create_cluster):
    cluster = start_cluster_with_row(create_cluster, "--standbys=0")
    query_rows(cluster.connect_primary, "DELETE FROM t RETURNING k")
    extract_time = read_extract_time(cluster)
    for _ in range(2):
        cluster.stop()
        cluster.start()
    cluster.run_command("load", "--table=t", "--on-conflict=keep-newer", f"--since={extract_time}", "-", input="k\n1\n")
    assert query_rows(cluster.connect_primary, "TABLE t") == [(1,)]


def assert_earlier_deletion_is_overwritten(cluster, extract_time):
    cluster.start_node("primary-1")
    query_rows(cluster.connect_primary, "SELECT 1")
    options = ["--table=t", "--on-conflict=keep-newer", f"--since={extract_time}"]
    check_exit_code(cluster.run_command("load", *options, "-", input="k\n1\n", check=False), "precede --since")
    assert query_rows(cluster.connect_primary, "TABLE t") == [(1,)]


# A heartbeat before the primary is killed hides these bugs, so their tests repeat until the first refusal.
MAXIMUM_ATTEMPT_COUNT = 50


@mark_known_bug("no heartbeat has reported the time of the last commit")
def test_a_time_in_the_outage_of_a_busy_primary_is_exact(create_cluster):
    cluster = start_cluster_with_row(create_cluster, "--standbys=0", settings=["primary_lease_ms=3000"])
    for _ in range(MAXIMUM_ATTEMPT_COUNT):
        process_id = cluster.get_node("primary-1")["pid"]
        query_rows(cluster.connect_primary, "DELETE FROM t RETURNING k")
        os.kill(process_id, signal.SIGKILL)
        assert_earlier_deletion_is_overwritten(cluster, datetime.now(UTC))


def delete_row_before_short_terms(cluster, term_count):
    """Returns a time between the deletion and term_count primaries that are killed just after their election."""
    query_rows(cluster.connect_primary, "DELETE FROM t RETURNING k")
    extract_time = read_extract_time(cluster)
    cluster.kill_node("primary-1")
    with cluster.connect_scan() as scan:
        for _ in range(term_count):
            previous_lsn = scan.execute("SELECT sidedb_current_lsn()").fetchone()
            with subprocess.Popen(cluster.build_command("serve", "--node", "primary-1")) as primary:
                try:
                    wait_until(
                        lambda lsn=previous_lsn: scan.execute("SELECT sidedb_current_lsn()").fetchone() != lsn,
                        "a term starts",
                    )
                finally:
                    primary.kill()
    return extract_time


def test_a_time_before_a_primary_that_fails_just_after_its_election_is_exact(create_cluster):
    cluster = start_cluster_with_row(create_cluster, "--standbys=0", settings=["primary_lease_ms=3000"])
    assert_earlier_deletion_is_overwritten(cluster, delete_row_before_short_terms(cluster, 1))


@mark_known_bug("the first records of two terms may hide a commit")
def test_a_time_before_two_primaries_that_fail_just_after_their_election_is_exact(create_cluster):
    cluster = start_cluster_with_row(create_cluster, "--standbys=0", settings=["primary_lease_ms=3000"])
    for _ in range(MAXIMUM_ATTEMPT_COUNT):
        assert_earlier_deletion_is_overwritten(cluster, delete_row_before_short_terms(cluster, 2))
