"""The operations of SQL clients. Each records what it sent and received, and raises SqlError if it failed."""

import time

from faults.history import Position, Statement, Violation
from faults.recorder.sql_connection import SqlError
from faults.recorder.statements import (
    COMMIT_TABLE,
    LIMIT_CLAUSES,
    SCAN_TEMPLATES,
    TABLES,
    build_count_only_update,
    build_index_query,
    build_query,
    build_scan_query,
    convert_rows,
    narrow_range,
)
from faults.recorder.workload import HOT_ROW_IDS, QUEUE_ROW_IDS

WRITE_KIND_WEIGHTS = {"update": 10, "upsert": 4, "delete": 2, "insert": 1, "lock": 1}
# None is a connection error. Any other error of a COMMIT says that the transaction was rolled back.
UNKNOWN_OUTCOME_SQLSTATES = (None, "08007")


def run_statements(workload, connection, transaction, statements, pipelines=None):
    """Sends statements as one pipeline, or sends pipelines, whose last one has a query for each statement. Returns the
    rows of each statement. The last queries of all pipelines must have the same row count."""
    connection.ensure_connected()
    start = workload.get_time()
    row_counts = []
    for queries in pipelines or [[build_query(statement, transaction.id) for statement in statements]]:
        results = connection.execute_pipeline(queries)
        row_counts.append(connection.last_row_count)
    end = workload.get_time()
    if len(set(row_counts)) > 1:
        message = f"transaction {transaction.id} got the row counts {row_counts} from {pipelines}"
        workload.history.append_record(Violation("wrong row count", message))
    for statement, rows in zip(statements, results, strict=True):
        statement.start, statement.end, statement.rows = start, end, convert_rows(statement, rows)
        narrow_range(statement)
        transaction.statements.append(statement)
    return results


def begin_transaction(connection, transaction):
    level = "SERIALIZABLE" if transaction.is_serializable else "REPEATABLE READ"
    connection.execute_query(f"BEGIN ISOLATION LEVEL {level}" if transaction.is_repeatable_read else "BEGIN")


def commit_transaction(workload, connection, transaction):
    if transaction.has_written():
        query = f"INSERT INTO {COMMIT_TABLE} (writer) VALUES ($1) RETURNING sequence_value"
        transaction.sequence_value = int(connection.execute_query(query, transaction.id)[0][0])
    transaction.commit_start = workload.get_time()
    try:
        connection.execute_query("COMMIT")
    except SqlError as error:
        transaction.outcome = "unknown" if error.sqlstate in UNKNOWN_OUTCOME_SQLSTATES else "aborted"
        raise
    transaction.outcome, transaction.commit_end = "committed", workload.get_time()
    if transaction.sequence_value is not None:
        workload.acknowledged_ids.append(transaction.id)


def choose_statements(workload, generator):
    """Reads and writes; no row is written twice. Rows are mostly written in key order, which limits deadlocks."""
    keys = {(generator.choice(TABLES), workload.choose_row_id(generator)) for _ in range(generator.randrange(5))}
    kinds = {key: generator.choices(list(WRITE_KIND_WEIGHTS), WRITE_KIND_WEIGHTS.values())[0] for key in sorted(keys)}
    if generator.random() < 0.1:
        kinds[generator.choice(TABLES), workload.next_row_id] = "insert"
        workload.next_row_id += 1
    statements = []
    for (table, row_id), kind in sorted(kinds.items(), reverse=generator.random() < 0.01):
        if generator.random() < 0.3:
            statements.append(Statement("read", table, row_id, row_id))
        statements.append(Statement(kind, table, row_id, row_id))
    for _ in range(generator.randrange(0 if statements else 2, 4)):
        statements.insert(generator.randint(0, len(statements)), workload.choose_read(generator, 20))
    if generator.random() < 0.2:
        index = generator.randint(0, len(statements))
        statements[index:index] = choose_undone_statements(workload, generator, list(kinds))
    return statements


def choose_undone_statements(workload, generator, own_keys):
    """Writes that are rolled back to a savepoint, often of rows that the transaction also writes before or after."""
    keys = [*own_keys, (generator.choice(TABLES), workload.choose_row_id(generator))]
    keys = sorted(generator.choices(keys, k=2))
    writes = [Statement(generator.choice(["update", "upsert", "delete"]), table, i, i) for table, i in keys]
    before, after = ([Statement("read", table, i, i) for table, i in keys] for _ in range(2))
    return [Statement("savepoint", "", 0, -1), *writes, *before, Statement("rollback", "", 0, -1), *after]


def choose_queue_read(table, generator):
    """Mostly of the first or last row of a range that is full of deleted rows."""
    first_id, last_id = sorted(generator.sample(QUEUE_ROW_IDS, 2))
    return Statement(generator.choice([*LIMIT_CLAUSES, *LIMIT_CLAUSES, "read"]), table, first_id, last_id)


def run_transaction(workload, connection, generator):
    statements = choose_statements(workload, generator)
    pipelines = [statements] if generator.random() < 0.3 else [[statement] for statement in statements]
    run_pipelines(workload, connection, generator, pipelines)


