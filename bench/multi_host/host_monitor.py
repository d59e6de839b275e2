"""Samples one host's CPU, memory, disk and network use, and the threads and memory of its nodes."""

import collections
import contextlib
import json
import os
import random
import re
import shutil
import time
from pathlib import Path
from subprocess import Popen
from typing import Any, TextIO

CPU_STATES = ["user", "nice", "system", "idle", "io_wait", "interrupt", "soft_interrupt", "stolen"]
SECTOR_BYTES = 512


def read_kibibyte_fields(path: Path) -> dict[str, int]:
    """Returns the fields of path that are in kB, in bytes."""
    fields = (line.split() for line in path.read_text().splitlines() if line.endswith(" kB"))
    return {name.rstrip(":"): int(value) << 10 for name, value, _ in fields}


def read_disk_counters(directory: Path) -> dict[str, int]:
    """Empty if no block device holds directory."""
    device = directory.stat().st_dev
    for fields in map(str.split, Path("/proc/diskstats").read_text().splitlines()):
        if os.makedev(int(fields[0]), int(fields[1])) == device:
            return {
                "read_bytes": int(fields[5]) * SECTOR_BYTES,
                "written_bytes": int(fields[9]) * SECTOR_BYTES,
                "busy_ms": int(fields[12]),
            }
    return {}


def read_network_counters() -> dict[str, dict[str, int]]:
    counters = {}
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        interface, _, text = line.partition(":")
        values = [int(value) for value in text.split()]
        if values[0]:
            counters[interface.strip()] = {"sent_bytes": values[8], "packets": values[1] + values[9]}
    return counters


def sample_threads(processes: dict[str, Popen[bytes]]) -> dict[str, dict[str, int]]:
    """By ROLE/POOL: the CPU ticks so far, and how many threads are runnable, in a disk request, and asleep."""
    pools: dict[str, collections.Counter[str]] = collections.defaultdict(collections.Counter)
    for node_name, process in processes.items():
        with contextlib.suppress(OSError):  # the process or one of its threads has exited
            for thread_id in os.listdir(f"/proc/{process.pid}/task"):
                with open(f"/proc/{process.pid}/task/{thread_id}/stat") as file:
                    thread_name, _, text = file.read().partition("(")[2].rpartition(") ")
                fields = text.split()
                pool = pools[f"{node_name.split('-')[0]}/{re.sub(r'-?[0-9]+$', '', thread_name)}"]
                pool["ticks"] += int(fields[11]) + int(fields[12])
                pool[{"R": "runnable", "D": "disk"}.get(fields[0], "asleep")] += 1
    return {name: pool for name, pool in pools.items() if pool["ticks"]}


def sample_host(data_directory: Path, processes: dict[str, Popen[bytes]]) -> dict[str, Any]:
    running = {name: process for name, process in processes.items() if process.poll() is None}
    return {
        "unix_time": round(time.time(), 2),
        "cpu_ticks": dict(zip(CPU_STATES, map(int, Path("/proc/stat").read_text().split()[1:9]), strict=True)),
        "disk": read_disk_counters(data_directory),
        "network": read_network_counters(),
        "threads": sample_threads(running),
        "available_memory_bytes": read_kibibyte_fields(Path("/proc/meminfo"))["MemAvailable"],
        "free_disk_bytes": shutil.disk_usage(data_directory).free,
        "peak_memory_bytes": {
            name: read_kibibyte_fields(Path(f"/proc/{process.pid}/status")).get("VmHWM", 0)
            for name, process in running.items()
        },
        "exit_codes": {name: process.returncode for name, process in processes.items() if process.returncode},
    }


def monitor_host(data_directory: Path, processes: dict[str, Popen[bytes]], output: TextIO) -> None:
    """Writes about one JSON line each second, until all processes have exited."""
    while True:
        is_last_sample = all(process.poll() is not None for process in processes.values())
        print(json.dumps(sample_host(data_directory, processes), separators=(",", ":")), file=output, flush=True)
        if is_last_sample:
            return
        time.sleep(random.uniform(0.7, 1.3))  # a fixed interval could stay in phase with a node's timer
