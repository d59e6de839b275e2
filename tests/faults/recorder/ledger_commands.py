"""The ledger's clients that run `sidedb` commands: loads and their reverts, exports, and restores."""

import contextlib
import csv
import json
import shutil
import time

from support.backups import SMALL_CLUSTER
from support.cluster import run_cluster, wait_until
from support.loading import write_csv

from faults.history import LedgerRead, Position, Violation
from faults.ledger import ROW_IDS, generate_row
from faults.recorder.ledger_clients import RESOLUTION_TIMEOUT, record_write
from faults.recorder.ledger_statements import AGGREGATE, COLUMNS, LEDGER, READ_QUERIES, convert_row, parse_rows
from faults.recorder.recorder import retry_operation
from faults.recorder.sql_connection import SqlError

# By mode, the indexes in COLUMNS of an input file's columns.
LOAD_COLUMNS = {"upsert": (0, 1, 2, 3), "update": (0, 3), "delete": (0,)}
RETRYABLE_EXIT_CODE = 75
# The checker decides whether it had a reason.
KEEP_NEWER_REFUSAL = "a large write"
# A timeline ends when too much log or too many loads wait for the archiver.
RESTORE_REFUSAL = "does not have LSN"


def repeat_command(cluster, subcommand, *arguments):
    """Returns the first result whose exit code is not the retryable one."""

    def run_command():
        result = cluster.run_command(subcommand, "--json", *arguments, check=False)
        return result.returncode != RETRYABLE_EXIT_CODE and result

    return wait_until(run_command, f"{subcommand} {arguments} does not exit with 75", RESOLUTION_TIMEOUT)


def report_refusal(recorder, result):
    message = f"at {recorder.workload.get_time():.1f} s, {result.args} exited with {result.returncode}: {result.stderr}"
    recorder.workload.history.append_record(Violation("unexpected error", message))


def run_reading_command(recorder, subcommand, *arguments):
    """Returns its output. A failure is recorded and raised as that of a query."""
    with recorder.workload.record_transaction(subcommand, False) as transaction:
        result = recorder.cluster.run_command(subcommand, "--json", *arguments, check=False)
        if result.returncode not in (0, RETRYABLE_EXIT_CODE) and RESTORE_REFUSAL not in result.stderr:
            report_refusal(recorder, result)
        if result.returncode:
            raise SqlError(result.stderr, f"exit {result.returncode}")
        transaction.outcome = "committed"
    return json.loads(result.stdout)


def publish_write(recorder, write, subcommand, *arguments):
    write.commit_start, write.description = write.start, " ".join(map(str, [subcommand, *arguments]))
    write.outcome = "unknown"
    result = repeat_command(recorder.cluster, subcommand, *arguments)
    write.outcome, write.end = "aborted" if result.returncode else "committed", recorder.workload.get_time()
    if result.returncode and write.is_keep_newer and KEEP_NEWER_REFUSAL in result.stderr:
        write.sqlstate, write.error_message = f"exit {result.returncode}", result.stderr
    elif result.returncode:
        report_refusal(recorder, result)


def choose_policy_options(recorder, generator, row_ids):
    if generator.random() < 0.5:
        return ["--on-conflict=replace"]
    workload = recorder.workload
    with record_write(workload, "extract") as write, recorder.connect("primary") as connection:
        write.changes = [((row_id,), None) for row_id in row_ids]
        connection.ensure_connected()
        write.commit_start = workload.get_time()
        lsn = connection.execute_query("SELECT sidedb_current_lsn()")[0][0]
        write.outcome, write.end = "committed", workload.get_time()
    time.sleep(generator.uniform(0, 1))
    return ["--on-conflict=keep-newer", f"--since={lsn}"]


def run_load_and_reverts(recorder, generator):
    """For only one client, so that each revert is of the latest load or revert."""
    row_ids, mode = generator.sample(ROW_IDS, generator.choice([5, 50, 150])), generator.choice(list(LOAD_COLUMNS))
    options = [f"--table={LEDGER}", f"--mode={mode}", *choose_policy_options(recorder, generator, row_ids)]
    with record_write(recorder.workload, f"{mode} load", is_keep_newer="--on-conflict=keep-newer" in options) as write:
        label = f"{recorder.workload.label_prefix}-{write.id}"
        rows = [generate_row(row_id, write.id) for row_id in row_ids]
        write.changes = [(row[:1], None if mode == "delete" else row) for row in rows]
        header, *records = ([row[i] for i in LOAD_COLUMNS[mode]] for row in [COLUMNS.split(", "), *rows])
        path = write_csv(recorder.input_directory / "ledger.csv", records, header)
        publish_write(recorder, write, "load", f"--label={label}", *options, path)
    while write.outcome == "committed" and generator.random() < 0.6:
        time.sleep(generator.uniform(0, 2))
        with record_write(recorder.workload, "revert") as write:
            publish_write(recorder, write, "loads revert", label)
        label = f"revert:{label}"


def read_exported_records(directory):
    for file in json.loads((directory / "_manifest.json").read_text())["files"]:
        with open(directory / file["name"], newline="") as stream:
            yield from list(csv.reader(stream))[1:]


