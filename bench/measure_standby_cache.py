"""Measures the seconds after a failover, alternately to a node with and without the hot keys. Prints JSON lines.

Usage: PYTHONPATH=tests python bench/measure_standby_cache.py NEW_DIRECTORY
"""

import collections
import itertools
import json
import math
import shutil
import statistics
import sys
import time

from booking_driver import read_transaction_log
from measure_recovery import generate_files, start_bookings
from support.cluster import WORKLOAD_DIRECTORY, Cluster, run_psql, wait_until

WARMUP_SECONDS = 20
MEASURED_SECONDS = 5
FAILOVER_COUNT = 6


def find_active_node(cluster: Cluster) -> dict | None:
    return next(
        (
            node
            for node in cluster.get_status()["nodes"]
            if "cache_misses" in node.get("metrics", {}) and node["role"] in ("primary", "standby")
        ),
        None,
    )


def read_latencies(cluster: Cluster) -> list[list[float]]:
    """The latencies in ms of the transactions that were scheduled in each second. Removes pgbench's logs."""
    log = read_transaction_log(cluster.directory)
    transactions = [(end_time - microseconds / 1e6, microseconds / 1e3) for end_time, microseconds in log]
    for path in cluster.directory.glob("latency.*"):
        path.unlink()
    first_time = min(transactions)[0]
    by_second = collections.defaultdict(list)
    for start_time, latency in transactions:
        by_second[int(start_time - first_time)].append(latency)
    # pgbench does not start the transactions that an overload has delayed beyond the end of its run.
    return [by_second.get(second, [math.inf]) for second in range(MEASURED_SECONDS)]


def measure_bookings(cluster: Cluster) -> dict[str, list[float]]:
    samples = [find_active_node(cluster)["metrics"]]
    with start_bookings(cluster, MEASURED_SECONDS + 1) as bookings:
        for _ in range(MEASURED_SECONDS):
            time.sleep(1)
            samples.append(find_active_node(cluster)["metrics"])
        assert "number of failed transactions: 0 " in bookings.communicate()[0]
    latencies = read_latencies(cluster)
    return {
        "misses_per_transaction": [
            round((new["cache_misses"] - old["cache_misses"]) / max(new["transactions"] - old["transactions"], 1), 2)
            for old, new in itertools.pairwise(samples)
        ],
        "warmed_keys": [sample["warmed_keys"] for sample in samples],
        "median_ms": [round(statistics.median(second), 2) for second in latencies],
        "p99_ms": [round(sorted(second)[len(second) * 99 // 100], 1) for second in latencies],
    }


def measure_failover(cluster: Cluster) -> None:
    with start_bookings(cluster, WARMUP_SECONDS) as bookings:
        bookings.communicate()
    read_latencies(cluster)
    old_name = find_active_node(cluster)["name"]
    print(json.dumps({"before_failure_of": old_name} | measure_bookings(cluster)))
    cluster.kill_node(old_name)
    new_name = wait_until(lambda: find_active_node(cluster), "the standby takes over")["name"]
    print(json.dumps({"after_failover_to": new_name} | measure_bookings(cluster)), flush=True)
    cluster.start_node(old_name)


def main() -> None:
    cluster = Cluster(sys.argv[1])
    try:
        cluster.start("--page-servers=4", settings=["primary.cache_bytes=268435456", "primary.standby_key_bytes=1"])
        cluster.stop()
        # primary-1 keeps no key, and standby-1, which follows it in the file, has the default limit.
        head, _, tail = cluster.cluster_file.read_text().rpartition("standby_key_bytes = 1")
        cluster.cluster_file.write_text(f"{head}standby_key_bytes = {64 << 20}{tail}")
        cluster.start()
        generate_files(cluster)
        run_psql(cluster.primary_url, "-f", WORKLOAD_DIRECTORY / "schema.sql")
        cluster.run_command("load", "--table=voyages", "--on-workers", "voyages.csv")
        cluster.run_command("load", "--table=shipments", "--on-workers", "s*.csv")
        for _ in range(FAILOVER_COUNT):
            measure_failover(cluster)
    finally:
        cluster.stop()
        shutil.rmtree(cluster.directory)


if __name__ == "__main__":
    main()
