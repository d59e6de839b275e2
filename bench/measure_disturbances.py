"""Runs disturbances one at a time beside bookings at a fixed rate, and prints each p99 over the idle one.

One pgbench runs throughout, and latency counts from a booking's scheduled start. Each disturbance is repeated for at
least --seconds, and an idle period follows it. The idle p99 is the median of those periods, so what a disturbance
leaves behind does not raise it. The exit code is 1 if a ratio is above 2 or a disturbance fails.
"""

import argparse
import bisect
import contextlib
import resource
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

import booking_driver as driver
import psycopg
from disturbances import DISTURBANCES, OPEN_FILE_LIMIT, SCAN_MEMORY_BYTES, Action, Target
from local_cluster import run_local_cluster
from measure_capacity import load_tables, wait_for_compaction

MAXIMUM_RATIO = 2
IDLE_SECONDS = 2


@dataclass
class Period:
    start_time: float
    end_time: float
    repetition_count: int


@dataclass
class BookingLog:
    """The scheduled start time and the latency in milliseconds of each booking, in the order of the former."""

    bookings: list[tuple[float, float]] = field(default_factory=list)

    def get_latency_ms(self, period: Period, fraction: float) -> float:
        first, end = (bisect.bisect(self.bookings, (bound,)) for bound in (period.start_time, period.end_time))
        latencies = sorted(latency for _, latency in self.bookings[first:end])
        return latencies[int((len(latencies) - 1) * fraction)]


@contextlib.contextmanager
def run_bookings(url: str, arguments: argparse.Namespace) -> Iterator[BookingLog]:
    """The log is filled at the exit. A failed booking is an error."""
    log = BookingLog()
    # The log stays off the disk that the server uses.
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        options = [f"--client={arguments.clients}", "--jobs=8", "--time=86400", f"--rate={arguments.rate}"]
        options += ["--log", f"--log-prefix={directory}/latency"]
        command = driver.build_pgbench_command(url, arguments.table_rows, *options)
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as pgbench:
            try:
                yield log
            finally:
                pgbench.send_signal(signal.SIGALRM)  # which ends --time
                output = pgbench.communicate()[0]
        if pgbench.returncode != 0 or "number of failed transactions: 0 " not in output:
            raise RuntimeError(f"pgbench failed: {output[:1000]}")
        entries = driver.read_transaction_log(Path(directory))
        log.bookings = sorted((end_time - latency / 1e6, latency / 1e3) for end_time, latency in entries)


def repeat_action(action: Action, seconds: float) -> Period:
    start_time, repetition_count = time.time(), 0
    while time.time() < start_time + seconds:
        action()
        repetition_count += 1
    return Period(start_time, time.time(), repetition_count)


def wait_idle_period() -> Period:
    return repeat_action(lambda: time.sleep(IDLE_SECONDS), IDLE_SECONDS)


def print_table(log: BookingLog, idle_periods: dict[str, Period], periods: dict[str, Period]) -> dict[str, float]:
    """idle_periods has the period after each disturbance. Returns the ratios."""
    idle_p99s = {name: log.get_latency_ms(period, 0.99) for name, period in idle_periods.items()}
    idle_p99 = statistics.median(idle_p99s.values())
    print("| Disturbance | Runs | Seconds | p99, ms | Over idle | Maximum, ms | p99 afterwards, ms |")
    print("| --- " * 7 + "|")
    ratios = {}
    for name, period in periods.items():
        p99, maximum = log.get_latency_ms(period, 0.99), log.get_latency_ms(period, 1)
        ratios[name] = p99 / idle_p99
        print(
            f"| {name} | {period.repetition_count} | {period.end_time - period.start_time:.0f} | {p99:.1f} "
            f"| {ratios[name]:.2f} | {maximum:.0f} | {idle_p99s[name]:.1f} |"
        )
    print(f"Idle p99: {idle_p99:.2f} ms", flush=True)
    return ratios


def run_disturbances(target: Target, arguments: argparse.Namespace) -> list[str]:
    """Returns a line for each one that had an unexpected outcome or too high a ratio."""
    status = target.cluster.get_status()
    load_tables(target.cluster, status["primary_url"], arguments.table_rows)
    wait_for_compaction(target.cluster)
    periods, failures = {}, []
    with run_bookings(status["primary_url"], arguments) as log:
        time.sleep(arguments.warmup_seconds)
        idle_periods = {"warm-up": wait_idle_period()}
        for name in arguments.only or DISTURBANCES:
            print(f"Running {name}", file=sys.stderr)
            try:
                with DISTURBANCES[name](target) as action:
                    periods[name] = repeat_action(action, arguments.seconds)
            except (RuntimeError, TimeoutError, psycopg.Error) as error:
                failures.append(f"{name} failed: {error}")
            idle_periods[name] = wait_idle_period()
    driver.check_container_invariant(status["scan_url"])
    ratios = print_table(log, idle_periods, periods)
    return failures + [f"{name} is above {MAXIMUM_RATIO}" for name, ratio in ratios.items() if ratio > MAXIMUM_RATIO]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("directory", type=Path, help="a new directory, which keeps the node logs")
    parser.add_argument("--executable", type=Path, default=driver.DEFAULT_EXECUTABLE, help="of any commit")
    parser.add_argument("--table-rows", type=int, default=1_000_000, help="rows of shipments")
    parser.add_argument("--rate", type=int, default=10_000, help="bookings per second")
    parser.add_argument("--clients", type=int, default=64, help="connections of the bookings")
    parser.add_argument("--warmup-seconds", type=int, default=10, help="of bookings, before the first measurement")
    parser.add_argument("--seconds", type=int, default=4, help="for which each disturbance is repeated")
    parser.add_argument("--only", action="append", choices=DISTURBANCES, metavar="NAME", help="a disturbance to run")
    parser.add_argument("--set", action="append", default=[], help="a setting for `sidedb cluster up`")
    arguments = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (OPEN_FILE_LIMIT, OPEN_FILE_LIMIT))
    settings = [f"scan_worker.memory_bytes={SCAN_MEMORY_BYTES}", "scan_worker.thread_count=4", *arguments.set]
    with run_local_cluster(arguments.executable, arguments.directory, [], settings) as cluster:
        failures = run_disturbances(Target(cluster, arguments.table_rows, arguments.seconds), arguments)
    sys.exit("\n".join(failures) or None)


if __name__ == "__main__":
    main()
