"""Page servers keep their replicas, and the log that those need, across restarts and disk errors."""

import contextlib
import resource
import time
from pathlib import Path

import pytest
from support.cluster import run_program, wait_until
from support.loading import run_load, write_csv


@pytest.mark.parametrize(
    "statement",
    ["DROP TABLE accounts; CREATE TABLE accounts (id int PRIMARY KEY)", "TRUNCATE accounts; TRUNCATE accounts"],
)
def test_restart_after_the_last_shard_was_dropped_loses_no_row(create_cluster, statement):
    """The first statement leaves two servers without a shard, and the second gives them one again."""
    cluster = create_cluster("--page-servers=4", settings=["flush_interval_ms=600000", "log_file_bytes=1048576"])
    with cluster.connect_primary() as primary, cluster.connect_scan() as snapshot:
        primary.execute("CREATE TABLE accounts (id int PRIMARY KEY, note text)")
        primary.execute("INSERT INTO accounts SELECT generate_series(1, 100)")
        for _ in range(30):
            primary.execute("UPDATE accounts SET note = repeat('x', 1000)")
        snapshot.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM accounts")
        for part in statement.split(";"):
            primary.execute(part)
            time.sleep(1)  # the log must not be truncated meanwhile
        path = write_csv(cluster.directory / "accounts.csv", [[n] for n in range(7)], header=["id"])
        run_load(cluster, "--table", "accounts", path)
        wait_until(
            lambda: not list(cluster.directory.glob("data/*/segments/*.manifest")), "the publish is checkpointed"
        )

        replica_servers = sorted(node["name"] for node in cluster.list_nodes("page_server") if node["replicas"])
        assert replica_servers == ["page-1", "page-2"]
        for name in replica_servers:
            cluster.kill_node(name)
        for name in replica_servers:
            cluster.start_node(name)
        with cluster.connect_scan() as scan:
            assert scan.execute("SELECT count(*) FROM accounts").fetchone() == (7,)
        assert snapshot.execute("SELECT count(note) FROM accounts").fetchone() == (100,)


def test_new_maps_of_a_table_keep_its_replica_count_after_the_setting_changes(create_cluster):
    cluster = create_cluster("--page-servers=3", settings=["replica_count=3"])
    with cluster.connect_primary() as primary:
        for table, row_count in [("truncated", 1), ("small", 1), ("large", 30_000)]:
            primary.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, amount int)")
            primary.execute(f"INSERT INTO {table} SELECT n, n FROM generate_series(1, {row_count}) n")
    cluster.stop()
    cluster.cluster_file.write_text(cluster.cluster_file.read_text().replace("replica_count = 3", "replica_count = 2"))
    cluster.start()
    with cluster.connect_primary() as primary:
        primary.execute("TRUNCATE truncated")
        for table in ("small", "large"):
            primary.execute(f"ALTER TABLE {table} ALTER amount TYPE text")
            primary.execute(f"CREATE INDEX ON {table} (amount)")
            primary.execute(f"CREATE INDEX CONCURRENTLY ON {table} (amount, id)")
        primary.execute("CREATE TABLE later (id int PRIMARY KEY)")
    assert sorted(node["replicas"] for node in cluster.list_nodes("page_server")) == [7, 8, 8]


def test_a_page_server_that_cannot_write_is_replaced(create_cluster):
    cluster = create_cluster("--page-servers=3")
    with cluster.connect_primary() as primary:
        primary.execute("CREATE TABLE accounts AS SELECT 1 AS id")
    server = next(node for node in cluster.list_nodes("page_server") if node["replicas"])

    def block_checkpoint_writes():
        with contextlib.suppress(FileExistsError):
            Path(server["data_directory"], "checkpoint.tmp").mkdir()
            return True

    wait_until(block_checkpoint_writes, "no checkpoint is being written")
    with cluster.connect_primary() as primary:
        primary.execute("INSERT INTO accounts VALUES (2)")
    wait_until(lambda: cluster.get_node(server["name"])["replicas"] == 0, "its replica has moved")
    wait_until(lambda: cluster.get_status()["under_replicated_shards"] == 0, "the table has all its copies")


def test_a_page_server_that_can_write_checkpoints_but_no_segments_is_replaced(create_cluster):
    cluster = create_cluster("--page-servers=3", settings=["flush_interval_ms=200"])
    with cluster.connect_primary() as primary:
        primary.execute("CREATE TABLE accounts (id int)")
        name = next(node["name"] for node in cluster.list_nodes("page_server") if node["replicas"])
        cluster.kill_node(name)
        # Python ignores SIGXFSZ. The node inherits that, so its writes beyond RLIMIT_FSIZE fail.
        run_program(cluster.executable, "cluster", "start", "--dir", cluster.directory, name, restore_signals=False)
        wait_until(lambda: cluster.get_node(name)["state"] == "up", "the server has caught up")
        server = cluster.get_node(name)
        limit_bytes = 4095  # a segment has at least 4,096 bytes
        resource.prlimit(server["pid"], resource.RLIMIT_FSIZE, (limit_bytes, limit_bytes))
        primary.execute("INSERT INTO accounts VALUES (1)")
    assert Path(server["data_directory"], "checkpoint").stat().st_size < limit_bytes
    wait_until(lambda: cluster.get_node(name)["replicas"] == 0, "its replica has moved")
    wait_until(lambda: cluster.get_status()["under_replicated_shards"] == 0, "the table has all its copies")
