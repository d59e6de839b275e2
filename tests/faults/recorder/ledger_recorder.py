"""Runs the ledger's clients instead of the default ones."""

import functools
import time

from faults.history import FinalState, Violation
from faults.ledger import COUNTER_ID, ROW_IDS, generate_row
from faults.recorder import ledger_clients, ledger_commands, sql_clients
from faults.recorder.ledger_statements import COLUMNS, LEDGER, READ_QUERIES, ROW_BUDGET, VIEW, list_schema_queries
from faults.recorder.recorder import Recorder, retry_operation

MAXIMUM_LARGE_WRITE_WAIT = 15
# By kind, the (operation, maximum think time) of each client.
OPTIONAL_CLIENTS = {
    "statements": [(ledger_clients.run_large_write, 0.5)] * 2,
    "copies": [(ledger_clients.run_copy, 1.5), (ledger_clients.refresh_view, 6)],
    "reverts": [(ledger_commands.run_load_and_reverts, 4)],
    "exports": [(ledger_commands.run_exports, 3)],
    "holds": [(ledger_commands.run_hold, 8)],
    "backups": [(ledger_commands.restore_table, 4)],
}


class LedgerRecorder(Recorder):
    def __init__(self, workload, cluster, input_directory, seed, client_kinds):
        """client_kinds are keys of OPTIONAL_CLIENTS."""
        super().__init__(workload, cluster, input_directory, seed)
        self.urls["gateway"], self.primary_endpoints = self.stable_primary_url, ("primary", "gateway")
        self.client_kinds, self.archive_url = client_kinds, f"file://{input_directory}/archive"
        self.copies, self.restored_reads, self.large_write_ids = [], [], []

    def create_tables(self):
        with self.connect("primary") as connection:
            for query in list_schema_queries():
                connection.execute_query(query)
            with ledger_clients.record_write(self.workload, "transaction") as write:
                write.changes = [(None, generate_row(row_id, write.id)) for row_id in (COUNTER_ID, *ROW_IDS)]
                query = f"INSERT INTO {LEDGER} ({COLUMNS}) VALUES {', '.join(str(row) for _, row in write.changes)}"
                ledger_clients.commit_write(self.workload, connection, write, query)
            connection.execute_query(f"CREATE MATERIALIZED VIEW {VIEW} AS TABLE {LEDGER}")
            sql_clients.read_current_lsn(self.workload, connection)
        self.workload.label_prefix = f"ledger-{self.workload.positions[0].lsn}"
        if "reverts" in self.client_kinds:
            self.cluster.run_command("settings set", "load_revert_seconds=600")
        if "backups" in self.client_kinds:
            self.cluster.run_command("backup start", f"--to={self.archive_url}")

    def list_clients(self):
        def make_client(operation, maximum_think_time):
            return lambda _workload, _connection, generator: operation(self, generator), None, None, maximum_think_time

        def make_reader(endpoint, url):
            return functools.partial(ledger_clients.run_read, endpoint=endpoint), url, 20, 0.2

        return [
            *[(ledger_clients.run_transaction, self.urls[name], 20, 0.15) for name in self.primary_endpoints] * 2,
            *(make_reader("primary", self.urls[name]) for name in self.primary_endpoints),
            make_reader("scan", self.urls["scan"]),
            (ledger_clients.read_beside_own_write, self.urls["primary"], 20, 1),
            (ledger_clients.rebuild_index, self.urls["primary"], 20, 20),
            *(make_client(*client) for kind in self.client_kinds for client in OPTIONAL_CLIENTS[kind]),
        ]

    def wait_for_slow_clients(self):
        expected_count = len(self.large_write_ids) + 2 * ("statements" in self.client_kinds)
        # No promise bounds this time, because other programs on the machine can starve bulk work.
        deadline = time.monotonic() + MAXIMUM_LARGE_WRITE_WAIT
        while len(self.large_write_ids) < expected_count and time.monotonic() < deadline:
            time.sleep(0.05)

    def read_all_rows(self, endpoint):
        with self.connect(endpoint) as connection:
            for name, query in READ_QUERIES.items():
                arguments = self.workload, connection, f"final {name} read on {endpoint}", query
                self.workload.history.append_record(retry_operation(ledger_clients.read_ledger, *arguments))

    def record_final_state(self):
        self.wait_for_open_loads()
        self.read_all_rows("primary")
        self.read_all_rows("scan")
        with self.connect("primary") as connection:
            for write in self.copies:
                retry_operation(ledger_clients.read_copy, self.workload, connection, write)
        if "backups" in self.client_kinds:
            ledger_commands.restore_clusters(self)
        if "statements" in self.client_kinds and not self.large_write_ids:
            message = f"no statement committed more than {ROW_BUDGET} rows, so the run has checked none"
            self.workload.history.append_record(Violation("no large write", message))
        self.workload.history.append_record(FinalState([], {}))
