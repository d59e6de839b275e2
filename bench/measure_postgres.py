"""Measures the peer: PostgreSQL with two synchronous standbys, commit on 2 of 3, and a primary with cores of its own.

It prints the transaction rate and p50/p99/p99.9 for each number of clients, and the rate of one atomic refresh.
"""

import argparse
import contextlib
import os
import shutil
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import booking_driver as driver

sys.path.append(str(driver.REPOSITORY / "tests"))
from support.postgres import grant_directory_to_server  # noqa: E402

COPY_STREAM_COUNT = 8
# Everything fits in shared_buffers. The WAL files of the initial load are recycled, so none is created later.
SERVER_SETTINGS = """
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
max_connections = 700
shared_buffers = 8GB
wal_buffers = 64MB
wal_compression = lz4
min_wal_size = 4GB
max_wal_size = 8GB
wal_keep_size = 1GB
checkpoint_timeout = 30min
work_mem = 1GB
temp_buffers = 2GB
maintenance_work_mem = 1GB
max_parallel_maintenance_workers = 7
random_page_cost = 1.1
jit = off
track_activities = off
update_process_title = off
timezone = UTC
"""
COMMIT_DELAYS_US = [200]


class Replicas:
    """Server 0 is the primary."""

    def __init__(self, directory: Path, port: int) -> None:
        self.directory, self.port = directory, port
        self.command_prefix = grant_directory_to_server(directory)
        self.url = f"postgresql://postgres@127.0.0.1:{port}/postgres"

    def run_tool(self, name: str, index: int, *arguments: str, cores: list[int]) -> None:
        affinity = ["taskset", "--cpu-list", ",".join(map(str, cores))]
        driver.run_program(*affinity, *self.command_prefix, name, f"--pgdata={self.directory}/{index}", *arguments)

    @contextlib.contextmanager
    def run_server(self, index: int, cores: list[int]) -> Iterator[None]:
        options = [f"--log={self.directory}/{index}.log", f"--options=-p {self.port + index}", "--timeout=300"]
        self.run_tool("pg_ctl", index, "start", *options, cores=cores)
        try:
            yield
        finally:
            self.run_tool("pg_ctl", index, "stop", "--mode=immediate", cores=cores)

    def change_setting(self, name: str, value: object) -> None:
        driver.run_sql(self.url, f"ALTER SYSTEM SET {name} = '{value}'", "SELECT pg_reload_conf()")


def pipe_rows(generator_command: list[str], psql_command: list[str]) -> None:
    with subprocess.Popen(generator_command, stdout=subprocess.PIPE) as generator:
        subprocess.run(psql_command, stdin=generator.stdout, check=True)
    if generator.returncode != 0:
        raise RuntimeError(f"{generator_command} exited with {generator.returncode}")


def load_tables(url: str, executable: Path, table_rows: int) -> None:
    def copy_rows(table: str, *arguments: int) -> None:
        generator_command = driver.build_generator_command(executable, table, *arguments)
        pipe_rows(generator_command, driver.build_psql_command(url, f"COPY {table} FROM STDIN CSV HEADER"))

    driver.run_sql(url, (driver.WORKLOAD_DIRECTORY / "schema.sql").read_text())
    # Free space in each page lets an update skip the indexes.
    driver.run_sql(url, "ALTER TABLE shipments SET (fillfactor = 90)", "ALTER TABLE voyages SET (fillfactor = 30)")
    driver.run_sql(url, "ALTER SEQUENCE booking_events_event_id_seq CACHE 100")
    index_definition = driver.run_sql(url, "SELECT pg_get_indexdef('shipments_by_customer'::regclass)")
    driver.run_sql(url, "DROP INDEX shipments_by_customer")
    copy_rows("voyages")
    start_time = time.monotonic()
    with ThreadPoolExecutor(COPY_STREAM_COUNT) as pool:
        parts = range(COPY_STREAM_COUNT)
        list(pool.map(lambda part: copy_rows("shipments", table_rows, 0, part, COPY_STREAM_COUNT), parts))
    driver.run_sql(url, index_definition)
    print(f"initial COPY and CREATE INDEX, no standby: {table_rows / (time.monotonic() - start_time):.0f} rows/s")
    driver.run_sql(url, "CREATE EXTENSION pg_prewarm")
    driver.run_sql(url, "SELECT pg_prewarm(oid) FROM pg_class WHERE relname ~ '^(shipments|voyages)'")
    driver.run_sql(url, "VACUUM (ANALYZE) shipments, voyages", "CHECKPOINT")


