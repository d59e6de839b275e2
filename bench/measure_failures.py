"""Runs a booking night through the gateway, causes failures and maintenance during it, and prints what each one costs.

The night checks every answer. Latency counts from a transaction's scheduled start. An event has recovered at the start
of the first second from which on each window of 250 ms has a p99 within twice that of the two seconds before the event.
Other options are passed to `sidedb bench booking-night`, whose periods must be long enough for the events.
"""

import argparse
import bisect
import itertools
import json
import math
import os
import signal
import statistics
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from booking_driver import DEFAULT_EXECUTABLE, run_program
from disturbances import wait_until
from local_cluster import LocalCluster, format_page_cache_setting, read_cpu_seconds, run_local_cluster, sum_metric

PAGE_SERVER_COUNT = 6
BASELINE_SECONDS = 2
WINDOW_SECONDS = 0.25
STABLE_WINDOW_COUNT = 4
RAMP_STEP_SECONDS = 0.02
RAMP_STEP_COUNT = 12

Node = dict[str, Any]
# Yields the Unix time of the event, and undoes the event at its exit.
Event = Callable[[LocalCluster], AbstractContextManager[float]]


def list_nodes(cluster: LocalCluster, role: str) -> list[Node]:
    return [node for node in cluster.get_status()["nodes"] if node["role"] == role]


def run_local_command(cluster: LocalCluster, *arguments: str) -> None:
    run_program(cluster.executable, *arguments, f"--dir={cluster.directory}")


@contextmanager
def signal_nodes(cluster: LocalCluster, roles: list[str], signal_number: int) -> Iterator[float]:
    """Signals the first node of each role. Afterwards they are killed and started again."""
    nodes = [list_nodes(cluster, role)[0] for role in roles]
    event_time = time.time()
    for node in nodes:
        os.kill(node["pid"], signal_number)
    yield event_time
    if signal_number != signal.SIGKILL:
        for node in nodes:
            os.kill(node["pid"], signal.SIGKILL)
        time.sleep(0.5)
    for node in nodes:
        run_local_command(cluster, "cluster", "start", node["name"])


@contextmanager
def throttle_node(cluster: LocalCluster, role: str, stop_seconds: float, run_seconds: float) -> Iterator[float]:
    """Stops and continues the first node of role in turn."""
    process_id = list_nodes(cluster, role)[0]["pid"]
    has_ended = threading.Event()

    def repeat_stops() -> None:
        while not has_ended.is_set():
            os.kill(process_id, signal.SIGSTOP)
            time.sleep(stop_seconds)
            os.kill(process_id, signal.SIGCONT)
            time.sleep(run_seconds)

    thread = threading.Thread(target=repeat_stops)
    event_time = time.time()
    thread.start()
    try:
        yield event_time
    finally:
        has_ended.set()
        thread.join()


@contextmanager
def switch_primary(cluster: LocalCluster) -> Iterator[float]:
    event_time = time.time()
    run_program(cluster.executable, "primary", "switchover", f"--cluster={cluster.directory}/cluster.toml")
    yield event_time


@contextmanager
def replace_log_node(cluster: LocalCluster) -> Iterator[float]:
    name, event_time = list_nodes(cluster, "log_node")[0]["name"], time.time()
    run_local_command(cluster, "node", "add", "--role=log_node")
    run_local_command(cluster, "node", "remove", name)
    yield event_time


@contextmanager
def do_nothing(_: LocalCluster) -> Iterator[float]:
    yield time.time()


EVENTS: dict[str, Event] = {
    "none": do_nothing,
    "kill": lambda cluster: signal_nodes(cluster, ["primary"], signal.SIGKILL),
    "silence": lambda cluster: signal_nodes(cluster, ["primary"], signal.SIGSTOP),
    "switchover": switch_primary,
    "log-replacement": replace_log_node,
    "silent-page-server": lambda cluster: signal_nodes(cluster, ["page_server"], signal.SIGSTOP),
    "late-page-server": lambda cluster: throttle_node(cluster, "page_server", stop_seconds=0.1, run_seconds=0.025),
    "stall": lambda cluster: throttle_node(cluster, "primary", stop_seconds=0.49, run_seconds=0.01),
    "zone": lambda cluster: signal_nodes(cluster, ["primary", "log_node", "page_server"], signal.SIGSTOP),
}


