"""Runs the spec files of PostgreSQL's isolation tester on PostgreSQL and on the primary, and prints what differs.

Usage: PYTHONPATH=tests python tests/differential/isolation_specs.py SPEC_FILE...

A permutation is compared up to its first step that SideDB refuses, or in which only one server blocks or gives a
retryable error. Any other difference is a wrong answer, and the exit code is 1. Both servers skip the setup statements
that fail on SideDB.
"""

import collections
import contextlib
import dataclasses
import itertools
import random
import re
import sys
import tempfile
from concurrent import futures
from pathlib import Path

import psycopg
from support.cluster import run_cluster
from support.postgres import run_postgres
from support.sql_results import run_simple_query

from differential import statements

# A step that takes longer counts as blocked.
BLOCKING_SECONDS = 0.15
COMPLETION_SECONDS = 3
MAXIMUM_PERMUTATIONS = 30
TOKEN = re.compile(r'#[^\n]*|\{.*?\}(?=[ \t]*(?:#[^\n]*)?$)|"[^"]*"|\([^)]*\)|\w+', re.DOTALL | re.MULTILINE)
ACCEPTED_SQLSTATES = {"0A000": "refused", "40001": "retryable", "40P01": "retryable"}


@dataclasses.dataclass
class Session:
    setup: list = dataclasses.field(default_factory=list)
    teardown: list = dataclasses.field(default_factory=list)
    statements: dict = dataclasses.field(default_factory=dict)  # by step name


def split_statements(text):
    ends = [token.end() for token in statements.TOKEN.finditer(text) if token[0] == ";"]
    return [text[begin:end] for begin, end in itertools.pairwise([0, *ends, len(text)]) if text[begin:end].strip()]


def parse_spec(text):
    """Returns the sessions, of which the first has the spec's own setup, and the permutations."""
    sessions, permutations = [Session()], []
    tokens = (token.strip('"') for token in TOKEN.findall(text) if token[0] not in "#(")
    for token in tokens:
        if token == "session":
            next(tokens)
            sessions.append(Session())
        elif token in ("setup", "teardown"):
            getattr(sessions[-1], token).extend(split_statements(next(tokens)[1:-1]))
        elif token == "step":
            name = next(tokens)
            sessions[-1].statements[name] = next(tokens)[1:-1]
        elif token == "permutation":
            permutations.append([])
        else:
            permutations[-1].append(token)
    return sessions, permutations


def draw_permutation(sessions, generator):
    order = [index for index, session in enumerate(sessions) for _ in session.statements]
    generator.shuffle(order)
    names = [iter(session.statements) for session in sessions]
    return [next(names[index]) for index in order]


def run_permutation(connect, sessions, permutation):
    """Returns (description, outcome) pairs. The outcome of a step that blocks is None, and follows later.

    If a setup statement fails, it is removed from its session, and the result is None.
    """
    events, pending_steps = [], {}
    with futures.ThreadPoolExecutor(len(sessions)) as executor, contextlib.ExitStack() as stack:
        connections = [stack.enter_context(contextlib.closing(connect())) for _ in sessions]
        connections[0].execute("DROP SCHEMA IF EXISTS public CASCADE; CREATE SCHEMA public")

        def collect_step(index, timeout):
            name, future = pending_steps[index]
            if futures.wait([future], timeout).done:
                events.append((name, pending_steps.pop(index)[1].result()))
            return index not in pending_steps

        try:
            for session, connection in zip(sessions, connections, strict=True):
                for statement in session.setup:
                    if run_simple_query(connection, statement).sqlstate:
                        session.setup.remove(statement)
                        return None
            for name in permutation:
                index = next(index for index, session in enumerate(sessions) if name in session.statements)
                if index in pending_steps and not collect_step(index, COMPLETION_SECONDS):
                    return [*events, ("stuck", None)]
                statement = sessions[index].statements[name]
                pending_steps[index] = (name, executor.submit(run_simple_query, connections[index], statement))
                if not collect_step(index, BLOCKING_SECONDS):
                    events.append((name, None))
                for other_index in sorted(pending_steps.keys() - {index}):
                    collect_step(other_index, BLOCKING_SECONDS)
            if not pending_steps:
                for session, connection in zip(sessions[1:], connections[1:], strict=True):
                    events += [("teardown", run_simple_query(connection, statement)) for statement in session.teardown]
                    run_simple_query(connection, "ROLLBACK")
                query = "SELECT quote_ident(tablename) FROM pg_tables WHERE schemaname = 'public' ORDER BY 1"
                for (table,) in connections[0].execute(query).fetchall():
                    events.append((f"rows of {table}", run_simple_query(connections[0], f"TABLE {table}")))
            return events
        finally:
            for index, (_, future) in pending_steps.items():
                while not futures.wait([future], 0.01).done:
                    connections[index].cancel()


def classify_permutation(expected_events, actual_events):
    """Returns the class, and the first pair of events that differs."""
    for expected, actual in zip(expected_events, actual_events, strict=False):
        if expected == actual:
            continue
        for _, outcome in (actual, expected):
            if outcome is not None and outcome.sqlstate in ACCEPTED_SQLSTATES:
                return ACCEPTED_SQLSTATES[outcome.sqlstate], (expected, actual)
        is_same_step = expected[0] == actual[0] and expected[1] is not None and actual[1] is not None
        return ("WRONG" if is_same_step else "other waits"), (expected, actual)
    return "equal", None


def compare_permutation(postgres, cluster, sessions, permutation):
    while True:
        actual_events = run_permutation(cluster.connect_primary, sessions, permutation)
        if actual_events and (expected_events := run_permutation(postgres.connect, sessions, permutation)):
            return classify_permutation(expected_events, actual_events)


def compare_specs(paths):
    counts = collections.Counter()
    with tempfile.TemporaryDirectory() as directory, run_cluster(directory) as cluster, run_postgres() as postgres:
        for path in map(Path, paths):
            sessions, permutations = parse_spec(path.read_text())
            generator = random.Random(0)
            permutations = permutations or [draw_permutation(sessions, generator) for _ in range(MAXIMUM_PERMUTATIONS)]
            for permutation in generator.sample(permutations, min(len(permutations), MAXIMUM_PERMUTATIONS)):
                try:
                    kind, difference = compare_permutation(postgres, cluster, sessions, permutation)
                except psycopg.OperationalError:
                    kind, difference = "session ended", []
                counts[kind] += 1
                if kind not in ("equal", "refused", "retryable"):
                    print(f"{kind}: {path.stem}: {' '.join(permutation)}", *difference, sep="\n  ", flush=True)
    print(dict(counts))
    return counts["WRONG"] == 0


if __name__ == "__main__":
    sys.exit(0 if compare_specs(sys.argv[1:]) else 1)
