"""Measures the scan endpoint of a new local cluster beside DuckDB on its own file, and compares every answer.

Usage: python bench/measure_scans.py NEW_DIRECTORY [--table-rows N] [--executable FILE] [--parts mix ...]
"""

import argparse
import contextlib
import math
import os
import re
import shutil
import statistics
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))
import psycopg
from duckdb_peer import DuckDb, Rows
from local_cluster import WORKER_CACHE_BYTES_PER_ROW, format_page_cache_setting, read_cpu_seconds
from support.cluster import SIDEDB, WORKLOAD_DIRECTORY, Cluster

CORE_COUNT = len(os.sched_getaffinity(0))
QUERY_THREAD_COUNT = 4
ANALYST_COUNT = 40
REPEAT_COUNT = 3
ROWS_PER_LOAD = 10_000_000
PAGE_SERVER_COUNT = 12
SCAN_WORKER_COUNT = 8
SHAPE = [f"--page-servers={PAGE_SERVER_COUNT}", "--loaders=8", f"--scan-workers={SCAN_WORKER_COUNT}"]
# The long history keeps a refresh from being compacted, and the scrubber's reads would count as those of scans.
SETTINGS = ["minimum_history_ms=3600000", "scrub_interval_ms=3600000", "loader.thread_count=4"]
SETTINGS += [f"loader.memory_bytes={1 << 30}", f"scan_worker.memory_bytes={2 << 30}"]
SETTINGS += [f"scan_worker.thread_count={QUERY_THREAD_COUNT}"]
MIX = re.findall(r"^SELECT.*", (WORKLOAD_DIRECTORY / "analyst_queries.sql").read_text(), re.MULTILINE)
# Its columns exceed the caches.
WIDE_QUERY = """SELECT count(tracking_id), count(booking_reference), count(shipper_name), count(shipper_address),
    count(consignee_name), count(consignee_address), count(commodity), count(notes) FROM shipments"""
WIDE_COLUMNS = [f"c{index}" for index in range(199)]
# Name: the columns, the divisor of its row count (from at most ROWS_PER_LOAD), the values of row i, the select list.
TABLE_SHAPES = {
    "text_keys": ("k text PRIMARY KEY, v bigint", 10, "'order-' || hash(i), {v}", "count(*), sum(v)"),
    "uuid_keys": ("k uuid PRIMARY KEY, v bigint", 10, "md5(i::text)::uuid, {v}", "count(*), sum(v)"),
    "rows_16b": ("k bigint PRIMARY KEY, v bigint", 2, "i, {v}", "count(*), sum(v)"),
    "rows_100kb": (
        "k bigint PRIMARY KEY, v bigint, body text",
        10_000,
        "i, {v}, array_to_string([md5((i * 4000 + j)::text) FOR j IN range(3125)], '')",
        "sum(v), count(*) FILTER (WHERE body LIKE '%abcde%')",
    ),
    "columns_200": (
        "k bigint PRIMARY KEY, " + ", ".join(f"{name} integer" for name in WIDE_COLUMNS),
        100,
        "i, " + ", ".join(f"hash(i, {index}) % 1000" for index in range(len(WIDE_COLUMNS))),
        ", ".join(f"sum({name})" for name in WIDE_COLUMNS[::10]),
    ),
}


@dataclass
class Cost:
    cpu_seconds: float
    wall_seconds: float
    disk_bytes: int = 0
    received_bytes: int = 0


def are_values_equal(actual: str | None, expected: str | None) -> bool:
    """DuckDB's avg is a double, its date_trunc of a date is a date, and it does not pad char(n)."""
    if actual is None or expected is None or actual.removesuffix(" 00:00:00+00").rstrip() == expected.rstrip():
        return (actual is None) == (expected is None)
    is_fraction = all(re.fullmatch(r"\d+\.\d+", value) for value in (actual, expected))
    return actual == expected or (is_fraction and math.isclose(float(actual), float(expected), rel_tol=1e-12))


