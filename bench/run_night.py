"""Runs the booking night on a new local cluster of the reference shape, and prints its figures in a few lines.

Usage: python bench/run_night.py NEW_DIRECTORY [--set SETTING]... [options of `sidedb bench booking-night`]
"""

import argparse
import contextlib
import heapq
import json
import math
import os
import signal
import statistics
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import psycopg
from booking_driver import run_program
from disk_probe import ProbeSample, run_disk_probe
from local_cluster import (
    WORKER_CACHE_BYTES_PER_ROW,
    LocalCluster,
    format_page_cache_setting,
    run_local_cluster,
    sum_metric,
)

PAGE_SERVER_COUNT = 12
SCAN_WORKER_COUNT = 40
WORST_SECOND_COUNT = 3
SAMPLE_INTERVAL_SECONDS = 3
SNAPSHOT_QUERY = "SELECT (SELECT sum(booked_containers) FROM voyages), count(*), max(refresh_id) FROM shipments"
SUMMARY_KEYS = [
    ["achieved_rate", "failed_transactions", "failed_queries", "failed_loads", "wrong_answers", "page_cache_percent"],
    ["p99_ratio", "refresh_p99_ratio", "commit_p99_ratio", "worst_window_p99_ms", "publish_second_p99_ms"],
    ["initial_load_rows_per_second", "load_rows_per_second", "scan_rows_per_second", "slowest_query_seconds"],
    ["median_query_seconds", "load_rows_per_second_with_merges", "merged_bytes", "deferred_merged_bytes"],
    ["stored_bytes_per_row", "final_stored_bytes_per_row"],
]


def print_summary(figures: dict[str, Any]) -> None:
    for keys in SUMMARY_KEYS:
        print(*(f"{key}={figures.get(key)}" for key in keys))
    for name, period in figures["periods"].items():
        latencies = [
            "/".join(str(period[f"{prefix}{percentile}_ms"]) for percentile in ("p50", "p99", "p999", "max"))
            for prefix in ("", "commit_")
        ]
        print(f"{name}: {period['seconds']} s, ms {latencies[0]}, commit {latencies[1]}", end=", ")
        print(f"page reads {period['page_read_percent']}%")
        print("  tail:", *(f"{key}={value:.2f}" for key, value in period.get("tail", {}).items() if value >= 0.02))
    for name in ("idle_roles", "loaded_roles"):
        roles = figures[name]
        print(f"{name}: cores", *(f"{role}={usage['cores']}" for role, usage in roles.items() if usage["cores"] > 0.05))
        print(f"  page servers read {roles['page_server']['disk_read_mb_per_second']} MB/s")


def print_phases(timeline: list[dict[str, Any]]) -> None:
    """For each phase: the median of its seconds' p99, and the mean of each metric of the bulk scheduler."""
    for phase in dict.fromkeys(second["phase"] for second in timeline):
        seconds = [second for second in timeline if second["phase"] == phase]
        median_p99 = statistics.median(second["p99_ms"] or math.inf for second in seconds)
        names = sorted({name for second in seconds for name in second if name.startswith("bulk_")})
        means = {name: round(statistics.mean(second.get(name, 0) for second in seconds)) for name in names}
        print(f"{phase}: {len(seconds)} s, p99 {median_p99:.2f} ms,", end=" ")
        print(*(f"{name.removeprefix('bulk_')}={mean}" for name, mean in means.items() if mean))


def check_no_node_exited(cluster: LocalCluster, killed_names: list[str]) -> None:
    down_names = [node["name"] for node in cluster.get_status()["nodes"] if node["state"] == "down"]
    if down_names != killed_names:
        raise RuntimeError(f"these nodes are down after the night: {down_names}")


