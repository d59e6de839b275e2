"""Runs the booking transactions with stock pgbench on a server of the PostgreSQL protocol, and checks their effect.

Importing it puts the programs beside this Python, those of the dependency directory, first on PATH.
"""

import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

os.environ["PATH"] = f"{Path(sys.executable).parent}:{os.environ['PATH']}"

REPOSITORY = Path(__file__).resolve().parents[1]
DEFAULT_EXECUTABLE = REPOSITORY / "build/install/bin/sidedb"
WORKLOAD_DIRECTORY = Path(__file__).resolve().parent / "workload"
SCRIPT_WEIGHTS = {"amend_booking": 70, "create_booking": 20, "list_bookings": 10}
# pgbench charges the opening of its connections to the first scheduled transactions.
UNMEASURED_SECONDS = 2


@dataclass
class Measurement:
    """The transactions that ended during the measured period, and how much each counter rose in it."""

    seconds: float
    sorted_latencies_us: list[int]
    counters: Counter[str]

    def get_rate(self) -> float:
        return len(self.sorted_latencies_us) / self.seconds

    def format_latencies(self) -> str:
        latencies = self.sorted_latencies_us
        percentiles = [f"{latencies[int(len(latencies) * fraction)] / 1e3:.2f}" for fraction in (0.5, 0.99, 0.999)]
        return f"{self.get_rate():.0f}/s, ms {'/'.join(percentiles)}"


def parse_integers(text: str) -> list[int]:
    return [int(part) for part in text.split(",") if part]


def run_program(*arguments: object) -> str:
    """Returns the standard output. A failure raises RuntimeError with the standard error."""
    result = subprocess.run([str(argument) for argument in arguments], capture_output=True, text=True)
    if result.returncode != 0:
        raise RuntimeError(f"{arguments[0]} exited with {result.returncode}: {result.stderr}")
    return result.stdout


def build_psql_command(url: str, *statements: str) -> list[str]:
    return ["psql", "-XAtq", "--set=ON_ERROR_STOP=1", f"--dbname={url}", *(f"--command={sql}" for sql in statements)]


def run_sql(url: str, *statements: str) -> str:
    return run_program(*build_psql_command(url, *statements)).strip()


def build_generator_command(executable: Path, *arguments: int | str) -> list[str]:
    return [str(executable), "bench", "generate", *map(str, arguments)]


def split_cores(primary_core_count: int) -> tuple[list[int], list[int]]:
    """The cores of the primary, and those of everything else."""
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) <= primary_core_count:
        sys.exit(f"--primary-cores is {primary_core_count}, but must be below the {len(cores)} available cores")
    return cores[:primary_core_count], cores[primary_core_count:]


def write_interactive_scripts(directory: Path) -> None:
    """Copies the pgbench scripts without their pipelines, so that each statement is a round trip."""
    for name in SCRIPT_WEIGHTS:
        lines = (WORKLOAD_DIRECTORY / f"{name}.pgbench").read_text().splitlines(keepends=True)
        (directory / f"{name}.pgbench").write_text("".join(line for line in lines if not line.endswith("pipeline\n")))


def build_pgbench_command(
    url: str, table_rows: int, *options: str, script_directory: Path = WORKLOAD_DIRECTORY
) -> list[str]:
    scripts = [f"--file={script_directory}/{name}.pgbench@{weight}" for name, weight in SCRIPT_WEIGHTS.items()]
    return [
        "pgbench",
        "--no-vacuum",
        "--protocol=prepared",
        f"--define=table_rows={table_rows}",
        *scripts,
        *options,
        url,
    ]


def read_transaction_log(directory: Path) -> Iterator[tuple[float, int]]:
    """Each transaction's end time, and its latency in microseconds from its scheduled start, from latency.* files."""
    for path in directory.glob("latency.*"):
        with open(path, "rb") as file:
            for fields in map(bytes.split, file):
                yield int(fields[4]) + int(fields[5]) / 1e6, int(fields[2])


def measure_bookings(
    url: str,
    table_rows: int,
    seconds: int,
    client_count: int,
    rate: int | None = None,
    read_counters: Callable[[int], Counter[str]] = lambda _: Counter(),
    script_directory: Path = WORKLOAD_DIRECTORY,
) -> Measurement:
    """Runs closed-loop if rate is None. read_counters takes pgbench's process id. A failed transaction is an error."""
    thread_count = min(client_count, max(2, len(os.sched_getaffinity(0)) // 2))
    # The log stays off the disk that the server uses.
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        options = [f"--client={client_count}", f"--jobs={thread_count}", f"--time={UNMEASURED_SECONDS + seconds + 1}"]
        options += ["--log", f"--log-prefix={directory}/latency", *([f"--rate={rate}"] if rate else [])]
        command = build_pgbench_command(url, table_rows, *options, script_directory=script_directory)
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as pgbench:
            time.sleep(UNMEASURED_SECONDS)
            start_time, start_counters = time.time(), read_counters(pgbench.pid)
            time.sleep(start_time + seconds - time.time())
            end_time, end_counters = time.time(), read_counters(pgbench.pid)
            output = pgbench.communicate()[0]
        if pgbench.returncode != 0 or "number of failed transactions: 0 " not in output:
            raise RuntimeError(f"pgbench failed: {output[:1000]}")
        log = read_transaction_log(Path(directory))
        latencies = sorted(latency for time_of_end, latency in log if start_time <= time_of_end < end_time)
    return Measurement(end_time - start_time, latencies, end_counters - start_counters)


def check_container_invariant(url: str) -> str:
    """Every transaction adds the same number of containers to its voyage and to the events."""
    booked_count = int(run_sql(url, "SELECT sum(booked_containers) FROM voyages"))
    event_count = int(run_sql(url, "SELECT sum(container_count) FROM booking_events"))
    if booked_count != event_count:
        raise RuntimeError(f"voyages have {booked_count} booked containers, but booking_events has {event_count}")
    return f"container invariant holds: {booked_count} in voyages and in booking_events"
