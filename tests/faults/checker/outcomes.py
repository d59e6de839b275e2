"""Decides which transactions and loads took effect, and checks that against what their clients were told."""

import math
from dataclasses import dataclass

from faults.checker.event_graph import Event
from faults.history import Load, Violation

# No fault excuses a syntax or access error, an unsupported feature or an internal error.
FORBIDDEN_SQLSTATE_PREFIXES = ("42", "0A", "22", "XX000")


@dataclass(slots=True)
class Writer:
    """A committed transaction, or a published load if load is set."""

    id: int | None
    event: Event
    load: Load | None = None
    since_event: Event | None = None


def resolve_transactions(transactions, final_state, violations):
    """Returns the Writer of each committed transaction that wrote, by id."""
    committed_ids = set(final_state.committed_ids)
    if len(committed_ids) != len(final_state.committed_ids):
        violations.append(Violation("duplicate commit", "the table of committed transactions has an id twice"))
    writers = {}
    for transaction in transactions:
        name = f"transaction {transaction.id}"
        if (transaction.sqlstate or "").startswith(FORBIDDEN_SQLSTATE_PREFIXES):
            violations.append(Violation("unexpected error", f"{name}: {transaction.error_message}"))
        if not transaction.has_written():
            continue
        is_acknowledged = transaction.outcome == "committed"
        if is_acknowledged and transaction.id not in committed_ids:
            message = f"{name}, acknowledged at {transaction.commit_end:.4f} s, is not in the final state"
            violations.append(Violation("lost commit", message))
        if transaction.outcome == "aborted" and transaction.id in committed_ids:
            violations.append(Violation("aborted commit", f"{name} was aborted, but is in the final state"))
        elif is_acknowledged or transaction.id in committed_ids:
            end = transaction.commit_end if is_acknowledged else math.inf
            writers[transaction.id] = Writer(transaction.id, Event(f"commit of {name}", transaction.commit_start, end))
    return writers


def check_sequence_values(transactions, violations):
    receivers = {}
    for transaction in transactions:
        value = transaction.sequence_value
        if value is not None and receivers.setdefault(value, transaction.id) != transaction.id:
            message = f"transactions {receivers[value]} and {transaction.id} both received {value}"
            violations.append(Violation("repeated sequence value", message))


def check_load_results(load, publish_lsn, violations):
    results = [attempt.result for attempt in load.attempts if attempt.exit_code == 0]
    description = f"load {load.label} has publish LSN {publish_lsn} and attempts {load.attempts}"
    if results and publish_lsn is None:
        violations.append(Violation("lost load", description))
    elif any(result["lsn"] != publish_lsn for result in results) or (
        sum(result["state"] == "published" for result in results) > 1
    ):
        violations.append(Violation("repeated publish", description))
    if any(result["rows"] != sum(map(len, load.row_ids.values())) for result in results):
        violations.append(Violation("wrong load row count", description))
    # Exit code 1 says that no retry can succeed. The recorder provides only conflicts and violated constraints.
    is_refused = any(attempt.exit_code == 1 for attempt in load.attempts)
    may_be_refused = load.policy == "fail" or load.values
    if is_refused and (not may_be_refused or (publish_lsn is not None and load.attempts[-1].exit_code == 1)):
        violations.append(Violation("wrong load refusal", description))


def resolve_loads(loads, final_state, violations):
    """Returns the Writer of each published load, by id."""
    writers = {}
    for load in loads:
        publish_lsn = final_state.publish_lsns.get(load.label)
        check_load_results(load, publish_lsn, violations)
        if publish_lsn is None:
            continue
        start = min(attempt.start for attempt in load.attempts)
        end = min((attempt.end for attempt in load.attempts if attempt.exit_code == 0), default=math.inf)
        event = Event(f"publish of {load.policy} load {load.id}", start, end, publish_lsn, is_publish=True)
        since = load.since and Event(f"--since of load {load.id}", load.since.start, load.since.end, load.since.lsn)
        writers[load.id] = Writer(load.id, event, load, since)
    return writers
