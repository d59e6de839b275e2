"""The schema changes that holds and snapshots keep are in files, not in memory or in each checkpoint."""

import shutil

import pytest
from support.backups import run_json_command
from support.cluster import run_program, wait_until

OPTIONS = ["--log-nodes=1", "--standbys=0", "--loaders=0", "--scan-workers=1"]
SETTINGS = ["minimum_history_ms=200", "read_lease_ms=3000", "flush_interval_ms=200"]
MAXIMUM_CHECKPOINT_BYTES = 200_000
TABLES_PER_STEP = 25


@pytest.fixture
def start_cluster(create_cluster):
    def start(page_server_count):
        cluster = create_cluster(*OPTIONS, f"--page-servers={page_server_count}", settings=SETTINGS)
        with cluster.connect_primary() as connection:
            connection.execute(f"CREATE TABLE template ({', '.join(f'c{index} int' for index in range(1000))})")
            connection.execute("CREATE TABLE rates (id int PRIMARY KEY); INSERT INTO rates VALUES (1)")
        return cluster

    return start


def change_schema(cluster, step_count):
    """Adds a column to rates in each step, between wide temporary tables. Returns the rows of rates by position."""
    rows_by_lsn = {}
    with cluster.connect_primary() as connection:
        for step in range(step_count):
            connection.execute(f"ALTER TABLE rates ADD step_{step} int DEFAULT {step}")
            (lsn,) = connection.execute("SELECT sidedb_current_lsn()").fetchone()
            rows_by_lsn[lsn] = connection.execute("TABLE rates").fetchall()
            for _ in range(TABLES_PER_STEP):
                connection.execute("CREATE TEMP TABLE staging (LIKE template) ON COMMIT DROP")
    return rows_by_lsn


def wait_for_small_checkpoints(cluster):
    with cluster.connect_primary() as connection:
        (lsn,) = connection.execute("SELECT sidedb_current_lsn()").fetchone()
    for node in cluster.list_nodes("page_server"):
        name = node["name"]
        wait_until(
            lambda name=name: cluster.get_node(name)["metrics"].get("flushed_lsn", 0) >= lsn, f"{name} has flushed"
        )
        path = cluster.directory / "data" / name / "checkpoint"
        wait_until(lambda path=path: path.stat().st_size < MAXIMUM_CHECKPOINT_BYTES, f"{path} is small")


def list_catalog_files(cluster, server_name):
    return [path for path in (cluster.directory / "data" / server_name / "catalogs").iterdir() if not path.suffix]


def check_past_rows(cluster, rows_by_lsn):
    # A scan worker caches catalogs.
    cluster.kill_node("scan-1")
    cluster.start_node("scan-1")
    wait_until(lambda: cluster.get_node("scan-1")["state"] == "up", "scan-1 is up")
    with cluster.connect_scan() as reader:
        for lsn, rows in sorted(rows_by_lsn.items(), reverse=True):
            reader.execute(f"SET sidedb.snapshot_lsn = {lsn}")
            assert reader.execute("TABLE rates").fetchall() == rows


def test_window_hold_keeps_schema_changes_out_of_checkpoints(start_cluster):
    cluster = start_cluster(page_server_count=1)
    cluster.run_command("holds create", "--table=rates", "--window=6h", "history")
    rows_by_lsn = change_schema(cluster, 4)
    wait_for_small_checkpoints(cluster)
    assert cluster.get_status()["held_bytes"] > MAXIMUM_CHECKPOINT_BYTES
    cluster.kill_node("page-1")
    cluster.start_node("page-1")
    check_past_rows(cluster, rows_by_lsn)
    cluster.run_command("holds release", "history")
    wait_until(lambda: not list_catalog_files(cluster, "page-1"), "the files of the released hold are removed")


def test_schema_changes_count_against_the_budget_of_a_window(start_cluster):
    cluster = start_cluster(page_server_count=1)
    cluster.run_command("holds create", "--table=rates", "--window=6h", "--budget=256KiB", "history")
    change_schema(cluster, 2)
    wait_until(lambda: "over_budget" in str(run_json_command(cluster, "holds list")), "the hold is released")


def test_snapshot_keeps_only_the_file_of_its_catalog(start_cluster):
    cluster = start_cluster(page_server_count=1)
    with cluster.connect_scan() as reader:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        (lsn,) = reader.execute("SELECT sidedb_snapshot_lsn()").fetchone()
        change_schema(cluster, 4)
        wait_for_small_checkpoints(cluster)
        wait_until(lambda: len(list_catalog_files(cluster, "page-1")) == 1, "page-1 has one file of catalogs")
        with cluster.connect_scan() as other_reader:
            other_reader.execute(f"SET sidedb.snapshot_lsn = {lsn}")
            assert other_reader.execute("TABLE rates").fetchall() == [(1,)]


def test_lost_files_are_copied_from_a_peer(start_cluster):
    cluster = start_cluster(page_server_count=2)
    cluster.run_command("holds create", "--table=rates", "--window=6h", "history")
    rows_by_lsn = change_schema(cluster, 2)
    wait_for_small_checkpoints(cluster)
    cluster.kill_node("page-1")
    shutil.rmtree(cluster.directory / "data/page-1/catalogs")
    cluster.start_node("page-1")
    log_path = cluster.directory / "logs/page-1.log"
    wait_until(lambda: "copied the missing catalogs" in log_path.read_text(), "page-1 has all catalogs again")
    cluster.kill_node("page-2")
    check_past_rows(cluster, rows_by_lsn)


def test_a_server_is_not_removed_while_another_is_copying_held_catalogs(create_cluster):
    cluster = create_cluster(*OPTIONS, "--page-servers=3", settings=[*SETTINGS, "scrub_interval_ms=200"])

    def run_node_command(subcommand, **options):
        return run_program(cluster.executable, "node", subcommand, "--dir", cluster.directory, "page-1", **options)

    with cluster.connect_primary() as connection:
        connection.execute("CREATE TABLE rates (id int PRIMARY KEY)")
        run_node_command("drain")
        cluster.run_command("holds create", "--table=rates", "--window=1h", "history")
        # With a single large record, page-2 writes no further file once its checkpoint is small.
        columns = ", ".join(f"column_{index} int" for index in range(1000))
        connection.execute(
            ";".join(f"CREATE TEMP TABLE staging_{index} ({columns}) ON COMMIT DROP" for index in range(50))
        )
    wait_for_small_checkpoints(cluster)
    assert list_catalog_files(cluster, "page-2")

    # Without its directory, the copy of the lost file fails.
    catalog_directory = cluster.directory / "data/page-2/catalogs"
    shutil.rmtree(catalog_directory)
    wait_until(lambda: cluster.get_node("page-2")["metrics"].get("copying_catalogs"), "page-2 has noticed the loss")
    refusal = run_node_command("remove", check=False)
    assert refusal.returncode == 1
    assert "page-1 holds schema changes that page-2 is still copying" in refusal.stderr

    catalog_directory.mkdir()
    run_node_command("drain")
    assert list_catalog_files(cluster, "page-2")
    run_node_command("remove")
