"""`sidedb load` with little memory, and while its driver, loaders, page servers or primary fail."""

import contextlib
import gzip
import os
import signal

import pytest
from support.cluster import wait_until
from support.loading import (
    create_items_table,
    generate_items,
    get_load_state,
    has_pending_publish,
    lock_row,
    read_rows,
    run_load,
    start_load,
    sum_loader_metric,
    wait_for_load,
    write_csv,
)

ROW_COUNT = 60_000
SETTINGS = ["loader.memory_bytes=4194304", "load_lease_ms=4000", "minimum_shard_bytes=1048576"]


@pytest.fixture(scope="module")
def rows():
    return generate_items(range(ROW_COUNT), 1, note_bytes=300)


def fill_cluster(cluster, rows):
    with cluster.connect_primary() as connection:
        create_items_table(connection, "items")
        connection.execute("INSERT INTO items VALUES (0, 0, 0, 0, NULL)")
    return write_csv(cluster.import_directory / "items.csv", rows)


@pytest.fixture
def cluster(create_cluster, rows):
    """Its loaders have far less memory than the input, which is items.csv in their import directory."""
    started_cluster = create_cluster("--page-servers=4", "--scan-workers=1", settings=SETTINGS)
    fill_cluster(started_cluster, rows)
    return started_cluster


def list_load_arguments(cluster, *options):
    path = cluster.import_directory / "items.csv"
    return ["--table", "items", "--label", "night", "--on-conflict", "replace", *options, path]


def check_rows(cluster, rows):
    with cluster.connect_primary() as connection:
        assert read_rows(connection, "items") == sorted(rows)
        indexed_ids = connection.execute("SELECT id FROM items WHERE category = 7").fetchall()
        assert sorted(indexed_ids) == sorted((row[0],) for row in rows if row[3] == 7)


def wait_until_collected(cluster):
    def is_collected():
        loader_bytes = [sum_loader_metric(cluster, name) for name in ("shuffle_memory_bytes", "spill_file_bytes")]
        return loader_bytes == [0, 0] and cluster.get_status()["staged_bytes"] == 0

    wait_until(is_collected, "loaders and page servers have deleted the load's data")


@contextlib.contextmanager
def pause_nodes(nodes):
    for node in nodes:
        os.kill(node["pid"], signal.SIGSTOP)
    try:
        yield
    finally:
        for node in nodes:
            with contextlib.suppress(ProcessLookupError):
                os.kill(node["pid"], signal.SIGCONT)


@contextlib.contextmanager
def start_load_until_mapped(cluster, *options):
    """Yields the load, and a function that lets it go on. Until then paused page servers hold back its uploads."""
    with contextlib.ExitStack() as pauses:
        pauses.enter_context(pause_nodes(cluster.list_nodes("page_server")))
        with start_load(cluster, *list_load_arguments(cluster, *options)) as load:
            wait_until(lambda: sum_loader_metric(cluster, "mapped_rows") >= ROW_COUNT, "the input is mapped")
            yield load, pauses.close


def test_map_output_beyond_the_memory_budget_is_spilled(cluster, rows):
    assert run_load(cluster, *list_load_arguments(cluster))["rows"] == ROW_COUNT
    assert sum_loader_metric(cluster, "spilled_bytes") > 0
    check_rows(cluster, rows)
    wait_until_collected(cluster)


def test_a_load_that_cannot_spill_fails_with_a_retryable_error(create_cluster, rows):
    cluster = create_cluster("--scan-workers=1", settings=[*SETTINGS, f"loader.reserved_disk_bytes={1 << 60}"])
    write_csv(cluster.import_directory / "items.csv", rows)
    with cluster.connect_primary() as connection:
        create_items_table(connection, "items")
    with start_load(cluster, *list_load_arguments(cluster)) as load:
        assert "reserved_disk_bytes" in wait_for_load(load, expected_exit_code=75)
    check_rows(cluster, [])
    wait_until_collected(cluster)


@pytest.mark.parametrize("options", [[], ["--on-workers"]], ids=["streamed", "on_workers"])
def test_a_load_survives_killed_and_restarted_loaders(cluster, rows, options):
    with start_load_until_mapped(cluster, *options) as (load, resume_load):
        for name in ("loader-1", "loader-2", "loader-3"):
            cluster.kill_node(name)
        cluster.start_node("loader-1")
        resume_load()
        assert wait_for_load(load)["rows"] == ROW_COUNT
    check_rows(cluster, rows)
    wait_until_collected(cluster)


