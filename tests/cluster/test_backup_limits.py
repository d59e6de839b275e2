"""The memory and the disk space that a backup takes."""

import re
from pathlib import Path

from support.backups import SMALL_CLUSTER, execute_sql, read_current_lsn, run_restored_cluster, wait_until_restorable
from support.cluster import wait_until
from support.sanitizers import requires_own_allocator

LOADER_MEBIBYTES = 64
# See docs/operations.md.
PROCESS_MEBIBYTES = 100
BATCH_ROW_COUNT = 90_000


def summarize_links(cluster):
    with cluster.connect_scan() as scan:
        return scan.execute("SELECT count(*), sum(id), sum(id::bigint * target) FROM links").fetchone()


@requires_own_allocator
def test_checkpoint_of_narrow_rows_stays_within_the_loader_budget(create_cluster, tmp_path):
    cluster = create_cluster(*SMALL_CLUSTER, settings=[f"loader.memory_bytes={LOADER_MEBIBYTES << 20}"])
    archive_directory = tmp_path / "archive"
    execute_sql(cluster, "CREATE TABLE links (id int PRIMARY KEY, target int)")
    cluster.run_command("backup start", f"--to=file://{archive_directory}")
    checkpoint_lsn = read_current_lsn(cluster) + (LOADER_MEBIBYTES << 20) // 2
    first_id = 0
    while read_current_lsn(cluster) <= checkpoint_lsn:
        series = f"generate_series({first_id}, {first_id + BATCH_ROW_COUNT - 1})"
        execute_sql(cluster, f"INSERT INTO links SELECT id, id % 100 FROM {series} id")
        execute_sql(cluster, f"UPDATE links SET target = {first_id} WHERE id < 100")
        first_id += BATCH_ROW_COUNT
    wait_until(lambda: len(list(archive_directory.glob("checkpoints/*/[0-9]*"))) >= 2, "a checkpoint follows the base")
    status = Path(f"/proc/{cluster.get_node('loader-1')['pid']}/status").read_text()
    assert int(re.search(r"VmHWM:\s+(\d+)", status)[1]) >> 10 <= LOADER_MEBIBYTES + PROCESS_MEBIBYTES
    wait_until_restorable(cluster)
    with run_restored_cluster(tmp_path / "restored", f"file://{archive_directory}") as restored:
        assert summarize_links(restored) == summarize_links(cluster)
