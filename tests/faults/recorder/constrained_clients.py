"""The clients of the constrained tables. Each records what it sent and received, and raises SqlError if it failed."""

import time

from faults.constrained_tables import (
    BERTHS,
    CALLS,
    CONSTRAINED_TABLES,
    ROW_COUNT,
    VALUE_LIMIT,
    build_state,
    may_refuse_load,
)
from faults.recorder.sql_clients import begin_transaction, commit_transaction
from faults.recorder.sql_connection import SqlError

COUNTER_TABLE = "history_counter"
MODES = [("upsert", "replace"), ("upsert", "fail"), ("update", "replace"), ("delete", "replace")]
MODES += [("replace-table", "replace")]


def list_schema_queries():
    columns = "id int PRIMARY KEY, writer bigint NOT NULL, revision int NOT NULL DEFAULT 0, value int NOT NULL"
    return [
        f"CREATE TABLE {BERTHS} ({columns} UNIQUE CHECK (value >= 0))",
        f"CREATE TABLE {CALLS} ({columns} REFERENCES {BERTHS})",
        f"CREATE INDEX ON {CALLS} (value)",
        f"CREATE TABLE {COUNTER_TABLE} (id int PRIMARY KEY, commit_count bigint)",
        f"INSERT INTO {COUNTER_TABLE} VALUES (1, 0)",
    ]


def choose_value(table, generator):
    return generator.randrange(-1, VALUE_LIMIT) if table == BERTHS else generator.randrange(ROW_COUNT // 2)


def change_row(connection, transaction, generator):
    """Returns [table, id, old row, new row]."""
    table, row_id = generator.choice(CONSTRAINED_TABLES), generator.randrange(ROW_COUNT)
    query = f"SELECT writer, value, revision FROM {table} WHERE id = $1 FOR NO KEY UPDATE"
    old_row = next(([int(value) for value in row] for row in connection.execute_query(query, row_id)), None)
    if old_row and generator.random() < 0.3:
        connection.execute_query(f"DELETE FROM {table} WHERE id = $1", row_id)
        return [table, row_id, old_row, None]
    value = old_row[1] if old_row and generator.random() < 0.3 else choose_value(table, generator)
    new_row = [transaction.id, value, old_row[2] + 1 if old_row else 1]
    update = f"UPDATE {table} SET writer = $2, value = $3, revision = $4 WHERE id = $1"
    insert = f"INSERT INTO {table} (id, writer, value, revision) VALUES ($1, $2, $3, $4)"
    connection.execute_query(update if old_row else insert, row_id, *new_row)
    return [table, row_id, old_row, new_row]


def run_transaction(workload, connection, generator):
    """Each change has a savepoint, to which the transaction returns after a violation, and sometimes without one."""
    with workload.record_transaction("primary", False) as transaction:
        begin_transaction(connection, transaction)
        for _ in range(generator.randint(1, 3)):
            connection.execute_query("SAVEPOINT change")
            try:
                with connection.keep_transaction_after_violation():
                    change = change_row(connection, transaction, generator)
            except SqlError as error:
                if not error.is_violation():
                    raise
                change = None
            if change and generator.random() < 0.9:
                transaction.changes.append(change)
            else:
                connection.execute_query("ROLLBACK TO change")
            if generator.random() < 0.05:
                time.sleep(generator.uniform(0, 0.2))  # so that loads are checked and published meanwhile
        # The counter is locked last, so it orders the commits without making the transactions take turns.
        query = f"UPDATE {COUNTER_TABLE} SET commit_count = commit_count + 1 WHERE id = 1 RETURNING commit_count"
        transaction.commit_number = int(connection.execute_query(query)[0][0])
        commit_transaction(workload, connection, transaction)


def read_tables(workload, connection, endpoint):
    query = " UNION ALL ".join(
        f"SELECT '{table}', id, writer, value, revision FROM {table}" for table in CONSTRAINED_TABLES
    )
    with workload.record_transaction(endpoint, False) as read:
        connection.ensure_connected()
        read.commit_start = workload.get_time()
        read.constrained_rows = [[table, *map(int, values)] for table, *values in connection.execute_query(query)]
        read.outcome, read.commit_end = "committed", workload.get_time()
        workload.constrained_state = build_state(read.constrained_rows)


def choose_load(workload, generator):
    """Most loads would succeed on the latest state that a client has read."""
    mode, policy = generator.choice(MODES)
    load = workload.create_load(policy, {})
    load.mode = mode
    for _ in range(generator.choice([1, 200, 200, 200])):
        tables = generator.sample(CONSTRAINED_TABLES, generator.randint(1, 2))
        row_limit = ROW_COUNT if mode == "replace-table" else 3
        load.row_ids = {table: generator.sample(range(ROW_COUNT), generator.randint(1, row_limit)) for table in tables}
        load.values = {table: [choose_value(table, generator) for _ in load.row_ids[table]] for table in tables}
        if not may_refuse_load(workload.constrained_state, load):
            break
    return load
