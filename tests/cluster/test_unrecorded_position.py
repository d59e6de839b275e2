"""A `keep-newer` load that is repeated unchanged after a first run that could not record its position."""

import os
import time

import psycopg
import pytest
from support.cluster import wait_until
from support.loading import read_rows, run_failing_load, run_load, start_load, write_csv

OPTIONS = ["--table=t", "--on-conflict=keep-newer", "--label=night"]
EXTRACTED_ROWS = [(1, 5), (2, 5), (3, 5)]
ROWS_WITH_KEPT_COMMITS = [(1, 9), (3, 5)]


@pytest.fixture
def extract_path(small_cluster, tmp_path):
    path = write_csv(tmp_path / "extract.csv", EXTRACTED_ROWS, ("id", "a"))
    time.sleep(1.1)  # the margin that a load adds to a modification time
    return path


@pytest.fixture
def small_cluster(create_cluster):
    cluster = create_cluster("--standbys=0", "--log-nodes=1", "--scan-workers=1")
    with cluster.connect_primary() as connection:
        connection.execute("CREATE TABLE t (id int PRIMARY KEY, a int)")
        connection.execute("INSERT INTO t SELECT generate_series(1, 3), 0")
    return cluster


def list_markers(state_directory):
    return list(state_directory.glob("sidedb/load-runs/*"))


def restart_and_commit(cluster):
    cluster.stop()
    cluster.start()
    with cluster.connect_primary() as connection:
        connection.execute("UPDATE t SET a = 9 WHERE id = 1; DELETE FROM t WHERE id = 2")


def kill_first_run(cluster, stopped_node, extract_path, state_directory):
    cluster.kill_node(stopped_node)
    with start_load(cluster, *OPTIONS, extract_path) as load:
        wait_until(lambda: list_markers(state_directory), "the first run has started")
        load.kill()
        load.wait()
    restart_and_commit(cluster)


def read_table(cluster):
    with cluster.connect_primary() as connection:
        return read_rows(connection, "t")


def test_a_retry_after_exit_code_1_keeps_later_commits(small_cluster, extract_path, state_directory):
    small_cluster.kill_node("primary-1")
    assert "could not record" in run_failing_load(small_cluster, *OPTIONS, extract_path)
    restart_and_commit(small_cluster)
    extract_path.touch()  # as after a new download, so that only the marker has the earlier time
    for _ in range(2):
        run_load(small_cluster, *OPTIONS, extract_path)
        assert read_table(small_cluster) == ROWS_WITH_KEPT_COMMITS
        assert not list_markers(state_directory)


def test_a_retry_after_a_kill_keeps_later_commits(small_cluster, extract_path, state_directory):
    kill_first_run(small_cluster, "log-1", extract_path, state_directory)
    extract_path.touch()
    assert "did not record its position" in small_cluster.run_command("load", *OPTIONS, extract_path).stderr
    assert read_table(small_cluster) == ROWS_WITH_KEPT_COMMITS


def test_a_failed_retry_records_the_first_position_for_other_hosts(
    small_cluster, extract_path, state_directory, tmp_path, monkeypatch
):
    kill_first_run(small_cluster, "primary-1", extract_path, state_directory)
    run_failing_load(small_cluster, *OPTIONS, write_csv(tmp_path / "invalid.csv", [(1, "x")], ("id", "a")))
    extract_path.touch()
    monkeypatch.setenv("XDG_STATE_HOME", str(extract_path))  # not a directory, so this run has no markers
    run_load(small_cluster, *OPTIONS, extract_path)
    assert read_table(small_cluster) == ROWS_WITH_KEPT_COMMITS


def test_a_marker_does_not_affect_another_label(small_cluster, extract_path, state_directory):
    kill_first_run(small_cluster, "primary-1", extract_path, state_directory)
    extract_path.touch()
    run_load(small_cluster, *OPTIONS[:-1], "--label=other", extract_path)
    assert read_table(small_cluster) == EXTRACTED_ROWS
    assert len(list_markers(state_directory)) == 1


def test_a_repeated_copy_keeps_later_commits(small_cluster):
    def copy_extract(scan):
        with scan.cursor().copy("COPY t FROM STDIN") as copy:
            for row in EXTRACTED_ROWS:
                copy.write_row(row)

    time.sleep(1.1)  # so that the log shows the fixture's rows as durable before the first run's start time
    settings = "SET sidedb.load_label = 'night'; SET sidedb.load_on_conflict = 'keep-newer'"
    with small_cluster.connect_scan() as scan:
        scan.execute(settings)
        small_cluster.kill_node("primary-1")
        with pytest.raises(psycopg.Error, match="could not record"):
            copy_extract(scan)
    restart_and_commit(small_cluster)
    with small_cluster.connect_scan() as scan:
        scan.execute(settings)
        copy_extract(scan)
    assert read_table(small_cluster) == ROWS_WITH_KEPT_COMMITS


@pytest.mark.parametrize("stopped_node", ["primary-1", "log-1"])
def test_a_retry_on_another_host_keeps_later_commits(
    small_cluster, extract_path, state_directory, tmp_path, monkeypatch, stopped_node
):
    kill_first_run(small_cluster, stopped_node, extract_path, state_directory)
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "other_host"))
    assert "input files are older" in small_cluster.run_command("load", *OPTIONS, extract_path).stderr
    assert read_table(small_cluster) == ROWS_WITH_KEPT_COMMITS


def test_the_oldest_file_sets_the_position_of_a_labelled_load(small_cluster, extract_path, tmp_path):
    with small_cluster.connect_primary() as connection:
        connection.execute("UPDATE t SET a = 9 WHERE id = 1; DELETE FROM t WHERE id = 2")
    run_load(small_cluster, *OPTIONS, write_csv(tmp_path / "new.csv", [(4, 5)], ("id", "a")), extract_path)
    assert read_table(small_cluster) == [*ROWS_WITH_KEPT_COMMITS, (4, 5)]
    run_load(small_cluster, *OPTIONS[:-1], extract_path)
    assert read_table(small_cluster) == [*EXTRACTED_ROWS, (4, 5)]


def test_a_file_from_before_a_truncate_needs_an_explicit_position(small_cluster, extract_path):
    with small_cluster.connect_primary() as connection:
        connection.execute("TRUNCATE t")
        [lsn] = connection.execute("SELECT sidedb_current_lsn()").fetchone()
    assert "modification time of the input files" in run_failing_load(small_cluster, *OPTIONS, extract_path)
    run_load(small_cluster, *OPTIONS, f"--since={lsn}", extract_path)
    assert read_table(small_cluster) == EXTRACTED_ROWS


def test_a_file_from_before_the_cluster_loads_the_keys_without_a_row(small_cluster, tmp_path):
    path = write_csv(tmp_path / "old.csv", [(3, 5), (4, 5)], ("id", "a"))
    os.utime(path, (0, time.time() - 30 * 86400))
    run_load(small_cluster, *OPTIONS, path)
    assert read_table(small_cluster) == [(1, 0), (2, 0), (3, 0), (4, 5)]
