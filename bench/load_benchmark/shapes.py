"""Loads of other sizes and shapes than a refresh."""

import dataclasses
import hashlib
import random
import re
import statistics
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from load_benchmark.measured_cluster import MeasuredCluster
from support.cluster import WORKLOAD_DIRECTORY, run_program, run_psql

SMALL_LOAD_ROWS = 1000
FILE_COUNT = 32
SHUFFLE_FACTOR = 2_654_435_761  # a prime
WORDS = [f"{random.Random(seed).getrandbits(20 + seed % 24):x}" for seed in range(4096)]


@dataclasses.dataclass
class Shape:
    """A table of a key, a number and optional further columns, which derive from the number."""

    key_type: str
    row_divisor: int  # the row count is that of shipments divided by this
    format_key: Callable[[int], str] = str
    other_types: tuple[str, ...] = ()
    format_others: Callable[[int], str] = lambda _: ""

    def format_row(self, number: int) -> str:
        return f"{self.format_key(number)},{number}{self.format_others(number)}"


def format_uuid(number: int) -> str:
    text = hashlib.md5(b"%d" % number).hexdigest()
    return f"{text[:8]}-{text[8:12]}-{text[12:16]}-{text[16:20]}-{text[20:]}"


def format_wide_fields(number: int) -> str:
    return "".join(f",{number * i % 100_003},{WORDS[number * i % (40 * i)]}" for i in range(1, 100))


SHAPES = {
    "16 B rows": Shape("bigint", 2),
    "text key": Shape("text", 5, lambda number: f"https://example.com/shipments/{number * 7919:x}/details"),
    "uuid key": Shape("uuid", 5, format_uuid),
    "200 columns": Shape("bigint", 100, str, ("integer", "text") * 99, format_wide_fields),
    "100 KB rows": Shape(
        "bigint", 5000, str, ("text",), lambda number: "," + " ".join(random.Random(number).choices(WORDS, k=11_000))
    ),
}


def write_shape_file(name: str, path: Path, row_count: int, part: int) -> None:
    shape = SHAPES[name]
    numbers = (index * SHUFFLE_FACTOR % row_count for index in range(part, row_count, FILE_COUNT))
    with open(path, "w") as file:
        print("id", "number", *(f"c{i}" for i in range(len(shape.other_types))), sep=",", file=file)
        file.writelines(shape.format_row(number) + "\n" for number in numbers)


