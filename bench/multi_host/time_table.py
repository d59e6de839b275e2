"""Prints where the time of a night's steps went: when the hosts finished, what they did, and why the last were last."""

import collections
import itertools
import math
import os

from night_trace import HostTrace, NightTrace, Sample, Step

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
MINIMUM_STEP_SECONDS = 3
LAST_HOST_COUNT = 3
POOL_COUNT = 6
# A step's suffix, the hosts that do its work, and the metric that counts it. A step's last entry gives its 90%.
WORK_METRICS = [
    (": map", "worker", "mapped_rows"),
    (": build", "worker", "built_segments"),
    (": build", "page", "staged_bytes"),
    ("compaction", "page", "merged_bytes"),
    ("last publish", "page", "merged_bytes"),
]
# A metric's last change in a step is polled up to this long after the step's end.
POLL_DELAY_SECONDS = 3


class Usage:
    """What hosts did between two times. The counters are sums over the hosts."""

    def __init__(self, hosts: list[HostTrace], start_time: float, end_time: float) -> None:
        self.cpu_ticks: collections.Counter[str] = collections.Counter()
        self.rates: collections.Counter[str] = collections.Counter()  # of disks and networks, per second
        self.pools: dict[str, collections.Counter[str]] = collections.defaultdict(collections.Counter)
        self.host_count = 0
        self.core_count = 0
        for host in hosts:
            if len(samples := host.select_samples(start_time, end_time)) >= 2:
                self.add_host(samples)

    def add_host(self, samples: list[Sample]) -> None:
        first, last = samples[0], samples[-1]
        seconds = last["unix_time"] - first["unix_time"]
        ticks = collections.Counter(last["cpu_ticks"]) - collections.Counter(first["cpu_ticks"])
        self.cpu_ticks += ticks
        self.host_count += 1
        self.core_count += round(ticks.total() / TICKS_PER_SECOND / seconds)
        packet_counts = {
            name: last["network"][name]["packets"] - counters["packets"] for name, counters in first["network"].items()
        }
        interface = max(packet_counts.keys() - {"lo"}, key=packet_counts.__getitem__, default="lo")
        for before, after in [(first["disk"], last["disk"]), (first["network"][interface], last["network"][interface])]:
            self.rates.update({name: (after[name] - before[name]) / seconds for name in before})
        for before, after in itertools.pairwise(samples):
            for name, pool in after["threads"].items():
                # The ticks fall when a thread or a node exits.
                self.pools[name]["ticks"] += max(0, pool["ticks"] - before["threads"].get(name, {}).get("ticks", 0))
                for state in ("runnable", "disk", "asleep"):
                    self.pools[name][state] += pool.get(state, 0) / (len(samples) - 1)

    def compute_cpu_shares(self) -> dict[str, float]:
        """By role; "other" is the kernel's own threads and other programs."""
        ticks: collections.Counter[str] = collections.Counter()
        for name, pool in self.pools.items():
            ticks[name.split("/")[0]] += pool["ticks"]
        total = max(1, self.cpu_ticks.total())
        idle, stolen = self.cpu_ticks["idle"] + self.cpu_ticks["io_wait"], self.cpu_ticks["stolen"]
        ticks.update(other=max(0, total - idle - stolen - ticks.total()), stolen=stolen, idle=idle)
        return {name: value / total for name, value in ticks.items()}

    def format_hosts(self) -> str:
        shares = ", ".join(f"{name} {share:.0%}" for name, share in self.compute_cpu_shares().items())
        read, written, sent = (self.rates[f"{name}_bytes"] / 1e6 for name in ("read", "written", "sent"))
        return (
            f"{shares}; disk busy {self.rates['busy_ms'] / 1000 / max(1, self.host_count):.0%}; "
            f"MB/s read {read:.0f}, written {written:.0f}, sent {sent:.0f}; packets/s {self.rates['packets']:.0f}"
        )

    def format_pools(self) -> str:
        return "; ".join(
            f"{name} {pool['ticks'] / TICKS_PER_SECOND:.0f} s "
            f"({pool['runnable']:.1f}/{pool['disk']:.1f}/{pool['asleep']:.0f})"
            for name, pool in sorted(self.pools.items(), key=lambda item: -item[1]["ticks"])[:POOL_COUNT]
        )


