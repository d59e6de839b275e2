"""The SQL clients of the ledger. Each records what it sent and received, and raises SqlError if it failed."""

import contextlib
import threading
import time

import psycopg

from faults.history import LedgerRead, LedgerWrite
from faults.ledger import COUNTER_ID, GRADE_COUNT, ROW_IDS, STATEMENT_KINDS, generate_row
from faults.recorder.ledger_statements import (
    AGGREGATE,
    COLUMNS,
    COPY_TABLE,
    CREATE_INDEX,
    LEDGER,
    READ_QUERIES,
    ROW_BUDGET,
    ROW_TEXT,
    STATEMENT_FORMS,
    UPDATE_QUERIES,
    VIEW,
    build_large_write,
    parse_rows,
)
from faults.recorder.recorder import retry_operation
from faults.recorder.sql_clients import UNKNOWN_OUTCOME_SQLSTATES
from faults.recorder.sql_connection import SqlError

ISOLATION_WEIGHTS = {"READ COMMITTED": 12, "REPEATABLE READ": 3, "SERIALIZABLE": 1}
HOT_ROW_IDS = ROW_IDS[::30]
INTERRUPTION_KINDS = ("cancel", "termination", "statement_timeout", "lock_timeout", "transaction_timeout")
RESOLUTION_TIMEOUT = 180


def choose_isolation(generator):
    return generator.choices(list(ISOLATION_WEIGHTS), ISOLATION_WEIGHTS.values())[0]


@contextlib.contextmanager
def record_write(workload, kind, **fields):
    """Yields a LedgerWrite and records it afterwards, with the SqlError that ended it."""
    write = LedgerWrite(next(workload.writer_ids), kind, workload.get_time(), **fields)
    try:
        yield write
    except SqlError as error:
        write.sqlstate, write.error_message = error.sqlstate or "none", str(error)
        raise
    finally:
        workload.history.append_record(write)


def commit_write(workload, connection, write, query="COMMIT", parameters=()):
    write.commit_start = workload.get_time()
    try:
        connection.execute_query(query, *parameters)
    except SqlError as error:
        write.outcome = "unknown" if error.sqlstate in UNKNOWN_OUTCOME_SQLSTATES else "aborted"
        raise
    write.outcome, write.end = "committed", workload.get_time()


def change_row(connection, write, generator, row_id, free_id):
    """Returns (old row, new row). It writes no other id than row_id and free_id."""

    def query_row(query, *parameters):
        return next(iter(parse_rows(connection.execute_query(query, *parameters))), None)

    def insert_row():
        query = f"INSERT INTO {LEDGER} ({COLUMNS}) VALUES ($1, $2, $3, $4) ON CONFLICT DO NOTHING RETURNING {ROW_TEXT}"
        return query_row(query, *generate_row(row_id, write.id))

    draw = generator.random()
    if draw < 0.1:
        old_row = query_row(f"DELETE FROM {LEDGER} WHERE id = $1 RETURNING {ROW_TEXT}", row_id)
        return old_row, insert_row() if draw < 0.05 else None
    if draw < 0.2:
        return None, insert_row()
    if draw < 0.23:
        new_row = query_row(f"UPDATE {LEDGER} SET id = $2 WHERE id = $1 RETURNING {ROW_TEXT}", row_id, free_id)
        return new_row and (row_id, *new_row[1:]), new_row
    grade_increment, amount_increment = generator.choice([(0, 1), (0, 1), (1, 0), (GRADE_COUNT - 1, 0), (3, 1)])
    if not (new_row := query_row(generator.choice(UPDATE_QUERIES), row_id, grade_increment, amount_increment)):
        return None, None
    return (*new_row[:2], (new_row[2] - grade_increment) % GRADE_COUNT, new_row[3] - amount_increment), new_row


def commit_counted_transaction(workload, connection, write):
    """The counter is locked last, so it orders the commits without making the transactions take turns."""
    query = f"UPDATE {LEDGER} SET amount = amount + 1 WHERE id = {COUNTER_ID} RETURNING {ROW_TEXT}"
    for new_row in parse_rows(connection.execute_query(query)):
        write.changes.append(((*new_row[:3], new_row[3] - 1), new_row))
    commit_write(workload, connection, write)
    workload.acknowledged_ids.append(write.id)


