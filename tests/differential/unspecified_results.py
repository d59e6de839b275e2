"""The rules for rows that differ from PostgreSQL's in a way that PostgreSQL itself leaves unspecified."""

import dataclasses
import math
from collections import Counter

from differential.execution import roll_back_afterwards, run_statement
from differential.statements import find_outer_keyword

# The values of these functions depend on the time, the process or chance.
VOLATILE_FUNCTIONS = {
    *("random", "random_normal", "gen_random_uuid", "now", "clock_timestamp", "statement_timestamp"),
    *("transaction_timestamp", "timeofday", "current_timestamp", "localtimestamp", "localtime", "pg_backend_pid"),
    *("txid_current", "pg_current_xact_id", "version", "current_database", "current_catalog"),
}
FLOAT_AGGREGATE_PREFIXES = ("sum", "avg", "stddev", "var", "covar_", "corr", "regr_")
RELATIVE_TOLERANCES = {700: 1e-5, 701: 1e-10}  # by the OIDs of real and double precision
FIRST_USER_OID = 16384
MAXIMUM_ROW_COUNT = 50_000  # of a query without its LIMIT
ALTERNATIVE_PLANS = [
    ["hashagg", "hashjoin"],
    ["sort", "mergejoin", "nestloop"],
    ["seqscan", "bitmapscan", "hashjoin", "mergejoin"],
]


def split_query(text):
    """Returns the query without its outer LIMIT, OFFSET, FETCH and FOR clauses, and those clauses."""
    offset = find_outer_keyword(text, {"limit", "offset", "fetch", "for"})
    return (text, "") if offset is None else (text[:offset], text[offset:])


def has_outer_order(text):
    return find_outer_keyword(text, {"order"}) is not None


def run_with_tie_breaker(reference, query, column_count, direction):
    """The rows of query with every output column as a further sort key. None if that fails or returns too many."""
    keys = ", ".join(f"{index + 1} {direction}" for index in range(column_count))
    with roll_back_afterwards(reference):
        separator = "," if has_outer_order(query) else "ORDER BY"
        outcome = run_statement(reference, f"{query}\n{separator} {keys} LIMIT {MAXIMUM_ROW_COUNT}")
    return None if outcome.sqlstate or len(outcome.rows) == MAXIMUM_ROW_COUNT else outcome.rows


def is_valid_tie_order(reference, statement, actual):
    """Whether the rows differ from PostgreSQL's only in the order or, at a LIMIT, the choice of tied rows.

    Breaking ties in both directions reveals the groups of tied rows: a group ends where both results have returned the
    same set of rows. Returns None if the rule does not apply.
    """
    query, limit_clause = split_query(statement.text)
    ascending, descending = (run_with_tie_breaker(reference, query, len(actual.columns), d) for d in ("ASC", "DESC"))
    if ascending is None or descending is None or Counter(ascending) != Counter(descending):
        return None
    groups = []  # the group of each index, as a Counter of its rows
    group, imbalance = Counter(), Counter()
    for ascending_row, descending_row in zip(ascending, descending, strict=True):
        group[ascending_row] += 1
        groups.append(group)
        for row, change in ((ascending_row, 1), (descending_row, -1)):
            imbalance[row] += change
            if imbalance[row] == 0:
                del imbalance[row]
        if not imbalance:
            group = Counter()
    if limit_clause:
        with roll_back_afterwards(reference):
            indexes = run_statement(reference, f"SELECT generate_series(0, {len(groups) - 1}) {limit_clause}")
        if indexes.sqlstate:
            return None
        groups = [groups[int(index)] for (index,) in indexes.rows]
    for row, group in zip(actual.rows, groups, strict=False):
        if group[row] == 0:
            return False
        group[row] -= 1
    return len(actual.rows) == len(groups)