def measure_shape(cluster: MeasuredCluster, name: str, row_count: int) -> None:
    shape, table = SHAPES[name], f"shape_{list(SHAPES).index(name)}"
    others = "".join(f", c{i} {column_type}" for i, column_type in enumerate(shape.other_types))
    run_psql(
        cluster.primary_url, "-c", f"CREATE TABLE {table} (id {shape.key_type} PRIMARY KEY, number bigint{others})"
    )
    cluster.remove_input_files()
    paths = [cluster.import_directory / f"{part}.csv" for part in range(FILE_COUNT)]
    with ProcessPoolExecutor() as pool:
        list(pool.map(write_shape_file, [name] * FILE_COUNT, paths, [row_count] * FILE_COUNT, range(FILE_COUNT)))
    usage = cluster.load_files(table, "*.csv")

    sums = cluster.query_rows(cluster.scan_url, f"SELECT count(*), sum(number) FROM {table}")
    assert sums == [[str(row_count), str(row_count * (row_count - 1) // 2)]]
    for number in (0, row_count // 3, row_count - 1):
        rows = cluster.query_rows(cluster.primary_url, f"SELECT * FROM {table} WHERE id = '{shape.format_key(number)}'")
        assert rows == [shape.format_row(number).split(",")]
    print_shape(cluster, name, row_count, usage.seconds, usage.cpu_seconds)


def print_shape(cluster: MeasuredCluster, name: str, row_count: int, seconds: float, cpu_seconds: float) -> None:
    megabytes = sum(path.stat().st_size for path in cluster.import_directory.iterdir()) / 1e6
    figures = f"{megabytes:.0f} {seconds:.2f} {cpu_seconds / row_count * 1e6:.2f} {megabytes / cpu_seconds:.0f}"
    print(f"  {name}: {row_count} {figures} {cluster.take_loader_peak_mebibytes()}")


def create_shipments(cluster: MeasuredCluster, table: str) -> None:
    schema = (WORKLOAD_DIRECTORY / "schema.sql").read_text()
    run_psql(cluster.primary_url, "-c", schema[: schema.index("CREATE SEQUENCE")].replace("shipments", table))


def measure_single_file(cluster: MeasuredCluster, name: str, row_count: int, is_sorted: bool) -> None:
    """Shipments in one file: an initial table, or the refresh of a table that is five times as large."""
    table = f"single_{row_count}_{int(is_sorted)}"
    create_shipments(cluster, table)
    cluster.remove_input_files()
    generate = (
        f"{cluster.executable} bench generate shipments {f'{row_count} 0' if is_sorted else f'{5 * row_count} 1'}"
    )
    script = f"""for i in $(seq 0 {FILE_COUNT - 1}); do {generate} $i {FILE_COUNT} > $i.part & done; wait
        head -1 0.part > all.csv
        for i in $(seq 0 {FILE_COUNT - 1}); do tail -n +2 $i.part >> all.csv; rm $i.part; done
        grep -c '^[0-9]' all.csv"""
    row_count = int(run_program("sh", "-ec", script, cwd=cluster.import_directory).stdout)
    usage = cluster.load_files(table, "all.csv")
    assert cluster.query_rows(cluster.scan_url, f"SELECT count(*) FROM {table}") == [[str(row_count)]]
    print_shape(cluster, name, row_count, usage.seconds, usage.cpu_seconds)


def measure_shapes(cluster: MeasuredCluster, table_rows: int) -> None:
    print("shape: rows, MB, s, us CPU/row, MB/CPU-s, peak loader MiB")
    measure_single_file(cluster, "one file x1", table_rows // 50, is_sorted=False)
    measure_single_file(cluster, "one file x10", table_rows // 5, is_sorted=False)
    measure_single_file(cluster, "one sorted file", table_rows // 5, is_sorted=True)
    for name, shape in SHAPES.items():
        measure_shape(cluster, name, table_rows // shape.row_divisor)


def measure_small_loads(cluster: MeasuredCluster, load_count: int) -> None:
    """Streams load_count files with scattered new keys into one table. Compares the first tenth with the last."""
    create_shipments(cluster, "shipments")
    row_count, tenth = load_count * SMALL_LOAD_ROWS, max(load_count // 10, 1)
    text = run_program(cluster.executable, "bench", "generate", "shipments", row_count).stdout
    header, *lines = re.split(r"(?m)^(?=[0-9])", text)
    random.Random(0).shuffle(lines)
    path = cluster.import_directory / "small.csv"
    milliseconds, states = [], []
    for index in range(load_count):
        path.write_text("".join([header, *lines[index * SMALL_LOAD_ROWS : (index + 1) * SMALL_LOAD_ROWS]]))
        start_time = time.monotonic()
        cluster.run_command("load", "--table=shipments", path)
        milliseconds.append((time.monotonic() - start_time) * 1e3)
        if index + 1 in (tenth, load_count):
            # Most of a page server's checkpoint is the catalog.
            catalog_kibibytes = (cluster.directory / "data/page-1/checkpoint").stat().st_size >> 10
            read_p99 = cluster.measure_read_p99("SELECT * FROM shipments WHERE shipment_id = :key", row_count)
            file_count = len(list(cluster.directory.glob("data/page-*/segments/*")))
            median = statistics.median(milliseconds[-tenth:])
            states.append(
                f"{median:.0f} ms, read p99 {read_p99:.2f} ms, {file_count} files, checkpoint {catalog_kibibytes} KiB"
            )

    sums = cluster.query_rows(cluster.scan_url, "SELECT count(*), sum(customer_id) FROM shipments")
    assert sums == [[str(row_count), str(sum(int(line.split(",", 2)[1]) for line in lines))]]
    print(
        f"{load_count} loads of {SMALL_LOAD_ROWS} rows: first {milliseconds[0]:.0f} ms, max {max(milliseconds):.0f} ms"
    )
    print(f"  first tenth: {states[0]}\n  last tenth: {states[-1]}")