def print_worst_seconds(timeline: list[dict[str, Any]], probe_samples: list[ProbeSample]) -> None:
    for second in heapq.nlargest(WORST_SECOND_COUNT, timeline, key=lambda second: second["p99_ms"] or math.inf):
        durations = [duration for start_time, duration in probe_samples if 0 <= start_time - second["unix_time"] < 1]
        print(f"second {second['second']}: p99 {second['p99_ms']} ms, tail log {second['log_ms']} ms", end=", ")
        print(f"disk probe: {len(durations)} writes, the slowest {max(durations, default=math.inf):.1f} ms")


def restart_in_new_sessions(cluster: LocalCluster) -> None:
    names = [node["name"] for node in cluster.get_status()["nodes"]]
    run_program(cluster.executable, "cluster", "down", f"--dir={cluster.directory}")
    for name in names:
        with open(cluster.directory / "logs" / f"{name}.log", "ab") as log:
            command = [cluster.executable, "serve", "--cluster", cluster.directory / "cluster.toml", "--node", name]
            subprocess.run(["setsid", "--fork", *command], stdout=log, stderr=log, check=True)
    run_program(cluster.executable, "cluster", "up", f"--dir={cluster.directory}")
    if names := [node["name"] for node in cluster.get_status()["nodes"] if os.getsid(node["pid"]) != node["pid"]]:
        raise RuntimeError(f"these nodes have no session of their own: {names}")


def wait_for_metric(cluster: LocalCluster, night: subprocess.Popen[bytes], role: str, name: str, minimum: int) -> None:
    while sum_metric(cluster.get_status(), role, name) < minimum:
        if night.poll() is not None:
            raise RuntimeError(f"the night ended before {name} reached {minimum}")
        time.sleep(2)


@contextlib.contextmanager
def pin_snapshot(cluster: LocalCluster, night: subprocess.Popen[bytes]) -> Iterator[None]:
    wait_for_metric(cluster, night, "primary", "committed_transactions", 1000)
    with psycopg.connect(cluster.get_status()["scan_url"]) as connection:
        connection.isolation_level = psycopg.IsolationLevel.REPEATABLE_READ
        expected_row, start_time = connection.execute(SNAPSHOT_QUERY).fetchone(), time.monotonic()
        yield
        if (row := connection.execute(SNAPSHOT_QUERY).fetchone()) != expected_row:
            raise RuntimeError(f"the pinned snapshot changed from {expected_row} to {row}")
        print(f"the pinned snapshot is unchanged after {time.monotonic() - start_time:.0f} s")


def kill_page_server(cluster: LocalCluster, night: subprocess.Popen[bytes]) -> None:
    wait_for_metric(cluster, night, "primary", "committed_transactions", 1000)
    wait_for_metric(cluster, night, "scan_worker", "active_queries", 1)
    os.kill(next(node["pid"] for node in cluster.get_status()["nodes"] if node["name"] == "page-1"), signal.SIGKILL)
    start_time = time.monotonic()
    time.sleep(2)
    while (shard_count := cluster.get_status()["under_replicated_shards"]) != 0 and night.poll() is None:
        time.sleep(2)
    print(f"{shard_count} under-replicated shards {time.monotonic() - start_time:.0f} s after page-1 was killed")


def sample_cluster(cluster: LocalCluster) -> dict[str, float]:
    status = cluster.get_status()
    primaries = [node for node in status["nodes"] if node["role"] == "primary"]
    names = {name for node in primaries for name in node.get("metrics", {}) if name.startswith("bulk_")}
    return {
        "unix_time": time.time(),
        "active_queries": sum_metric(status, "scan_worker", "active_queries"),
        "scanned_rows": sum_metric(status, "scan_worker", "scanned_rows"),
        **{name: sum_metric(status, "primary", name) for name in sorted(names)},
    }


def print_partial_figures(samples: list[dict[str, float]]) -> None:
    loaded = [sample for sample in samples if sample["active_queries"]]
    if len(loaded) < 2:
        return
    seconds = loaded[-1]["unix_time"] - loaded[0]["unix_time"]
    row_count = loaded[-1]["scanned_rows"] - loaded[0]["scanned_rows"]
    print(f"loaded for {seconds:.0f} s: scan_rows_per_second={row_count / seconds:.0f}", end=" ")
    names = sorted({name for sample in loaded for name in sample if name.startswith("bulk_")})
    means = {name: round(statistics.mean(sample[name] for sample in loaded if name in sample)) for name in names}
    print(*(f"{name.removeprefix('bulk_')}={mean}" for name, mean in means.items() if mean))


