"""A local cluster of the reference shape, and the resources that its processes use."""

import contextlib
import csv
import dataclasses
import io
import os
import resource
import shutil
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import support.cluster
from local_cluster import read_cpu_seconds
from support.cluster import Cluster, run_program, run_psql, wait_until

PAGE_SERVER_COUNT = 12
# Outside the ephemeral ports, also on a machine that has widened their range.
BASE_PORT = 9_000
MEMORY_DIRECTORY = Path("/dev/shm")
MINIMUM_INPUT_SPACE_BYTES = 8 << 30


@dataclasses.dataclass
class Usage:
    seconds: float
    cpu_seconds: float
    read_bytes: float
    written_bytes: float

    @staticmethod
    def add_usages(usages: list["Usage"]) -> "Usage":
        return Usage(*map(sum, zip(*map(dataclasses.astuple, usages), strict=True)))

    def format_per_row(self, row_count: int) -> str:
        return (
            f"{self.seconds:.1f} s, {row_count / self.seconds / 1e6:.2f}M rows/s, "
            f"{self.cpu_seconds / row_count * 1e6:.2f} us CPU/row, "
            f"disk read {self.read_bytes / row_count:.0f} + written {self.written_bytes / row_count:.0f} B/row"
        )


def read_process_field(process_id: int, file_name: str, field: str) -> int:
    return int(Path(f"/proc/{process_id}/{file_name}").read_text().split(f"\n{field}:")[1].split()[0])


class MeasuredCluster(Cluster):
    def start(self, *options: str) -> None:
        self.executable = support.cluster.SIDEDB
        run_program(self.executable, "cluster", "up", "--dir", self.directory, *options)
        status = self.get_status()
        self.primary_url, self.scan_url = status["primary_url"], status["scan_url"]
        self.process_ids = [node["pid"] for node in status["nodes"]]
        self.loader_ids = [node["pid"] for node in status["nodes"] if node["role"] == "loader"]

    def read_usage(self) -> Usage:
        children = resource.getrusage(resource.RUSAGE_CHILDREN)
        usage = Usage(0, children.ru_utime + children.ru_stime, 0, 0)
        for process_id in self.process_ids:
            usage.cpu_seconds += read_cpu_seconds(process_id)
            usage.read_bytes += read_process_field(process_id, "io", "read_bytes")
            usage.written_bytes += read_process_field(process_id, "io", "write_bytes")
        return usage

    def measure_usage(self, action: Callable[[], object]) -> Usage:
        """The CPU includes that of the programs that action runs."""
        before = self.read_usage()
        start_time = time.monotonic()
        action()
        seconds = time.monotonic() - start_time
        pairs = zip(dataclasses.astuple(before), dataclasses.astuple(self.read_usage()), strict=True)
        return dataclasses.replace(Usage(*(end - start for start, end in pairs)), seconds=seconds)

    def load_files(self, table: str, pattern: str, *options: str) -> Usage:
        return self.measure_usage(lambda: self.run_command("load", "--table", table, "--on-workers", *options, pattern))

    def take_loader_peak_mebibytes(self) -> int:
        """The greatest resident size of a loader since the previous call."""
        peak_kibibytes = max(read_process_field(process_id, "status", "VmHWM") for process_id in self.loader_ids)
        for process_id in self.loader_ids:
            Path(f"/proc/{process_id}/clear_refs").write_text("5")
        return peak_kibibytes >> 10

    def wait_for_compaction(self) -> None:
        def is_compacted() -> bool:
            time.sleep(0.25)  # a status request to every node costs CPU
            return not any(node["metrics"]["pending_compactions"] for node in self.list_nodes("page_server"))

        wait_until(is_compacted, "no compaction is pending", timeout=1200)

    def remove_input_files(self) -> None:
        for path in self.import_directory.iterdir():
            path.unlink()

    def query_rows(self, url: str, query: str) -> list[list[str]]:
        csv.field_size_limit(1 << 30)
        return list(csv.reader(io.StringIO(run_psql(url, "--csv", "--tuples-only", "-c", query))))

    def measure_read_p99(self, query: str, key_count: int) -> float:
        """In ms, on the primary, with :key drawn from 1 to key_count. The median of three runs."""
        script = self.directory / "read.pgbench"
        script.write_text(f"\\set key random(1, {key_count})\n{query};\n")
        percentiles = []
        for _ in range(3):
            options = ["-n", "-Mprepared", "-c2", "-t1000", "-l", f"--log-prefix={self.directory}/latency"]
            run_program("pgbench", *options, f"--file={script}", self.primary_url)
            (log,) = self.directory.glob("latency.*")
            latencies = sorted(int(line.split()[2]) for line in log.read_text().splitlines())
            log.unlink()
            percentiles.append(latencies[len(latencies) * 99 // 100] / 1e3)
        return sorted(percentiles)[1]


@contextlib.contextmanager
def start_cluster(directory: Path, loader_count: int, settings: list[str]) -> Iterator[MeasuredCluster]:
    cluster = MeasuredCluster(directory.resolve())
    directory.mkdir(parents=True)
    has_memory_space = shutil.disk_usage(MEMORY_DIRECTORY).free >= MINIMUM_INPUT_SPACE_BYTES
    if not has_memory_space:
        print(f"{MEMORY_DIRECTORY} is too small, so the input files share the cluster's disk")
    with tempfile.TemporaryDirectory(dir=MEMORY_DIRECTORY if has_memory_space else directory) as input_directory:
        try:
            shape = [f"--page-servers={PAGE_SERVER_COUNT}", f"--loaders={loader_count}", f"--base-port={BASE_PORT}"]
            cluster.start(*shape, *(f"--set={setting}" for setting in settings))
            cluster.import_directory.rmdir()
            cluster.import_directory.symlink_to(input_directory)
            os.sync()
            yield cluster
        finally:
            cluster.stop()
            shutil.rmtree(directory / "data", ignore_errors=True)