def run_transaction(workload, connection, generator):
    row_ids = {generator.choice(generator.choice([HOT_ROW_IDS, ROW_IDS])) for _ in range(generator.randint(1, 3))}
    free_ids = generator.sample([row_id for row_id in ROW_IDS if row_id not in row_ids], len(row_ids))
    with record_write(workload, "transaction", isolation=choose_isolation(generator)) as write:
        connection.execute_query(f"BEGIN ISOLATION LEVEL {write.isolation}")
        for row_id, free_id in zip(sorted(row_ids), free_ids, strict=True):
            write.changes.append(change_row(connection, write, generator, row_id, free_id))
        if generator.random() < 0.05:
            time.sleep(generator.uniform(0, 0.3))  # so that publishes wait for its locks
        if generator.random() < 0.03:
            connection.execute_query("ROLLBACK")
        else:
            commit_counted_transaction(workload, connection, write)


def read_ledger(workload, connection, source, query):
    start = workload.get_time()
    rows = parse_rows(connection.execute_query(query))
    return LedgerRead(source, start, workload.get_time(), rows)


def run_read(workload, connection, generator, endpoint):
    """One statement, or two at REPEATABLE READ; on the primary within or beyond the row budget."""
    with workload.record_transaction(endpoint, generator.random() < 0.3) as transaction:
        row_budget = generator.choice([0, ROW_BUDGET]) if endpoint == "primary" else 0
        # A statement that calls a function is never offloaded.
        names = [name for name in READ_QUERIES if not (row_budget and "function" in name)]
        connection.execute_query(f"SET sidedb.statement_row_budget = {row_budget}")
        name = generator.choice(names)
        source = f"{name} read on {endpoint} with row budget {row_budget}"
        if transaction.is_repeatable_read:
            connection.execute_query("BEGIN ISOLATION LEVEL REPEATABLE READ")
        read = read_ledger(workload, connection, source, READ_QUERIES[name])
        workload.history.append_record(read)
        if transaction.is_repeatable_read:
            time.sleep(generator.uniform(0, generator.choice([0.1, 0.1, 0.1, 3])))
            name = generator.choice(names)
            rows = parse_rows(connection.execute_query(READ_QUERIES[name]))
            workload.history.append_record(LedgerRead(f"{name} read after {source}", read.start, read.end, rows))
            connection.execute_query("COMMIT")
        transaction.outcome = "committed"


def read_beside_own_write(workload, connection, generator):
    """The query must not see the row that its function updates, nor the later commit that this update may replace."""
    update = f"history_update_row({generator.choice(HOT_ROW_IDS)}, 1, 1)"
    condition = f"CASE WHEN id = {COUNTER_ID} THEN concat(pg_sleep(0.1), {update}) ELSE '' END IS NOT NULL"
    with workload.record_transaction("primary", False) as transaction:
        connection.execute_query("BEGIN")
        query = f"{READ_QUERIES['table']} WHERE {condition}"
        workload.history.append_record(read_ledger(workload, connection, "volatile function read", query))
        connection.execute_query("ROLLBACK")
        transaction.outcome = "committed"


def rebuild_index(workload, connection, generator):
    with workload.record_transaction("primary", False) as transaction:
        connection.execute_query(f"DROP INDEX {generator.choice(['', 'CONCURRENTLY'])} IF EXISTS {LEDGER}_by_grade")
        connection.execute_query(CREATE_INDEX.format(generator.choice(["", "CONCURRENTLY"])))
        transaction.outcome = "committed"


def terminate_sessions(connection, application_name):
    """Returns the number of sessions that existed."""
    query = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = $1"
    return len(connection.execute_query(query, application_name))


def wait_until_decided(workload, connection, application_name):
    """An unknown outcome is decided once its session has ended and a later transaction has committed."""
    while terminate_sessions(connection, application_name):
        time.sleep(0.05)
    with record_write(workload, "transaction") as write:
        connection.execute_query("BEGIN")
        commit_counted_transaction(workload, connection, write)


def interrupt_session(recorder, connection, kind, application_name):
    with contextlib.suppress(SqlError, psycopg.Error), recorder.connect("primary") as other_connection:
        if kind == "cancel":
            connection.owner.cancel_safe(timeout=2)
        elif kind == "termination":
            terminate_sessions(other_connection, application_name)


@contextlib.contextmanager
def record_large_write(recorder, generator, kind):
    """Yields a LedgerWrite and a new connection, which has a small row budget and may be interrupted."""
    workload, endpoint = recorder.workload, generator.choice(list(recorder.primary_endpoints))
    interruption = generator.choice(INTERRUPTION_KINDS) if generator.random() < 0.3 else None
    delay = generator.uniform(0.001, generator.choice([0.1, 0.4, 1.5]))
    with record_write(workload, kind) as write, recorder.connect(endpoint) as connection:
        name = f"{workload.label_prefix}-{write.id}"
        connection.uses_simple_protocol = generator.random() < 0.4
        protocol = "simple" if connection.uses_simple_protocol else "extended"
        write.description = f"{protocol} query on {endpoint}, {interruption} after {delay:.3f} s:"
        settings = {"application_name": name, "sidedb.statement_row_budget": ROW_BUDGET}
        if interruption and interruption.endswith("timeout"):
            settings[interruption] = round(delay * 1000)
        connection.execute_pipeline([(f"SET {setting} = '{value}'", []) for setting, value in settings.items()])
        timer = threading.Timer(delay, interrupt_session, [recorder, connection, interruption, name])
        timer.start()
        try:
            yield write, connection
        finally:
            timer.cancel()
            timer.join()
            connection.close()
            if write.outcome == "unknown":
                with recorder.connect("primary") as other_connection:
                    retry_operation(wait_until_decided, workload, other_connection, name, timeout=RESOLUTION_TIMEOUT)
                write.end = workload.get_time()


