"""Times each input format and each mode of `sidedb load` on a local cluster, beside PostgreSQL, and checks the rows.

Usage: python bench/measure_load_formats.py NEW_DIRECTORY [--rows N ...]

Each figure is the median of three runs. CPU is that of every role and of `sidedb load`.
"""

import argparse
import gzip
import shutil
import sys
import time
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from load_benchmark.measured_cluster import MeasuredCluster
from support.cluster import WORKLOAD_DIRECTORY, run_program, run_psql
from support.parquet import write_parquet
from support.postgres import run_postgres

RUN_COUNT = 3
TOTALS_QUERY = "SELECT count(*), sum(price), sum(length(notes)), max(booked_at) FROM shipments"
# By mode: the query that yields its input, and the statement with the same effect.
MODES = {
    "update": (
        "SELECT shipment_id, price + 1 AS price FROM shipments WHERE shipment_id % 5 = 0",
        "UPDATE shipments SET price = input.price FROM input WHERE input.shipment_id = shipments.shipment_id",
    ),
    "delete": (
        "SELECT shipment_id FROM shipments WHERE shipment_id % 5 = 0",
        "DELETE FROM shipments USING input WHERE input.shipment_id = shipments.shipment_id",
    ),
    "replace-table": (
        "SELECT * FROM shipments WHERE shipment_id % 5 <> 0",
        "TRUNCATE shipments; INSERT INTO shipments SELECT * FROM input",
    ),
}


def recreate_tables(url: str) -> None:
    drops = (
        "DROP TABLE IF EXISTS shipments, voyages, booking_events, input; DROP SEQUENCE IF EXISTS shipment_id_sequence"
    )
    run_psql(url, "-c", drops, "-f", WORKLOAD_DIRECTORY / "schema.sql")


def measure_seconds(function: Callable, *arguments: object) -> float:
    start_time = time.monotonic()
    function(*arguments)
    return time.monotonic() - start_time


class Measurement:
    def __init__(self, cluster: MeasuredCluster, postgres_url: str, row_count: int) -> None:
        self.cluster, self.postgres_url = cluster, postgres_url
        self.csv_path = cluster.import_directory / "shipments.csv"
        self.csv_path.write_text(
            run_program(cluster.executable, "bench", "generate", "shipments", row_count, 0, 0, 1).stdout
        )

    def fill_postgres(self) -> float:
        recreate_tables(self.postgres_url)
        return measure_seconds(run_psql, self.postgres_url, "-c", f"\\copy shipments FROM {self.csv_path} CSV HEADER")

    def run_load(self, *arguments: object) -> None:
        with self.csv_path.open() as standard_input:
            self.cluster.run_command("load", "--table", "shipments", *arguments, stdin=standard_input)

    def measure_load(self, name: str, arguments: list, is_table_filled: bool = False) -> None:
        """The load must leave the rows that PostgreSQL has."""
        expected_totals = run_psql(self.postgres_url, "-c", TOTALS_QUERY)

        def check_totals() -> None:
            assert run_psql(self.cluster.scan_url, "-c", TOTALS_QUERY) == expected_totals, name

        runs = []
        for _ in range(RUN_COUNT):
            recreate_tables(self.cluster.primary_url)
            if is_table_filled:
                self.run_load(self.csv_path)
            usage = self.cluster.measure_usage(lambda: self.run_load(*arguments))
            runs.append((usage.seconds, usage.cpu_seconds, measure_seconds(check_totals)))
        seconds, cpu_seconds, scan_seconds = (sorted(column)[RUN_COUNT // 2] for column in zip(*runs, strict=True))
        print(f"  {name}: {seconds:.2f} s, {cpu_seconds:.2f} s CPU, next scan {scan_seconds:.2f} s", flush=True)

    def write_other_formats(self) -> list[Path]:
        paths = [self.csv_path.with_suffix(suffix) for suffix in (".csv.gz", ".csv.zst", ".jsonl", ".parquet")]
        paths[0].write_bytes(gzip.compress(self.csv_path.read_bytes(), 6))
        run_program("zstd", "--force", "-o", paths[1], self.csv_path)
        run_psql(self.postgres_url, "-Ato", paths[2], "-c", "SELECT row_to_json(shipments) FROM shipments")
        write_parquet(paths[3], f"FROM '{self.csv_path}'")
        return paths

    def measure_formats(self) -> None:
        print(f"  PostgreSQL COPY: {self.fill_postgres():.2f} s")
        self.measure_load("standard input", ["-"])
        for path in [self.csv_path, *self.write_other_formats()]:
            self.measure_load(f"{path.name}, {path.stat().st_size >> 20} MiB", [path])
            self.measure_load(f"{path.name} --on-workers", ["--on-workers", path])

    def measure_modes(self) -> None:
        path = self.cluster.import_directory / "input.csv"
        for mode, (query, statement) in MODES.items():
            self.fill_postgres()
            run_psql(
                self.postgres_url, "-c", f"CREATE TABLE input AS {query}", "-c", f"\\copy input TO {path} CSV HEADER"
            )
            print(f"  PostgreSQL {mode}: {measure_seconds(run_psql, self.postgres_url, '-c', statement):.2f} s")
            self.measure_load(f"--mode {mode}", ["--mode", mode, path], is_table_filled=True)


def measure_formats_and_modes(cluster: MeasuredCluster, postgres_url: str, row_count: int) -> None:
    measurement = Measurement(cluster, postgres_url, row_count)
    measurement.measure_formats()
    measurement.measure_modes()


def run_measurements(description: str, measure_loads: Callable[[MeasuredCluster, str, int], None]) -> None:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path, help="keeps the node logs")
    parser.add_argument("--rows", type=int, nargs="+", default=[1000, 2_000_000])
    arguments = parser.parse_args()
    arguments.directory.mkdir(parents=True)
    cluster = MeasuredCluster(arguments.directory.resolve())
    try:
        cluster.start("--set=thread_count=4")
        with run_postgres() as postgres:
            for row_count in arguments.rows:
                print(f"{row_count} rows")
                measure_loads(cluster, postgres.url, row_count)
    finally:
        cluster.stop()
        for directory in (cluster.directory / "data", cluster.import_directory):
            shutil.rmtree(directory, ignore_errors=True)


if __name__ == "__main__":
    run_measurements(__doc__, measure_formats_and_modes)
