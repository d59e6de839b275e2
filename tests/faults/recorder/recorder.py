"""Runs all clients against a cluster, and reads its final state. It needs only the cluster file."""

import concurrent.futures
import contextlib
import json
import random
import time

from support.cluster import wait_until

from faults.constrained_tables import CONSTRAINED_TABLES
from faults.history import BLOCK_SIZE, CATEGORIES_PER_BLOCK, FinalState, Statement
from faults.recorder import constrained_clients, sql_clients
from faults.recorder.load_client import LoadRunner, choose_load, run_load
from faults.recorder.sql_connection import SqlConnection, SqlError
from faults.recorder.statements import COMMIT_TABLE, TABLES, list_schema_queries
from faults.recorder.workload import INITIAL_ROW_COUNT, make_index_lookup


class Recorder:
    def __init__(self, workload, cluster, input_directory, seed):
        self.workload, self.cluster, self.input_directory, self.seed = workload, cluster, input_directory, seed
        status = cluster.get_status()
        self.urls = {"primary": status["primary_url"], "scan": status["scan_url"]}
        self.stable_primary_url = status["stable_primary_url"]

    def connect(self, endpoint):
        return contextlib.closing(SqlConnection(self.urls[endpoint], timeout=30))

    def create_tables(self):
        with self.connect("primary") as connection:
            tables = [COMMIT_TABLE, *TABLES, *CONSTRAINED_TABLES, constrained_clients.COUNTER_TABLE]
            connection.execute_query(f"DROP TABLE IF EXISTS {', '.join(tables)}")
            for query in [*list_schema_queries(), *constrained_clients.list_schema_queries()]:
                connection.execute_query(query)
            sql_clients.read_current_lsn(self.workload, connection)
        # Labels are kept for good, so each run on a cluster needs its own.
        self.workload.label_prefix = f"history-{self.workload.positions[0].lsn}"
        load = self.workload.create_load("fail", dict.fromkeys(TABLES, list(range(INITIAL_ROW_COUNT))))
        with LoadRunner(self.workload, self.cluster, self.input_directory, load) as runner:
            assert runner.run_attempt() == 0, f"the initial load failed: {load.attempts}"

    def repeat_operation(self, client_index, operation, url, timeout, maximum_think_time):
        generator = random.Random(f"{self.seed}/{client_index}")
        with contextlib.closing(SqlConnection(url, timeout)) as connection:
            while not self.workload.stop_event.wait(generator.uniform(0, maximum_think_time)):
                try:
                    operation(self.workload, connection, generator)
                except SqlError:
                    time.sleep(0.05)

    def list_clients(self):
        def make_load_operation(choose):
            return lambda workload, _connection, generator: run_load(
                workload, self.cluster, self.input_directory, choose(workload, generator), generator
            )

        def make_constrained_read(endpoint):
            return lambda workload, connection, _: constrained_clients.read_tables(workload, connection, endpoint)

        # Of (operation, URL, timeout, maximum think time).
        return [
            *[(sql_clients.run_transaction, self.urls["primary"], 1.5, 0.02)] * 3,
            *[(sql_clients.run_transaction, self.stable_primary_url, 1, 0.02)] * 3,
            *[(sql_clients.run_transaction, self.urls["primary"], 20, 0.02)] * 2,
            # These are mostly idle, so they are still connected to a primary after it has been deposed.
            *[(sql_clients.read_hot_row, self.urls["primary"], 20, 5)] * 8,
            *[(sql_clients.run_transaction, self.urls["primary"], 20, 5)] * 4,
            (sql_clients.read_current_lsn, self.urls["primary"], 1.5, 0.1),
            (sql_clients.rebuild_index, self.urls["primary"], 20, 15),
            *[(sql_clients.run_scan, self.urls["scan"], 10, 0.1)] * 3,
            *[(make_load_operation(choose_load), None, None, 0.5)] * 3,
            *[(constrained_clients.run_transaction, self.urls["primary"], 5, 0.2)] * 3,
            *[(make_constrained_read(endpoint), url, 5, 0.1) for endpoint, url in self.urls.items()],
            *[(make_load_operation(constrained_clients.choose_load), None, None, 0.3)] * 2,
            *[(sql_clients.run_large_transaction, self.urls["primary"], 20, 0.3)] * 2,
            *[(sql_clients.run_queue_transaction, self.urls["primary"], 5, 0.04)] * 2,
        ]

    @contextlib.contextmanager
    def run_clients(self):
        clients = self.list_clients()
        with concurrent.futures.ThreadPoolExecutor(len(clients)) as executor:
            futures = [executor.submit(self.repeat_operation, index, *client) for index, client in enumerate(clients)]
            try:
                yield
            finally:
                self.workload.stop_event.set()
        for future in futures:
            future.result()

    def wait_for_commits(self, commit_count):
        expected_count = len(self.workload.acknowledged_ids) + commit_count
        wait_until(lambda: len(self.workload.acknowledged_ids) >= expected_count, f"{commit_count} transactions commit")

    def wait_for_slow_clients(self):
        """The injector calls it before most rounds, for operations that rarely succeed during faults."""

    def read_all_rows(self, endpoint):
        """Reads all tables by primary key; on the primary also through their indexes."""
        id_limit = self.workload.next_row_id + 2 * BLOCK_SIZE
        statements = [Statement("read", table, i, i + 999) for table in TABLES for i in range(0, id_limit, 1000)]
        if endpoint == "primary":
            categories = range(id_limit // BLOCK_SIZE * CATEGORIES_PER_BLOCK)
            statements += [make_index_lookup(table, category) for table in TABLES for category in categories]
        with self.connect(endpoint) as connection:
            retry_operation(constrained_clients.read_tables, self.workload, connection, endpoint)
            for statement in statements:
                retry_operation(sql_clients.run_read, self.workload, connection, statement, endpoint)

    def list_loads(self):
        return json.loads(self.cluster.run_command("loads list", "--json").stdout)

    def wait_for_open_loads(self):
        wait_until(lambda: all(load["state"] == "published" for load in self.list_loads()), "no load is open", 60)

    def record_final_state(self):
        """Call it after the clients have stopped, on a cluster that has recovered."""
        self.wait_for_open_loads()
        self.read_all_rows("primary")
        self.read_all_rows("scan")
        with self.connect("scan") as connection:
            rows = retry_operation(connection.execute_query, f"SELECT writer FROM {COMMIT_TABLE}")
        publish_lsns = {load["label"]: load["lsn"] for load in self.list_loads()}
        self.workload.history.append_record(FinalState([int(row[0]) for row in rows], publish_lsns))


def retry_operation(operation, *arguments, timeout=60):
    deadline = time.monotonic() + timeout
    while True:
        try:
            return operation(*arguments)
        except SqlError as error:
            assert time.monotonic() < deadline, f"a final read still failed after {timeout} s: {error}"
            time.sleep(0.1)