def execute_large_write(workload, connection, generator, write, query, parameters=()):
    """In autocommit mode, or in a block that may pause and may be rolled back."""
    write.description += f" {query}"
    if generator.random() < 0.45:
        write.start = workload.get_time()
        commit_write(workload, connection, write, query, parameters)
        write.row_count = connection.last_row_count
        return
    write.isolation, write.start = choose_isolation(generator), workload.get_time()
    connection.execute_query(f"BEGIN ISOLATION LEVEL {write.isolation}")
    if write.isolation != "READ COMMITTED" and generator.random() < 0.5:
        write.snapshot_rows = parse_rows(connection.execute_query(READ_QUERIES["table"]))
    if generator.random() < 0.15:
        connection.execute_pipeline([("SAVEPOINT undone", []), (query, parameters), ("ROLLBACK TO undone", [])])
    connection.execute_query(query, *parameters)
    write.row_count = connection.last_row_count
    time.sleep(generator.uniform(0, generator.choice([0, 0.05, 0.5])))
    if generator.random() < 0.1:
        connection.execute_query("ROLLBACK")
    else:
        commit_write(workload, connection, write)


def run_large_write(recorder, generator):
    kind = generator.choices(STATEMENT_KINDS, [4, 3, 2, 3])[0]
    id_count = generator.choice([60, 120, 240] if kind != "delete" else [30, 60, 90])
    first_id = generator.choice(ROW_IDS[: len(ROW_IDS) - id_count + 1])
    with record_large_write(recorder, generator, kind) as (write, connection):
        write.predicate = [first_id, first_id + id_count - 1, generator.choice([1, 4, 6, 7, GRADE_COUNT])]
        form = generator.choices(STATEMENT_FORMS, [4, 0 if connection.uses_simple_protocol else 4, 2, 1])[0]
        query, parameters = build_large_write(write, form), write.predicate[:2] if form == "parameters" else []
        execute_large_write(recorder.workload, connection, generator, write, query, parameters)
    if write.outcome == "committed" and write.row_count > ROW_BUDGET:
        recorder.large_write_ids.append(write.id)


def read_copy(workload, connection, write):
    """A table that does not exist has no rows."""
    is_table = "CREATE TABLE" in write.description
    relation = f"{COPY_TABLE}_{write.id}" if is_table else f"{COPY_TABLE} WHERE copy_id = {write.id}"
    try:
        rows = parse_rows(connection.execute_query(AGGREGATE.format(relation)))
    except SqlError as error:
        if error.sqlstate != "42P01":
            raise
        rows = []
    workload.history.append_record(LedgerRead(f"copy {write.id}", write.start, write.end, rows, copy_id=write.id))


def run_copy(recorder, generator):
    """CREATE TABLE AS, or INSERT ... SELECT into a table without a key. The final reads repeat this read."""
    with contextlib.suppress(SqlError), record_large_write(recorder, generator, "copy") as (write, connection):
        query = f"INSERT INTO {COPY_TABLE} SELECT {write.id}, * FROM {LEDGER}"
        if generator.random() < 0.3:
            query = f"CREATE TABLE {COPY_TABLE}_{write.id} AS TABLE {LEDGER}"
        recorder.copies.append(write)
        execute_large_write(recorder.workload, connection, generator, write, query)
    if recorder.copies:
        with recorder.connect(generator.choice(["primary", "scan"])) as connection:
            read_copy(recorder.workload, connection, recorder.copies[-1])


def refresh_view(recorder, generator):
    """For only one client, so that the view then has the rows of this refresh."""
    with record_large_write(recorder, generator, "copy") as (write, connection):
        query = f"REFRESH MATERIALIZED VIEW {VIEW}"
        execute_large_write(recorder.workload, connection, generator, write, query)
    if write.outcome == "committed":
        with recorder.connect(generator.choice(["primary", "scan"])) as connection:
            rows = parse_rows(connection.execute_query(AGGREGATE.format(VIEW)))
        recorder.workload.history.append_record(LedgerRead("view", write.start, write.end, rows))
