"""Writes the findings of a run as one text file for each endpoint and verdict, and prints their counts."""

from collections import Counter

from differential.comparison import Verdict

ENDPOINTS = ("primary", "scan")
UNLISTED_VERDICTS = (Verdict.EQUAL, Verdict.SAME_ERROR)
MAXIMUM_LISTED_ROW_COUNT = 6


def describe_outcome(outcome, other_outcome):
    """Lists only the rows that other_outcome lacks, if there are any."""
    if outcome.sqlstate:
        return f"{outcome.sqlstate} {outcome.message.partition(chr(10))[0].removeprefix('ERROR:').strip()}"
    columns = "" if other_outcome.sqlstate or outcome.columns == other_outcome.columns else f" {outcome.columns}"
    rows = list((Counter(outcome.rows) - Counter(other_outcome.rows)).elements()) or outcome.rows
    listed_rows = [
        "(" + ", ".join("NULL" if value is None else value[:200].decode(errors="replace") for value in row) + ")"
        for row in rows[:MAXIMUM_LISTED_ROW_COUNT]
    ]
    return f"{(outcome.command_tag or b'').decode()}{columns} {' '.join(listed_rows)}"


def describe_finding(file_name, finding):
    statement = finding.statement
    lines = [f"-- {file_name}:{statement.line_number} {statement.compute_digest()} {finding.reason}".rstrip()]
    lines.append(f"{statement.text};")
    if finding.expected:
        lines.append(f"--   expected: {describe_outcome(finding.expected, finding.actual)}")
    lines.append(f"--   actual:   {describe_outcome(finding.actual, finding.expected or finding.actual)}")
    return "\n".join(lines) + "\n\n"


class Report:
    def __init__(self):
        self.counts = Counter()  # by (endpoint, verdict)
        self.descriptions = {(e, v): [] for e in ENDPOINTS for v in Verdict if v not in UNLISTED_VERDICTS}

    def add_finding(self, file_name, finding):
        self.counts[finding.endpoint, finding.verdict] += 1
        if finding.verdict not in UNLISTED_VERDICTS:
            self.descriptions[finding.endpoint, finding.verdict].append(describe_finding(file_name, finding))

    def merge_report(self, other):
        self.counts += other.counts
        for key, descriptions in other.descriptions.items():
            self.descriptions[key] += descriptions

    def has_failures(self):
        return any(self.counts[e, verdict] for e in ENDPOINTS for verdict in (Verdict.WRONG, Verdict.INTERNAL_ERROR))

    def write_files(self, output_directory):
        for (endpoint, verdict), descriptions in self.descriptions.items():
            (output_directory / f"{endpoint}_{verdict}.sql").write_text("".join(descriptions), errors="replace")

    def format_counts(self):
        rows = [("", *ENDPOINTS), *((verdict, *(self.counts[e, verdict] for e in ENDPOINTS)) for verdict in Verdict)]
        return "\n".join("{:16}{:>9}{:>9}".format(*row) for row in rows)
