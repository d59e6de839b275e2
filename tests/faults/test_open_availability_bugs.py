"""Expected failures for the section "Latency and availability" of docs/known-issues.md."""

import contextlib
import os
import shutil
import subprocess

import psycopg
import pytest
from support.backups import SMALL_CLUSTER, execute_sql, query_rows, read_current_lsn, run_json_command
from support.cluster import SIDEDB, run_program, wait_until
from support.known_bugs import check_result, mark_known_bug

from faults.injector.namespaces import can_create_namespaces, run_ip_commands
from faults.scenario import get_data_directory, pause_node
from faults.test_client_partitions import run_in_child_process, run_machines, try_connect
from faults.test_impaired_workers import OPTIONS, start_cluster_with_spill_fault


def read_metric(cluster, node_name, metric):
    return wait_until(lambda: cluster.get_node(node_name)["metrics"], f"{node_name} reports its metrics")[metric]


def repeat_until_disk_stalls(cluster, run_statement):
    """A single run may leave out scan-2."""

    def run_and_find_stall():
        run_statement()
        return "disk has not finished" in str(cluster.get_node("scan-2")["blocked"])

    wait_until(run_and_find_stall, "the disk of scan-2 has stalled")


@mark_known_bug("a worker whose disk hangs keeps its large write", psycopg.errors.QueryCanceled)
def test_large_update_leaves_a_stalled_worker(create_cluster, tmp_path, monkeypatch):
    statement = "CREATE TABLE items (id int PRIMARY KEY, n int); INSERT INTO items SELECT generate_series(1, 20000), 0"
    cluster = start_cluster_with_spill_fault(create_cluster, tmp_path, monkeypatch, 2, "stall", statement)
    with cluster.connect_primary(options="-c sidedb.statement_row_budget=1000 -c statement_timeout=5s") as primary:
        repeat_until_disk_stalls(cluster, lambda: primary.execute("UPDATE items SET n = n + 1"))


def load_beside_separated_loaders(directory):
    row_count = 20_000
    options = [*OPTIONS, "--loaders=2", "--set=loader.memory_bytes=4194304"]
    with (
        run_machines(directory, "", options) as (cluster, network),
        wait_until(lambda: try_connect(cluster.get_status()["primary_url"]), "SQL works") as primary,
    ):
        path = directory / "items.csv"
        path.write_text("id,note\n" + "".join(f"{index},{index:01000}\n" for index in range(row_count)))
        for sender, receiver in (("loader-1", "loader-2"), ("loader-2", "loader-1")):
            run_ip_commands([f"route add unreachable {network.addresses[receiver]}"], "-n", sender)
        for index in range(40):  # a single load may use only one loader
            primary.execute(f"CREATE TABLE items_{index} (id int PRIMARY KEY, note text)")
            result = cluster.run_command("load", f"--table=items_{index}", path, check=False)
            mapped_count = sum(read_metric(cluster, name, "mapped_rows") for name in ("loader-1", "loader-2"))
            check_result((result.returncode, mapped_count), (0, (index + 1) * row_count))


@pytest.mark.skipif(not can_create_namespaces(), reason="namespaces need root and iproute2")
@mark_known_bug("a failed fetch counts against its source, not against the loader that fetches")
def test_load_maps_its_input_once_beside_separated_loaders(tmp_path):
    run_in_child_process(load_beside_separated_loaders, tmp_path)


@mark_known_bug("a read skips only the tombstones that have been merged with their rows")
def test_first_read_after_a_large_delete_needs_few_requests(create_cluster):
    row_count = 600_000  # one request passes at most 65,536 tombstones
    cluster = create_cluster(*SMALL_CLUSTER)
    with cluster.connect_primary() as primary, cluster.connect_primary() as old_reader:
        primary.execute("CREATE TABLE jobs (id int PRIMARY KEY)")
        primary.execute(f"INSERT INTO jobs SELECT generate_series(1, {row_count})")
        # The snapshot keeps a merge from removing the rows.
        old_reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM jobs WHERE id = 1")
        primary.execute(f"DELETE FROM jobs WHERE id < {row_count}")
        initial_count = read_metric(cluster, "primary-1", "range_page_reads")
        assert primary.execute("SELECT id FROM jobs ORDER BY id LIMIT 1").fetchall() == [(row_count,)]
        check_result(read_metric(cluster, "primary-1", "range_page_reads") - initial_count <= 4, True)


