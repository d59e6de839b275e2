"""Samples one host's CPU, memory, disk and network use, and the memory of its nodes."""

import json
import shutil
import time
from pathlib import Path
from subprocess import Popen
from typing import Any, TextIO

SAMPLE_INTERVAL_SECONDS = 5


def read_kibibyte_fields(path: Path) -> dict[str, int]:
    """Returns the fields of path that are in kB, in bytes."""
    fields = (line.split() for line in path.read_text().splitlines() if line.endswith(" kB"))
    return {name.rstrip(":"): int(value) << 10 for name, value, _ in fields}


def sample_host(data_directory: Path, processes: dict[str, Popen[bytes]]) -> dict[str, Any]:
    user, nice, system, idle, io_wait, interrupt, soft_interrupt, steal = map(
        int, Path("/proc/stat").read_text().split()[1:9]
    )
    interfaces = [line.split(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    counters = {name.strip(): [int(value) for value in values.split()] for name, values in interfaces}
    return {
        "unix_time": round(time.time(), 1),
        "busy_ticks": user + nice + system + interrupt + soft_interrupt,
        "idle_ticks": idle + io_wait,
        "steal_ticks": steal,
        "available_memory_bytes": read_kibibyte_fields(Path("/proc/meminfo"))["MemAvailable"],
        "free_disk_bytes": shutil.disk_usage(data_directory).free,
        "received_and_sent_bytes": {name: [values[0], values[8]] for name, values in counters.items() if values[0]},
        "peak_memory_bytes": {
            name: read_kibibyte_fields(Path(f"/proc/{process.pid}/status")).get("VmHWM", 0)
            for name, process in processes.items()
            if process.poll() is None
        },
        "exit_codes": {name: process.returncode for name, process in processes.items() if process.returncode},
    }


def monitor_host(data_directory: Path, processes: dict[str, Popen[bytes]], output: TextIO) -> None:
    """Writes one JSON line for each sample, until all processes have exited."""
    while True:
        is_last_sample = all(process.poll() is not None for process in processes.values())
        print(json.dumps(sample_host(data_directory, processes)), file=output, flush=True)
        if is_last_sample:
            return
        time.sleep(SAMPLE_INTERVAL_SECONDS)
