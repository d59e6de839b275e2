"""A backup that is copied over the existing directories, which keep the files that it lacks."""

import shutil

import pytest
from support.cluster import wait_until

from faults.scenario import get_data_directory


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a log node replays files that its flush mark lacks")
def test_log_waits_until_the_backup_is_restored_into_empty_directories(create_cluster, tmp_path):
    cluster = create_cluster("--page-servers=2", "--loaders=0", "--scan-workers=1", "--standbys=0")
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
    for name in log_names:
        cluster.start_node(name)
    wait_until(lambda: "is damaged or rolled back" in str(cluster.get_status()), "the log waits", timeout=5)
    cluster.stop()

    shutil.rmtree(data_directory)
    shutil.copytree(tmp_path / "backup", data_directory)
    cluster.start()
    with cluster.connect_primary() as primary:
        assert primary.execute("TABLE t").fetchall() == [(1,)]