def measure_transactions(replicas: Replicas, arguments: argparse.Namespace) -> None:
    script_directory = replicas.directory if arguments.interactive else driver.WORKLOAD_DIRECTORY
    driver.write_interactive_scripts(replicas.directory)

    def measure_rate(client_count: int, commit_delay_us: int) -> tuple[float, int, int]:
        replicas.change_setting("commit_delay", commit_delay_us)
        measurement = driver.measure_bookings(
            replicas.url, arguments.table_rows, arguments.seconds, client_count, script_directory=script_directory
        )
        print(f"{client_count} clients, commit_delay {commit_delay_us}: {measurement.format_latencies()}", flush=True)
        return measurement.get_rate(), client_count, commit_delay_us

    # The first change of each page after a checkpoint logs the whole page.
    driver.measure_bookings(replicas.url, arguments.table_rows, arguments.warmup_seconds, max(arguments.clients))
    best = max(measure_rate(client_count, 0) for client_count in arguments.clients)
    best = max([best, *(measure_rate(best[1], delay) for delay in COMMIT_DELAYS_US)])
    print(f"best: {best[0]:.0f} transactions/s with {best[1]} clients and commit_delay {best[2]}")
    print(driver.check_container_invariant(replicas.url))


def measure_refresh(url: str, executable: Path, table_rows: int) -> None:
    header = driver.run_program(*driver.build_generator_command(executable, "shipments", 0)).strip()
    assignments = ", ".join(f"{column} = excluded.{column}" for column in header.split(",")[1:])
    statements = ["BEGIN", "CREATE TEMP TABLE staging (LIKE shipments)", "COPY staging FROM STDIN CSV HEADER"]
    upsert = f"INSERT INTO shipments TABLE staging ORDER BY 1 ON CONFLICT (shipment_id) DO UPDATE SET {assignments}"
    start_time = time.monotonic()
    generator_command = driver.build_generator_command(executable, "shipments", table_rows, 1)
    pipe_rows(generator_command, driver.build_psql_command(url, *statements, upsert, "COMMIT"))
    seconds = time.monotonic() - start_time
    row_count = int(driver.run_sql(url, "SELECT count(*) FROM shipments WHERE refresh_id = 1"))
    print(
        f"atomic refresh of {row_count} rows, without transactions: {seconds:.1f} s, {row_count / seconds:.0f} rows/s"
    )


@contextlib.contextmanager
def run_replicas(
    replicas: Replicas, primary_cores: list[int], other_cores: list[int], create_tables: Callable[[], None]
) -> Iterator[None]:
    """Calls create_tables before the standbys start."""
    replicas.run_tool("initdb", 0, "--auth=trust", "-U", "postgres", "-E", "UTF8", "--locale=C", cores=other_cores)
    with open(replicas.directory / "0/postgresql.conf", "a") as file:
        file.write(SERVER_SETTINGS)
    with contextlib.ExitStack() as servers:
        servers.enter_context(replicas.run_server(0, primary_cores))
        create_tables()
        options = [f"--dbname={replicas.url}", "--write-recovery-conf", "--checkpoint=fast", "--no-manifest"]
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda index: replicas.run_tool("pg_basebackup", index, *options, cores=other_cores), (1, 2)))
        for index in (1, 2):
            servers.enter_context(replicas.run_server(index, other_cores))
        replicas.change_setting("synchronous_standby_names", "ANY 1 (*)")
        os.sync()
        yield
        if driver.run_sql(replicas.url, "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'") != "2":
            raise RuntimeError("the primary does not have two synchronous standbys")


def run_measurements(replicas: Replicas, arguments: argparse.Namespace) -> None:
    def create_tables() -> None:
        print("PostgreSQL", driver.run_sql(replicas.url, "SHOW server_version"), f"with {arguments.table_rows} rows")
        load_tables(replicas.url, arguments.executable, arguments.table_rows)

    primary_cores, other_cores = driver.split_cores(arguments.primary_cores)
    os.sched_setaffinity(0, other_cores)
    with run_replicas(replicas, primary_cores, other_cores, create_tables):
        if not arguments.refresh_only:
            measure_transactions(replicas, arguments)
        measure_refresh(replicas.url, arguments.executable, arguments.table_rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("directory", type=Path, help="a new directory, which keeps the server logs")
    parser.add_argument("--executable", type=Path, default=driver.DEFAULT_EXECUTABLE, help="generates the rows")
    parser.add_argument("--table-rows", type=int, default=10_000_000, help="rows of shipments")
    parser.add_argument("--primary-cores", type=int, default=8, help="the standbys and clients use the others")
    parser.add_argument("--port", type=int, default=15700, help="the first of three")
    parser.add_argument("--warmup-seconds", type=int, default=15, help="before the measurements")
    parser.add_argument("--seconds", type=int, default=8, help="of each measurement")
    parser.add_argument("--clients", type=driver.parse_integers, default="32,64,128,256", help="closed-loop")
    parser.add_argument("--interactive", action="store_true", help="one statement per round trip")
    parser.add_argument("--refresh-only", action="store_true", help="skips the transactions")
    arguments = parser.parse_args()
    directory = arguments.directory.resolve()
    directory.mkdir(parents=True)
    try:
        run_measurements(Replicas(directory, arguments.port), arguments)
    finally:
        for index in range(3):
            shutil.rmtree(directory / str(index), ignore_errors=True)


if __name__ == "__main__":
    main()
