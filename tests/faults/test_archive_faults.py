"""After each fault of an archive or of its writers, a restore has what the source has acknowledged."""

import subprocess

import pytest
from support.backups import (
    SMALL_CLUSTER,
    execute_sql,
    run_archive_command,
    run_json_command,
)
from support.cluster import wait_until


@pytest.fixture
def source(create_cluster, tmp_path):
    """A cluster with a backup to the directory `archive_path`."""
    cluster = create_cluster(*SMALL_CLUSTER)
    execute_sql(cluster, "CREATE TABLE items (k int PRIMARY KEY, v text); INSERT INTO items VALUES (0)")
    cluster.archive_path = tmp_path / "archive"
    cluster.url = f"file://{cluster.archive_path}"
    cluster.run_command("backup start", "--to", cluster.url)
    return cluster


def publish_load_without_loader(cluster):
    """Kills the loader before the publish, so that the image stays pending. Returns the LSN of the publish."""
    path = cluster.directory / "items.csv"
    path.write_text("k,v\n0,loaded\n")
    with cluster.connect_primary() as connection:
        connection.execute("BEGIN; SELECT FROM items WHERE k = 0 FOR UPDATE")
        with subprocess.Popen(cluster.build_command("load", "--table=items", "--on-conflict=replace", path)) as load:
            wait_until(lambda: "sealed" in cluster.run_command("loads list").stdout, "the load is sealed")
            cluster.kill_node("loader-1")
            connection.execute("COMMIT")
    assert load.returncode == 0
    return run_json_command(cluster, "backup status")["commit_lsn"]


def list_log_objects(cluster):
    """Returns their paths by the LSN at which they end."""
    return {int(path.name.split("-")[1]): path for path in cluster.archive_path.glob("log/*/0*")}


def test_verify_reads_the_log_after_a_pending_image(source):
    publish_lsn = publish_load_without_loader(source)
    end_lsn = wait_until(lambda: max(list_log_objects(source)) >= publish_lsn and max(list_log_objects(source)), "log")
    # The head that covers an object precedes the next object.
    execute_sql(source, "INSERT INTO items VALUES (1)")
    wait_until(lambda: max(list_log_objects(source)) > end_lsn, "the next log object exists")
    assert run_archive_command("verify", source.url)[0] == 0
    path = list_log_objects(source)[end_lsn]
    for damage in (lambda: path.write_bytes(b"damaged"), path.unlink):
        damage()
        exit_code, output = run_archive_command("verify", source.url)
        assert (exit_code, len(output["problems"])) == (1, 1)
        assert path.name.split("-")[0] in output["problems"][0]


def test_stopped_backup_gets_no_further_object(source):
    source.run_command("backup stop")
    # The archiver serves the next backup only after it has left this one.
    source.run_command("backup start", "--to", f"{source.url}-next")
    assert max(list_log_objects(source)) == run_archive_command("list", source.url)[1]["timelines"][0]["last_lsn"]
