"""Runs disturbances one at a time beside bookings at a fixed rate, and prints each p99 over the idle one.

Each disturbance is repeated for the whole measurement. The idle p99 is the mean of those before and after it.
"""

import argparse
import contextlib
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import booking_driver as driver
import psycopg
from local_cluster import LocalCluster, run_local_cluster
from measure_capacity import load_tables, wait_for_compaction

COPY_ROW_COUNT = 1_000_000
COPY_CHUNK_BYTES = 1 << 16
STATEMENTS = {
    "cheap rows": "SELECT count(*) FROM generate_series(1, 9000000)",
    "slow calls": "SELECT count(md5(repeat('x', 1000000) || g)) FROM generate_series(1, 1000) g",
    "one long call": "SELECT repeat('a', 200000) LIKE '%' || repeat('a_', 99) || g || '%' FROM generate_series(1, 1) g",
    "sort": "SELECT count(*) FROM (SELECT md5(g::text) FROM generate_series(1, 1000000) g ORDER BY 1 OFFSET 0) s",
    "hash join": "SELECT count(*) FROM generate_series(1, 500000) a JOIN generate_series(1, 500000) b ON a = b",
    "large result": "SELECT repeat('x', 15000000) || g FROM generate_series(1, 4) g",
    "long script": "SELECT 1;" * 100_000,
    "long statement": "SELECT count(*) FROM (VALUES " + ",".join(f"({n}, 'name {n}')" for n in range(50_000)) + ") v",
    "range update": "UPDATE scratch SET balance = balance + 1 WHERE id < 90000",
}

Disturbance = Callable[[psycopg.Connection], object]


def copy_rows(connection: psycopg.Connection, data: bytes) -> None:
    connection.execute("TRUNCATE scratch")
    with connection.cursor().copy("COPY scratch FROM STDIN") as copy:
        for offset in range(0, len(data), COPY_CHUNK_BYTES):
            copy.write(data[offset : offset + COPY_CHUNK_BYTES])


def list_disturbances() -> dict[str, Disturbance]:
    data = "".join(f"{key}\t0\t\n" for key in range(COPY_ROW_COUNT)).encode()
    disturbances: dict[str, Disturbance] = {"large commit": lambda connection: copy_rows(connection, data)}
    for name, statement in STATEMENTS.items():
        disturbances[name] = lambda connection, text=statement: connection.execute(text, prepare=False)
    return disturbances


@contextlib.contextmanager
def repeat_disturbance(url: str, disturbance: Disturbance, session_count: int) -> Iterator[None]:
    stop_event = threading.Event()

    def run_session() -> None:
        with psycopg.connect(url, autocommit=True) as connection:
            while not stop_event.is_set():
                disturbance(connection)

    with ThreadPoolExecutor(session_count) as executor:
        futures = [executor.submit(run_session) for _ in range(session_count)]
        try:
            yield
        finally:
            stop_event.set()
    for future in futures:
        future.result()


def print_measurements(cluster: LocalCluster, arguments: argparse.Namespace) -> None:
    url = cluster.get_status()["primary_url"]
    load_tables(cluster, url, arguments.table_rows)
    driver.run_sql(url, "CREATE TABLE scratch (id int PRIMARY KEY, balance int, filler char(84))")
    wait_for_compaction(cluster)

    def measure_latencies() -> tuple[float, float]:
        """The p99 and the maximum, in milliseconds."""
        latencies = driver.measure_bookings(
            url, arguments.table_rows, arguments.seconds, arguments.clients, arguments.rate
        ).sorted_latencies_us
        return latencies[len(latencies) * 99 // 100] / 1e3, latencies[-1] / 1e3

    measure_latencies()  # fills the caches
    print("| Disturbance | Idle p99, ms | p99, ms | Ratio | Idle maximum, ms | Maximum, ms |")
    print("| --- | --- | --- | --- | --- | --- |")
    idle_after = measure_latencies()
    for name, disturbance in list_disturbances().items():
        if arguments.only and name not in arguments.only:
            continue
        with repeat_disturbance(url, disturbance, arguments.sessions):
            p99, maximum = measure_latencies()
        idle_before, idle_after = idle_after, measure_latencies()
        idle_p99, idle_maximum = (idle_before[0] + idle_after[0]) / 2, max(idle_before[1], idle_after[1])
        figures = " | ".join(f"{value:.2f}" for value in (idle_p99, p99, p99 / idle_p99, idle_maximum, maximum))
        print(f"| {name} | {figures} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("directory", type=Path, help="a new directory, which keeps the node logs")
    parser.add_argument("--executable", type=Path, default=driver.DEFAULT_EXECUTABLE, help="of any commit")
    parser.add_argument("--table-rows", type=int, default=1_000_000, help="rows of shipments")
    parser.add_argument("--rate", type=int, default=10_000, help="bookings per second")
    parser.add_argument("--clients", type=int, default=64, help="connections of the bookings")
    parser.add_argument("--seconds", type=int, default=10, help="of each measurement")
    parser.add_argument("--sessions", type=int, default=1, help="that run the disturbance at the same time")
    parser.add_argument("--only", action="append", default=[], help="the name of a disturbance")
    parser.add_argument("--set", action="append", default=[], help="a setting for `sidedb cluster up`")
    arguments = parser.parse_args()
    with run_local_cluster(arguments.executable, arguments.directory, [], arguments.set) as cluster:
        print_measurements(cluster, arguments)


if __name__ == "__main__":
    main()
