r"""Runs a script on PostgreSQL and on SideDB, and compares every outcome.

A line is one query. `\bind VALUE...` after it selects the extended protocol, with NULL for a null parameter. A query
that must fail ends with `-- error SQLSTATE`. Scripts share one database, so their tables have different names.

`-- offload off: REASON` and `-- offload on` enclose lines whose outcome the manual leaves open for large statements.
"""

import re
import shlex

from support.cluster import FORCED_SETTINGS
from support.sql_results import run_prepared_statement, run_simple_query


def run_line(connection, line):
    statement, separator, parameters = line.partition("\\bind")
    if not separator:
        return run_simple_query(connection, statement)
    values = [None if value == "NULL" else value for value in shlex.split(parameters)]
    return run_prepared_statement(connection, statement, values)


def list_violation_fields(outcome):
    """A large write does not show the whole failing row."""
    omits_row = "force_offload=1" in FORCED_SETTINGS and outcome.sqlstate in ("23502", "23514")
    return outcome.violation_fields[:1] + outcome.violation_fields[2:] if omits_row else outcome.violation_fields


def list_script_differences(script, reference, primary, scan=None, compares_violations=False):
    """The lines that start with SELECT or SET also run on scan, if it is given."""
    differences = []
    for line_number, line in enumerate(script.read_text().splitlines(), start=1):
        if directive := re.match(r"-- offload (on|off)\b", line):
            primary.execute(f"SET sidedb.offload = {directive[1]}")
        if not line or line.startswith("--"):
            continue
        query, _, expected_sqlstate = line.partition(" -- error ")
        expected = run_line(reference, query)
        assert expected.sqlstate == (expected_sqlstate or None), f"line {line_number}: {expected.message}"
        for connection in [primary, scan] if scan and query.startswith(("SELECT", "SET")) else [primary]:
            actual = run_line(connection, query)
            has_other_fields = compares_violations and list_violation_fields(actual) != list_violation_fields(expected)
            if actual != expected or has_other_fields:
                location = f"{script.name}:{line_number}{' (scan)' if connection is scan else ''}"
                differences.append(f"{location}: {query}\n  expected {expected}\n  actual   {actual}")
    return differences
