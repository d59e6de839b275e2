"""Measures booking transactions with stock pgbench on a new local cluster whose primary has cores of its own.

Each result line has the rate; p50/p99/p99.9, from the scheduled start if the rate is fixed; the CPU microseconds per
transaction of each role; the share of transactions that read from a page server; and disk reads per transaction.
"""

import argparse
import contextlib
import functools
import os
import re
import subprocess
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import booking_driver as driver
from local_cluster import LocalCluster, format_page_cache_setting, read_cpu_seconds, run_local_cluster, sum_metric

ROWS_PER_BATCH = 10_000_000
FILES_PER_BATCH = 32
COMPACTION_TIMEOUT_SECONDS = 20
# A cached row takes about 750 bytes, so the row cache holds a fifth of the table.
ROW_CACHE_BYTES_PER_ROW = 150
MEASURED_ROLES = ["primary", "page_server", "log_node"]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("directory", type=Path, help="a new directory, which keeps the node logs")
    parser.add_argument("--executable", type=Path, default=driver.DEFAULT_EXECUTABLE, help="of any commit")
    parser.add_argument("--table-rows", type=int, default=50_000_000, help="rows of shipments")
    parser.add_argument("--page-servers", type=int, default=12, help="their caches hold 22.5%% of their data")
    parser.add_argument("--primary-cores", type=int, default=8, help="all but one run a SQL loop")
    parser.add_argument("--base-port", type=int, default=0, help="0 picks a free range")
    parser.add_argument("--set", action="append", default=[], help="a setting for `sidedb cluster up`")
    parser.add_argument("--warmup-seconds", type=int, default=70, help="closed-loop, before the measurements")
    parser.add_argument("--seconds", type=int, default=10, help="of each measurement")
    parser.add_argument("--clients", type=driver.parse_integers, default="256,512", help="of the closed-loop runs")
    parser.add_argument("--rates", type=driver.parse_integers, default="120000,100000,80000,30000", help="per second")
    parser.add_argument(
        "--interactive-rates",
        type=driver.parse_integers,
        default="60000,45000,30000",
        help="per second, with one statement per round trip",
    )
    parser.add_argument("--rate-clients", type=int, default=512, help="of the runs at a fixed rate")
    parser.add_argument(
        "--insert-sessions", type=int, default=0, help="repeats the last pipelined rate beside their unlimited inserts"
    )
    return parser.parse_args()


def list_threads(process_id: int) -> list[Path]:
    return list(Path(f"/proc/{process_id}/task").iterdir())