def run_large_transaction(workload, connection, generator):
    """Writes or deletes consecutive rows of the queue. With a small log_file_bytes, the commit has several parts."""
    table, start = generator.choice(TABLES), generator.randrange(len(QUEUE_ROW_IDS) // 2)
    kind, row_count = generator.choice([("upsert", generator.randint(15, 60)), ("delete", len(QUEUE_ROW_IDS) // 2)])
    writes = [Statement(kind, table, i, i) for i in QUEUE_ROW_IDS[start : start + row_count]]
    run_pipelines(workload, connection, generator, [[*writes, choose_queue_read(table, generator)]])


def run_queue_transaction(workload, connection, generator):
    """Reads across the deleted rows of the queue, and sometimes writes one of them again."""
    table, row_id = generator.choice(TABLES), generator.choice(QUEUE_ROW_IDS)
    statements = [choose_queue_read(table, generator) for _ in range(generator.randint(1, 4))]
    if generator.random() < 0.2:
        write = Statement(generator.choice(["upsert", "delete"]), table, row_id, row_id)
        statements.insert(generator.randrange(len(statements)), write)
    run_pipelines(workload, connection, generator, [[statement] for statement in statements])


def run_pipelines(workload, connection, generator, pipelines):
    """One transaction at any isolation level. pipelines are lists of Statements."""
    with workload.record_transaction("primary", generator.random() < 0.5) as transaction:
        transaction.is_serializable = transaction.is_repeatable_read and generator.random() < 0.4
        begin_transaction(connection, transaction)
        for pipeline in pipelines:
            if [statement.kind for statement in pipeline] == ["update"] and generator.random() < 0.5:
                update, query = build_count_only_update(pipeline[0], transaction.id)
                run_statements(workload, connection, transaction, pipeline, [[update], [query]])
            else:
                run_statements(workload, connection, transaction, pipeline)
            if generator.random() < 0.005:
                time.sleep(generator.uniform(0, 0.3))  # so that publishes and compactions happen meanwhile
        if generator.random() < 0.03:
            connection.execute_query("ROLLBACK")
        else:
            commit_transaction(workload, connection, transaction)


def run_read(workload, connection, statement, endpoint="primary"):
    """One statement in autocommit mode."""
    with workload.record_transaction(endpoint, False) as transaction:
        run_statements(workload, connection, transaction, [statement])
        transaction.outcome = "committed"


def read_hot_row(workload, connection, generator):
    row_id = generator.choice(HOT_ROW_IDS)
    run_read(workload, connection, Statement("read", generator.choice(TABLES), row_id, row_id))


def read_current_lsn(workload, connection, _generator=None):
    connection.ensure_connected()
    start = workload.get_time()
    position = Position(int(connection.execute_query("SELECT sidedb_current_lsn()")[0][0]), start, workload.get_time())
    workload.history.append_record(position)
    workload.positions.append(position)


def rebuild_index(workload, connection, generator):
    """The other index is never rebuilt, so it accumulates surplus entries and any lost entry stays lost."""
    table = TABLES[0]
    queries = [(f"DROP INDEX IF EXISTS {table}_by_category", []), (build_index_query(table), [])]
    concurrent_query = (build_index_query(table, "CONCURRENTLY"), [])
    with workload.record_transaction("primary", False) as transaction:
        for pipeline in generator.choice([[queries], [queries[:1], queries[1:]], [queries[:1], [concurrent_query]]]):
            connection.execute_pipeline(pipeline)
        transaction.outcome = "committed"


def run_scan(workload, connection, generator):
    """One statement, or several at REPEATABLE READ; at the newest position, or at one that a client saw earlier."""
    with workload.record_transaction("scan", generator.random() < 0.4) as transaction:
        if generator.random() < 0.4:
            age = min(int(generator.expovariate(0.1)), len(workload.positions) - 1)
            transaction.pinned_position = workload.positions[-1 - age]
            connection.execute_query(f"SET sidedb.snapshot_lsn = {transaction.pinned_position.lsn}")
        else:
            connection.execute_query("RESET sidedb.snapshot_lsn")
        connection.execute_query(f"SET sidedb.distribution = {generator.choice(['always', 'always', 'off'])}")
        if transaction.is_repeatable_read:
            begin_transaction(connection, transaction)
        for _ in range(generator.randint(2, 4) if transaction.is_repeatable_read else 1):
            statement = workload.choose_read(generator, 1500)
            query = build_scan_query(statement, generator.choice(SCAN_TEMPLATES))
            if rows := run_statements(workload, connection, transaction, [statement], [[query]])[0]:
                transaction.snapshot_lsn = int(rows[0][-1])
            if transaction.is_repeatable_read and generator.random() < 0.1:
                time.sleep(generator.uniform(0, 3))  # longer than the history that needs no lease
        if transaction.is_repeatable_read:
            connection.execute_query("COMMIT")
        transaction.outcome = "committed"
