"""Searches for one order of the transactions and loads on the constrained tables that explains all their results.

Transactions are ordered by their commit numbers, and loads by their LSNs. The search merges the two sequences in every
way that real time allows. A step is possible if the transaction finds the rows that it replaced, or the load's policy
admits it, and the state after it satisfies the constraints. Each read must then match a state on a complete path, and
each refused load must be refusable in one.
"""

import collections
import itertools
import math
from dataclasses import dataclass

from faults.constrained_tables import apply_changes, apply_load, build_state, find_violated_constraint, may_refuse_load
from faults.history import Violation


@dataclass(frozen=True, slots=True)
class Node:
    """The state after the first counts[0] transactions and the first counts[1] loads."""

    counts: tuple
    rows: frozenset


class Sequence:
    """Writers in their order. apply_writer(state, writer) returns the next state or None."""

    def __init__(self, writers, apply_writer):
        self.writers, self.apply_writer = writers, apply_writer
        # By count: the time before which that many cannot have committed, and after which more have.
        self.earliest_times = [*itertools.accumulate((w.event.start for w in writers), max, initial=-math.inf)]
        self.latest_times = [*itertools.accumulate((w.event.end for w in writers[::-1]), min, initial=math.inf)][::-1]


def compute_interval(sequences, counts):
    pairs = list(zip(sequences, counts, strict=True))
    return max(s.earliest_times[count] for s, count in pairs), min(s.latest_times[count] for s, count in pairs)


def list_successors(sequences, node, rejections):
    for index, sequence in enumerate(sequences):
        counts = tuple(count + (i == index) for i, count in enumerate(node.counts))
        if counts[index] > len(sequence.writers):
            continue
        earliest_time, latest_time = compute_interval(sequences, counts)
        if earliest_time > latest_time:
            continue
        writer = sequence.writers[node.counts[index]]
        state = sequence.apply_writer(dict(node.rows), writer)
        problem = "finds other rows" if state is None else find_violated_constraint(state)
        if problem:
            rejections.add(f"{writer.event}: {problem}")
        else:
            yield Node(counts, frozenset(state.items()))


def find_possible_nodes(sequences, violations):
    """Returns the nodes that lie on a complete path, or None after reporting that there is none."""
    nodes, predecessors = {Node((0, 0), frozenset())}, collections.defaultdict(set)
    for _ in range(sum(len(sequence.writers) for sequence in sequences)):
        rejections, successors = set(), set()
        for node in nodes:
            for successor in list_successors(sequences, node, rejections):
                predecessors[successor].add(node)
                successors.add(successor)
        if not successors:
            violations.append(Violation("no order of constrained writes", "; ".join(sorted(rejections))))
            return None
        nodes = successors
    possible_nodes = set()
    while nodes:
        possible_nodes |= nodes
        nodes = set().union(*(predecessors[node] for node in nodes))
    return possible_nodes


def check_refusals(loads, sequences, nodes, violations):
    """A load may exit with 1 only if a state that may have been current during its attempts gives a reason."""
    intervals = [(*compute_interval(sequences, node.counts), node) for node in nodes]
    for load in loads:
        if not load.values or not any(attempt.exit_code == 1 for attempt in load.attempts):
            continue
        start, end = min(attempt.start for attempt in load.attempts), max(attempt.end for attempt in load.attempts)
        states = (dict(node.rows) for earliest, latest, node in intervals if earliest <= end and start <= latest)
        if not any(may_refuse_load(state, load) for state in states):
            violations.append(Violation("wrong load refusal", f"load {load.label} was valid: {load}"))


def check_constrained_tables(transactions, loads, writers, violations):
    committed = {t.id: t for t in transactions if t.changes and t.id in writers}
    transaction_writers = [writers[t.id] for t in sorted(committed.values(), key=lambda t: t.commit_number)]
    load_writers = sorted((w for w in writers.values() if w.load and w.load.values), key=lambda w: w.event.lsn)
    sequences = (
        Sequence(transaction_writers, lambda state, writer: apply_changes(state, committed[writer.id].changes)),
        Sequence(load_writers, lambda state, writer: apply_load(state, writer.load)),
    )
    nodes = find_possible_nodes(sequences, violations)
    if nodes is None:
        return
    check_refusals(loads, sequences, nodes, violations)
    intervals_by_rows = collections.defaultdict(list)
    for node in nodes:
        intervals_by_rows[node.rows].append(compute_interval(sequences, node.counts))
    for read in transactions:
        if read.constrained_rows is None:
            continue
        state = build_state(read.constrained_rows)
        intervals = intervals_by_rows[frozenset(state.items())] if len(state) == len(read.constrained_rows) else []
        if not any(earliest <= read.commit_end and read.commit_start <= latest for earliest, latest in intervals):
            description = f"read {read.id} on {read.endpoint} from {read.commit_start:.4f} to {read.commit_end:.4f} s"
            violations.append(Violation("wrong constrained rows", f"{description} returned {sorted(state.items())}"))