def load_tables(cluster: LocalCluster, url: str, table_rows: int) -> None:
    def load_table(table: str, generator_arguments: list[tuple[int, ...]]) -> None:
        paths = [cluster.directory / f"import/{index:02}.csv" for index in range(len(generator_arguments))]
        generators = []
        for path, arguments in zip(paths, generator_arguments, strict=True):
            with open(path, "wb") as file:
                command = driver.build_generator_command(cluster.executable, table, *arguments)
                generators.append(subprocess.Popen(command, stdout=file))
        if any([generator.wait() for generator in generators]):
            raise RuntimeError(f"cannot generate {table}")
        cluster.run_command("load", f"--table={table}", "--on-workers", "*.csv")
        for path in paths:
            path.unlink()

    driver.run_sql(url, (driver.WORKLOAD_DIRECTORY / "schema.sql").read_text())
    load_table("voyages", [()])
    file_count = -(-table_rows // ROWS_PER_BATCH) * FILES_PER_BATCH
    for first in range(0, file_count, FILES_PER_BATCH):
        load_table("shipments", [(table_rows, 0, first + index, file_count) for index in range(FILES_PER_BATCH)])
    os.sync()


def wait_for_compaction(cluster: LocalCluster) -> None:
    deadline = time.monotonic() + COMPACTION_TIMEOUT_SECONDS
    while sum_metric(cluster.get_status(), "page_server", "pending_compactions") > 0 and time.monotonic() < deadline:
        time.sleep(0.5)


def read_counters(cluster: LocalCluster, nodes: list[dict[str, Any]], client_process_id: int) -> Counter[str]:
    """CPU nanoseconds by role and of the SQL loops, and the counts behind the miss rates."""
    counters: Counter[str] = Counter()
    for role, process_id in [("pgbench", client_process_id), *((node["role"], node["pid"]) for node in nodes)]:
        counters[role] += round(read_cpu_seconds(process_id) * 1e9)
        # The threads of a SQL loop start and end, so their CPU time is the primary's less that of its other threads.
        for thread in list_threads(process_id) if role == "primary" else []:
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # the thread has ended
                if not (thread / "comm").read_text().startswith("sql-"):
                    counters["sql_loops"] -= int((thread / "schedstat").read_text().split()[0])
    counters["sql_loops"] += counters["primary"]
    status = cluster.get_status()
    for name in ("transactions", "transactions_with_page_reads"):
        counters[name] = sum_metric(status, "primary", name)
    counters["disk_reads"] = sum_metric(status, "page_server", "cache_misses")
    return counters


def format_measurement(measurement: driver.Measurement) -> str:
    counters, transaction_count = measurement.counters, len(measurement.sorted_latencies_us)
    costs = [
        f"{name} {counters[name] / transaction_count / 1e3:.0f}" for name in ["sql_loops", *MEASURED_ROLES, "pgbench"]
    ]
    return (
        f"{measurement.format_latencies()}; us {', '.join(costs)}; "
        f"page reads {counters['transactions_with_page_reads'] / counters['transactions']:.0%}, "
        f"disk reads {counters['disk_reads'] / counters['transactions']:.2f}"
    )


@contextlib.contextmanager
def run_inserts(url: str, directory: Path, session_count: int, seconds: int) -> Iterator[None]:
    """Inserts batches of 500 rows into a table with six indexes, and prints their rate."""
    columns = "abcdef"
    definitions = ", ".join(f"{name} bigint" for name in columns)
    indexes = [f"CREATE INDEX ON events ({name})" for name in columns]
    driver.run_sql(url, f"CREATE TABLE events ({definitions}, id bigserial PRIMARY KEY)", *indexes)
    script = directory / "insert_events.pgbench"
    script.write_text(f"INSERT INTO events SELECT {', '.join(['random() * 1e9'] * 6)} FROM generate_series(1, 500)")
    options = ["--no-vacuum", f"--client={session_count}", f"--time={seconds}", f"--file={script}"]
    with ThreadPoolExecutor() as pool:
        output = pool.submit(driver.run_program, "pgbench", *options, url)
        yield
        print(f"inserted {500 * float(re.findall(r'tps = ([0-9.]+)', output.result())[0]):.0f} rows/s")


def run_measurements(cluster: LocalCluster, nodes: list[dict[str, Any]], arguments: argparse.Namespace) -> None:
    url, table_rows = cluster.get_status()["primary_url"], arguments.table_rows
    start_time = time.monotonic()
    load_tables(cluster, url, table_rows)
    wait_for_compaction(cluster)
    status = cluster.get_status()
    cache_share = sum_metric(status, "page_server", "cache_capacity_bytes") / status["stored_bytes"]
    print(
        f"{table_rows} rows ready in {time.monotonic() - start_time:.0f} s, page caches {cache_share:.1%} of the data"
    )
    warmup_options = [f"--client={arguments.rate_clients}", f"--jobs={max(2, len(os.sched_getaffinity(0)) // 2)}"]
    driver.run_program(*driver.build_pgbench_command(url, table_rows, *warmup_options, f"-T{arguments.warmup_seconds}"))

    def measure_run(label: str, client_count: int, rate: int | None, script_directory: Path) -> None:
        count_events = functools.partial(read_counters, cluster, nodes)
        measurement = driver.measure_bookings(
            url, table_rows, arguments.seconds, client_count, rate, count_events, script_directory
        )
        load = f"rate {rate}" if rate else f"{client_count} clients"
        print(f"{label}, {load}: {format_measurement(measurement)}", flush=True)

    driver.write_interactive_scripts(cluster.directory)
    for label, rates, script_directory in [
        ("pipelined", arguments.rates, driver.WORKLOAD_DIRECTORY),
        ("interactive", arguments.interactive_rates, cluster.directory),
    ]:
        for client_count in arguments.clients:
            measure_run(label, client_count, None, script_directory)
        for rate in rates:
            measure_run(label, arguments.rate_clients, rate, script_directory)
    if arguments.insert_sessions:
        seconds = arguments.seconds + driver.UNMEASURED_SECONDS + 1
        with run_inserts(url, cluster.directory, arguments.insert_sessions, seconds):
            measure_run("beside inserts", arguments.rate_clients, arguments.rates[-1], driver.WORKLOAD_DIRECTORY)
    print(driver.check_container_invariant(status["scan_url"]))


def main() -> None:
    arguments = parse_arguments()
    primary_cores, other_cores = driver.split_cores(arguments.primary_cores)
    settings = [format_page_cache_setting(arguments.table_rows, arguments.page_servers)]
    settings += [f"primary.thread_count={max(1, len(primary_cores) - 1)}"]
    settings += [f"primary.cache_bytes={ROW_CACHE_BYTES_PER_ROW * arguments.table_rows}"]
    has_core_settings = b"first_core" in arguments.executable.read_bytes()  # the baseline commit has none
    if has_core_settings:
        settings += [f"first_core={len(primary_cores)}", f"core_count={len(other_cores)}"]
        settings += ["primary.first_core=0", f"primary.core_count={len(primary_cores)}"]
    options = [f"--page-servers={arguments.page_servers}", f"--base-port={arguments.base_port}"]
    with run_local_cluster(arguments.executable, arguments.directory, options, settings + arguments.set) as cluster:
        os.sched_setaffinity(0, other_cores)
        nodes = cluster.get_status()["nodes"]
        for node in [] if has_core_settings else nodes:
            for thread in list_threads(node["pid"]):
                os.sched_setaffinity(int(thread.name), primary_cores if node["role"] == "primary" else other_cores)
        run_measurements(cluster, [node for node in nodes if node["role"] in MEASURED_ROLES], arguments)


if __name__ == "__main__":
    main()
