"""The disturbances of measure_disturbances.py.

Each is a context manager that prepares its tables and yields a function, which runs the disturbance once. That
function raises an exception unless the disturbance had its expected outcome.
"""

import contextlib
import itertools
import json
import os
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import booking_driver as driver
import psycopg
from local_cluster import LocalCluster
from psycopg import errors

OPEN_FILE_LIMIT = 1024
SCAN_MEMORY_BYTES = 1 << 30
COPY_CHUNK_BYTES = 1 << 16
RANGE_ROW_COUNT = 90_000
SEGMENT_PATTERN = "*.segment"
TIMEOUT_SECONDS = 120

Action = Callable[[], None]


@dataclass
class Target:
    """The cluster that runs the bookings."""

    cluster: LocalCluster
    table_rows: int
    seconds: int  # for which a disturbance is repeated

    def connect(self, endpoint: str = "primary") -> psycopg.Connection:
        url = self.cluster.get_status()[f"{endpoint}_url"]
        options = f"-c statement_timeout={TIMEOUT_SECONDS}s"
        return psycopg.connect(url, autocommit=True, prepare_threshold=None, options=options)

    def list_nodes(self, role: str) -> list[dict[str, Any]]:
        return [node for node in self.cluster.get_status()["nodes"] if node["role"] == role]

    def write_file(self, name: str, lines: Iterable[str]) -> Path:
        path = self.cluster.directory / "import" / name
        with open(path, "w") as file:
            file.writelines(lines)
            file.flush()
            os.fsync(file.fileno())  # so that the kernel does not write it back during a measurement
        return path

    def write_refresh(self, refresh_id: int, part_index: int, part_count: int) -> Path:
        arguments = ("shipments", self.table_rows, refresh_id, part_index, part_count)
        text = driver.run_program(*driver.build_generator_command(self.cluster.executable, *arguments))
        return self.write_file(f"refresh-{refresh_id}-{part_index}.csv", [text])

    def load_file(self, table: str, path: Path) -> None:
        output = self.cluster.run_command("load", "--json", f"--table={table}", "--on-conflict=replace", path)
        check_equal(json.loads(output)["state"], "published")


Disturbance = Callable[[Target], contextlib.AbstractContextManager[Action]]


def check_equal(actual: object, expected: object) -> None:
    if actual != expected:
        raise RuntimeError(f"expected {expected!r}, got {actual!r}")


def check_failure(connection: psycopg.Connection, statement: str, error_type: type[psycopg.Error]) -> None:
    with contextlib.suppress(error_type):
        connection.execute(statement)
        raise RuntimeError(f"expected {error_type.__name__} from {statement[:100]}")


def wait_until(condition: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description} took more than {TIMEOUT_SECONDS} s")
        time.sleep(0.5)


def run_concurrently(actions: list[Action]) -> None:
    with ThreadPoolExecutor(len(actions)) as executor:
        for future in [executor.submit(action) for action in actions]:
            future.result()


@contextlib.contextmanager
def run_long_transactions(target: Target) -> Iterator[None]:
    """Eight sessions write rows of shipments that nothing else uses, in overlapping transactions of about 1 s."""
    stop_event = threading.Event()

    def run_session(index: int) -> None:
        with target.connect() as connection:
            columns = [column.name for column in connection.execute("SELECT * FROM shipments LIMIT 0").description]
            connection.execute(
                f"INSERT INTO shipments SELECT {-index}, {', '.join(columns[1:])} FROM shipments "
                "WHERE shipment_id = 1 ON CONFLICT DO NOTHING"
            )
            while not stop_event.is_set():
                with connection.transaction():
                    update = f"UPDATE shipments SET revision = revision + 1 WHERE shipment_id = {-index}"
                    check_equal(connection.execute(update).rowcount, 1)
                    stop_event.wait(0.55 + index / 10)

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(run_concurrently, [partial(run_session, index) for index in range(1, 9)])
        try:
            yield
        finally:
            stop_event.set()
        future.result()


@contextlib.contextmanager
def prepare_query(target: Target, endpoint: str, statement: str, expected_value: object) -> Iterator[Action]:
    with target.connect(endpoint) as connection:
        yield lambda: check_equal(connection.execute(statement).fetchone()[0], expected_value)


