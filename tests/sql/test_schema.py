"""DDL and constraints give PostgreSQL's results, and its messages and fields for violations."""

from pathlib import Path

import pytest
from support.sql_results import run_simple_query
from support.sql_scripts import list_script_differences

SCRIPTS = sorted((Path(__file__).parent / "schema").glob("*.sql"))


@pytest.mark.parametrize("script", SCRIPTS, ids=lambda script: script.stem)
def test_script_matches_postgres(cluster, postgres, script):
    with postgres.connect() as reference, cluster.connect_primary() as primary:
        differences = list_script_differences(script, reference, primary, compares_violations=True)
    assert not differences, "\n".join(differences)


@pytest.mark.parametrize(
    ("statement", "sqlstate"),
    [
        ("UPDATE prices SET amount = 1.001", "23503"),
        ("ALTER TABLE sales ALTER x TYPE int USING y, ALTER y TYPE int USING x", "0A000"),
        ("ALTER TABLE sales ALTER x TYPE int USING y, DROP y", "0A000"),
        ("ALTER TABLE sales ADD CHECK (CASE WHEN x > '1' THEN true END); ALTER TABLE sales ALTER x TYPE text", "0A000"),
    ],
)
def test_statement_that_would_corrupt_rows_is_refused(cluster, statement, sqlstate):
    with cluster.connect_primary(autocommit=False) as primary:
        primary.execute("""
            CREATE SCHEMA refusals; SET search_path = refusals; CREATE TABLE prices (amount numeric PRIMARY KEY);
            CREATE TABLE sales (amount numeric(5, 2) REFERENCES prices ON UPDATE CASCADE, x int, y int);
            INSERT INTO prices VALUES (1); INSERT INTO sales VALUES (1, 2, 3)""")
        assert run_simple_query(primary, statement).sqlstate == sqlstate


@pytest.mark.parametrize(
    "definition",
    ["TABLE refused (x text DEFAULT {})", "TABLE refused (x text CHECK (x = {}))", "VIEW refused AS SELECT {}"],
)
@pytest.mark.parametrize(
    ("expression", "sqlstate"), [("'1.5 weeks0'::interval", "22007"), ("json_build_object(ROW(1), 1)", "0A000")]
)
def test_new_definition_cannot_use_what_only_the_first_release_accepted(cluster, definition, expression, sqlstate):
    with cluster.connect_primary() as primary:
        assert run_simple_query(primary, "CREATE " + definition.format(f"{expression}::text")).sqlstate == sqlstate


@pytest.mark.parametrize("sign", [1, -1])
@pytest.mark.parametrize("increment", [1, 3, 7, 100_000])
def test_rollback_of_sequence_change_repeats_no_value(cluster, sign, increment):
    alteration = f"ALTER SEQUENCE altered INCREMENT {sign * increment}"
    statements = [f"BEGIN; {alteration}", "ROLLBACK"] * 2
    statements += [f"BEGIN; ALTER SEQUENCE altered START {sign * 5}", f"SAVEPOINT a; {alteration}", "ROLLBACK TO a"]
    statements += ["COMMIT", f"BEGIN; SAVEPOINT a; {alteration}", "ROLLBACK TO a", "ROLLBACK"]
    with cluster.connect_primary() as primary:
        primary.execute(f"DROP SEQUENCE IF EXISTS altered; CREATE SEQUENCE altered INCREMENT {sign * 3}")
        values = []
        for statement in statements:
            primary.execute(statement)
            rows = primary.execute("SELECT nextval('altered') FROM generate_series(1, 50)")
            values += [sign * value for (value,) in rows]
        assert values == sorted(set(values))
        assert values[-1] % 3 == 1, "the sequence keeps its own start and increment"
        primary.execute(f"BEGIN; ALTER SEQUENCE altered RESTART {sign * 10**12}; SELECT nextval('altered'); ROLLBACK")
        assert primary.execute("SELECT nextval('altered')").fetchone() == (sign * (values[-1] + 3),)


@pytest.mark.parametrize("option", ["INCREMENT 3", "INCREMENT 20 MAXVALUE 99"])
def test_retried_sequence_change_repeats_no_value(cluster, option):
    with cluster.connect_primary() as primary:
        primary.execute("DROP SEQUENCE IF EXISTS altered; CREATE SEQUENCE altered INCREMENT 4 MAXVALUE 13")
        primary.execute("SELECT nextval('altered')")
        values = set()
        for ending in ("ROLLBACK", "ROLLBACK", "COMMIT"):
            primary.execute(f"BEGIN; ALTER SEQUENCE altered {option}")
            values.add(primary.execute("SELECT nextval('altered')").fetchone())
            primary.execute(ending)
        assert len(values) == 3


def test_retried_increment_change_repeats_no_value_of_an_exhausted_sequence(cluster):
    with cluster.connect_primary() as primary:
        primary.execute("CREATE SEQUENCE exhausted INCREMENT 4 MAXVALUE 14; SELECT setval('exhausted', 13)")
        primary.execute("BEGIN; ALTER SEQUENCE exhausted INCREMENT 1")
        first_value = primary.execute("SELECT nextval('exhausted')").fetchone()
        primary.execute("ROLLBACK; ALTER SEQUENCE exhausted INCREMENT 1 MAXVALUE 15")
        assert primary.execute("SELECT nextval('exhausted')").fetchone() != first_value


@pytest.mark.parametrize(("sign", "limit"), [(1, "MAXVALUE"), (-1, "MINVALUE")])
@pytest.mark.parametrize(
    ("beginning", "ending"),
    [("BEGIN", "ROLLBACK"), ("BEGIN; ALTER SEQUENCE altered CACHE 2; SAVEPOINT a", "ROLLBACK TO a; COMMIT")],
)
def test_values_beyond_a_rolled_back_limit_stay_used(cluster, sign, limit, beginning, ending):
    with cluster.connect_primary() as primary:
        primary.execute(f"DROP SEQUENCE IF EXISTS altered; CREATE SEQUENCE altered INCREMENT {sign} {limit} {sign * 5}")
        primary.execute(f"{beginning}; ALTER SEQUENCE altered NO {limit}")
        primary.execute(f"SELECT nextval('altered') FROM generate_series(1, 1000); {ending}")
        for option in ("CACHE 3", f"{limit} {sign * 900}"):
            primary.execute(f"ALTER SEQUENCE altered {option}")
            assert run_simple_query(primary, "SELECT nextval('altered')").sqlstate == "2200H"
        primary.execute(f"ALTER SEQUENCE altered NO {limit}")
        assert 1000 < sign * primary.execute("SELECT nextval('altered')").fetchone()[0] < 1100


def test_retries_beyond_a_rolled_back_limit_skip_no_values(cluster):
    with cluster.connect_primary() as primary:
        primary.execute("CREATE SEQUENCE retried MAXVALUE 5")
        primary.execute("BEGIN; ALTER SEQUENCE retried NO MAXVALUE; SELECT nextval('retried'); ROLLBACK;" * 100)
        primary.execute("ALTER SEQUENCE retried NO MAXVALUE")
        assert primary.execute("SELECT nextval('retried')").fetchone() == (101,)
