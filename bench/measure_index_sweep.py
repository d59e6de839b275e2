"""Measures an index after ten refreshes that change its column, with and without sweeps. Prints one JSON line per run.

Usage: PYTHONPATH=tests python bench/measure_index_sweep.py NEW_DIRECTORY
"""

import json
import os
import random
import shutil
import statistics
import sys
import time
from pathlib import Path

from support.cluster import Cluster, wait_until
from support.loading import create_items_table, run_load, write_csv

TABLE_ROWS = 2_000_000
PAGE_SERVER_COUNT = 12
ROWS_PER_CATEGORY = 20
REFRESH_COUNT = 10
LOOKUP_COUNT = 3000
NEVER_PERCENT = 1_000_000


def sum_metric(cluster: Cluster, role: str, name: str) -> int:
    return sum(node["metrics"].get(name, 0) for node in cluster.list_nodes(role))


def read_cpu_seconds(cluster: Cluster, thread_name_prefix: str = "") -> float:
    """Of the page servers' threads."""
    ticks = 0
    for node in cluster.list_nodes("page_server"):
        for path in Path(f"/proc/{node['pid']}/task").glob("*/stat"):
            name, fields = path.read_text().split("(", 1)[1].rsplit(")", 1)
            if name.startswith(thread_name_prefix):
                ticks += sum(map(int, fields.split()[11:13]))
    return round(ticks / os.sysconf("SC_CLK_TCK"), 2)


def load_generation(cluster: Cluster, generation: int) -> None:
    """Generation 0 is the whole table; each later one gives a fifth of the rows a new category."""
    generator = random.Random(generation)
    ids = generator.sample(range(TABLE_ROWS), TABLE_ROWS // 5) if generation else range(TABLE_ROWS)
    rows = [(i, generation, 0, generator.randrange(TABLE_ROWS // ROWS_PER_CATEGORY), "") for i in ids]
    run_load(cluster, "--table=items", "--on-conflict=replace", write_csv(cluster.import_directory / "items.csv", rows))
    for _ in range(2):  # the load's compaction, then that of the sweep which follows it
        wait_until(lambda: sum_metric(cluster, "page_server", "pending_compactions") == 0, "compaction ends")
        time.sleep(1)


def measure_lookups(cluster: Cluster) -> dict[str, float]:
    latencies = []
    generator = random.Random(0)
    with cluster.connect_primary() as connection:
        for _ in range(LOOKUP_COUNT):
            category = generator.randrange(TABLE_ROWS // ROWS_PER_CATEGORY)
            start_time = time.perf_counter()
            connection.execute("SELECT count(note) FROM items WHERE category = %s", [category], prepare=True)
            latencies.append(time.perf_counter() - start_time)
    return {
        "lookup_median_ms": round(statistics.median(latencies) * 1e3, 3),
        "lookup_p99_ms": round(statistics.quantiles(latencies, n=100)[98] * 1e3, 3),
        "row_reads_per_lookup": round(sum_metric(cluster, "page_server", "row_reads") / LOOKUP_COUNT, 1),
    }


def measure_refreshes(directory: Path, sweep_percent: int) -> dict[str, float]:
    cluster = Cluster(directory)
    try:
        settings = [f"index_sweep_percent={sweep_percent}", "minimum_history_ms=500", "read_lease_ms=1000"]
        cluster.start(f"--page-servers={PAGE_SERVER_COUNT}", settings=[*settings, "minimum_shard_bytes=262144"])
        with cluster.connect_primary() as connection:
            create_items_table(connection, "items")
        for generation in range(REFRESH_COUNT + 1):
            load_generation(cluster, generation)
        names = ("index_sweeps", "index_versions", "stored_bytes")
        figures = {name: sum_metric(cluster, "page_server", name) for name in names}
        figures["page_server_cpu_seconds"] = read_cpu_seconds(cluster)
        figures["sweep_cpu_seconds"] = read_cpu_seconds(cluster, "sweep")
        return {"index_sweep_percent": sweep_percent} | figures | measure_lookups(cluster)
    finally:
        cluster.stop()
        shutil.rmtree(directory)


def main() -> None:
    for sweep_percent in [110, NEVER_PERCENT] * 3:
        print(json.dumps(measure_refreshes(Path(sys.argv[1]), sweep_percent)), flush=True)


if __name__ == "__main__":
    main()
