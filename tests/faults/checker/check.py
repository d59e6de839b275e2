"""Checks a history against the promises. It uses nothing but the records."""

from faults.checker.constrained_order import check_constrained_tables
from faults.checker.event_graph import Event, describe_cycle
from faults.checker.ledger_order import check_ledger
from faults.checker.outcomes import check_sequence_values, resolve_loads, resolve_transactions
from faults.checker.reads import ReadChecker
from faults.checker.version_order import build_row_histories, check_load_refusals
from faults.history import FinalState, Load, Position, Transaction, Violation, select_records


def check_history(records):
    """Returns the violations, including those that the recorder and the injector reported."""
    violations = select_records(records, Violation)
    final_states = select_records(records, FinalState)
    if not final_states:
        return [*violations, Violation("no final state", "the cluster did not answer at the end of the run")]
    transactions, loads = select_records(records, Transaction), select_records(records, Load)

    writers = resolve_transactions(transactions, final_states[0], violations)
    writers |= resolve_loads(loads, final_states[0], violations)
    check_sequence_values(transactions, violations)
    histories = build_row_histories(transactions, writers, violations)
    check_load_refusals(loads, histories, violations)
    read_checker = ReadChecker(histories, violations)
    for transaction in transactions:
        read_checker.check_transaction(transaction, writers.get(transaction.id))
    check_constrained_tables(transactions, loads, writers, violations)
    check_ledger(records, violations)

    events = [event for writer in writers.values() for event in (writer.event, writer.since_event) if event]
    for position in select_records(records, Position):
        events.append(Event("sidedb_current_lsn()", position.start, position.end, position.lsn))
    if cycle := describe_cycle([*events, *read_checker.snapshots]):
        violations.append(Violation("no consistent order", cycle))
    return violations
