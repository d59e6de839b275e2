"""Times CREATE TABLE AS, a large UPDATE and exports on the booking tables, alone and beside bookings."""

import argparse
import contextlib
import functools
import json
import os
import shutil
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import booking_driver as driver
import measure_capacity
import measure_postgres
from local_cluster import LocalCluster, read_cpu_seconds, run_local_cluster

STATEMENTS = {
    "CREATE TABLE AS": "CREATE TABLE fifth AS SELECT * FROM shipments WHERE shipment_id % 5 = 0",
    # Bookings increment the same column.
    "UPDATE": "UPDATE shipments SET revision = revision + 1, refresh_id = refresh_id + 1 WHERE shipment_id % 5 = 0",
}
CLIENT_COUNT = 128


def measure_statements(url: str, read_log_bytes: Callable[[], int]) -> None:
    for name, statement in STATEMENTS.items():
        start_bytes, start_time = read_log_bytes(), time.monotonic()
        driver.run_sql(url, statement)
        print(f"{name}: {time.monotonic() - start_time:.2f} s, {read_log_bytes() - start_bytes} log bytes", flush=True)
    driver.run_sql(url, "DROP TABLE fifth")


def measure_export(cluster: LocalCluster, *options: str) -> int:
    """Returns the LSN."""
    process_ids = [node["pid"] for node in cluster.get_status()["nodes"]]
    directory = cluster.directory / "export"
    start_cpu_seconds, start_time = sum(map(read_cpu_seconds, process_ids)), time.monotonic()
    output = json.loads(
        cluster.run_command("export", "--json", "--table=shipments", f"--to=file://{directory}", *options)
    )
    seconds, cpu_seconds = time.monotonic() - start_time, sum(map(read_cpu_seconds, process_ids)) - start_cpu_seconds
    size_bytes = sum(path.stat().st_size for path in directory.iterdir())
    print(f"export {' '.join(options)}: {output['rows']} rows, {size_bytes} bytes,", end=" ")
    print(f"{seconds:.2f} s, {cpu_seconds:.1f} CPU s")
    shutil.rmtree(directory)
    return output["lsn"]


def measure_beside_bookings(url: str, arguments: argparse.Namespace) -> None:
    def run_bookings() -> driver.Measurement:
        return driver.measure_bookings(url, arguments.table_rows, arguments.seconds, CLIENT_COUNT, arguments.rate)

    print("bookings alone:", run_bookings().format_latencies())
    with ThreadPoolExecutor() as pool:
        bookings = pool.submit(run_bookings)
        time.sleep(driver.UNMEASURED_SECONDS)
        while not bookings.done():
            start_time = time.monotonic()
            driver.run_sql(url, STATEMENTS["UPDATE"])
            overlap = "partly " if bookings.done() else ""
            print(f"UPDATE {overlap}beside bookings: {time.monotonic() - start_time:.2f} s", flush=True)
        print("bookings beside UPDATE:", bookings.result().format_latencies())


def measure_sidedb(arguments: argparse.Namespace) -> None:
    with run_local_cluster(arguments.executable, arguments.directory, [], []) as cluster:
        url = cluster.get_status()["primary_url"]
        measure_capacity.load_tables(cluster, url, arguments.table_rows)
        for _ in range(arguments.repeats):
            measure_statements(url, lambda: cluster.get_status()["log_bytes_appended"])
        measure_export(cluster, "--format=csv", "--hold=0")
        lsn = measure_export(cluster, "--format=parquet")
        driver.run_sql(url, "UPDATE shipments SET revision = revision + 1 WHERE shipment_id % 1000 = 0")
        measure_export(cluster, f"--since={lsn}", "--hold=0")
        if arguments.rate:
            measure_beside_bookings(url, arguments)


def measure_peer(arguments: argparse.Namespace) -> None:
    arguments.directory.mkdir(parents=True)
    replicas = measure_postgres.Replicas(arguments.directory, arguments.port)
    cores = sorted(os.sched_getaffinity(0))
    load_tables = functools.partial(
        measure_postgres.load_tables, replicas.url, arguments.executable, arguments.table_rows
    )
    with contextlib.ExitStack() as stack:
        for index in range(3):
            stack.callback(shutil.rmtree, arguments.directory / str(index), ignore_errors=True)
        stack.enter_context(measure_postgres.run_replicas(replicas, cores, cores, load_tables))
        for _ in range(arguments.repeats):
            measure_statements(
                replicas.url, lambda: int(driver.run_sql(replicas.url, "SELECT pg_current_wal_lsn() - '0/0'"))
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument(
        "directory", type=lambda text: Path(text).resolve(), help="a new directory, which keeps the logs"
    )
    parser.add_argument("--executable", type=Path, default=driver.DEFAULT_EXECUTABLE)
    parser.add_argument("--table-rows", type=int, default=20_000_000, help="rows of shipments")
    parser.add_argument("--repeats", type=int, default=3, help="of the statements alone")
    parser.add_argument("--rate", type=int, default=30_000, help="bookings per second; 0 omits them")
    parser.add_argument("--seconds", type=int, default=30, help="of each period of bookings")
    parser.add_argument("--postgres", action="store_true", help="measures PostgreSQL with quorum commit instead")
    parser.add_argument("--port", type=int, default=15700, help="the first of PostgreSQL's three")
    arguments = parser.parse_args()
    (measure_peer if arguments.postgres else measure_sidedb)(arguments)


if __name__ == "__main__":
    main()