def record_timeline(cluster: LocalCluster, night: subprocess.Popen[bytes], timeout_seconds: float) -> None:
    """Samples the cluster until night exits. After timeout_seconds, kills it and prints the figures so far."""
    deadline, samples = time.monotonic() + timeout_seconds, []
    with open(cluster.directory / "timeline.jsonl", "w") as file:
        while night.poll() is None:
            samples.append(sample_cluster(cluster))
            print(json.dumps(samples[-1]), file=file, flush=True)
            if time.monotonic() > deadline:
                night.kill()
                print_partial_figures(samples)
                raise SystemExit(f"the night exceeded --timeout ({timeout_seconds:g} s)")
            time.sleep(SAMPLE_INTERVAL_SECONDS)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("directory", type=Path, help="keeps the node logs, figures.json and report.html")
    parser.add_argument("--executable", type=Path, default="build/install/bin/sidedb")
    parser.add_argument("--table-rows", type=int, default=50_000_000)
    parser.add_argument("--set", action="append", default=[], help="a setting for `sidedb cluster up`")
    parser.add_argument("--first-client-core", type=int, default=0, help="keeps the clients off the lower cores")
    parser.add_argument("--loaders", type=int, default=160)
    parser.add_argument("--pin-snapshot", action="store_true", help="holds one from the first transactions to the end")
    parser.add_argument("--kill-page-server", action="store_true", help="kills one when the analysts start")
    parser.add_argument("--setsid", action="store_true", help="starts each node in a session of its own")
    parser.add_argument("--timeout", type=float, help="seconds; writes timeline.jsonl, and partial figures on expiry")
    arguments, night_options = parser.parse_known_args()
    directory, executable = arguments.directory, arguments.executable
    settings = [
        format_page_cache_setting(arguments.table_rows, PAGE_SERVER_COUNT),
        f"scan_worker.chunk_cache_bytes={WORKER_CACHE_BYTES_PER_ROW * arguments.table_rows // SCAN_WORKER_COUNT}",
        *arguments.set,
    ]
    shape = [
        f"--page-servers={PAGE_SERVER_COUNT}",
        f"--loaders={arguments.loaders}",
        f"--scan-workers={SCAN_WORKER_COUNT}",
    ]
    with (
        run_local_cluster(executable, directory, shape, settings) as cluster,
        run_disk_probe(directory) as probe_samples,
    ):
        if arguments.setsid:
            restart_in_new_sessions(cluster)
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[arguments.first_client_core :])
        night_options += [f"--cluster={directory}/cluster.toml", f"--table-rows={arguments.table_rows}"]
        night_options += [f"--report={directory}/report.html", "--json"]
        with (
            open(directory / "figures.json", "wb") as file,
            subprocess.Popen([executable, "bench", "booking-night", *night_options], stdout=file) as night,
            pin_snapshot(cluster, night) if arguments.pin_snapshot else contextlib.nullcontext(),
        ):
            if arguments.kill_page_server:
                kill_page_server(cluster, night)
            if arguments.timeout is not None:
                record_timeline(cluster, night, arguments.timeout)
            if night.wait() != 0:
                raise RuntimeError(f"the night exited with {night.returncode}")
        check_no_node_exited(cluster, ["page-1"] if arguments.kill_page_server else [])
    (directory / "disk-probe.json").write_text(json.dumps(probe_samples))
    figures = json.loads((directory / "figures.json").read_text())
    print_summary(figures)
    print_phases(figures["timeline"])
    print_worst_seconds(figures["timeline"], probe_samples)


if __name__ == "__main__":
    main()
