"""Lost, paused and rolled-back primaries, log nodes and page servers."""

import concurrent.futures
import contextlib
import functools
import random
import shutil

import psycopg
import pytest
from support.bookings import load_tables, run_pgbench
from support.cluster import run_psql, wait_until
from support.loading import get_load_state, read_rows, run_load

from faults.injector.nodes import flip_byte
from faults.recorder.sql_connection import SqlConnection, SqlError
from faults.scenario import (
    NEW_ROWS,
    OLD_ROWS,
    assert_rows,
    destroy_node,
    get_data_directory,
    list_load_arguments,
    pause_node,
    start_loaded_cluster,
    start_sealed_load,
    wait_for_recovery,
)


def test_killing_every_process_keeps_commits_and_published_loads_only(create_cluster, check_clients):
    cluster = start_loaded_cluster(create_cluster)
    with check_clients(cluster):
        with start_sealed_load(cluster) as (load, _):
            load.kill()
            cluster.stop()
        cluster.start()
        assert_rows(cluster, OLD_ROWS)
    assert (get_load_state(cluster, "old"), get_load_state(cluster, "new")) == ("published", None)
    assert_rows(cluster, OLD_ROWS)


def test_no_booking_fails_while_a_log_node_and_a_page_server_go_down(create_cluster):
    cluster = create_cluster(settings=["primary.cache_bytes=65536", "page_server_timeout_ms=3600000"])
    load_tables(cluster)
    run_bookings = functools.partial(run_pgbench, cluster.primary_url, "--protocol=prepared", "--client=4")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        initial_lsn = cluster.get_status()["commit_lsn"]
        bookings = executor.submit(run_bookings, "--transactions=1000", "--rate=500")
        wait_until(
            lambda: bookings.done() or cluster.get_status()["commit_lsn"] > initial_lsn + 10_000, "bookings commit"
        )
        cluster.kill_node("log-1")
        cluster.kill_node("page-1")
        bookings.result()
    run_bookings("--transactions=200")
    assert cluster.get_status()["under_replicated_shards"] > 0


def test_a_paused_primary_neither_reads_nor_commits_after_a_failover(create_cluster, check_clients):
    cluster = start_loaded_cluster(create_cluster)
    old_primary = cluster.list_nodes("primary")[0]["name"]
    with check_clients(cluster) as recorder, contextlib.ExitStack() as stack:
        reader, writer = (stack.enter_context(contextlib.closing(cluster.connect_primary())) for _ in range(2))
        assert reader.execute("SELECT counter FROM items WHERE id = 1").fetchone() == (0,)
        writer.execute("BEGIN; UPDATE items SET counter = 100 WHERE id = 1")
        with pause_node(cluster, old_primary):
            wait_until(lambda: cluster.list_nodes("primary")[0]["name"] != old_primary, "the standby takes over")
            with cluster.connect_primary(connect_timeout=2) as connection:
                connection.execute("UPDATE items SET counter = counter + 1 WHERE id = 1")
            recorder.wait_for_commits(100)
            reader.pgconn.send_query(b"SELECT counter FROM items WHERE id = 1")
            writer.pgconn.send_query(b"COMMIT")
        for connection in (reader, writer):
            assert connection.pgconn.get_result().status == psycopg.pq.ExecStatus.FATAL_ERROR
    assert run_psql(cluster.primary_url, "-Atc", "SELECT counter FROM items WHERE id = 1") == "1\n"


def test_log_nodes_are_replaced_one_after_another(create_cluster, check_clients):
    cluster = start_loaded_cluster(create_cluster)
    with check_clients(cluster) as recorder:
        for name in ("log-1", "log-2", "log-3"):
            destroy_node(cluster, name)
            recorder.wait_for_commits(100)
            cluster.start_node(name)
            wait_for_recovery(cluster)


def test_the_cluster_restarts_without_one_log_node_and_one_page_server(create_cluster, check_clients):
    cluster = start_loaded_cluster(create_cluster)
    names = [node["name"] for node in cluster.get_status()["nodes"]]
    with check_clients(cluster):
        wait_for_recovery(cluster)
        cluster.stop()
        for name in names:
            if name not in ("log-1", "page-1"):
                cluster.start_node(name)
        # Nothing running can prove that the two logs were not rolled back. They were not, so no commit may be lost.
        wait_until(lambda: cluster.get_status()["waiting_for"] == ["log-1"], "log-1 is awaited")
        cluster.run_command("log accept-data-loss")
    assert_rows(cluster, OLD_ROWS)


