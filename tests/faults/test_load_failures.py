"""Failures between the seal of a load and the collection of its files."""

import os
import random
import shutil
import signal
import time

import pytest
from support.cluster import run_psql, wait_until
from support.loading import get_load_state, has_pending_publish, run_load, start_load, wait_for_load, write_csv

from faults.injector.nodes import flip_byte, has_byte, is_recovered
from faults.scenario import (
    NEW_ROWS,
    OLD_ROWS,
    assert_rows,
    destroy_node,
    get_data_directory,
    list_load_arguments,
    list_load_files,
    pause_node,
    start_loaded_cluster,
    start_sealed_load,
    wait_for_recovery,
)


def overwrite_byte(path):
    """Keeps the inode, the size and the modification time."""
    attributes = path.stat()
    assert flip_byte(path, random.Random(1))
    os.utime(path, ns=(attributes.st_atime_ns, attributes.st_mtime_ns))


def replace_with_damaged_copy(path):
    """The file that the page server has open stays intact."""
    copy_path = shutil.copy2(path, path.with_suffix(".copy"))
    overwrite_byte(copy_path)
    copy_path.replace(path)


FILE_LOSSES = pytest.mark.parametrize(
    "lose_file",
    [os.unlink, lambda path: os.truncate(path, 0), overwrite_byte, replace_with_damaged_copy],
    ids=["deleted", "truncated", "overwritten", "replaced"],
)


@pytest.mark.parametrize("restarts_cluster", [False, True], ids=["driver", "every_process"])
def test_the_files_of_a_killed_load_are_deleted(create_cluster, restarts_cluster):
    cluster = start_loaded_cluster(create_cluster)
    previous_lsn = cluster.get_status()["commit_lsn"]

    def list_new_files():
        """A file's name has the id of its load, which is the LSN of the load's begin."""
        return [path for path in list_load_files(cluster) if int(path.name.split("-")[1]) > previous_lsn]

    with start_sealed_load(cluster) as (load, _):
        assert list_new_files() and cluster.get_status()["staged_bytes"] > 0
        load.kill()
        if restarts_cluster:
            cluster.stop()
            cluster.start()
        wait_until(lambda: get_load_state(cluster, "new") is None, "the load is aborted")
    wait_until(lambda: cluster.get_status()["staged_bytes"] == 0 and not list_new_files(), "the files are deleted")
    assert_rows(cluster, OLD_ROWS)


def test_either_the_abort_or_the_publish_wins(create_cluster):
    cluster = start_loaded_cluster(create_cluster)
    expected_rows = OLD_ROWS
    for index in range(12):
        label, rows = f"race-{index}", [(row[0], 10 + index, *row[2:]) for row in NEW_ROWS]
        with start_load(cluster, *list_load_arguments(cluster, label, rows)) as load:
            awaited_states = [("open", "sealed", "published"), ("sealed", "published")][index % 2]
            wait_until(lambda: get_load_state(cluster, label) in awaited_states, "the load has begun")  # noqa: B023
            is_aborted = cluster.run_command("loads abort", label, check=False).returncode == 0
            wait_for_load(load, expected_exit_code=75 if is_aborted else 0)
        assert get_load_state(cluster, label) == (None if is_aborted else "published")
        expected_rows = expected_rows if is_aborted else rows
        assert_rows(cluster, expected_rows)


def test_a_label_is_not_applied_again_after_a_failover_and_a_restart(create_cluster):
    cluster = start_loaded_cluster(create_cluster)
    run_psql(cluster.primary_url, "-c", "DELETE FROM items WHERE id = 0")
    cluster.kill_node(cluster.list_nodes("primary")[0]["name"])
    assert run_load(cluster, *list_load_arguments(cluster, "old", OLD_ROWS))["state"] == "already_published"
    cluster.stop()
    cluster.start()
    assert run_load(cluster, *list_load_arguments(cluster, "old", OLD_ROWS))["state"] == "already_published"
    assert_rows(cluster, OLD_ROWS[1:])