@dataclass
class Occurrence:
    name: str
    start_time: float
    end_time: float
    has_analysts: bool


class TransactionLog:
    """The output of --transaction-log, which is in the order of the scheduled times."""

    def __init__(self, path: Path) -> None:
        fields = path.read_bytes().split()
        self.start_times = list(map(float, fields[0::3]))
        self.latencies = list(map(float, fields[1::3]))
        self.outcomes = fields[2::3]

    def find_range(self, start_time: float, end_time: float) -> slice:
        return slice(bisect.bisect(self.start_times, start_time), bisect.bisect(self.start_times, end_time))

    def get_p99_ms(self, start_time: float, end_time: float) -> float:
        latencies = sorted(self.latencies[self.find_range(start_time, end_time)])
        return 1000 * latencies[len(latencies) * 99 // 100] if latencies else math.inf

    def list_commit_times(self, indexes: slice) -> list[float]:
        records = zip(self.start_times[indexes], self.latencies[indexes], self.outcomes[indexes], strict=True)
        return sorted(start + latency for start, latency, outcome in records if outcome == b"committed")


def count_commits_after(commit_times: list[float], start_time: float) -> list[int]:
    """In each of RAMP_STEP_COUNT steps."""
    bounds = [bisect.bisect(commit_times, start_time + step * RAMP_STEP_SECONDS) for step in range(RAMP_STEP_COUNT + 1)]
    return [end - begin for begin, end in itertools.pairwise(bounds)]


def print_occurrence(log: TransactionLog, occurrence: Occurrence, prints_windows: bool) -> None:
    start_time = occurrence.start_time
    baseline_p99 = log.get_p99_ms(start_time - BASELINE_SECONDS, start_time)
    window_count = int((occurrence.end_time - start_time) / WINDOW_SECONDS)
    bounds = [start_time + index * WINDOW_SECONDS for index in range(window_count + 1)]
    p99s = [log.get_p99_ms(*window) for window in itertools.pairwise(bounds)]
    stable_indexes = (
        index
        for index in range(window_count - STABLE_WINDOW_COUNT + 1)
        if max(p99s[index : index + STABLE_WINDOW_COUNT]) <= 2 * baseline_p99
    )
    indexes = log.find_range(start_time - WINDOW_SECONDS, occurrence.end_time)
    failed_count, unknown_count = (log.outcomes[indexes].count(outcome) for outcome in (b"failed", b"unknown"))
    commit_times = log.list_commit_times(indexes)
    pause_begin, pause_end = max(itertools.pairwise(commit_times), key=lambda times: times[1] - times[0])
    print(
        f"{occurrence.name}{' beside analysts' if occurrence.has_analysts else ''}:",
        f"pause {1000 * (pause_end - pause_begin):.0f} ms, failed {failed_count}+{unknown_count},",
        f"recovered {next(stable_indexes, math.inf) * WINDOW_SECONDS} s,",
        f"p99 {baseline_p99:.1f} before, {max(p99s):.0f} worst,",
        f"{statistics.median(p99s[-STABLE_WINDOW_COUNT:]):.1f} last",
    )
    if prints_windows:
        print(" p99", *(f"{p99:.0f}" for p99 in p99s))
        rates = (count / RAMP_STEP_SECONDS / 1000 for count in count_commits_after(commit_times, pause_end))
        print(" k/s", *(f"{rate:.0f}" for rate in rates))


def measure_gateway_cpu(cluster: LocalCluster) -> None:
    def read_counters() -> tuple[float, int]:
        status = cluster.get_status()
        seconds = sum(read_cpu_seconds(node["pid"]) for node in status["nodes"] if node["role"] == "gateway")
        return seconds, sum_metric(status, "primary", "transactions")

    first_seconds, first_count = read_counters()
    time.sleep(1)
    last_seconds, last_count = read_counters()
    print(f"gateway: {1e6 * (last_seconds - first_seconds) / (last_count - first_count):.1f} us of CPU per transaction")


def cause_events(
    cluster: LocalCluster, night: subprocess.Popen[bytes], arguments: argparse.Namespace
) -> list[Occurrence]:
    def read_metric(role: str, name: str) -> int:
        if night.poll() is not None:
            raise RuntimeError(f"the night ended with exit code {night.returncode} before the last event")
        return sum_metric(cluster.get_status(), role, name)

    wait_until(lambda: read_metric("primary", "committed_transactions") > 1000, "the start of the transactions")
    time.sleep(arguments.warmup_seconds)
    measure_gateway_cpu(cluster)
    if arguments.loaded:
        wait_until(lambda: read_metric("scan_worker", "active_queries") > 0, "the start of the analysts")
    occurrences = []
    for name in arguments.event or EVENTS:
        time.sleep(arguments.rest_seconds)
        has_analysts = read_metric("scan_worker", "active_queries") > 0
        with EVENTS[name](cluster) as start_time:
            time.sleep(max(start_time + arguments.event_seconds - time.time(), 1))
            occurrences.append(Occurrence(name, start_time, time.time(), has_analysts))
    return occurrences


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("directory", type=Path, help="a new directory, which keeps the node logs")
    parser.add_argument("--executable", type=Path, default=DEFAULT_EXECUTABLE)
    parser.add_argument("--table-rows", type=int, default=10_000_000)
    parser.add_argument("--event", action="append", choices=EVENTS, help="default: each one once")
    parser.add_argument("--loaded", action="store_true", help="begins the events when the analysts start")
    parser.add_argument("--warmup-seconds", type=float, default=10, help="of transactions, before the first event")
    parser.add_argument("--rest-seconds", type=float, default=8, help="before each event")
    parser.add_argument("--event-seconds", type=float, default=6, help="before each event is undone")
    parser.add_argument(
        "--windows", action="store_true", help="also prints each window's p99, and the commit rate after the pause"
    )
    parser.add_argument("--set", action="append", default=[], help="a setting for `sidedb cluster up`")
    arguments, night_options = parser.parse_known_args()
    settings = [format_page_cache_setting(arguments.table_rows, PAGE_SERVER_COUNT), *arguments.set]
    shape = [f"--page-servers={PAGE_SERVER_COUNT}", "--loaders=8", "--scan-workers=4"]
    with (
        run_local_cluster(arguments.executable, arguments.directory, shape, settings) as cluster,
        tempfile.TemporaryDirectory(dir="/dev/shm") as log_directory,
        open(cluster.directory / "night.log", "wb") as progress_file,
        open(cluster.directory / "figures.json", "wb") as figures_file,
    ):
        log_path = Path(log_directory) / "transactions"
        night_options += [f"--cluster={cluster.directory}/cluster.toml", f"--table-rows={arguments.table_rows}"]
        night_options += [
            "--gateway",
            "--json",
            f"--transaction-log={log_path}",
            f"--report={cluster.directory}/report.html",
        ]
        command = [arguments.executable, "bench", "booking-night", *night_options]
        with subprocess.Popen(command, stdout=figures_file, stderr=progress_file) as night:
            try:
                occurrences = cause_events(cluster, night, arguments)
            except BaseException:
                night.kill()
                raise
        if night.returncode != 0:
            raise SystemExit((cluster.directory / "night.log").read_text()[-1000:])
        log = TransactionLog(log_path)
        for occurrence in occurrences:
            print_occurrence(log, occurrence, arguments.windows)
        figures = json.loads((cluster.directory / "figures.json").read_text())
        print(*(f"{key}={figures[key]}" for key in ("achieved_rate", "failed_queries", "wrong_answers")))


if __name__ == "__main__":
    main()
