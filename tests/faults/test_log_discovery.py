"""Nodes and commands that have missed changes of the log's members, or whose cluster file has."""

import contextlib
import os
import re
import shutil
import signal
import subprocess

from cluster.test_membership import run_node_command
from psycopg.conninfo import conninfo_to_dict
from support.cluster import run_program, wait_until

from faults.scenario import get_data_directory
from faults.test_log_recovery import query_rows, start_cluster_with_row


def replace_log_nodes(cluster, *names):
    for name in names:
        run_node_command(cluster, "add", "--role=log_node")
        run_node_command(cluster, "remove", name)


def copy_cluster_file(cluster):
    return shutil.copy(cluster.cluster_file, cluster.directory / "old.toml")


def wait_until_healthy(cluster):
    wait_until(lambda: not cluster.get_status()["problems"], "the cluster is healthy", timeout=60)


def switch_primary(cluster, *options):
    """Retries until the standby has found the log."""
    wait_until(lambda: cluster.run_command("primary switchover", *options, check=False).returncode == 0, "a switchover")


@contextlib.contextmanager
def serve_node(cluster, name, cluster_file):
    """Yields the process, and a function that returns its output so far."""
    log_path = cluster.directory / "logs" / f"{name}-served.log"
    with log_path.open("w") as log:
        command = [cluster.executable, "serve", "--cluster", cluster_file, "--node", name]
        process = subprocess.Popen(command, stdout=log, stderr=log)
    try:
        yield process, log_path.read_text
    finally:
        process.kill()
        process.wait()


def test_nodes_find_the_log_after_all_log_nodes_were_replaced(create_cluster):
    cluster = start_cluster_with_row(create_cluster)
    old_file = copy_cluster_file(cluster)
    replace_log_nodes(cluster, "log-1", "log-2")
    cluster.kill_node("log-3")
    shutil.rmtree(cluster.directory / "data/log-3")
    with serve_node(cluster, "log-3", old_file):
        wait_until_healthy(cluster)
        run_node_command(cluster, "add", "--role=log_node")
        run_program(cluster.executable, "node", "remove", "--cluster", cluster.cluster_file, "log-3")

    stored_file = get_data_directory(cluster, "standby-1") / "known-log-nodes"
    wait_until(lambda: stored_file.exists() and b"log-6" in stored_file.read_bytes(), "standby-1 has stored log-6")
    cluster.kill_node("standby-1")
    with serve_node(cluster, "standby-1", old_file):
        switch_primary(cluster)


def test_paused_nodes_find_the_log_after_all_log_nodes_were_replaced(create_cluster):
    cluster = start_cluster_with_row(create_cluster)
    process_ids = [cluster.get_node(name)["pid"] for name in ("scan-1", "standby-1")]
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    # The restarts close the connections on which the paused nodes would receive the first change.
    for name in ("log-1", "log-2", "log-3"):
        os.kill(cluster.get_node(name)["pid"], signal.SIGKILL)
        wait_until(lambda name=name: cluster.get_node(name)["pid"] is None, f"{name} has exited")
    for name in ("log-1", "log-2", "log-3"):
        cluster.start_node(name)
    query_rows(cluster.connect_primary, "INSERT INTO t VALUES (2) ON CONFLICT (k) DO UPDATE SET k = 2 RETURNING k")
    replace_log_nodes(cluster, "log-1", "log-2", "log-3")
    for process_id in process_ids:
        os.kill(process_id, signal.SIGCONT)
    assert query_rows(cluster.connect_scan, "SELECT count(*) FROM t") == [(2,)]
    switch_primary(cluster)


def test_the_cluster_restarts_beside_a_log_node_that_has_missed_its_peers(create_cluster):
    cluster = start_cluster_with_row(create_cluster)
    replace_log_nodes(cluster, "log-1")
    wait_until_healthy(cluster)
    cluster.kill_node("log-3")
    replace_log_nodes(cluster, "log-2", "log-4")
    run_node_command(cluster, "add", "--role=log_node")
    cluster.stop()
    shutil.rmtree(cluster.directory / "data/log-7")
    cluster.start_node("log-3")
    with serve_node(cluster, "log-7", cluster.cluster_file) as (process, read_output):
        wait_until(lambda: "is not a member" in read_output(), "log-7 has the configuration of log-3")
        cluster.start()
        assert process.poll() is None
        assert query_rows(cluster.connect_primary, "SELECT k FROM t") == [(1,)]


def test_a_log_node_that_has_missed_a_change_starts_on_a_full_disk(create_cluster):
    cluster = start_cluster_with_row(create_cluster)
    old_file = copy_cluster_file(cluster)
    run_node_command(cluster, "add", "--role=log_node")
    cluster.kill_node("log-4")
    run_node_command(cluster, "add", "--role=standby")
    temporary_file = cluster.directory / "data/log-4/control.tmp"
    temporary_file.unlink(missing_ok=True)
    temporary_file.symlink_to("/dev/full")
    with serve_node(cluster, "log-4", old_file) as (process, read_output):
        wait_until(lambda: process.poll() is not None or "listens on" in read_output(), "log-4 has started or exited")
        temporary_file.unlink(missing_ok=True)
        assert process.poll() is None, read_output()
        wait_until_healthy(cluster)


def test_commands_read_the_members_from_the_log(create_cluster):
    cluster = start_cluster_with_row(create_cluster, "--standbys=0")
    old_file = copy_cluster_file(cluster)
    for role in ("standby", "gateway"):
        run_node_command(cluster, "add", "--role", role)
    run_node_command(cluster, "drain", "gateway-1")
    wait_until_healthy(cluster)
    run_program(cluster.executable, "primary", "switchover", "--cluster", old_file, "--to=standby-1")
    status = cluster.get_status()
    for endpoint in ("primary", "scan", "stable-primary"):
        url = run_program(cluster.executable, "url", "--cluster", old_file, endpoint).stdout.strip()
        expected_url = status[endpoint.replace("-", "_") + "_url"]
        assert conninfo_to_dict(url)["port"] == conninfo_to_dict(expected_url)["port"]


def test_status_shows_a_standby_that_cannot_take_over(create_cluster):
    cluster = start_cluster_with_row(create_cluster, "--standbys=2")
    entries = cluster.cluster_file.read_text().split("[[node]]")
    old_file = cluster.directory / "old.toml"
    old_file.write_text("[[node]]".join(entry for entry in entries if "standby" not in entry))
    for name in ("standby-1", "standby-2", "primary-1"):
        cluster.kill_node(name)
    with serve_node(cluster, "primary-1", old_file):
        query_rows(cluster.connect_primary, "SELECT 1")
        cluster.start_node("standby-1")
        run_node_command(cluster, "add", "--role=log_node")
        cluster.start_node("standby-2")
        wait_until(lambda: cluster.get_node("standby-2")["state"] == "joining", "standby-2 is joining")
        assert "standby-2 is joining" in cluster.run_command("status", "--check", check=False).stderr
        switch_primary(cluster, "--to=standby-1")


def test_status_shows_a_node_that_does_not_reach_the_log(create_cluster):
    cluster = start_cluster_with_row(create_cluster)
    renamed_file = cluster.directory / "renamed.toml"
    renamed_file.write_text(re.sub(r"""(name = ["'])log-""", r"\1other-", cluster.cluster_file.read_text()))
    cluster.kill_node("standby-1")
    with serve_node(cluster, "standby-1", renamed_file):
        problem = "standby-1 is disconnected: it reaches no majority of the log nodes"
        wait_until(lambda: problem in cluster.get_status()["problems"], problem, timeout=60)
