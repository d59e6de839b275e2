"""The other loaders or scan workers take the work of one that has less than reserved_disk_bytes free."""

import re

import pytest
from psycopg import errors
from support.loading import create_items_table, generate_items, write_csv

OPTIONS = ["--log-nodes=1", "--page-servers=1", "--standbys=0"]
# Every run must succeed, because the scheduler can leave the full node out of a single one.
RUN_COUNT = 5


class LoadDiskFullError(Exception):
    pass


def reserve_whole_disk(cluster, node_name):
    cluster.stop()
    text, replacement_count = re.subn(
        rf"(name = '{node_name}'\n.*?settings = {{)",
        rf"\1 reserved_disk_bytes = {1 << 60},",
        cluster.cluster_file.read_text(),
        flags=re.DOTALL,
    )
    assert replacement_count == 1
    cluster.cluster_file.write_text(text)
    cluster.start()


@pytest.mark.xfail(strict=True, raises=LoadDiskFullError, reason="LoaderPool does not retry a task after kDiskFull")
def test_load_succeeds_beside_a_full_loader(create_cluster):
    cluster = create_cluster(*OPTIONS, "--loaders=2", "--scan-workers=0", settings=["loader.memory_bytes=4194304"])
    reserve_whole_disk(cluster, "loader-1")
    path = write_csv(cluster.directory / "items.csv", generate_items(range(20_000), 1, note_bytes=1000))
    for index in range(RUN_COUNT):
        with cluster.connect_primary() as connection:
            create_items_table(connection, f"items_{index}")
        result = cluster.run_command("load", f"--table=items_{index}", path, check=False)
        if result.returncode != 0 and "reserved_disk_bytes" in result.stderr:
            raise LoadDiskFullError(result.stderr)
        assert result.returncode == 0, result.stderr


# A grouping that spills can give 53200 before it reaches the full worker, which is another known issue.
@pytest.mark.xfail(
    strict=True,
    raises=(errors.DiskFull, errors.OutOfMemory),
    reason="StageRun takes a worker's kDiskFull as the query's",
)
def test_distributed_query_succeeds_beside_a_full_worker(create_cluster):
    row_count = 60_000
    settings = ["scan_worker.thread_count=1", f"scan_worker.memory_bytes={96 << 20}"]
    cluster = create_cluster(*OPTIONS, "--loaders=1", "--scan-workers=2", settings=settings)
    reserve_whole_disk(cluster, "scan-2")
    with cluster.connect_primary() as primary:
        primary.execute(f"CREATE TABLE items AS SELECT generate_series(1, {row_count}) AS id")
    keys = "SELECT lpad(id::text, 100 + copy) FROM items, generate_series(1, 32) copy GROUP BY 1"
    sql_port = int(cluster.get_node("scan-1")["address"].rpartition(":")[2]) + 2
    with cluster.connect_scan(host="127.0.0.1", port=sql_port) as scan:
        scan.execute("SET sidedb.distribution = always")
        for _ in range(RUN_COUNT):
            assert scan.execute(f"SELECT count(*) FROM ({keys}) keys").fetchone() == (32 * row_count,)
