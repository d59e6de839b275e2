"""`sidedb log accept-data-loss` with page servers that have stored commits which the surviving log lacks."""

import json
import os
import shutil
import signal
import subprocess
import time

import psycopg
import pytest
from support.cluster import run_program, wait_until
from support.loading import get_load_state, has_pending_publish, read_since_option, run_load, start_load, wait_for_load

from faults import scenario
from faults.scenario import list_load_files, pause_node, wait_for_recovery
from faults.test_log_recovery import (
    SMALL_CLUSTER,
    kill_nodes,
    query_rows,
    start_nodes,
    wait_for_page_servers,
    wait_until_blocked,
)

SHORT_HISTORY = ["minimum_history_ms=1", "read_lease_ms=500"]
OLD_ROWS = [(key, key) for key in range(1, 6)]


def execute(cluster, statement):
    with cluster.connect_primary() as connection:
        connection.execute(statement)


def wait_for_equal_logs(cluster):
    def are_logs_equal():
        flush_lsns = {node["metrics"].get("flush_lsn") for node in cluster.list_nodes("log_node")}
        return None not in flush_lsns and len(flush_lsns) == 1

    wait_until(are_logs_equal, "every log node reports the same flush_lsn")


def start_cluster_without_log_3(create_cluster, *settings):
    """log-3 has stopped after the insertion of OLD_ROWS into the tables t and u."""
    cluster = create_cluster(*SMALL_CLUSTER, "--standbys=0", settings=["flush_interval_ms=100", *settings])
    for table in ("t", "u"):
        execute(cluster, f"CREATE TABLE {table} (k int PRIMARY KEY, v int UNIQUE, note text)")
        execute(cluster, f"INSERT INTO {table} SELECT k, k FROM generate_series(1, 5) k")
    wait_for_equal_logs(cluster)
    cluster.kill_node("log-3")
    return cluster


def lose_log_majority(cluster, excluded_names=(), roles=("log_node", "page_server", "primary")):
    """Restarts the nodes of roles: log-1 with an empty directory, and log-2 not at all."""
    kill_nodes(cluster, *roles)
    shutil.rmtree(cluster.directory / "data/log-1")
    start_nodes(cluster, excluded_names=["log-2", *excluded_names])


def load_rows(cluster, rows, *options):
    path = cluster.directory / "rows.csv"
    path.write_text("k,v\n" + "".join(f"{key},{value}\n" for key, value in rows))
    return cluster.run_command("load", "--table=t", "--on-conflict=replace", *options, path)


def assert_table_rows(cluster, table, expected_rows):
    """On both endpoints, and through the index."""
    for connect in (cluster.connect_primary, cluster.connect_scan):
        assert query_rows(connect, f"SELECT k, v FROM {table} ORDER BY k") == expected_rows
    for key, value in expected_rows:
        assert query_rows(cluster.connect_primary, f"SELECT k FROM {table} WHERE v = {value}") == [(key,)]


def assert_loss_is_final(cluster, expected_rows):
    """The table t accepts a write, and keeps its rows when log-2 returns and all nodes restart."""
    query_rows(cluster.connect_primary, "INSERT INTO t VALUES (0, 0) RETURNING k")
    start_nodes(cluster)
    wait_for_recovery(cluster)
    cluster.stop()
    cluster.start()
    cluster.kill_node("log-3")
    assert_table_rows(cluster, "t", [(0, 0), *expected_rows])


