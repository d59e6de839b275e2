"""Measures a long series of refreshes with their compaction: CPU per refreshed row by role, and stored bytes per row.

Usage: python bench/measure_refresh_series.py NEW_DIRECTORY [--rows N] [--refreshes N] [--per-night N]

Compaction ends after each night, so the totals hold every merge that the series makes due. Every refresh is checked.
"""

import argparse
import collections
import resource
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

import support.cluster
from load_benchmark import measured_cluster
from load_benchmark.measured_cluster import PAGE_SERVER_COUNT, MeasuredCluster, start_cluster
from local_cluster import format_page_cache_setting, read_cpu_seconds, sum_metric
from measure_loads import FILE_COUNT, check_shipments, generate_shipments, load_initial_table, measure_scan_cpu

TARGET_MICROSECONDS_PER_ROW = 8
TARGET_BYTES_PER_ROW = 300
# A short history shortens the idle wait before each merge, whose CPU would count.
SETTINGS = ["minimum_history_ms=500", "read_lease_ms=2000", "scrub_interval_ms=86400000"]
DISK_METRICS = ["disk_read_bytes", "disk_written_bytes"]


class SeriesUsage:
    """The resources of the series: CPU seconds by role and by page-server thread name, and disk bytes."""

    def __init__(self, cluster: MeasuredCluster) -> None:
        self.cluster = cluster
        self.roles = {node["pid"]: node["role"] for node in cluster.get_status()["nodes"]}
        self.totals: collections.Counter[tuple[str, str]] = collections.Counter()

    def read_counters(self) -> collections.Counter[tuple[str, str]]:
        counters: collections.Counter[tuple[str, str]] = collections.Counter()
        for process_id, role in self.roles.items():
            counters["role", role] += read_cpu_seconds(process_id)
            if role != "page_server":
                continue
            for thread in Path(f"/proc/{process_id}/task").iterdir():
                name = (thread / "comm").read_text().strip().rstrip("-0123456789")
                counters["thread", name] += int((thread / "schedstat").read_text().split()[0]) / 1e9
        status = self.cluster.get_status()
        counters.update({("disk", name): sum_metric(status, "page_server", name) for name in DISK_METRICS})
        return counters

    def get_totals(self, group: str) -> dict[str, float]:
        return {name: total for (total_group, name), total in self.totals.most_common() if total_group == group}


def read_children_cpu_seconds() -> float:
    children = resource.getrusage(resource.RUSAGE_CHILDREN)
    return children.ru_utime + children.ru_stime


def format_microseconds(seconds_by_name: dict[str, float], row_count: int) -> str:
    microseconds = {name: seconds / row_count * 1e6 for name, seconds in seconds_by_name.items()}
    return ", ".join(f"{name} {value:.2f}" for name, value in microseconds.items() if value >= 0.01)


def measure_series(cluster: MeasuredCluster, arguments: argparse.Namespace) -> None:
    def read_bytes_per_row() -> float:
        return sum_metric(cluster.get_status(), "page_server", "stored_bytes") / arguments.rows

    load_initial_table(cluster, arguments.rows)
    initial_scan_seconds = measure_scan_cpu(cluster) if arguments.scans else 0
    print(f"initial load: {read_bytes_per_row():.0f} B/row in all copies")
    usage = SeriesUsage(cluster)
    row_count = 0
    settled_sizes = []
    for refresh in range(1, arguments.refreshes + 1):
        sums = generate_shipments(cluster, arguments.rows, refresh, range(FILE_COUNT), FILE_COUNT)
        row_count += sums[0]
        ends_night = refresh % arguments.per_night == 0 or refresh == arguments.refreshes
        before = usage.read_counters()
        driver_start_seconds = read_children_cpu_seconds()
        cluster.load_files("shipments", "s*.csv", "--on-conflict=replace")
        usage.totals["role", "driver"] += read_children_cpu_seconds() - driver_start_seconds
        published_size = read_bytes_per_row()
        if ends_night:
            cluster.wait_for_compaction()
        usage.totals.update(usage.read_counters() - before)
        check_shipments(cluster, refresh, sums)
        line = f"refresh {refresh}: {published_size:.0f} B/row at the publish"
        if ends_night:
            settled_sizes.append(read_bytes_per_row())
            line += f", {settled_sizes[-1]:.0f} after compaction"
            if arguments.scans:
                line += f"; scan CPU {measure_scan_cpu(cluster) / initial_scan_seconds:.2f} times the initial"
        print(line, flush=True)

    roles = usage.get_totals("role")
    print(f"CPU per refreshed row: {sum(roles.values()) / row_count * 1e6:.2f} us", end=" ")
    print(f"(target {TARGET_MICROSECONDS_PER_ROW})")
    print("  by role:", format_microseconds(roles, row_count))
    print("  page servers by thread:", format_microseconds(usage.get_totals("thread"), row_count))
    print(
        "per refreshed row:", ", ".join(f"{n} {size / row_count:.0f}" for n, size in usage.get_totals("disk").items())
    )
    print(f"B/row after compaction: mean {sum(settled_sizes) / len(settled_sizes):.0f},", end=" ")
    print(f"maximum {max(settled_sizes):.0f} (target {TARGET_BYTES_PER_ROW})")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path, help="keeps the node logs")
    parser.add_argument("--executable", type=Path, default=support.cluster.SIDEDB)
    parser.add_argument("--rows", type=int, default=50_000_000)
    parser.add_argument("--refreshes", type=int, default=10)
    parser.add_argument("--per-night", type=int, default=1, help="refreshes between two waits for compaction")
    parser.add_argument("--scans", action="store_true", help="also measure the analyst queries after each night")
    parser.add_argument("--loaders", type=int, default=16)
    parser.add_argument("--base-port", type=int, default=measured_cluster.BASE_PORT)
    parser.add_argument("--set", action="append", default=[], help="a setting for `sidedb cluster up`")
    arguments = parser.parse_args()
    support.cluster.SIDEDB = arguments.executable.resolve()
    measured_cluster.BASE_PORT = arguments.base_port
    settings = [format_page_cache_setting(arguments.rows, PAGE_SERVER_COUNT), *SETTINGS, *arguments.set]
    with start_cluster(arguments.directory, arguments.loaders, settings) as cluster:
        measure_series(cluster, arguments)


if __name__ == "__main__":
    main()
