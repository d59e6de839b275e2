"""Times COPY, savepoints, cursors, locks and SERIALIZABLE on SideDB and on PostgreSQL, and prints a Markdown table."""

import argparse
import statistics
import time
from collections.abc import Callable

import psycopg

Operation = Callable[[psycopg.Connection, int], None]
SCHEMA = "CREATE TABLE timed_orders (id bigint PRIMARY KEY, price numeric(10, 2), ordered_at timestamptz, note text)"
COPY_CHUNK_BYTES = 1 << 16


def generate_csv(row_count: int) -> bytes:
    line = '{0},{1}.25,2026-03-{2:02} 10:00:00+00,"order {0}, pallet {1}"\n'
    return "".join(line.format(i, i % 9973, 1 + i % 28) for i in range(row_count)).encode()


def export_rows(connection: psycopg.Connection, row_count: int) -> None:
    session = connection.pgconn
    session.exec_(b"COPY timed_orders TO STDOUT CSV")
    while session.get_copy_data(0)[0] >= 0:
        pass
    assert session.get_result().command_tuples == row_count
    session.get_result()


def fetch_rows(connection: psycopg.Connection, row_count: int) -> None:
    connection.execute("BEGIN; DECLARE orders NO SCROLL CURSOR FOR SELECT * FROM timed_orders")
    while fetched_count := connection.execute("FETCH 1000 FROM orders").rowcount:
        row_count -= fetched_count
    connection.execute("COMMIT")
    assert row_count == 0


def make_repeated_operation(statements: str, isolation_level: str = "READ COMMITTED") -> Operation:
    """One transaction that runs statements once per id, which replaces {0}."""

    def run_transaction(connection: psycopg.Connection, count: int) -> None:
        connection.execute(f"BEGIN ISOLATION LEVEL {isolation_level}")
        for i in range(count):
            for statement in statements.format(i).split(";"):
                assert not connection.pgconn.exec_(statement.encode()).error_message
        connection.execute("COMMIT")

    return run_transaction


UPDATE = "UPDATE timed_orders SET price = price + 1 WHERE id = {0}"
REPEATED_OPERATIONS = {
    "Savepoint, update, release": make_repeated_operation(f"SAVEPOINT a;{UPDATE};RELEASE a"),
    "Savepoint, update, roll back": make_repeated_operation(f"SAVEPOINT a;{UPDATE};ROLLBACK TO a"),
    "Advisory lock": make_repeated_operation("SELECT pg_advisory_xact_lock({0})"),
    "EXECUTE": make_repeated_operation("EXECUTE by_id({0})"),
    "SERIALIZABLE range read, update": make_repeated_operation(
        "SELECT count(*) FROM timed_orders WHERE id BETWEEN {0} AND {0} + 3;" + UPDATE, "SERIALIZABLE"
    ),
}


def measure_milliseconds(operation: Operation, connection: psycopg.Connection, count: int) -> float:
    start_time = time.perf_counter()
    operation(connection, count)
    return (time.perf_counter() - start_time) * 1000


def measure_round(writer: psycopg.Connection, connection: psycopg.Connection, data: bytes) -> dict[str, float]:
    """writer defines the table that connection uses."""

    def import_rows(connection: psycopg.Connection, row_count: int) -> None:
        with connection.cursor().copy("COPY timed_orders FROM STDIN CSV") as copy:
            for offset in range(0, len(data), COPY_CHUNK_BYTES):
                copy.write(data[offset : offset + COPY_CHUNK_BYTES])
        assert copy.cursor.rowcount == row_count

    writer.execute(f"DROP TABLE IF EXISTS timed_orders; {SCHEMA}")
    connection.execute("DEALLOCATE ALL; PREPARE by_id AS SELECT * FROM timed_orders WHERE id = $1")
    row_count = data.count(b"\n")
    cases = [
        ("COPY FROM", import_rows, row_count),
        ("COPY TO", export_rows, row_count),
        ("FETCH", fetch_rows, row_count),
    ]
    if writer is connection:
        cases += [(name, operation, min(row_count, 5000)) for name, operation in REPEATED_OPERATIONS.items()]
    return {f"{name} | {count:,}": measure_milliseconds(run, connection, count) for name, run, count in cases}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("primary_url", "scan_url", "postgres_url"):
        parser.add_argument(name)
    parser.add_argument("--rows", type=int, nargs="+", default=[100, 500_000])
    arguments = parser.parse_args()
    urls = (arguments.primary_url, arguments.scan_url, arguments.postgres_url)
    primary, scan, postgres = (psycopg.connect(url, autocommit=True, prepare_threshold=None) for url in urls)
    primary.execute(f"SET sidedb.statement_row_budget = {2 * max(arguments.rows)}")
    endpoints = [(primary, primary), (primary, scan), (postgres, postgres)]
    print("| Median of 3, ms | Count | Primary | Scan endpoint | PostgreSQL |\n| --- | --- | --- | --- | --- |")
    for row_count in arguments.rows:
        data = generate_csv(row_count)
        rounds = [[measure_round(*endpoint, data) for endpoint in endpoints] for _ in range(3)]
        for case in rounds[0][0]:
            cells = [
                f"{statistics.median(times[case] for times in results):.1f}" if case in results[0] else ""
                for results in zip(*rounds, strict=True)
            ]
            print(f"| {case} | {' | '.join(cells)} |", flush=True)
    for connection in (primary, postgres):
        connection.execute("DROP TABLE timed_orders")


if __name__ == "__main__":
    main()
