"""Prints the figures of a night of night.py, and the peak use of each role's hosts. Works on a partial night too."""

import argparse
import collections
import json
import sys
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from run_night import print_phases, print_summary  # noqa: E402

GIGABYTE = 1e9


def compute_busy_percent(first: dict[str, Any], last: dict[str, Any]) -> float:
    busy, idle, steal = (last[name] - first[name] for name in ("busy_ticks", "idle_ticks", "steal_ticks"))
    return 100 * busy / max(1, busy + idle + steal)


def print_hosts(directory: Path) -> None:
    groups: dict[str, list[list[dict[str, Any]]]] = collections.defaultdict(list)
    exit_codes = {}
    for path in sorted(directory.rglob("host-*.jsonl")):
        samples = [json.loads(line) for line in path.read_text().splitlines()]
        groups[next(iter(samples[0]["peak_memory_bytes"]), "").split("-")[0]].append(samples)
        exit_codes |= {name: code for sample in samples for name, code in sample["exit_codes"].items() if code != -15}
    for group, hosts in groups.items():
        samples = [sample for host in hosts for sample in host]
        peaks: dict[str, int] = collections.defaultdict(int)
        for name, byte_count in (item for sample in samples for item in sample["peak_memory_bytes"].items()):
            peaks[name.split("-")[0]] = max(peaks[name.split("-")[0]], byte_count)
        busy_percents = [compute_busy_percent(host[0], host[-1]) for host in hosts]
        print(
            f"{len(hosts)} {group} hosts: CPU {min(busy_percents):.0f}-{max(busy_percents):.0f}%, least free GB:",
            f"disk {min(sample['free_disk_bytes'] for sample in samples) / GIGABYTE:.1f},",
            f"memory {min(sample['available_memory_bytes'] for sample in samples) / GIGABYTE:.1f}; peak GB:",
            *(f"{name}={byte_count / GIGABYTE:.2f}" for name, byte_count in peaks.items()),
        )
    print(f"exit codes: {exit_codes}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="contains the output directories of all hosts")
    directory = parser.parse_args().directory
    print_hosts(directory)
    for path in directory.rglob("figures.json"):
        if path.stat().st_size > 0:
            figures = json.loads(path.read_text())
            print_summary(figures)
            print_phases(figures["timeline"])
            print(*figures["faults"], sep="\n")


if __name__ == "__main__":
    main()