def test_a_write_that_was_not_flushed_before_a_publish_survives_a_crash(create_cluster):
    cluster = start_loaded_cluster(create_cluster, settings=["flush_interval_ms=3600000"])
    run_psql(cluster.primary_url, "-c", "DELETE FROM items WHERE id = 0")
    run_load(cluster, *list_load_arguments(cluster, "new", NEW_ROWS[1:]))
    cluster.stop()
    cluster.start()
    assert_rows(cluster, NEW_ROWS[1:])


def test_a_published_load_survives_the_immediate_loss_of_either_replica(create_cluster):
    """The other replica is killed at the same moment, so it has no time to fetch anything."""
    cluster = start_loaded_cluster(create_cluster, "--page-servers=2")
    for generation, (lost_name, other_name) in enumerate([("page-1", "page-2"), ("page-2", "page-1")], start=10):
        rows = [(row[0], generation, *row[2:]) for row in NEW_ROWS]
        run_load(cluster, *list_load_arguments(cluster, lost_name, rows))
        cluster.stop()
        shutil.rmtree(get_data_directory(cluster, lost_name))
        cluster.start()
        wait_for_recovery(cluster)
        cluster.kill_node(other_name)
        assert_rows(cluster, rows)
        cluster.start_node(other_name)


def test_a_replica_that_is_paused_during_the_publish_keeps_its_uploads(create_cluster):
    cluster = start_loaded_cluster(create_cluster, "--page-servers=2")
    with start_sealed_load(cluster) as (load, blocker):
        # Between the seal and the publish, every replica must confirm the load once more.
        wait_until(lambda: has_pending_publish(cluster, "new"), "a publish is pending")
        with pause_node(cluster, "page-1"):
            blocker.rollback()
            wait_for_load(load)
            cluster.kill_node("page-2")
    assert_rows(cluster, NEW_ROWS)


def test_a_sealed_load_is_carried_to_a_replacement_page_server(create_cluster):
    cluster = start_loaded_cluster(create_cluster, settings=["page_server_timeout_ms=2000"])
    with start_sealed_load(cluster) as (load, blocker):
        destroy_node(cluster, "page-1")
        wait_until(lambda: cluster.get_status()["under_replicated_shards"] == 0, "the shards are replicated again")
        blocker.rollback()
        wait_for_load(load)
    destroy_node(cluster, "page-2")
    assert_rows(cluster, NEW_ROWS)


def test_damaged_uploads_are_repaired_from_the_other_replica(create_cluster):
    cluster = start_loaded_cluster(create_cluster, "--page-servers=2", settings=["scrub_interval_ms=200"])
    old_files = list_load_files(cluster)
    with start_sealed_load(cluster) as (load, blocker):
        paths = [path for path in list_load_files(cluster) - old_files if path.match("page-1/*/*.segment")]
        flipped_bytes = [(path, *flip_byte(path, random.Random(1))) for path in paths]
        assert flipped_bytes
        blocker.rollback()
        wait_for_load(load)
    assert_rows(cluster, NEW_ROWS)
    wait_until(lambda: not any(has_byte(*flipped_byte) for flipped_byte in flipped_bytes), "the files are repaired")
    wait_for_recovery(cluster)
    cluster.kill_node("page-2")
    assert_rows(cluster, NEW_ROWS)


def list_new_segments(cluster, old_files, server):
    paths = [path for path in list_load_files(cluster) - old_files if path.match(f"{server}/*/*.segment")]
    assert paths
    return paths


def test_damaged_uploads_are_repaired_while_the_publish_waits(create_cluster):
    settings = ["scrub_interval_ms=200", "publish_timeout_ms=1000"]
    cluster = start_loaded_cluster(create_cluster, "--page-servers=2", settings=settings)
    old_files = list_load_files(cluster)
    with start_sealed_load(cluster) as (load, blocker):
        paths = list_new_segments(cluster, old_files, "page-1")
        flipped_bytes = [(path, *flip_byte(path, random.Random(1))) for path in paths]
        wait_until(lambda: not any(has_byte(*flipped) for flipped in flipped_bytes), "the files are repaired")
        wait_for_recovery(cluster)
        destroy_node(cluster, "page-2")
        blocker.rollback()
        wait_for_load(load)
    assert_rows(cluster, NEW_ROWS)


