"""Measures a base backup, the delay until each refresh is restorable, a revert and a restore, and checks the rows.

Usage: python bench/measure_backup.py NEW_DIRECTORY [--rows N] [--refreshes N] [--retention 7d]
"""

import argparse
import json
import shutil
import sys
import time
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from load_benchmark import measured_cluster
from load_benchmark.measured_cluster import MeasuredCluster, start_cluster
from local_cluster import read_cpu_seconds, sum_metric
from measure_loads import FILE_COUNT, generate_shipments, load_initial_table
from support.backups import wait_until_restorable

# The sums of all rows, and every column of some.
CHECK_QUERY = (
    "SELECT * FROM (SELECT count(*), sum(shipment_id % 65521), sum(customer_id), sum(refresh_id) FROM shipments) t,"
    " shipments WHERE shipment_id % 9973 = 0 ORDER BY shipment_id"
)


def measure_action(cluster: MeasuredCluster, action: Callable[[], object]) -> str:
    process_ids = [node["pid"] for node in cluster.get_status()["nodes"]]
    start_cpu_seconds, start_time = sum(map(read_cpu_seconds, process_ids)), time.monotonic()
    action()
    seconds = time.monotonic() - start_time
    return f"{seconds:.1f} s, {sum(map(read_cpu_seconds, process_ids)) - start_cpu_seconds:.1f} CPU s"


def measure_source(cluster: MeasuredCluster, arguments: argparse.Namespace, archive: Path) -> list:
    """Returns the result of CHECK_QUERY at the end of the archive."""

    def format_sizes() -> str:
        archive_bytes = sum(path.stat().st_size for path in archive.rglob("*") if path.is_file())
        stored_bytes = sum_metric(cluster.get_status(), "page_server", "stored_bytes")
        return f"B/row: archive {archive_bytes / arguments.rows:.0f}, page servers {stored_bytes / arguments.rows:.0f}"

    load_initial_table(cluster, arguments.rows)
    options = [f"--to=file://{archive}", f"--retention={arguments.retention}"]
    print("base:", measure_action(cluster, lambda: cluster.run_command("backup start", *options)), format_sizes())
    for refresh in range(1, arguments.refreshes + 1):
        earlier_sums = cluster.query_rows(cluster.scan_url, CHECK_QUERY)
        generate_shipments(cluster, arguments.rows, refresh, range(FILE_COUNT), FILE_COUNT)
        cluster.load_files("shipments", "s*.csv", "--on-conflict=replace", f"--label=refresh-{refresh}")
        delay = measure_action(cluster, lambda: wait_until_restorable(cluster))
        print(f"refresh {refresh} is restorable after {delay};", format_sizes(), flush=True)
    label = f"refresh-{arguments.refreshes}"
    if json.loads(cluster.run_command("loads list", "--json", label).stdout)[0]["revert"] == "possible":
        print("revert:", measure_action(cluster, lambda: cluster.run_command("loads revert", label)))
        assert cluster.query_rows(cluster.scan_url, CHECK_QUERY) == earlier_sums
    cluster.run_command("backup stop")
    return cluster.query_rows(cluster.scan_url, CHECK_QUERY)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path, help="keeps the node logs")
    parser.add_argument("--rows", type=int, default=10_000_000)
    parser.add_argument("--refreshes", type=int, default=2)
    parser.add_argument("--retention", default="7d")
    parser.add_argument("--loaders", type=int, default=8)
    parser.add_argument("--base-port", type=int, default=measured_cluster.BASE_PORT)
    arguments = parser.parse_args()
    measured_cluster.BASE_PORT = arguments.base_port
    archive = arguments.directory.resolve() / "archive"
    try:
        with start_cluster(arguments.directory / "source", arguments.loaders, ["load_revert_seconds=86400"]) as source:
            expected_sums = measure_source(source, arguments, archive)
        with start_cluster(arguments.directory / "target", arguments.loaders, []) as target:
            usage = measure_action(target, lambda: target.run_command("restore", f"--from=file://{archive}"))
            assert target.query_rows(target.scan_url, CHECK_QUERY) == expected_sums
            time.sleep(15)  # page servers keep the files of moved shards for a lease
            target.wait_for_compaction()
            stored_megabytes = sum_metric(target.get_status(), "page_server", "stored_bytes") / 1e6
            print(f"restore: {usage}, {stored_megabytes:.0f} MB on the page servers")
    finally:
        shutil.rmtree(archive, ignore_errors=True)


if __name__ == "__main__":
    main()