def test_lost_writes_loads_splits_ddl_and_elections_are_undone(create_cluster):
    cluster = start_cluster_without_log_3(create_cluster, "minimum_history_ms=600000", "minimum_shard_bytes=65536")
    shard_count = cluster.get_status()["shards"]
    execute(cluster, "UPDATE t SET v = -v WHERE k < 3; DELETE FROM t WHERE k = 3")
    cluster.kill_node("primary-1")
    cluster.start_node("primary-1")
    query_rows(cluster.connect_primary, "SELECT 1")
    load_rows(cluster, [(4, -4)], "--mode=update")
    execute(cluster, "INSERT INTO t SELECT k, k, md5(k::text) FROM generate_series(10, 20000) k")
    wait_until(lambda: cluster.get_status()["shards"] > shard_count, "t is split")
    execute(cluster, "DROP TABLE u; CREATE TABLE lost AS SELECT 1 AS k; ALTER TABLE t DROP COLUMN v")
    wait_for_page_servers(cluster, "flushed_lsn")
    lose_log_majority(cluster, excluded_names=["primary-1"])

    assert "Rewound page servers: page-1, page-2" in cluster.run_command("log accept-data-loss").stdout
    cluster.start_node("log-2")  # the longer log returns before any election
    cluster.start()
    assert_table_rows(cluster, "u", OLD_ROWS)
    assert query_rows(cluster.connect_primary, "SELECT to_regclass('lost')") == [(None,)]
    assert_loss_is_final(cluster, OLD_ROWS)


def wait_for_collection_and_flush(cluster):
    """Requires SHORT_HISTORY and a flush interval that never ends. A page server flushes when it starts."""
    wait_for_page_servers(cluster, "history_horizon_lsn")
    comment = f"causes a checkpoint with the horizon {cluster.get_status()['commit_lsn']}"
    execute(cluster, f"COMMENT ON TABLE t IS '{comment}'")
    time.sleep(1.5)
    paths = list(cluster.directory.glob("data/page-*/checkpoint"))
    wait_until(lambda: all(comment.encode() in path.read_bytes() for path in paths), "the checkpoints have the comment")
    kill_nodes(cluster, "page_server")
    start_nodes(cluster, excluded_names=["log-3"])
    wait_for_page_servers(cluster, "flushed_lsn")


@pytest.mark.parametrize("keeps_memtables", [False, True])
def test_the_log_moves_forward_if_the_replaced_versions_were_collected(create_cluster, keeps_memtables):
    cluster = start_cluster_without_log_3(create_cluster, *SHORT_HISTORY, "flush_interval_ms=3600000")
    execute(cluster, "UPDATE t SET v = -v; DROP TABLE u; CREATE TABLE u AS SELECT 7 AS k, 7 AS v")
    wait_for_collection_and_flush(cluster)
    execute(cluster, "DELETE FROM t WHERE k = 5")
    wait_for_page_servers(cluster, "applied_lsn")
    lose_log_majority(cluster, roles=["log_node", "primary", *([] if keeps_memtables else ["page_server"])])

    assert "Only page servers had the commits" in cluster.run_command("log accept-data-loss").stdout
    assert_table_rows(cluster, "u", [(7, 7)])
    assert_loss_is_final(cluster, [(key, -key) for key in range(1, 5 if keeps_memtables else 6)])


def copy_labelled_rows(connection, label, text):
    connection.execute(f"SET sidedb.load_label = '{label}'; SET sidedb.load_on_conflict = 'replace'")
    with connection.cursor().copy("COPY t (k, v, note) FROM STDIN CSV") as copy:
        copy.write(text)