def test_uploads_that_all_replicas_lose_while_the_publish_waits_are_built_again(create_cluster):
    cluster = start_loaded_cluster(create_cluster, "--page-servers=2", settings=["publish_timeout_ms=1000"])
    old_files = list_load_files(cluster)
    with start_sealed_load(cluster) as (load, blocker):
        known_files = list_load_files(cluster)
        with pause_node(cluster, "page-1"), pause_node(cluster, "page-2"):
            for path in list_new_segments(cluster, old_files, "page-*"):
                path.unlink()
        wait_until(
            lambda: any(path.suffix == ".segment" for path in list_load_files(cluster) - known_files),
            "loaders upload other segments",
        )
        blocker.rollback()
        wait_for_load(load)
    cluster.stop()
    cluster.start()
    assert_rows(cluster, NEW_ROWS)


def test_uploads_that_are_lost_beside_a_paused_replica_while_the_publish_waits_abort_it(create_cluster):
    cluster = start_loaded_cluster(create_cluster, "--page-servers=2", settings=["publish_timeout_ms=1000"])
    old_files = list_load_files(cluster)
    with start_sealed_load(cluster) as (load, _):
        wait_until(lambda: has_pending_publish(cluster, "new"), "a publish is pending")
        with pause_node(cluster, "page-2"):
            for path in list_new_segments(cluster, old_files, "page-1"):
                path.unlink()
            assert "were lost" in wait_for_load(load, expected_exit_code=75)
    assert_rows(cluster, OLD_ROWS)


def test_a_paused_holder_does_not_delay_the_copy_of_each_upload(create_cluster):
    cluster = create_cluster("--loaders=1", "--scan-workers=1", settings=["page_server_timeout_ms=1000"])
    path = write_csv(cluster.import_directory / "a.csv", [[1]], ["id"])
    with cluster.connect_primary() as connection:
        connection.execute(";".join(f"CREATE TABLE t{index} (id int PRIMARY KEY)" for index in range(32)))
        connection.execute("BEGIN; LOCK TABLE t0 IN SHARE MODE")
        with start_load(cluster, "--label=new", *(f"--input=t{index}={path}" for index in range(32))) as load:
            wait_until(lambda: has_pending_publish(cluster, "new"), "a publish is pending")
            with pause_node(cluster, "page-1"):
                wait_until(lambda: cluster.get_node("page-1")["replicas"] == 0, "its replicas are replaced")
                connection.execute("COMMIT")
                assert load.wait(timeout=60) == 0


def wait_for_message(load, text):
    os.set_blocking(load.stderr.fileno(), False)
    wait_until(lambda: text in load.stderr.readline(), f"the load prints {text!r}", timeout=25)
    os.set_blocking(load.stderr.fileno(), True)


@pytest.mark.parametrize("timeout_ms", [200, 120_000], ids=["between_attempts", "during_an_attempt"])
def test_a_load_is_not_published_while_no_replica_of_a_shard_responds(create_cluster, timeout_ms):
    cluster = start_loaded_cluster(create_cluster, "--page-servers=2", settings=[f"publish_timeout_ms={timeout_ms}"])
    with start_sealed_load(cluster) as (load, blocker):
        wait_until(lambda: has_pending_publish(cluster, "new"), "a publish is pending")
        with pause_node(cluster, "page-1"), pause_node(cluster, "page-2"):
            wait_for_message(load, "no replica of shard")
            blocker.rollback()
            wait_until(lambda: not has_pending_publish(cluster, "new"), "the attempt has ended")
            assert get_load_state(cluster, "new") == "sealed"
        wait_for_load(load)
    assert_rows(cluster, NEW_ROWS)


def test_a_pending_publish_ends_with_its_driver(create_cluster):
    cluster = start_loaded_cluster(create_cluster, settings=["publish_timeout_ms=120000", "load_lease_ms=120000"])
    with start_sealed_load(cluster) as (load, blocker):
        wait_until(lambda: has_pending_publish(cluster, "new"), "a publish is pending")
        load.kill()
        load.wait()
        blocker.rollback()
    wait_until(lambda: not has_pending_publish(cluster, "new"), "the attempt has ended")
    with cluster.connect_primary() as connection:
        connection.execute("CREATE TABLE marker ()")  # makes all earlier records durable
    if get_load_state(cluster, "new") == "published":
        pytest.fail("the load was published after its driver had exited")


