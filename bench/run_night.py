"""Runs the booking night on a new local cluster of the reference shape, and prints its figures in a few lines.

Usage: python bench/run_night.py NEW_DIRECTORY [--set SETTING]... [options of `sidedb bench booking-night`]
"""

import argparse
import json
import os
import subprocess
from pathlib import Path
from typing import Any

from local_cluster import format_page_cache_setting, run_local_cluster

PAGE_SERVER_COUNT = 12
REFERENCE_SHAPE = [f"--page-servers={PAGE_SERVER_COUNT}", "--loaders=160", "--scan-workers=40"]
SUMMARY_KEYS = [
    ["achieved_rate", "failed_transactions", "failed_queries", "wrong_answers", "page_cache_percent"],
    ["p99_ratio", "commit_p99_ratio", "worst_window_p99_ms", "publish_second_p99_ms"],
    ["initial_load_rows_per_second", "load_rows_per_second", "scan_rows_per_second", "slowest_query_seconds"],
    ["stored_bytes_per_row", "final_stored_bytes_per_row"],
]


def print_summary(figures: dict[str, Any]) -> None:
    for keys in SUMMARY_KEYS:
        print(*(f"{key}={figures[key]}" for key in keys))
    for name, period in figures["periods"].items():
        latencies = [
            "/".join(str(period[f"{prefix}{percentile}_ms"]) for percentile in ("p50", "p99", "p999", "max"))
            for prefix in ("", "commit_")
        ]
        print(f"{name}: {period['seconds']} s, ms {latencies[0]}, commit {latencies[1]}", end=", ")
        print(f"page reads {period['page_read_percent']}%")
    for name in ("idle_roles", "loaded_roles"):
        roles = figures[name]
        print(f"{name}: cores", *(f"{role}={usage['cores']}" for role, usage in roles.items() if usage["cores"] > 0.05))
        print(f"  page servers read {roles['page_server']['disk_read_mb_per_second']} MB/s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("directory", type=Path, help="keeps the node logs, figures.json and report.html")
    parser.add_argument("--executable", type=Path, default="build/install/bin/sidedb")
    parser.add_argument("--table-rows", type=int, default=50_000_000)
    parser.add_argument("--set", action="append", default=[], help="a setting for `sidedb cluster up`")
    parser.add_argument("--first-client-core", type=int, default=0, help="keeps the clients off the lower cores")
    arguments, night_options = parser.parse_known_args()
    directory, executable = arguments.directory, arguments.executable
    settings = [format_page_cache_setting(arguments.table_rows, PAGE_SERVER_COUNT), *arguments.set]
    with run_local_cluster(executable, directory, REFERENCE_SHAPE, settings):
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[arguments.first_client_core :])
        night_options += [f"--cluster={directory}/cluster.toml", f"--table-rows={arguments.table_rows}"]
        night_options += [f"--report={directory}/report.html", "--json"]
        with open(directory / "figures.json", "wb") as file:
            subprocess.run([executable, "bench", "booking-night", *night_options], check=True, stdout=file)
    print_summary(json.loads((directory / "figures.json").read_text()))


if __name__ == "__main__":
    main()
