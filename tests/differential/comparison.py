"""Runs statements on PostgreSQL and on both SideDB endpoints, keeps their data equal, and classifies the outcomes."""

import dataclasses
import enum
import re
from collections import Counter

from psycopg import pq
from support.sql_results import Outcome

from differential.execution import (
    disconnect_after,
    is_in_transaction,
    roll_back_afterwards,
    run_recoverably,
    run_statement,
)
from differential.statements import Statement
from differential.unspecified_results import FIRST_USER_OID, find_unspecified_cause, has_outer_order

RESPONSE_TIMEOUT = 120  # seconds; it only ends a statement that ignores statement_timeout
FEATURE_NOT_SUPPORTED = "0A000"
# A write or a row lock in a read-only session, and currval or lastval in a session that has not called nextval.
READ_ONLY_SESSION_ERRORS = {"25006", "55000"}
# pg_settings does not list the session's user and role. Setting the user resets the role, so the order matters.
SETTING_COMMANDS_QUERY = """
    SELECT format('SET SESSION AUTHORIZATION %I', session_user)
    UNION ALL SELECT format('SET ROLE %L', current_setting('role'))
    UNION ALL SELECT format('SELECT set_config(%L, %L, false)', name, setting) FROM pg_settings WHERE source = 'session'
"""


class Verdict(enum.StrEnum):
    EQUAL = "equal"
    SAME_ERROR = "same_error"
    REFUSED = "refused"  # 0A000
    UNSPECIFIED = "unspecified"  # a rule or an exclusion explains the difference
    DOCUMENTED = "documented"  # an exclusion for a deliberate difference, which the manual describes
    DIFFERENT_ERROR = "different_error"  # both fail, with different SQLSTATEs
    OTHER_ERROR = "other_error"  # PostgreSQL succeeds, and the SQLSTATE is not 0A000
    INTERNAL_ERROR = "internal_error"  # class XX, or a lost connection
    WRONG = "wrong"  # other rows, columns or command tag, or success where PostgreSQL fails


@dataclasses.dataclass
class Finding:
    endpoint: str
    statement: Statement
    verdict: Verdict
    expected: Outcome | None
    actual: Outcome
    reason: str = ""


def describe_columns(outcome):
    """Without the OIDs of row types, which each server assigns by itself."""
    return [(name, min(type_oid, FIRST_USER_OID), modifier) for name, type_oid, modifier in outcome.columns]


def classify_outcome(reference, statement, expected, actual):
    """Returns the verdict and, for UNSPECIFIED, the rule."""
    if actual.sqlstate == FEATURE_NOT_SUPPORTED:
        return Verdict.REFUSED, ""
    if actual.sqlstate and actual.sqlstate.startswith(("XX", "none")):
        return Verdict.INTERNAL_ERROR, ""
    if actual.sqlstate and not expected.sqlstate:
        return Verdict.OTHER_ERROR, ""
    if actual.sqlstate:
        return Verdict.SAME_ERROR if actual.sqlstate == expected.sqlstate else Verdict.DIFFERENT_ERROR, ""
    if expected.sqlstate == "57014":
        return Verdict.UNSPECIFIED, "PostgreSQL exceeded the statement timeout"
    if expected.sqlstate or describe_columns(actual) != describe_columns(expected):
        return Verdict.WRONG, ""
    arrange_rows = list if has_outer_order(statement.text) else Counter
    if arrange_rows(actual.rows) == arrange_rows(expected.rows):
        return Verdict.EQUAL if actual.command_tag == expected.command_tag else Verdict.WRONG, ""
    cause = find_unspecified_cause(reference, statement, expected, actual)
    return (Verdict.UNSPECIFIED, cause) if cause else (Verdict.WRONG, "")