@pytest.mark.parametrize(("load_count", "loses_label_files"), [(300, False), (1, True)])
def test_the_log_keeps_the_labels_of_loads_when_it_moves_forward(create_cluster, load_count, loses_label_files):
    cluster = start_cluster_without_log_3(create_cluster, *SHORT_HISTORY, "flush_interval_ms=3600000")
    load_rows(cluster, [(1, -1)], "--mode=update", "--label=night")
    labels = [f"small-{index}" for index in range(load_count)]
    with cluster.connect_scan() as connection:
        for label in labels:
            copy_labelled_rows(connection, label, "2,2,\n")
    execute(cluster, "UPDATE t SET v = k")
    if loses_label_files:
        wait_for_collection_and_flush(cluster)
        for name in ("page-1", "page-2"):
            (cluster.directory / f"data/{name}/recent-labels").unlink()
    wait_for_collection_and_flush(cluster)
    wait_until((cluster.directory / "data/page-1/labels").exists, "page-1 has a file of older labels")
    execute(cluster, "UPDATE t SET note = 'last'")
    wait_for_collection_and_flush(cluster)
    lose_log_majority(cluster)

    assert "Only page servers had the commits" in cluster.run_command("log accept-data-loss").stdout
    query_rows(cluster.connect_primary, "SELECT 1")
    assert "already_published" in load_rows(cluster, [(1, -1)], "--mode=update", "--label=night", "--json").stdout
    assert set(labels) <= set(cluster.run_command("loads list").stdout.split())
    assert_table_rows(cluster, "t", OLD_ROWS)


@pytest.mark.parametrize("moves_forward", [False, True])
def test_an_extract_position_survives_with_the_commits_after_it(create_cluster, moves_forward):
    settings = [*SHORT_HISTORY, "flush_interval_ms=3600000"] if moves_forward else ["minimum_history_ms=600000"]
    cluster = start_cluster_without_log_3(create_cluster, *settings)
    arguments = ["load", "--table=t", "--mode=update", "--on-conflict=keep-newer", read_since_option(cluster), "-"]
    execute(cluster, "UPDATE t SET v = -1 WHERE k = 1")
    if moves_forward:
        wait_for_collection_and_flush(cluster)
    else:
        cluster.start_node("log-3")
        wait_for_equal_logs(cluster)
        cluster.kill_node("log-3")
        execute(cluster, "UPDATE t SET v = -2 WHERE k = 2")
        wait_for_page_servers(cluster, "flushed_lsn")
    lose_log_majority(cluster)

    assert ("Only page servers" in cluster.run_command("log accept-data-loss").stdout) == moves_forward
    start_nodes(cluster)
    wait_for_recovery(cluster)
    cluster.run_command(*arguments, input="k,v\n1,11\n2,12\n")
    assert_table_rows(cluster, "t", [(1, -1), (2, 12), *OLD_ROWS[2:]])


def test_the_label_of_a_rewound_load_does_not_return_with_a_second_loss(create_cluster):
    cluster = start_cluster_without_log_3(create_cluster, *SHORT_HISTORY)
    with cluster.connect_scan() as snapshot:
        snapshot.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t")
        load_rows(cluster, [(1, -1)], "--mode=update", "--label=night")
        wait_for_page_servers(cluster, "flushed_lsn")
        lose_log_majority(cluster)
        snapshot.close()
    assert "Only page servers" not in cluster.run_command("log accept-data-loss").stdout
    start_nodes(cluster)
    wait_for_recovery(cluster)
    cluster.kill_node("log-3")
    query_rows(cluster.connect_primary, "UPDATE t SET note = 'last' RETURNING k")
    execute(cluster, "DROP TABLE u")
    wait_for_collection_and_flush(cluster)
    lose_log_majority(cluster)

    assert "Only page servers had the commits" in cluster.run_command("log accept-data-loss").stdout
    assert_table_rows(cluster, "t", OLD_ROWS)
    assert "night" not in cluster.run_command("loads list").stdout


def test_a_primary_that_starts_after_the_loss_does_not_restart(create_cluster):
    # Log nodes wait for one lease before they vote, so the primary reads the log before its election.
    settings = [*SHORT_HISTORY, "flush_interval_ms=3600000", "log_node.primary_lease_ms=4000"]
    cluster = start_cluster_without_log_3(create_cluster, *settings)
    execute(cluster, "UPDATE t SET v = -v")
    wait_for_collection_and_flush(cluster)
    lose_log_majority(cluster)
    cluster.run_command("log accept-data-loss")
    query_rows(cluster.connect_primary, "SELECT pg_sleep(2.5)")
    assert "accepted a loss" not in (cluster.directory / "logs/primary-1.log").read_text()


