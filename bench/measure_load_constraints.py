"""Times `sidedb load` into a table with each kind of constraint on a local cluster, beside PostgreSQL's COPY.

Usage: python bench/measure_load_constraints.py NEW_DIRECTORY [--rows N ...]

The kinds alternate for three rounds. CPU is that of every role and of `sidedb load`.
"""

import collections
import random
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from load_benchmark.measured_cluster import MeasuredCluster
from measure_load_formats import RUN_COUNT, measure_seconds, run_measurements
from support.cluster import run_psql
from support.loading import run_load, write_csv

CONSTRAINTS = {
    "none": "",
    "CHECK": "ALTER TABLE orders ADD CHECK (price >= 0 AND code <> '')",
    "index that is not unique": "CREATE INDEX ON orders (code)",
    "UNIQUE": "ALTER TABLE orders ADD UNIQUE (code)",
    "foreign key": "ALTER TABLE orders ADD FOREIGN KEY (customer_id) REFERENCES customers",
}
ORDERS_DEFINITION = """DROP TABLE IF EXISTS orders;
    CREATE TABLE orders (id bigint PRIMARY KEY, customer_id bigint, code text, price integer, note text);"""
CUSTOMERS_DEFINITION = "DROP TABLE IF EXISTS orders, customers; CREATE TABLE customers (id bigint PRIMARY KEY)"


def write_inputs(directory: Path, row_count: int) -> tuple[Path, Path]:
    generator = random.Random(1)
    customer_count = row_count // 10
    orders = (
        (i, generator.randrange(customer_count), generator.randbytes(8).hex(), i % 1000, generator.randbytes(40).hex())
        for i in range(row_count)
    )
    return (
        write_csv(directory / "customers.csv", zip(range(customer_count)), ["id"]),
        write_csv(directory / "orders.csv", orders, ["id", "customer_id", "code", "price", "note"]),
    )


def measure_constraints(cluster: MeasuredCluster, postgres_url: str, row_count: int) -> None:
    customers_path, orders_path = write_inputs(cluster.import_directory, row_count)
    run_psql(cluster.primary_url, "-c", CUSTOMERS_DEFINITION)
    run_load(cluster, "--table", "customers", customers_path)
    run_psql(postgres_url, "-c", CUSTOMERS_DEFINITION, "-c", f"\\copy customers FROM {customers_path} CSV HEADER")
    runs = collections.defaultdict(list)
    for name, statement in [*CONSTRAINTS.items()] * RUN_COUNT:
        run_psql(cluster.primary_url, "-c", ORDERS_DEFINITION + statement)
        usage = cluster.measure_usage(lambda: run_load(cluster, "--table", "orders", orders_path))
        runs[name].append(f"{usage.seconds:.2f} s ({usage.cpu_seconds:.2f} s CPU)")
    for name, statement in CONSTRAINTS.items():
        run_psql(postgres_url, "-c", ORDERS_DEFINITION + statement)
        seconds = measure_seconds(run_psql, postgres_url, "-c", f"\\copy orders FROM {orders_path} CSV HEADER")
        print(f"  {name}: {', '.join(runs[name])}; PostgreSQL {seconds:.2f} s", flush=True)


if __name__ == "__main__":
    run_measurements(__doc__, measure_constraints)