@FILE_LOSSES
def test_uploads_that_all_replicas_lose_during_the_last_attempt_are_built_again(create_cluster, lose_file):
    cluster = start_loaded_cluster(create_cluster, "--page-servers=2", settings=["publish_timeout_ms=120000"])
    old_files = list_load_files(cluster)
    with start_sealed_load(cluster) as (load, blocker):
        wait_until(lambda: has_pending_publish(cluster, "new"), "a publish is pending")
        with pause_node(cluster, "page-1"), pause_node(cluster, "page-2"):
            for path in list_new_segments(cluster, old_files, "page-*"):
                lose_file(path)
        wait_for_message(load, "no replica of shard")
        blocker.rollback()
        wait_for_load(load)
    cluster.stop()
    cluster.start()
    assert_rows(cluster, NEW_ROWS)


@FILE_LOSSES
def test_a_load_is_not_published_if_all_replicas_lose_its_files_after_the_last_confirmation(create_cluster, lose_file):
    settings = ["publish_timeout_ms=120000", "load_lease_ms=120000"]
    cluster = start_loaded_cluster(create_cluster, "--page-servers=2", settings=settings)
    old_files = list_load_files(cluster)
    with start_sealed_load(cluster) as (load, blocker):
        wait_until(lambda: has_pending_publish(cluster, "new"), "a publish is pending")
        load.send_signal(signal.SIGSTOP)  # prevents the next confirmation
        os.waitpid(load.pid, os.WUNTRACED)
        for path in list_new_segments(cluster, old_files, "page-*"):
            lose_file(path)
        blocker.rollback()
        wait_until(lambda: not has_pending_publish(cluster, "new"), "the attempt has ended")
        load.kill()
    with cluster.connect_primary() as connection:
        connection.execute("CREATE TABLE marker ()")  # makes all earlier records durable
    if get_load_state(cluster, "new") == "published":
        pytest.fail("the load was published without its files")


def test_uploads_that_are_overwritten_while_all_replicas_are_down_are_built_again(create_cluster):
    cluster = start_loaded_cluster(create_cluster, "--page-servers=2")
    old_files = list_load_files(cluster)
    with start_sealed_load(cluster) as (load, blocker):
        wait_until(lambda: has_pending_publish(cluster, "new"), "a publish is pending")
        for name in ["page-1", "page-2"]:
            cluster.kill_node(name)
        for path in list_new_segments(cluster, old_files, "page-*"):
            with path.open("r+b") as file:
                file.write(b"overwritten")  # a restart reads only the footer
        for name in ["page-1", "page-2"]:
            cluster.start_node(name)
        blocker.rollback()
        wait_for_load(load)
    assert_rows(cluster, NEW_ROWS)


def test_rebuilt_uploads_wait_for_a_replica_that_restarts(create_cluster):
    cluster = start_loaded_cluster(create_cluster, "--page-servers=2")
    old_files = list_load_files(cluster)
    with start_sealed_load(cluster) as (load, blocker):
        wait_until(lambda: has_pending_publish(cluster, "new"), "a publish is pending")
        for name in ["page-1", "page-2"]:
            cluster.kill_node(name)
        sealed_files = list_load_files(cluster)
        for path in list_new_segments(cluster, old_files, "page-*"):
            path.unlink()
        cluster.start_node("page-1")
        blocker.rollback()
        wait_until(lambda: list_load_files(cluster) - sealed_files, "the uploads are built again")
        time.sleep(1)  # the driver tries to seal them meanwhile
        cluster.start_node("page-2")
        wait_for_load(load)
    assert_rows(cluster, NEW_ROWS)


