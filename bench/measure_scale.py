"""Runs a large cluster with tiny shards on this machine, checks its answers, and prints each phase's costs as JSON.

The defaults give the shard count of a 3 TB table. They need about 30 GB of memory and 14,000 threads.
"""

import argparse
import collections
import contextlib
import json
import os
import random
import signal
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import psycopg
from local_cluster import LocalCluster, run_local_cluster

MEBIBYTE = 1 << 20
ROWS_PER_SHARD = 600
# What a load expects a row of this table to take on a page server.
ESTIMATED_BYTES_PER_ROW = 16
FILE_COUNT = 16
CLIENT_COUNT = 16
PHASE_SECONDS = 10
REPORTED_ROLES = ("primary", "controller", "log_node", "page_server", "gateway")


def compute_initial_price(key: int) -> int:
    return key * 7919 % 1000


def write_input_files(directory: Path, row_count: int) -> None:
    for index in range(FILE_COUNT):
        keys = list(range(index, row_count, FILE_COUNT))
        random.shuffle(keys)
        rows = (f"{key},{compute_initial_price(key)},{random.randbytes(8).hex()}\n" for key in keys)
        (directory / f"rates-{index}.csv").write_text("id,price,note\n" + "".join(rows))


def describe_roles(before: dict[str, Any], after: dict[str, Any], seconds: float) -> dict[str, Any]:
    """The mean over each role's nodes."""
    initial_usage = {node["name"]: node["usage"] for node in before["nodes"]}
    roles = {}
    for role in REPORTED_ROLES:
        nodes = [
            node for node in after["nodes"] if node["role"] == role and node["usage"] and initial_usage[node["name"]]
        ]
        increase: collections.Counter[str] = collections.Counter()
        for node in nodes:
            increase.update(node["usage"])
            increase.subtract(initial_usage[node["name"]])
        roles[role] = {
            "cpu_percent": round(increase["cpu_microseconds"] / 1e4 / seconds / len(nodes), 1),
            "sent_kilobytes_per_second": round(increase["network_sent_bytes"] / 1e3 / seconds / len(nodes), 1),
            "peak_mebibytes": sum(node["usage"]["peak_memory_bytes"] for node in nodes) // MEBIBYTE // len(nodes),
        }
    return roles


def get_controller_metrics(status: dict[str, Any]) -> dict[str, int]:
    return next(node["metrics"] for node in status["nodes"] if node["role"] == "controller")


@contextlib.contextmanager
def measure_phase(cluster: LocalCluster, name: str) -> Iterator[dict[str, Any]]:
    """Yields a dictionary for further figures."""
    figures: dict[str, Any] = {"phase": name}
    before = cluster.get_status("--usage")
    start_time = time.monotonic()
    yield figures
    seconds = time.monotonic() - start_time
    after = cluster.get_status("--usage")
    interval_seconds = time.monotonic() - start_time
    initial_metrics, metrics = get_controller_metrics(before), get_controller_metrics(after)
    figures |= {
        "seconds": round(seconds, 1),
        "status_seconds": round(interval_seconds - seconds, 2),
        "shards": after["shards"],
        "catalog_bytes": metrics["catalog_bytes"],
        "log_bytes": after["log_bytes_appended"] - before["log_bytes_appended"],
    }
    figures |= {
        f"controller_{metric}": metrics[metric] - initial_metrics[metric] for metric in ("changes", "records", "rounds")
    }
    print(json.dumps(figures | describe_roles(before, after, interval_seconds)), flush=True)


def wait_for_status(cluster: LocalCluster, predicate: Callable[[dict[str, Any]], bool]) -> None:
    deadline = time.monotonic() + 300
    while not predicate(cluster.get_status()):
        assert time.monotonic() < deadline, "the cluster did not reach the expected status within 300 s"
        time.sleep(1)


