"""Backups and restores while nodes and the object store fail."""

import contextlib
import itertools
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from support.backups import (
    SHORT_HISTORY,
    SMALL_CLUSTER,
    assert_states_are_restored,
    execute_sql,
    load_csv,
    query_rows,
    read_all_tables,
    run_archive_command,
    run_json_command,
    wait_until_restorable,
)
from support.cluster import run_cluster, wait_until
from support.loading import list_policy_options
from support.object_storage import BUCKET, make_s3_variables, run_faulty_proxy, run_s3_server

from faults.test_accepted_loss import lose_log_majority, start_cluster_without_log_3

ACCOUNT_COUNT = 25_000
SEED = int(os.environ.get("SIDEDB_SEED", "1"))


@pytest.fixture
def store_faults(tmp_path, monkeypatch):
    """Directs S3 requests to a proxy. Each gets a random element of the result."""
    faults = [None]
    generator = random.Random(SEED)
    (tmp_path / "s3").mkdir()
    with (
        run_s3_server(tmp_path / "s3") as server_port,
        run_faulty_proxy(server_port, iter(lambda: generator.choice(faults), "")) as port,
    ):
        for name, value in make_s3_variables(port).items():
            monkeypatch.setenv(name, value)
        yield faults


def transfer_money(cluster, generator):
    source, target = generator.sample(range(ACCOUNT_COUNT), 2)
    execute_sql(
        cluster,
        f"UPDATE accounts SET balance = balance - 1 WHERE id = {source};"
        f"UPDATE accounts SET balance = balance + 1 WHERE id = {target};"
        f"INSERT INTO transfers VALUES ({source}, {target}); DELETE FROM rates WHERE id = {source % 3000}",
    )


def load_rates(cluster, generator):
    keys = generator.sample(range(3000), generator.choice([3, 2000]))
    mode = generator.choice(["upsert", "upsert", "update", "delete", "replace-table"])
    policy = "replace" if mode == "replace-table" else generator.choice(["replace", "keep-newer"])
    header, rows = ("id", zip(keys)) if mode == "delete" else ("id,rate", [(k, generator.random()) for k in keys])
    path = cluster.directory / "rates.csv"
    path.write_text(header + "\n" + "".join(",".join(map(str, row)) + "\n" for row in rows))
    options = ["--table=rates", f"--mode={mode}", *list_policy_options(cluster, policy)]
    result = cluster.run_command("load", *options, path, check=False)
    assert result.returncode in (0, 75), result.stderr


def change_schema(cluster, generator):
    statements = [
        f"ALTER TABLE accounts ALTER balance TYPE {generator.choice(['bigint', 'numeric'])}",
        "DROP TABLE IF EXISTS copied; CREATE TABLE copied AS SELECT id, balance FROM accounts",
        "DROP INDEX IF EXISTS by_balance; CREATE INDEX by_balance ON accounts (balance)",
        "TRUNCATE transfers",
    ]
    execute_sql(cluster, generator.choice(statements))
    time.sleep(1)


@contextlib.contextmanager
def repeat_actions(cluster, *actions):
    """Runs each action(cluster, generator) in a thread of its own, again and again."""
    is_stopped = threading.Event()

    def repeat_action(index):
        generator = random.Random(SEED * 100 + index)
        while not is_stopped.wait(0.01):
            with contextlib.suppress(psycopg.OperationalError):
                actions[index](cluster, generator)

    with ThreadPoolExecutor(len(actions)) as executor:
        results = executor.map(repeat_action, range(len(actions)))
        try:
            yield
        finally:
            is_stopped.set()
        list(results)


