"""Compares the CPU of queries derived from TPC-H, and of plain sums, with DuckDB's on its own file.

Usage: python bench/measure_tpch.py NEW_DIRECTORY [--scale N] [--executable FILE] [--queries NAME ...]
"""

import statistics

from measure_scans import CORE_COUNT, QUERY_THREAD_COUNT, Benchmark, create_parser, run_benchmark, take_median
from support.cluster import REPOSITORY, WORKLOAD_DIRECTORY

TPCH_DIRECTORY = REPOSITORY / "tests/cluster/tpch"
KEYED_SCHEMA = """CREATE TABLE text_keys (k text PRIMARY KEY, v bigint);
    CREATE TABLE uuid_keys (k uuid PRIMARY KEY, v bigint);"""
KEYED_ROWS = """INSERT INTO text_keys SELECT 'order-' || hash(i), draw(i, 0, 1000000) FROM range(scaled(2000000)) r(i);
    INSERT INTO uuid_keys SELECT md5(i::text)::uuid, draw(i, 0, 1000000) FROM range(scaled(2000000)) r(i);"""
OTHER_QUERIES = {
    "count": "SELECT count(*) FROM lineitem",
    "sum": "SELECT sum(l_extendedprice), sum(l_partkey) FROM lineitem",
    "text_sum": "SELECT count(*), sum(v) FROM text_keys",
    "text_key": "SELECT count(DISTINCT left(k, 9)), max(k) FROM text_keys",
    "uuid_sum": "SELECT count(*), sum(v) FROM uuid_keys",
    "uuid_key": "SELECT count(*) FROM uuid_keys a JOIN uuid_keys b USING (k) WHERE a.v < 100000",
}


def list_queries(scale: float) -> dict[str, str]:
    """The test's queries, with the specification's parameters where their selectivity matters."""
    text = (TPCH_DIRECTORY / "queries.sql").read_text()
    text = text.replace("* 0.005", f"* {0.0001 / scale:.8f}").replace("> 230", "> 300")
    return {str(number): sql for number, sql in enumerate(text.split(";")[:-1], start=1)} | OTHER_QUERIES


def load_tables(benchmark: Benchmark, scale: float) -> None:
    schema = (TPCH_DIRECTORY / "schema.sql").read_text() + KEYED_SCHEMA
    cluster, peer = benchmark.cluster, benchmark.peer
    with cluster.connect_primary() as connection:
        connection.execute(schema)
    if not peer.has_table("lineitem"):
        peer.run_query(f"SET preserve_insertion_order = true; SET VARIABLE scale = {scale}")
        # Without the keys' indexes, which no scan of DuckDB's uses.
        peer.run_query(f"ATTACH ':memory:' AS keyed; USE keyed; {schema}; USE {peer.path.stem}")
        for (table,) in peer.run_query("SELECT table_name FROM duckdb_tables()"):
            peer.run_query(f"CREATE TABLE {table} AS FROM keyed.{table}")
        peer.run_query("DETACH keyed;" + (WORKLOAD_DIRECTORY / "tpch_data.sql").read_text() + KEYED_ROWS)
    path = cluster.import_directory / "rows.csv"
    for (table,) in peer.run_query("SELECT table_name FROM duckdb_tables()"):
        peer.run_query(f"COPY {table} TO '{path}'")
        cluster.run_command("load", f"--table={table}", "--on-workers", path.name)
    path.unlink()
    peer.reopen(CORE_COUNT)


def compare_queries(benchmark: Benchmark, queries: dict[str, str]) -> None:
    print("CPU ms     cold: SideDB DuckDB ratio   warm: SideDB DuckDB ratio")
    ratios: dict[str, list[float]] = {"cold": [], "warm": []}
    for name, sql in queries.items():
        benchmark.peer.reopen(QUERY_THREAD_COUNT)
        benchmark.cluster.stop()
        benchmark.cluster.start()
        benchmark.measure_peer("SELECT count(*) FROM region")
        benchmark.measure_query("SELECT count(*) FROM region")
        cold = benchmark.measure_peer(sql), benchmark.measure_query(sql)
        warm = (
            take_median(lambda sql=sql: benchmark.measure_peer(sql)),
            take_median(lambda sql=sql: benchmark.measure_query(sql)),
        )
        print(f"{name:<10}", end="")
        for state, (peer, own) in (("cold", cold), ("warm", warm)):
            ratios[state].append(own.cpu_seconds / peer.cpu_seconds)
            print(f"{own.cpu_seconds * 1e3:13.0f}{peer.cpu_seconds * 1e3:7.0f}{ratios[state][-1]:6.2f}", end="  ")
        print(flush=True)
    for state, values in ratios.items():
        print(f"{state}: geometric mean {statistics.geometric_mean(values):.2f}, worst {max(values):.2f}")


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--scale", type=float, default=10)
    parser.add_argument("--queries", nargs="+", choices=list_queries(1))
    arguments = parser.parse_args()
    memory_bytes = max(int(arguments.scale * (1 << 30)), 2 << 30)
    settings = [f"page_server.cache_bytes={memory_bytes // 8}", f"scan_worker.memory_bytes={memory_bytes}"]
    with run_benchmark(arguments, ["--page-servers=3", "--loaders=2", "--scan-workers=1"], settings) as benchmark:
        load_tables(benchmark, arguments.scale)
        queries = list_queries(arguments.scale)
        compare_queries(benchmark, {name: queries[name] for name in arguments.queries or queries})


if __name__ == "__main__":
    main()