@contextlib.contextmanager
def prepare_large_result(target: Target) -> Iterator[Action]:
    statement = "SELECT repeat('x', 15000000) || g FROM generate_series(1, 4) g"
    with target.connect() as connection:
        yield lambda: check_equal([len(row[0]) for row in connection.execute(statement)], [15_000_001] * 4)


@contextlib.contextmanager
def prepare_large_commit(target: Target) -> Iterator[Action]:
    row_count = 1_000_000
    data = "".join(f"{key}\t0\t\n" for key in range(row_count)).encode()

    def copy_rows() -> None:
        cursor = connection.execute("TRUNCATE copied_rows")
        with cursor.copy("COPY copied_rows FROM STDIN") as copy:
            for offset in range(0, len(data), COPY_CHUNK_BYTES):
                copy.write(data[offset : offset + COPY_CHUNK_BYTES])
        check_equal(cursor.rowcount, row_count)

    with target.connect() as connection:
        connection.execute("CREATE TABLE copied_rows (id int PRIMARY KEY, balance int, filler char(84))")
        yield copy_rows
        connection.execute("DROP TABLE copied_rows")


@contextlib.contextmanager
def prepare_statement_memory(target: Target) -> Iterator[Action]:
    """Eight sessions each sort 9 GB."""
    statement = "SELECT repeat('x', 100000) || g FROM generate_series(1, 90000) g ORDER BY 1"
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(target.connect()) for _ in range(8)]
        sorts = [partial(check_failure, connection, statement, errors.OutOfMemory) for connection in connections]
        yield partial(run_concurrently, sorts)


@contextlib.contextmanager
def prepare_cold_range_update(target: Target) -> Iterator[Action]:
    """Each UPDATE takes rows that the primary has never read. There are rows for ten in a second."""
    first_keys = iter(range(0, 10 * target.seconds * RANGE_ROW_COUNT, RANGE_ROW_COUNT))
    lines = (f"{key},0\n" for key in range(10 * target.seconds * RANGE_ROW_COUNT))

    def update_range() -> None:
        key = next(first_keys)
        statement = f"UPDATE cold_rows SET n = n + 1 WHERE id >= {key} AND id < {key + RANGE_ROW_COUNT}"
        check_equal(connection.execute(statement).rowcount, RANGE_ROW_COUNT)

    with target.connect() as connection:
        connection.execute("CREATE TABLE cold_rows (id int PRIMARY KEY, n int)")
        target.load_file("cold_rows", target.write_file("cold.csv", itertools.chain(["id,n\n"], lines)))
        yield update_range
        connection.execute("DROP TABLE cold_rows")


@contextlib.contextmanager
def prepare_queue_table(target: Target) -> Iterator[Action]:
    """10,000 jobs are added and all but 100 deleted. Those are dequeued one by one."""
    first_ids = itertools.count(0, 10_000)
    dequeue = (
        "DELETE FROM jobs WHERE id = (SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id"
    )

    def run_jobs() -> None:
        first_id = next(first_ids)
        connection.execute(f"INSERT INTO jobs SELECT g, 'x' FROM generate_series({first_id}, {first_id + 9_999}) g")
        connection.execute(f"DELETE FROM jobs WHERE id BETWEEN {first_id} AND {first_id + 9_899}")
        for job_id in range(first_id + 9_900, first_id + 10_000):
            check_equal(connection.execute(dequeue).fetchall(), [(job_id,)])

    with target.connect() as connection:
        connection.execute("CREATE TABLE jobs (id bigint PRIMARY KEY, payload text)")
        yield run_jobs
        connection.execute("DROP TABLE jobs")


@contextlib.contextmanager
def prepare_spilling_scan(target: Target) -> Iterator[Action]:
    row_count = 5 * target.table_rows
    statement = (
        "SELECT count(DISTINCT shipment_id || '-' || g || shipper_address || consignee_address || commodity) "
        f"FROM shipments, generate_series(1, 5) g WHERE shipment_id BETWEEN 1 AND {target.table_rows}"
    )
    paths = [Path(f"/proc/{node['pid']}/io") for node in target.list_nodes("scan_worker")]

    def count_written_bytes() -> int:
        return sum(int(path.read_text().split("\nwrite_bytes:")[1].split()[0]) for path in paths)

    def run_scan() -> None:
        initial_bytes = count_written_bytes()
        check_equal(connection.execute(statement).fetchall(), [(row_count,)])
        if (spilled_bytes := count_written_bytes() - initial_bytes) < SCAN_MEMORY_BYTES // 8:
            raise RuntimeError(f"the scan spilled only {spilled_bytes} bytes")

    with target.connect("scan") as connection:
        yield run_scan


