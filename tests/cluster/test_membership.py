"""`sidedb node add|drain|remove`, zones, three replicas and hot shards, on real processes."""

import contextlib
import random
import shutil
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import tomllib
from faults.scenario import NEW_ROWS, assert_rows, pause_node, start_loaded_cluster, start_sealed_load
from support.cluster import REPOSITORY, SIDEDB, run_cluster, run_program, wait_until
from support.loading import wait_for_load

ROW_COUNT = 60_000
WORKER_OPTIONS = ["--loaders=1", "--scan-workers=1"]
SETTINGS = ["minimum_shard_bytes=65536", "page_server_timeout_ms=3000", "minimum_history_ms=1000"]


def run_node_command(cluster, *arguments, **options):
    return run_program(cluster.executable, "node", *arguments, "--dir", cluster.directory, **options)


def assert_is_refused(cluster, expected_message, *arguments):
    result = run_node_command(cluster, *arguments, check=False)
    assert result.returncode == 1
    assert expected_message in result.stderr


def load_rates(cluster, price):
    path = cluster.directory / f"rates-{price}.csv"
    generator = random.Random(price)
    rows = (f"{key},{price},{generator.randbytes(24).hex()}\n" for key in range(ROW_COUNT))
    path.write_text("id,price,note\n" + "".join(rows))
    cluster.run_command("load", "--table", "rates", "--on-conflict", "replace", path)


def create_rates(cluster):
    with cluster.connect_primary() as connection:
        connection.execute("CREATE TABLE rates (id bigint PRIMARY KEY, price bigint, note text)")
    load_rates(cluster, 1)


def assert_scan_finds_price(cluster, price):
    with cluster.connect_scan() as connection:
        assert connection.execute("SELECT count(*), sum(price) FROM rates").fetchone() == (ROW_COUNT, ROW_COUNT * price)


def get_replica_counts(cluster):
    return {node["name"]: node["replicas"] for node in cluster.list_nodes("page_server")}


@contextlib.contextmanager
def repeat_in_background(*functions):
    """Calls each function with 1, 2, 3 and so on, on a thread of its own. Their exceptions are raised at the end."""
    is_stopped = threading.Event()

    def repeat_function(function):
        iteration = 0
        while not is_stopped.is_set():
            function(iteration := iteration + 1)

    with ThreadPoolExecutor(len(functions)) as executor:
        futures = [executor.submit(repeat_function, function) for function in functions]
        try:
            yield
        finally:
            is_stopped.set()
            for future in futures:
                future.result()


def test_every_page_server_and_loader_is_replaced_during_transactions_loads_and_scans(tmp_path):
    with (
        run_cluster(tmp_path, "--page-servers=2", *WORKER_OPTIONS, settings=SETTINGS) as cluster,
        cluster.connect_primary() as connection,
    ):
        create_rates(cluster)
        connection.execute("CREATE TABLE events (id bigint PRIMARY KEY)")
        old_file = shutil.copy(cluster.cluster_file, cluster.directory / "old.toml")
        assert_is_refused(cluster, "the number of page servers would be 1", "drain", "page-1")
        assert_is_refused(cluster, "last active loader", "remove", "loader-1")
        event_ids = []
        prices = []

        def insert_event(event_id):
            connection.execute("INSERT INTO events VALUES (%s)", [event_id])
            event_ids.append(event_id)
            assert cluster.get_status()["under_replicated_shards"] == 0

        def refresh_rates(price):
            load_rates(cluster, price)
            assert_scan_finds_price(cluster, price)
            prices.append(price)

        with repeat_in_background(insert_event, refresh_rates):
            run_node_command(cluster, "add", "--role", "page_server")
            assert_is_refused(cluster, "would lose data or redundancy", "remove", "--force", "page-1")
            run_node_command(cluster, "add", "--role", "page_server")
            run_node_command(cluster, "add", "--role", "loader")
            for name in ["page-1", "loader-1", "page-2"]:
                run_node_command(cluster, "drain", name)
                run_node_command(cluster, "remove", name)
                shutil.rmtree(cluster.directory / "data" / name)

        table = run_program(cluster.executable, "status", "--cluster", old_file).stdout
        assert "page-4" in table
        assert "page-1" not in table
        assert_is_refused(cluster, "was removed", "add", "--role", "page_server", "page-1")
        cluster.stop()
        cluster.start()
        assert set(get_replica_counts(cluster)) == {"page-3", "page-4"}
        assert_scan_finds_price(cluster, prices[-1])
        with cluster.connect_scan() as scan:
            assert [row[0] for row in scan.execute("SELECT id FROM events ORDER BY id")] == event_ids