@mark_known_bug("a new term aborts the loads of a restore")
def test_restore_keeps_its_finished_tables_across_a_change_of_the_primary(create_cluster, tmp_path):
    url = f"file://{tmp_path}/archive"
    source, target = create_cluster(*SMALL_CLUSTER), create_cluster(*SMALL_CLUSTER, settings=["load_lease_ms=1000"])
    for name in ("finished", "unfinished"):
        execute_sql(source, f"CREATE TABLE {name} AS SELECT k FROM generate_series(1, 100) k")
    source.run_command("backup start", "--to", url)
    source.stop()
    # The read of the last table's index blocks, because it is a pipe without a writer.
    index_path = max((tmp_path / "archive/layers").rglob("index"), key=lambda path: int(path.parent.name.split("-")[1]))
    index_path.rename(tmp_path / "index")
    os.mkfifo(index_path)
    with subprocess.Popen(target.build_command("restore", "--from", url)) as restore:
        try:
            wait_until(
                lambda: any(load["state"] == "published" for load in run_json_command(target, "loads list")),
                "the first table is loaded",
            )
        finally:
            restore.kill()
    (tmp_path / "index").rename(index_path)
    target.kill_node("primary-1")
    target.start_node("primary-1")
    target.run_command("restore", "--from", url)
    assert query_rows(target, "SELECT count(*) FROM finished JOIN unfinished USING (k)") == [(100,)]
    check_result(read_metric(target, "loader-1", "mapped_rows"), 200)


@mark_known_bug("a checkpoint reads the schema changes from the log again")
def test_log_is_truncated_beyond_a_damaged_schema_change(create_cluster):
    cluster = create_cluster(*SMALL_CLUSTER, settings=["log_file_bytes=262144", "flush_interval_ms=3600000"])
    # The unflushed row keeps the log from being truncated.
    execute_sql(cluster, "CREATE TABLE items (body text); INSERT INTO items VALUES ('')")
    execute_sql(cluster, "CREATE VIEW damaged_view AS SELECT 1")
    damaged_lsn = read_current_lsn(cluster)

    def insert_rows(row_count):
        for _ in range(row_count):
            execute_sql(cluster, "INSERT INTO items VALUES (repeat('x', 100000))")

    insert_rows(8)  # evicts the entry from the log node's cache
    commit_lsn = read_current_lsn(cluster)
    wait_until(lambda: read_metric(cluster, "page-1", "applied_lsn") >= commit_lsn, "page-1 has applied the log")
    assert read_metric(cluster, "log-1", "start_lsn") < damaged_lsn
    with open(min(get_data_directory(cluster, "log-1").glob("log-*")), "r+b") as file:
        file.seek(file.read().index(b"damaged_view"))
        file.write(b"D")
    insert_rows(40)  # page-1 flushes after at most 8 log files, and truncation lags by at most 4
    wait_until(lambda: read_metric(cluster, "page-1", "flushed_lsn") >= commit_lsn, "page-1 has flushed the log")
    with contextlib.suppress(AssertionError):
        wait_until(lambda: read_metric(cluster, "log-1", "start_lsn") > damaged_lsn, "the log is truncated", timeout=5)
    check_result(read_metric(cluster, "log-1", "start_lsn") > damaged_lsn, True)


@mark_known_bug("only a primary compares its release with the catalog's cluster version")
def test_older_release_is_refused_in_an_empty_directory(create_cluster, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setenv("SIDEDB_SIMULATE_NEXT_RELEASE", "1")
        cluster = create_cluster(*SMALL_CLUSTER)
        wait_until(
            lambda: cluster.run_command("cluster finalize-upgrade", check=False).returncode == 0, "all nodes answer"
        )
    cluster.expected_exit_codes.add(1)
    directory = get_data_directory(cluster, "loader-1")
    cluster.kill_node("loader-1")

    def is_start_refused():
        result = run_program(SIDEDB, "cluster", "start", "--dir", cluster.directory, "loader-1", check=False)
        return "was finalized" in result.stderr

    assert is_start_refused()
    shutil.rmtree(directory)
    check_result(is_start_refused(), True)


@mark_known_bug("flow control counts only the bytes of rows")
def test_schema_changes_are_slowed_while_page_servers_lag(create_cluster):
    cluster = create_cluster(*SMALL_CLUSTER)
    names = [f"items_{index}" for index in range(30)]
    with cluster.connect_primary() as primary:
        primary.execute(";".join(f"CREATE TABLE {name} (id int)" for name in names))
        with pause_node(cluster, "page-1"):
            for _ in range(400):
                primary.execute(f"TRUNCATE {', '.join(names)}")
        check_result(read_metric(cluster, "primary-1", "throttled_commits") > 0, True)