def test_positions_are_exact_after_failures_of_nodes_and_of_the_store(store_faults, tmp_path):
    url = f"s3://{BUCKET}/archive"
    states = []

    def record_state(cluster, _):
        states.append(read_all_tables(cluster))
        time.sleep(0.5)

    with run_cluster(tmp_path / "source", "--loaders=2", "--scan-workers=1", settings=SHORT_HISTORY[2:]) as source:
        execute_sql(
            source,
            "CREATE TABLE accounts (id int PRIMARY KEY, balance int); CREATE TABLE transfers (source int, target int);"
            "CREATE TABLE rates (id int PRIMARY KEY, rate text); CREATE INDEX ON rates (rate)",
        )
        load_csv(source, "accounts", "id,balance", [(key, 0) for key in range(ACCOUNT_COUNT)])
        with repeat_actions(source, transfer_money, load_rates, change_schema):
            source.run_command("backup start", "--to", url, "--retention=100s")
            store_faults.extend([None] * 10 + [503, "truncate"])
            with repeat_actions(source, record_state):
                for name in ["controller-1", "primary-1", "loader-1", "log-1", "page-1"]:
                    source.kill_node(name)
                    if name in ("controller-1", "loader-1"):
                        wait_until_restorable(source)
                    time.sleep(1)
                    source.start_node(name)
        wait_until_restorable(source, states[-1][0])
    timelines = run_archive_command("list", url)[1]["timelines"]
    assert (len(timelines), run_archive_command("verify", url)[0]) == (1, 0)
    states = [state for state in states if state[0] >= timelines[0]["first_lsn"]]
    assert len(states) >= 5
    assert all(sum(balance for _, balance in tables["public.accounts"]) == 0 for _, tables in states)
    assert_states_are_restored(tmp_path / "target", url, [*random.Random(SEED).sample(states, 5), states[-1]])


def test_unreachable_archive_delays_nothing_and_then_gets_a_gap(store_faults, tmp_path):
    url = f"s3://{BUCKET}/archive"
    settings = [*SHORT_HISTORY, "log_retention_limit_bytes=16777216"]
    with run_cluster(tmp_path / "source", *SMALL_CLUSTER, settings=settings) as source:
        execute_sql(source, "CREATE TABLE items (k int PRIMARY KEY, note text); INSERT INTO items VALUES (0, '')")
        source.run_command("backup start", "--to", url)
        generations = itertools.count(1)

        def is_failure_reported():
            check = source.run_command("status", "--check", check=False)
            return check.returncode == 1 and "the backup is failing" in check.stdout + check.stderr

        def write_during_outage(megabyte_count):
            store_faults[:] = [403]
            load_csv(source, "items", "k,note", [(next(generations), "loaded")])
            wait_until(lambda: run_json_command(source, "backup status")["state"] == "failing", "the backup fails")
            wait_until(is_failure_reported, "the archiver has recorded its error")
            state = read_all_tables(source)
            for _ in range(megabyte_count):
                execute_sql(source, f"UPDATE items SET note = repeat('{next(generations):04}', 262144) WHERE k = 0")
            time.sleep(3)
            store_faults[:] = [None]
            wait_until_restorable(source)
            return state

        states = [write_during_outage(8), read_all_tables(source)]
        wait_until_restorable(source)
        assert len(run_archive_command("list", url)[1]["timelines"]) == 1
        lost_lsn = write_during_outage(80)[0]
        states.append(read_all_tables(source))
        source.run_command("backup stop")
        assert len(run_archive_command("list", url)[1]["timelines"]) == 2
        result = source.run_command(
            "restore", "--from", url, "--table=items", f"--lsn={lost_lsn + 50_000_000}", check=False
        )
        assert "does not have LSN" in result.stderr
    assert_states_are_restored(tmp_path / "target", url, states)


def test_released_hold_of_a_load_ends_the_timeline(create_cluster, tmp_path):
    url = f"file://{tmp_path}/archive"
    source = create_cluster(*SMALL_CLUSTER, settings=SHORT_HISTORY)
    execute_sql(source, "CREATE TABLE items (k int PRIMARY KEY); CREATE TABLE other (k int)")
    source.run_command("backup start", "--to", url)
    layers = next((tmp_path / "archive/checkpoints").iterdir()).name
    # The loader cannot create the layer's directory.
    (tmp_path / "archive/layers" / layers).rename(tmp_path / "moved")
    (tmp_path / "archive/layers" / layers).touch()
    publish_lsn = load_csv(source, "items", "k", [(1,)])["lsn"]
    execute_sql(source, "TRUNCATE items; INSERT INTO items VALUES (2)")
    for hold in run_json_command(source, "holds list")["holds"]:
        source.run_command("holds release", hold["name"])

    def has_second_timeline():
        execute_sql(source, "INSERT INTO other VALUES (1)")  # lets the page servers collect the loaded row
        return len(list((tmp_path / "archive/checkpoints").iterdir())) == 2

    # Until then, a loader that has already read the row could still archive it.
    wait_until(has_second_timeline, "the archiver has begun another timeline")
    (tmp_path / "archive/layers" / layers).unlink()
    (tmp_path / "moved").rename(tmp_path / "archive/layers" / layers)
    state = read_all_tables(source)
    wait_until_restorable(source)
    old, new = run_archive_command("list", url)[1]["timelines"]
    assert old["last_lsn"] < publish_lsn < new["first_lsn"]
    assert_states_are_restored(tmp_path / "target", url, [(new["last_lsn"], state[1])])