def test_a_paused_loader_is_replaced_and_its_late_work_is_collected(cluster, rows):
    paused_loaders = cluster.list_nodes("loader")[:1]
    with start_load_until_mapped(cluster) as (load, resume_load), pause_nodes(paused_loaders):
        resume_load()
        wait_for_load(load)
    wait_until_collected(cluster)
    check_rows(cluster, rows)


def test_a_killed_driver_leaves_nothing_and_its_label_is_taken_over(cluster, rows):
    with lock_row(cluster, "items", 0), start_load(cluster, *list_load_arguments(cluster)) as load:
        wait_until(lambda: get_load_state(cluster, "night") == "sealed", "the load is sealed")
        assert sum_loader_metric(cluster, "spill_file_bytes") > 0 and cluster.get_status()["staged_bytes"] > 0
        load.kill()
        wait_until_collected(cluster)
    check_rows(cluster, [(0, 0, 0, 0, None)])

    with start_load_until_mapped(cluster) as (load, _):
        wait_until(lambda: get_load_state(cluster, "night") == "open", "the label is open again")
        load.kill()
    assert run_load(cluster, *list_load_arguments(cluster))["state"] == "published"
    check_rows(cluster, rows)


def stop_sealed_load(cluster, load, signal_number):
    """A lock must block the load's publish."""
    wait_until(lambda: has_pending_publish(cluster, "night"), "a publish is pending")
    load.send_signal(signal_number)
    # Otherwise the pending publish request would succeed once the row is unlocked.
    wait_until(lambda: not has_pending_publish(cluster, "night"), "the publish has timed out")


def kill_sealed_load(cluster, arguments):
    with lock_row(cluster, "items", 0), start_load(cluster, *arguments) as load:
        stop_sealed_load(cluster, load, signal.SIGKILL)


@pytest.mark.parametrize("is_input_edited", [False, True])
def test_a_second_run_reuses_the_work_of_a_killed_one_unless_the_input_changed(create_cluster, rows, is_input_edited):
    cluster = create_cluster("--scan-workers=1", settings=[*SETTINGS, "publish_timeout_ms=1000"])
    path = fill_cluster(cluster, rows)
    arguments = list_load_arguments(cluster, "--resume-window=600")
    kill_sealed_load(cluster, arguments)
    check_rows(cluster, [(0, 0, 0, 0, None)])
    finished_work = [sum_loader_metric(cluster, name) for name in ("mapped_rows", "built_segments")]
    if is_input_edited:
        # The size stays, and the byte is in none of the samples that select the checkpoint.
        rows = [*rows[:1000], (*rows[1000][:2], 9, *rows[1000][3:]), *rows[1001:]]
        write_csv(path, rows)
    notice = cluster.run_command("load", *arguments).stderr
    assert ("has changed" if is_input_edited else f"{ROW_COUNT} are built") in notice
    total_work = [sum_loader_metric(cluster, name) for name in ("mapped_rows", "built_segments")]
    assert (total_work != finished_work) == is_input_edited
    check_rows(cluster, rows)
    assert run_load(cluster, *arguments)["state"] == "already_published"
    wait_until_collected(cluster)


def test_a_second_run_takes_new_sequence_values_after_setval(create_cluster, tmp_path):
    cluster = create_cluster("--scan-workers=1", settings=[*SETTINGS, "publish_timeout_ms=1000"])
    path = write_csv(tmp_path / "a.csv", [[1]] * 100, ["counter"])
    arguments = ["--table=items", "--label=night", "--resume-window=600", path]
    with cluster.connect_primary() as connection:
        connection.execute("CREATE TABLE items (id serial PRIMARY KEY, counter int)")
        with connection.transaction():
            connection.execute("LOCK TABLE items IN SHARE MODE")
            with start_load(cluster, *arguments) as load:
                stop_sealed_load(cluster, load, signal.SIGKILL)
        connection.execute("SELECT setval('items_id_seq', 1)")
        assert run_load(cluster, *arguments)["state"] == "published"
        assert connection.execute("SELECT nextval('items_id_seq') > (SELECT max(id) FROM items)").fetchone() == (True,)


