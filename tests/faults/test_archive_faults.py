"""After each fault of an archive or of its writers, a restore has what the source has acknowledged."""

import contextlib
import itertools
import os
import re
import shutil
import struct
import subprocess
import sys
from pathlib import Path

import pytest
from support.backups import (
    SMALL_CLUSTER,
    execute_sql,
    load_csv,
    query_rows,
    run_archive_command,
    run_json_command,
    wait_until_restorable,
)
from support.cluster import REPOSITORY, SIDEDB, Cluster, run_cluster, run_program, wait_until
from support.known_bugs import check_result, mark_known_bug

from faults.injector.namespaces import can_create_namespaces
from faults.test_accepted_loss import lose_log_majority, start_cluster_without_log_3, wait_for_equal_logs
from faults.test_log_recovery import compile_library, kill_nodes

needs_namespaces = pytest.mark.skipif(not can_create_namespaces(), reason="namespaces need root and iproute2")


def start_backup(cluster, volume_directory):
    """Adds the attributes archive_path, url and acknowledged_keys."""
    execute_sql(cluster, "CREATE TABLE items (k int PRIMARY KEY, v text); INSERT INTO items VALUES (0)")
    cluster.acknowledged_keys = [0]
    cluster.archive_path = volume_directory / "archive"
    cluster.url = f"file://{cluster.archive_path}"
    cluster.run_command("backup start", "--to", cluster.url)
    return cluster


@pytest.fixture
def source(create_cluster, tmp_path):
    return start_backup(create_cluster(*SMALL_CLUSTER), tmp_path)


def insert_item(cluster):
    key = cluster.acknowledged_keys[-1] + 1
    execute_sql(cluster, f"INSERT INTO items VALUES ({key})")
    cluster.acknowledged_keys.append(key)


def load_item(cluster):
    key = cluster.acknowledged_keys[-1] + 1
    load_csv(cluster, "items", "k", [(key,)])
    cluster.acknowledged_keys.append(key)


def assert_restore_has_acknowledged_keys(cluster, *options):
    exit_code, output = run_archive_command("verify", cluster.url)
    assert exit_code == 0, output
    cluster.run_command("restore", "--from", cluster.url, "--table=items", "--as=restored", *options)
    assert [key for (key,) in query_rows(cluster, "SELECT k FROM restored ORDER BY k")] == cluster.acknowledged_keys


def assert_backup_recovers(cluster):
    """The default restore has all commits once `backup stop` has succeeded."""
    insert_item(cluster)
    cluster.run_command("backup stop")
    assert_restore_has_acknowledged_keys(cluster)


def read_backup_status(cluster):
    return run_json_command(cluster, "backup status")


def wait_for_archiver(cluster, name):
    wait_until(lambda: read_backup_status(cluster)["archiver"] == name, f"{name} is the archiver")


def is_check_failing(cluster):
    return "the backup is failing" in cluster.run_command("status", "--check", check=False).stderr


def count_timelines(cluster):
    return len(run_archive_command("list", cluster.url)[1]["timelines"])


def list_log_objects(cluster):
    """Returns their paths by the LSN at which they end."""
    return {int(path.name.split("-")[1]): path for path in cluster.archive_path.glob("log/*/0*")}


def read_heads(cluster):
    return {path: path.read_bytes() for path in cluster.archive_path.glob("heads/[0-9]*")}


def restart_with_adjustable_clock(cluster, node_name, directory, monkeypatch):
    """Returns a function that sets the seconds by which the node's wall clock is ahead."""
    path = directory / "clock"
    path.write_bytes(bytes(24))
    cluster.kill_node(node_name)
    with monkeypatch.context() as patch:
        patch.setenv("STOPPED_CLOCK_FILE", str(path))
        patch.setenv("LD_PRELOAD", str(compile_library("stopped_clock", directory)))
        cluster.start_node(node_name)

    def set_offset(seconds):
        with path.open("r+b") as file:  # without truncation, because the node maps the file
            file.write(struct.pack("qqq", 0, 0, -seconds))

    return set_offset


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
    return read_backup_status(cluster)["commit_lsn"]


