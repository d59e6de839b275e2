"""Reads the statements of a file in the sqllogictest format, which DuckDB's tests use. Expected results are ignored."""

import itertools
import re

from differential.statements import Statement

MAXIMUM_LOOP_ITERATIONS = 3
# Each pattern is syntax of DuckDB's that the setup of many files uses, with its equivalent in PostgreSQL.
DIALECT_REPLACEMENTS = [
    (r"\brange\(\s*([\w*]+)\s*\)", r"generate_series(0, \1 - 1)"),
    (r"\brange\(\s*(-?[\w*]+)\s*,\s*(-?[\w*]+)\s*(,\s*\d+\s*)?\)", r"generate_series(\1, \2 - 1\3)"),
    (r"\bcreate or replace table\b", "CREATE TABLE"),
    (r"(^|\bas\s+)from\b", r"\1SELECT * FROM"),
    (r"\bdouble\b(?!\s+precision)", "float8"),
    (r"\b(u?tinyint|usmallint|int1)\b", "smallint"),
    (r"\b(uinteger|ubigint|int64)\b", "bigint"),
    (r"\bu?hugeint\b", "numeric(38,0)"),
    (r"\bstring\b", "text"),
    (r"\bblob\b", "bytea"),
    (r"\bdatetime\b", "timestamp"),
    (r"\blist\(", "array_agg("),
    (r"//", "/"),
    (r"==", "="),
]


def convert_dialect(text):
    for pattern, replacement in DIALECT_REPLACEMENTS:
        text = re.sub(pattern, replacement, text, flags=re.IGNORECASE)
    return text.strip().removesuffix(";")


def read_records(lines, variables):
    """Yields Statements until the end of lines or of the enclosing loop. lines is an iterator of (number, text)."""
    for line_number, line in lines:
        command, *arguments = line.split() or [""]
        if command in ("statement", "query"):
            body = itertools.takewhile(lambda entry: entry[1].strip() not in ("", "----"), lines)
            text = "\n".join(text for _, text in body if not text.startswith("#"))
            text = re.sub(r"\$\{(\w+)\}", lambda reference: variables.get(reference[1], reference[0]), text)
            yield Statement(convert_dialect(text), line_number)
        elif command in ("loop", "foreach"):
            name, *values = arguments
            loop_lines = read_loop_body(lines)
            values = range(int(values[0]), int(values[1])) if command == "loop" and values[1].isdigit() else values
            for value in values[:MAXIMUM_LOOP_ITERATIONS]:
                yield from read_records(iter(loop_lines), variables | {name: str(value)})


def read_loop_body(lines):
    body, depth = [], 1
    for entry in lines:
        depth += {"loop": 1, "foreach": 1, "endloop": -1}.get(entry[1].partition(" ")[0], 0)
        if depth == 0:
            break
        body.append(entry)
    return body


def read_sqllogictest(path):
    lines = enumerate(path.read_text(errors="surrogateescape").splitlines(), start=1)
    return [statement for statement in read_records(lines, {}) if statement.text]