def test_the_log_never_moves_past_the_only_replicas_of_a_shard(create_cluster):
    cluster = start_cluster_without_log_3(
        create_cluster, *SHORT_HISTORY, "flush_interval_ms=3600000", "replica_count=1"
    )
    execute(cluster, "UPDATE t SET v = -v; UPDATE u SET v = -v")
    wait_for_collection_and_flush(cluster)
    lose_log_majority(cluster, excluded_names=["page-1"])
    assert "page-1 does not respond" in cluster.run_command("log accept-data-loss", "--force", check=False).stderr
    cluster.start_node("page-1")
    cluster.run_command("log accept-data-loss")
    for table in ("t", "u"):
        assert_table_rows(cluster, table, [(key, -key) for key in range(1, 6)])


def test_a_load_fails_if_its_extract_position_is_lost(create_cluster):
    cluster = start_cluster_without_log_3(create_cluster, "minimum_history_ms=600000")
    execute(cluster, "UPDATE u SET note = repeat('x', 1000)")
    command = cluster.build_command("load", "--table=t", "--on-conflict=keep-newer", read_since_option(cluster), "-")
    with subprocess.Popen(command, stdin=subprocess.PIPE) as load:
        load.stdin.write(b"k,v,note\n1,1," + b"x" * (1 << 21) + b"\n")  # returns once the load reads its input
        lose_log_majority(cluster)
        cluster.run_command("log accept-data-loss")
        query_rows(cluster.connect_primary, "UPDATE t SET v = -1 WHERE k = 1 RETURNING k")
        execute(cluster, "UPDATE u SET note = repeat('x', 2000)")
    assert load.returncode == 1
    assert query_rows(cluster.connect_primary, "SELECT v FROM t WHERE k = 1") == [(-1,)]


def test_a_load_without_an_extract_position_may_be_retried_after_an_accepted_loss(create_cluster):
    cluster = start_cluster_without_log_3(create_cluster, "minimum_history_ms=600000")
    execute(cluster, "UPDATE u SET note = repeat('x', 1000)")
    command = cluster.build_command("load", "--table=t", "--label=night", "-")
    with subprocess.Popen(command, stdin=subprocess.PIPE) as load:
        load.stdin.write(b"k,v,note\n9,9," + b"x" * (1 << 21) + b"\n")  # returns once the load reads its input
        lose_log_majority(cluster)
        cluster.run_command("log accept-data-loss")
        query_rows(cluster.connect_primary, "UPDATE u SET note = repeat('x', 2000) RETURNING k")
    assert load.returncode == 75


@pytest.mark.parametrize("is_aborted", [False, True])
def test_a_load_whose_publish_record_is_lost_exits_with_75(create_cluster, is_aborted):
    settings = ["minimum_history_ms=600000", "load_lease_ms=600000", "publish_timeout_ms=25000"]
    cluster = scenario.start_loaded_cluster(create_cluster, "--page-servers=2", "--standbys=0", settings=settings)
    with scenario.start_sealed_load(cluster) as (load, blocker):
        wait_until(lambda: has_pending_publish(cluster, "new"), "a publish is pending")
        load.send_signal(signal.SIGSTOP)  # so it reads the primary's response only after the loss
        cluster.kill_node("log-3")
        blocker.rollback()
        wait_until(lambda: get_load_state(cluster, "new") == "published", "the load is published")
        lose_log_majority(cluster)
        cluster.run_command("log accept-data-loss")
        query_rows(cluster.connect_primary, "SELECT 1")
        if is_aborted:
            cluster.run_command("loads abort", "new")
        load.send_signal(signal.SIGCONT)
        wait_for_load(load, expected_exit_code=75)
    if not is_aborted:
        cluster.run_command("loads abort", "new")
    run_load(cluster, *scenario.list_load_arguments(cluster, "new", scenario.NEW_ROWS))

    def try_assert_rows():
        # The gateway and the scan worker restart once they notice the loss, which may be just now.
        try:
            scenario.assert_rows(cluster, scenario.NEW_ROWS)
        except psycopg.OperationalError as error:
            if error.sqlstate is not None:
                raise
            return False
        return True

    wait_until(try_assert_rows, "no connection is lost")


