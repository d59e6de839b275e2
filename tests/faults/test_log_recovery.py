"""Log nodes that cannot prove that they hold every commit, directories of other clusters, stopped clocks and disks."""

import contextlib
import os
import shutil
import signal
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import psycopg
import pytest
from support.cluster import run_program, wait_until

from faults.injector.log_files import damage_log_tail
from faults.scenario import get_data_directory, pause_node, wait_for_recovery

SMALL_CLUSTER = ("--page-servers=2", "--loaders=1", "--scan-workers=1")


def start_nodes(cluster, excluded_names=()):
    for node in cluster.get_status()["nodes"]:
        if node["pid"] is None and node["name"] not in excluded_names:
            cluster.start_node(node["name"])


def kill_nodes(cluster, *roles):
    """Faster than Cluster.kill_node(), because `sidedb status` waits for a log that has no majority."""

    def list_process_ids():
        return [node["pid"] for node in cluster.get_status()["nodes"] if node["role"] in roles and node["pid"]]

    for process_id in list_process_ids():
        os.kill(process_id, signal.SIGKILL)
    wait_until(lambda: not list_process_ids(), "the nodes have exited")


def query_rows(connect, query):
    """Retries until the endpoint answers."""

    def try_query():
        with contextlib.suppress(psycopg.OperationalError), connect(connect_timeout=2) as connection:
            return [connection.execute(query).fetchall()]

    return wait_until(try_query, f"{query} succeeds")[0]