def test_a_paused_run_does_not_report_the_other_input_of_its_successor_as_published(create_cluster, rows):
    cluster = create_cluster("--scan-workers=1", settings=[*SETTINGS, "publish_timeout_ms=1000"])
    path = fill_cluster(cluster, rows)
    arguments = list_load_arguments(cluster, "--resume-window=600")
    with lock_row(cluster, "items", 0) as locker, start_load(cluster, *arguments) as first_run:
        stop_sealed_load(cluster, first_run, signal.SIGSTOP)
        locker.commit()
        rows = [*rows[:1000], (*rows[1000][:2], 9, *rows[1000][3:]), *rows[1001:]]
        write_csv(path, rows)
        assert "has changed" in cluster.run_command("load", *arguments).stderr
        first_run.send_signal(signal.SIGCONT)
        assert "another run" in wait_for_load(first_run, expected_exit_code=75)
    check_rows(cluster, rows)


def find_decoder(cluster):
    """Its spill files hold the whole text. Other loaders have parsed parts of that."""
    loaders = [node for node in cluster.list_nodes("loader") if node["metrics"]["mapped_rows"] > 0]
    assert len(loaders) > 1
    (decoder,) = [node for node in loaders if node["metrics"]["spill_file_bytes"] > ROW_COUNT * 300]
    return decoder


def test_a_decoded_file_is_decoded_again_after_its_loader_dies(cluster, rows):
    path = cluster.import_directory / "items.csv"
    path.write_bytes(gzip.compress(path.read_bytes(), 1))
    with start_load_until_mapped(cluster, "--on-workers") as (load, resume_load):
        cluster.kill_node(find_decoder(cluster)["name"])
        resume_load()
        wait_for_load(load)
    check_rows(cluster, rows)
    wait_until_collected(cluster)


def test_a_file_that_changes_before_it_is_decoded_again_fails_the_load(cluster):
    path = cluster.import_directory / "items.csv"
    contents = path.read_bytes()
    path.write_bytes(gzip.compress(contents, 0, mtime=0))
    with start_load_until_mapped(cluster, "--on-workers") as (load, resume_load):
        cluster.kill_node(find_decoder(cluster)["name"])
        modification_time = path.stat().st_mtime_ns
        path.write_bytes(gzip.compress(contents, 0, mtime=1))
        os.utime(path, ns=(modification_time, modification_time))
        resume_load()
        assert "changed during the load" in wait_for_load(load, expected_exit_code=1)


def test_a_load_waits_until_a_dead_page_server_is_replaced(cluster, rows):
    def count_shards(node):
        return node["metrics"]["replica_count"]

    dead_server = max(cluster.list_nodes("page_server"), key=count_shards)["name"]
    with start_load_until_mapped(cluster) as (load, resume_load):
        cluster.kill_node(dead_server)
        resume_load()
        wait_for_load(load)
    assert cluster.get_status()["under_replicated_shards"] == 0
    cluster.kill_node(
        max((node for node in cluster.list_nodes("page_server") if node["pid"]), key=count_shards)["name"]
    )
    check_rows(cluster, rows)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
def test_a_sealed_load_is_published_by_the_next_primary(cluster, rows, signal_number):
    locker = cluster.connect_primary(autocommit=False)
    locker.execute("SELECT id FROM items WHERE id = 0 FOR UPDATE")
    (primary,) = cluster.list_nodes("primary")
    with contextlib.closing(locker), start_load(cluster, *list_load_arguments(cluster)) as load:
        wait_until(lambda: get_load_state(cluster, "night") == "sealed", "the load is sealed")
        os.kill(primary["pid"], signal_number)
        assert wait_for_load(load)["state"] == "published"
    if signal_number == signal.SIGSTOP:
        os.kill(primary["pid"], signal.SIGCONT)
    check_rows(cluster, rows)


def test_labels_and_commit_times_outlive_every_process(create_cluster, tmp_path):
    cluster = create_cluster("--scan-workers=1")
    path = write_csv(tmp_path / "a.csv", generate_items(range(2), 1))
    with cluster.connect_primary() as primary:
        create_items_table(primary, "items")
        run_load(cluster, "--label=first", "--table=items", path)
        primary.execute("UPDATE items SET generation = 7 WHERE id = 0")
        (extract_time,) = primary.execute("SELECT clock_timestamp()::text").fetchone()
        primary.execute("UPDATE items SET generation = 7 WHERE id = 1")
    cluster.stop()
    cluster.start()
    assert run_load(cluster, "--label=first", "--table=items", path)["state"] == "already_published"
    run_load(cluster, "--table=items", "--on-conflict=keep-newer", "--since", extract_time, path)
    with cluster.connect_primary() as primary:
        assert [row[:2] for row in read_rows(primary, "items")] == [(0, 1), (1, 7)]