@pytest.fixture(scope="module")
def loaded_cluster(tmp_path_factory):
    settings = [*SETTINGS, "hot_shard_requests_per_second=50", "hot_shard_window_ms=1000"]
    with run_cluster(tmp_path_factory.mktemp("membership"), *WORKER_OPTIONS, settings=settings) as cluster:
        create_rates(cluster)
        yield cluster


def test_a_draining_scan_worker_keeps_its_sessions_and_gets_no_new_ones(loaded_cluster):
    cluster = loaded_cluster
    with cluster.connect_scan() as session:
        run_node_command(cluster, "add", "--role", "scan_worker", "scan-new")

        def is_served_by_new_worker():
            with cluster.connect_scan():
                return cluster.get_node("scan-new")["metrics"]["connections"] > 0

        run_node_command(cluster, "drain", "--no-wait", "scan-1")
        wait_until(is_served_by_new_worker, "the gateway uses the new worker")
        assert cluster.get_node("scan-1")["draining"]
        with cluster.connect_scan(), cluster.connect_scan(), cluster.connect_scan():
            assert_is_refused(cluster, "scan-1 has 1 open sessions", "remove", "scan-1")
        assert session.execute("SELECT count(*) FROM rates").fetchone() == (ROW_COUNT,)
    run_node_command(cluster, "add", "scan-1")
    assert not cluster.get_node("scan-1")["draining"]
    run_node_command(cluster, "drain", "scan-1")
    run_node_command(cluster, "remove", "scan-1")
    assert_scan_finds_price(cluster, 1)


def test_a_paused_scan_worker_with_a_session_is_not_removed(create_cluster):
    cluster = create_cluster(*WORKER_OPTIONS)
    with cluster.connect_scan() as session, ThreadPoolExecutor() as executor:
        run_node_command(cluster, "add", "--role", "scan_worker", "scan-new")
        run_node_command(cluster, "drain", "--no-wait", "scan-1")
        with pause_node(cluster, "scan-1"):
            removal = executor.submit(assert_is_refused, cluster, "scan-1 has 1 open sessions", "remove", "scan-1")
            time.sleep(4)  # a status request times out after 2 s, and is repeated for 10 s
        removal.result()
        assert session.execute("SELECT 1").fetchone() == (1,)


def test_a_load_includes_the_files_that_only_an_added_and_draining_loader_sees(loaded_cluster, tmp_path):
    cluster = loaded_cluster
    old_file = shutil.copy(cluster.cluster_file, cluster.directory / "old.toml")
    (cluster.import_directory / "ports-1.csv").write_text("id\n1\n")
    (tmp_path / "ports-2.csv").write_text("id\n2\n")
    run_node_command(cluster, "add", "--role", "loader", "--import-directory", tmp_path, "loader-new")
    run_node_command(cluster, "drain", "loader-new")
    with cluster.connect_primary() as connection:
        connection.execute("CREATE TABLE ports (id bigint PRIMARY KEY)")
        run_program(SIDEDB, "load", "--cluster", old_file, "--table", "ports", "--on-workers", "ports-*.csv")
        assert connection.execute("SELECT id FROM ports ORDER BY id").fetchall() == [(1,), (2,)]


def test_a_node_that_no_cluster_file_lists_is_served_and_exits_after_its_removal(loaded_cluster, tmp_path):
    cluster = loaded_cluster
    # Another loopback address stands for another machine, on which the ports of page-1 are free.
    host, port = "127.0.0.2", cluster.get_node("page-1")["address"].split(":")[1]
    definition = ["--role", "page_server", "--host", host, "--port", port, "--data-directory", tmp_path]
    cluster.run_command("node add", *definition, "remote")
    with subprocess.Popen(cluster.build_command("serve", "--node", "remote")) as process:
        try:
            wait_until(
                lambda: get_replica_counts(cluster)["remote"] == cluster.get_status()["shards"],
                "each shard has a replica on the second host",
            )
            assert_scan_finds_price(cluster, 1)
            assert_is_refused(cluster, "the number of hosts would be 1", "drain", "remote")
            successor = [*definition[:3], "127.0.0.3", "--port", port, "--data-directory", tmp_path / "successor"]
            cluster.run_command("node add", *successor, "successor")
            run_node_command(cluster, "add", "successor")
            cluster.run_command("node drain", "remote")
            cluster.run_command("node remove", "remote")
            assert process.wait(timeout=120) == 0
        finally:
            process.kill()
    assert_scan_finds_price(cluster, 1)


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (["drain", "log-1"], "would leave 2 voting log nodes"),
        (["add", "--role", "loader", "--data-directory", "data/page-1/"], "page-1 uses data directory"),
        (["add", "--role", "loader", "--data-directory", "data/page-1/segments"], "page-1 uses data directory"),
        (["add", "--role", "loader", "--data-directory", "data"], "uses data directory"),
        (["remove", "log-1"], "would leave 2 voting log nodes"),
        (["remove", "unknown"], 'no node "unknown"'),
        (["add"], "pass --role"),
        (["add", "--role", "loader", "page-1"], "belongs to the page_server"),
        (["add", "--role", "loader", "../loader"], "must start with a letter or digit"),
        (["add", "--role", "loader", "--set", "threads=1"], "unknown setting"),
        (["add", "--role", "loader", "--data-directory", "data/page-1"], "page-1 uses data directory"),
    ],
)
def test_an_invalid_command_is_refused(loaded_cluster, arguments, expected_message):
    assert_is_refused(loaded_cluster, expected_message, *arguments)


