"""The checker on small histories: each rule is violated by one, and a nearly equal one is accepted."""

import dataclasses

import pytest

from faults.checker.check import check_history
from faults.history import (
    FinalState,
    HistoryWriter,
    LedgerRead,
    LedgerWrite,
    Load,
    LoadAttempt,
    Position,
    Statement,
    Transaction,
    compute_expected_contents,
    read_history,
    select_records,
)
from faults.ledger import generate_row

# Load 1 wrote rows 0 and 1 before time 1, at LSN 10.
INITIAL = 1


def make_read(row_id, value, start, end=None, category=None):
    rows = [] if value is None else [[row_id, value, compute_expected_contents(row_id, value)[1]]]
    return Statement("read", "t", row_id, row_id, category, start, end or start + 0.1, rows)


def make_write(row_id, replaced_value, start, kind="update"):
    rows = [] if replaced_value is None else [[row_id, replaced_value, None]]
    return Statement(kind, "t", row_id, row_id, None, start, start + 0.1, rows)


def make_transaction(transaction_id, *statements, is_repeatable_read=False, commit_end=None, **fields):
    commit_start = statements[-1].end + 0.1
    fields = {
        "outcome": "committed",
        "commit_start": commit_start,
        "commit_end": commit_end or commit_start + 0.1,
    } | fields
    return Transaction(transaction_id, "primary", is_repeatable_read, list(statements), **fields)


def make_attempt(start, end, lsn, row_count=1, state="published"):
    return LoadAttempt(start, end, 0, {"state": state, "rows": row_count, "lsn": lsn})


def make_load(load_id, policy, row_ids, start, end, lsn, since=None):
    return Load(load_id, str(load_id), policy, {"t": row_ids}, since, [make_attempt(start, end, lsn, len(row_ids))])


def complete_history(*records, committed_ids=None, publish_lsns=None):
    """Adds the initial load and a final state, by default the one that the clients were told."""
    records = [make_load(INITIAL, "fail", [0, 1], 0, 1, 10), *records]
    if committed_ids is None:
        committed_ids = [record.id for record in select_records(records, Transaction) if record.outcome == "committed"]
    reported_lsns = {load.label: (load.attempts[0].result or {}).get("lsn") for load in select_records(records, Load)}
    return [*records, FinalState(committed_ids, reported_lsns | (publish_lsns or {}))]


def list_rules(*records, **options):
    return sorted({violation.rule for violation in check_history(complete_history(*records, **options))})


UPDATE = make_transaction(2, make_write(0, INITIAL, 2))
# Its commit is in progress from time 2.4 to 9.
SLOW_UPDATE = make_transaction(2, make_write(0, INITIAL, 2), make_write(1, INITIAL, 2.2), commit_end=9)


def test_a_history_survives_its_file_format(tmp_path):
    load = make_load(3, "keep-newer", [0], 4, 5, 30, Position(20, 3, 3.1))
    records = complete_history(
        UPDATE, load, make_transaction(4, make_read(0, 3, 6), pinned_position=Position(30, 4, 5))
    )
    with open(tmp_path / "history", "w") as file:
        for record in records:
            HistoryWriter(file).append_record(record)
    assert read_history(tmp_path / "history") == records


def test_a_history_without_a_final_state_is_rejected():
    assert [violation.rule for violation in check_history([UPDATE])] == ["no final state"]


def test_an_acknowledged_commit_must_survive():
    assert list_rules(UPDATE) == []
    assert list_rules(UPDATE, committed_ids=[]) == ["lost commit"]
    assert list_rules(UPDATE, committed_ids=[2, 2]) == ["duplicate commit"]


def test_an_aborted_transaction_must_leave_nothing():
    aborted = dataclasses.replace(UPDATE, outcome="aborted")
    assert list_rules(aborted, committed_ids=[2]) == ["aborted commit"]
    assert list_rules(aborted, make_transaction(3, make_read(0, 2, 3))) == ["dirty read"]