class Comparison:
    """One session on each server. PostgreSQL keeps the effects of a statement only if the primary has run it.

    A failed statement does not abort its transaction, so that the following statements are still compared.
    read_only_reference is a second session on PostgreSQL. Like scan, it is read-only and runs only queries.
    """

    def __init__(self, reference, read_only_reference, primary, scan):
        self.reference = reference
        self.read_only_reference = read_only_reference
        self.primary = primary
        self.scan = scan
        self.scan_settings = []
        self.user_settings = []  # the SET statements of names with a dot, which pg_settings does not list
        self.has_uncommitted_writes = False

    def is_connected(self):
        connections = (self.reference, self.read_only_reference, self.primary, self.scan)
        return all(connection.pgconn.status == pq.ConnStatus.OK for connection in connections)

    def run_on_reference(self, statement, primary_outcome):
        """Returns None for a refused statement that no endpoint is compared on."""
        sqlstate = primary_outcome.sqlstate
        if sqlstate == FEATURE_NOT_SUPPORTED and not statement.is_read_only_query():
            return None
        # An error of class 25 depends on the transaction state, which a trial transaction would change.
        if not sqlstate or sqlstate.startswith("25") or statement.is_transaction_control():
            return run_recoverably(self.reference, statement)
        was_in_transaction = is_in_transaction(self.reference)
        with roll_back_afterwards(self.reference):
            outcome = run_statement(self.reference, statement.text, statement.copy_data)
            if not outcome.sqlstate and not was_in_transaction:
                deferred_checks = run_statement(self.reference, "SET CONSTRAINTS ALL IMMEDIATE")
                outcome = deferred_checks if deferred_checks.sqlstate else outcome
        if outcome.command_tag == b"PREPARE":  # which a rollback does not undo
            run_statement(self.reference, f"DEALLOCATE {statement.list_words()[1]}")
        return outcome

    def align_transactions(self):
        connections = (self.reference, self.primary)
        if len({connection.pgconn.transaction_status for connection in connections}) > 1:
            for connection in connections:
                run_statement(connection, "ROLLBACK")

    def copy_settings_to_scan(self):
        settings = run_statement(self.reference, SETTING_COMMANDS_QUERY).rows + self.user_settings
        if settings != self.scan_settings:
            for command in [b"RESET ALL", *(row[0] for row in settings)]:
                run_statement(self.scan, command.decode())
                run_statement(self.read_only_reference, command.decode())
            self.scan_settings = settings

    def compare_on_scan(self, statement, expected):
        """expected is the outcome in PostgreSQL's session that writes."""
        with disconnect_after(self.scan, RESPONSE_TIMEOUT):
            self.copy_settings_to_scan()
            actual = run_statement(self.scan, statement.text)
        if statement.may_write() or actual.sqlstate in READ_ONLY_SESSION_ERRORS:
            run_statement(self.read_only_reference, "SET default_transaction_read_only = on")
            expected = run_statement(self.read_only_reference, statement.text)
        for connection in filter(is_in_transaction, (self.scan, self.read_only_reference)):
            run_statement(connection, "ROLLBACK")
        return self.build_finding("scan", statement, expected, actual)

    def build_finding(self, endpoint, statement, expected, actual):
        verdict, reason = classify_outcome(self.reference, statement, expected, actual)
        return Finding(endpoint, statement, verdict, expected, actual, reason)

    def compare_statement(self, statement):
        """Returns a Finding for the primary and, if the scan endpoint can see the same data, one for that."""
        with disconnect_after(self.primary, RESPONSE_TIMEOUT):
            actual = run_recoverably(self.primary, statement)
        expected = self.run_on_reference(statement, actual)
        self.align_transactions()
        if re.match(r"(re)?set\s+\w+\.", statement.text, re.IGNORECASE) and not actual.sqlstate:
            self.user_settings.append((statement.text.encode(),))
        self.has_uncommitted_writes |= statement.may_write() and not actual.sqlstate
        self.has_uncommitted_writes &= is_in_transaction(self.primary)
        is_aborted = self.reference.pgconn.transaction_status == pq.TransactionStatus.INERROR
        findings = [self.build_finding("primary", statement, expected, actual)]
        if statement.starts_with_query() and not self.has_uncommitted_writes and not is_aborted:
            findings.append(self.compare_on_scan(statement, expected))
        return findings
