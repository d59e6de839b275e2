"""Runs the spec files of PostgreSQL's isolation tester on PostgreSQL and on the primary, and prints what differs.

Usage: PYTHONPATH=tests python tests/differential/isolation_specs.py SPEC_FILE...

A permutation is compared up to its first step that SideDB refuses, fails with a retryable error, or blocks in where
PostgreSQL does not. Before that step, any other difference is a wrong answer, and the exit code is 1.
"""

import collections
import contextlib
import dataclasses
import random
import re
import sys
import tempfile
from concurrent import futures
from pathlib import Path

from support.cluster import run_cluster
from support.postgres import run_postgres
from support.sql_results import run_simple_query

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


def parse_spec(text):
    """Returns the sessions, of which the first has the spec's own setup, and the permutations."""
    sessions, permutations = [Session()], []
    tokens = (token.strip('"') for token in TOKEN.findall(text) if token[0] not in "#(")
    for token in tokens:
        if token == "session":
            next(tokens)
            sessions.append(Session())
        elif token in ("setup", "teardown"):
            getattr(sessions[-1], token).append(next(tokens)[1:-1])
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
    """Returns (description, outcome) pairs. The outcome of a step that blocks is None, and follows later."""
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
                events += [("setup", run_simple_query(connection, statement)) for statement in session.setup]
            if any(outcome.sqlstate for _, outcome in events):
                return events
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
        if actual[1] is not None and actual[1].sqlstate in ACCEPTED_SQLSTATES:
            return ACCEPTED_SQLSTATES[actual[1].sqlstate], (expected, actual)
        if expected[0] != actual[0] or expected[1] is None or actual[1] is None:
            return "other waits", (expected, actual)
        return ("other victim" if expected[1].sqlstate in ("40001", "40P01") else "WRONG"), (expected, actual)
    return "equal", None


def compare_specs(paths):
    counts = collections.Counter()
    with tempfile.TemporaryDirectory() as directory, run_cluster(directory) as cluster, run_postgres() as postgres:
        for path in map(Path, paths):
            sessions, permutations = parse_spec(path.read_text())
            generator = random.Random(0)
            permutations = permutations or [draw_permutation(sessions, generator) for _ in range(MAXIMUM_PERMUTATIONS)]
            for permutation in generator.sample(permutations, min(len(permutations), MAXIMUM_PERMUTATIONS)):
                actual_events = run_permutation(cluster.connect_primary, sessions, permutation)
                expected_events = run_permutation(postgres.connect, sessions, permutation)
                kind, difference = classify_permutation(expected_events, actual_events)
                counts[kind] += 1
                if kind not in ("equal", "refused", "retryable"):
                    print(f"{kind}: {path.stem}: {' '.join(permutation)}", *difference, sep="\n  ", flush=True)
                if difference and difference[1][0] == "setup":
                    break
    print(dict(counts))
    return counts["WRONG"] == 0


if __name__ == "__main__":
    sys.exit(0 if compare_specs(sys.argv[1:]) else 1)
