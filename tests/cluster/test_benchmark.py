import contextlib
import hashlib
import json
import os
import re
import signal
import subprocess
import threading

import psycopg
import pytest
from support.cluster import SIDEDB, run_program, wait_until

SMALL_NIGHT = ["--table-rows=100000", "--rate=300", "--analysts=3", "--connections=8", "--idle-seconds=2", "--json"]
FAST_SETTINGS = ["minimum_history_ms=500", "read_lease_ms=3000", "minimum_shard_bytes=1000000"]


@pytest.mark.parametrize(
    ("arguments", "expected_sha256"),
    [
        ("voyages", "e827fd5de4d58d8cdeaa8d58958f1a09a97092796d6723c006af4f01d23d5469"),
        ("shipments 100000 0 0 1", "469e7f738d867491e9965f8026a9459073be594112b7b1ff17df3171654e803a"),
        ("shipments 20000000 2 3 40", "fae4a00c89d85de7950ab7fc94f971f141ff6940002c85ea62b102f1fc96b4f3"),
    ],
)
def test_generator_gives_the_rows_that_define_the_workload(arguments, expected_sha256):
    rows = subprocess.check_output([SIDEDB, "bench", "generate", *arguments.split()])
    assert hashlib.sha256(rows).hexdigest() == expected_sha256


def test_booking_night_succeeds_and_can_be_repeated(create_cluster, tmp_path):
    cluster = create_cluster(settings=FAST_SETTINGS)
    report = tmp_path / "report.html"
    for options in (["--refreshes=2"], ["--refreshes=1", "--interactive", "--alone"]):
        figures = json.loads(
            cluster.run_command("bench booking-night", *SMALL_NIGHT, *options, "--report", report).stdout
        )
        assert figures["wrong_answers"] == figures["failed_transactions"] == figures["failed_queries"] == 0
        assert figures["failed_loads"] == 0
        for name in (
            "achieved_rate",
            "loaded_p99_ms",
            "idle_commit_p99_ms",
            "load_rows_per_second",
            "stored_bytes_per_row",
        ):
            assert figures[name] > 0, name
        assert len(figures["timeline"]) >= 3 and all(second["p99_ms"] > 0 for second in figures["timeline"])
    assert figures["alone"]["load_rows_per_second"] > 0 and figures["alone"]["completed_queries"] >= 18
    assert "<polyline" in report.read_text()
    assert not list(cluster.import_directory.iterdir())
    network = json.loads(cluster.run_command("bench network", "--seconds=0.5", "--rate=200").stdout)
    assert 0 < network["round_trip_p50_ms"] <= network["round_trip_p99_ms"]
    assert network.keys() >= {"download_mb_per_second", "upload_mb_per_second"}
    assert figures["merged_bytes"] > 0
    assert 0 < figures["load_rows_per_second_with_merges"] < figures["load_rows_per_second"]


def test_the_relay_commits_only_with_a_majority_of_log_nodes(create_cluster):
    cluster = create_cluster("--loaders=0", "--scan-workers=0")

    def run_relay():
        return json.loads(cluster.run_command("bench network", "--seconds=0.5", "--relay=2000").stdout)

    cluster.kill_node("log-1")
    figures = run_relay()
    assert 800 < figures["relay_transactions"] < 1200
    assert 0 < figures["relay_commit_p50_ms"] <= figures["relay_commit_max_ms"] <= figures["relay_max_ms"]
    cluster.kill_node("log-2")
    assert run_relay()["relay_commit_p50_ms"] is None


def test_booking_night_stops_if_the_bookings_alone_overload_the_cluster(create_cluster, tmp_path):
    cluster = create_cluster(settings=FAST_SETTINGS)
    options = ["--table-rows=100000", "--rate=100000", "--connections=1", "--idle-seconds=600"]
    result = cluster.run_command("bench booking-night", *options, "--report", tmp_path / "report.html", check=False)
    assert result.returncode != 0 and "overloaded without any bulk work" in result.stderr


@contextlib.contextmanager
def start_night(cluster, tmp_path, *options):
    command = cluster.build_command("bench booking-night", *options, "--report", tmp_path / "report.html")
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as night:
        try:
            yield night
        finally:
            night.kill()