@pytest.mark.parametrize(
    ("committed_ids", "value", "expected_rules"),
    [([2], 2, []), ([2], INITIAL, []), ([], INITIAL, []), ([], 2, ["dirty read"])],
)
def test_the_final_state_decides_an_unknown_outcome(committed_ids, value, expected_rules):
    records = dataclasses.replace(UPDATE, outcome="unknown"), make_transaction(3, make_read(0, value, 3))
    assert list_rules(*records, committed_ids=committed_ids) == expected_rules


@pytest.mark.parametrize(
    ("value", "start", "expected_rules"),
    [
        (INITIAL, 2.25, []),
        (2, 2.25, []),
        (INITIAL, 3, ["stale read"]),
        (2, 2.05, ["dirty read"]),
        (None, 3, ["missing row"]),
    ],
)
def test_a_read_respects_real_time(value, start, expected_rules):
    assert list_rules(UPDATE, make_transaction(3, make_read(0, value, start))) == expected_rules


def test_a_commit_that_one_read_saw_is_seen_by_later_reads():
    first_read = make_transaction(3, make_read(0, 2, 4))
    assert list_rules(SLOW_UPDATE, first_read, make_transaction(4, make_read(1, INITIAL, 4.05))) == []
    assert list_rules(SLOW_UPDATE, first_read, make_transaction(4, make_read(1, INITIAL, 5))) == ["no consistent order"]


@pytest.mark.parametrize(("is_repeatable_read", "expected_rules"), [(False, []), (True, ["no consistent order"])])
def test_repeatable_read_has_one_snapshot(is_repeatable_read, expected_rules):
    reader = make_transaction(3, make_read(0, INITIAL, 4), make_read(1, 2, 5), is_repeatable_read=is_repeatable_read)
    assert list_rules(SLOW_UPDATE, reader) == expected_rules


def test_a_statement_sees_all_of_a_transaction_or_nothing():
    statement = Statement("read", "t", 0, 1, None, 4, 5, make_read(0, 2, 4).rows + make_read(1, INITIAL, 4).rows)
    assert list_rules(SLOW_UPDATE, make_transaction(3, statement)) == ["no consistent order"]


def test_a_write_replaces_the_newest_version():
    assert list_rules(SLOW_UPDATE, make_transaction(3, make_write(0, 2, 4))) == []
    assert list_rules(SLOW_UPDATE, make_transaction(3, make_write(0, INITIAL, 4))) == ["lost update"]


def test_repeatable_read_does_not_overwrite_a_concurrent_commit():
    statements = make_read(1, INITIAL, 1.5), make_write(0, 2, 4)
    assert list_rules(UPDATE, make_transaction(3, *statements)) == []
    assert list_rules(UPDATE, make_transaction(3, *statements, is_repeatable_read=True)) != []


def test_a_transaction_reads_its_own_writes():
    assert list_rules(make_transaction(2, make_write(0, INITIAL, 2), make_read(0, 2, 3))) == []
    assert list_rules(make_transaction(2, make_write(0, INITIAL, 2), make_read(0, INITIAL, 3))) == [
        "own write not read"
    ]


def test_a_deleted_row_stays_deleted():
    deletion = make_transaction(2, make_write(0, INITIAL, 2, "delete"))
    assert list_rules(deletion, make_transaction(3, make_read(0, None, 3), make_write(0, None, 4, "insert"))) == []
    assert list_rules(deletion, make_transaction(3, make_read(0, INITIAL, 3))) == ["stale read"]


def test_returned_rows_are_intact_and_unique():
    for rows, expected_rule in (
        ([[0, INITIAL, 12345]], "corrupt row"),
        (make_read(0, INITIAL, 2).rows * 2, "surplus row"),
    ):
        assert list_rules(make_transaction(2, Statement("read", "t", 0, 0, None, 2, 3, rows))) == [expected_rule]


def test_an_index_agrees_with_its_table():
    category = compute_expected_contents(0, INITIAL)[0]
    cases = [(INITIAL, 0, []), (None, 1, []), (None, 0, ["missing row"]), (INITIAL, 1, ["surplus row"])]
    for value, category_offset, expected_rules in cases:
        lookup = make_read(0, value, 2, category=category + category_offset)
        assert list_rules(make_transaction(2, lookup)) == expected_rules


