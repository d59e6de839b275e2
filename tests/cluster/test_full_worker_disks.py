"""The other loaders or scan workers take the work of one that has less than reserved_disk_bytes free."""

import re

import pytest
from psycopg import errors
from support.cluster import wait_until
from support.known_bugs import mark_known_bug
from support.loading import create_items_table, generate_items, read_rows, run_load, write_csv

OPTIONS = ["--log-nodes=1", "--page-servers=1", "--standbys=0"]
# Every run must succeed, because the scheduler can leave the full node out of a single one.
RUN_COUNT = 5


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


def test_load_succeeds_beside_a_full_loader(create_cluster):
    cluster = create_cluster(*OPTIONS, "--loaders=2", "--scan-workers=0", settings=["loader.memory_bytes=4194304"])
    reserve_whole_disk(cluster, "loader-1")
    path = write_csv(cluster.directory / "items.csv", generate_items(range(20_000), 1, note_bytes=1000))
    for index in range(RUN_COUNT):
        with cluster.connect_primary() as connection:
            create_items_table(connection, f"items_{index}")
        assert run_load(cluster, f"--table=items_{index}", path)["rows"] == 20_000
        with cluster.connect_primary() as connection:
            assert connection.execute(f"SELECT count(*) FROM items_{index} WHERE id < 1000").fetchone() == (1000,)


def test_another_loader_maps_the_file_of_a_full_loader(create_cluster):
    cluster = create_cluster(*OPTIONS, "--loaders=2", "--scan-workers=0", settings=["loader.memory_bytes=4194304"])
    private_directory = cluster.directory / "private"
    private_directory.mkdir()
    text, replacement_count = re.subn(
        r"import_directories = .*",
        f"import_directories = ['{private_directory}']",
        cluster.cluster_file.read_text(),
        count=1,
    )
    assert replacement_count == 1
    cluster.cluster_file.write_text(text)
    reserve_whole_disk(cluster, "loader-1")
    rows = generate_items(range(20_000), 1, note_bytes=1000)
    path = write_csv(private_directory / "items.csv", rows)
    with cluster.connect_primary() as connection:
        create_items_table(connection, "items")
        run_load(cluster, "--table=items", "--on-workers", path)
        assert read_rows(connection, "items") == sorted(rows)
    assert all(cluster.get_node(name)["metrics"]["mapped_rows"] > 0 for name in ("loader-1", "loader-2"))


def test_status_names_each_node_below_its_reserve(create_cluster):
    cluster = create_cluster(*OPTIONS, "--loaders=1", "--scan-workers=1", settings=[f"reserved_disk_bytes={1 << 60}"])
    result = cluster.run_command("status", "--check", check=False)
    assert result.returncode == 1
    reported_names = re.findall(r"(\S+) has \d+ bytes free on its disk; reserved_disk_bytes is", result.stderr)
    assert sorted(reported_names) == sorted(
        node["name"] for role in ("page_server", "loader", "scan_worker") for node in cluster.list_nodes(role)
    )


def test_large_update_succeeds_beside_a_full_scan_worker(create_cluster):
    row_count = 20_000
    cluster = create_cluster(*OPTIONS, "--loaders=1", "--scan-workers=2")
    reserve_whole_disk(cluster, "scan-1")
    update = "UPDATE items SET n = n + 1"
    options = "-c sidedb.statement_row_budget=1000"
    with cluster.connect_primary() as primary:
        primary.execute("CREATE TABLE items (id int PRIMARY KEY, n int)")
        primary.execute(f"INSERT INTO items SELECT generate_series(1, {row_count}), 0")
    with cluster.connect_primary(options=options) as primary:
        for _ in range(2 * RUN_COUNT):
            assert primary.execute(update).rowcount == row_count
    reserve_whole_disk(cluster, "scan-2")
    with cluster.connect_primary(options=options) as primary:
        with pytest.raises(errors.DiskFull, match="reserved_disk_bytes"):
            primary.execute(update)
        assert primary.execute("SELECT min(n), max(n) FROM items").fetchone() == (2 * RUN_COUNT,) * 2


@pytest.mark.parametrize("coordinator", ["scan-1", "scan-2"])
def test_distributed_query_succeeds_beside_a_full_worker(create_cluster, coordinator):
    row_count = 60_000
    settings = ["scan_worker.thread_count=1", f"scan_worker.memory_bytes={96 << 20}"]
    cluster = create_cluster(*OPTIONS, "--loaders=1", "--scan-workers=2", settings=settings)
    reserve_whole_disk(cluster, "scan-2")
    with cluster.connect_primary() as primary:
        primary.execute(f"CREATE TABLE items AS SELECT generate_series(1, {row_count}) AS id")
    # The first stage has about 60 MB of output, and a worker keeps a quarter of memory_bytes of outputs in memory.
    noise = " || ".join(["gen_random_uuid()::text"] * 28)
    query = f"""SELECT sum(n), sum(length(noise)) FROM (SELECT noise, count(*) OVER (PARTITION BY id + 1) AS n
                FROM (SELECT id, {noise} AS noise FROM items) s) w"""
    sql_port = int(cluster.get_node(coordinator)["address"].rpartition(":")[2]) + 2
    with cluster.connect_scan(host="127.0.0.1", port=sql_port) as scan:
        scan.execute("SET sidedb.distribution = always")

        def run_query_and_count_abandoned_fragments():
            assert scan.execute(query).fetchone() == (row_count, row_count * 28 * 36)
            return cluster.get_node(coordinator)["metrics"]["abandoned_fragments"]

        wait_until(run_query_and_count_abandoned_fragments, "the full worker has received a fragment")
    reserve_whole_disk(cluster, "scan-1")
    with cluster.connect_scan() as scan, pytest.raises(errors.DiskFull, match="reserved_disk_bytes"):
        scan.execute("SET sidedb.distribution = always")
        scan.execute(query)


@mark_known_bug("only the fragments of a distributed query move to another worker", errors.DiskFull)
def test_local_query_leaves_a_full_worker(create_cluster):
    row_count = 300_000
    settings = ["scan_worker.thread_count=1", f"scan_worker.memory_bytes={96 << 20}"]
    cluster = create_cluster(*OPTIONS, "--loaders=1", "--scan-workers=2", settings=settings)
    reserve_whole_disk(cluster, "scan-1")
    query = f"SELECT n FROM generate_series(1, {row_count}) n ORDER BY repeat(md5(n::text), 16) OFFSET {row_count - 1}"
    sql_port = int(cluster.get_node("scan-1")["address"].rpartition(":")[2]) + 2
    with cluster.connect_scan(host="127.0.0.1", port=sql_port) as scan:
        assert len(scan.execute(query).fetchall()) == 1