def test_archive_keeps_the_commits_of_an_accepted_loss(create_cluster, tmp_path):
    url = f"file://{tmp_path}/archive"
    source = start_cluster_without_log_3(create_cluster, "minimum_history_ms=600000")
    source.start_node("log-3")
    source.run_command("backup start", "--to", url)
    wait_until(
        lambda: source.get_node("log-3")["metrics"]["flush_lsn"] == source.get_status()["commit_lsn"], "log-3 follows"
    )
    source.kill_node("log-3")
    execute_sql(source, "UPDATE t SET note = 'lost'")
    load_csv(source, "t", "k,v", [(9, 9)])
    lost_lsn, lost_tables = read_all_tables(source)
    wait_until_restorable(source)
    lose_log_majority(source)
    source.run_command("log accept-data-loss")
    source.start()
    execute_sql(source, "UPDATE t SET note = repeat('kept', 1000) WHERE k < 3")
    tables = read_all_tables(source)[1]
    wait_until(lambda: len(run_archive_command("list", url)[1]["timelines"]) == 2, "a new timeline begins")
    source.run_command("backup stop")

    old, new = run_archive_command("list", url)[1]["timelines"]
    assert_states_are_restored(tmp_path / "target", url, [(new["last_lsn"], tables)])
    source.run_command("restore", "--from", url, f"--timeline={old['timeline']}", f"--lsn={lost_lsn}", "--table=t")
    assert read_all_tables(source)[1] == lost_tables


@pytest.mark.parametrize("failure", ["command", "primary"])
def test_interrupted_restore_continues(create_cluster, tmp_path, failure):
    url = f"file://{tmp_path}/archive"
    with run_cluster(tmp_path / "source", *SMALL_CLUSTER) as source:
        for index in range(24):
            execute_sql(source, f"CREATE TABLE events_{index} AS SELECT k FROM generate_series(1, 100) k")
        source.run_command("backup start", "--to", url)
        expected_tables = read_all_tables(source)[1]
    target = create_cluster(*SMALL_CLUSTER, settings=["load_lease_ms=1000"])

    def count_mapped_rows():
        return target.get_node("loader-1")["metrics"]["mapped_rows"]

    # The read of the last table's index blocks, because it is a pipe without a writer.
    index_path = max((tmp_path / "archive/layers").rglob("index"), key=lambda path: int(path.parent.name.split("-")[1]))
    index_path.rename(tmp_path / "index")
    os.mkfifo(index_path)
    with subprocess.Popen(target.build_command("restore", "--from", url)) as restore:
        wait_until(
            lambda: len(run_json_command(target, "loads list")) == 23 and count_mapped_rows() == 2300, "23 tables"
        )
        assert query_rows(target, "SELECT count(*) FROM pg_tables WHERE schemaname = 'public'") == [(0,)]
        restore.send_signal(signal.SIGKILL)
    (tmp_path / "index").rename(index_path)
    if failure == "primary":
        target.kill_node("primary-1")
        target.start_node("primary-1")
    target.run_command("restore", "--from", url)
    assert read_all_tables(target)[1] == expected_tables
    assert count_mapped_rows() < 2900 if failure == "command" else count_mapped_rows() == 4700


def test_volume_snapshots_across_a_load_keep_the_earlier_rows(create_cluster, tmp_path):
    cluster = create_cluster(*SMALL_CLUSTER)
    execute_sql(cluster, "CREATE TABLE items (k int PRIMARY KEY); INSERT INTO items VALUES (1)")
    cluster.stop()
    shutil.copytree(cluster.directory / "data/page-1", tmp_path / "snapshot")
    cluster.start()
    load_csv(cluster, "items", "k", [(2,)])
    cluster.kill_node("page-1")
    shutil.rmtree(cluster.directory / "data/page-1")
    shutil.copytree(tmp_path / "snapshot", cluster.directory / "data/page-1")
    cluster.start_node("page-1")
    cluster.run_command("log accept-data-loss", "--force")
    with cluster.connect_scan(options="-c statement_timeout=3s") as connection:
        assert connection.execute("TABLE items").fetchall() == [(1,)]