def test_a_lost_page_server_is_replaced_with_loaded_pages_and_pinned_history(create_cluster):
    cluster = start_loaded_cluster(create_cluster, settings=["page_server_timeout_ms=2000"])
    with cluster.connect_scan() as scan:
        scan.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert read_rows(scan, "items") == OLD_ROWS
        run_load(cluster, *list_load_arguments(cluster, "new", NEW_ROWS))
        wait_for_recovery(cluster)
        assert cluster.get_node("page-1")["metrics"]["replica_count"] > 0
        destroy_node(cluster, "page-1")
        wait_until(lambda: cluster.get_status()["under_replicated_shards"] == 0, "the shards are replicated again")
        destroy_node(cluster, "page-2")
        assert read_rows(scan, "items") == OLD_ROWS
    assert_rows(cluster, NEW_ROWS)


@pytest.mark.parametrize("has_old_directory", [False, True], ids=["empty_directory", "old_directory"])
def test_a_page_server_that_cannot_catch_up_returns_no_stale_row(create_cluster, has_old_directory):
    cluster = start_loaded_cluster(create_cluster, "--page-servers=2")
    directory = get_data_directory(cluster, "page-1")
    cluster.kill_node("page-1")
    shutil.copytree(directory, directory.with_suffix(".backup"))
    cluster.start_node("page-1")
    run_load(cluster, *list_load_arguments(cluster, "new", NEW_ROWS))
    destroy_node(cluster, "page-1")
    if has_old_directory:
        directory.with_suffix(".backup").rename(directory)
    cluster.kill_node("page-2")
    cluster.start_node("page-1")
    for url in (cluster.primary_url, cluster.scan_url):
        with contextlib.closing(SqlConnection(url, timeout=3)) as connection, pytest.raises(SqlError):
            connection.execute_query("SELECT generation FROM items WHERE id = 7")
    cluster.start_node("page-2")
    wait_for_recovery(cluster)
    cluster.kill_node("page-2")
    assert_rows(cluster, NEW_ROWS)


def test_reads_fail_after_both_replicas_have_lost_their_disks(create_cluster):
    cluster = start_loaded_cluster(create_cluster, "--page-servers=2")
    for name in ("page-1", "page-2"):
        destroy_node(cluster, name)
    commit_lsn = cluster.get_status()["commit_lsn"]
    for name in ("page-1", "page-2"):
        cluster.start_node(name)
    wait_until(
        lambda: all(node["metrics"].get("applied_lsn", 0) >= commit_lsn for node in cluster.list_nodes("page_server")),
        "the page servers have replayed the log",
    )
    for url in (cluster.primary_url, cluster.scan_url):
        with contextlib.closing(SqlConnection(url, timeout=3)) as connection, pytest.raises(SqlError):
            connection.execute_query("SELECT count(*) FROM items")
    assert cluster.get_status()["under_replicated_shards"] > 0


def test_a_paused_page_server_neither_stops_commits_nor_retains_the_log(create_cluster):
    settings = ["log_retention_limit_bytes=1048576", "log_file_bytes=262144", "page_server_timeout_ms=3600000"]
    cluster = start_loaded_cluster(create_cluster, settings=settings)
    with pause_node(cluster, "page-1"), cluster.connect_primary() as connection:
        pause_lsn = connection.execute("SELECT sidedb_current_lsn()").fetchone()[0]
        for _ in range(10):
            connection.execute("UPDATE items SET counter = counter + 1")
        wait_until(lambda: cluster.get_node("log-1")["metrics"]["start_lsn"] > pause_lsn + 2**20, "the log is dropped")
    wait_for_recovery(cluster)
    cluster.kill_node("page-2")
    assert_rows(cluster, [(*row[:2], 10, *row[3:]) for row in OLD_ROWS])


def test_a_commit_with_a_slow_validation_has_the_time_at_which_it_became_visible(create_cluster):
    cluster = create_cluster("--page-servers=1", "--loaders=1", "--scan-workers=0", "--standbys=0")
    with cluster.connect_primary() as connection, cluster.connect_primary() as writer:
        connection.execute(
            "CREATE TABLE prices (id int PRIMARY KEY, price int); CREATE TABLE bookings (id int PRIMARY KEY)"
        )
        writer.execute(
            "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT FROM bookings WHERE id < 10; INSERT INTO prices VALUES (1, 200)"
        )
        connection.execute("INSERT INTO bookings VALUES (30)")
        wait_until(
            lambda: cluster.get_node("primary-1")["metrics"]["recent_version_bytes"] == 0, "validation needs page-1"
        )
        with pause_node(cluster, "page-1"):
            writer.pgconn.send_query(b"COMMIT")
            connection.execute("SELECT pg_sleep(0.3)")
            (extract_time,) = connection.execute("SELECT clock_timestamp()::text").fetchone()
        assert writer.pgconn.get_result().status == psycopg.pq.ExecStatus.COMMAND_OK
        assert writer.pgconn.get_result() is None
        options = ["--table=prices", "--on-conflict=keep-newer", f"--since={extract_time}"]
        cluster.run_command("load", *options, "-", input="id,price\n1,100\n")
        assert connection.execute("SELECT price FROM prices").fetchall() == [(200,)]


