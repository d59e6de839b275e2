"""The model of the ledger: one table on which large statements, loads and reverts run beside transactions.

A row is (id, origin, grade, amount). The origin identifies a row from its insertion on, also when its id changes. Row 0
counts the transactions and no other write selects it, so every state that a client sees is unique to one transaction.
"""

from dataclasses import dataclass

COUNTER_ID = 0
ROW_IDS = range(1, 241)
GRADE_COUNT = 8
AMOUNT_MODULUS = 1_000_003
ORIGIN_FACTOR = 1000
STATEMENT_KINDS = ("update amount", "update grade", "delete", "insert")


@dataclass(frozen=True, slots=True)
class State:
    rows: frozenset = frozenset()
    # The keys of the latest extract, load or revert that nothing has written since, as (id, row before it or None).
    unchanged_keys: frozenset = frozenset()


def generate_row(row_id, writer):
    return row_id, writer * ORIGIN_FACTOR + row_id, (row_id + writer) % GRADE_COUNT, writer


def matches_predicate(write, row):
    """grade_limit is exclusive."""
    first_id, last_id, grade_limit = write.predicate
    return first_id <= row[0] <= last_id and row[2] < grade_limit


def select_rows(write, rows):
    """Returns what the statement write takes from a snapshot: the ids that it inserts, or the rows that it changes."""
    if write.kind == "insert":
        return frozenset(range(write.predicate[0], write.predicate[1] + 1)) - {row[0] for row in rows}
    return frozenset(row for row in rows if matches_predicate(write, row))


def follow_replaced_rows(write, selections, old_state, new_state):
    """Returns the selections of the statement write after a load or a revert, which updates the rows that it replaces
    although it gives them another origin."""
    if write.kind == "insert" or write.isolation != "READ COMMITTED":
        return selections
    new_rows = {row[0]: row for row in new_state.rows}
    successors = {row[1]: new_rows[row[0]] for row in old_state.rows if row[0] in new_rows}
    return {frozenset(successors[row[1]] for row in rows if row[1] in successors) for rows in selections}


def update_row(write, row):
    """Returns None for a deletion. No two updates commute."""
    row_id, origin, grade, amount = row
    if write.kind == "update amount":
        return row_id, origin, grade, (amount * 3 + write.id) % AMOUNT_MODULUS
    return None if write.kind == "delete" else (row_id, origin, (grade + amount + 1) % GRADE_COUNT, amount)


def apply_changes(state, changes):
    """changes are (old row, new row). Returns None if an old row is missing, or the id of a new one is in use."""
    old_rows, new_rows = ({row for change in changes if (row := change[side])} for side in (0, 1))
    if not old_rows <= state.rows:
        return None
    remaining_rows, written_ids = state.rows - old_rows, {row[0] for row in old_rows | new_rows}
    if any(row[0] in written_ids for row in remaining_rows):
        return None
    unchanged_keys = frozenset(key for key in state.unchanged_keys if key[0] not in written_ids)
    return State(remaining_rows | new_rows, unchanged_keys)


def replace_keys(state, rows_by_id):
    """Applies a load or a revert. A row of None deletes its key."""
    old_rows = {row[0]: row for row in state.rows}
    rows = frozenset(row for row in (old_rows | rows_by_id).values() if row)
    return State(rows, frozenset((row_id, old_rows.get(row_id)) for row_id in rows_by_id))


def apply_load(state, write):
    """A keep-newer load follows its extract."""
    rows_by_id = {old_row[0]: new_row for old_row, new_row in write.changes}
    if write.is_keep_newer:
        rows_by_id = {row_id: rows_by_id[row_id] for row_id, _ in state.unchanged_keys}
    if write.kind == "update load":
        rows_by_id = {row[0]: (*row[:3], write.id) for row in state.rows if row[0] in rows_by_id}
    return replace_keys(state, rows_by_id)


def list_statement_results(state, write, selections):
    """selections are the results of select_rows() for the snapshots that write may have had."""
    current_selection = select_rows(write, state.rows)
    if write.isolation == "SERIALIZABLE" and write.row_count != 0:
        selections = selections & {current_selection}
    elif write.isolation == "READ COMMITTED" and write.kind != "insert":
        # It applies to the newest version of each selected row, if that still satisfies the predicate.
        rows_by_origin = {row[1]: row for row in current_selection}
        selections = {frozenset(rows_by_origin[r[1]] for r in rows if r[1] in rows_by_origin) for rows in selections}
    for selection in selections:
        if write.row_count not in (None, len(selection)):
            continue
        if write.kind == "insert":
            yield apply_changes(state, [(None, generate_row(row_id, write.id)) for row_id in selection])
        else:
            yield apply_changes(state, [(row, update_row(write, row)) for row in selection])


def list_write_results(state, write, selections):
    """Returns the states that can follow state if write commits now."""
    if write.kind == "transaction":
        results = [apply_changes(state, write.changes)]
    elif write.kind == "extract":
        results = [State(state.rows, frozenset((old_row[0], None) for old_row, _ in write.changes))]
    elif write.kind.endswith("load"):
        results = [apply_load(state, write)]
    elif write.kind == "revert":
        results = [replace_keys(state, dict(state.unchanged_keys))]
    else:
        results = list_statement_results(state, write, selections)
    return [result for result in results if result]
