"""An upgrade of one node at a time. SIDEDB_PREVIOUS_EXECUTABLE may name the executable of the previous release."""

import concurrent.futures
import json
import os
import threading

import psycopg
from support.cluster import SIDEDB, Cluster, run_program, wait_until

PREVIOUS_RELEASE = [os.environ.get("SIDEDB_PREVIOUS_EXECUTABLE", SIDEDB)]
NEXT_RELEASE = ["env", "SIDEDB_SIMULATE_NEXT_RELEASE=1", SIDEDB]


def restart_node(cluster, name, release):
    if cluster.get_node(name)["role"] == "primary":
        run_program(SIDEDB, "primary", "switchover", "--cluster", cluster.cluster_file, "--grace-seconds=100")
        wait_until(lambda: (node := cluster.get_node(name))["pid"] and node["role"] != "primary", f"{name} is back")
    cluster.kill_node(name)
    result = run_program(*release, "cluster", "start", "--dir", cluster.directory, name, check=False)
    if result.returncode == 0:
        wait_until(lambda: not cluster.get_status()["problems"], "the cluster is healthy")
    return result


def finalize_upgrade(cluster):
    return run_program(
        *NEXT_RELEASE, "cluster", "finalize-upgrade", "--cluster", cluster.cluster_file, "--json", check=False
    )


def insert_rows(connection, is_stopped):
    row_count = 0
    while not is_stopped.wait(0.002):
        connection.execute("INSERT INTO items VALUES (%s)", [row_count])
        row_count += 1
    return row_count


def test_an_upgrade_fails_no_transaction_and_can_be_undone_until_it_is_finalized(tmp_path, request):
    cluster = Cluster(tmp_path / "cluster", PREVIOUS_RELEASE[0])
    request.addfinalizer(cluster.stop)
    cluster.start("--loaders=1", "--scan-workers=1")
    restart_node(cluster, "gateway-1", NEXT_RELEASE).check_returncode()
    names = [node["name"] for node in cluster.get_status()["nodes"] if node["role"] != "gateway"]
    is_stopped = threading.Event()
    url = cluster.get_status()["stable_primary_url"]
    with psycopg.connect(url, autocommit=True) as connection, concurrent.futures.ThreadPoolExecutor() as executor:
        connection.execute("CREATE TABLE items (id int PRIMARY KEY)")
        row_count = executor.submit(insert_rows, connection, is_stopped)
        try:
            for name in names:
                restart_node(cluster, name, NEXT_RELEASE).check_returncode()
            restart_node(cluster, "page-1", PREVIOUS_RELEASE).check_returncode()
            assert "page-1 supports only version" in finalize_upgrade(cluster).stderr
            (tmp_path / "items.csv").write_text("id\n-1\n")
            cluster.run_command("load", "--table", "items", tmp_path / "items.csv")
            restart_node(cluster, "page-1", NEXT_RELEASE).check_returncode()
            change = json.loads(finalize_upgrade(cluster).stdout)
            assert change["cluster_version"] > change["previous_version"]
            assert json.loads(finalize_upgrade(cluster).stdout)["previous_version"] == change["cluster_version"]
            assert "was finalized" in restart_node(cluster, "log-1", PREVIOUS_RELEASE).stderr
        finally:
            is_stopped.set()
    with cluster.connect_scan() as scan:
        assert scan.execute("SELECT count(*) FROM items").fetchone() == (row_count.result() + 1,)