def test_sequence_values_are_unique_even_in_aborted_transactions():
    first = make_transaction(2, make_write(0, INITIAL, 2), outcome="aborted", sequence_value=7)
    assert list_rules(first, make_transaction(3, make_write(0, INITIAL, 3), sequence_value=7)) == [
        "repeated sequence value"
    ]


def test_an_internal_error_is_never_excused():
    assert list_rules(Transaction(2, "scan", False, sqlstate="72000")) == []
    assert list_rules(Transaction(2, "scan", False, sqlstate="XX000")) == ["unexpected error"]


@pytest.mark.parametrize(
    ("snapshot_lsn", "value", "is_valid"), [(19, INITIAL, True), (20, 2, True), (19, 2, False), (20, INITIAL, False)]
)
def test_a_load_is_visible_exactly_from_its_lsn(snapshot_lsn, value, is_valid):
    scan = make_transaction(3, make_read(0, value, 3), snapshot_lsn=snapshot_lsn)
    assert list_rules(make_load(2, "replace", [0], 2, 5, 20), scan) == ([] if is_valid else ["no consistent order"])


def test_a_pinned_scan_sees_its_position():
    position = Position(15, 1.5, 1.6)
    scan = make_transaction(3, make_read(0, INITIAL, 7), pinned_position=position)
    assert list_rules(UPDATE, scan) == []
    assert list_rules(UPDATE, dataclasses.replace(scan, snapshot_lsn=16)) == ["wrong snapshot"]
    assert list_rules(UPDATE, make_transaction(3, make_read(0, 2, 7), pinned_position=position)) == ["dirty read"]


def test_scans_at_one_lsn_agree():
    scans = [make_transaction(3 + value, make_read(0, value, 4), snapshot_lsn=15) for value in (INITIAL, 2)]
    assert list_rules(SLOW_UPDATE, *scans) == ["wrong snapshot"]


def test_the_current_lsn_never_decreases():
    assert list_rules(Position(20, 2, 3), Position(19, 4, 5)) == ["no consistent order"]


def test_a_load_is_atomic():
    reader = make_transaction(3, make_read(0, 2, 3), make_read(1, INITIAL, 4))
    assert list_rules(make_load(2, "replace", [0, 1], 2, 5, 20), reader) == ["no consistent order"]


def test_a_load_is_published_if_and_only_if_it_is_visible():
    assert list_rules(make_load(2, "replace", [0], 2, 3, 20), publish_lsns={"2": None}) == ["lost load"]
    killed_load = Load(2, "2", "replace", {"t": [0]}, None, [LoadAttempt(2, 3, -9)])
    reader = make_transaction(3, make_read(0, 2, 4))
    assert list_rules(killed_load, reader) == ["dirty read"]
    assert list_rules(killed_load, reader, publish_lsns={"2": 20}) == []


def test_a_label_applies_once():
    def repeat_load(attempt):
        return Load(2, "2", "replace", {"t": [0]}, None, [make_attempt(2, 3, 20), attempt])

    load, update = (
        repeat_load(make_attempt(5, 6, 20, state="already_published")),
        make_transaction(3, make_write(0, 2, 4)),
    )
    assert list_rules(load, update, make_transaction(4, make_read(0, 3, 7))) == []
    assert list_rules(load, update, make_transaction(4, make_read(0, 2, 7))) == ["stale read"]
    assert list_rules(repeat_load(make_attempt(5, 6, 30))) == ["repeated publish"]
    assert list_rules(repeat_load(make_attempt(5, 6, 20, 2, "already_published"))) == ["wrong load row count"]


def test_the_fail_policy_refuses_exactly_the_conflicts():
    assert list_rules(make_load(2, "fail", [5], 2, 3, 20)) == []
    assert list_rules(make_load(2, "fail", [0], 2, 3, 20)) == ["conflict policy"]
    assert list_rules(Load(2, "2", "fail", {"t": [0]}, None, [LoadAttempt(2, 3, 1)])) == []
    assert list_rules(Load(2, "2", "fail", {"t": [5]}, None, [LoadAttempt(2, 3, 1)])) == ["wrong load refusal"]
    assert list_rules(Load(2, "2", "replace", {"t": [0]}, None, [LoadAttempt(2, 3, 1)])) == ["wrong load refusal"]


