"""Checks every row that a statement returned or omitted, and orders its snapshot relative to the row's writers."""

from faults.checker.event_graph import Event
from faults.checker.version_order import UNWRITTEN_ROW
from faults.history import Violation, compute_expected_contents


def matches_statement(statement, row_id, value):
    """True if statement returns the row when its version is value."""
    return value is not None and statement.category in (None, compute_expected_contents(row_id, value)[0])


def may_omit_version(statement, snapshot, row_id, row, index):
    """True if statement does not return the version at index, or a keep-newer version that may have replaced it."""
    undecided_values = (
        writer.id
        for writer in row.undecided_loads.get(index, ())
        if writer.event.start <= snapshot.end and (snapshot.lsn is None or writer.event.lsn <= snapshot.lsn)
    )
    values = row.versions[index].value, *undecided_values
    return not all(matches_statement(statement, row_id, value) for value in values)


class ReadChecker:
    def __init__(self, histories, violations):
        self.histories = histories
        self.violations = violations
        self.snapshots = []
        self.values_at_lsn = {}

    def check_transaction(self, transaction, writer):
        """Also for aborted transactions, whose writer is None: no reply may show a value that is not committed."""
        pinned_position = transaction.pinned_position
        if pinned_position and transaction.snapshot_lsn not in (None, pinned_position.lsn):
            message = f"scan {transaction.id} pinned {pinned_position.lsn} and reported {transaction.snapshot_lsn}"
            self.violations.append(Violation("wrong snapshot", message))
        own_values, savepoint_values = {}, {}
        transaction_snapshot = None
        for statement in transaction.statements:
            if statement.kind == "savepoint":
                savepoint_values = dict(own_values)
                continue
            if statement.kind == "rollback":
                own_values = dict(savepoint_values)
                continue
            if transaction_snapshot is None or not transaction.is_repeatable_read:
                transaction_snapshot = self.create_snapshot(transaction, statement)
            # At any isolation level, an insert tests the newest state.
            is_insert = statement.kind in ("insert", "upsert") and not statement.rows
            snapshot = self.create_snapshot(transaction, statement) if is_insert else transaction_snapshot
            self.check_statement(statement, snapshot, own_values)
            # A serializable transaction that has written behaves as if it ran entirely at its commit.
            if transaction.is_serializable and writer and not is_insert:
                self.check_statement(statement, writer.event, own_values)
            if statement.has_written():
                own_values[statement.table, statement.first_id] = None if statement.kind == "delete" else transaction.id

    def create_snapshot(self, transaction, statement):
        interval = transaction.pinned_position or statement
        lsn = transaction.pinned_position.lsn if transaction.pinned_position else transaction.snapshot_lsn
        name = f"{statement.kind} by transaction {transaction.id} on {transaction.endpoint}"
        self.snapshots.append(Event(name, interval.start, interval.end, lsn))
        return self.snapshots[-1]

    def report_row(self, rule, statement, snapshot, row_id, problem):
        access_path = "" if statement.category is None else " through the index"
        self.violations.append(Violation(rule, f"{snapshot}{access_path}: {statement.table}[{row_id}] {problem}"))

    def check_statement(self, statement, snapshot, own_values):
        row_ids = range(statement.first_id, statement.last_id + 1)
        values = {}
        for row_id, value, checksum in statement.rows:
            if row_id in values or row_id not in row_ids or not matches_statement(statement, row_id, value):
                self.report_row("surplus row", statement, snapshot, row_id, "is repeated or does not match")
            if checksum not in (None, compute_expected_contents(row_id, value)[1]):
                self.report_row("corrupt row", statement, snapshot, row_id, f"differs from what {value} wrote")
            values[row_id] = value
        for row_id in row_ids:
            key, value = (statement.table, row_id), values.get(row_id)
            if key not in own_values:
                self.check_row(statement, snapshot, row_id, value)
            elif value != (own_values[key] if matches_statement(statement, row_id, own_values[key]) else None):
                self.report_row("own write not read", statement, snapshot, row_id, f"is {value}")
            if snapshot.lsn is not None and statement.category is None:
                other_value = self.values_at_lsn.setdefault((snapshot.lsn, *key), value)
                if value != other_value:
                    problem = f"is {value}, and {other_value} for another scan at this LSN"
                    self.report_row("wrong snapshot", statement, snapshot, row_id, problem)

    def check_row(self, statement, snapshot, row_id, value):
        """value is None if the row was not returned."""
        row = self.histories.get((statement.table, row_id), UNWRITTEN_ROW)
        possible_indexes = row.find_possible_indexes(snapshot.start, snapshot.end)
        if value is None:
            indexes = [i for i in possible_indexes if may_omit_version(statement, snapshot, row_id, row, i)]
        elif value in row.indexes:
            indexes = [row.indexes[value]]
        else:
            self.report_row("dirty read", statement, snapshot, row_id, f"is {value}, which never took effect")
            return
        if not indexes or indexes[0] not in possible_indexes:
            rule = (
                "missing row" if not indexes else "stale read" if indexes[0] < possible_indexes.start else "dirty read"
            )
            problem = f"is {value} after {row.versions[possible_indexes.start].writer.event}"
            self.report_row(rule, statement, snapshot, row_id, problem)
            return
        # Edges that real time implies are left out.
        first_event = row.versions[indexes[0]].writer.event
        if first_event.end >= snapshot.start:
            first_event.add_successor(snapshot, f"{statement.table}[{row_id}] read by")
        if indexes[-1] + 1 < len(row.versions):
            next_event = row.versions[indexes[-1] + 1].writer.event
            if next_event.start <= snapshot.end and next_event is not snapshot:
                snapshot.add_successor(next_event, f"{statement.table}[{row_id}] read before")
