"""A `keep-newer` load with a position of a log that was lost or restored is refused."""

import shutil

import pytest
from support.backups import (
    SMALL_CLUSTER,
    assert_states_are_restored,
    execute_sql,
    query_rows,
    read_all_tables,
    read_current_lsn,
    run_archive_command,
    wait_until_restorable,
)
from support.cluster import wait_until
from support.known_bugs import check_result, mark_known_bug

from faults.scenario import wait_for_recovery
from faults.test_accepted_loss import OLD_ROWS, assert_table_rows, lose_log_majority, start_cluster_without_log_3
from faults.test_log_recovery import start_nodes, wait_for_page_servers

SCHEMA = "CREATE TABLE {0} (k int PRIMARY KEY, v int UNIQUE, note text); INSERT INTO {0} SELECT generate_series(1, 5)"
ROWS_WITH_KEPT_COMMITS = [(1, -1), (3, 3), (4, 4), (5, 5)]


def grow_log(cluster, commit_count):
    for index in range(commit_count):
        execute_sql(cluster, f"UPDATE u SET note = repeat('{index}', 2000)")


def load_extract_after_commits(cluster, since_lsn):
    """The log first grows by more bytes than the lost one had."""
    execute_sql(cluster, "UPDATE t SET v = -1 WHERE k = 1; DELETE FROM t WHERE k = 2")
    grow_log(cluster, 20)
    options = ["--table=t", "--on-conflict=keep-newer", f"--since={since_lsn}"]
    return cluster.run_command("load", *options, "-", input="k,v,note\n1,11,\n2,12,\n3,13,\n", check=False)


def create_small_cluster(create_cluster):
    cluster = create_cluster(*SMALL_CLUSTER)
    execute_sql(cluster, f"{SCHEMA.format('t')}; {SCHEMA.format('u')}")
    execute_sql(cluster, "UPDATE t SET v = k")
    return cluster


def test_a_position_of_lost_commits_is_refused(create_cluster):
    cluster = start_cluster_without_log_3(create_cluster, "minimum_history_ms=600000")
    grow_log(cluster, 5)
    lost_lsn = read_current_lsn(cluster)
    wait_for_page_servers(cluster, "flushed_lsn")
    lose_log_majority(cluster)
    cluster.run_command("log accept-data-loss")
    start_nodes(cluster)
    wait_for_recovery(cluster)
    assert_table_rows(cluster, "t", OLD_ROWS)
    result = load_extract_after_commits(cluster, lost_lsn)
    assert result.returncode == 1 and "lost or restored" in result.stderr
    assert_table_rows(cluster, "t", ROWS_WITH_KEPT_COMMITS)

    end_lsn = read_current_lsn(cluster)
    cluster.stop()
    cluster.start()
    assert read_current_lsn(cluster) < end_lsn + 100_000, "positions are skipped once for each loss"
    assert_table_rows(cluster, "t", ROWS_WITH_KEPT_COMMITS)


def restore_volume_snapshot_after_commits(cluster, snapshot_directory):
    """Returns the last position before the restore."""
    cluster.stop()
    shutil.copytree(cluster.directory / "data", snapshot_directory)
    cluster.start()
    grow_log(cluster, 5)
    lost_lsn = read_current_lsn(cluster)
    cluster.stop()
    shutil.rmtree(cluster.directory / "data")
    shutil.move(snapshot_directory, cluster.directory / "data")
    cluster.start()
    return lost_lsn


def test_a_position_after_a_volume_snapshot_is_refused_after_its_restore(create_cluster, tmp_path):
    cluster = create_small_cluster(create_cluster)
    lost_lsn = restore_volume_snapshot_after_commits(cluster, tmp_path / "snapshot")
    cluster.run_command("log accept-data-loss")
    result = load_extract_after_commits(cluster, lost_lsn)
    assert result.returncode == 1 and "lost or restored" in result.stderr
    assert_table_rows(cluster, "t", ROWS_WITH_KEPT_COMMITS)


@mark_known_bug("no node can tell that all directories were restored")
def test_a_position_after_a_volume_snapshot_overwrites_nothing_without_accept_data_loss(create_cluster, tmp_path):
    cluster = create_small_cluster(create_cluster)
    load_extract_after_commits(cluster, restore_volume_snapshot_after_commits(cluster, tmp_path / "snapshot"))
    check_result(query_rows(cluster, "SELECT k, v FROM t WHERE k <= 2"), [(1, -1)])


@pytest.mark.parametrize("has_source_skipped", [False, True])
def test_a_position_of_the_source_is_refused_after_a_restore(create_cluster, tmp_path, has_source_skipped):
    url = f"file://{tmp_path}/archive"
    source = create_small_cluster(create_cluster)
    source.run_command("backup start", "--to", url)
    for _ in range(3 if has_source_skipped else 0):
        source.run_command("log accept-data-loss")
    grow_log(source, 5)
    source_lsn = wait_until_restorable(source)
    target = create_cluster(*SMALL_CLUSTER)
    target.run_command("restore", "--from", url)
    result = load_extract_after_commits(target, source_lsn)
    assert result.returncode == 1 and "lost or restored" in result.stderr
    assert query_rows(target, "SELECT k, v FROM t WHERE k <= 3 ORDER BY k") == [(1, -1), (3, 3)]


def test_skipped_positions_are_no_lag_of_a_page_server_or_the_backup(create_cluster, tmp_path):
    url = f"file://{tmp_path}/archive"
    options = ["--page-servers=3", "--loaders=1", "--scan-workers=1", "--standbys=0"]
    cluster = create_cluster(
        *options, settings=["replica_count=3", "flush_interval_ms=100", "page_server_timeout_ms=600000"]
    )
    execute_sql(cluster, SCHEMA.format("u"))
    cluster.run_command("backup start", "--to", url)
    states = [read_all_tables(cluster)]
    cluster.kill_node("page-3")
    cluster.run_command("log accept-data-loss")
    grow_log(cluster, 2)
    states.append(read_all_tables(cluster))
    wait_until_restorable(cluster)
    wait_until(lambda: cluster.get_node("page-1")["metrics"]["flushed_lsn"] >= states[1][0], "page-1 has flushed")
    cluster.start_node("page-3")
    wait_for_recovery(cluster)
    assert "evicted" not in (cluster.directory / "logs/primary-1.log").read_text()
    cluster.run_command("backup stop")
    assert run_archive_command("verify", url)[0] == 0
    assert len(list((tmp_path / "archive").glob("**/checkpoints/*"))) < 4
    assert_states_are_restored(tmp_path / "target", url, states)