def test_ddl_commits_after_the_removal_of_a_page_server_that_it_had_chosen(create_cluster):
    cluster = create_cluster("--page-servers=3", *WORKER_OPTIONS)
    with cluster.connect_primary(autocommit=False) as connection:
        for number in range(3):
            connection.execute(f"CREATE TABLE ports_{number} AS SELECT 1 AS id")
        run_node_command(cluster, "remove", "page-1")
        connection.execute("CREATE INDEX ON ports_0 (id)")
    with cluster.connect_scan() as connection:
        assert connection.execute("SELECT * FROM ports_0, ports_1, ports_2").fetchall() == [(1, 1, 1)]
    assert get_replica_counts(cluster) == {"page-2": 4, "page-3": 4}


def test_a_removal_waits_for_ddl_whose_commit_is_being_written(create_cluster):
    # The commit is written in parts of 2 KiB, one per round trip to the log nodes.
    cluster = create_cluster("--page-servers=3", *WORKER_OPTIONS, settings=["log_file_bytes=262144"])
    with cluster.connect_primary(autocommit=False) as connection, ThreadPoolExecutor() as executor:
        connection.execute("CREATE TABLE notes AS SELECT repeat('x', 1000) AS body FROM generate_series(1, 2000)")
        commit = executor.submit(connection.commit)
        wait_until(lambda: cluster.get_status()["commit_lsn"] > 20_000, "the first parts are in the log")
        result = run_node_command(cluster, "remove", "page-1", check=False)
        commit.result()
        assert "holds replicas" in result.stderr


def test_an_added_node_gets_the_ports_after_those_of_its_cluster(create_cluster):
    cluster = create_cluster("--page-servers=2", *WORKER_OPTIONS)
    run_node_command(cluster, "add", "--role", "loader")
    *ports, added_port = (node["port"] for node in tomllib.loads(cluster.cluster_file.read_text())["node"])
    # The clusters of other tests may use the next ones.
    assert max(ports) < added_port < max(ports) + 500


def test_a_page_server_without_replicas_is_removed_although_it_has_objects_of_an_open_load(create_cluster):
    cluster = start_loaded_cluster(
        create_cluster,
        "--page-servers=3",
        settings=["page_server_timeout_ms=1000", "minimum_shard_bytes=8388608", "publish_timeout_ms=120000"],
    )
    with start_sealed_load(cluster) as (load, blocker):
        cluster.kill_node("page-1")
        wait_until(lambda: cluster.get_node("page-1")["replicas"] == 0, "its replicas are replaced")
        cluster.start_node("page-1")
        wait_until(lambda: cluster.get_node("page-1")["metrics"].get("replica_count") == 0, "it has applied that")
        assert cluster.get_node("page-1")["metrics"]["staged_bytes"] > 0
        run_node_command(cluster, "remove", "page-1")
        blocker.commit()
        wait_for_load(load)
    assert_rows(cluster, NEW_ROWS)


def test_a_drain_names_the_sealed_load_that_it_waits_for(create_cluster):
    cluster = start_loaded_cluster(create_cluster, "--page-servers=3")
    name = max(cluster.list_nodes("page_server"), key=lambda node: node["replicas"])["name"]
    with (
        start_sealed_load(cluster) as (load, blocker),
        subprocess.Popen(cluster.build_command("node drain", name), stderr=subprocess.PIPE, text=True) as drain,
    ):
        message = drain.stderr.readline()
        blocker.commit()
        wait_for_load(load)
        assert drain.wait(timeout=120) == 0
    assert 'load "new"' in message
    assert_rows(cluster, NEW_ROWS)


