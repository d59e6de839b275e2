"""Measures one cost that grows with a cluster's data, at a given size. It checks the answers, and prints JSON.

Run a case at its default --scale and at ten times that. Budgets and shards are shrunk until the counts of tasks, files
and shards are those of a much larger cluster.
"""

import argparse
import contextlib
import json
import os
import random
import re
import signal
import subprocess
import time
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import psycopg
from booking_driver import run_program
from local_cluster import LocalCluster, read_cpu_seconds, run_local_cluster, sum_metric

MEBIBYTE = 1 << 20
TABLE = "CREATE TABLE rates (id bigint PRIMARY KEY, price bigint, note text)"
# Sparse keys need Bloom filters, as the keys of a refresh do.
KEY_STEP = 1009
Figures = dict[str, Any]


@dataclass
class Benchmark:
    executable: Path
    directory: Path
    scale: float

    @contextlib.contextmanager
    def start_cluster(self, *settings: str, page_server_count: int = 3) -> Iterator[LocalCluster]:
        options = [f"--page-servers={page_server_count}", "--loaders=3", "--scan-workers=1", "--standbys=0"]
        # Other work on the machine would otherwise starve the bulk threads, whose priority is idle.
        all_settings = ["thread_count=2", "disable_isolation=1", *settings]
        with run_local_cluster(self.executable, self.directory, options, all_settings) as cluster:
            run_sql(cluster, TABLE)
            yield cluster


def run_sql(cluster: LocalCluster, statement: str, endpoint: str = "primary") -> list[tuple[Any, ...]]:
    with psycopg.connect(cluster.get_status()[f"{endpoint}_url"], autocommit=True) as connection:
        cursor = connection.execute(statement)
        return cursor.fetchall() if cursor.description else []


def wait_until(predicate: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + 600
    while not predicate():
        assert time.monotonic() < deadline, f"timed out after 600 s waiting until {description}"
        time.sleep(0.2)


def wait_for_merges(cluster: LocalCluster) -> None:
    wait_until(lambda: sum_metric(cluster.get_status(), "page_server", "pending_compactions") == 0, "merges have ended")


def write_lines(cluster: LocalCluster, header: str, lines: Iterable[str]) -> Path:
    path = cluster.directory / "import/rates.csv"
    with path.open("w") as file:
        file.write(f"{header}\n")
        file.writelines(lines)
    return path


def load_file(cluster: LocalCluster, path: Path, *options: str) -> None:
    cluster.run_command("load", "--table=rates", *options, path)
    path.unlink()


def load_lines(cluster: LocalCluster, header: str, lines: Iterable[str], *options: str) -> None:
    load_file(cluster, write_lines(cluster, header, lines), *options)


def write_rows(cluster: LocalCluster, row_count: int, note_bytes: int = 0) -> Path:
    """Writes the rows in a scattered order. The price of a row is its number."""
    numbers = (index * 2_147_483_647 % row_count for index in range(row_count))
    lines = (f"{number * KEY_STEP},{number},{random.randbytes(note_bytes // 2).hex()}\n" for number in numbers)
    return write_lines(cluster, "id,price,note", lines)


def load_rows(cluster: LocalCluster, row_count: int, note_bytes: int = 0) -> None:
    load_file(cluster, write_rows(cluster, row_count, note_bytes))
    check_prices(cluster, row_count)


def start_load(cluster: LocalCluster, *arguments: object) -> subprocess.Popen[str]:
    command = [cluster.executable, "load", f"--cluster={cluster.directory}/cluster.toml", *map(str, arguments)]
    return subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)


def wait_for_load(load: subprocess.Popen[str]) -> str:
    """Returns its notices."""
    notices = load.communicate()[1]
    assert load.returncode == 0, notices
    return notices


def kill_page_server(cluster: LocalCluster) -> None:
    os.kill(list_nodes(cluster.get_status(), "page_server")[0]["pid"], signal.SIGKILL)
    wait_until(lambda: not list_nodes(cluster.get_status(), "page_server")[0]["pid"], "page-1 has exited")


def start_page_server(cluster: LocalCluster) -> None:
    run_program(cluster.executable, "cluster", "start", f"--dir={cluster.directory}", "page-1")