def test_verify_reads_the_log_after_a_pending_image(source):
    publish_lsn = publish_load_without_loader(source)
    wait_until(lambda: max(list_log_objects(source), default=0) >= publish_lsn, "a log object has the publish")
    end_lsn = max(list_log_objects(source))
    # The head that covers an object precedes the next object.
    insert_item(source)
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
    heads = read_heads(source)
    # The archiver serves the next backup only after it has left this one.
    source.run_command("backup start", "--to", f"{source.url}-next")
    assert read_heads(source) == heads
    assert (
        max(list_log_objects(source), default=0)
        <= run_archive_command("list", source.url)[1]["timelines"][0]["last_lsn"]
    )


def test_repeated_start_keeps_the_retention(source):
    for options in (["--retention=30d"], []):
        assert run_json_command(source, "backup start", "--to", source.url, *options)["retention_seconds"] == 30 * 86400


def test_delayed_head_of_a_former_archiver_is_ignored(source):
    source.kill_node("controller-1")
    former_heads = read_heads(source)
    insert_item(source)
    source.run_command("backup stop")
    for path, contents in former_heads.items():
        path.write_bytes(contents)
    source.start_node("controller-1")
    assert_restore_has_acknowledged_keys(source)


def test_log_object_beyond_the_head_is_ignored_after_an_accepted_loss(create_cluster, tmp_path):
    source = start_cluster_without_log_3(create_cluster, "minimum_history_ms=600000")
    source.start_node("log-3")
    start_backup(source, tmp_path)
    heads = read_heads(source)
    wait_for_equal_logs(source)
    source.kill_node("log-3")
    execute_sql(source, "INSERT INTO items SELECT -k, repeat('lost', 100) FROM generate_series(1, 50) k")
    wait_until_restorable(source)
    # The archiver is lost between the upload of that log object and the upload of its head.
    kill_nodes(source, "controller", "loader")
    for path in read_heads(source):
        path.unlink()
    for path, contents in heads.items():
        path.write_bytes(contents)
    lose_log_majority(source)
    source.run_command("log accept-data-loss")
    source.start()
    assert_backup_recovers(source)


@contextlib.contextmanager
def unmount_archive(cluster):
    """Yields the directory that has the archive meanwhile."""
    directory = cluster.archive_path.rename(cluster.archive_path.with_name("unmounted"))
    insert_item(cluster)
    wait_until(lambda: is_check_failing(cluster), "the archiver has recorded its error")
    yield directory
    mount_archive(cluster, directory)


def mount_archive(cluster, directory):
    """A write that has passed its first check can create the archive's path again at any time."""

    def try_to_replace_archive():
        shutil.rmtree(cluster.archive_path, ignore_errors=True)
        with contextlib.suppress(OSError):
            return directory.rename(cluster.archive_path)

    wait_until(try_to_replace_archive, "the directory has replaced the archive's path")


def test_archiver_waits_for_an_unmounted_volume(source):
    # Afterwards the first expiry has ended, so only a write can notice the unmount.
    insert_item(source)
    wait_until_restorable(source)
    with unmount_archive(source):
        load_item(source)
        assert read_backup_status(source)["state"] == "failing"
    assert_backup_recovers(source)
    assert count_timelines(source) == 1


def test_volume_that_is_set_back_gets_a_new_timeline(source, tmp_path):
    heads = read_heads(source)
    insert_item(source)
    lsn = wait_until_restorable(source)
    lost_object = max(path for path in list_log_objects(source).values() if int(path.name.split("-")[0]) < lsn)
    with unmount_archive(source) as directory:
        (directory / lost_object.relative_to(source.archive_path)).unlink()
        for path, contents in heads.items():
            (directory / "heads" / path.name).write_bytes(contents)
    assert_backup_recovers(source)


@needs_namespaces
def test_loader_with_another_volume_writes_no_layer(create_cluster, tmp_path):
    volume = tmp_path / "volume"
    source = start_backup(create_cluster(*SMALL_CLUSTER[1:], "--loaders=3"), volume)
    (tmp_path / "empty").mkdir()
    (tmp_path / "copy/archive").mkdir(parents=True)
    shutil.copy(source.archive_path / "cluster", tmp_path / "copy/archive")
    for name, directory in [("loader-2", "empty"), ("loader-3", "copy")]:
        source.kill_node(name)
        script = 'mount --bind "$1" "$2" && "$0" cluster start --dir "$3" "$4"'
        run_program(
            "unshare", "--mount", "sh", "-c", script, SIDEDB, tmp_path / directory, volume, source.directory, name
        )
    for _ in range(3):
        load_item(source)
    wait_until_restorable(source)
    assert not list((tmp_path / "empty").iterdir())
    source.kill_node("loader-3")
    assert_backup_recovers(source)


