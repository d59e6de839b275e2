"""Prints the latency of single-row updates on the primary before, during and after a large COPY into it.

Usage: PYTHONPATH=tests python bench/measure_copy_isolation.py NEW_DIRECTORY ROW_COUNT
"""

import shutil
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support.cluster import Cluster

UPDATER_COUNT = 4
UPDATE_INTERVAL_SECONDS = 0.004
COPY_CHUNK_BYTES = 1 << 16
SCHEMA = f"""
    CREATE TABLE accounts (id int PRIMARY KEY, branch int, balance int, filler char(84));
    CREATE TABLE counters (id int PRIMARY KEY, total int);
    INSERT INTO counters SELECT i, 0 FROM generate_series(0, {UPDATER_COUNT}) i"""


def run_updates(cluster: Cluster, counter_id: int, stop_event: threading.Event) -> list[tuple[float, float]]:
    """Returns the start time and the latency of each update, in seconds."""
    samples = []
    with cluster.connect_primary() as connection:
        while not stop_event.wait(UPDATE_INTERVAL_SECONDS):
            start_time = time.monotonic()
            connection.execute("UPDATE counters SET total = total + 1 WHERE id = %s", [counter_id])
            samples.append((start_time, time.monotonic() - start_time))
    return samples


def print_measurements(cluster: Cluster, row_count: int) -> None:
    data = "".join(f"{i}\t{i % 10}\t0\t\n" for i in range(row_count)).encode()
    stop_event = threading.Event()
    intervals = {}
    with cluster.connect_primary() as connection, ThreadPoolExecutor(UPDATER_COUNT) as executor:

        def copy_rows() -> None:
            connection.execute("BEGIN")
            with connection.cursor().copy("COPY accounts FROM STDIN") as copy:
                for offset in range(0, len(data), COPY_CHUNK_BYTES):
                    copy.write(data[offset : offset + COPY_CHUNK_BYTES])

        phases = {
            "Before": lambda: time.sleep(1),
            "COPY": copy_rows,
            "COMMIT": connection.commit,
            "After": lambda: time.sleep(2),
        }
        connection.execute(SCHEMA)
        futures = [executor.submit(run_updates, cluster, i, stop_event) for i in range(UPDATER_COUNT)]
        try:
            for name, run_phase in phases.items():
                start_time = time.monotonic()
                run_phase()
                intervals[name] = (start_time, time.monotonic())
        finally:
            stop_event.set()
    samples = [sample for future in futures for sample in future.result()]
    print("| Phase | Duration, s | p99, ms | Maximum, ms |\n| --- | --- | --- | --- |")
    for name, (start_time, end_time) in intervals.items():
        latencies = sorted(latency * 1000 for sample_time, latency in samples if start_time <= sample_time < end_time)
        p99 = latencies[len(latencies) * 99 // 100]
        print(f"| {name} | {end_time - start_time:.2f} | {p99:.1f} | {latencies[-1]:.1f} |")


def main() -> None:
    cluster = Cluster(Path(sys.argv[1]))
    try:
        cluster.start()
        print_measurements(cluster, int(sys.argv[2]))
    finally:
        cluster.stop()
        shutil.rmtree(cluster.directory / "data", ignore_errors=True)


if __name__ == "__main__":
    main()
