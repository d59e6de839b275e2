"""Measures loads and their compaction on local clusters of the reference shape, and checks the loaded rows.

Usage: python bench/measure_loads.py NEW_DIRECTORY [--rows N] [--executable PATH] [--parts refresh small shapes]

CPU is that of every role and of `sidedb load`. Input files are in memory, as if in the page cache.
"""

import argparse
import contextlib
import csv
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

import support.cluster
from load_benchmark.measured_cluster import PAGE_SERVER_COUNT, MeasuredCluster, Usage, start_cluster
from load_benchmark.shapes import measure_shapes, measure_small_loads
from local_cluster import format_page_cache_setting
from support.cluster import WORKLOAD_DIRECTORY, run_program, run_psql

FILE_COUNT = 32
BATCH_ROWS = 10_000_000
SERIES_LENGTH = 3
# Only the first line of a generated record starts with a digit.
SUM_PROGRAM = '/^[0-9]/ { n++; keys += $1 % 65521; customers += $2 } END { printf "%d %.0f %.0f", n, keys, customers }'
SAMPLED_COLUMNS = ["shipment_id", "status", "price", "booked_at", "tracking_id", "shipper_address", "notes"]


def generate_shipments(cluster: MeasuredCluster, table_rows: int, refresh: int, parts: range, part_count: int) -> list:
    """Replaces the input files. Returns their row count and the two sums of SUM_PROGRAM."""

    def generate_part(part: int) -> list[int]:
        path = cluster.import_directory / f"s{part}.csv"
        arguments = map(str, [table_rows, refresh, part, part_count])
        with open(path, "wb") as file:
            subprocess.run([cluster.executable, "bench", "generate", "shipments", *arguments], stdout=file, check=True)
        sums = subprocess.check_output(f"cut -d, -f1,2 {path} | awk -F, '{SUM_PROGRAM}'", shell=True)
        return [int(number) for number in sums.split()]

    cluster.remove_input_files()
    with ThreadPoolExecutor(FILE_COUNT) as pool:
        return [sum(column) for column in zip(*pool.map(generate_part, parts), strict=True)]


def check_shipments(cluster: MeasuredCluster, refresh: int, expected_sums: list[int]) -> None:
    """Compares the sums of the refresh's rows, and the first row of each input file."""
    query = f"SELECT count(*), sum(shipment_id % 65521), sum(customer_id) FROM shipments WHERE refresh_id = {refresh}"
    sums = [int(number) for number in cluster.query_rows(cluster.scan_url, query)[0]]
    assert sums == expected_sums, f"refresh {refresh} has the sums {sums}, expected {expected_sums}"
    expected_rows = []
    for path in cluster.import_directory.iterdir():
        with open(path, encoding="utf-8") as file:
            record = next(csv.DictReader(file))
        expected_rows.append([record[column] for column in SAMPLED_COLUMNS])
    keys = ", ".join(row[0] for row in expected_rows)
    query = f"SELECT {', '.join(SAMPLED_COLUMNS)} FROM shipments WHERE shipment_id IN ({keys})"
    assert sorted(cluster.query_rows(cluster.primary_url, query)) == sorted(expected_rows)