def check_prices(cluster: LocalCluster, row_count: int, increment_count: int = 0, table: str = "rates") -> None:
    rows = run_sql(cluster, f"SELECT count(*), sum(price) FROM {table}", "scan")
    expected_rows = [(row_count, row_count * (row_count - 1) // 2 + increment_count)]
    assert rows == expected_rows, f"the scan returned {rows} instead of {expected_rows}"


def list_nodes(status: dict[str, Any], role: str) -> list[dict[str, Any]]:
    return [node for node in status["nodes"] if node["role"] == role]


def get_peak_mebibytes(cluster: LocalCluster, role: str) -> int:
    return (
        max(node["usage"]["peak_memory_bytes"] for node in list_nodes(cluster.get_status("--usage"), role)) // MEBIBYTE
    )


def measure_updates(cluster: LocalCluster, row_count: int, seconds: int) -> Figures:
    """The costs of 2,000 random updates per second."""
    script = cluster.directory / "update.sql"
    script.write_text(
        f"\\set id random(0, {row_count - 1}) * {KEY_STEP}\nUPDATE rates SET price = price + 1 WHERE id = :id;\n"
    )
    status = cluster.get_status("--usage")
    roles = ("primary", "log_node", "page_server", "controller")

    def sum_cpu_seconds(role: str) -> float:
        return sum(read_cpu_seconds(node["pid"]) for node in list_nodes(status, role))

    initial_seconds = {role: sum_cpu_seconds(role) for role in roles}
    options = ["--no-vacuum", "--protocol=prepared", "--client=20", "--rate=2000", f"--transactions={100 * seconds}"]
    run_program("pgbench", *options, f"--file={script}", status["primary_url"])
    figures = {f"{role}_cpu_seconds": round(sum_cpu_seconds(role) - initial_seconds[role], 2) for role in roles}
    final_status = cluster.get_status("--usage")
    written_bytes = [sum_metric(each, "page_server", "disk_written_bytes") for each in (status, final_status)]
    sent_bytes = [list_nodes(each, "primary")[0]["usage"]["network_sent_bytes"] for each in (status, final_status)]
    check_prices(cluster, row_count, 2000 * seconds)
    return figures | {
        "shards": status["shards"],
        "page_server_written_megabytes": round((written_bytes[1] - written_bytes[0]) / 1e6, 1),
        "primary_sent_megabytes": round((sent_bytes[1] - sent_bytes[0]) / 1e6, 1),
    }


def measure_metadata(benchmark: Benchmark) -> Figures:
    """The memory of a page server with a budget of 48 MiB, and what it reads before it serves after a restart."""
    row_count = int(2_000_000 * benchmark.scale)
    budgets = [f"page_server.cache_bytes={16 * MEBIBYTE}", f"page_server.memory_bytes={32 * MEBIBYTE}"]
    with benchmark.start_cluster(*budgets, page_server_count=1) as cluster:
        run_sql(cluster, "CREATE INDEX ON rates (price)")
        load_rows(cluster, row_count)
        wait_for_merges(cluster)
        time.sleep(6)
        kill_page_server(cluster)
        start_page_server(cluster)
        time.sleep(2)
        [server] = list_nodes(cluster.get_status(), "page_server")
        resident_pages, file_pages = map(int, Path(f"/proc/{server['pid']}/statm").read_text().split()[1:3])
        check_prices(cluster, row_count)
        return {
            "rows": row_count,
            "read_megabytes": round(server["metrics"]["disk_read_bytes"] / 1e6, 1),
            "anonymous_mebibytes": (resident_pages - file_pages) * os.sysconf("SC_PAGESIZE") // MEBIBYTE,
            "metadata_cache_bytes": server["metrics"].get("metadata_cache_bytes"),
        }


def measure_shuffle(benchmark: Benchmark) -> Figures:
    """The time and peak memory of a load whose loaders have 2 MiB, and so 128 times the default number of splits."""
    row_count = int(500_000 * benchmark.scale)
    with benchmark.start_cluster(
        f"loader.memory_bytes={2 * MEBIBYTE}", f"page_server.cache_bytes={16 * MEBIBYTE}"
    ) as cluster:
        path = write_rows(cluster, row_count, note_bytes=60)
        start_time = time.monotonic()
        load_file(cluster, path)
        seconds = time.monotonic() - start_time
        cpu_seconds = sum(read_cpu_seconds(node["pid"]) for node in list_nodes(cluster.get_status(), "loader"))
        check_prices(cluster, row_count)
        segment_count = sum_metric(cluster.get_status(), "loader", "built_segments")
        roles = ("loader", "page_server", "controller")
        peaks = {f"{role}_peak_mebibytes": get_peak_mebibytes(cluster, role) for role in roles}
        times = {"load_seconds": round(seconds, 1), "loader_cpu_seconds": round(cpu_seconds, 1)}
        return {"rows": row_count, "segments": segment_count} | times | peaks


def measure_resumption(benchmark: Benchmark) -> Figures:
    """Four concurrent loads of 2,000 times --scale splits each, whose commands are killed while they build."""
    row_count = int(420_000 * benchmark.scale)
    tables = [f"rates_{index}" for index in range(4)]
    with benchmark.start_cluster(f"loader.memory_bytes={MEBIBYTE // 4}") as cluster:

        def start_loads() -> list[subprocess.Popen[str]]:
            options = ["--on-workers", "--on-conflict=replace", "--resume-window=600", path]
            return [start_load(cluster, f"--table={table}", f"--label={table}", *options) for table in tables]

        def read_metric(role: str, name: str) -> int:
            return sum_metric(cluster.get_status(), role, name)

        for table in tables:
            run_sql(cluster, f"{TABLE.replace('rates', table)}; INSERT INTO {table} VALUES (0)")
        path = write_rows(cluster, row_count, note_bytes=60)
        with psycopg.connect(cluster.get_status()["primary_url"]) as blocker:
            blocker.execute(f"SELECT FROM {', '.join(tables)} FOR UPDATE")  # so that the fastest cannot publish
            loads = start_loads()
            # A complete load stages about 90 bytes for each row, in both copies.
            half_bytes = len(tables) * row_count * 45
            wait_until(lambda: read_metric("page_server", "staged_bytes") > half_bytes, "half is built")
            for load in loads:
                load.kill()
                assert load.wait() == -signal.SIGKILL, load.communicate()[1]
            time.sleep(11)  # until a pending publish has timed out
        notices = [wait_for_load(load) for load in start_loads()]
        matches = [re.search(r"(\d+) rows are parsed and (\d+) are built", notice) for notice in notices]
        for table in tables:
            check_prices(cluster, row_count, table=table)
        return {
            "rows": row_count,
            "segments": read_metric("loader", "built_segments"),
            "reused_parsed_and_built_rows": [match and list(map(int, match.groups())) for match in matches],
            "controller_peak_mebibytes": get_peak_mebibytes(cluster, "controller"),
        }


def measure_footers(benchmark: Benchmark) -> Figures:
    """The start of a page server with 800 times --scale segments, and the disk reads of its row misses."""
    row_count = int(2_400_000 * benchmark.scale)
    read_count = 2000
    settings = [f"loader.memory_bytes={2 * MEBIBYTE}", "scrub_interval_ms=3600000"]
    with benchmark.start_cluster(*settings, page_server_count=1) as cluster:

        def read_metric(name: str) -> int:
            return sum_metric(cluster.get_status(), "page_server", name)

        def read_rows(count: int) -> None:
            for number in random.sample(range(row_count), count):
                row = connection.execute("SELECT price FROM rates WHERE id = %s", [number * KEY_STEP]).fetchone()
                assert row == (number,), f"row {number} is {row}"

        load_rows(cluster, row_count, note_bytes=60)
        wait_for_merges(cluster)
        time.sleep(6)
        with psycopg.connect(cluster.get_status()["primary_url"], autocommit=True) as connection:
            kill_page_server(cluster)
            start_time = time.monotonic()
            start_page_server(cluster)
            read_rows(1)
            seconds = time.monotonic() - start_time
            time.sleep(10)
            initial_counts = {name: read_metric(name) for name in ("cache_misses", "metadata_reads")}
            read_rows(read_count)
        figures = {
            f"{name}_per_row": (read_metric(name) - count) / read_count for name, count in initial_counts.items()
        }
        segment_count = len(list(cluster.directory.glob("data/page-1/segments/*.segment")))
        return {"segments": segment_count, "first_row_seconds": round(seconds, 2)} | figures


def measure_seals(benchmark: Benchmark) -> Figures:
    """The publish of a sealed load into about 300 times --scale shards, after the repair of a lost page server."""
    row_count = 2_000_000
    shard_bytes = int(100_000 / benchmark.scale)
    settings = [f"minimum_shard_bytes={shard_bytes}", f"maximum_shard_bytes={2 * shard_bytes}"]
    settings += [f"loader.memory_bytes={8 * MEBIBYTE}", "publish_timeout_ms=600000", "page_server_timeout_ms=5000"]
    with benchmark.start_cluster(*settings, page_server_count=4) as cluster:

        def is_sealed() -> bool:
            loads = run_program(cluster.executable, "loads", "list", f"--cluster={cluster.directory}/cluster.toml")
            return "sealed" in loads

        load_rows(cluster, row_count, note_bytes=16)
        with psycopg.connect(cluster.get_status()["primary_url"]) as blocker:
            blocker.execute("SELECT FROM rates WHERE id = 0 FOR UPDATE")
            load = start_load(cluster, "--table=rates", "--on-conflict=replace", write_rows(cluster, row_count, 16))
            wait_until(is_sealed, "the load is sealed")
            kill_page_server(cluster)
            start_time = time.monotonic()
            wait_until(lambda: list_nodes(cluster.get_status(), "page_server")[0]["replicas"] == 0, "it is replaced")
            repair_seconds = time.monotonic() - start_time
            assert is_sealed(), "the repair has removed the seal"
        wait_for_load(load)
        publish_seconds = time.monotonic() - start_time - repair_seconds
        check_prices(cluster, row_count)
        times = {"repair_seconds": round(repair_seconds, 1), "publish_seconds": round(publish_seconds, 1)}
        return {"shards": cluster.get_status()["shards"]} | times


def measure_scrubbing(benchmark: Benchmark) -> Figures:
    """The bytes that a page server verifies in one pass, if it is killed in the middle of that pass."""
    row_count = int(1_000_000 * benchmark.scale)
    settings = [f"loader.memory_bytes={8 * MEBIBYTE}", "scrub_interval_ms=3000"]
    with benchmark.start_cluster(*settings, page_server_count=1) as cluster:

        def read_metric(name: str) -> int:
            return sum_metric(cluster.get_status(), "page_server", name)

        load_rows(cluster, row_count, note_bytes=60)
        wait_for_merges(cluster)
        stored_bytes = read_metric("stored_bytes")
        kill_page_server(cluster)
        # The next pass then covers all files.
        (cluster.directory / "data/page-1/scrub-position").unlink(missing_ok=True)
        start_page_server(cluster)
        wait_until(lambda: read_metric("scrubbed_bytes") > stored_bytes / 2, "half is scrubbed")
        scrubbed_bytes = read_metric("scrubbed_bytes")
        kill_page_server(cluster)
        start_page_server(cluster)
        wait_until(lambda: read_metric("scrub_passes") > 0, "the pass has ended")
        scrubbed_bytes += read_metric("scrubbed_bytes")
        check_prices(cluster, row_count)
        return {"stored_megabytes": round(stored_bytes / 1e6, 1), "scrubbed_megabytes": round(scrubbed_bytes / 1e6, 1)}


def measure_shards(benchmark: Benchmark) -> Figures:
    """The cost of the same updates on about 11 times --scale shards."""
    row_count = 4_000_000
    shard_bytes = int(5_600_000 / benchmark.scale)
    settings = [f"minimum_shard_bytes={shard_bytes}", f"maximum_shard_bytes={2 * shard_bytes}"]
    # A load samples keys per partition, and small partitions yield enough of them for tiny shards.
    with benchmark.start_cluster(*settings, f"loader.memory_bytes={8 * MEBIBYTE}") as cluster:
        load_rows(cluster, row_count, note_bytes=16)
        time.sleep(10)
        wait_for_merges(cluster)
        return measure_updates(cluster, row_count, seconds=90)


def measure_tables(benchmark: Benchmark) -> Figures:
    """The restart of a cluster whose tables have one row each."""
    table_count = int(1000 * benchmark.scale)
    with benchmark.start_cluster() as cluster:
        with psycopg.connect(cluster.get_status()["primary_url"], autocommit=True) as connection:
            for index in range(table_count):
                connection.execute(f"CREATE TABLE t{index} (id int PRIMARY KEY); INSERT INTO t{index} VALUES ({index})")
        subprocess.run(
            [benchmark.executable, "cluster", "down", f"--dir={cluster.directory}"], check=True, capture_output=True
        )
        start_time = time.monotonic()
        run_program(benchmark.executable, "cluster", "up", f"--dir={cluster.directory}")
        assert run_sql(cluster, f"TABLE t{table_count - 1}") == [(table_count - 1,)]
        seconds = time.monotonic() - start_time
        cpu_seconds = {node["name"]: round(read_cpu_seconds(node["pid"]), 1) for node in cluster.get_status()["nodes"]}
        return {"tables": table_count, "restart_seconds": round(seconds, 1), "cpu_seconds": cpu_seconds}


def measure_deletes(benchmark: Benchmark) -> Figures:
    """The first row in key order after a load has deleted all rows but the last 1,000."""
    deleted_count = int(2_400_000 * benchmark.scale)
    with benchmark.start_cluster() as cluster:
        load_rows(cluster, deleted_count + 1000)
        load_lines(cluster, "id", (f"{number * KEY_STEP}\n" for number in range(deleted_count)), "--mode=delete")
        start_time = time.monotonic()
        wait_for_merges(cluster)
        merge_seconds = time.monotonic() - start_time
        milliseconds = []
        with psycopg.connect(cluster.get_status()["primary_url"], autocommit=True) as connection:
            for _ in range(3):
                start_time = time.monotonic()
                row = connection.execute("SELECT id FROM rates ORDER BY id LIMIT 1").fetchone()
                milliseconds.append(round((time.monotonic() - start_time) * 1000, 1))
                assert row == (deleted_count * KEY_STEP,), f"the first row is {row}"
        return {
            "deleted_rows": deleted_count,
            "merge_seconds": round(merge_seconds, 1),
            "query_milliseconds": milliseconds,
        }


def measure_sweep(benchmark: Benchmark) -> Figures:
    """The table scans with which 3 times --scale page servers sweep an index after one delete load."""
    row_count = 2_000_000
    with benchmark.start_cluster("minimum_shard_bytes=100000", page_server_count=int(3 * benchmark.scale)) as cluster:

        def read_metric(name: str) -> int:
            return sum_metric(cluster.get_status(), "page_server", name)

        run_sql(cluster, "CREATE INDEX ON rates (price)")
        load_lines(
            cluster, "id,price", (f"{number * KEY_STEP},{number * 7919 % row_count}\n" for number in range(row_count))
        )
        run_sql(cluster, "SELECT sum(id), sum(price) FROM rates", "scan")
        table_scan_bytes = read_metric("scan_sent_bytes")
        load_lines(cluster, "id", (f"{number * KEY_STEP}\n" for number in range(50_000)), "--mode=delete")
        wait_until(lambda: read_metric("swept_index_entries") >= 49_000, "the index is swept")
        time.sleep(30)
        table_scans = read_metric("scan_sent_bytes") / table_scan_bytes - 1
        assert run_sql(cluster, "SELECT count(*) FROM rates WHERE price < 50000") == run_sql(
            cluster, "SELECT count(*) FROM rates WHERE price + 0 < 50000", "scan"
        )
        return {"table_scans": round(table_scans, 1), "swept_entries": read_metric("swept_index_entries")}


def measure_fan_out(benchmark: Benchmark) -> Figures:
    """The cost of the same updates with 12 times --scale page servers."""
    row_count = 1_000_000
    settings = [
        "minimum_shard_bytes=20000",
        f"page_server.cache_bytes={16 * MEBIBYTE}",
        f"loader.memory_bytes={8 * MEBIBYTE}",
    ]
    with benchmark.start_cluster(*settings, page_server_count=round(12 * benchmark.scale)) as cluster:
        load_rows(cluster, row_count)
        time.sleep(10)
        return measure_updates(cluster, row_count, seconds=30)


CASES = {
    "metadata": measure_metadata,
    "shuffle": measure_shuffle,
    "resumption": measure_resumption,
    "footers": measure_footers,
    "seals": measure_seals,
    "scrubbing": measure_scrubbing,
    "shards": measure_shards,
    "tables": measure_tables,
    "deletes": measure_deletes,
    "sweep": measure_sweep,
    "fan-out": measure_fan_out,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=CASES)
    parser.add_argument("directory", type=Path, help="a new directory for the cluster")
    parser.add_argument("--executable", type=Path, default=Path("build/install/bin/sidedb"))
    parser.add_argument("--scale", type=float, default=1)
    arguments = parser.parse_args()
    figures = CASES[arguments.case](Benchmark(arguments.executable, arguments.directory, arguments.scale))
    print(json.dumps({"case": arguments.case, "scale": arguments.scale} | figures))


if __name__ == "__main__":
    main()
