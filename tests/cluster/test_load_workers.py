"""How a load uses the loaders: their priority, and helpers that map the input of others."""

import gzip
import os
import signal
from pathlib import Path

from support.cluster import wait_until
from support.loading import (
    create_items_table,
    generate_items,
    read_rows,
    run_load,
    start_load,
    sum_loader_metric,
    wait_for_load,
    write_csv,
)

ROW_COUNT = 60_000
# The input has about 40 splits, each of which the decoder maps in two windows.
SETTINGS = ["loader.memory_bytes=4194304", "loader.thread_count=1"]
WORKER_HOST = "127.0.0.2"


def test_the_splits_of_dead_helpers_are_mapped_again_by_the_decoder(create_cluster):
    cluster = create_cluster("--loaders=3", "--scan-workers=0", settings=SETTINGS)
    with cluster.connect_primary() as connection:
        create_items_table(connection, "items")
    rows = generate_items(range(ROW_COUNT), 1, note_bytes=300)
    path = write_csv(cluster.import_directory / "items.csv", rows)
    text_bytes = path.stat().st_size
    path.write_bytes(gzip.compress(path.read_bytes(), 1))
    # Paused page servers hold back the uploads, so the map outputs are still needed.
    page_servers = cluster.list_nodes("page_server")
    for node in page_servers:
        os.kill(node["pid"], signal.SIGSTOP)
    with start_load(cluster, "--table=items", "--on-workers", "items.csv") as load:
        wait_until(lambda: sum_loader_metric(cluster, "mapped_rows") >= ROW_COUNT, "the input is mapped")
        helpers = [node for node in cluster.list_nodes("loader") if node["metrics"]["spill_file_bytes"] < text_bytes]
        assert any(node["metrics"]["mapped_rows"] > 0 for node in helpers)
        for node in helpers:
            cluster.kill_node(node["name"])
        for node in page_servers:
            os.kill(node["pid"], signal.SIGCONT)
        wait_for_load(load)
    with cluster.connect_primary() as connection:
        assert read_rows(connection, "items") == sorted(rows)


def read_task_policies(cluster, name):
    tasks = Path(f"/proc/{cluster.get_node(name)['pid']}/task").iterdir()
    return {os.sched_getscheduler(int(task.name)) for task in tasks if (task / "comm").read_text() == "loader-task\n"}


def move_to_worker_host(cluster, name):
    """Another loopback address stands for another machine. Only that loader can then read the import directory."""
    cluster.stop()
    entries = [
        entry.replace("127.0.0.1", WORKER_HOST) if f"'{name}'" in entry else entry.replace("[ 'import' ]", "[]")
        for entry in cluster.cluster_file.read_text().split("[[node]]")
    ]
    cluster.cluster_file.write_text("[[node]]".join(entries))
    cluster.start()


def test_a_loader_outranks_scans_until_its_host_serves_transactions(create_cluster, tmp_path):
    cluster = create_cluster("--loaders=2", "--scan-workers=0", settings=SETTINGS)
    move_to_worker_host(cluster, "loader-1")
    wait_until(lambda: read_task_policies(cluster, "loader-1") == {os.SCHED_BATCH}, "loader-1 has a raised priority")
    wait_until(lambda: read_task_policies(cluster, "loader-2") == {os.SCHED_IDLE}, "loader-2 has idle priority")
    with cluster.connect_primary() as connection:
        create_items_table(connection, "items")
    path = write_csv(cluster.import_directory / "items.csv", generate_items(range(5000), 1, note_bytes=300))

    def count_urgent_tasks(*options):
        previous_count = sum_loader_metric(cluster, "urgent_map_tasks")
        run_load(cluster, "--table=items", "--on-conflict=replace", *options, path)
        return sum_loader_metric(cluster, "urgent_map_tasks") - previous_count

    assert count_urgent_tasks() == 0
    assert count_urgent_tasks("--on-workers") > 0

    port = cluster.get_node("page-1")["address"].split(":")[1]
    definition = ["--role=gateway", f"--host={WORKER_HOST}", f"--port={port}", f"--data-directory={tmp_path}"]
    cluster.run_command("node add", *definition, "added")
    wait_until(lambda: count_urgent_tasks("--on-workers") == 0, "loader-1 runs no task at normal priority")
    wait_until(lambda: read_task_policies(cluster, "loader-1") == {os.SCHED_IDLE}, "loader-1 has idle priority")