def test_archiver_that_is_no_longer_a_candidate_is_replaced(create_cluster, tmp_path):
    source = start_backup(create_cluster(*SMALL_CLUSTER[1:], "--loaders=3"), tmp_path)
    for name in ("loader-1", "loader-2"):
        source.run_command("node drain", name)
    source.kill_node("controller-1")
    wait_for_archiver(source, "loader-3")
    source.start_node("controller-1")
    for name in ("loader-1", "loader-2"):
        source.run_command("node add", name)
    source.stop()
    source.start()
    assert_backup_recovers(source)


def test_blocked_store_fails_the_backup_and_moves_the_archiver(create_cluster, tmp_path, monkeypatch):
    source = create_cluster(*SMALL_CLUSTER)
    set_clock_offset = restart_with_adjustable_clock(source, "controller-1", tmp_path, monkeypatch)
    start_backup(source, tmp_path)
    # Each write first opens this object, which blocks while it is a pipe without a writer.
    identity_path, pipe_path = source.archive_path / "cluster", tmp_path / "pipe"
    os.link(identity_path, tmp_path / "identity")
    os.mkfifo(pipe_path)
    os.link(pipe_path, tmp_path / "replacement")
    (tmp_path / "replacement").rename(identity_path)
    insert_item(source)
    offsets = itertools.count(100, 100)

    def advance_clock():
        set_clock_offset(next(offsets))
        return read_backup_status(source)["archiver"] == "loader-1"

    wait_until(advance_clock, "loader-1 has replaced the archiver")
    wait_until(lambda: source.get_node("loader-1")["metrics"].get("backup_lag_seconds", 0) > 60, "it reports the lag")
    assert "can be restored" in read_backup_status(source)["error"]
    assert is_check_failing(source)
    set_clock_offset(0)
    (tmp_path / "identity").rename(identity_path)
    with open(pipe_path, "r+b", buffering=0):
        wait_until(lambda: read_backup_status(source)["state"] == "on", "the backup has caught up")
        assert_backup_recovers(source)


def test_time_that_the_clock_has_repeated_is_refused(create_cluster, tmp_path, monkeypatch):
    source = create_cluster(*SMALL_CLUSTER)
    set_clock_offset = restart_with_adjustable_clock(source, "primary-1", tmp_path, monkeypatch)
    source.start()
    start_backup(source, tmp_path)
    for offset in (3600, 0):
        set_clock_offset(offset)
        insert_item(source)
    [(time_text,)] = query_rows(source, "SELECT clock_timestamp()::text")
    execute_sql(source, "DELETE FROM items")
    source.run_command("backup stop")
    result = source.run_command("restore", "--from", source.url, "--table=items", f"--time={time_text}", check=False)
    assert (result.returncode, "is ambiguous" in result.stderr) == (1, True), result.stderr
    assert_restore_has_acknowledged_keys(source, "--lsn=" + re.findall(r"at LSN (\d+)", result.stderr)[-1])


def copy_stopped_cluster(cluster, directory):
    cluster.stop()
    run_program("cp", "--archive", cluster.directory, directory)
    return Cluster(directory)