def test_shards_without_a_common_position_are_kept_only_with_force(create_cluster):
    cluster = start_cluster_without_log_3(create_cluster, *SHORT_HISTORY, "flush_interval_ms=3600000")
    execute(cluster, "UPDATE t SET v = -v")
    wait_for_collection_and_flush(cluster)
    # t is stored only as of before this transaction, and u is gone by then.
    execute(cluster, "DELETE FROM t WHERE k = 5; DROP TABLE u")
    wait_until(
        lambda: all(node["metrics"]["replica_count"] == 2 for node in cluster.list_nodes("page_server")),
        "u is collected",
    )
    time.sleep(5)  # a checkpoint starts within 1 s
    lose_log_majority(cluster)

    result = cluster.run_command("log accept-data-loss", check=False)
    assert result.returncode == 1 and 'of table "t" cannot be restored' in result.stderr
    assert "applied in part" in cluster.run_command("log accept-data-loss", "--force").stdout
    # The operator may not have seen that output, and the rewound replicas look exact.
    wait_until(
        lambda: {node["state"] for node in cluster.list_nodes("page_server")} == {"up"}, "servers have restarted"
    )
    assert "applied in part" in cluster.run_command("log accept-data-loss").stdout
    assert_loss_is_final(cluster, [(key, -key) for key in range(1, 6)])


def test_page_servers_that_were_down_are_rewound_by_a_repeated_command(create_cluster):
    cluster = start_cluster_without_log_3(create_cluster, "minimum_history_ms=600000")
    execute(cluster, "UPDATE t SET v = -v")
    wait_for_page_servers(cluster, "flushed_lsn")
    lose_log_majority(cluster, excluded_names=["page-1", "page-2"])
    assert "page-1 does not respond" in cluster.run_command("log accept-data-loss", check=False).stderr
    cluster.run_command("log accept-data-loss", "--force")
    for name in ("page-1", "page-2"):
        cluster.start_node(name)
        wait_until_blocked(cluster, name)
        assert f"Rewound page servers: {name}." in cluster.run_command("log accept-data-loss").stdout
        assert_table_rows(cluster, "t", OLD_ROWS)
    assert_loss_is_final(cluster, OLD_ROWS)


def test_a_running_primary_gives_up_the_commits_that_a_restored_single_log_lacks(create_cluster, tmp_path):
    cluster = create_cluster(*SMALL_CLUSTER, "--log-nodes=1", "--standbys=0", settings=["minimum_history_ms=600000"])
    execute(cluster, "CREATE TABLE t (k int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1)")
    directory = cluster.directory / "data/log-1"
    with pause_node(cluster, "log-1"):
        backup = shutil.copytree(directory, tmp_path / "backup")
    query_rows(cluster.connect_primary, "UPDATE t SET v = 2 RETURNING k")
    wait_for_page_servers(cluster, "applied_lsn")
    kill_nodes(cluster, "log_node")
    shutil.rmtree(directory)
    backup.rename(directory)
    cluster.start_node("log-1")
    assert "is lost" in cluster.run_command("log accept-data-loss").stdout
    query_rows(cluster.connect_primary, "INSERT INTO t VALUES (3, 3) RETURNING k")
    assert_table_rows(cluster, "t", [(1, 1), (3, 3)])


