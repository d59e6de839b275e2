"""The checker of the constrained tables on small histories: wrong ones are reported, and nearly equal ones accepted."""

import pytest

from faults.checker.check import check_history
from faults.constrained_tables import BERTHS, CALLS
from faults.history import FinalState, Load, LoadAttempt, Transaction


def make_load(load_id, mode, table, values_by_id, start, end, policy="replace"):
    attempt = LoadAttempt(start, end, 0, {"state": "published", "rows": len(values_by_id), "lsn": load_id})
    values = {table: list(values_by_id.values())}
    return Load(load_id, str(load_id), policy, {table: list(values_by_id)}, None, [attempt], mode, values)


def make_transaction(transaction_id, start, **fields):
    return Transaction(transaction_id, "primary", False, [], "committed", start, start + 0.1, **fields)


def make_write(transaction_id, start, *change):
    return make_transaction(transaction_id, start, changes=[change], commit_number=transaction_id)


def list_rules(*records):
    """Load 1 has written berths 0 and 1, with the values 10 and 11, before time 1."""
    records = [make_load(1, "upsert", BERTHS, {0: 10, 1: 11}, 0, 1), *records]
    publish_lsns = {r.label: r.id for r in records if isinstance(r, Load) and r.attempts[0].result}
    final_state = FinalState([r.id for r in records], publish_lsns)
    return sorted({violation.rule for violation in check_history([*records, final_state])})


@pytest.mark.parametrize(
    ("mode", "expected_rows"),
    [
        ("upsert", [[0, 3, 20, 0], [1, 1, 11, 0], [2, 3, 22, 0]]),
        ("update", [[0, 3, 20, 1], [1, 1, 11, 0]]),
        ("delete", [[1, 1, 11, 0]]),
        ("replace-table", [[0, 3, 20, 0], [2, 3, 22, 0]]),
    ],
)
def test_each_mode_leaves_exactly_its_rows(mode, expected_rows):
    writes = make_write(2, 2, BERTHS, 0, [1, 10, 0], [2, 10, 1]), make_load(3, mode, BERTHS, {0: 20, 2: 22}, 3, 4)
    rows = [[BERTHS, *row] for row in expected_rows]
    assert list_rules(*writes, make_transaction(4, 5, constrained_rows=rows)) == []
    for start, wrong_rows in [(5, rows[1:]), (5, [*rows, rows[0]]), (2.5, rows)]:
        assert list_rules(*writes, make_transaction(4, start, constrained_rows=wrong_rows)) == [
            "wrong constrained rows"
        ]


def test_a_read_must_not_be_stale():
    load, rows = make_load(2, "delete", BERTHS, {0: 0}, 2, 4), [[BERTHS, 0, 1, 10, 0], [BERTHS, 1, 1, 11, 0]]
    assert list_rules(load, make_transaction(3, 3, constrained_rows=rows)) == []
    assert list_rules(load, make_transaction(3, 5, constrained_rows=rows)) == ["wrong constrained rows"]


@pytest.mark.parametrize(
    ("change", "load"),
    [
        ((BERTHS, 5, None, [2, 20, 1]), make_load(3, "update", BERTHS, {0: 20}, 2, 4)),
        ((CALLS, 0, None, [2, 1, 1]), make_load(3, "delete", BERTHS, {1: 0}, 2, 4)),
        ((BERTHS, 5, None, [2, 15, 1]), make_load(3, "upsert", BERTHS, {5: 20}, 2, 4, "fail")),
        ((BERTHS, 5, None, [2, 15, 1]), make_load(3, "update", BERTHS, {0: -1}, 2, 4)),
    ],
)
def test_a_transaction_and_a_load_must_not_break_a_constraint_together(change, load):
    assert list_rules(make_write(2, 3, *change)) == []
    assert list_rules(make_write(2, 3, *change), load) == ["no order of constrained writes"]


def test_a_transaction_must_not_undo_an_earlier_load():
    load, change = make_load(3, "update", BERTHS, {0: 20}, 2, 4), (BERTHS, 0, [1, 10, 0], [2, 10, 1])
    assert list_rules(load, make_write(2, 3, *change)) == []
    assert list_rules(load, make_write(2, 5, *change)) == ["no order of constrained writes"]


def test_a_load_may_be_refused_only_if_it_would_break_a_constraint_meanwhile():
    load, change = make_load(3, "update", BERTHS, {0: 20}, 2, 4), (BERTHS, 5, None, [2, 20, 1])
    load.attempts = [LoadAttempt(2, 4, 1)]
    assert list_rules(load, make_write(2, 3, *change)) == []
    assert list_rules(load, make_write(2, 5, *change)) == ["wrong load refusal"]
