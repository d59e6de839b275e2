"""`sidedb status --check`, and the shipped alert rules and dashboard on a real Prometheus."""

import contextlib
import functools
import json
import os
import re
import shutil
import signal
import subprocess
import threading
import time
import urllib.parse
import urllib.request

import psycopg
import pytest
from cluster.test_membership import create_rates
from support.cluster import REPOSITORY, SIDEDB, run_program, wait_until
from support.ports import reserve_ports

MONITORING_DIRECTORY = REPOSITORY / "deploy/monitoring"
OPTIONS = ("--loaders=1", "--scan-workers=1")


def read_url(url):
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=60) as response:
        return response.read().decode()


@contextlib.contextmanager
def run_prometheus(cluster, directory):
    """Yields a function that runs a query. The rules fire without their delays."""
    rules = re.sub(r" +for: .*\n", "", (MONITORING_DIRECTORY / "alerts.yml").read_text()).replace(
        "offset 1m", "offset 2s"
    )
    (directory / "alerts.yml").write_text(rules)
    targets = [urllib.parse.urlparse(node["metrics_url"]).netloc for node in cluster.get_status()["nodes"]]
    configuration = {
        "global": {"scrape_interval": "1s", "evaluation_interval": "500ms"},
        "rule_files": ["alerts.yml"],
        "scrape_configs": [{"job_name": "sidedb", "static_configs": [{"targets": targets}]}],
    }
    (directory / "prometheus.yml").write_text(json.dumps(configuration))

    def run_query(query):
        with contextlib.suppress(OSError):
            text = read_url(f"http://127.0.0.1:{port}/api/v1/query?{urllib.parse.urlencode({'query': query})}")
            return json.loads(text)["data"]["result"]
        return []

    with (
        reserve_ports(1) as port,
        subprocess.Popen(["prometheus", f"--web.listen-address=127.0.0.1:{port}"], cwd=directory) as process,
    ):
        try:
            wait_until(lambda: len(run_query("up == 1")) == len(targets), "all nodes are scraped")
            yield run_query
        finally:
            process.kill()


@contextlib.contextmanager
def stall_node(cluster, name):
    process_id = cluster.get_node(name)["pid"]
    is_stopped = threading.Event()

    def repeat_pauses():
        while not is_stopped.is_set():
            os.kill(process_id, signal.SIGSTOP)
            time.sleep(0.4)
            os.kill(process_id, signal.SIGCONT)
            time.sleep(0.05)

    thread = threading.Thread(target=repeat_pauses)
    thread.start()
    try:
        yield
    finally:
        is_stopped.set()
        thread.join()


def wait_for_problem(cluster, text):
    def has_problem():
        result = cluster.run_command("status", "--check", check=False)
        return result.returncode == 1 and text in result.stderr

    wait_until(has_problem, text)


def wait_for_named_alert(run_query, name, labels=""):
    wait_until(lambda: run_query(f'ALERTS{{alertname="SideDB{name}", {labels}}}'), f"{name} fires")


def test_faults_raise_their_alerts_and_fail_the_check(create_cluster, tmp_path):
    cluster = create_cluster(*OPTIONS)
    wait_until(lambda: cluster.run_command("status", "--check", check=False).returncode == 0, "the cluster is healthy")
    with cluster.connect_primary() as connection:
        connection.execute("CREATE TABLE secret_table AS SELECT 'secret' AS secret_column")
    assert not any("secret" in read_url(node["metrics_url"]) for node in cluster.get_status()["nodes"])
    with run_prometheus(cluster, tmp_path) as run_query:
        wait_for_alert = functools.partial(wait_for_named_alert, run_query)
        for panel in json.loads((MONITORING_DIRECTORY / "grafana-dashboard.json").read_text())["panels"]:
            for target in panel["targets"]:
                wait_until(lambda query=target["expr"]: run_query(query), f"{panel['title']} has data")
        wait_until(lambda: not run_query('ALERTS{alertname!="SideDBSlowCommits"}'), "no alert fires")
        with stall_node(cluster, "page-1"):
            wait_for_alert("NodeSlow", 'peer="page-1"')
            wait_for_problem(cluster, "page-1 is slow")
        with stall_node(cluster, "log-1"), stall_node(cluster, "log-2"), cluster.connect_primary() as connection:

            def commit_and_find_alert():
                connection.execute("INSERT INTO secret_table VALUES ('secret')")
                return run_query('ALERTS{alertname="SideDBSlowCommits"}')

            wait_until(commit_and_find_alert, "SlowCommits fires")
        with stall_node(cluster, "primary-1"):
            wait_for_alert("ProcessStalled", 'node="primary-1"')
            wait_for_alert("PrimaryChanged")
            wait_for_problem(cluster, "primary-1 is slow")
        cluster.kill_node("page-2")
        wait_for_alert("NodeDown")
        wait_for_alert("PageServerUnreachable", 'peer="page-2"')
        cluster.kill_node("log-1")
        cluster.kill_node("log-2")
        shutil.rmtree(cluster.get_node("log-2")["data_directory"])
        run_program(SIDEDB, "cluster", "start", "--dir", cluster.directory, "log-2")
        wait_for_alert("NoPrimary")
        wait_for_alert("NodeRecovering", 'node="log-2"')
        wait_for_alert("LogNodeMissing", 'node="log-2"')
        wait_for_problem(cluster, "no primary is active")