@pytest.mark.parametrize("history_seconds", [5, 12], ids=["default", "long"])
def test_page_servers_keep_their_history_while_the_log_has_no_majority(create_cluster, history_seconds):
    cluster = start_cluster_without_log_3(
        create_cluster, "read_lease_ms=500", f"minimum_history_ms={history_seconds}000"
    )
    status = cluster.get_status()
    log_end_lsn = status["commit_lsn"]
    start_time = time.monotonic()
    execute(cluster, "UPDATE t SET v = -v")
    wait_for_page_servers(cluster, "applied_lsn")
    for node in status["nodes"]:
        if node["role"] in ("log_node", "primary") and node["pid"]:
            os.kill(node["pid"], signal.SIGKILL)
    # The horizon stops 3 s after the loss of the log.
    if time.monotonic() - start_time > history_seconds - 3.5:
        pytest.skip("a busy machine has let the UPDATE become older than the history")
    time.sleep(history_seconds + 1)
    assert all(node["metrics"]["history_horizon_lsn"] <= log_end_lsn for node in cluster.list_nodes("page_server"))


def test_a_diverged_page_server_behind_the_start_of_the_log_is_blocked(create_cluster):
    cluster = start_cluster_without_log_3(
        create_cluster, "minimum_history_ms=600000", "log_file_bytes=262144", "log_retention_limit_bytes=1048576"
    )
    execute(cluster, "UPDATE t SET v = -v")
    wait_for_page_servers(cluster, "flushed_lsn")
    lose_log_majority(cluster, excluded_names=["page-1", "page-2"])
    shutil.rmtree(cluster.directory / "data/page-2")
    cluster.start_node("page-2")
    cluster.run_command("log accept-data-loss")
    # The log is retained for page-1 until its replicas have been replaced.
    run_program(cluster.executable, "node", "add", "--role", "page_server", "--dir", cluster.directory)

    def has_truncated_log():
        query_rows(cluster.connect_primary, "UPDATE u SET note = repeat('x', 20000) RETURNING k")
        return all(cluster.get_node(name)["metrics"]["start_lsn"] > 100000 for name in ("log-1", "log-3"))

    wait_until(has_truncated_log, "the log starts after the position of page-1")
    cluster.start_node("page-1")
    assert (
        "does not contain" in wait_until(lambda: cluster.get_node("page-1")["blocked"], "it is blocked", 20)["reason"]
    )


def test_a_loss_is_final_although_the_absent_node_has_the_term_of_earlier_accepted_losses(create_cluster, tmp_path):
    cluster = create_cluster(*SMALL_CLUSTER, "--standbys=0")
    execute(cluster, "CREATE TABLE keyless (k int)")

    def insert_without_node(absent_name, key):
        start_nodes(cluster, excluded_names=[absent_name])
        cluster.run_command("log accept-data-loss")
        query_rows(cluster.connect_primary, f"INSERT INTO keyless VALUES ({key}), ({key}) RETURNING k")
        cluster.start_node(absent_name)
        wait_until(lambda: cluster.get_node(absent_name)["state"] == "up", f"{absent_name} is up")

    cluster.stop()
    backup = shutil.copytree(cluster.directory / "data", tmp_path / "backup", ignore=shutil.ignore_patterns("log-3"))
    for key in (1, 2):
        insert_without_node("log-1", key)
        cluster.stop()
    for directory in backup.iterdir():
        shutil.rmtree(cluster.directory / "data" / directory.name)
        directory.rename(cluster.directory / "data" / directory.name)
    insert_without_node("log-3", 3)
    cluster.stop()
    cluster.start()
    assert query_rows(cluster.connect_scan, "SELECT k FROM keyless") == [(3,), (3,)]


