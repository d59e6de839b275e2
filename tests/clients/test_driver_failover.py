"""The transaction helpers and pools of real drivers, through the gateway, while the primary changes.

Each client repeats transfers of two entries until its input ends, and reports for each the outcome that its application
sees: "committed", a SQLSTATE, or another error.
"""

import concurrent.futures
import contextlib
import itertools
import os
import subprocess
import threading
import time
from pathlib import Path

import psycopg
import sqlalchemy
from support.cluster import DEPENDENCY_DIRECTORY, wait_until
from support.failover import replace_primary

DIRECTORY = Path(__file__).parent
INSERT = "INSERT INTO entries VALUES (%s, %s, %s)"
AMOUNTS = (-100, 100)
# The numbers of entries that each outcome allows. No other outcome is allowed, not even a closed connection.
ENTRY_COUNTS = {"committed": {2}, "40001": {0}, "08007": {0, 2}}
PROGRAM_CLIENTS = ["jdbc-never", "jdbc-always", "jdbc-conservative", "jdbc-batch", "node-pool", "node-prepared"]
# A client is idle for this long within each transaction, so that changes of the primary also find it there.
THINK_SECONDS = 0.005


class DiscountError(Exception):
    pass


def insert_entries(execute, key):
    for amount in AMOUNTS:
        execute(INSERT, (*key, amount))
        time.sleep(THINK_SECONDS)


def transfer_in_block(connection, key):
    with connection.transaction():
        insert_entries(connection.execute, key)


def transfer_with_failing_nested_block(connection, key):
    with connection.transaction():
        insert_entries(connection.execute, key)
        with contextlib.suppress(DiscountError), connection.transaction():
            connection.execute(INSERT, (*key, 0))
            time.sleep(4 * THINK_SECONDS)
            raise DiscountError


def transfer_in_pipeline(connection, key):
    with connection.pipeline():
        insert_entries(connection.execute, key)


def transfer_without_autocommit(connection, key):
    connection.autocommit = False
    try:
        insert_entries(connection.execute, key)
        connection.commit()
    finally:
        connection.rollback()


def transfer_from_pool(engine, key):
    with engine.begin() as connection:
        insert_entries(connection.exec_driver_sql, key)


def run_transfers(transfer, connection, name, is_stopped):
    outcomes = {}
    for number in itertools.count():
        if is_stopped.is_set():
            return outcomes
        try:
            transfer(connection, (name, number))
            outcomes[name, number] = "committed"
        except (psycopg.Error, sqlalchemy.exc.DBAPIError) as error:
            outcomes[name, number] = getattr(error, "orig", error).sqlstate or repr(error)
            time.sleep(THINK_SECONDS)


def start_programs(cluster, stack, output_directory):
    url = cluster.run_command("url", "stable-primary", "--with-password").stdout.strip()
    address = psycopg.conninfo.conninfo_to_dict(url)
    jdbc_url = (
        f"jdbc:postgresql://{address['host']}:{address['port']}/sidedb?user=sidedb&password={cluster.read_password()}"
    )
    driver = DEPENDENCY_DIRECTORY / "debian/usr/share/java/postgresql.jar"
    commands = [
        [
            "java",
            "-XX:TieredStopAtLevel=1",
            "-XX:+UseSerialGC",
            "-cp",
            driver,
            DIRECTORY / "JdbcTransfers.java",
            jdbc_url,
        ],
        ["node", DIRECTORY / "node_transfers.js", url],
    ]
    environment = {**os.environ, "NODE_PATH": str(DEPENDENCY_DIRECTORY / "node/node_modules")}
    programs = []
    for command in commands:
        with (output_directory / f"{command[0]}.outcomes").open("w") as output:
            programs.append(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=output, env=environment))
        stack.callback(programs[-1].kill)
    return programs


def wait_until_all_commit(connection, names):
    def count_entries():
        return dict(connection.execute("SELECT client, count(*) FROM entries GROUP BY 1").fetchall())

    # Ten transfers make every driver prepare its statements.
    initial_counts = count_entries()
    for name in names:
        wait_until(
            lambda name=name: count_entries().get(name, 0) >= initial_counts.get(name, 0) + 20,
            f"{name} has committed further transfers",
        )


def test_each_outcome_of_a_driver_matches_the_table(create_cluster, tmp_path):
    cluster = create_cluster("--standbys=2", "--loaders=1", "--scan-workers=0")
    url = cluster.get_status()["stable_primary_url"]
    is_stopped = threading.Event()
    with contextlib.ExitStack() as stack:

        def connect():
            return stack.enter_context(contextlib.closing(psycopg.connect(url, autocommit=True)))

        observer = connect()
        observer.execute("CREATE TABLE entries (client text, number int, amount int)")
        engine = sqlalchemy.create_engine("postgresql+psycopg://", creator=lambda: psycopg.connect(url))
        stack.callback(engine.dispose)
        clients = {
            "psycopg-block": (transfer_in_block, connect()),
            "psycopg-nested": (transfer_with_failing_nested_block, connect()),
            "psycopg-pipeline": (transfer_in_pipeline, connect()),
            "psycopg-commit": (transfer_without_autocommit, connect()),
            "sqlalchemy-1": (transfer_from_pool, engine),
            "sqlalchemy-2": (transfer_from_pool, engine),
        }
        executor = stack.enter_context(concurrent.futures.ThreadPoolExecutor(len(clients)))
        stack.callback(is_stopped.set)
        results = [executor.submit(run_transfers, *client, name, is_stopped) for name, client in clients.items()]
        programs = start_programs(cluster, stack, tmp_path)
        wait_until_all_commit(observer, [*clients, *PROGRAM_CLIENTS])
        for method in ("switchover", "kill", "pause", "switchover", "pause", "kill"):
            replace_primary(cluster, method)
            wait_until_all_commit(connect(), [*clients, *PROGRAM_CLIENTS])
        is_stopped.set()
        for program in programs:
            program.communicate(timeout=120)
            assert program.returncode == 0
        outcomes = {key: outcome for result in results for key, outcome in result.result().items()}
        rows = observer.execute("SELECT client, number, count(*) FROM entries GROUP BY 1, 2").fetchall()
    for path in tmp_path.glob("*.outcomes"):
        for name, number, outcome in (line.split(maxsplit=2) for line in path.read_text().splitlines()):
            outcomes[name, int(number)] = outcome
    entry_counts = {(name, number): count for name, number, count in rows}
    assert entry_counts.keys() <= outcomes.keys()
    assert not {
        key: (outcome, entry_counts.get(key, 0))
        for key, outcome in outcomes.items()
        if entry_counts.get(key, 0) not in ENTRY_COUNTS.get(outcome, ())
    }
    assert "40001" in outcomes.values()
