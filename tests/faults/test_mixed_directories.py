"""A backup that is copied over the existing directories, which keep the files that it lacks."""

import shutil

import pytest

from faults.scenario import get_data_directory, wait_for_recovery
from faults.test_log_recovery import query_rows, start_cluster_with_row, wait_until_blocked


@pytest.mark.parametrize("log_node_count", [1, 3])
def test_log_waits_until_the_backup_is_restored_into_empty_directories(create_cluster, tmp_path, log_node_count):
    options = ["--page-servers=2", "--loaders=0", "--scan-workers=1", "--standbys=0"]
    cluster = create_cluster(*options, f"--log-nodes={log_node_count}")
    data_directory = get_data_directory(cluster, "log-1").parent
    log_names = [node["name"] for node in cluster.list_nodes("log_node")]
    with cluster.connect_primary() as primary:
        primary.execute("CREATE TABLE t AS SELECT 1 AS k")
    cluster.stop()
    shutil.copytree(data_directory, tmp_path / "backup")
    cluster.start()
    with cluster.connect_primary() as primary:
        primary.execute("INSERT INTO t VALUES (2)")
    cluster.stop()

    shutil.copytree(tmp_path / "backup", data_directory, dirs_exist_ok=True)
    for _ in range(2):  # the first start rewrites the flush mark
        for name in log_names:
            cluster.start_node(name)
        for node in cluster.list_nodes("log_node"):
            wait = node["blocked"] or wait_until_blocked(cluster, node["name"])
            assert node["state"] == "recovering" and "only into empty directories" in wait["reason"]
        cluster.stop()

    shutil.rmtree(data_directory)
    shutil.copytree(tmp_path / "backup", data_directory)
    cluster.start()
    with cluster.connect_primary() as primary:
        assert primary.execute("TABLE t").fetchall() == [(1,)]


def test_a_single_mixed_directory_is_repaired_from_its_peers(create_cluster, tmp_path):
    cluster = start_cluster_with_row(create_cluster, "--standbys=0")
    directory = get_data_directory(cluster, "log-1")
    cluster.kill_node("log-1")
    shutil.copytree(directory, tmp_path / "backup")
    cluster.start_node("log-1")
    wait_for_recovery(cluster)
    query_rows(cluster.connect_primary, "INSERT INTO t VALUES (2) RETURNING k")
    cluster.stop()
    shutil.copytree(tmp_path / "backup", directory, dirs_exist_ok=True)
    cluster.start()
    wait_for_recovery(cluster)
    assert "files of different ages" in (cluster.directory / "logs/log-1.log").read_text()
    assert query_rows(cluster.connect_primary, "TABLE t") == [(1,), (2,)]
