"""Reads the files that night.py writes on each host."""

import collections
import itertools
import json
import math
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Sample = dict[str, Any]
GROUPS_BY_FIRST_NODE = {"benchmark": "client", "loader": "worker"}


@dataclass
class HostTrace:
    address: str
    samples: list[Sample]

    def list_node_names(self) -> list[str]:
        return list(self.samples[0]["peak_memory_bytes"])

    def get_group(self) -> str:
        prefix = next(iter(self.list_node_names()), "").split("-")[0]
        return GROUPS_BY_FIRST_NODE.get(prefix, prefix)

    def select_samples(self, start_time: float, end_time: float) -> list[Sample]:
        return [sample for sample in self.samples if start_time <= sample["unix_time"] <= end_time]


@dataclass
class Step:
    name: str
    start_time: float
    end_time: float


@dataclass
class NightTrace:
    hosts: list[HostTrace]
    steps: list[Step]
    # By node and metric: the Unix time and the new value of each change.
    metrics: dict[str, dict[str, list[tuple[float, int]]]]

    def list_hosts(self, group: str) -> list[HostTrace]:
        return [host for host in self.hosts if host.get_group() == group]

    def list_increments(self, host: HostTrace, metric: str) -> list[tuple[float, int]]:
        """The time and amount of each increase of metric on a node of host."""
        return sorted(
            (unix_time, value - previous_value)
            for node_name in host.list_node_names()
            for (_, previous_value), (unix_time, value) in itertools.pairwise(
                [(-math.inf, 0), *self.metrics[node_name][metric]]
            )
            if value > previous_value
        )


def read_samples(path: Path) -> list[Sample]:
    """Skips a last line that is incomplete."""
    return [json.loads(line) for line in path.read_text().splitlines(keepends=True) if line.endswith("\n")]


def read_trace(directory: Path) -> NightTrace:
    hosts = [HostTrace(path.stem.removeprefix("host-"), read_samples(path)) for path in directory.rglob("host-*.jsonl")]
    hosts.sort(key=lambda host: (len(host.address), host.address))
    lines = [line.split(maxsplit=1) for line in next(directory.rglob("progress.log")).read_text().splitlines()]
    starts = [(float(unix_time), text.partition("step: ")[2]) for unix_time, text in lines if " s step: " in text]
    starts.append((float(lines[-1][0]), ""))
    steps = [Step(name, start_time, end_time) for (start_time, name), (end_time, _) in itertools.pairwise(starts)]
    trace = NightTrace(hosts, steps, collections.defaultdict(lambda: collections.defaultdict(list)))
    for status in read_samples(next(directory.rglob("statuses.jsonl"))):
        for node_name, changes in status["changed_metrics"].items():
            for metric, value in changes.items():
                trace.metrics[node_name][metric].append((status["unix_time"], value))
    return trace