def test_concurrent_removals_keep_the_last_node_of_a_role(create_cluster):
    cluster = create_cluster("--page-servers=1", "--loaders=2", "--scan-workers=0", "--standbys=0")
    with pause_node(cluster, "primary-1"):
        commands = [subprocess.Popen(cluster.build_command("node remove", name)) for name in ("loader-1", "loader-2")]
        time.sleep(1)  # both commands make their checks meanwhile
    assert sorted(command.wait() for command in commands) == [0, 1]


def test_an_added_node_that_its_cluster_file_lacks_waits_for_the_log(create_cluster):
    cluster = create_cluster("--log-nodes=1", "--page-servers=1", *WORKER_OPTIONS)
    earlier_text = cluster.cluster_file.read_text()
    run_node_command(cluster, "add", "--role", "loader")
    cluster.stop()
    cluster.cluster_file.write_text(earlier_text)
    command = cluster.build_command("serve", "--node", "loader-2")
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
        try:
            assert "waiting for the log" in process.stdout.readline()
            cluster.start()
            wait_until(lambda: [node["state"] for node in cluster.list_nodes("loader")] == ["up"] * 2, "loader-2 is up")
        finally:
            process.kill()


def test_a_hot_shard_is_split(loaded_cluster):
    cluster = loaded_cluster
    shard_count = cluster.get_status()["shards"]
    with cluster.connect_primary() as connection:

        def read_first_rows(_iteration):
            # The primary's range cache would answer a shorter read.
            query = "SELECT count(*), max(id) FROM (SELECT id FROM rates ORDER BY id LIMIT 1000) first_rows"
            assert connection.execute(query).fetchone() == (1000, 999)

        with repeat_in_background(read_first_rows):
            wait_until(lambda: cluster.get_status()["shards"] >= shard_count + 2, "the first shard was split twice")
    assert_scan_finds_price(cluster, 1)


def test_three_replicas_in_three_zones_survive_the_loss_of_two_zones(tmp_path):
    with run_cluster(tmp_path, *WORKER_OPTIONS, settings=[*SETTINGS, "replica_count=3"]) as cluster:
        cluster.stop()
        text = cluster.cluster_file.read_text()
        cluster.cluster_file.write_text(text.replace("role = 'page_server'", "role = 'page_server'\nzone = 'a'"))
        cluster.start()
        create_rates(cluster)
        for zone in "bc":
            run_node_command(cluster, "add", "--role", "page_server", "--zone", zone, f"page-{zone}")

        def has_one_replica_per_zone():
            status = cluster.get_status()
            counts = [sum(node["replicas"] for node in status["nodes"] if node["zone"] == zone) for zone in "abc"]
            return counts == [status["shards"]] * 3

        wait_until(has_one_replica_per_zone, "each zone has one replica of each shard")
        assert_is_refused(cluster, "the number of zones would be 2", "drain", "page-c")
        for name in ["page-1", "page-2", "page-3", "page-b"]:
            cluster.kill_node(name)
        assert_scan_finds_price(cluster, 1)


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="systemd is not installed")
def test_the_systemd_units_are_valid(tmp_path):
    for unit in (REPOSITORY / "deploy/systemd").iterdir():
        (tmp_path / unit.name).write_text(unit.read_text().replace("/opt/sidedb/bin/sidedb", str(SIDEDB)))
    units = [tmp_path / name for name in ("sidedb@page-1.service", "sidedb.target", "sidedb.slice")]
    assert "sidedb" not in run_program("systemd-analyze", "verify", *units).stderr


def test_a_repair_does_not_ask_the_lost_server_for_each_shard(tmp_path):
    settings = [*SETTINGS, "minimum_shard_bytes=16384", "maximum_shard_bytes=131072"]
    with run_cluster(tmp_path, "--page-servers=3", *WORKER_OPTIONS, settings=settings) as cluster:
        create_rates(cluster)
        wait_until(lambda: get_replica_counts(cluster)["page-1"] >= 20, "page-1 has 20 replicas")
        cluster.kill_node("page-1")
        wait_until(lambda: get_replica_counts(cluster)["page-1"] == 0, "its replicas are replaced")
        assert_scan_finds_price(cluster, 1)
        logs = "".join(path.read_text() for path in tmp_path.glob("logs/page-*.log"))
        # Each of the two other servers starts two copies at once.
        assert 0 < logs.count("Connection refused") <= 4
