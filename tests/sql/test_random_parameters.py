"""Seeded random statements with parameters, NULL constants, users' functions, an enum and triggers give PostgreSQL's
values, types and SQLSTATEs, or are refused. The fixture `cluster` fails if one of them has crashed a node.

SIDEDB_QUERY_SEEDS=100 runs more seeds, and SIDEDB_FIRST_QUERY_SEED=1000 other ones.
"""

import re

import pytest
from support.cluster import run_psql
from support.postgres import load_query_result
from support.random_user_objects import COLUMNS_WITH_ENUM, FUNCTION_DEFINITIONS, TYPE_DEFINITIONS, UserObjectGenerator
from support.sql_results import run_prepared_statement, run_simple_query
from test_random_queries import ROW_COUNT, SEEDS, Comparison, normalize_rows

OPTIONS = "-c search_path=random_parameters"
TABLES = ["stored", "loaded"]
EXPRESSION_COUNT = 150
QUERY_COUNT = 120
TRIGGER_COUNT = 8
WRITES_PER_TRIGGER = 5


@pytest.fixture(scope="module", params=SEEDS)
def seed(request, cluster, postgres):
    generator = UserObjectGenerator(request.param, [])
    statements = [
        "DROP SCHEMA IF EXISTS random_parameters CASCADE; CREATE SCHEMA random_parameters",
        "SET search_path = random_parameters",
        *TYPE_DEFINITIONS,
        *(f"CREATE TABLE {table} {COLUMNS_WITH_ENUM}" for table in [*TABLES, "triggered"]),
        "CREATE TABLE audit (operation text, id int, old_stage stage, value text); CREATE INDEX ON stored (stage)",
        FUNCTION_DEFINITIONS,
        f"INSERT INTO stored VALUES {generator.generate_rows(ROW_COUNT)}; INSERT INTO triggered TABLE stored",
    ]
    for url in (cluster.primary_url, postgres.url):
        run_psql(url, *(f"--command={statement}" for statement in statements))
    table = "random_parameters.loaded"
    run_psql(postgres.url, "-c", f"INSERT INTO {table} VALUES {generator.generate_rows(ROW_COUNT)}", "-c", "ANALYZE")
    load_query_result(cluster, postgres, table, f"TABLE {table}")
    return request.param


@pytest.fixture
def reference(postgres):
    with postgres.connect(options=f"{OPTIONS} -c jit=off") as connection:
        yield connection


@pytest.fixture(params=["primary", "scan"])
def connection(request, cluster):
    with getattr(cluster, f"connect_{request.param}")(options=OPTIONS) as connection:
        yield connection


def compare_statement(comparison, connections, generator, text):
    statement, parameters = generator.number_parameters(text)
    outcomes = [run_prepared_statement(connection, statement, parameters) for connection in connections]
    is_ordered = re.search(r"ORDER BY [^()]*$", statement)
    for outcome in outcomes:
        if generator.selects_representatives:
            normalize_rows(outcome, is_ordered)
        elif not is_ordered:
            outcome.rows.sort(key=repr)
    comparison.add_outcomes(f"{statement} with {parameters}", *outcomes)


def test_random_expressions(connection, reference, seed):
    generator, comparison = UserObjectGenerator(seed, TABLES), Comparison()
    for _ in range(EXPRESSION_COUNT):
        # Rows fail in different ways, and are read in different orders.
        query = f"{generator.generate_projection()} WHERE id = {generator.randrange(ROW_COUNT)}"
        compare_statement(comparison, (connection, reference), generator, query)
    comparison.check_counts(maximum_refused_share=0.1)


# On the scan endpoint, a query that calls a user's function runs on the row executor instead of DuckDB.
@pytest.mark.parametrize("calls_functions", [False, True])
def test_random_queries(connection, reference, seed, calls_functions):
    generator, comparison = UserObjectGenerator(seed, TABLES, calls_functions), Comparison()
    for _ in range(QUERY_COUNT):
        compare_statement(comparison, (connection, reference), generator, generator.generate_query())
    comparison.check_counts(maximum_refused_share=0.15, minimum_nonempty_share=0.35)


def test_random_writes_fire_triggers(cluster, reference, seed):
    generator, comparison = UserObjectGenerator(seed, TABLES), Comparison()
    with cluster.connect_primary(options=OPTIONS) as primary, cluster.connect_scan(options=OPTIONS) as scan:
        for _ in range(TRIGGER_COUNT):
            triggers = generator.generate_triggers("triggered")
            for connection in (primary, reference):
                connection.execute(f"DELETE FROM audit; {triggers}".encode())
            for _ in range(WRITES_PER_TRIGGER):
                compare_statement(comparison, (primary, reference), generator, generator.generate_write("triggered"))
            for query in ("TABLE triggered", "TABLE audit"):
                for connection in (primary, scan):
                    comparison.add_outcomes(query, *(run_simple_query(each, query) for each in (connection, reference)))
            assert not comparison.differences, "\n".join([triggers, *comparison.differences])
    comparison.check_counts(maximum_refused_share=0, minimum_nonempty_share=0.4)