@pytest.mark.parametrize(
    ("row_id", "value", "expected_rules"),
    [(0, 2, []), (0, 3, ["conflict policy"]), (1, 3, []), (1, INITIAL, ["stale read"])],
)
def test_keep_newer_replaces_exactly_the_older_rows(row_id, value, expected_rules):
    load = make_load(3, "keep-newer", [0, 1], 4, 5, 30, Position(15, 1.5, 1.6))
    assert list_rules(UPDATE, load, make_transaction(4, make_read(row_id, value, 6))) == expected_rules


def test_keep_newer_keeps_the_rows_of_a_newer_load():
    loads = make_load(2, "replace", [0], 2, 3, 20), make_load(3, "keep-newer", [0], 4, 5, 30, Position(15, 1.5, 1.6))
    assert list_rules(*loads, make_transaction(4, make_read(0, 2, 6))) == []
    assert list_rules(*loads, make_transaction(4, make_read(0, 3, 6))) == ["conflict policy"]


def test_an_index_lookup_may_omit_a_row_that_keep_newer_may_have_replaced():
    """The commit of SLOW_UPDATE may be on either side of --since."""
    category = compute_expected_contents(0, 2)[0]
    load_id = next(writer for writer in range(10, 99) if compute_expected_contents(0, writer)[0] != category)
    lookup = make_transaction(3, make_read(0, None, 12, category=category))
    for since, expected_rules in (Position(15, 3, 3.1), []), (None, ["missing row"]):
        loads = [make_load(load_id, "keep-newer", [0], 10, 11, 30, since)] if since else []
        assert list_rules(SLOW_UPDATE, *loads, lookup) == expected_rules


@pytest.mark.parametrize(
    "records",
    [
        pytest.param([make_transaction(2, make_write(0, INITIAL, 4))], id="commit after --since"),
        pytest.param([make_load(2, "replace", [0], 4, 5, 20)], id="publish after --since"),
        pytest.param([SLOW_UPDATE, make_transaction(4, make_read(0, 2, 13))], id="read after the publish"),
        pytest.param([SLOW_UPDATE, make_transaction(4, make_write(0, 2, 13))], id="write after the publish"),
    ],
)
def test_an_index_lookup_returns_a_row_that_keep_newer_has_certainly_skipped(records):
    category = compute_expected_contents(0, 2)[0]
    load_id = next(writer for writer in range(10, 99) if compute_expected_contents(0, writer)[0] != category)
    load = make_load(load_id, "keep-newer", [0], 10, 11, 30, Position(15, 3, 3.1))
    for value, expected_rules in (2, []), (None, ["missing row"]):
        assert list_rules(*records, load, make_transaction(3, make_read(0, value, 12, category=category))) == (
            expected_rules
        )


def test_keep_newer_excuses_no_omission_outside_its_position_in_the_order():
    category = compute_expected_contents(0, 2)[0]
    load_id = next(writer for writer in range(10, 99) if compute_expected_contents(0, writer)[0] != category)
    matching_id = next(writer for writer in range(10, 999) if compute_expected_contents(0, writer)[0] == category)
    load = make_load(load_id, "keep-newer", [0], 10, 11, 30, Position(15, 3, 3.1))

    def list_omission_rules(start, *records, **fields):
        lookup = make_transaction(3, make_read(0, None, start, category=category), **fields)
        return list_rules(SLOW_UPDATE, load, *records, lookup)

    assert list_omission_rules(10.5) == []
    assert list_omission_rules(9.5) == ["missing row"]
    assert list_omission_rules(10.5, snapshot_lsn=29) == ["missing row"]
    # The next version is a transaction's, which replaced version 2, or that of a load with a lower LSN.
    assert list_omission_rules(12, make_transaction(4, make_read(1, 2, 9.5), make_write(0, 2, 13))) == ["missing row"]
    assert list_omission_rules(10.5, make_load(matching_id, "replace", [0], 10, 11, 20)) == ["missing row"]


