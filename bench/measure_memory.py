"""Measures each role's peak resident memory in several phases of a loaded local cluster, and prints one JSON object.

Usage: PYTHONPATH=tests python bench/measure_memory.py NEW_DIRECTORY [[ROLE.]NAME=VALUE ...]
"""

import contextlib
import json
import re
import resource
import shutil
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import tomllib
from measure_recovery import FILE_COUNT, TABLE_ROWS, generate_files
from support.bookings import run_pgbench
from support.cluster import WORKLOAD_DIRECTORY, Cluster, run_psql

MEBIBYTE = 1 << 20
CONNECTION_COUNT = 5000
BOOKING_SECONDS = 25
SCAN_COUNT = 4
SCAN_QUERY = "SELECT max(consignee_address), max(commodity), max(notes) FROM shipments"
SETTINGS = [
    "thread_count=4",
    f"log_file_bytes={64 * MEBIBYTE}",
    f"primary.cache_bytes={256 * MEBIBYTE}",
    f"page_server.cache_bytes={181 * MEBIBYTE}",
]
ROLES_WITH_CACHE = ("primary", "page_server")
ROLES_WITH_BUDGET = (*ROLES_WITH_CACHE, "loader", "scan_worker")

Figures = dict[str, dict[str, int]]


def read_budgets(cluster: Cluster) -> dict[str, int]:
    budgets = {}
    for node in tomllib.loads(cluster.cluster_file.read_text())["node"]:
        if node["role"] in ROLES_WITH_BUDGET:
            settings = {"cache_bytes": 256 * MEBIBYTE, "memory_bytes": 256 * MEBIBYTE} | node["settings"]
            cache_bytes = settings["cache_bytes"] if node["role"] in ROLES_WITH_CACHE else 0
            budgets[node["role"]] = (cache_bytes + settings["memory_bytes"]) // MEBIBYTE
    return budgets


@contextlib.contextmanager
def record_peaks(cluster: Cluster, figures: Figures, phase: str) -> Iterator[None]:
    """Sets figures[phase] to the highest resident MiB of any node of each role, from Linux's high-water mark."""
    nodes = cluster.get_status()["nodes"]
    for node in nodes:
        Path(f"/proc/{node['pid']}/clear_refs").write_text("5")  # resets the mark
    peaks = figures[phase] = {}
    yield
    for node in nodes:
        kibibytes = int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{node['pid']}/status").read_text())[0])
        peaks[node["role"]] = max(peaks.get(node["role"], 0), kibibytes >> 10)
    print(phase, peaks, file=sys.stderr)


def load_shipments(cluster: Cluster, file_count: int) -> None:
    files = [f"s{index}.csv" for index in range(file_count)]
    cluster.run_command("load", "--table=shipments", "--on-workers", "--on-conflict=replace", *files)


def run_bookings(cluster: Cluster) -> int:
    """Returns transactions per second."""
    options = f"-M prepared -c {CONNECTION_COUNT} -j 8 -T {BOOKING_SECONDS} -D table_rows={TABLE_ROWS}".split()
    return int(re.findall(r"tps = (\d+)", run_pgbench(cluster.primary_url, *options))[0])


def measure_phases(cluster: Cluster) -> Figures:
    figures = {"budget": read_budgets(cluster)}
    run_psql(cluster.primary_url, "-f", WORKLOAD_DIRECTORY / "schema.sql")
    with record_peaks(cluster, figures, "idle"):
        cluster.run_command("load", "--table=voyages", "--on-workers", "voyages.csv")
    for file_count in (1, 10, FILE_COUNT):
        with record_peaks(cluster, figures, f"load_{file_count}_files"):
            load_shipments(cluster, file_count)
    with record_peaks(cluster, figures, "bookings"):
        figures["transactions_per_second"] = {"bookings": run_bookings(cluster)}
    with record_peaks(cluster, figures, "bookings_refresh_and_scans"), ThreadPoolExecutor(2 + SCAN_COUNT) as pool:
        bookings = pool.submit(run_bookings, cluster)

        def repeat_scan() -> None:
            while not bookings.done():
                run_psql(cluster.scan_url, "-c", SCAN_QUERY)

        for task in [pool.submit(load_shipments, cluster, 4), *(pool.submit(repeat_scan) for _ in range(SCAN_COUNT))]:
            task.result()
        figures["transactions_per_second"]["bookings_refresh_and_scans"] = bookings.result()
    return figures


def main() -> None:
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    cluster = Cluster(sys.argv[1])
    try:
        cluster.start("--loaders=2", settings=[*SETTINGS, *sys.argv[2:]])
        generate_files(cluster)
        print(json.dumps(measure_phases(cluster)))
    finally:
        cluster.stop()
        shutil.rmtree(cluster.directory)


if __name__ == "__main__":
    main()