def test_the_lag_of_a_dead_page_server_counts_across_a_failover(create_cluster):
    settings = ["log_retention_limit_bytes=4194304", "log_file_bytes=262144", "flush_interval_ms=100"]
    settings.append("replica_count=3")
    cluster = create_cluster("--page-servers=3", "--loaders=0", "--scan-workers=0", "--standbys=0", settings=settings)
    insert = "INSERT INTO notes SELECT repeat('a', 100000) FROM generate_series(1, 30)"
    run_psql(cluster.primary_url, "-c", "CREATE TABLE notes (body text)")
    cluster.kill_node("page-1")
    run_psql(cluster.primary_url, "-c", insert)
    cluster.kill_node("primary-1")
    cluster.start_node("primary-1")
    wait_until(lambda: "end_lsn" in cluster.get_node("primary-1")["metrics"], "the primary is elected")
    run_psql(cluster.primary_url, "-c", insert)
    wait_until(lambda: cluster.get_node("page-1")["replicas"] == 0, "page-1 is evicted", timeout=20)


def test_an_empty_directory_releases_the_log_that_a_corrupt_replica_retains(create_cluster):
    settings = ["log_retention_limit_bytes=1048576", "log_file_bytes=262144", "page_server_timeout_ms=3600000"]
    cluster = start_loaded_cluster(create_cluster, "--page-servers=3", settings=[*settings, "replica_count=3"])
    run_psql(cluster.primary_url, "-c", "CREATE TABLE notes (id serial PRIMARY KEY, body text)")
    wait_for_recovery(cluster)
    destroy_node(cluster, "page-1")
    failure_lsn = cluster.get_status()["commit_lsn"]
    for name in ("page-2", "page-3"):
        segments = sorted(get_data_directory(cluster, name).glob("segments/load-*.segment"))
        with open(max(segments, key=lambda path: path.stat().st_size), "r+b") as file:
            file.seek(100)  # in the first page
            file.write(b"corrupt")

    def write_and_get_log_start():
        run_psql(cluster.primary_url, "-c", "INSERT INTO notes (body) VALUES (repeat('a', 100000))")
        return cluster.get_node("log-1")["metrics"]["start_lsn"]

    def has_evicted_replicas():
        write_and_get_log_start()
        return any("evicted page-1" in path.read_text() for path in cluster.directory.glob("logs/*.log"))

    wait_until(has_evicted_replicas, "the replicas with intact peers are evicted")
    assert max(write_and_get_log_start() for _ in range(30)) <= failure_lsn
    cluster.start_node("page-1")
    wait_until(lambda: write_and_get_log_start() > failure_lsn, "the log is truncated")
    with contextlib.closing(SqlConnection(cluster.scan_url, timeout=3)) as connection, pytest.raises(SqlError):
        connection.execute_query("SELECT * FROM items")


@pytest.mark.parametrize("name", ["log-1", "page-1"])
def test_a_node_recovers_from_a_flipped_byte_in_each_of_its_files(create_cluster, name):
    cluster = start_loaded_cluster(create_cluster, settings=["scrub_interval_ms=200"])
    run_psql(cluster.primary_url, "-c", "DELETE FROM items WHERE id = 0")
    wait_for_recovery(cluster)
    cluster.kill_node(name)
    for path in get_data_directory(cluster, name).glob("**/*"):
        if path.is_file():
            flip_byte(path, random.Random(1))
    cluster.start_node(name)
    wait_for_recovery(cluster)
    cluster.kill_node(name.replace("1", "2"))
    assert_rows(cluster, OLD_ROWS[1:])


@pytest.mark.parametrize("page_server_count", [2, 3])
def test_a_commit_survives_the_loss_of_a_page_server_while_its_peer_lags(create_cluster, page_server_count):
    settings = ["log_retention_limit_bytes=1048576", "log_file_bytes=262144", "flush_interval_ms=100"]
    options = (f"--page-servers={page_server_count}", "--loaders=0", "--scan-workers=0", "--standbys=0")
    cluster = create_cluster(*options, settings=settings)
    run_psql(cluster.primary_url, "-c", "CREATE TABLE notes AS SELECT '' AS body")
    lagging_name, lost_name = (node["name"] for node in cluster.list_nodes("page_server") if node["replicas"])
    cluster.kill_node(lagging_name)
    with cluster.connect_primary() as connection:
        for _ in range(40):
            connection.execute("UPDATE notes SET body = repeat('a', 100000); SELECT pg_sleep(0.15)")
    destroy_node(cluster, lost_name)
    cluster.start_node(lagging_name)
    with cluster.connect_primary(options="-c statement_timeout=20000") as connection:
        assert connection.execute("SELECT length(body) FROM notes").fetchall() == [(100000,)]