@pytest.mark.parametrize(("is_serializable", "expected_rules"), [(False, []), (True, ["no consistent order"])])
def test_write_skew_is_reported_only_for_serializable_transactions(is_serializable, expected_rules):
    fields = {"is_repeatable_read": True, "is_serializable": is_serializable}
    first = make_transaction(2, make_read(1, INITIAL, 2), make_write(0, INITIAL, 2.2), **fields)
    second = make_transaction(3, make_read(0, INITIAL, 2), make_write(1, INITIAL, 2.2), **fields)
    assert list_rules(first) == []
    assert list_rules(first, second) == expected_rules


def test_a_write_that_is_rolled_back_to_a_savepoint_must_leave_nothing():
    savepoint, rollback = (Statement(kind, "", 0, -1, None, 2, 2) for kind in ("savepoint", "rollback"))
    undone = [savepoint, make_write(0, INITIAL, 2), make_read(0, 2, 2.2), rollback]
    transaction = make_transaction(2, *undone, make_read(0, INITIAL, 2.4), make_write(1, INITIAL, 2.6))
    assert list_rules(transaction, make_transaction(3, make_read(0, INITIAL, 4))) == []
    assert list_rules(transaction, make_transaction(3, make_read(0, 2, 4))) == ["dirty read"]
    assert list_rules(make_transaction(2, *undone, make_read(0, 2, 2.4))) == ["dirty read"]


# The ledger's rows before time 1. Row 3 does not satisfy the predicate of make_statement().
FIRST, SECOND, THIRD = LEDGER_ROWS = [(1, 101, 0, 10), (2, 102, 0, 20), (3, 103, 5, 30)]
# After the statement, which triples an amount and adds its id.
NEW_FIRST, NEW_SECOND = (1, 101, 0, 39), (2, 102, 0, 69)


def make_ledger_write(write_id, kind, start, end, **fields):
    return LedgerWrite(write_id, kind, start, **{"commit_start": start, "end": end, "outcome": "committed"} | fields)


def make_change(start, *changes, **fields):
    return make_ledger_write(round(start * 100), "transaction", start, start + 0.1, changes=list(changes), **fields)


def make_statement(kind="update amount", row_count=2, **fields):
    """It runs from time 2 to 6."""
    return make_ledger_write(9, kind, 2, 6, predicate=[1, 4, 4], row_count=row_count, **fields)


def make_ledger_read(start, *rows, **fields):
    return LedgerRead("read", start, start + 0.1, list(rows), **fields)


def list_ledger_rules(*records):
    return list_rules(make_change(0.5, *((None, row) for row in LEDGER_ROWS)), *records)


def test_a_ledger_history_survives_its_file_format(tmp_path):
    records = [make_change(2, (FIRST, None)), make_statement(snapshot_rows=LEDGER_ROWS), make_ledger_read(7, FIRST)]
    with open(tmp_path / "history", "w") as file:
        for record in records:
            HistoryWriter(file).append_record(record)
    assert read_history(tmp_path / "history") == records


def test_a_large_write_is_atomic_and_respects_real_time():
    new_rows = NEW_FIRST, NEW_SECOND, THIRD
    assert list_ledger_rules(make_statement(), make_ledger_read(3, *LEDGER_ROWS), make_ledger_read(4, *new_rows)) == []
    for reads in (
        [make_ledger_read(3, NEW_FIRST, SECOND, THIRD)],
        [make_ledger_read(3, *new_rows), make_ledger_read(4, *LEDGER_ROWS)],
        [make_ledger_read(1, *new_rows)],
        [make_ledger_read(7, *LEDGER_ROWS)],
    ):
        assert list_ledger_rules(make_statement(), *reads) == ["wrong ledger rows"]
    assert list_ledger_rules(make_statement(commit_start=5), make_ledger_read(4, *new_rows)) == ["wrong ledger rows"]


