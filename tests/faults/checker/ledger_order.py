"""Searches for one order of the ledger's writes and reads that agrees with their results and with real time.

The search follows the clock. It keeps each state that is possible so far, with the running operations that it already
includes. When an operation ends, running writes are applied in every order until that operation is included.
"""

import collections
import math
from dataclasses import dataclass

from faults.checker.outcomes import FORBIDDEN_SQLSTATE_PREFIXES
from faults.history import LedgerRead, LedgerWrite, Violation, select_records
from faults.ledger import STATEMENT_KINDS, State, follow_replaced_rows, list_write_results, select_rows

PRINTED_ROW_COUNT = 6


@dataclass(frozen=True, slots=True)
class Node:
    state: State
    included_indexes: frozenset  # of running operations


def add_node(nodes, node, selections):
    """Merges selections with those of the other paths to node."""
    other_selections = nodes.get(node, selections)
    nodes[node] = {index: values | other_selections[index] for index, values in selections.items()}


class OrderSearch:
    def __init__(self, operations):
        self.operations = operations
        # For each node, by index of a running statement that it does not include: the results of select_rows() for the
        # states on the paths to the node since that statement's start.
        self.nodes = {Node(State(), frozenset()): {}}
        self.running_reads = {}  # the rows, by index
        self.committing_writes = {}  # by index
        self.compared_rows = {}  # by index of a running read, the rows of each state that it was compared with

    def start_statement(self, index):
        write = self.operations[index]
        for node, selections in self.nodes.items():
            selections[index] = {select_rows(write, write.snapshot_rows or node.state.rows)}

    def start_commit(self, index):
        self.committing_writes[index] = self.operations[index]

    def start_read(self, index):
        self.running_reads[index], self.compared_rows[index] = frozenset(self.operations[index].rows), set()
        self.nodes = {self.create_node(n.state, n.included_indexes): values for n, values in self.nodes.items()}

    def create_node(self, state, included_indexes):
        """A read changes nothing, so it is included as soon as it matches."""
        for compared_rows in self.compared_rows.values():
            compared_rows.add(state.rows)
        return Node(state, included_indexes | {i for i, rows in self.running_reads.items() if rows == state.rows})

    def list_successors(self, node, selections):
        """Yields each with its selections."""
        for index in self.committing_writes.keys() - node.included_indexes:
            write = self.committing_writes[index]
            for state in list_write_results(node.state, write, selections.get(index)):
                next_selections = {}
                for i in selections.keys() - {index}:
                    statement, values = self.operations[i], selections[i]
                    if write.kind.endswith(("load", "revert")):
                        values = follow_replaced_rows(statement, values, node.state, state)
                    next_selections[i] = (
                        values if statement.snapshot_rows else values | {select_rows(statement, state.rows)}
                    )
                yield self.create_node(state, node.included_indexes | {index}), next_selections

    def end_operation(self, index):
        """Afterwards nodes is empty if no order includes the operation."""
        operation = self.operations[index]
        is_optional = isinstance(operation, LedgerWrite) and operation.outcome == "unknown"
        # In the order of these counts, all paths to a node are known before it is expanded.
        nodes_by_count = collections.defaultdict(dict)
        for node, selections in self.nodes.items():
            nodes_by_count[len(node.included_indexes)][node] = selections
        self.nodes = {}
        while nodes_by_count:
            for node, selections in nodes_by_count.pop(min(nodes_by_count)).items():
                if index in node.included_indexes or is_optional:
                    other_selections = {i: values for i, values in selections.items() if i != index}
                    add_node(self.nodes, Node(node.state, node.included_indexes - {index}), other_selections)
                if index not in node.included_indexes:
                    for successor, next_selections in self.list_successors(node, selections):
                        add_node(nodes_by_count[len(successor.included_indexes)], successor, next_selections)
        if self.nodes:
            for running_operations in self.running_reads, self.compared_rows, self.committing_writes:
                running_operations.pop(index, None)

    def list_steps(self):
        """Returns (time, method, index of the operation) in the order of time."""
        steps = []
        for index, operation in enumerate(self.operations):
            if isinstance(operation, LedgerRead):
                steps.append((operation.start, self.start_read, index))
            else:
                if operation.kind in STATEMENT_KINDS:
                    steps.append((operation.start, self.start_statement, index))
                steps.append((operation.commit_start, self.start_commit, index))
            if operation.end < math.inf:
                steps.append((operation.end, self.end_operation, index))
        return sorted(steps, key=lambda step: step[0])