def test_an_emptied_page_server_raises_its_alert(create_cluster, tmp_path):
    cluster = create_cluster(*OPTIONS, settings=["replica_count=3"])
    create_rates(cluster)  # a page server cannot rebuild loaded rows from the log
    with run_prometheus(cluster, tmp_path) as run_query:
        wait_until(lambda: not run_query('ALERTS{alertname!="SideDBSlowCommits"}'), "no alert fires")
        for name in ("page-1", "page-2", "page-3"):
            cluster.kill_node(name)
        shutil.rmtree(cluster.get_node("page-1")["data_directory"])
        cluster.start_node("page-1")
        wait_for_named_alert(run_query, "IncompleteReplicas", 'node="page-1"')


def test_a_page_server_that_does_not_reach_the_log_raises_its_alert(create_cluster, tmp_path):
    cluster = create_cluster(*OPTIONS)
    with run_prometheus(cluster, tmp_path) as run_query, cluster.connect_primary() as connection:
        cluster.kill_node("page-1")
        entries = cluster.cluster_file.read_text().split("[[node]]")
        entries = [entry.replace("127.0.0.1", "127.0.0.2") if "log_node" in entry else entry for entry in entries]
        changed_file = cluster.directory / "changed.toml"
        changed_file.write_text("[[node]]".join(entries))
        with subprocess.Popen([SIDEDB, "serve", "--cluster", changed_file, "--node", "page-1"]) as server:
            try:
                connection.execute("CREATE TABLE unapplied (k int)")
                wait_for_named_alert(run_query, "PageServerLagging", 'node="page-1"')
            finally:
                server.kill()
        cluster.start_node("page-1")
        wait_until(lambda: run_query('sidedb_recovering{node="page-1"} == 0'), "page-1 has caught up")
        wait_until(lambda: not run_query('ALERTS{alertname="SideDBPageServerLagging"}'), "the alert has ended")


def test_errors_and_scrubbing_are_counted(create_cluster):
    cluster = create_cluster(*OPTIONS, settings=["scrub_interval_ms=100", "flush_interval_ms=100"])
    for name, connect in (("primary-1", cluster.connect_primary), ("scan-1", cluster.connect_scan)):
        with connect() as connection, pytest.raises(psycopg.errors.DivisionByZero):
            connection.execute("SELECT 1 / 0")
        assert re.search(
            r'sidedb_sql_errors_by_class\{class="22",.*\} 1\n', read_url(cluster.get_node(name)["metrics_url"])
        )
    with cluster.connect_primary() as connection:
        connection.execute("CREATE TABLE scrubbed AS SELECT 1")
    wait_until(
        lambda: any(
            node["metrics"]["scrubbed_bytes"] and node["metrics"]["scrub_passes"]
            for node in cluster.list_nodes("page_server")
        ),
        "a segment is scrubbed",
    )


def test_a_log_node_at_an_address_that_the_primary_lacks_is_disconnected(create_cluster):
    cluster = create_cluster(*OPTIONS)
    cluster.kill_node("log-3")
    entries = cluster.cluster_file.read_text().split("[[node]]")
    entries = [entry.replace("127.0.0.1", "127.0.0.2") if "log-3" in entry else entry for entry in entries]
    cluster.cluster_file.write_text("[[node]]".join(entries))
    run_program(SIDEDB, "cluster", "start", "--dir", cluster.directory, "log-3")
    wait_for_problem(cluster, "log-3 is disconnected")


def test_a_log_node_with_another_number_of_log_nodes_does_not_start(create_cluster):
    cluster = create_cluster(*OPTIONS)
    cluster.kill_node("log-1")
    entries = cluster.cluster_file.read_text().split("[[node]]")
    added_entries = [entries[1].replace("log-1", name) for name in ("log-4", "log-5")]
    changed_file = cluster.directory / "changed.toml"
    for changed_entries, count in ((entries[:2] + entries[4:], 1), (entries[:2] + added_entries + entries[2:], 5)):
        changed_file.write_text("[[node]]".join(changed_entries))
        result = run_program(SIDEDB, "serve", "--cluster", changed_file, "--node", "log-1", check=False, timeout=60)
        assert f"the cluster file has {count} log nodes" in result.stderr
    cluster.start_node("log-1")