@pytest.mark.parametrize(("amount", "expected_rules"), [(42, []), (39, ["wrong ledger rows"])])
def test_a_large_update_applies_to_the_newest_version(amount, expected_rules):
    increment, read = (
        make_change(3, (FIRST, (1, 101, 0, 11))),
        make_ledger_read(7, (1, 101, 0, amount), NEW_SECOND, THIRD),
    )
    assert list_ledger_rules(make_statement(), increment, read) == expected_rules


def test_a_large_write_reports_the_rows_that_it_changed():
    deselection = make_change(3, (FIRST, (1, 101, 7, 10)))
    assert list_ledger_rules(make_statement(row_count=1), deselection) == []
    assert list_ledger_rules(make_statement(row_count=2), deselection) == ["no order of ledger writes"]


def test_a_large_delete_keeps_a_row_that_was_inserted_after_its_snapshot():
    new_row = generate_row(1, 8)
    replacement = make_change(3, (FIRST, new_row))
    for row_count, rows, expected_rules in (1, [new_row], []), (2, [], ["no order of ledger writes"]):
        deletion = make_statement("delete", row_count, snapshot_rows=LEDGER_ROWS, commit_start=5)
        assert list_ledger_rules(deletion, replacement, make_ledger_read(7, *rows, THIRD)) == expected_rules


@pytest.mark.parametrize(
    ("isolation", "change", "expected_rules"),
    [
        ("READ COMMITTED", (FIRST, (1, 101, 0, 11)), []),
        ("REPEATABLE READ", (FIRST, (1, 101, 0, 11)), ["no order of ledger writes"]),
        ("REPEATABLE READ", (THIRD, (3, 103, 0, 30)), []),
        ("SERIALIZABLE", (THIRD, (3, 103, 0, 30)), ["no order of ledger writes"]),
        ("SERIALIZABLE", (THIRD, (3, 103, 5, 31)), []),
    ],
)
def test_a_large_write_commits_only_if_its_isolation_level_allows(isolation, change, expected_rules):
    update = make_statement(isolation=isolation, snapshot_rows=LEDGER_ROWS, commit_start=5)
    assert list_ledger_rules(update, make_change(3, change)) == expected_rules


def test_a_large_insert_overwrites_no_row():
    insertion = make_statement("insert", 1, commit_start=5)
    assert list_ledger_rules(insertion, make_ledger_read(7, *LEDGER_ROWS, generate_row(4, 9))) == []
    assert list_ledger_rules(insertion, make_change(3, (None, generate_row(4, 8)))) == ["no order of ledger writes"]


def test_a_failed_large_write_leaves_nothing_and_an_unknown_one_is_decided_at_its_end():
    old_read, new_read = make_ledger_read(7, *LEDGER_ROWS), make_ledger_read(8, NEW_FIRST, NEW_SECOND, THIRD)
    canceled, unknown = make_statement(outcome="aborted", sqlstate="57014"), make_statement(outcome="unknown")
    for records in (canceled, old_read), (unknown, old_read), (unknown, new_read):
        assert list_ledger_rules(*records) == []
    for records in (canceled, new_read), (unknown, old_read, new_read):
        assert list_ledger_rules(*records) == ["wrong ledger rows"]
    assert list_ledger_rules(make_statement(outcome="aborted", sqlstate="XX000")) == ["unexpected error"]


def test_a_copy_has_one_snapshot_exactly_if_it_committed():
    def list_copy_rules(outcome, *row_lists):
        reads = [LedgerRead("copy", 2, 3, rows, copy_id=9) for rows in row_lists]
        return list_ledger_rules(make_ledger_write(9, "copy", 2, 3, outcome=outcome), *reads)

    assert list_copy_rules("committed", LEDGER_ROWS) == list_copy_rules("aborted", []) == []
    assert list_copy_rules("unknown", [], []) == list_copy_rules("unknown", LEDGER_ROWS, LEDGER_ROWS) == []
    assert list_copy_rules("committed", []) == list_copy_rules("aborted", LEDGER_ROWS) == ["wrong copy"]
    assert list_copy_rules("unknown", [], LEDGER_ROWS) == ["wrong copy"]
    assert list_copy_rules("committed", LEDGER_ROWS * 2) == ["surplus row"]
    assert list_copy_rules("committed", LEDGER_ROWS[:2]) == ["wrong ledger rows"]


