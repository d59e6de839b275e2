"""Partitions that separate a node from only some of the others."""

import time

import psycopg
import pytest
from support.cluster import wait_until

from faults.injector.namespaces import can_create_namespaces
from faults.test_client_partitions import run_in_child_process, run_machines

pytestmark = pytest.mark.skipif(not can_create_namespaces(), reason="namespaces need root and iproute2")

LOG_NODES = ["log-1", "log-2", "log-3"]
SECOND_CONTROLLER = """
[[node]]
name = "controller-2"
role = "controller"
host = "127.0.0.1"
port = 9000
data_directory = "data/controller-2"
"""


def get_active_controller(cluster):
    """Returns the name and the epoch of the controller that has claimed the role last."""
    node = max(cluster.list_nodes("controller"), key=lambda node: node["metrics"]["epoch"])
    return node["name"], node["metrics"]["epoch"]


def separate_controllers(directory):
    with run_machines(directory, SECOND_CONTROLLER) as (cluster, network):
        wait_until(lambda: get_active_controller(cluster)[1], "a controller is active")
        with network.drop_packets(["controller-1"], ["controller-2"]):
            time.sleep(1)  # both may have claimed the vacant role
            name, epoch = get_active_controller(cluster)
            time.sleep(5)
            assert get_active_controller(cluster) == (name, epoch)
        with network.drop_packets([name], LOG_NODES):
            wait_until(lambda: get_active_controller(cluster)[0] != name, "the other controller takes over", 20)


def separate_page_server_from_log(directory):
    options = ("--page-servers=3", "--loaders=1", "--set=page_server_timeout_ms=2000")
    with run_machines(directory, "", options) as (cluster, network):
        wait_until(lambda: get_active_controller(cluster)[1], "a primary has made the controller active")
        with psycopg.connect(cluster.get_status()["primary_url"]) as connection:
            connection.execute("CREATE TABLE t (k int PRIMARY KEY)")
        name = next(node["name"] for node in cluster.list_nodes("page_server") if node["replicas"])
        with network.drop_packets([name], LOG_NODES):
            wait_until(lambda: cluster.get_node(name)["replicas"] == 0, "its replicas are replaced", 30)
            (directory / "t.csv").write_text("k\n1\n")
            cluster.run_command("load", "--table=t", directory / "t.csv", timeout=30)


@pytest.mark.parametrize("scenario", [separate_controllers, separate_page_server_from_log])
def test_maintenance_continues_during_a_partial_partition(tmp_path, scenario):
    run_in_child_process(scenario, tmp_path)
