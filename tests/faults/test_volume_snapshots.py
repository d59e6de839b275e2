"""Restores of volume snapshots that were taken of the page servers before a load, and of the log nodes after it."""

import shutil

import pytest
from cluster.test_membership import run_node_command
from support.cluster import wait_until
from support.loading import get_load_state

from faults.scenario import get_data_directory, pause_node, wait_for_recovery
from faults.test_accepted_loss import assert_table_rows, execute
from faults.test_log_recovery import query_rows, start_nodes, wait_for_page_servers

SHORT_HISTORY = ["minimum_history_ms=1000", "read_lease_ms=3000", "flush_interval_ms=200"]
OLD_ROWS = [(key, key) for key in range(1, 6)]


def start_cluster(create_cluster, *options, settings=()):
    cluster = create_cluster("--loaders=1", "--scan-workers=1", *options, settings=settings)
    for table in ("t", "u"):
        execute(cluster, f"CREATE TABLE {table} (k int PRIMARY KEY, v int UNIQUE, note text)")
        execute(cluster, f"INSERT INTO {table} SELECT k, k FROM generate_series(1, 5) k")
    return cluster


def take_snapshots(cluster, role, names=None):
    for name in names or [node["name"] for node in cluster.list_nodes(role)]:
        data_directory = get_data_directory(cluster, name)
        with pause_node(cluster, name):
            shutil.copytree(data_directory, cluster.directory / "snapshots" / name)


def restore_snapshots(cluster, excluded_names=()):
    cluster.stop()
    for snapshot in list((cluster.directory / "snapshots").iterdir()):
        shutil.rmtree(cluster.directory / "data" / snapshot.name)
        snapshot.rename(cluster.directory / "data" / snapshot.name)
    start_nodes(cluster, excluded_names)


def load_text(cluster, label, text, *options, table="t"):
    cluster.run_command("load", f"--table={table}", f"--label={label}", *options, "-", input=text)


def discard_commits(cluster):
    output = cluster.run_command("log accept-data-loss", "--force").stdout
    assert "applied in part" not in output
    start_nodes(cluster)
    wait_for_recovery(cluster)
    return output


@pytest.mark.parametrize(
    ("mode", "text"),
    [("upsert", "k,v,note\n9,9,\n"), ("update", "k,v\n1,-1\n"), ("delete", "k\n1\n"), ("replace-table", "k,v\n9,9\n")],
    ids=["upsert", "update", "delete", "replace-table"],
)
def test_the_cluster_returns_to_the_commit_before_the_missing_publish(create_cluster, mode, text):
    cluster = start_cluster(create_cluster, settings=[*SHORT_HISTORY, "log_file_bytes=262144"])
    load_text(cluster, "kept", "k,v\n6,6\n")
    take_snapshots(cluster, "page_server")
    execute(cluster, "UPDATE u SET v = -v; UPDATE t SET v = -5 WHERE k = 5")
    load_text(cluster, "first", text, f"--mode={mode}")
    execute(cluster, "UPDATE u SET v = v - 10; INSERT INTO t VALUES (7, 7); CREATE TABLE lost (k int)")
    load_text(cluster, "second", text, f"--mode={mode}", "--on-conflict=replace")
    take_snapshots(cluster, "log_node")
    restore_snapshots(cluster)

    # The other tables stay in use until the operator decides, which truncates the log and collects their history.
    query_rows(cluster.connect_primary, "INSERT INTO u VALUES (8, 8) RETURNING k")
    lsn = cluster.get_status()["commit_lsn"]
    with cluster.connect_primary() as connection:
        for _ in range(60):  # longer than read_lease_ms and minimum_history_ms together
            connection.execute("UPDATE u SET note = repeat('x', 5000); SELECT pg_sleep(0.1)")
    wait_until(lambda: cluster.get_node("log-1")["metrics"]["start_lsn"] > lsn, "the log is truncated")
    refusal = cluster.run_command("log accept-data-loss", check=False)
    assert refusal.returncode == 1 and "--force" in refusal.stderr
    assert query_rows(cluster.connect_primary, "SELECT count(*) FROM u") == [(6,)]

    for output in (refusal.stdout, discard_commits(cluster)):
        assert 'all rows of table "t"' in output and '"first"' in output and '"second"' in output
        assert '"kept"' not in output and '"u"' not in output
    expected_rows = [*OLD_ROWS[:4], (5, -5), (6, 6)]
    assert_table_rows(cluster, "t", expected_rows)
    assert_table_rows(cluster, "u", [(key, -key) for key in range(1, 6)])
    assert query_rows(cluster.connect_primary, "SELECT to_regclass('lost')") == [(None,)]
    assert [get_load_state(cluster, label) for label in ("kept", "second")] == ["published", None]
    assert "no commit was discarded" in cluster.run_command("log accept-data-loss", "--force").stdout

    load_text(cluster, "first", text, f"--mode={mode}")
    expected_rows = {
        "upsert": [*expected_rows, (9, 9)],
        "update": [(1, -1), *expected_rows[1:]],
        "delete": expected_rows[1:],
        "replace-table": [(9, 9)],
    }[mode]
    cluster.stop()
    cluster.start()
    assert_table_rows(cluster, "t", expected_rows)


