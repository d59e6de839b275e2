"""Nodes that keep running through `sidedb log accept-data-loss` restart, and clients wait for that."""

import pytest
from support.cluster import wait_until

from faults.test_accepted_loss import lose_log_majority, start_cluster_without_log_3
from faults.test_log_recovery import query_rows


def read_node_log(cluster, name):
    return (cluster.directory / f"logs/{name}.log").read_text()


@pytest.mark.parametrize("waiter", ["gateway", "cluster_up"])
def test_no_connection_reaches_a_node_that_is_about_to_restart(create_cluster, waiter):
    cluster = start_cluster_without_log_3(create_cluster)
    query_rows(cluster.connect_scan, "TABLE t")
    restarting_names = ["scan-1"] if waiter == "gateway" else ["scan-1", "gateway-1", "loader-1"]
    # A node that has not yet read the log's term has no need to restart.
    wait_until(
        lambda: all("following the log from term" in read_node_log(cluster, name) for name in restarting_names),
        f"{restarting_names} have read the log's term",
    )
    lose_log_majority(cluster, roles=["log_node", "primary", *(["gateway"] if waiter == "gateway" else [])])
    cluster.run_command("log accept-data-loss")
    if waiter == "cluster_up":
        cluster.start()
    else:
        query_rows(cluster.connect_scan, "SELECT 1")
    for name in restarting_names:
        assert "restarting" in read_node_log(cluster, name)