def describe_operation(operation):
    name = operation.source if isinstance(operation, LedgerRead) else f"{operation.kind} {operation.id}"
    return f"{name} ({operation.start:.4f} to {operation.end:.4f} s)"


def describe_difference(rows, expected_rows):
    surplus_rows, missing_rows = sorted(rows - expected_rows), sorted(expected_rows - rows)
    return (
        f"{len(surplus_rows)} surplus rows {surplus_rows[:PRINTED_ROW_COUNT]}"
        f" and {len(missing_rows)} missing rows {missing_rows[:PRINTED_ROW_COUNT]}"
    )


def describe_failure(operation, compared_rows):
    if isinstance(operation, LedgerWrite):
        return Violation("no order of ledger writes", f"no possible state explains the result of {operation}")
    rows = frozenset(operation.rows)
    nearest_rows = min(compared_rows, key=lambda state_rows: len(state_rows ^ rows))
    difference = describe_difference(rows, nearest_rows)
    return Violation("wrong ledger rows", f"{describe_operation(operation)} has {difference} for the nearest state")


def check_order(operations, violations):
    """Reports only the first operation without an explanation, because the state after it is unknown."""
    search = OrderSearch(operations)
    for _, run_step, index in search.list_steps():
        run_step(index)
        if not search.nodes:
            violations.append(describe_failure(operations[index], search.compared_rows.get(index)))
            return


def check_copies(writes, reads, violations):
    """A copy has rows if and only if its statement committed, and never changes once that outcome is decided."""
    outcomes = {write.id: write.outcome for write in writes}
    first_reads = {}
    for read in (read for read in reads if read.copy_id):
        first_read, outcome = first_reads.setdefault(read.copy_id, read), outcomes[read.copy_id]
        if outcome == ("aborted" if read.rows else "committed") or sorted(read.rows) != sorted(first_read.rows):
            row_counts = f"{len(first_read.rows)} rows at first and {len(read.rows)} in {describe_operation(read)}"
            violations.append(Violation("wrong copy", f"copy {read.copy_id} is {outcome}, with {row_counts}"))


def check_positions(reads, violations):
    first_reads = {}
    for read in (read for read in reads if read.lsn is not None):
        first_read = first_reads.setdefault(read.lsn, read)
        if (rows := set(read.rows)) != (expected_rows := set(first_read.rows)):
            message = f"{describe_operation(read)} has {describe_difference(rows, expected_rows)}"
            violations.append(Violation("wrong snapshot", f"{message} for {first_read.source} at LSN {read.lsn}"))


def check_refusals(writes, violations):
    """A keep-newer load may be refused only if its extract was taken during a large UPDATE or DELETE that committed."""
    statements = [w for w in writes if w.kind in STATEMENT_KINDS and w.kind != "insert" and w.outcome != "aborted"]
    for load in (write for write in writes if write.is_keep_newer and write.sqlstate):
        extract = max((w for w in writes if w.kind == "extract" and w.id < load.id), key=lambda write: write.id)
        if not any(write.start <= extract.end and extract.commit_start <= write.end for write in statements):
            violations.append(Violation("wrong load refusal", f"{describe_operation(load)}: {load.error_message}"))


def check_ledger(records, violations):
    writes, reads = select_records(records, LedgerWrite), select_records(records, LedgerRead)
    for write in writes:
        if (write.sqlstate or "").startswith(FORBIDDEN_SQLSTATE_PREFIXES):
            violations.append(Violation("unexpected error", f"{describe_operation(write)}: {write.error_message}"))
    for read in reads:
        if len(set(read.rows)) != len(read.rows):
            violations.append(Violation("surplus row", f"{describe_operation(read)} has a row twice"))
    check_refusals(writes, violations)
    check_copies(writes, reads, violations)
    check_positions(reads, violations)
    effective_writes = [write for write in writes if write.outcome != "aborted" and write.kind != "copy"]
    check_order([*effective_writes, *(read for read in reads if read.rows or not read.copy_id)], violations)