def are_equal_within_rounding(statement, expected, actual):
    def are_values_close(type_oid, left, right):
        if left == right or type_oid not in RELATIVE_TOLERANCES or None in (left, right):
            return left == right
        return math.isclose(float(left), float(right), rel_tol=RELATIVE_TOLERANCES[type_oid])

    if not any(word.startswith(FLOAT_AGGREGATE_PREFIXES) for word in statement.list_words()):
        return False
    row_lists = [o.rows if has_outer_order(statement.text) else sorted(o.rows, key=repr) for o in (expected, actual)]
    return len(expected.rows) == len(actual.rows) and all(
        are_values_close(column[1], *values)
        for rows in zip(*row_lists, strict=True)
        for column, *values in zip(expected.columns, *rows, strict=True)
    )


def list_alternative_results(reference, statement):
    """PostgreSQL's rows under other plans, and with other physical row orders in the tables that the query names."""
    tables = run_statement(
        reference, f"SELECT relname, oid::regclass FROM pg_class WHERE relkind = 'r' AND oid >= {FIRST_USER_OID}"
    ).rows
    words = set(statement.list_words())
    preparations = ["; ".join(f"SET enable_{node} = off" for node in nodes) for nodes in ALTERNATIVE_PLANS]
    for order in ("row_number() OVER () DESC", "md5(moved::text)", "md5(moved::text) DESC"):
        moves = [
            f"WITH moved AS (DELETE FROM {table.decode()} RETURNING *) "
            f"INSERT INTO {table.decode()} OVERRIDING SYSTEM VALUE SELECT * FROM moved ORDER BY {order}"
            for name, table in tables
            if name.decode() in words
        ]
        preparations.append("; ".join(["SET session_replication_role = replica", *moves]))
    results = []
    for preparation in preparations:
        with roll_back_afterwards(reference):
            run_statement(reference, preparation)
            outcome = run_statement(reference, statement.text)
        if not outcome.sqlstate:
            results.append(outcome.rows)
    return results


def depends_on_plan(reference, statement, expected, actual):
    """Whether PostgreSQL's own rows vary, and actual has the values of every column that does not vary."""
    results = [expected.rows, *list_alternative_results(reference, statement)]
    if all(Counter(rows) == Counter(expected.rows) for rows in results):
        return actual.rows in results

    def project_rows(rows, indexes):
        return Counter(tuple(row[index] for index in indexes) for row in rows)

    stable_indexes = []
    for index in range(len(expected.columns)):
        indexes = [*stable_indexes, index]
        if all(project_rows(rows, indexes) == project_rows(expected.rows, indexes) for rows in results):
            stable_indexes = indexes
    return any(project_rows(rows, stable_indexes) == project_rows(actual.rows, stable_indexes) for rows in results)


def calls_function_with_explain(reference, statement):
    names = run_statement(
        reference, f"SELECT proname FROM pg_proc WHERE oid >= {FIRST_USER_OID} AND prosrc ~* '\\mexplain\\M'"
    ).rows
    return not {name.decode() for (name,) in names}.isdisjoint(statement.list_words())


def find_unspecified_cause(reference, statement, expected, actual):
    """The name of the rule that explains why the rows of actual differ from those of expected, or None."""
    if not VOLATILE_FUNCTIONS.isdisjoint(statement.list_words()):
        return "volatile function"
    if calls_function_with_explain(reference, statement):
        return "text of a plan"
    if are_equal_within_rounding(statement, expected, actual):
        return "rounding of a floating-point aggregate"
    if not statement.is_read_only_query():
        return None
    is_valid_order = is_valid_tie_order(reference, statement, actual)
    if is_valid_order:
        return "tie order"
    query, limit_clause = split_query(statement.text)
    if limit_clause and is_valid_order is not None:
        # The tie rule has rejected the choice of rows, which is final unless the rows before the LIMIT vary.
        results = list_alternative_results(reference, dataclasses.replace(statement, text=query))
        if all(Counter(rows) == Counter(results[0]) for rows in results):
            return None
    return "plan or physical row order" if depends_on_plan(reference, statement, expected, actual) else None