def test_earlier_directories_begin_a_timeline_beside_the_abandoned_one(source, tmp_path):
    """As after a restore of volume snapshots. The archive has a later term and later LSNs than the log."""
    with run_cluster(copy_stopped_cluster(source, tmp_path / "copy").directory) as copy:
        copy.stop()
        copy.start()
        execute_sql(copy, "INSERT INTO items VALUES (-1, repeat('abandoned', 10000))")
        abandoned_lsn = wait_until_restorable(copy)
    source.start()
    assert (read_backup_status(source)["restorable_lsn"] or 0) < abandoned_lsn
    assert_backup_recovers(source)
    load_options = ["--table=items", "--on-conflict=keep-newer", f"--since={abandoned_lsn}", "-"]
    assert "lost or restored" in source.run_command("load", *load_options, input="k,v\n1,\n", check=False).stderr
    options = ["--from", source.url, "--table=items", "--as=abandoned", f"--lsn={abandoned_lsn}"]
    timeline = re.search(r"--timeline (\d+)", source.run_command("restore", *options, check=False).stderr)[1]
    source.run_command("restore", *options, f"--timeline={timeline}")
    assert query_rows(source, "SELECT min(k) FROM abandoned") == [(-1,)]


def run_copy_beside_original(directory):
    """Needs a network namespace of its own."""
    run_program("ip", "link", "set", "lo", "up")
    with run_cluster(directory) as copy:
        execute_sql(copy, "INSERT INTO items VALUES (-1)")
        wait_until(lambda: "the same id" in read_backup_status(copy).get("error", ""), "the copy has noticed")


def expire_objects_of_full_volume(directory):
    """Needs a mount namespace of its own."""
    volume = directory / "volume"
    run_program("mount", "--mkdir", "--types=tmpfs", "--options=size=3m", "tmpfs", volume)
    with run_cluster(directory / "source", *SMALL_CLUSTER) as source:
        start_backup(source, volume)
        for _ in range(2):
            wait_until_restorable(source)
            for _ in range(40):
                execute_sql(source, f"UPDATE items SET v = '{os.urandom(50_000).hex()}'")
        wait_until(lambda: "No space" in read_backup_status(source).get("error", ""), "the volume is full")
        source.run_command("backup start", "--to", source.url, "--retention=1s", check=False)
        assert_backup_recovers(source)


def expire_objects_without_room_for_a_checkpoint(directory):
    """Needs a mount namespace of its own. Writes the later size of the archive's log to the file `log_bytes`."""
    volume = directory / "volume"
    run_program("mount", "--mkdir", "--types=tmpfs", "--options=size=3m", "tmpfs", volume)
    with run_cluster(directory / "source", *SMALL_CLUSTER) as source:
        start_backup(source, volume)
        for _ in range(2):
            execute_sql(source, f"UPDATE items SET v = '{os.urandom(500_000).hex()}'")
        wait_until_restorable(source)
        # It leaves room for a head, but not for the layer with that row.
        (volume / "filler").write_bytes(bytes(shutil.disk_usage(volume).free - 100_000))
        source.run_command("backup start", "--to", source.url, "--retention=1s", check=False)
        wait_until(
            lambda: "No space" in read_backup_status(source).get("error", "") or count_log_bytes(source) < 500_000,
            "a checkpoint has failed, or the log has expired",
        )
        (directory / "log_bytes").write_text(str(count_log_bytes(source)))


def count_log_bytes(cluster):
    return sum(path.stat().st_size for path in cluster.archive_path.glob("log/*/[0-9]*"))


@needs_namespaces
@mark_known_bug("the log expires only up to a checkpoint")
def test_volume_without_room_for_a_checkpoint_expires_its_log(tmp_path):
    run_in_namespace("--mount", expire_objects_without_room_for_a_checkpoint, tmp_path)
    check_result(int((tmp_path / "log_bytes").read_text()) < 500_000, True)


def run_in_namespace(option, function, directory):
    environment = os.environ | {"PYTHONPATH": str(REPOSITORY / "tests")}
    run_program("unshare", option, sys.executable, "-m", __name__, function.__name__, directory, env=environment)


@needs_namespaces
def test_copy_of_a_running_cluster_writes_nothing(source, tmp_path):
    copy = copy_stopped_cluster(source, tmp_path / "copy")
    source.start()
    insert_item(source)
    wait_until_restorable(source)
    run_in_namespace("--net", run_copy_beside_original, copy.directory)
    assert_backup_recovers(source)
    assert count_timelines(source) == 1


@needs_namespaces
def test_full_volume_expires_its_objects(tmp_path):
    run_in_namespace("--mount", expire_objects_of_full_volume, tmp_path)


if __name__ == "__main__":
    globals()[sys.argv[1]](Path(sys.argv[2]))