@contextlib.contextmanager
def prepare_scan_memory(target: Target) -> Iterator[Action]:
    statement = "SELECT max(length(repeat(shipper_address, 50000) || shipment_id)) FROM shipments"
    with target.connect("scan") as connection:
        yield partial(check_failure, connection, statement, errors.OutOfMemory)


@contextlib.contextmanager
def prepare_endless_planning(target: Target) -> Iterator[Action]:
    statement = "SELECT " + "(SELECT " * 40 + "voyage_id" + " FROM voyages WHERE voyage_id = 1)" * 40
    with target.connect("scan") as connection:
        connection.execute("SET statement_timeout = '1s'")
        yield partial(check_failure, connection, statement, errors.QueryCanceled)


@contextlib.contextmanager
def prepare_ordered_aggregate(target: Target) -> Iterator[Action]:
    statement = (
        "SELECT sum(length(ports)) FROM (SELECT string_agg(origin_port, '' ORDER BY booked_at) AS ports "
        f"FROM shipments WHERE shipment_id BETWEEN 1 AND {target.table_rows} GROUP BY voyage_id) voyage_ports"
    )
    with prepare_query(target, "scan", statement, 5 * target.table_rows) as action:
        yield action


@contextlib.contextmanager
def prepare_publish(target: Target) -> Iterator[Action]:
    """Refreshes of the booked rows alternate, so each changes its rows."""
    paths = itertools.cycle([target.write_refresh(refresh_id, 0, 1) for refresh_id in (1, 2)])
    with run_long_transactions(target):
        yield lambda: target.load_file("shipments", next(paths))


