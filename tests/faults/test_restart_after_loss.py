"""Nodes that keep running through `sidedb log accept-data-loss` restart, and clients wait for that."""

import pytest

from faults.test_accepted_loss import lose_log_majority, start_cluster_without_log_3
from faults.test_log_recovery import query_rows


@pytest.mark.parametrize("waiter", ["gateway", "cluster_up"])
def test_no_connection_reaches_a_node_that_is_about_to_restart(create_cluster, waiter):
    cluster = start_cluster_without_log_3(create_cluster)
    query_rows(cluster.connect_scan, "TABLE t")
    restarting_names = ["scan-1"] if waiter == "gateway" else ["scan-1", "gateway-1", "loader-1"]
    lose_log_majority(cluster, roles=["log_node", "primary", *(["gateway"] if waiter == "gateway" else [])])
    cluster.run_command("log accept-data-loss")
    if waiter == "cluster_up":
        cluster.start()
    else:
        query_rows(cluster.connect_scan, "SELECT 1")
    for name in restarting_names:
        assert "restarting" in (cluster.directory / f"logs/{name}.log").read_text()
