"""The model of two small tables with constraints, on which every load mode runs beside transactions.

A state maps (table, id) to (writer, value, revision). A berth's value is unique, and a call's value is a berth's id.
Only transactions count revisions, so an `update` load must keep that column.
"""

BERTHS, CALLS = CONSTRAINED_TABLES = ("history_berths", "history_calls")
ROW_COUNT = 12
# Values are drawn from -1 on, so that some violate the CHECK.
VALUE_LIMIT = 24


def find_violated_constraint(state):
    berth_values = [value for (table, _), (_, value, _) in state.items() if table == BERTHS]
    if len(set(berth_values)) != len(berth_values):
        return "UNIQUE"
    if any(value < 0 for value in berth_values):
        return "CHECK"
    if any(table == CALLS and (BERTHS, value) not in state for (table, _), (_, value, _) in state.items()):
        return "FOREIGN KEY"
    return None


def apply_load(state, load):
    """Returns the state after load, or None if its conflict policy refuses it."""
    result = {key: row for key, row in state.items() if load.mode != "replace-table" or key[0] not in load.row_ids}
    for table, row_ids in load.row_ids.items():
        for row_id, value in zip(row_ids, load.values[table], strict=True):
            old_row = state.get((table, row_id))
            if load.policy == "fail" and old_row:
                return None
            if load.mode == "delete":
                result.pop((table, row_id), None)
            elif load.mode != "update":
                result[table, row_id] = (load.id, value, 0)
            elif old_row:
                result[table, row_id] = (load.id, value, old_row[2])
    return result


def may_refuse_load(state, load):
    # The CHECK also applies to a record that has no effect.
    if load.mode != "delete" and any(value < 0 for value in load.values.get(BERTHS, ())):
        return True
    result = apply_load(state, load)
    return result is None or find_violated_constraint(result) is not None


def apply_changes(state, changes):
    """Returns the state after a transaction's changes, or None if state lacks a row that the transaction replaced."""
    result = dict(state)
    for table, row_id, old_row, new_row in changes:
        if result.pop((table, row_id), None) != (old_row and tuple(old_row)):
            return None
        if new_row:
            result[table, row_id] = tuple(new_row)
    return result


def build_state(rows):
    """rows are [table, id, writer, value, revision]."""
    return {(table, row_id): tuple(columns) for table, row_id, *columns in rows}