def read_progress_until(night, pattern):
    lines = []
    for line in night.stderr:
        lines.append(line)
        if re.search(pattern, line):
            return "".join(lines)
    pytest.fail(f"the night ended before {pattern!r}:\n{''.join(lines)}")


def count_events(connection):
    return connection.execute("SELECT count(*) FROM booking_events").fetchone()[0]


def test_booking_night_repeats_an_overloaded_idle_period_and_then_lowers_the_rate(create_cluster, tmp_path):
    cluster = create_cluster(settings=FAST_SETTINGS)
    options = ["--table-rows=100000", "--rate=300", "--minimum-rate=200", "--connections=8", "--idle-seconds=600"]
    with start_night(cluster, tmp_path, *options) as night, cluster.connect_primary() as connection:
        read_progress_until(night, "step: warming up at 300")
        for expected_rate in (300, 240):
            event_count = count_events(connection)
            wait_until(lambda count=event_count: count_events(connection) > count, "bookings are running")
            with connection.transaction():
                connection.execute("LOCK TABLE booking_events")
                read_progress_until(night, "step: repeating the idle period: overloaded")
            assert f"at {expected_rate} transactions/s" in read_progress_until(night, "step: warming up")


def test_loaded_period_includes_the_merges_that_an_old_read_lease_defers(create_cluster, tmp_path):
    cluster = create_cluster("--loaders=1", settings=FAST_SETTINGS)
    loader_pid = cluster.get_node("loader-1")["pid"]

    def list_page_server_metrics(name):
        return [node["metrics"][name] for node in cluster.list_nodes("page_server")]

    options = [*SMALL_NIGHT, "--refreshes=1", "--unchecked-figures", tmp_path / "unchecked.json"]
    with start_night(cluster, tmp_path, *options) as night:
        read_progress_until(night, "step: warming up")
        os.kill(loader_pid, signal.SIGSTOP)
        read_progress_until(night, "step: loading refresh-1")
        applied_lsn = max(list_page_server_metrics("applied_lsn"))
        wait_until(lambda: min(list_page_server_metrics("history_horizon_lsn")) >= applied_lsn, "the horizon advances")
        with cluster.connect_scan() as connection:
            connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            refresh_id = connection.execute("SELECT max(refresh_id) FROM shipments").fetchone()[0]
            snapshot_lsn_bound = max(list_page_server_metrics("applied_lsn"))
            os.kill(loader_pid, signal.SIGCONT)
            if refresh_id > 0:
                pytest.skip("the refresh was published before its loader was paused")
            read_progress_until(night, "step: waiting for compaction")
            # These lines are 5 s apart, and a server stops counting the merges when the lease is 7 s old.
            if any("step:" in read_progress_until(night, "step:|transactions/s") for _ in range(3)):
                # Only a lease that has expired on an overloaded machine may let the night continue.
                assert min(list_page_server_metrics("history_horizon_lsn")) > snapshot_lsn_bound
        figures = json.loads(night.communicate()[0])
    assert figures["wrong_answers"] == 0
    assert figures["merged_bytes"] > 100_000 * figures["stored_bytes_per_row"]
    assert json.loads((tmp_path / "unchecked.json").read_text())["merged_bytes"] == figures["merged_bytes"]


def test_timeline_divides_the_time_of_slow_transactions_by_cause(create_cluster, tmp_path):
    cluster = create_cluster("--loaders=1", settings=FAST_SETTINGS)
    loader_pid = cluster.get_node("loader-1")["pid"]

    def get_table_lock_microseconds():
        return cluster.get_node("primary-1")["metrics"]["slow_table_lock_us"]

    def delay_bookings(connection):
        """Returns whether the primary has counted one of the delayed bookings among its slowest."""
        initial_microseconds = get_table_lock_microseconds()
        connection.execute("BEGIN; LOCK TABLE booking_events; SELECT pg_sleep(0.5); ROLLBACK")
        event_count = count_events(connection)
        wait_until(lambda: count_events(connection) > event_count, "bookings are running")
        return get_table_lock_microseconds() > initial_microseconds + 100_000

    with (
        start_night(cluster, tmp_path, *SMALL_NIGHT, "--refreshes=1") as night,
        cluster.connect_primary() as connection,
    ):
        read_progress_until(night, "step: warming up")
        # The night cannot end while its only loader is paused.
        os.kill(loader_pid, signal.SIGSTOP)
        read_progress_until(night, "step: loading refresh-1")
        if connection.execute("SELECT count(*) FROM shipments WHERE refresh_id > 0").fetchone()[0] > 0:
            pytest.skip("the refresh was published before its loader was paused")
        wait_until(lambda: delay_bookings(connection), "a delayed booking counts as slow")
        os.kill(loader_pid, signal.SIGCONT)
        timeline = json.loads(night.communicate()[0])["timeline"]
    assert any(second["table_lock_ms"] > 0 and second["log_ms"] > 0 for second in timeline)


