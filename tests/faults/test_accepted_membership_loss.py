"""`sidedb log accept-data-loss` with a surviving log that lacks changes of the log's members."""

import os
import shutil
import signal

import pytest
from cluster.test_membership import run_node_command
from support.cluster import wait_until

from faults.test_accepted_loss import (
    OLD_ROWS,
    assert_loss_is_final,
    assert_table_rows,
    execute,
    start_cluster_without_log_3,
)
from faults.test_log_recovery import start_nodes, wait_for_page_servers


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


def test_the_command_refuses_if_a_log_node_that_the_file_lacks_has_a_longer_log(create_cluster):
    cluster = start_cluster_without_log_3(create_cluster, "minimum_history_ms=600000")
    original_file = cluster.cluster_file.read_text()
    # log-4 announces itself only to the members, log-1 and log-5, which are down.
    for name in ("log-3", "log-2"):
        run_node_command(cluster, "add", "--role=log_node")
        run_node_command(cluster, "remove", name)
    execute(cluster, "INSERT INTO t VALUES (6, 6)")
    wait_for_page_servers(cluster, "flushed_lsn")
    current_file = cluster.cluster_file.read_text()
    process_ids = [node["pid"] for node in cluster.get_status()["nodes"] if node["name"] != "log-4"]
    for process_id in process_ids:
        os.kill(process_id, signal.SIGKILL)
    wait_until(lambda: sum(node["pid"] is not None for node in cluster.get_status()["nodes"]) == 1, "only log-4 runs")
    cluster.cluster_file.write_text(original_file)
    for name in ("log-1", "log-2"):
        shutil.rmtree(cluster.directory / "data" / name)
    start_nodes(cluster, excluded_names=["log-1"])

    result = cluster.run_command("log accept-data-loss", check=False)
    assert result.returncode == 1 and "log-4" in result.stderr
    cluster.kill_node("log-2")
    cluster.kill_node("log-3")
    cluster.start_node("log-1")
    wait_until(lambda: cluster.get_node("log-1")["metrics"]["configuration_number"] > 0, "log-1 has found log-4")
    cluster.run_command("log accept-data-loss")
    cluster.cluster_file.write_text(current_file)
    assert_table_rows(cluster, "t", [*OLD_ROWS, (6, 6)])


def test_the_command_does_not_start_an_empty_log(create_cluster):
    cluster = start_cluster_without_log_3(create_cluster)
    cluster.stop()
    for name in ("log-1", "log-2"):
        shutil.rmtree(cluster.directory / "data" / name)
    for name in ("log-1", "log-2", "page-1", "page-2"):
        cluster.start_node(name)
    result = cluster.run_command("log accept-data-loss", "--force", check=False)
    assert result.returncode == 1 and "has an empty directory" in result.stderr

    cluster.start_node("log-3")
    cluster.start_node("primary-1")
    cluster.run_command("log accept-data-loss")
    cluster.start()
    assert_table_rows(cluster, "t", OLD_ROWS)