def test_a_server_that_missed_a_restore_long_ago_does_not_replace_the_current_replica(create_cluster, tmp_path):
    cluster = create_cluster(*SMALL_CLUSTER, "--standbys=0", settings=[*SHORT_HISTORY, "flush_interval_ms=100"])
    execute(cluster, "CREATE TABLE t (k int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1)")
    cluster.stop()
    backup = shutil.copytree(cluster.directory / "data", tmp_path / "backup", ignore=shutil.ignore_patterns("page-1"))
    cluster.start()
    execute(cluster, "INSERT INTO t VALUES (2, 2)")
    wait_for_page_servers(cluster, "flushed_lsn")
    cluster.stop()
    for directory in list(backup.iterdir()):
        shutil.rmtree(cluster.directory / "data" / directory.name)
        directory.rename(cluster.directory / "data" / directory.name)
    # The restored cluster passes the term and the LSN of page-1.
    start_nodes(cluster, excluded_names=["page-1"])
    query_rows(cluster.connect_primary, "SELECT 1")
    cluster.kill_node("primary-1")
    cluster.start_node("primary-1")
    query_rows(cluster.connect_primary, "INSERT INTO t SELECT k, k FROM generate_series(3, 500) k RETURNING k")
    wait_until(
        lambda: len({node["metrics"]["flush_lsn"] for node in cluster.list_nodes("log_node")}) == 1, "logs are equal"
    )
    cluster.kill_node("log-3")
    for _ in range(20):  # until page-2 has stored that it lacks the history of the end of log-3
        execute(cluster, "UPDATE t SET v = v + 1 WHERE k = 1; SELECT pg_sleep(0.15)")
    lose_log_majority(cluster)
    cluster.run_command("log accept-data-loss")
    wait_until(lambda: cluster.get_node("page-2")["state"] == "up", "page-2 has its replica", timeout=20)
    assert query_rows(cluster.connect_scan, "SELECT count(*), count(*) FILTER (WHERE k = 2) FROM t") == [(499, 0)]


def test_the_files_of_a_lost_load_are_removed(create_cluster):
    cluster = start_cluster_without_log_3(create_cluster, "minimum_history_ms=600000")
    execute(cluster, "UPDATE u SET note = repeat('x', 10000)")  # the log will not reach the LSN of the load again
    path = cluster.directory / "rows.csv"
    path.write_text("k,v\n9,9\n")
    with cluster.connect_primary() as blocker:
        blocker.execute("BEGIN; LOCK TABLE t IN SHARE MODE")
        with start_load(cluster, "--table=t", "--label=lost", path):
            wait_until(lambda: get_load_state(cluster, "lost") == "sealed", "the load is sealed")
    lose_log_majority(cluster)
    assert list_load_files(cluster)
    cluster.run_command("log accept-data-loss")
    wait_until(lambda: not list_load_files(cluster), "the files are removed", timeout=20)


def test_the_command_names_page_servers_that_are_older_than_the_start_of_the_log(create_cluster, tmp_path):
    settings = ["flush_interval_ms=100", "log_file_bytes=262144"]
    cluster = create_cluster(*SMALL_CLUSTER, "--standbys=0", settings=settings)
    execute(cluster, "CREATE TABLE t AS SELECT '' AS note")
    wait_for_page_servers(cluster, "flushed_lsn")
    cluster.stop()
    backup = shutil.copytree(cluster.directory / "data", tmp_path / "backup")
    cluster.start()

    def has_truncated_log():
        execute(cluster, "UPDATE t SET note = repeat('x', 20000)")
        return all(node["metrics"]["start_lsn"] > 100000 for node in cluster.list_nodes("log_node"))

    wait_until(has_truncated_log, "the log starts after the position of the backup")
    cluster.stop()
    for name in ("page-1", "page-2"):
        shutil.rmtree(cluster.directory / "data" / name)
        (backup / name).rename(cluster.directory / "data" / name)
    start_nodes(cluster, excluded_names=["log-2"])
    result = cluster.run_command("log accept-data-loss", check=False)
    assert "page-1" in result.stdout + result.stderr