def increment_prices(url: str, row_count: int, client_index: int) -> int:
    """Updates keys that no other client has, checks each new price, and returns the number of transactions."""
    increments: collections.Counter[int] = collections.Counter()
    deadline = time.monotonic() + PHASE_SECONDS
    with psycopg.connect(url, autocommit=True) as connection:
        while time.monotonic() < deadline:
            key = random.randrange(client_index, row_count, CLIENT_COUNT)
            increments[key] += 1
            row = connection.execute(
                "UPDATE rates SET price = price + 1 WHERE id = %s RETURNING price", [key]
            ).fetchone()
            assert row == (compute_initial_price(key) + increments[key],), f"key {key} has the price {row}"
    return increments.total()


class ScaleRun:
    def __init__(self, cluster: LocalCluster, row_count: int) -> None:
        self.cluster = cluster
        self.row_count = row_count
        self.status = cluster.get_status()
        self.expected_price_sum = sum(map(compute_initial_price, range(row_count)))

    def check_scan(self, _index: int = 0) -> None:
        with psycopg.connect(self.status["scan_url"], autocommit=True) as connection:
            row = connection.execute("SELECT count(*), sum(id), sum(price) FROM rates").fetchone()
        expected_row = (self.row_count, self.row_count * (self.row_count - 1) // 2, self.expected_price_sum)
        assert row == expected_row, f"the scan returned {row} instead of {expected_row}"

    def run_phases(self, executor: ThreadPoolExecutor) -> None:
        cluster = self.cluster
        url = self.status["primary_url"]
        with psycopg.connect(url, autocommit=True) as connection:
            connection.execute("CREATE TABLE rates (id bigint PRIMARY KEY, price bigint, note text)")
        write_input_files(cluster.directory / "import", self.row_count)
        with measure_phase(cluster, "load"):
            cluster.run_command("load", "--table=rates", "--on-workers", "rates-*.csv")
        with measure_phase(cluster, "idle"):
            time.sleep(PHASE_SECONDS)
        with measure_phase(cluster, "transactions") as figures:
            counts = executor.map(lambda index: increment_prices(url, self.row_count, index), range(CLIENT_COUNT))
            figures["transactions"] = sum(counts)
            self.expected_price_sum += figures["transactions"]
        with measure_phase(cluster, "scans") as figures:
            figures["scans"] = len(list(executor.map(self.check_scan, range(CLIENT_COUNT))))
        with measure_phase(cluster, "repair") as figures:
            servers = [node for node in cluster.get_status()["nodes"] if node["role"] == "page_server"]
            servers.sort(key=lambda server: server["replicas"])
            figures |= {"fewest_replicas": servers[0]["replicas"], "lost_replicas": servers[-1]["replicas"]}
            os.kill(servers[-1]["pid"], signal.SIGKILL)
            wait_for_status(cluster, lambda status: status["under_replicated_shards"] != 0)
            wait_for_status(cluster, lambda status: status["under_replicated_shards"] == 0)
        self.check_scan()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory for the cluster")
    parser.add_argument("--executable", type=Path, default=Path("build/install/bin/sidedb"))
    parser.add_argument("--page-servers", type=int, default=100)
    parser.add_argument("--loaders", type=int, default=800)
    parser.add_argument("--scan-workers", type=int, default=200)
    parser.add_argument("--shards", type=int, default=12_000)
    parser.add_argument("--set", action="append", default=[], help="as for `sidedb cluster up`")
    arguments = parser.parse_args()
    options = [
        f"--{role}={getattr(arguments, role.replace('-', '_'))}" for role in ("page-servers", "loaders", "scan-workers")
    ]
    shard_bytes = ROWS_PER_SHARD * ESTIMATED_BYTES_PER_ROW
    settings = [
        f"minimum_shard_bytes={shard_bytes // 2}",
        f"maximum_shard_bytes={2 * shard_bytes}",
        f"primary.cache_bytes={64 * MEBIBYTE}",
        f"page_server.cache_bytes={16 * MEBIBYTE}",
        # A load samples keys per partition, and small partitions yield enough of them for tiny shards.
        f"loader.memory_bytes={8 * MEBIBYTE}",
        *arguments.set,
    ]
    with (
        run_local_cluster(arguments.executable, arguments.directory, options, settings) as cluster,
        ThreadPoolExecutor(CLIENT_COUNT) as executor,
    ):
        ScaleRun(cluster, arguments.shards * ROWS_PER_SHARD).run_phases(executor)


if __name__ == "__main__":
    main()
