"""Seeded random expressions and queries give PostgreSQL's values, types and SQLSTATEs, or are refused.

SIDEDB_QUERY_SEEDS=100 runs more seeds, and SIDEDB_FIRST_QUERY_SEED=1000 other ones.
"""

import collections
import decimal
import json
import os
import re

import pytest
from support.cluster import run_psql
from support.postgres import load_query_result
from support.random_queries import COLUMNS, TIME_ZONES, QueryGenerator
from support.sql_results import run_simple_query

FIRST_SEED = int(os.environ.get("SIDEDB_FIRST_QUERY_SEED", "0"))
SEEDS = range(FIRST_SEED, FIRST_SEED + int(os.environ.get("SIDEDB_QUERY_SEEDS", "2")))
ROW_COUNT = 24
EXPRESSION_COUNT = 400
QUERY_COUNT = 200
INTERVAL_DAYS = {"year": 360, "mon": 30, "day": 1}


def measure_interval(text):
    days = sum(int(count) * INTERVAL_DAYS[unit] for count, unit in re.findall(r"(-?\d+) (year|mon|day)", text))
    sign, hours, minutes, seconds = (re.findall(r"(-?)(\d+):(\d+):([\d.]+)", text) or [("", 0, 0, 0)])[0]
    return days * 86400 + int(f"{sign}1") * (int(hours) * 3600 + int(minutes) * 60 + decimal.Decimal(seconds))


def normalize_number(text):
    return "0" if text == "-0" else re.sub(r"(\.\d*[1-9])0+$|\.0+$", r"\1", text)


# By type OID: a text that is the same for equal values.
NORMALIZERS = {
    700: normalize_number,
    701: normalize_number,
    1700: normalize_number,
    1042: lambda text: text.rstrip(" "),
    1186: lambda text: f"{measure_interval(text):.6f}",
    3802: lambda text: json.dumps(json.loads(text, parse_int=float)),
}


def normalize_rows(outcome, is_ordered):
    normalizers = [NORMALIZERS.get(type_oid, str) for _, type_oid, _ in outcome.columns]
    outcome.rows = [
        [
            None if value is None else normalize(value.decode())
            for normalize, value in zip(normalizers, row, strict=True)
        ]
        for row in outcome.rows
    ]
    if not is_ordered:
        outcome.rows.sort(key=repr)


class Comparison:
    """Counts the statements by outcome, and collects those that differ."""

    def __init__(self):
        self.counts = collections.Counter()
        self.differences = []

    def add_outcomes(self, statement, actual, expected):
        self.counts["total"] += 1
        # PostgreSQL reports another modifier after it has removed a branch or inlined a function, but not in Describe.
        for outcome in (actual, expected) if re.search("CASE|coalesce|nullif|copy_value", statement) else ():
            outcome.columns = [(name, type_oid, -1) for name, type_oid, _ in outcome.columns]
        if "0A000" in (actual.sqlstate, expected.sqlstate):
            self.counts["refused"] += expected.sqlstate is None
        elif actual == expected:
            self.counts["nonempty"] += bool(actual.rows)
        else:
            self.differences.append(f"{statement}\n  expected {expected}\n  actual {actual}")

    def check_counts(self, maximum_refused_share, minimum_nonempty_share=0.5):
        assert not self.differences, "\n".join(self.differences)
        assert self.counts["refused"] <= maximum_refused_share * self.counts["total"], self.counts
        assert self.counts["nonempty"] >= minimum_nonempty_share * self.counts["total"], self.counts


@pytest.fixture(scope="module", params=SEEDS)
def seed(request, cluster, postgres):
    """Fills a table in the page servers' memory and a loaded one."""
    generator = QueryGenerator(request.param, [])
    schema = f"DROP TABLE IF EXISTS stored, loaded; CREATE TABLE stored {COLUMNS}; CREATE TABLE loaded {COLUMNS}"
    insert = f"INSERT INTO stored VALUES {generator.generate_rows(ROW_COUNT)}"
    for url in (cluster.primary_url, postgres.url):
        run_psql(url, "-c", schema, "-c", insert)
    run_psql(postgres.url, "-c", f"INSERT INTO loaded VALUES {generator.generate_rows(ROW_COUNT)}", "-c", "ANALYZE")
    load_query_result(cluster, postgres, "loaded", "TABLE loaded")
    return request.param


def run_on_both(connections, statement):
    return [run_simple_query(connection, statement) for connection in connections]


@pytest.mark.parametrize(("endpoint", "maximum_refused_share"), [("scan", 0.1), ("primary", 0.05)])
def test_random_expressions(cluster, postgres, seed, endpoint, maximum_refused_share):
    generator, comparison = QueryGenerator(seed, ["stored", "loaded"]), Comparison()
    connect = cluster.connect_scan if endpoint == "scan" else cluster.connect_primary
    with connect() as connection, postgres.connect() as reference:
        run_on_both((connection, reference), f"SET TIME ZONE '{TIME_ZONES[seed % len(TIME_ZONES)]}'")
        for _ in range(EXPRESSION_COUNT):
            query = generator.generate_projection()
            row_ids = generator.sample(range(ROW_COUNT), 3)
            outcomes = run_on_both((connection, reference), query)
            if not any((outcome.sqlstate or "").startswith(("22", "0A")) for outcome in outcomes):
                comparison.add_outcomes(query, *outcomes)
                continue
            # Rows fail in different ways, and are read in different orders.
            for statement in (f"{query} WHERE id = {row_id}" for row_id in row_ids):
                comparison.add_outcomes(statement, *run_on_both((connection, reference), statement))
    comparison.check_counts(maximum_refused_share)


@pytest.mark.parametrize(("endpoint", "maximum_refused_share"), [("scan", 0.1), ("primary", 0.02)])
def test_random_queries(cluster, postgres, seed, endpoint, maximum_refused_share):
    generator, comparison = QueryGenerator(seed, ["stored", "loaded"]), Comparison()
    connect = cluster.connect_scan if endpoint == "scan" else cluster.connect_primary
    with connect() as connection, postgres.connect() as reference:
        run_on_both((connection, reference), f"SET TIME ZONE '{TIME_ZONES[seed % len(TIME_ZONES)]}'")
        reference.execute("SET jit = off")
        for _ in range(QUERY_COUNT):
            query = generator.generate_query()
            is_ordered = re.search(r"ORDER BY [^()]*$", query)
            outcomes = run_on_both((connection, reference), query)
            for outcome in outcomes:
                if generator.selects_representatives:
                    normalize_rows(outcome, is_ordered)
                elif not is_ordered:
                    outcome.rows.sort(key=repr)
            comparison.add_outcomes(query, *outcomes)
    comparison.check_counts(maximum_refused_share)