def print_finish_times(trace: NightTrace, step: Step, group: str, metric: str) -> float:
    """Returns the time at which 90% of the hosts had finished."""
    finishes = []
    for host in trace.list_hosts(group):
        increments = [
            (min(unix_time, step.end_time), amount)
            for unix_time, amount in trace.list_increments(host, metric)
            if step.start_time < unix_time <= step.end_time + POLL_DELAY_SECONDS
        ]
        if increments:
            finishes.append((increments[-1][0], sum(amount for _, amount in increments), host))
    if not finishes:
        return step.end_time
    finishes.sort(key=lambda finish: finish[0])
    half, most, last = (finishes[math.ceil(len(finishes) * share) - 1][0] - step.start_time for share in (0.5, 0.9, 1))
    total_work = sum(work for _, work, _ in finishes)
    print(f"  {metric} {total_work}; {group} hosts finished: half {half:.1f} s, 90% {most:.1f} s, all {last:.1f} s")
    for end_time, work, host in [finishes[0], *finishes[1:][-LAST_HOST_COUNT:]]:
        print(
            f"    {host.address} at {end_time - step.start_time:.1f} s, {work * len(finishes) / total_work:.2f} of",
            f"the mean work: {Usage([host], step.start_time, end_time).format_hosts()}",
        )
    return step.start_time + most


def print_step(trace: NightTrace, step: Step) -> None:
    print(f"{step.name}: {step.end_time - step.start_time:.1f} s")
    end_time = step.end_time
    for suffix, group, metric in WORK_METRICS:
        if step.name.endswith(suffix):
            end_time = print_finish_times(trace, step, group, metric)
    for group in ("worker", "page", "primary", "log", "client"):
        usage = Usage(trace.list_hosts(group), step.start_time, end_time)
        print(f"  {group}: {usage.format_hosts()}")
        if group in ("worker", "page", "primary"):
            print(f"    {usage.format_pools()}")


def print_load_limits(trace: NightTrace) -> None:
    """A load's limit is its loaders' CPU time, spread evenly over the worker hosts' cores."""
    for name, group in itertools.groupby(trace.steps, lambda step: step.name.partition(":")[0]):
        steps = list(group)
        seconds = steps[-1].end_time - steps[0].start_time
        if not name.startswith("loading") or seconds < MINIMUM_STEP_SECONDS:
            continue
        usage = Usage(trace.list_hosts("worker"), steps[0].start_time, steps[-1].end_time)
        limit_seconds = usage.compute_cpu_shares().get("loader", 0) * seconds
        print(
            f"{name}: {seconds:.1f} s (" + ", ".join(format_duration(step) for step in steps) + ");",
            f"loaders {limit_seconds * usage.core_count:.0f} core-seconds, so the limit is {limit_seconds:.1f} s",
            f"on all {usage.core_count} worker cores and {2 * limit_seconds:.1f} s on half of them",
        )


def format_duration(step: Step) -> str:
    return f"{step.name.rpartition(': ')[2]} {step.end_time - step.start_time:.1f}"


def print_time_table(trace: NightTrace, first_step_text: str) -> None:
    """Prints each load, and the details of the steps from the first one whose name contains first_step_text."""
    print_load_limits(trace)
    print("Usage is until 90% of the hosts have finished. Thread pools: CPU time (mean runnable/on disk/asleep)")
    for step in itertools.dropwhile(lambda step: first_step_text not in step.name, trace.steps):
        if step.end_time - step.start_time >= MINIMUM_STEP_SECONDS:
            print_step(trace, step)
