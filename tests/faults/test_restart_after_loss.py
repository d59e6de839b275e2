"""Nodes that keep running through `sidedb log accept-data-loss` restart, and clients wait for that."""

import pytest

from faults.test_accepted_loss import lose_log_majority, start_cluster_without_log_3
from faults.test_log_recovery import query_rows


@pytest.mark.parametrize("waiter", ["gateway", "cluster_up"])
def test_no_connection_reaches_a_node_that_is_about_to_restart(create_cluster, waiter):
    cluster = start_cluster_without_log_3(create_cluster)
    query_rows(cluster.connect_scan, "TABLE t")
    lose_log_majority(cluster, roles=["log_node", "primary", *(["gateway"] if waiter == "gateway" else [])])
    cluster.run_command("log accept-data-loss")
    if waiter == "cluster_up":
        cluster.start()
    else:
        query_rows(cluster.connect_scan, "SELECT 1")
    # A gateway or loader that had not yet read the log's term has no need to restart.
    assert "restarting" in (cluster.directory / "logs/scan-1.log").read_text()