def read_held_position(recorder, generator, position):
    """A hold covers only the ledger and its index."""
    name = generator.choice(["table", "index"])
    with recorder.workload.record_transaction("hold", False) as transaction, recorder.connect("scan") as connection:
        connection.execute_query(f"SET sidedb.snapshot_lsn = {position.lsn}")
        rows = parse_rows(connection.execute_query(READ_QUERIES[name]))
        transaction.outcome = "committed"
    recorder.workload.history.append_record(
        LedgerRead(f"held {name}", position.start, position.end, rows, position.lsn)
    )


def run_exports(recorder, generator):
    """A whole export, and then exports of the changes, each of which is applied to the rows so far."""
    workload, rows_by_id, options = recorder.workload, {}, []
    for _ in range(generator.randint(1, 6)):
        directory, start = recorder.input_directory / f"export-{next(workload.writer_ids)}", workload.get_time()
        arguments = [f"--table={LEDGER}", "--format=csv", "--hold=5m", f"--to=file://{directory}", *options]
        lsn, end = run_reading_command(recorder, "export", *arguments)["lsn"], workload.get_time()
        records = list(read_exported_records(directory))
        changed_ids = {int(record[0]) for record in records}
        rows = [row for row_id, row in rows_by_id.items() if row_id not in changed_ids]
        rows += [convert_row(record) for record in records if record[5:] != ["t"]]
        workload.history.append_record(LedgerRead(" ".join(["export", *options]), start, end, rows, lsn))
        rows_by_id, options = {row[0]: row for row in rows}, [f"--since={lsn}"]
        shutil.rmtree(directory)
        if workload.stop_event.wait(generator.uniform(0, 3)):
            return
        read_held_position(recorder, generator, Position(lsn, start, end))


def read_position(recorder):
    """Returns a recorded LedgerRead with its LSN."""
    with recorder.connect("scan") as connection:
        start = recorder.workload.get_time()
        result = connection.execute_query(f"SELECT ({READ_QUERIES['table']}), sidedb_snapshot_lsn()")
    read = LedgerRead("scan", start, recorder.workload.get_time(), parse_rows(result), int(result[0][1]))
    recorder.workload.history.append_record(read)
    return read


def run_hold(recorder, generator):
    """Reads the position of a hold, or those of its window, long after the history without a hold has ended."""
    workload, has_window = recorder.workload, generator.random() < 0.4
    name, start = f"{workload.label_prefix}-{next(workload.writer_ids)}", workload.get_time()
    arguments = [f"--table={LEDGER}", "--expires=5m", *["--window=5m"] * has_window, name]
    result = recorder.cluster.run_command("holds create", "--json", *arguments, check=False)
    if result.returncode:
        return
    positions = [Position(json.loads(result.stdout)["lsn"], start, workload.get_time())]
    for _ in range(generator.randint(5, 30)):
        if workload.stop_event.wait(generator.uniform(0, 1)):
            break
        with contextlib.suppress(SqlError):
            if has_window:
                read = read_position(recorder)
                positions.append(Position(read.lsn, read.start, read.end))
            read_held_position(recorder, generator, generator.choice(positions))
    recorder.cluster.run_command("holds release", name, check=False)


def is_archived(recorder, lsn):
    result = recorder.cluster.run_command("backup status", "--json", check=False)
    return result.returncode == 0 and (json.loads(result.stdout)["restorable_lsn"] or 0) >= lsn


def record_restored_rows(recorder, source, read, result):
    recorder.workload.history.append_record(LedgerRead(source, read.start, read.end, parse_rows(result), read.lsn))


def restore_table(recorder, _generator):
    """Restores the ledger of a recent scan's position under another name."""
    read, table = read_position(recorder), f"{LEDGER}_restored_{next(recorder.workload.writer_ids)}"
    while not is_archived(recorder, read.lsn):
        if recorder.workload.stop_event.wait(0.5):
            return
    arguments = [f"--from={recorder.archive_url}", f"--lsn={read.lsn}", f"--table={LEDGER}", f"--as={table}"]
    run_reading_command(recorder, "restore", *arguments)
    recorder.restored_reads.append(read)
    with recorder.connect("primary") as connection:
        result = retry_operation(connection.execute_query, AGGREGATE.format(table))
        record_restored_rows(recorder, "restore of a table", read, result)
        connection.execute_query(f"DROP TABLE {table}")


def restore_clusters(recorder):
    """Restores the final position, and one that a table restore has used, each into a new cluster."""
    final_read = retry_operation(read_position, recorder)
    wait_until(lambda: is_archived(recorder, final_read.lsn), f"LSN {final_read.lsn} is archived")
    for read in [*recorder.restored_reads[len(recorder.restored_reads) // 2 :][:1], final_read]:
        with run_cluster(recorder.input_directory / f"restored-{read.lsn}", *SMALL_CLUSTER) as cluster:
            cluster.run_command("restore", f"--from={recorder.archive_url}", f"--lsn={read.lsn}")
            with cluster.connect_primary() as connection:
                for name, query in READ_QUERIES.items():
                    record_restored_rows(recorder, f"restore and {name} read", read, [*connection.execute(query)])