def test_intact_uploads_with_new_change_times_are_not_built_again(create_cluster):
    cluster = start_loaded_cluster(create_cluster, "--page-servers=2")
    old_files = list_load_files(cluster)
    with start_sealed_load(cluster) as (load, blocker):
        wait_until(lambda: has_pending_publish(cluster, "new"), "a publish is pending")
        for loader in cluster.list_nodes("loader"):
            cluster.kill_node(loader["name"])
        for path in list_new_segments(cluster, old_files, "page-*"):
            path.touch()
        blocker.rollback()
        wait_for_load(load)
    assert_rows(cluster, NEW_ROWS)


def test_replaced_replicas_keep_the_seal_but_must_get_the_files(create_cluster):
    settings = ["publish_timeout_ms=120000", "load_lease_ms=120000", "page_server_timeout_ms=2000"]
    cluster = start_loaded_cluster(create_cluster, settings=settings)
    with start_sealed_load(cluster) as (load, blocker):
        wait_until(lambda: has_pending_publish(cluster, "new"), "a publish is pending")
        load.send_signal(signal.SIGSTOP)  # so nobody has the new replicas fetch the files
        lost_server, second_server, _ = sorted(cluster.list_nodes("page_server"), key=lambda node: -node["replicas"])
        destroy_node(cluster, lost_server["name"])
        wait_until(lambda: cluster.get_node(lost_server["name"])["replicas"] == 0, "its replicas are replaced")
        blocker.rollback()
        wait_until(lambda: not has_pending_publish(cluster, "new"), "the attempt has ended")
        run_psql(cluster.primary_url, "-c", "CREATE TABLE marker ()")  # makes all earlier records durable
        assert get_load_state(cluster, "new") == "sealed"
        load.send_signal(signal.SIGCONT)
        wait_for_load(load)
    destroy_node(cluster, second_server["name"])
    assert_rows(cluster, NEW_ROWS)


def test_an_empty_replica_regains_the_uploads_during_an_attempt(create_cluster):
    cluster = start_loaded_cluster(create_cluster, "--page-servers=2", settings=["publish_timeout_ms=120000"])
    with start_sealed_load(cluster) as (load, blocker):
        wait_until(lambda: has_pending_publish(cluster, "new"), "a publish is pending")
        destroy_node(cluster, "page-1")
        cluster.start_node("page-1")
        wait_until(lambda: is_recovered(cluster.get_status()), "page-1 has the load", timeout=25)
        destroy_node(cluster, "page-2")
        blocker.rollback()
        wait_for_load(load)
    assert_rows(cluster, NEW_ROWS)


def test_sequence_values_of_a_load_are_not_repeated_after_a_restart(create_cluster):
    cluster = create_cluster("--loaders=1", "--scan-workers=1")
    run_psql(cluster.primary_url, "-c", "CREATE TABLE events (id bigserial PRIMARY KEY, name text)")
    run_load(cluster, "--table=events", write_csv(cluster.import_directory / "a.csv", [["a"]] * 50_000, ["name"]))
    cluster.stop()
    cluster.start()
    with cluster.connect_primary() as connection:
        (last_loaded_id,) = connection.execute("SELECT max(id) FROM events").fetchone()
        assert connection.execute("SELECT nextval('events_id_seq')").fetchone()[0] > last_loaded_id >= 50_000


def test_the_files_of_a_load_whose_begin_is_given_up_are_deleted(create_cluster):
    cluster = start_loaded_cluster(
        create_cluster, "--page-servers=2", "--standbys=0", settings=["flush_interval_ms=3600000"]
    )
    wait_until(lambda: cluster.get_status()["staged_bytes"] == 0, "the first load is collected")
    cluster.kill_node("log-3")
    run_psql(cluster.primary_url, "-c", "UPDATE items SET counter = 1")
    with start_sealed_load(cluster) as (load, _):
        load.kill()
        cluster.stop()
    shutil.rmtree(get_data_directory(cluster, "log-1"))
    for name in ("log-1", "log-3", "page-1", "page-2", "primary-1"):
        cluster.start_node(name)
    assert "is lost" in cluster.run_command("log accept-data-loss").stdout
    cluster.start()
    wait_for_recovery(cluster)
    wait_until(lambda: cluster.get_status()["staged_bytes"] == 0, "the files are deleted", timeout=30)
    assert_rows(cluster, OLD_ROWS)
