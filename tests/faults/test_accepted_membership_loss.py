"""`sidedb log accept-data-loss` with a surviving log that lacks changes of the log's members."""

import shutil

import pytest
from cluster.test_membership import run_node_command

from faults.test_accepted_loss import OLD_ROWS, assert_loss_is_final, assert_table_rows, start_cluster_without_log_3
from faults.test_log_recovery import start_nodes


@pytest.mark.parametrize("has_later_change", [False, True])
def test_a_returning_log_node_does_not_restore_lost_membership_changes(create_cluster, has_later_change):
    cluster = start_cluster_without_log_3(create_cluster)
    original_file = cluster.cluster_file.read_text()
    run_node_command(cluster, "add", "--role=log_node")
    run_node_command(cluster, "remove", "log-3")
    cluster.kill_node("log-4")
    cluster.cluster_file.write_text(original_file)
    # Every process that knows the lost configuration would pass it on.
    cluster.stop()
    shutil.rmtree(cluster.directory / "data/log-1")
    start_nodes(cluster, excluded_names=["log-2"])
    cluster.run_command("log accept-data-loss")
    assert_table_rows(cluster, "t", OLD_ROWS)
    if has_later_change:
        run_node_command(cluster, "add", "--role=standby")

    assert_loss_is_final(cluster, OLD_ROWS)
    assert [node["name"] for node in cluster.list_nodes("log_node")] == ["log-1", "log-2", "log-3"]
    assert len(cluster.list_nodes("standby")) == has_later_change