def load_initial_table(cluster: MeasuredCluster, table_rows: int) -> None:
    run_psql(cluster.primary_url, "-f", WORKLOAD_DIRECTORY / "schema.sql")
    (cluster.import_directory / "voyages.csv").write_text(
        run_program(cluster.executable, "bench", "generate", "voyages").stdout
    )
    cluster.load_files("voyages", "voyages.csv")
    part_count = -(-table_rows // BATCH_ROWS) * FILE_COUNT
    usages, batch_sums = [], []
    for first in range(0, part_count, FILE_COUNT):
        batch_sums.append(generate_shipments(cluster, table_rows, 0, range(first, first + FILE_COUNT), part_count))
        usages.append(cluster.load_files("shipments", "s*.csv"))
    check_shipments(cluster, 0, [sum(column) for column in zip(*batch_sums, strict=True)])
    print("initial load (sorted):", Usage.add_usages(usages).format_per_row(table_rows))
    cluster.wait_for_compaction()


def measure_reads(cluster: MeasuredCluster, table_rows: int) -> tuple[float, float, float]:
    """The stored bytes per row and copy, and the p99 in ms of a row read that misses and of an index lookup."""
    row_count = int(cluster.query_rows(cluster.scan_url, "SELECT count(*) FROM shipments")[0][0])
    stored_bytes = sum(node["metrics"]["stored_bytes"] for node in cluster.list_nodes("page_server"))
    lookup = "SELECT price FROM shipments WHERE customer_id = :key ORDER BY booked_at DESC LIMIT 10"
    return (
        stored_bytes / 2 / row_count,
        cluster.measure_read_p99("SELECT * FROM shipments WHERE shipment_id = :key", table_rows),
        cluster.measure_read_p99(lookup, table_rows // 200),
    )


def measure_scan_cpu(cluster: MeasuredCluster) -> float:
    """The CPU seconds of the six analyst queries, in the cheapest of three passes."""
    script = WORKLOAD_DIRECTORY / "analyst_queries.sql"
    return min(cluster.measure_usage(lambda: run_psql(cluster.scan_url, "-f", script)).cpu_seconds for _ in range(3))


@contextlib.contextmanager
def hold_snapshot(cluster: MeasuredCluster) -> Iterator[None]:
    """Later loads are not compacted meanwhile."""
    command = ["psql", "--no-psqlrc", "-qAt", "--dbname", cluster.scan_url]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as session:
        print("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM voyages;", file=session.stdin, flush=True)
        assert int(session.stdout.readline()) > 0
        yield


def measure_refreshes(cluster: MeasuredCluster, table_rows: int, refresh_count: int) -> None:
    """The first refresh is compacted by itself, and the others in series, as in the booking night."""
    load_initial_table(cluster, table_rows)
    initial_reads = measure_reads(cluster, table_rows)
    loads, compactions, row_counts = [], [], []
    later_refreshes = range(2, refresh_count + 1)
    for series in [
        (1,),
        *(later_refreshes[i : i + SERIES_LENGTH] for i in range(0, len(later_refreshes), SERIES_LENGTH)),
    ]:
        with hold_snapshot(cluster):
            for refresh in series:
                sums = generate_shipments(cluster, table_rows, refresh, range(FILE_COUNT), FILE_COUNT)
                row_counts.append(sums[0])
                loads.append(cluster.load_files("shipments", "s*.csv", "--on-conflict=replace"))
                check_shipments(cluster, refresh, sums)
            if refresh == 1:
                refreshed_scan_cpu = measure_scan_cpu(cluster)
        compactions.append(cluster.measure_usage(cluster.wait_for_compaction))
        check_shipments(cluster, refresh, sums)
        if refresh == 1:
            compacted_scan_cpu = measure_scan_cpu(cluster)
    final_reads = measure_reads(cluster, table_rows)

    print(f"{refresh_count} refreshes:", Usage.add_usages(loads).format_per_row(sum(row_counts)))
    print("  each, k rows/CPU-s:", *(round(n / u.cpu_seconds / 1e3) for n, u in zip(row_counts, loads, strict=True)))
    print("  each, s:", *(f"{usage.seconds:.1f}" for usage in loads))
    print("compaction of 1, per refreshed row:", compactions[0].format_per_row(row_counts[0]))
    if later_refreshes:
        print(f"  of {SERIES_LENGTH} at a time:", Usage.add_usages(compactions[1:]).format_per_row(sum(row_counts[1:])))
    print(f"scan CPU s: refreshed {refreshed_scan_cpu:.2f}, compacted {compacted_scan_cpu:.2f}", end=", ")
    print(f"ratio {refreshed_scan_cpu / compacted_scan_cpu:.2f}")
    names = ["stored B/row", "miss p99 ms", "index p99 ms"]
    changes = zip(names, initial_reads, final_reads, strict=True)
    print("before -> after:", ", ".join(f"{name} {before:.3g} -> {after:.3g}" for name, before, after in changes))


def main() -> None:
    parts = ["refresh", "small", "shapes"]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path, help="keeps the node logs")
    parser.add_argument("--executable", type=Path, default=support.cluster.SIDEDB)
    parser.add_argument("--rows", type=int, default=50_000_000, help="of shipments; the shapes scale with it")
    parser.add_argument("--parts", nargs="+", choices=parts, default=parts)
    parser.add_argument("--refreshes", type=int, default=10)
    parser.add_argument("--small-loads", type=int, default=1000)
    parser.add_argument("--loaders", type=int, default=160)
    parser.add_argument("--set", action="append", default=[], help="a setting for `sidedb cluster up`")
    arguments = parser.parse_args()
    support.cluster.SIDEDB = arguments.executable.resolve()
    # Every shard is merged, as the measurements of compaction assume. measure_refresh_series.py keeps the default.
    settings = [format_page_cache_setting(arguments.rows, PAGE_SERVER_COUNT), "obsolete_version_percent=1"]
    settings += arguments.set
    measurements = {
        "refresh": lambda cluster: measure_refreshes(cluster, arguments.rows, arguments.refreshes),
        "small": lambda cluster: measure_small_loads(cluster, arguments.small_loads),
        "shapes": lambda cluster: measure_shapes(cluster, arguments.rows),
    }
    for part in arguments.parts:
        start_time = time.monotonic()
        with start_cluster(arguments.directory / part, arguments.loaders, settings) as cluster:
            measurements[part](cluster)
        print(f"[{part}: {time.monotonic() - start_time:.0f} s]", flush=True)


if __name__ == "__main__":
    main()
