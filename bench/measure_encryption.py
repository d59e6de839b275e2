"""Measures the CPU time that TLS and privilege checks add to a transaction and to a scan. Prints JSON lines.

Usage: PYTHONPATH=tests python bench/measure_encryption.py NEW_DIRECTORY

Two clusters take turns. Both listen on ::1, which nodes reach over TCP, as they do between machines, and which needs no
credentials. Only the second has credentials, so only its nodes encrypt.
"""

import contextlib
import json
import sys
from collections.abc import Callable
from pathlib import Path

from support.cluster import Cluster, run_program, run_psql

ROUND_COUNT = 5
ACCOUNT_COUNT = 1000
CLIENT_COUNT = 8
TRANSACTION_COUNT = 24_000
SCAN_COUNT = 20
SCHEMA = f"""
CREATE TABLE accounts (id int PRIMARY KEY, balance bigint);
INSERT INTO accounts SELECT generate_series(1, {ACCOUNT_COUNT}), 0;
CREATE TABLE samples (id int PRIMARY KEY, value bigint);
CREATE USER application;
GRANT SELECT, UPDATE ON accounts TO application
"""
# Random values do not compress, so the scan spends as much of its time on sending as any can.
SAMPLE_QUERY = "COPY (SELECT i, (random() * 9e18)::bigint FROM generate_series(1, 4000000) i) TO STDOUT"
TRANSACTION = f"""
\\set id random(1, {ACCOUNT_COUNT})
UPDATE accounts SET balance = balance + 1 WHERE id = :id
"""


def start_cluster(cluster: Cluster, *, has_credentials: bool) -> None:
    cluster.start("--page-servers=2", "--loaders=2", "--scan-workers=1", "--standbys=0")
    cluster.stop()
    text = cluster.cluster_file.read_text() if has_credentials else cluster.format_file_without_credentials()
    cluster.cluster_file.write_text(text.replace("127.0.0.1", "::1"))
    cluster.start()
    run_psql(cluster.primary_url, "-c", SCHEMA)
    run_psql(cluster.scan_url, "-c", "COPY samples FROM STDIN", input=run_psql(cluster.scan_url, "-c", SAMPLE_QUERY))
    (cluster.directory / "transaction.sql").write_text(TRANSACTION)


def measure_usage(cluster: Cluster, run_workload: Callable[[], object], count: int) -> dict[str, float]:
    """The CPU microseconds of the primary and of all nodes, and the bytes that they send, divided by count."""

    def read_totals() -> dict[str, int]:
        nodes = json.loads(cluster.run_command("status", "--json", "--usage").stdout)["nodes"]
        return {
            "primary_cpu_us": sum(node["usage"]["cpu_microseconds"] for node in nodes if node["role"] == "primary"),
            "all_cpu_us": sum(node["usage"]["cpu_microseconds"] for node in nodes),
            "sent_bytes": sum(node["usage"]["network_sent_bytes"] for node in nodes),
        }

    before = read_totals()
    run_workload()
    return {name: round((total - before[name]) / count, 1) for name, total in read_totals().items()}


def measure_transactions(cluster: Cluster, url_parameters: str) -> dict[str, float]:
    options = [f"--client={CLIENT_COUNT}", f"--transactions={TRANSACTION_COUNT // CLIENT_COUNT}", "--protocol=prepared"]
    command = ["pgbench", "--no-vacuum", *options, f"--file={cluster.directory}/transaction.sql"]
    return measure_usage(
        cluster, lambda: run_program(*command, cluster.primary_url + url_parameters), TRANSACTION_COUNT
    )


def measure_scans(cluster: Cluster) -> dict[str, float]:
    queries = ["-c", "SELECT sum(value) FROM samples"] * SCAN_COUNT
    return measure_usage(cluster, lambda: run_psql(cluster.scan_url, *queries), SCAN_COUNT)


def main() -> None:
    plain, encrypted = (Cluster(Path(sys.argv[1]) / name) for name in ("plain", "encrypted"))
    cases = {
        "transaction, plain": lambda: measure_transactions(plain, ""),
        "transaction, plain, granted role": lambda: measure_transactions(plain, "&user=application"),
        "transaction, TLS between nodes": lambda: measure_transactions(encrypted, ""),
        "transaction, TLS everywhere": lambda: measure_transactions(encrypted, "&sslmode=require"),
        "scan, plain": lambda: measure_scans(plain),
        "scan, TLS between nodes": lambda: measure_scans(encrypted),
    }
    with contextlib.ExitStack() as stack:
        for cluster in (plain, encrypted):
            stack.callback(cluster.stop)
            start_cluster(cluster, has_credentials=cluster is encrypted)
        for round_index in range(ROUND_COUNT):
            for name, measure in cases.items():
                print(json.dumps({"round": round_index, "case": name, **measure()}), flush=True)


if __name__ == "__main__":
    main()