@contextlib.contextmanager
def prepare_many_publishes(target: Target) -> Iterator[Action]:
    """Four loads at a time, each of a few booked rows."""
    paths = [target.write_refresh(3, part_index, target.table_rows // 1000) for part_index in range(4)]
    yield partial(run_concurrently, [partial(target.load_file, "shipments", path) for path in paths])


@contextlib.contextmanager
def prepare_index_build(target: Target) -> Iterator[Action]:
    names: list[str] = []

    def build_index() -> None:
        names.append(f"shipments_by_voyage_{len(names)}")
        connection.execute(f"CREATE INDEX CONCURRENTLY {names[-1]} ON shipments (voyage_id)")
        query = f"SELECT indisvalid FROM pg_index WHERE indexrelid = '{names[-1]}'::regclass"
        check_equal(connection.execute(query).fetchall(), [(True,)])

    with target.connect() as connection:
        with run_long_transactions(target):
            yield build_index
        connection.execute(f"DROP INDEX {', '.join(names)}")


@contextlib.contextmanager
def prepare_constrained_loads(target: Target) -> Iterator[Action]:
    """20 loads at a time, each of 100 rows, into a table of a million."""

    def write_rows(name: str, keys: range) -> Path:
        return target.write_file(name, ["id,code\n", *(f"{key},{key}\n" for key in keys)])

    with target.connect() as connection:
        connection.execute("CREATE TABLE containers (id int PRIMARY KEY, code bigint UNIQUE)")
        target.load_file("containers", write_rows("containers.csv", range(1_000_000)))
        paths = [write_rows(f"containers-{index}.csv", range(index, 1_000_000, 10_007)) for index in range(20)]
        yield partial(run_concurrently, [partial(target.load_file, "containers", path) for path in paths])
        connection.execute("DROP TABLE containers")


@contextlib.contextmanager
def prepare_wide_header(target: Target) -> Iterator[Action]:
    path = target.write_file("wide.csv", ["voyage_id", "," * 60_000_000, "\n1\n"])
    command = [
        target.cluster.executable,
        "load",
        f"--cluster={target.cluster.directory}/cluster.toml",
        "--table=voyages",
    ]

    def load_file() -> None:
        result = subprocess.run([*command, path], capture_output=True, text=True)
        if result.returncode != 1 or "which is the limit" not in result.stderr:
            raise RuntimeError(f"expected a refusal of the header, got {result}")

    yield load_file


@contextlib.contextmanager
def prepare_repair(target: Target) -> Iterator[Action]:
    """A page server is killed, and returns with an empty disk."""

    def is_repaired() -> bool:
        status = target.cluster.get_status()
        return status["under_replicated_shards"] == 0 and all(node["state"] == "up" for node in status["nodes"])

    def replace_disk() -> None:
        node = target.list_nodes("page_server")[0]
        data_directory = target.cluster.directory / "data" / node["name"]
        os.kill(node["pid"], signal.SIGKILL)
        wait_until(lambda: not is_repaired(), f"the exit of {node['name']}")
        # Removing the files now would load the disk of the other nodes, which a failed disk does not.
        data_directory.rename(removed_directory / str(node["pid"]))
        driver.run_program(target.cluster.executable, "cluster", "start", "--dir", directory, node["name"])
        wait_until(is_repaired, "the repair")
        if not any(data_directory.rglob(SEGMENT_PATTERN)):
            raise RuntimeError(f"{node['name']} copied no segment")

    directory = target.cluster.directory
    removed_directory = directory / "data/removed"
    removed_directory.mkdir()
    yield replace_disk
    shutil.rmtree(removed_directory)


@contextlib.contextmanager
def prepare_many_tables(target: Target) -> Iterator[Action]:
    """3,000 tables are created and written, until each page server has more segment files than it may open."""
    directories = [target.cluster.directory / "data" / node["name"] for node in target.list_nodes("page_server")]
    names = [f"tenant_{index}" for index in range(3000)]

    def are_flushed() -> bool:
        return all(len(list(directory.rglob(SEGMENT_PATTERN))) > OPEN_FILE_LIMIT for directory in directories)

    def create_tables() -> None:
        for name in names:
            connection.execute(f"CREATE TABLE {name} (id int PRIMARY KEY); INSERT INTO {name} VALUES (1)")
        wait_until(are_flushed, "the flush")
        for name in names:
            check_equal(connection.execute(f"SELECT count(*) FROM {name}").fetchall(), [(1,)])
        check_equal({node["state"] for node in target.list_nodes("page_server")}, {"up"})

    with target.connect() as connection:
        yield create_tables


def on_primary(statement: str, expected_value: object) -> Disturbance:
    return partial(prepare_query, endpoint="primary", statement=statement, expected_value=expected_value)


# The tables of the last one stay.
DISTURBANCES: dict[str, Disturbance] = {
    "cheap rows": on_primary("SELECT count(*) FROM generate_series(1, 9000000)", 9_000_000),
    "slow calls": on_primary("SELECT count(md5(repeat('x', 1000000) || g)) FROM generate_series(1, 1000) g", 1000),
    "one long call": on_primary(
        "SELECT repeat('a', 200000) LIKE '%' || repeat('a_', 99) || g || '%' FROM generate_series(1, 1) g", False
    ),
    "sort": on_primary(
        "SELECT count(*) FROM (SELECT md5(g::text) FROM generate_series(1, 1000000) g ORDER BY 1 OFFSET 0) s", 1_000_000
    ),
    "hash join": on_primary(
        "SELECT count(*) FROM generate_series(1, 500000) a JOIN generate_series(1, 500000) b ON a = b", 500_000
    ),
    "long script": on_primary("SELECT 1;" * 100_000, 1),
    "long statement": on_primary(
        "SELECT count(*) FROM (VALUES " + ",".join(f"({n}, 'name {n}')" for n in range(50_000)) + ") v", 50_000
    ),
    "large result": prepare_large_result,
    "statement memory": prepare_statement_memory,
    "large commit": prepare_large_commit,
    "cold range update": prepare_cold_range_update,
    "queue table": prepare_queue_table,
    "spilling scan": prepare_spilling_scan,
    "scan memory": prepare_scan_memory,
    "endless planning": prepare_endless_planning,
    "ordered string_agg": prepare_ordered_aggregate,
    "wide header": prepare_wide_header,
    "publish": prepare_publish,
    "index build": prepare_index_build,
    "constrained loads": prepare_constrained_loads,
    "many publishes": prepare_many_publishes,
    "repair": prepare_repair,
    "many tables": prepare_many_tables,
}
