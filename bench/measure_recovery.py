"""Measures what single failures cost on a loaded local cluster, and prints one JSON object.

Usage: PYTHONPATH=tests python bench/measure_recovery.py NEW_DIRECTORY
"""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import psycopg
from booking_driver import build_pgbench_command, read_transaction_log
from support.cluster import SIDEDB, WORKLOAD_DIRECTORY, Cluster, run_program, run_psql, wait_until

TABLE_ROWS = 4_000_000
RATE = 10_000
FILE_COUNT = 16
WINDOW_SECONDS = 4


def generate_files(cluster: Cluster) -> None:
    def start_generator(name: str, *arguments: int | str) -> subprocess.Popen:
        with open(cluster.import_directory / name, "wb") as file:
            return subprocess.Popen([SIDEDB, "bench", "generate", *map(str, arguments)], stdout=file)

    generators = [start_generator(f"s{i}.csv", "shipments", TABLE_ROWS, 0, i, FILE_COUNT) for i in range(FILE_COUNT)]
    assert all(generator.wait() == 0 for generator in [*generators, start_generator("voyages.csv", "voyages")])
    os.sync()


def start_load(cluster: Cluster, table: str) -> subprocess.Popen:
    """Returns once the load has uploaded something."""
    wait_until(lambda: cluster.get_status()["staged_bytes"] == 0, "earlier loads are collected")
    command = cluster.build_command("load", "--table", table, "--on-workers", "--on-conflict=replace", "s*.csv")
    load = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    wait_until(lambda: cluster.get_status()["staged_bytes"] > 0, "the load uploads")
    return load


def measure_loader_losses(cluster: Cluster) -> dict[str, float]:
    schema = (WORKLOAD_DIRECTORY / "schema.sql").read_text()
    run_psql(
        cluster.primary_url, "-c", schema, "-c", schema[: schema.index("CREATE INDEX")].replace("shipments", "copied")
    )
    cluster.run_command("load", "--table=voyages", "--on-workers", "voyages.csv")
    cluster.run_command("load", "--table=shipments", "--on-workers", "s*.csv")

    def list_page_files() -> set[Path]:
        return set(cluster.directory.glob("data/page-*/segments/load-*"))

    published_files = list_page_files()
    load = start_load(cluster, "copied")
    # staged_bytes can exceed 0 before a load-* file is listed.
    wait_until(lambda: list_page_files() - published_files, "an uploaded file exists")
    assert load.poll() is None
    load.kill()
    kill_time = time.monotonic()
    wait_until(lambda: cluster.get_status()["staged_bytes"] == 0 and list_page_files() <= published_files, "clean-up")
    figures = {"killed_load_collected_seconds": round(time.monotonic() - kill_time, 1)}

    loaders = cluster.list_nodes("loader")
    load = start_load(cluster, "copied")
    for loader in loaders[::2]:
        os.kill(loader["pid"], signal.SIGKILL)
    kill_time = time.monotonic()
    assert load.poll() is None and load.wait() == 0
    figures["publish_after_loader_kills_seconds"] = round(time.monotonic() - kill_time, 1)
    difference = "SELECT count(*) FROM (TABLE copied EXCEPT TABLE shipments) AS difference"
    assert run_psql(cluster.scan_url, "-At", "-c", difference, "-c", "SELECT count(*) FROM copied").split() == [
        "0",
        str(TABLE_ROWS),
    ]
    return figures


def start_bookings(cluster: Cluster, seconds: int) -> subprocess.Popen:
    """Leaves each transaction's latency, counted from its scheduled start, in latency.* files."""
    options = f"-c 128 -j 4 -R {RATE} -T {seconds} -l".split()
    command = build_pgbench_command(
        cluster.primary_url, TABLE_ROWS, *options, f"--log-prefix={cluster.directory}/latency"
    )
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)


@contextlib.contextmanager
def run_bookings(cluster: Cluster, seconds: int) -> Iterator[subprocess.Popen]:
    with start_bookings(cluster, seconds) as bookings:
        time.sleep(2 * WINDOW_SECONDS)
        yield bookings


def measure_node_faults(cluster: Cluster) -> dict[str, float]:
    """The longest transaction, in ms, in the seconds after each fault and after its end."""
    faults = [(name, number) for name in ("log-1", "page-1") for number in (signal.SIGSTOP, signal.SIGKILL)]
    start_times = {}

    def observe_window(label: str) -> None:
        start_times[label] = time.time() - 0.5
        time.sleep(WINDOW_SECONDS)

    with run_bookings(cluster, (4 + 2 * len(faults)) * WINDOW_SECONDS) as bookings:
        process_ids = {node["name"]: node["pid"] for node in cluster.get_status()["nodes"]}
        observe_window("no_fault")
        for name, number in faults:
            os.kill(process_ids[name], number)
            observe_window(f"{name}_{number.name}")
            if number == signal.SIGSTOP:
                os.kill(process_ids[name], signal.SIGCONT)
            else:
                cluster.start_node(name)
            observe_window(f"{name}_back_from_{number.name}")
        assert "number of failed transactions: 0 " in bookings.communicate()[0] and bookings.returncode == 0

    maximums = dict.fromkeys(start_times, 0.0)
    for end_time, microseconds in read_transaction_log(cluster.directory):
        start_time = end_time - microseconds / 1e6
        if labels := [label for label, window_start in start_times.items() if window_start <= start_time]:
            maximums[labels[-1]] = max(maximums[labels[-1]], round(microseconds / 1e3, 1))
    return {f"{label}_max_ms": maximum for label, maximum in maximums.items()}


def measure_failover(cluster: Cluster) -> dict[str, float]:
    def try_commit() -> bool:
        with contextlib.suppress(psycopg.OperationalError), cluster.connect_primary() as connection:
            return connection.execute("UPDATE voyages SET vessel_name = 'MV' WHERE voyage_id = 1").rowcount == 1
        return False

    with run_bookings(cluster, 3 * WINDOW_SECONDS):
        os.kill(cluster.list_nodes("primary")[0]["pid"], signal.SIGKILL)
        kill_time = time.monotonic()
        wait_until(try_commit, "a commit succeeds")
        return {"failover_seconds": round(time.monotonic() - kill_time, 2)}


def main() -> None:
    cluster = Cluster(sys.argv[1])
    cluster.directory.mkdir(parents=True)
    try:
        run_program(SIDEDB, "cluster", "up", "--dir", cluster.directory, "--page-servers=12", "--loaders=160")
        cluster.start()
        generate_files(cluster)
        print(json.dumps(measure_loader_losses(cluster) | measure_node_faults(cluster) | measure_failover(cluster)))
    finally:
        cluster.stop()
        shutil.rmtree(cluster.directory)


if __name__ == "__main__":
    main()