def test_a_run_that_may_need_force_for_the_log_only_previews_the_return(create_cluster):
    cluster = start_cluster(create_cluster, "--page-servers=2")
    run_node_command(cluster, "add", "--role=page_server")
    run_node_command(cluster, "drain", "page-3")
    take_snapshots(cluster, "page_server")
    load_text(cluster, "first", "k,v\n6,6\n")
    take_snapshots(cluster, "log_node")
    restore_snapshots(cluster, excluded_names=["log-3", "page-3"])
    preview = cluster.run_command("log accept-data-loss", "--force", check=False)
    assert preview.returncode == 1 and '"first"' in preview.stdout and "were not discarded" in preview.stderr
    assert get_load_state(cluster, "first") == "published"
    discard_commits(cluster)
    assert_table_rows(cluster, "t", OLD_ROWS)


def test_a_load_that_one_replica_has_is_kept(create_cluster):
    cluster = start_cluster(create_cluster, "--page-servers=2")
    take_snapshots(cluster, "page_server", ["page-1"])
    load_text(cluster, "first", "k,v\n6,6\n")
    take_snapshots(cluster, "page_server", ["page-2"])
    load_text(cluster, "second", "k,v\n7,7\n")
    take_snapshots(cluster, "log_node")
    restore_snapshots(cluster, excluded_names=["page-2"])
    query_rows(cluster.connect_primary, "SELECT 1")
    # page-2 may have the files of both loads.
    assert "no commit was discarded" in cluster.run_command("log accept-data-loss", "--force").stdout
    cluster.start_node("page-2")
    output = discard_commits(cluster)
    assert '"second"' in output and '"first"' not in output
    assert_table_rows(cluster, "t", [*OLD_ROWS, (6, 6)])


@pytest.mark.parametrize("mode", ["upsert", "replace-table"])
def test_a_load_that_splits_and_moves_shards_is_discarded(create_cluster, mode):
    cluster = start_cluster(create_cluster, "--page-servers=5", settings=["minimum_shard_bytes=65536"])
    execute(cluster, "INSERT INTO t SELECT k, k FROM generate_series(1000, 100000, 1000) k")
    take_snapshots(cluster, "page_server")
    text = "k,v,note\n" + "".join(f"{key},{key},{hash(str(key))}\n" for key in range(1, 100_000))
    load_text(cluster, "large", text, f"--mode={mode}", "--on-conflict=replace")
    take_snapshots(cluster, "log_node")
    restore_snapshots(cluster)
    assert '"large"' in discard_commits(cluster)
    assert_table_rows(cluster, "t", [*OLD_ROWS, *((key, key) for key in range(1000, 100001, 1000))])


def test_shards_that_have_left_all_their_servers_are_restored(create_cluster):
    cluster = start_cluster(create_cluster, "--page-servers=2", settings=["replica_count=1"])
    cluster.run_command("node drain", "page-2")
    wait_for_page_servers(cluster, "flushed_lsn")
    take_snapshots(cluster, "page_server")
    cluster.run_command("node add", "page-2")
    cluster.run_command("node drain", "page-1")
    execute(cluster, "DELETE FROM t")
    take_snapshots(cluster, "log_node")
    # page-1 replays the removal of its replicas before page-2 can copy them.
    restore_snapshots(cluster, excluded_names=["page-2"])
    wait_until(lambda: cluster.get_node("page-1")["state"] in ("up", "draining"), "page-1 has replayed the log")
    cluster.start_node("page-2")
    assert "No page server has all rows" in discard_commits(cluster)
    for table in ("t", "u"):
        assert_table_rows(cluster, table, OLD_ROWS)


def test_a_shard_is_restored_from_a_server_that_it_had_just_left(create_cluster):
    settings = ["replica_count=1", "minimum_history_ms=600000", "flush_interval_ms=200"]
    cluster = start_cluster(create_cluster, "--page-servers=2", settings=settings)
    cluster.run_command("node drain", "page-2")
    load_text(cluster, "kept", "k,v\n6,6\n")
    wait_for_page_servers(cluster, "flushed_lsn")
    take_snapshots(cluster, "page_server", ["page-2"])
    cluster.run_command("node add", "page-2")
    cluster.run_command("node drain", "page-1")
    wait_for_page_servers(cluster, "flushed_lsn")
    take_snapshots(cluster, "page_server", ["page-1"])
    take_snapshots(cluster, "log_node")
    wait_until(lambda: cluster.get_node("page-1")["metrics"]["stored_bytes"] == 0, "the moved replicas have expired")
    restore_snapshots(cluster)
    assert "No page server has all rows" in discard_commits(cluster)
    assert_table_rows(cluster, "t", [*OLD_ROWS, (6, 6)])
    assert_table_rows(cluster, "u", OLD_ROWS)