def test_the_command_fails_while_a_table_stays_unreadable(create_cluster):
    settings = ["flush_interval_ms=100", "log_file_bytes=262144"]
    cluster = create_cluster("--page-servers=1", "--loaders=1", "--scan-workers=1", settings=settings)
    execute(cluster, "CREATE TABLE t (k int PRIMARY KEY, v int)")
    load_rows(cluster, OLD_ROWS)
    load_lsn = cluster.get_status()["commit_lsn"]

    def truncate_log():
        execute(cluster, "INSERT INTO filler SELECT repeat(md5(k::text), 100) FROM generate_series(1, 50) k")
        return all(node["metrics"]["start_lsn"] > load_lsn for node in cluster.list_nodes("log_node"))

    execute(cluster, "CREATE TABLE filler (note text)")
    wait_until(truncate_log, "the log is truncated")
    cluster.kill_node("page-1")
    shutil.rmtree(cluster.directory / "data/page-1")
    cluster.start_node("page-1")
    result = cluster.run_command("log accept-data-loss", "--force", check=False)
    assert result.returncode == 1 and "stays unreadable" in result.stderr


def test_holds_keep_their_positions_through_a_rewind(create_cluster):
    """No primary runs beside the command, so the log nodes do not know yet that the TRUNCATE is committed."""
    cluster = start_cluster_without_log_3(create_cluster, "minimum_history_ms=600000")
    cluster.start_node("log-3")
    wait_for_recovery(cluster)
    lsn = json.loads(cluster.run_command("holds create", "--json", "before").stdout)["lsn"]
    execute(cluster, "UPDATE t SET v = -v; ALTER TABLE t DROP COLUMN note; TRUNCATE u")
    wait_for_equal_logs(cluster)
    cluster.kill_node("log-3")
    execute(cluster, "DELETE FROM t")
    wait_for_page_servers(cluster, "flushed_lsn")
    lose_log_majority(cluster, excluded_names=["primary-1"])

    assert "Rewound page servers: page-1, page-2" in cluster.run_command("log accept-data-loss").stdout
    cluster.start()
    with cluster.connect_scan() as connection:
        connection.execute(f"SET sidedb.snapshot_lsn = {lsn}")
        assert connection.execute("SELECT * FROM t ORDER BY k").fetchall() == [(*row, None) for row in OLD_ROWS]
        with pytest.raises(psycopg.errors.SnapshotTooOld):
            connection.execute("SELECT * FROM u")


def test_a_hold_gives_no_deleted_row_after_a_forced_rewind(create_cluster):
    cluster = start_cluster_without_log_3(create_cluster, *SHORT_HISTORY, "flush_interval_ms=3600000")
    execute(cluster, "UPDATE t SET v = -v")
    wait_for_collection_and_flush(cluster)
    execute(cluster, "DELETE FROM t WHERE k = 5")
    lsn = json.loads(cluster.run_command("holds create", "--json", "--table=t", "before").stdout)["lsn"]
    # t is stored only as of before the DELETE, and u is gone by then.
    execute(cluster, "DROP TABLE u")
    wait_until(
        lambda: all(node["metrics"]["replica_count"] == 2 for node in cluster.list_nodes("page_server")),
        "u is collected",
    )
    time.sleep(5)  # a checkpoint starts within 1 s
    lose_log_majority(cluster)
    cluster.run_command("log accept-data-loss", "--force")

    def get_held_rows_or_history_error():
        """Returns None while a node restarts."""
        try:
            with cluster.connect_scan() as connection:
                connection.execute(f"SET sidedb.snapshot_lsn = {lsn}")
                return connection.execute("SELECT k FROM t ORDER BY k").fetchall()
        except psycopg.errors.SnapshotTooOld:
            return "72000"
        except psycopg.OperationalError:
            return None

    start_nodes(cluster)
    wait_for_recovery(cluster)
    assert wait_until(get_held_rows_or_history_error, "the scan ends") in ("72000", [(1,), (2,), (3,), (4,)])
