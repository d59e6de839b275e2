"""A local cluster for a benchmark, driven through the command line of a given executable."""

import contextlib
import json
import os
import shutil
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from booking_driver import run_program

# 22.5% of a row's 117 stored bytes, in 2 copies.
PAGE_CACHE_BYTES_PER_ROW = 52
# Of all scan workers together: under a tenth of a row's 117 stored bytes.
WORKER_CACHE_BYTES_PER_ROW = 11


@dataclass
class LocalCluster:
    executable: Path
    directory: Path

    def run_command(self, subcommand: str, *arguments: object) -> str:
        return run_program(self.executable, subcommand, f"--cluster={self.directory}/cluster.toml", *arguments)

    def get_status(self, *options: str) -> dict[str, Any]:
        return json.loads(self.run_command("status", "--json", *options))


def sum_metric(status: dict[str, Any], role: str, name: str) -> int:
    return sum(node["metrics"].get(name, 0) for node in status["nodes"] if node["role"] == role)


def read_cpu_seconds(process_id: int) -> float:
    """Includes the threads that have ended."""
    return time.clock_gettime(~process_id << 3 | 2)  # Linux's clock_getcpuclockid()


def format_page_cache_setting(table_rows: int, page_server_count: int) -> str:
    return f"page_server.cache_bytes={PAGE_CACHE_BYTES_PER_ROW * table_rows // page_server_count}"


@contextlib.contextmanager
def run_local_cluster(
    executable: Path, directory: Path, options: list[str], settings: list[str]
) -> Iterator[LocalCluster]:
    """options and settings are those of `cluster up`. Afterwards directory keeps the node logs, but not the data."""
    directory.mkdir(parents=True)
    # Otherwise the kernel may write earlier programs' files during the run, and commits wait behind them.
    os.sync()
    try:
        run_program(executable, "cluster", "up", f"--dir={directory}", *options, *(f"--set={s}" for s in settings))
        yield LocalCluster(executable, directory)
    finally:
        subprocess.run([executable, "cluster", "down", f"--dir={directory}"], stdout=subprocess.DEVNULL)
        for name in ("data", "import"):
            shutil.rmtree(directory / name, ignore_errors=True)