def compile_library(name, output_directory):
    library = output_directory / f"{name}.so"
    run_program("cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name(f"{name}.c"))
    return library


def wait_until_blocked(cluster, name):
    return wait_until(lambda: cluster.get_node(name)["blocked"], f"{name} is blocked")


def start_cluster_with_row(create_cluster, *options, settings=()):
    cluster = create_cluster(*SMALL_CLUSTER, *options, settings=settings)
    with cluster.connect_primary() as connection:
        connection.execute("CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)")
    return cluster


def wait_for_page_servers(cluster, metric):
    """Returns once the LSN in metric has reached the last commit on every page server."""
    commit_lsn = cluster.get_status()["commit_lsn"]
    wait_until(
        lambda: all(server["metrics"][metric] >= commit_lsn for server in cluster.list_nodes("page_server")),
        f"{metric} reaches {commit_lsn}",
    )


def commit_until_checkpointed(cluster):
    """Returns once the checkpoints of the page servers are likely to be after the previous commit."""
    wait_for_page_servers(cluster, "applied_lsn")
    applied_time = time.time()
    with cluster.connect_primary() as connection:
        connection.execute("INSERT INTO t VALUES (4)")
    paths = [Path(server["data_directory"]) / "checkpoint" for server in cluster.list_nodes("page_server")]
    wait_until(lambda: all(path.exists() and path.stat().st_mtime > applied_time for path in paths), "checkpoints")


def wait_for_controller_rounds(cluster):
    """Each round begins with a successful read of the latest catalog."""
    round_counts = set()

    def has_run_rounds():
        round_counts.add(cluster.get_node("controller-1")["metrics"].get("rounds"))
        return len(round_counts - {None}) > 2

    wait_until(has_run_rounds, "the controller runs rounds", timeout=30)


def commit_without_log_3(cluster):
    wait_until(
        lambda: len({node["metrics"]["flush_lsn"] for node in cluster.list_nodes("log_node")}) == 1, "logs are equal"
    )
    cluster.kill_node("log-3")
    with cluster.connect_primary() as connection:
        connection.execute("INSERT INTO t VALUES (2)")


@pytest.mark.parametrize("fault", ["flipped last write", "zeroed last write", "restored copy"])
def test_a_log_node_that_may_lack_a_commit_waits_for_the_node_that_has_it(create_cluster, tmp_path, fault):
    cluster = start_cluster_with_row(create_cluster, "--standbys=0")
    directory = get_data_directory(cluster, "log-1")
    with pause_node(cluster, "log-1"):
        shutil.copytree(directory, tmp_path / "backup")
    commit_without_log_3(cluster)
    cluster.stop()
    if fault == "restored copy":
        shutil.copytree(tmp_path / "backup", directory, dirs_exist_ok=True)
    else:
        damage_log_tail(directory, fault)
    start_nodes(cluster, excluded_names=["log-2"])

    assert wait_until_blocked(cluster, "log-1")["waiting_for"] == ["log-2"]
    wait_until(lambda: cluster.get_status()["waiting_for"] == ["log-2"], "only log-2 is awaited")
    assert "log-1 is waiting for log-2" in cluster.run_command("status").stdout
    cluster.start_node("log-2")
    for connect in (cluster.connect_primary, cluster.connect_scan):
        assert query_rows(connect, "SELECT k FROM t ORDER BY k") == [(1,), (2,)]
    wait_for_recovery(cluster)
    assert cluster.get_status()["waiting_for"] == []


def test_a_directory_that_was_restored_in_place_waits_for_the_node_that_has_the_commit(create_cluster):
    cluster = start_cluster_with_row(create_cluster, "--standbys=0")
    directory = get_data_directory(cluster, "log-1")
    cluster.kill_node("log-3")
    with pause_node(cluster, "log-1"):
        backup = {path: path.read_bytes() for path in directory.iterdir()}
    kill_nodes(cluster, "page_server")
    with cluster.connect_primary() as connection:
        connection.execute("CREATE VIEW v AS SELECT 2")
    cluster.stop()
    for path in set(directory.iterdir()) - set(backup):
        path.unlink()
    for path, contents in backup.items():
        if contents:
            path.write_bytes(contents)
    for name in ("primary-1", "log-3", "log-1"):
        cluster.start_node(name)
    time.sleep(1)  # a node that trusts its files is active by now
    assert cluster.get_node("log-1")["state"] == "recovering"
    cluster.start()
    assert query_rows(cluster.connect_primary, "SELECT * FROM v") == [(2,)]


def test_a_log_node_restarts_beside_a_dead_one_whatever_the_order_in_its_cluster_file(create_cluster):
    cluster = start_cluster_with_row(create_cluster, "--standbys=0")
    # Acknowledgments from the first start of the log nodes may count as those of a replaced disk.
    cluster.stop()
    cluster.start()
    header, *entries = cluster.cluster_file.read_text().split("[[node]]")
    cluster.cluster_file.write_text("[[node]]".join([header, *reversed(entries)]))
    with contextlib.closing(cluster.connect_primary()) as connection:
        cluster.kill_node("log-2")
        cluster.kill_node("log-1")
        # Only log-3 acknowledges it. Its position in the original file is the one that log-1 has now.
        connection.pgconn.send_query(b"UPDATE t SET k = 2")
        time.sleep(0.5)
        cluster.start_node("log-1")
        wait_until(lambda: cluster.get_node("log-1")["state"] == "up", "log-1 is up", timeout=30)
    assert query_rows(cluster.connect_primary, "UPDATE t SET k = 3 RETURNING k") == [(3,)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only running candidates prove that a log is current")
def test_a_log_node_restarts_beside_a_dead_one_together_with_the_primary(create_cluster):
    cluster = start_cluster_with_row(create_cluster, "--standbys=0")
    for name in ("log-2", "log-1", "primary-1"):
        cluster.kill_node(name)
    start_nodes(cluster, excluded_names=["log-2"])
    time.sleep(5)
    assert cluster.get_status()["waiting_for"] == []


def test_a_log_node_writes_lost_metadata_files_again(create_cluster):
    cluster = start_cluster_with_row(create_cluster, "--log-nodes=1", settings=["scrub_interval_ms=100"])
    directory = get_data_directory(cluster, "log-1")
    with pause_node(cluster, "log-1"):
        (directory / "control").write_bytes(b"damaged")
        (directory / "flush-mark").unlink()
    wait_until(lambda: (directory / "control").read_bytes() != b"damaged", "control is repaired", timeout=30)
    mark = directory / "flush-mark"
    wait_until(lambda: mark.exists() and any(mark.read_bytes()), "flush-mark is repaired")
    cluster.stop()
    cluster.start()
    assert query_rows(cluster.connect_primary, "SELECT k FROM t") == [(1,)]


def test_running_log_nodes_whose_directories_were_removed_copy_the_log_again(create_cluster, tmp_path):
    cluster = start_cluster_with_row(create_cluster, "--standbys=0")
    directories = [get_data_directory(cluster, name) for name in ("log-1", "log-2", "log-3")]
    for directory in directories[:2]:
        directory.rename(tmp_path / directory.name)
    for directory in directories[:2]:
        wait_until((directory / "flush-mark").exists, f"{directory.name} is rebuilt", timeout=60)
    wait_for_recovery(cluster)
    cluster.stop()
    shutil.rmtree(directories[2])
    cluster.start()
    assert query_rows(cluster.connect_primary, "UPDATE t SET k = 2 RETURNING k") == [(2,)]


def test_an_accepted_loss_is_final_and_includes_page_servers_that_the_file_lacks(create_cluster):
    cluster = create_cluster(*SMALL_CLUSTER, "--standbys=0", settings=["flush_interval_ms=3600000", "replica_count=3"])
    earlier_text = cluster.cluster_file.read_text()
    run_program(cluster.executable, "node", "add", "--role", "page_server", "--dir", cluster.directory)
    with cluster.connect_primary() as connection:
        connection.execute("CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)")
    commit_without_log_3(cluster)
    commit_until_checkpointed(cluster)
    directory = get_data_directory(cluster, "log-1")
    cluster.stop()
    shutil.rmtree(directory)
    cluster.start_node("page-3")
    cluster.cluster_file.write_text(earlier_text)
    for name in ("log-1", "log-3", "page-1", "page-2", "primary-1"):
        cluster.start_node(name)
    cluster.run_command("log accept-data-loss")
    cluster.start()
    assert query_rows(cluster.connect_primary, "SELECT k FROM t") == [(1,)]
    wait_for_recovery(cluster)


def test_an_operator_accepts_the_loss_of_a_commit(create_cluster):
    cluster = start_cluster_with_row(create_cluster, "--standbys=0", settings=["flush_interval_ms=3600000"])
    assert "no commit was discarded" in cluster.run_command("log accept-data-loss").stdout
    commit_without_log_3(cluster)
    commit_until_checkpointed(cluster)
    cluster.stop()
    damage_log_tail(get_data_directory(cluster, "log-1"), "deleted log files")
    cluster.start_node("log-1")
    assert "a majority is required" in cluster.run_command("log accept-data-loss", check=False).stderr
    start_nodes(cluster, excluded_names=["log-2"])

    assert "is lost" in cluster.run_command("log accept-data-loss").stdout
    assert query_rows(cluster.connect_primary, "INSERT INTO t VALUES (3) RETURNING k") == [(3,)]
    cluster.start_node("log-2")
    wait_for_recovery(cluster)
    cluster.kill_node("log-1")
    for connect in (cluster.connect_primary, cluster.connect_scan):
        assert query_rows(connect, "SELECT k FROM t ORDER BY k") == [(1,), (3,)]


def test_nodes_discard_the_checkpoint_and_the_catalogs_of_an_accepted_loss(create_cluster, tmp_path):
    cluster = start_cluster_with_row(
        create_cluster, "--standbys=0", settings=["flush_interval_ms=100", "log_file_bytes=262144"]
    )
    restored_names = ("log-1", "log-3", "page-1", "page-2")
    kill_nodes(cluster, "primary", "page_server", "log_node")
    backup = shutil.copytree(cluster.directory / "data", tmp_path / "backup")
    cluster.start()
    with cluster.connect_primary() as connection:
        connection.execute("CREATE TABLE lost (body text)")

        def has_truncated_log():
            connection.execute("INSERT INTO lost VALUES (repeat('x', 100000))")
            return cluster.get_node("log-2")["metrics"].get("start_lsn", 0) > 100000

        wait_until(has_truncated_log, "the checkpoint of log-2 is after the end of the backup")
        connection.execute("ALTER TABLE lost ADD COLUMN n int")
    wait_for_controller_rounds(cluster)
    assert query_rows(cluster.connect_scan, "SELECT count(*) > 0 FROM lost") == [(True,)]
    # The controller and the scan worker keep running, with catalogs that contain the table.
    kill_nodes(cluster, "primary", "page_server", "log_node")
    for name in restored_names:
        shutil.rmtree(cluster.directory / "data" / name)
        (backup / name).rename(cluster.directory / "data" / name)
    start_nodes(cluster, excluded_names=["log-2"])
    cluster.run_command("log accept-data-loss")
    query_rows(cluster.connect_primary, "INSERT INTO t VALUES (3) RETURNING k")
    with cluster.connect_primary() as connection:
        connection.execute("CREATE VIEW kept AS SELECT k FROM t")

    query = "SELECT relname FROM pg_class WHERE relname IN ('lost', 'kept')"
    wait_until(lambda: query_rows(cluster.connect_scan, query) == [("kept",)], "scans use the new catalog", timeout=30)
    wait_for_controller_rounds(cluster)
    cluster.start_node("log-2")
    wait_until(lambda: cluster.get_node("log-2")["state"] == "up", "log-2 is up", timeout=30)
    cluster.kill_node("log-1")
    query_rows(cluster.connect_primary, "UPDATE t SET k = 5 WHERE k = 3 RETURNING k")
    assert query_rows(cluster.connect_scan, "SELECT k FROM kept ORDER BY k") == [(1,), (5,)]


def test_an_accepted_loss_rewinds_page_servers_that_have_flushed_the_commit(create_cluster):
    cluster = start_cluster_with_row(create_cluster, "--standbys=0", settings=["flush_interval_ms=100"])
    directory = get_data_directory(cluster, "log-1")
    commit_without_log_3(cluster)
    wait_for_page_servers(cluster, "flushed_lsn")
    cluster.stop()
    shutil.rmtree(directory)
    for name in ("log-1", "log-3", "page-1", "page-2", "primary-1"):
        cluster.start_node(name)
    cluster.run_command("log accept-data-loss")
    assert query_rows(cluster.connect_primary, "SELECT k FROM t") == [(1,)]


def test_scans_continue_after_an_interrupted_election(create_cluster):
    cluster = start_cluster_with_row(
        create_cluster, "--log-nodes=1", "--standbys=0", settings=["primary.primary_lease_ms=999"]
    )
    cluster.kill_node("primary-1")
    # This candidate exits at its first heartbeat, while it still waits for the page server.
    cluster.cluster_file.write_text(cluster.cluster_file.read_text().replace("lease_ms = 999", "lease_ms = 60000"))
    with pause_node(cluster, "page-1"):
        assert "primary_lease_ms" in cluster.run_command("serve", "--node", "primary-1", check=False).stderr
    kill_nodes(cluster, "log_node")
    cluster.start_node("log-1")
    with cluster.connect_scan(connect_timeout=3, options="-c statement_timeout=2000") as connection:
        assert connection.execute("SELECT k FROM t").fetchall() == [(1,)]


def test_a_page_server_that_missed_the_restore_of_its_cluster_is_blocked(create_cluster, tmp_path):
    cluster = start_cluster_with_row(
        create_cluster, "--log-nodes=1", "--standbys=0", settings=["flush_interval_ms=100"]
    )
    cluster.stop()
    backup = shutil.copytree(cluster.directory / "data", tmp_path / "backup")
    cluster.start()
    query_rows(cluster.connect_primary, "INSERT INTO t VALUES (2) RETURNING k")
    commit_until_checkpointed(cluster)
    cluster.stop()
    for name in ("log-1", "page-2"):
        shutil.rmtree(cluster.directory / "data" / name)
        (backup / name).rename(cluster.directory / "data" / name)
    start_nodes(cluster, excluded_names=["page-1"])
    query_rows(cluster.connect_primary, "INSERT INTO t SELECT generate_series(3, 1000) RETURNING k")
    cluster.start_node("page-1")
    assert (
        "does not contain"
        in wait_until(lambda: cluster.get_node("page-1")["blocked"], "it is blocked", timeout=30)["reason"]
    )


def test_a_page_server_that_was_paused_during_the_restore_of_its_cluster_is_blocked(create_cluster, tmp_path):
    cluster = start_cluster_with_row(create_cluster, "--log-nodes=1", "--standbys=0")
    cluster.stop()
    backup = shutil.copytree(cluster.directory / "data", tmp_path / "backup")
    cluster.start()
    cluster.stop()
    cluster.start()  # in a higher term than the first one after the restore
    query_rows(cluster.connect_primary, "INSERT INTO t SELECT generate_series(10, 1000) RETURNING k")
    wait_for_page_servers(cluster, "applied_lsn")
    with pause_node(cluster, "page-1"):
        cluster.kill_node("page-2")
        kill_nodes(cluster, *{node["role"] for node in cluster.get_status()["nodes"]} - {"page_server"})
        for name in ("log-1", "page-2"):
            shutil.rmtree(cluster.directory / "data" / name)
            (backup / name).rename(cluster.directory / "data" / name)
        start_nodes(cluster)
        query_rows(cluster.connect_primary, "INSERT INTO t VALUES (2) RETURNING k")
        cluster.kill_node("page-2")
    with (
        cluster.connect_scan(options="-c statement_timeout=2000") as scan,
        pytest.raises(psycopg.errors.QueryCanceled),
    ):
        scan.execute("TABLE t")
    cluster.start_node("page-2")
    assert "the log ends at" in wait_until_blocked(cluster, "page-1")["reason"]
    assert cluster.get_node("page-1")["state"] == "recovering"
    assert query_rows(cluster.connect_scan, "TABLE t ORDER BY k") == [(1,), (2,)]


def test_a_page_server_that_kept_running_during_the_restore_of_its_cluster_is_blocked(create_cluster, tmp_path):
    cluster = start_cluster_with_row(create_cluster, "--standbys=0")
    cluster.stop()
    backup = shutil.copytree(cluster.directory / "data", tmp_path / "backup")
    cluster.start()
    query_rows(cluster.connect_primary, "INSERT INTO t SELECT generate_series(10, 1000) RETURNING k")
    wait_for_page_servers(cluster, "applied_lsn")
    cluster.kill_node("page-2")
    kill_nodes(cluster, *{node["role"] for node in cluster.get_status()["nodes"]} - {"page_server"})
    for name in ("log-1", "log-2", "log-3", "page-2"):
        shutil.rmtree(cluster.directory / "data" / name)
        (backup / name).rename(cluster.directory / "data" / name)
    start_nodes(cluster)
    assert "the log ends at" in wait_until_blocked(cluster, "page-1")["reason"]
    assert cluster.get_node("page-1")["state"] == "recovering"


def test_an_accepted_loss_does_not_adopt_the_history_of_a_server_that_missed_a_restore(create_cluster, tmp_path):
    cluster = start_cluster_with_row(create_cluster, "--standbys=0", settings=["flush_interval_ms=100"])
    cluster.stop()
    backup = shutil.copytree(cluster.directory / "data", tmp_path / "backup", ignore=shutil.ignore_patterns("page-1"))
    cluster.start()
    cluster.kill_node("primary-1")  # a second election gives the abandoned history the greater term
    cluster.start()
    query_rows(cluster.connect_primary, "INSERT INTO t VALUES (2) RETURNING k")
    wait_for_page_servers(cluster, "flushed_lsn")
    cluster.stop()
    for directory in list(backup.iterdir()):
        shutil.rmtree(cluster.directory / "data" / directory.name)
        directory.rename(cluster.directory / "data" / directory.name)
    start_nodes(cluster, excluded_names=["page-1"])
    query_rows(cluster.connect_primary, "INSERT INTO t VALUES (3) RETURNING k")
    cluster.start_node("page-1")
    assert "page-1 may belong to another history" in cluster.run_command("log accept-data-loss", check=False).stderr
    cluster.kill_node("page-2")
    assert "page-1 may belong to another history" in cluster.run_command("log accept-data-loss", check=False).stderr
    cluster.start_node("page-2")
    assert query_rows(cluster.connect_scan, "SELECT k FROM t ORDER BY k") == [(1,), (3,)]


def test_nodes_that_outlive_a_restore_of_all_directories_discard_their_caches(create_cluster, tmp_path):
    cluster = start_cluster_with_row(create_cluster, "--standbys=0")
    cluster.stop()
    backup = shutil.copytree(cluster.directory / "data", tmp_path / "backup")
    cluster.start()
    cluster.kill_node("primary-1")  # a second election gives the abandoned history the greater term
    cluster.start()
    with cluster.connect_primary() as connection:
        connection.execute("DROP TABLE t; CREATE VIEW t AS SELECT 2 AS k")
    assert query_rows(cluster.connect_scan, "SELECT k FROM t") == [(2,)]
    kill_nodes(cluster, "log_node", "page_server", "primary")
    for directory in [*backup.glob("log-*"), *backup.glob("page-*")]:
        shutil.rmtree(cluster.directory / "data" / directory.name)
        directory.rename(cluster.directory / "data" / directory.name)
    start_nodes(cluster)
    for connect in (cluster.connect_scan, cluster.connect_primary):
        assert query_rows(connect, "SELECT k FROM t") == [(1,)]
    wait_for_controller_rounds(cluster)


def test_page_servers_refuse_a_log_that_was_started_anew(create_cluster):
    cluster = start_cluster_with_row(create_cluster, "--standbys=0", settings=["flush_interval_ms=100"])
    assert query_rows(cluster.connect_scan, "SELECT k FROM t") == [(1,)]
    wait_for_page_servers(cluster, "flushed_lsn")
    log_directories = [Path(node["data_directory"]) for node in cluster.list_nodes("log_node")]
    # The primary and the scan worker keep running, with their caches.
    kill_nodes(cluster, "log_node", "page_server")
    for directory in log_directories:
        directory.rename(directory.with_suffix(".old"))
    start_nodes(cluster, excluded_names=["page-1", "page-2"])
    wait_until(lambda: cluster.get_status()["commit_lsn"] > 0, "a new cluster has formed")
    start_nodes(cluster)
    for name in ("page-1", "page-2"):
        assert "belongs to cluster" in wait_until_blocked(cluster, name)["reason"]
    for connect in (cluster.connect_primary, cluster.connect_scan):
        with pytest.raises(psycopg.Error), connect(options="-c statement_timeout=1000") as connection:
            connection.execute("SELECT k FROM t")

    kill_nodes(cluster, "log_node")
    for directory in log_directories:
        shutil.rmtree(directory)
        directory.with_suffix(".old").rename(directory)
    start_nodes(cluster)
    for connect in (cluster.connect_primary, cluster.connect_scan):
        assert query_rows(connect, "SELECT k FROM t") == [(1,)]


@pytest.mark.parametrize(
    ("stops_boot_time", "settings", "holds_row_lock"),
    [(False, ["disable_read_confirmation=1"], False), (True, [], False), (True, [], True)],
    ids=["suspend", "freeze", "freeze with a row lock"],
)
def test_a_primary_whose_clock_has_stopped_returns_no_stale_row(
    create_cluster, tmp_path, stops_boot_time, settings, holds_row_lock
):
    cluster = start_cluster_with_row(create_cluster, settings=settings)
    library, clock_file = compile_library("stopped_clock", tmp_path), tmp_path / "clock"
    clock_file.write_bytes(bytes(16))
    for name in ("standby-1", "primary-1"):
        cluster.kill_node(name)
    environment = {**os.environ, "LD_PRELOAD": str(library), "STOPPED_CLOCK_FILE": str(clock_file)}
    with subprocess.Popen(cluster.build_command("serve", "--node", "primary-1"), env=environment) as primary:
        try:
            assert query_rows(cluster.connect_primary, "SELECT k FROM t") == [(1,)]
            cluster.start_node("standby-1")
            with contextlib.closing(cluster.connect_primary()) as reader:
                reader.execute("SELECT k FROM t WHERE k = 1")
                if holds_row_lock:
                    reader.execute("BEGIN; INSERT INTO t VALUES (2)")
                with pause_node(cluster, "primary-1"):
                    pause_time = time.monotonic_ns()
                    query_rows(cluster.connect_primary, "DELETE FROM t WHERE k = 1 RETURNING k")
                    reader.pgconn.send_query(b"SELECT k FROM t WHERE k = 1")
                    missed_time = time.monotonic_ns() - pause_time
                    with open(clock_file, "r+b") as file:
                        file.write(struct.pack("qq", missed_time, missed_time if stops_boot_time else 0))
                assert reader.pgconn.get_result().status == psycopg.pq.ExecStatus.FATAL_ERROR
        finally:
            primary.kill()


def test_an_extract_time_that_a_slower_standby_repeats_is_refused(create_cluster, tmp_path):
    cluster = start_cluster_with_row(create_cluster)
    library, clock_file = compile_library("stopped_clock", tmp_path), tmp_path / "clock"
    clock_file.write_bytes(struct.pack("qqq", 0, 0, 30))
    standby_name = cluster.list_nodes("standby")[0]["name"]
    cluster.kill_node(standby_name)
    [(_, extract_time)] = query_rows(cluster.connect_primary, "SELECT pg_sleep(1), clock_timestamp()::text")
    kill_nodes(cluster, "primary")
    environment = {**os.environ, "LD_PRELOAD": str(library), "STOPPED_CLOCK_FILE": str(clock_file)}
    with subprocess.Popen(cluster.build_command("serve", "--node", standby_name), env=environment) as standby:
        try:
            query_rows(cluster.connect_primary, "DELETE FROM t RETURNING k")
            options = ["--table=t", "--on-conflict=keep-newer", f"--since={extract_time}"]
            assert "precede --since" in cluster.run_command("load", *options, "-", input="k\n1\n", check=False).stderr
        finally:
            standby.kill()


def test_a_log_node_whose_write_stalls_still_confirms_reads(create_cluster, tmp_path):
    cluster = start_cluster_with_row(create_cluster, "--log-nodes=1")
    library, stall_file = compile_library("stalled_sync", tmp_path), tmp_path / "stall"
    kill_nodes(cluster, "log_node")
    environment = {**os.environ, "LD_PRELOAD": str(library), "STALLED_SYNC_FILE": str(stall_file)}
    with subprocess.Popen(cluster.build_command("serve", "--node", "log-1"), env=environment) as log_node:
        try:
            query_rows(cluster.connect_primary, "UPDATE t SET k = 1 RETURNING k")
            with cluster.connect_primary() as writer, cluster.connect_primary() as reader:
                stall_file.touch()
                writer.pgconn.send_query(b"INSERT INTO t VALUES (2)")
                end_time = time.monotonic() + 2  # two leases
                while time.monotonic() < end_time:
                    assert reader.execute("SELECT k FROM t WHERE k = 1").fetchall() == [(1,)]
                writer.pgconn.consume_input()
                assert writer.pgconn.is_busy()
                stall_file.unlink()
                assert writer.pgconn.get_result().status == psycopg.pq.ExecStatus.COMMAND_OK
                assert writer.pgconn.get_result() is None
        finally:
            log_node.kill()


def test_roles_and_grants_take_effect_only_when_they_are_durable(create_cluster, tmp_path):
    cluster = start_cluster_with_row(create_cluster, "--log-nodes=1", "--standbys=0")
    with cluster.connect_primary() as connection:
        connection.execute("CREATE USER analyst PASSWORD 'old'")
    library, stall_file = compile_library("stalled_sync", tmp_path), tmp_path / "stall"
    kill_nodes(cluster, "controller", "log_node")
    environment = {**os.environ, "LD_PRELOAD": str(library), "STALLED_SYNC_FILE": str(stall_file)}

    def has_undurable_record():
        metrics = cluster.get_node("primary-1")["metrics"]
        return metrics.get("end_lsn", 0) > metrics.get("commit_lsn", 0)

    with subprocess.Popen(cluster.build_command("serve", "--node", "log-1"), env=environment) as log_node:
        try:
            query_rows(cluster.connect_primary, "UPDATE t SET k = 1 RETURNING k")
            with (
                cluster.connect_primary() as administrator,
                cluster.connect_primary(user="analyst", password="old") as analyst,
                ThreadPoolExecutor() as executor,
            ):
                stall_file.touch()
                executor.submit(
                    administrator.execute, "GRANT SELECT ON t TO analyst; ALTER USER analyst PASSWORD 'new'"
                )
                wait_until(has_undurable_record, "the grant awaits the log")
                read = executor.submit(analyst.execute, "SELECT k FROM t WHERE k = 1")
                login = executor.submit(cluster.connect_primary, user="analyst", password="old")
                finished = wait([read, login], timeout=1).done
                stall_file.unlink()
                assert not finished
                assert read.result().fetchall() == [(1,)]
                assert "password authentication failed" in str(login.exception())
        finally:
            log_node.kill()


def test_log_nodes_with_slow_syncs_recover_and_elect_a_primary(create_cluster, tmp_path):
    cluster = start_cluster_with_row(create_cluster)
    library = compile_library("stalled_sync", tmp_path)
    kill_nodes(cluster, "log_node", "primary")
    environment = {**os.environ, "LD_PRELOAD": str(library), "STALLED_SYNC_FILE": "", "SYNC_DELAY_MS": "520"}
    with contextlib.ExitStack() as stack:
        for name in ("log-1", "log-2", "log-3"):
            command = cluster.build_command("serve", "--node", name)
            stack.callback(stack.enter_context(subprocess.Popen(command, env=environment)).kill)
        cluster.start_node("primary-1")
        assert query_rows(cluster.connect_primary, "UPDATE t SET k = 2 RETURNING k") == [(2,)]