def take_median(measure: Callable[[], Cost]) -> Cost:
    return sorted((measure() for _ in range(REPEAT_COUNT)), key=lambda cost: cost.cpu_seconds)[REPEAT_COUNT // 2]


class Benchmark:
    def __init__(self, cluster: Cluster, table_rows: int, peer_file: Path) -> None:
        self.cluster = cluster
        self.table_rows = table_rows
        self.peer = DuckDb(peer_file)
        self.expected_rows: dict[str, Rows] = {}

    def create_tables(self, schema: str) -> None:
        with self.cluster.connect_primary() as connection:
            connection.execute(schema)
        peer_schema = re.sub(r"CREATE TABLE (\w+)", r"CREATE OR REPLACE TABLE \1_staged", schema)
        self.peer.run_query(peer_schema.replace("PRIMARY KEY", "").replace("bigserial", "bigint"))

    def load_files(self, table: str, key: str | None = None) -> None:
        """Loads and removes the CSV files of the import directory. With a key, they replace existing rows."""
        options = ["--on-conflict=replace"] if key else []
        self.cluster.run_command("load", f"--table={table}", "--on-workers", *options, "*.csv")
        if not self.peer.has_table(self.get_peer_table(table, key)):
            self.peer.reopen(CORE_COUNT)
            source = f"'{self.cluster.import_directory}/*.csv' (HEADER, AUTO_DETECT false, ESCAPE '\"')"
            self.peer.run_query(f"COPY {table}_staged FROM {source}")
        for path in self.cluster.import_directory.glob("*.csv"):
            path.unlink()

    def get_peer_table(self, table: str, key: str | None) -> str:
        return f"{table}_{self.table_rows}_{'refreshed' if key else 'initial'}"

    def publish_peer_table(self, table: str, key: str | None = None) -> None:
        """Makes DuckDB see the files loaded since the previous call. It keeps each state, for later runs."""
        name = self.get_peer_table(table, key)
        if not self.peer.has_table(name):
            self.peer.reopen(CORE_COUNT)
            if key:
                initial = self.get_peer_table(table, None)
                self.peer.run_query(f"INSERT INTO {table}_staged FROM {initial} ANTI JOIN {table}_staged USING ({key})")
            self.peer.run_query(f"ALTER TABLE {table}_staged RENAME TO {name}")
            self.peer.run_query(f"CREATE TABLE {table}_staged AS FROM {name} LIMIT 0")
        self.peer.run_query(f"CREATE OR REPLACE VIEW {table} AS FROM {name}")
        self.peer.reopen(QUERY_THREAD_COUNT)

    def generate_files(self, argument_lists: list[list[int | str]]) -> None:
        def generate_file(index: int) -> None:
            with open(self.cluster.import_directory / f"{index:04}.csv", "wb") as file:
                arguments = map(str, argument_lists[index])
                subprocess.run([self.cluster.executable, "bench", "generate", *arguments], stdout=file, check=True)

        with ThreadPoolExecutor(CORE_COUNT) as pool:
            list(pool.map(generate_file, range(len(argument_lists))))

    def load_shipments(self) -> None:
        schema = (WORKLOAD_DIRECTORY / "schema.sql").read_text()
        self.create_tables("\n".join(re.findall(r"CREATE TABLE.*?;", schema, re.DOTALL)))
        self.generate_files([["voyages"]])
        self.load_files("voyages")
        part_count = math.ceil(self.table_rows / ROWS_PER_LOAD) * CORE_COUNT
        for first_part in range(0, part_count, CORE_COUNT):
            parts = range(first_part, first_part + CORE_COUNT)
            self.generate_files([["shipments", self.table_rows, 0, part, part_count] for part in parts])
            self.load_files("shipments")
        for table in ("voyages", "shipments", "booking_events"):
            self.publish_peer_table(table)

    def empty_caches(self) -> None:
        self.cluster.stop()
        self.cluster.start()
        with self.cluster.connect_scan() as connection:
            connection.execute("SELECT count(*) FROM booking_events")

    def measure_peer(self, sql: str) -> Cost:
        cpu_start, start = time.process_time(), time.monotonic()
        self.expected_rows[sql] = self.peer.run_query(sql)
        return Cost(time.process_time() - cpu_start, time.monotonic() - start)

    def compute_expected_rows(self, sql: str) -> None:
        self.peer.run_query(f"SET threads = {CORE_COUNT}")
        self.measure_peer(sql)
        self.peer.run_query(f"SET threads = {QUERY_THREAD_COUNT}")

    def measure_work(self, run_work: Callable[[], object]) -> Cost:
        """Counts the CPU of page servers, scan workers and gateways."""

        def list_nodes() -> list[dict]:
            nodes = self.cluster.get_status()["nodes"]
            return [node for node in nodes if node["role"] in ("page_server", "scan_worker", "gateway")]

        def sum_metric(nodes: list[dict], name: str) -> int:
            return sum(node["metrics"].get(name, 0) for node in nodes)

        nodes = list_nodes()
        cpu_start, start = sum(read_cpu_seconds(node["pid"]) for node in nodes), time.monotonic()
        run_work()
        cost = Cost(sum(read_cpu_seconds(node["pid"]) for node in nodes) - cpu_start, time.monotonic() - start)
        later_nodes = list_nodes()
        cost.disk_bytes, cost.received_bytes = (
            sum_metric(later_nodes, name) - sum_metric(nodes, name) for name in ("disk_read_bytes", "received_bytes")
        )
        return cost

    def check_result(self, sql: str, result: psycopg.pq.abc.PGresult) -> None:
        expected_rows = self.expected_rows[sql]
        assert result.ntuples == len(expected_rows), f"{sql}: {result.ntuples} rows, expected {len(expected_rows)}"
        for row, expected_row in enumerate(expected_rows):
            for column, expected in enumerate(expected_row):
                actual = result.get_value(row, column)
                actual = None if actual is None else actual.decode()
                assert are_values_equal(actual, expected), f"{sql}: row {row} has {actual}, expected {expected}"

    def measure_clients(self, query_lists: list[list[str]], snapshot_lsn: int | None = None) -> Cost:
        """Runs each list on a connection of its own, and checks the results afterwards."""
        connections = [self.cluster.connect_scan(prepare_threshold=None) for _ in query_lists]
        for connection in connections if snapshot_lsn else []:
            connection.execute(f"SET sidedb.snapshot_lsn = {snapshot_lsn}")
        results = []

        def run_queries(connection: psycopg.Connection, queries: list[str]) -> None:
            results.extend([(sql, connection.execute(sql).pgresult) for sql in queries])

        with ThreadPoolExecutor(len(connections)) as pool:
            cost = self.measure_work(lambda: list(pool.map(run_queries, connections, query_lists)))
        for connection in connections:
            connection.close()
        for sql, result in results:
            self.check_result(sql, result)
        return cost

    def measure_query(self, sql: str, snapshot_lsn: int | None = None) -> Cost:
        return self.measure_clients([[sql]], snapshot_lsn)

    def print_mix(self, name: str, costs: list[Cost]) -> float:
        """Returns the mean CPU nanoseconds per row."""
        nanoseconds = [cost.cpu_seconds * 1e9 / self.table_rows for cost in costs]
        mean = statistics.mean(nanoseconds)
        wall_seconds = sum(cost.wall_seconds for cost in costs)
        print(f"{name:<12}", *(f"{value:5.1f}" for value in nanoseconds), f"mean {mean:.1f}, {wall_seconds:.2f} s")
        return mean

    def measure_mix(self) -> None:
        costs: dict[str, list[Cost]] = {"DuckDB cold": [], "SideDB cold": [], "DuckDB warm": [], "SideDB warm": []}
        for sql in MIX:
            self.peer.reopen(QUERY_THREAD_COUNT)
            self.empty_caches()
            costs["DuckDB cold"].append(self.measure_peer(sql))
            costs["SideDB cold"].append(self.measure_query(sql))
            costs["DuckDB warm"].append(take_median(lambda sql=sql: self.measure_peer(sql)))
            costs["SideDB warm"].append(take_median(lambda sql=sql: self.measure_query(sql)))
        print(f"CPU ns per row of queries 1-6 on {self.table_rows} rows, and their total time")
        means = {name: self.print_mix(name, query_costs) for name, query_costs in costs.items()}
        for state in ("cold", "warm"):
            pairs = zip(costs[f"SideDB {state}"], costs[f"DuckDB {state}"], strict=True)
            worst_ratio = max(own.cpu_seconds / peer.cpu_seconds for own, peer in pairs)
            speedup = means[f"DuckDB {state}"] / means[f"SideDB {state}"]
            print(f"{state}: {speedup:.2f}x DuckDB's rows per CPU-second; worst query {worst_ratio:.2f}x its CPU")

    def measure_analysts(self, name: str) -> None:
        cost = self.measure_clients([MIX[index % 6 :] + MIX[: index % 6] for index in range(ANALYST_COUNT)])
        row_count = ANALYST_COUNT * len(MIX) * self.table_rows
        print(f"{ANALYST_COUNT} analysts, {name}: {row_count / cost.wall_seconds / 1e6:.0f}M rows/s", end=", ")
        print(f"{cost.cpu_seconds * 1e9 / row_count:.1f} ns, {cost.disk_bytes / row_count:.2f} disk bytes", end=" ")
        print(f"and {cost.received_bytes / row_count:.2f} received bytes per row")

    def measure_sharing(self) -> None:
        for sql in (WIDE_QUERY, *MIX):
            self.compute_expected_rows(sql)
        self.empty_caches()
        single = self.measure_query(WIDE_QUERY).disk_bytes
        self.measure_analysts("one run")
        shared = self.measure_clients([[WIDE_QUERY]] * ANALYST_COUNT).disk_bytes
        print(f"{ANALYST_COUNT} wide scans: {shared / single:.2f}x the disk bytes of one", end=" ")
        print(f"({single / self.table_rows:.0f} per row)")

    def measure_refresh(self) -> None:
        """Alternates between the positions before and after a refresh. The former sees only one run."""
        for sql in MIX:
            self.compute_expected_rows(sql)
        with self.cluster.connect_scan() as connection:
            initial_lsn = connection.execute("SELECT sidedb_snapshot_lsn()").fetchone()[0]
        self.generate_files([["shipments", self.table_rows, 1, part, CORE_COUNT] for part in range(CORE_COUNT)])
        self.load_files("shipments", key="shipment_id")
        self.publish_peer_table("shipments", key="shipment_id")
        costs: dict[str, list[Cost]] = {"One run": [], "Refreshed": []}
        for sql in MIX:
            self.empty_caches()
            for name, lsn in (("One run", initial_lsn), ("Refreshed", None)):
                if lsn is None:
                    self.compute_expected_rows(sql)
                self.measure_query(sql, lsn)
                costs[name].append(take_median(lambda sql=sql, lsn=lsn: self.measure_query(sql, lsn)))
        initial, refreshed = (self.print_mix(name, query_costs) for name, query_costs in costs.items())
        print(f"{refreshed / initial:.2f}x the warm CPU after a refresh")
        self.measure_analysts("refreshed")

    def compare_query(self, name: str, sql: str) -> None:
        """Prints CPU and elapsed milliseconds."""
        peer, cold = take_median(lambda: self.measure_peer(sql)), self.measure_query(sql)
        warm = take_median(lambda: self.measure_query(sql))
        cells = (f"{cost.cpu_seconds * 1e3:.0f}/{cost.wall_seconds * 1e3:.0f}" for cost in (cold, warm, peer))
        print(f"{name:<12}", *cells)

    def measure_short_queries(self) -> None:
        with self.cluster.connect_scan(prepare_threshold=None) as connection:
            for name, sql in (
                ("SELECT 1", "SELECT 1"),
                ("by key", "SELECT price FROM shipments WHERE shipment_id = 7"),
            ):
                self.measure_peer(sql)
                durations = []
                for _ in range(51):
                    start = time.monotonic()
                    self.check_result(sql, connection.execute(sql).pgresult)
                    durations.append(time.monotonic() - start)
                print(f"{name}: median {statistics.median(durations) * 1e3:.1f} ms", end="; ")

    def measure_export(self) -> None:
        row_count = min(self.table_rows, 2_000_000)
        source = f"FROM shipments WHERE shipment_id <= {row_count}"
        totals = []

        def export_rows() -> None:
            with self.cluster.connect_scan() as connection:
                totals.append(connection.execute(f"SELECT * {source}").pgresult)

        cost = self.measure_work(export_rows)
        actual = [totals[0].ntuples, sum(int(totals[0].get_value(row, 1)) for row in range(totals[0].ntuples))]
        expected = [int(value) for value in self.peer.run_query(f"SELECT count(*), sum(customer_id) {source}")[0]]
        assert actual == expected, f"the export has row count and checksum {actual}, expected {expected}"
        cpu, elapsed = (seconds * 1e6 / row_count for seconds in (cost.cpu_seconds, cost.wall_seconds))
        print(f"export: {cpu:.2f} us of CPU and {elapsed:.2f} us elapsed per row")

    def measure_table_shapes(self) -> None:
        """Each table gets a refresh of a fifth of its rows, so scans merge keys."""
        for table, (columns, divisor, values, select_list) in TABLE_SHAPES.items():
            self.create_tables(f"CREATE TABLE {table} ({columns})")
            names = ", ".join(column.split()[0] for column in columns.split(", "))
            for step, key in ((1, None), (5, "k")):
                rows = f"SELECT {values.format(v=f'hash(i, {step}) % 1000000')}"
                rows += f" FROM range(0, {min(self.table_rows, ROWS_PER_LOAD) // divisor}, {step}) numbers(i)"
                path = self.cluster.import_directory / "rows.csv"
                self.peer.run_query(f"COPY (FROM ({rows}) generated({names})) TO '{path}'")
                self.load_files(table, key)
                self.publish_peer_table(table, key)
            self.compare_query(table, f"SELECT {select_list} FROM {table}")

    def measure_other_queries(self) -> None:
        self.measure_short_queries()
        self.measure_export()
        print("CPU/elapsed ms: first run, later runs, DuckDB warm")
        columns = "shipment_id, price, commodity, consignee_address"
        self.compare_query("selective", f"SELECT {columns} FROM shipments WHERE customer_id = 4242 ORDER BY 1")
        self.measure_table_shapes()


PARTS = {
    "mix": Benchmark.measure_mix,
    "sharing": Benchmark.measure_sharing,
    "refresh": Benchmark.measure_refresh,
    "shapes": Benchmark.measure_other_queries,
}


def create_parser(description: str) -> argparse.ArgumentParser:
    """Has the options that run_benchmark() reads."""
    parser = argparse.ArgumentParser(description=description, allow_abbrev=False)
    parser.add_argument("directory", type=Path, help="keeps the node logs")
    parser.add_argument("--executable", type=Path, default=SIDEDB)
    parser.add_argument("--peer-file", type=Path, help="keeps DuckDB's tables, so that later runs need not load them")
    parser.add_argument("--set", action="append", default=[], help="a setting for `sidedb cluster up`")
    return parser


@contextlib.contextmanager
def run_benchmark(
    arguments: argparse.Namespace, shape: list[str], settings: list[str], table_rows: int = 0
) -> Iterator[Benchmark]:
    arguments.directory.mkdir(parents=True)
    cluster = Cluster(arguments.directory.resolve(), arguments.executable.resolve())
    try:
        cluster.start(*shape, settings=[*SETTINGS, *settings, *arguments.set])
        yield Benchmark(cluster, table_rows, arguments.peer_file or cluster.import_directory / "peer.duckdb")
        print("All answers equal DuckDB's")
    finally:
        cluster.stop()
        for name in ("data", "import"):
            shutil.rmtree(cluster.directory / name, ignore_errors=True)


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--table-rows", type=int, default=50_000_000)
    parser.add_argument("--parts", nargs="+", choices=PARTS, default=list(PARTS))
    arguments = parser.parse_args()
    cache_settings = [
        format_page_cache_setting(arguments.table_rows, PAGE_SERVER_COUNT),
        f"scan_worker.chunk_cache_bytes={WORKER_CACHE_BYTES_PER_ROW * arguments.table_rows // SCAN_WORKER_COUNT}",
    ]
    with run_benchmark(arguments, SHAPE, cache_settings, arguments.table_rows) as benchmark:
        benchmark.load_shipments()
        for part in arguments.parts:
            PARTS[part](benchmark)


if __name__ == "__main__":
    main()