def test_booking_night_repeats_a_load_that_has_lost_its_loaders(create_cluster, tmp_path):
    cluster = create_cluster("--loaders=1", settings=FAST_SETTINGS)
    with start_night(cluster, tmp_path, *SMALL_NIGHT, "--refreshes=1") as night:
        read_progress_until(night, "step: warming up")
        cluster.kill_node("loader-1")
        if "repeating" not in read_progress_until(night, "step: (repeating the load|waiting for the queries)"):
            pytest.skip("the refresh was built before its loader was killed")
        cluster.start_node("loader-1")
        figures = json.loads(night.communicate()[0])
    assert figures["failed_loads"] > 0 and figures["wrong_answers"] == 0


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE shipments SET shipper_name = 'Another name' WHERE shipment_id > 1000000000000",
        "DELETE FROM booking_events WHERE event_id < 50",
    ],
)
def test_booking_night_fails_when_another_client_changes_its_rows(create_cluster, tmp_path, statement):
    cluster = create_cluster(settings=FAST_SETTINGS)

    def try_statement():
        try:
            with cluster.connect_primary() as connection:
                return connection.execute(statement).rowcount > 0
        except psycopg.errors.UndefinedTable:
            return False

    other_client = threading.Thread(target=wait_until, args=(try_statement, "the statement changes a row", 600))
    other_client.start()
    result = cluster.run_command(
        "bench booking-night", *SMALL_NIGHT, "--refreshes=1", "--report", tmp_path / "report.html", check=False
    )
    other_client.join()
    assert result.returncode == 1, result.stderr
    assert json.loads(result.stdout)["wrong_answers"] > 0


def test_booking_night_reports_killed_nodes_and_resolves_transactions_in_doubt(create_cluster, tmp_path):
    cluster = create_cluster(settings=[*FAST_SETTINGS, "page_server_timeout_ms=2000"])
    options = [*SMALL_NIGHT, "--refreshes=1", "--report", tmp_path / "report.html", "--plot", tmp_path / "plot.svg"]
    with subprocess.Popen(cluster.build_command("bench booking-night", *options), stdout=subprocess.PIPE) as night:
        wait_until(
            lambda: cluster.get_node("primary-1").get("metrics", {}).get("transactions", 0) > 500,
            "bookings are running",
        )
        for name in ("loader-1", "page-1", "primary-1"):
            cluster.kill_node(name)
        figures = json.loads(night.communicate()[0])
    assert figures["wrong_answers"] == 0
    faults = {fault["role"]: fault for fault in figures["faults"]}
    assert faults.keys() >= {"loader", "page_server", "primary"}
    assert faults["page_server"]["recovery_seconds"] is not None
    assert "page_server down" in (tmp_path / "plot.svg").read_text()


def test_booking_night_leaves_other_tables_of_the_same_name_alone(cluster):
    with cluster.connect_primary() as connection:
        connection.execute("CREATE TABLE voyages (id integer PRIMARY KEY); INSERT INTO voyages VALUES (1)")
        for _ in range(2):
            result = run_program(*cluster.build_command("bench booking-night", *SMALL_NIGHT), check=False)
            assert result.returncode == 1
            assert '"voyages" already exists' in result.stderr
        assert connection.execute("SELECT * FROM voyages").fetchall() == [(1,)]


def test_booking_night_writes_nothing_through_a_link_in_the_import_directory(create_cluster, tmp_path):
    cluster = create_cluster(settings=FAST_SETTINGS)
    outside_directory = tmp_path / "outside"
    outside_directory.mkdir()
    (cluster.import_directory / "sidedb-booking-night").symlink_to(outside_directory)
    result = cluster.run_command("bench booking-night", *SMALL_NIGHT, "--report", tmp_path / "report.html", check=False)
    assert "symbolic link" in result.stderr
    assert not list(outside_directory.iterdir())
