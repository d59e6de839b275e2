"""Prints the figures of a night of night.py, where its time went, and its hosts' peak use. The night may be partial."""

import argparse
import collections
import json
import signal
import sys
from pathlib import Path

from night_trace import NightTrace, read_trace
from time_table import print_time_table

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from run_night import print_phases, print_summary  # noqa: E402

GIGABYTE = 1e9


def print_hosts(trace: NightTrace) -> None:
    for group in dict.fromkeys(host.get_group() for host in trace.hosts):
        hosts = trace.list_hosts(group)
        samples = [sample for host in hosts for sample in host.samples]
        peaks: dict[str, int] = collections.defaultdict(int)
        for name, byte_count in (item for sample in samples for item in sample["peak_memory_bytes"].items()):
            peaks[name.split("-")[0]] = max(peaks[name.split("-")[0]], byte_count)
        print(
            f"{len(hosts)} {group} hosts: least free GB:",
            f"disk {min(sample['free_disk_bytes'] for sample in samples) / GIGABYTE:.1f},",
            f"memory {min(sample['available_memory_bytes'] for sample in samples) / GIGABYTE:.1f}; peak GB:",
            *(f"{name}={byte_count / GIGABYTE:.2f}" for name, byte_count in peaks.items()),
        )
    exits = (item for host in trace.hosts for sample in host.samples for item in sample["exit_codes"].items())
    print("exit codes:", {name: code for name, code in exits if code != -signal.SIGTERM})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="contains the output directories of all hosts")
    parser.add_argument("--first-step", default="expected answers", help="text of the first step to print in detail")
    arguments = parser.parse_args()
    trace = read_trace(arguments.directory)
    print_hosts(trace)
    print_time_table(trace, arguments.first_step)
    paths = [path for name in ("figures.json", "unchecked-figures.json") for path in arguments.directory.rglob(name)]
    if path := next((path for path in paths if path.stat().st_size > 0), None):
        print(f"From {path.name}:")
        figures = json.loads(path.read_text())
        if "timeline" in figures:
            print_summary(figures)
            print_phases(figures["timeline"])
            print(*figures["faults"], sep="\n")
        if "alone" in figures:
            print(f"wrong_answers={figures['wrong_answers']}", figures["alone"])


if __name__ == "__main__":
    main()
