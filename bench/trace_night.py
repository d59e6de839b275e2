"""Runs run_night.py, and prints for each phase which threads ran or waited for a core, and what the disks did.

Usage: python bench/trace_night.py NEW_DIRECTORY [options of run_night.py]
"""

import json
import os
import subprocess
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path

SECTOR_BYTES = 512
MINIMUM_REPORTED_CORES = 0.25
# The indexes of the fields of /sys/block/DISK/stat, and the factors that give their units.
DISK_FIELDS = {
    "reads": (0, 1),
    "read_mb": (2, SECTOR_BYTES / 1e6),
    "writes": (4, 1),
    "write_mb": (6, SECTOR_BYTES / 1e6),
}

# A kind of counter, a thread or field name, and the id of its thread or disk.
CounterKey = tuple[str, str, str]


def read_counters(thread_names: dict[str, str]) -> dict[CounterKey, float]:
    counters: dict[CounterKey, float] = {}
    for process_id in filter(str.isdigit, os.listdir("/proc")):
        try:
            for thread_id in os.listdir(f"/proc/{process_id}/task"):
                directory = Path(f"/proc/{process_id}/task/{thread_id}")
                if thread_id not in thread_names:
                    thread_names[thread_id] = (directory / "comm").read_text().rstrip("-0123456789\n")
                for kind, nanoseconds in zip(
                    ("run", "wait"), (directory / "schedstat").read_bytes().split()[:2], strict=True
                ):
                    counters[kind, thread_names[thread_id], thread_id] = int(nanoseconds) / 1e9
        except (FileNotFoundError, ProcessLookupError):
            continue
    for path in Path("/sys/block").glob("*/stat"):
        fields = path.read_text().split()
        for name, (index, factor) in DISK_FIELDS.items():
            counters["disk", name, path.parent.name] = int(fields[index]) * factor
    return counters


def sample_until_exit(process: subprocess.Popen[bytes]) -> dict[float, Counter[tuple[str, str]]]:
    """Returns the growth of the counters in each interval, by the Unix time of its middle."""
    thread_names: dict[str, str] = {}
    samples = {}
    previous_time, previous_counters = time.time(), read_counters(thread_names)
    while process.poll() is None:
        time.sleep(1)
        now, counters = time.time(), read_counters(thread_names)
        growth = samples[(previous_time + now) / 2] = Counter({("time", "seconds"): now - previous_time})
        for key, value in counters.items():
            growth[key[:2]] += value - previous_counters.get(key, value)
        previous_time, previous_counters = now, counters
    return samples


def main() -> None:
    with subprocess.Popen([sys.executable, Path(__file__).with_name("run_night.py"), *sys.argv[1:]]) as night:
        samples = sample_until_exit(night)
    if night.returncode != 0:
        sys.exit(night.returncode)
    timeline = json.loads(Path(sys.argv[1], "figures.json").read_text())["timeline"]
    totals_by_phase: dict[str, Counter[tuple[str, str]]] = defaultdict(Counter)
    for second in timeline:
        for middle_time, growth in samples.items():
            if 0 <= middle_time - second["unix_time"] < 1:
                totals_by_phase[second["phase"]].update(growth)
    print("for each phase: cores that ran / waited for a CPU by thread name, and disk requests per second")
    for phase, totals in totals_by_phase.items():
        rates = {key: value / totals["time", "seconds"] for key, value in totals.most_common()}
        names = [name for (kind, name), cores in rates.items() if kind == "run" and cores >= MINIMUM_REPORTED_CORES]
        print(f"{phase}:", *(f"{name}={rates['run', name]:.1f}/{rates['wait', name]:.1f}" for name in names), end=" ")
        print(*(f"{name}={rates['disk', name]:.0f}" for name in DISK_FIELDS))


if __name__ == "__main__":
    main()