def test_a_routine_writes_once_and_reads_one_snapshot():
    new_rows = (1, 101, 0, 11), (2, 102, 0, 21)
    transaction = make_change(2, *zip((FIRST, SECOND), new_rows, strict=True))
    assert list_ledger_rules(transaction, make_ledger_read(2, *new_rows, THIRD)) == []
    assert list_ledger_rules(transaction, make_ledger_read(2, FIRST, new_rows[1], THIRD)) == ["wrong ledger rows"]
    # The update that the function's handler should have undone is the old row of the next one.
    assert list_ledger_rules(make_change(2, (new_rows[0], (1, 101, 0, 12)))) == ["no order of ledger writes"]


def test_a_revert_restores_exactly_the_keys_that_its_load_wrote_last():
    loaded_rows = [generate_row(row_id, 9) for row_id in (1, 2, 4)]
    records = [
        make_ledger_write(9, "upsert load", 2, 3, changes=[(row[:1], row) for row in loaded_rows]),
        make_change(4, (loaded_rows[1], None)),
        make_ledger_write(10, "revert", 5, 6),
    ]
    assert list_ledger_rules(*records, make_ledger_read(7, FIRST, THIRD)) == []
    for rows in LEDGER_ROWS, [loaded_rows[0], THIRD], [FIRST, THIRD, loaded_rows[2]]:
        assert list_ledger_rules(*records, make_ledger_read(7, *rows)) == ["wrong ledger rows"]


@pytest.mark.parametrize(("row_count", "expected_rules"), [(2, []), (1, ["no order of ledger writes"])])
def test_a_statement_follows_a_row_that_a_load_replaces(row_count, expected_rules):
    load = make_ledger_write(8, "upsert load", 3, 4, changes=[((1,), generate_row(1, 8))])
    deletion = make_statement("delete", row_count, snapshot_rows=LEDGER_ROWS, commit_start=5)
    assert list_ledger_rules(load, deletion) == expected_rules


def test_keep_newer_keeps_the_rows_of_a_large_write():
    changes = [((1,), None), ((3,), None)]
    records = [
        make_ledger_write(8, "extract", 1, 1.5, changes=changes),
        make_statement(),
        make_ledger_write(10, "delete load", 7, 8, changes=changes, is_keep_newer=True),
    ]
    assert list_ledger_rules(*records, make_ledger_read(9, NEW_FIRST, NEW_SECOND)) == []
    for rows in [NEW_SECOND], [NEW_FIRST, NEW_SECOND, THIRD]:
        assert list_ledger_rules(*records, make_ledger_read(9, *rows)) == ["wrong ledger rows"]


@pytest.mark.parametrize(("extract_start", "expected_rules"), [(3, []), (1, ["wrong load refusal"])])
def test_keep_newer_is_refused_only_for_an_extract_during_a_large_write(extract_start, expected_rules):
    extract = make_ledger_write(8, "extract", extract_start, extract_start + 0.5)
    load = make_ledger_write(10, "delete load", 7, 8, is_keep_newer=True, outcome="aborted", sqlstate="exit 1")
    assert list_ledger_rules(extract, make_statement(), load) == expected_rules


def test_an_export_or_a_restore_has_the_rows_of_its_position():
    deletion, scan = make_change(2, (FIRST, None)), make_ledger_read(2, SECOND, THIRD, lsn=20)
    for rows, lsn, expected_rules in (
        ([SECOND, THIRD], 20, []),
        (LEDGER_ROWS, 19, []),
        (LEDGER_ROWS, 20, ["wrong snapshot"]),
        ([THIRD], 21, ["wrong ledger rows"]),
    ):
        assert list_ledger_rules(deletion, scan, make_ledger_read(2, *rows, lsn=lsn)) == expected_rules
