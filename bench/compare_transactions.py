"""Runs standard transaction benchmarks alternately on SideDB and on PostgreSQL with quorum commit.

Both primaries get the same cores. Each line has the transactions per second of every run, the ratio of the medians, and
the CPU time of SideDB's primary for a transaction. Clients connect without TLS.
"""

import argparse
import contextlib
import os
import re
import shutil
import statistics
import sys
from pathlib import Path

import booking_driver as driver
import psycopg
from local_cluster import read_cpu_seconds, run_local_cluster
from measure_postgres import Replicas, run_replicas

SYSBENCH_PREFIX = Path(sys.prefix).parent / "debian/usr"
ORDER_ENTRY_DIRECTORY = driver.WORKLOAD_DIRECTORY / "order_entry"
ORDER_ENTRY_WEIGHTS = {"new_order": 45, "payment": 43, "order_status": 4, "delivery": 4, "stock_level": 4}
WORKLOADS = ["sysbench", "pgbench-simple", "pgbench-extended", "pgbench-prepared", "order-entry"]


def run_sysbench(url: str, *options: str) -> str:
    libraries = f"{next(SYSBENCH_PREFIX.glob('lib/*-linux-gnu'))}:{sys.prefix}/lib"
    scripts = SYSBENCH_PREFIX / "share/sysbench"
    command = ["env", f"LD_LIBRARY_PATH={libraries}", f"LUA_PATH={scripts}/?.lua", "PGSSLMODE=disable"]
    command += [f"{SYSBENCH_PREFIX}/bin/sysbench"]
    command += [f"{scripts}/oltp_read_write.lua", "--db-driver=pgsql", "--tables=8", "--table-size=100000"]
    with psycopg.connect(url) as connection:
        info = connection.info
        command += [f"--pgsql-host={info.host}", f"--pgsql-port={info.port}", f"--pgsql-user={info.user}"]
        command += [f"--pgsql-password={info.password}", f"--pgsql-db={info.dbname}"]
    return driver.run_program(*command, *options)


def create_tables(url: str, workloads: list[str]) -> None:
    if "sysbench" in workloads:
        run_sysbench(url, "--threads=8", "prepare")
    if any(workload.startswith("pgbench") for workload in workloads):
        driver.run_program("pgbench", "--initialize", "--scale=16", "--quiet", url)
    if "order-entry" in workloads:
        driver.run_program(*driver.build_psql_command(url), f"--file={ORDER_ENTRY_DIRECTORY}/schema.sql")
    driver.run_sql(url, "ANALYZE")


def measure_rate(url: str, workload: str, client_count: int, seconds: int) -> float:
    if workload == "sysbench":
        output = run_sysbench(url, f"--threads={client_count}", f"--time={seconds}", "run")
        return float(re.findall(r"transactions: +\d+ +\(([\d.]+)", output)[0])
    options = [f"--client={client_count}", f"--jobs={min(client_count, 16)}", f"--time={seconds}", "--no-vacuum"]
    if workload == "order-entry":
        for name, weight in ORDER_ENTRY_WEIGHTS.items():
            options += [f"--file={ORDER_ENTRY_DIRECTORY}/{name}.pgbench@{weight}"]
    protocol = "prepared" if workload == "order-entry" else workload.removeprefix("pgbench-")
    return float(
        re.findall(r"tps = ([\d.]+)", driver.run_program("pgbench", f"--protocol={protocol}", *options, url))[0]
    )


def compare_servers(urls: dict[str, str], primary_process_id: int, arguments: argparse.Namespace) -> None:
    for workload in arguments.workloads:
        for url in urls.values():
            measure_rate(url, workload, max(arguments.clients), arguments.seconds)
        for client_count in arguments.clients:
            rates: dict[str, list[float]] = {name: [] for name in urls}
            start_cpu_seconds = read_cpu_seconds(primary_process_id)
            for _ in range(arguments.repeats):
                for name, url in urls.items():
                    rates[name].append(measure_rate(url, workload, client_count, arguments.seconds))
            cpu_seconds = read_cpu_seconds(primary_process_id) - start_cpu_seconds
            parts = [f"{name} {'/'.join(f'{rate:.0f}' for rate in rates[name])}" for name in urls]
            if "PostgreSQL" in urls:
                parts += [f"ratio {statistics.median(rates['SideDB']) / statistics.median(rates['PostgreSQL']):.2f}"]
            rate_sum = sum(rates["SideDB"]) + sum(rates.get("gateway", []))
            parts += [f"{cpu_seconds / rate_sum / arguments.seconds * 1e6:.0f} us"]
            print(f"{workload}, {client_count} clients: {', '.join(parts)}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("directory", type=Path, help="a new directory, which keeps SideDB's logs")
    parser.add_argument("--executable", type=Path, default=driver.DEFAULT_EXECUTABLE, help="of any release")
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=WORKLOADS, help="to run")
    parser.add_argument("--clients", type=driver.parse_integers, default="16,64,256", help="closed-loop")
    parser.add_argument("--seconds", type=int, default=5, help="of each run, and of one warm-up for each workload")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each server")
    parser.add_argument("--primary-cores", type=int, default=8, help="all other processes use the remaining ones")
    parser.add_argument("--postgres-port", type=int, default=15700, help="the first of three; 0 omits PostgreSQL")
    parser.add_argument("--gateway", action="store_true", help="also run each workload through SideDB's gateway")
    parser.add_argument("--set", action="append", default=[], help="a setting for `sidedb cluster up`")
    arguments = parser.parse_args()
    directory = arguments.directory.resolve()
    primary_cores, other_cores = driver.split_cores(arguments.primary_cores)
    settings = [f"first_core={len(primary_cores)}", f"core_count={len(other_cores)}", "primary.first_core=0"]
    settings += [f"primary.core_count={len(primary_cores)}", f"primary.thread_count={max(1, len(primary_cores) - 1)}"]
    settings += [f"primary.cache_bytes={4 << 30}", *arguments.set]
    with contextlib.ExitStack() as stack:
        status = stack.enter_context(
            run_local_cluster(arguments.executable, directory / "sidedb", [], settings)
        ).get_status()
        os.sched_setaffinity(0, other_cores)
        urls = {"SideDB": psycopg.conninfo.make_conninfo(status["primary_url"], sslmode="disable")}
        create_tables(urls["SideDB"], arguments.workloads)
        if arguments.gateway:
            urls["gateway"] = psycopg.conninfo.make_conninfo(status["stable_primary_url"], sslmode="disable")
        if arguments.postgres_port:
            (directory / "postgres").mkdir()
            stack.callback(shutil.rmtree, directory / "postgres")
            replicas = Replicas(directory / "postgres", arguments.postgres_port)
            urls["PostgreSQL"] = replicas.url
            stack.enter_context(
                run_replicas(
                    replicas, primary_cores, other_cores, lambda: create_tables(replicas.url, arguments.workloads)
                )
            )
        primary = next(node for node in status["nodes"] if "recent_version_bytes" in node["metrics"])
        compare_servers(urls, primary["pid"], arguments)


if __name__ == "__main__":
    main()
