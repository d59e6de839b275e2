"""Reconstructs the order of each row's versions, and checks overwrites and the conflict policies of loads.

A write statement returns while its transaction holds the row's lock, and COMMIT is sent later. So the transactions that
wrote a row committed in the order in which those statements returned. Loads are ordered by their LSNs. The two
sequences are merged by the version that each write statement says it replaced.
"""

import bisect
import collections
import itertools
import math
from dataclasses import dataclass

from faults.checker.event_graph import Event
from faults.checker.outcomes import Writer
from faults.history import Violation


@dataclass(slots=True)
class Version:
    writer: Writer
    value: int | None  # the row's writer column, or None if the row is absent


class RowHistory:
    """The versions of one row. The first is its initial absence."""

    def __init__(self, versions):
        self.versions = versions
        # By index, the keep-newer loads that may have replaced that version, although no statement returned theirs.
        self.undecided_loads = {}
        self.indexes = {version.value: index for index, version in enumerate(versions)}
        events = [version.writer.event for version in versions]
        self.earliest_commit_times = list(itertools.accumulate((event.start for event in events), max))
        self.latest_commit_times = list(itertools.accumulate((event.end for event in reversed(events)), min))[::-1]

    def find_possible_indexes(self, start, end):
        """The range of the versions that can have been current at some time between start and end."""
        first_index = bisect.bisect_left(self.latest_commit_times, start) - 1
        return range(first_index, bisect.bisect_right(self.earliest_commit_times, end))


INITIAL_VERSION = Version(Writer(None, Event("the empty table", -math.inf, -math.inf)), None)
UNWRITTEN_ROW = RowHistory([INITIAL_VERSION])


def get_precedence_lsn(writer):
    return (writer.since_event or writer.event).lsn


def must_take_effect(writer, loads, writes):
    """False for a keep-newer load if the row may have been written between its --since and its publish."""
    since, publish = writer.since_event, writer.event
    return since is None or not (
        any(other.event.lsn < publish.lsn and get_precedence_lsn(other) > since.lsn for other in loads)
        or any(other.event.end >= since.start and other.event.start <= publish.end for _, other in writes)
    )


def may_replace_version(writer, previous):
    """True if the conflict policy of the load writer may allow it to replace the Version previous."""
    if writer.load.policy == "fail":
        return previous.value is None
    if writer.since_event and previous.writer.load:
        return get_precedence_lsn(previous.writer) <= get_precedence_lsn(writer)
    return not writer.since_event or previous.writer.event.start <= writer.since_event.end


def append_load_version(row_name, versions, writer, violations):
    previous = versions[-1]
    if not may_replace_version(writer, previous):
        description = f"{row_name}: {writer.event} replaced the version of {previous.writer.event}"
        violations.append(Violation("conflict policy", description))
    elif writer.since_event and not previous.writer.load and previous is not INITIAL_VERSION:
        previous.writer.event.add_successor(writer.since_event, f"keep-newer replaced {row_name}")
    versions.append(Version(writer, writer.id))


def may_have_replaced_unobserved(writer, previous, following, last_read_time):
    """True if the version of the keep-newer load writer, which no statement returned, may be between the Versions
    previous and following (None at the end). last_read_time is the latest start of a read that returned previous."""
    lsn, version = writer.event.lsn, Version(writer, writer.id)
    # A transaction would have returned the version that it replaced.
    if following and not (
        following.writer.load and following.writer.event.lsn > lsn and may_replace_version(following.writer, version)
    ):
        return False
    is_later = not previous.writer.load or previous.writer.event.lsn < lsn
    return is_later and last_read_time <= writer.event.end and may_replace_version(writer, previous)


def order_versions(row_name, writes, loads, violations):
    """writes are (Statement, Writer) in commit order; loads are the Writers that changed the row, in LSN order."""
    versions = [INITIAL_VERSION]
    pending_loads = collections.OrderedDict((writer.id, writer) for writer in loads)
    for statement, writer in writes:
        replaced_value = statement.rows[0][1] if statement.rows else None
        while replaced_value in pending_loads:
            append_load_version(row_name, versions, pending_loads.popitem(last=False)[1], violations)
        if replaced_value != versions[-1].value:
            message = f"{row_name}: {writer.event} replaced {replaced_value}, not that of {versions[-1].writer.event}"
            violations.append(Violation("lost update", message))
        versions.append(Version(writer, None if statement.kind == "delete" else writer.id))
    for writer in pending_loads.values():
        append_load_version(row_name, versions, writer, violations)
    for earlier, later in itertools.pairwise(versions[1:]):
        if earlier.writer.event.end >= later.writer.event.start:
            earlier.writer.event.add_successor(later.writer.event, f"{row_name} overwritten by")
    return RowHistory(versions)


def build_row_histories(transactions, writers, violations):
    """Returns the RowHistory of every row that was written, by (table, id)."""
    writes = collections.defaultdict(list)
    last_read_times = {}  # by (table, id, value) of each returned version
    for transaction in transactions:
        for statement in transaction.statements:
            start = (transaction.pinned_position or transaction.statements[0]).start
            for version_key in ((statement.table, row_id, value) for row_id, value, _ in statement.rows):
                last_read_times[version_key] = max(start, last_read_times.get(version_key, start))
        if transaction.id in writers:
            for statement in transaction.list_writes():
                writes[statement.table, statement.first_id].append((statement, writers[transaction.id]))
    loads = collections.defaultdict(list)
    load_writers = (writer for writer in writers.values() if writer.load and not writer.load.values)
    for writer in sorted(load_writers, key=lambda writer: writer.event.lsn):
        for table, row_ids in writer.load.row_ids.items():
            for row_id in row_ids:
                loads[table, row_id].append(writer)

    histories = {}
    for key in sorted(writes.keys() | loads.keys()):
        row_writes = sorted(writes[key], key=lambda write: write[0].end)
        effective_loads, undecided_loads = [], []
        for writer in loads[key]:
            is_effective = (*key, writer.id) in last_read_times or must_take_effect(writer, loads[key], row_writes)
            (effective_loads if is_effective else undecided_loads).append(writer)
        row = histories[key] = order_versions(f"{key[0]}[{key[1]}]", row_writes, effective_loads, violations)
        for writer in undecided_loads:
            for index, (previous, following) in enumerate(itertools.pairwise([*row.versions, None])):
                last_read_time = last_read_times.get((*key, previous.value), -math.inf)
                if may_have_replaced_unobserved(writer, previous, following, last_read_time):
                    row.undecided_loads.setdefault(index, []).append(writer)
    return histories


def check_load_refusals(loads, histories, violations):
    """A load with the policy `fail` may be refused only if one of its rows may have existed meanwhile."""
    for load in loads:
        if load.policy != "fail" or load.values or not any(attempt.exit_code == 1 for attempt in load.attempts):
            continue
        start, end = load.attempts[0].start, max(attempt.end for attempt in load.attempts)
        rows = [histories.get((table, i), UNWRITTEN_ROW) for table, row_ids in load.row_ids.items() for i in row_ids]
        values = (row.versions[index].value for row in rows for index in row.find_possible_indexes(start, end))
        if all(value in (None, load.id) for value in values):
            violations.append(Violation("wrong load refusal", f"no row of load {load.label} existed: {load.attempts}"))
