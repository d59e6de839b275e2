"""A large UPDATE or DELETE in a transaction whose DDL has locked the table, as in a migration that fills a column."""

import pytest
from psycopg import errors
from support.loading import run_load, write_csv

ROW_COUNT = 30_000
LOCKING_DDL = "BEGIN; ALTER TABLE jobs ALTER priority SET DEFAULT 0"
SUMMARY = "SELECT count(*), count(priority), sum(code), min(team) FROM jobs"
ORIGINAL_SUMMARY = (ROW_COUNT, 0, ROW_COUNT * (ROW_COUNT - 1) // 2, 1)


@pytest.fixture
def connection(cluster, administrator):
    administrator.execute("""
        DROP TABLE IF EXISTS teams, jobs, runs; CREATE TABLE teams (id int PRIMARY KEY);
        INSERT INTO teams VALUES (1), (2);
        CREATE TABLE jobs (id int PRIMARY KEY, team int NOT NULL REFERENCES teams, code int UNIQUE,
            priority int CHECK (priority >= 0));
        CREATE INDEX ON jobs (priority); CREATE TABLE runs (job int REFERENCES jobs)""")
    rows = [(i, 1, i) for i in range(ROW_COUNT)]
    run_load(cluster, "--table=jobs", write_csv(cluster.directory / "jobs.csv", rows, ["id", "team", "code"]))
    administrator.execute("INSERT INTO runs VALUES (5); SET sidedb.statement_row_budget = 1000")
    return administrator


def test_migration_fills_a_column_and_makes_it_required(cluster, connection):
    connection.execute(f"{LOCKING_DDL}; INSERT INTO teams VALUES (3)")
    assert connection.execute("UPDATE jobs SET priority = %s WHERE priority IS NULL", [4]).rowcount == ROW_COUNT
    connection.execute("SAVEPOINT filled; UPDATE jobs SET priority = 9, team = 3; ROLLBACK TO filled")
    assert connection.execute("DELETE FROM jobs WHERE id >= 10000").rowcount == ROW_COUNT - 10_000
    connection.execute("SET CONSTRAINTS ALL IMMEDIATE; ALTER TABLE jobs ALTER priority SET NOT NULL")
    connection.execute("UPDATE jobs SET priority = 5 WHERE id = 1")
    with cluster.connect_scan() as scan:
        assert scan.execute(SUMMARY).fetchone() == ORIGINAL_SUMMARY
        connection.execute("COMMIT")
        assert scan.execute("SELECT count(*), sum(priority), max(team) FROM jobs").fetchone() == (10_000, 40_001, 1)
    assert connection.execute("SELECT id FROM jobs WHERE priority = 5 OR code = 7 ORDER BY 1").fetchall() == [
        (1,),
        (7,),
    ]


def test_violations_change_nothing(connection):
    for statement, error in {
        "UPDATE jobs SET priority = 20000 - id": errors.CheckViolation,
        "UPDATE jobs SET code = least(code, 29998)": errors.UniqueViolation,
        "UPDATE jobs SET team = nullif(1, id - 20000)": errors.NotNullViolation,
        "UPDATE jobs SET team = 1 + id / 14000": errors.ForeignKeyViolation,
        "DELETE FROM jobs": errors.ForeignKeyViolation,
        "UPDATE jobs SET code = -1 WHERE id = 1; UPDATE jobs SET priority = 1": errors.ProgramLimitExceeded,
    }.items():
        with pytest.raises(error):
            connection.execute(f"{LOCKING_DDL}; {statement}")
        connection.execute("ROLLBACK")
    assert connection.execute(SUMMARY).fetchone() == ORIGINAL_SUMMARY


def test_only_the_owner_rewrites_the_table(connection):
    connection.execute("CREATE ROLE planner; GRANT SELECT, UPDATE ON jobs TO planner; SET ROLE planner")
    connection.execute("BEGIN; CREATE TEMP TABLE unrelated (); LOCK jobs")
    with pytest.raises(errors.ProgramLimitExceeded, match="only the owner"):
        connection.execute("UPDATE jobs SET code = 1")


def test_update_recomputes_generated_columns(connection):
    connection.execute("""
        ALTER TABLE jobs ADD rank int GENERATED ALWAYS AS (priority + id) STORED CHECK (rank < 50000);
        CREATE INDEX ON jobs (rank)""")
    connection.execute(f"{LOCKING_DDL}; UPDATE jobs SET priority = 10; COMMIT")
    assert connection.execute("SELECT id, priority FROM jobs WHERE rank = 17").fetchall() == [(7, 10)]
    with pytest.raises(errors.CheckViolation):
        connection.execute(f"{LOCKING_DDL}; UPDATE jobs SET priority = id")
    connection.execute("ROLLBACK")


@pytest.mark.parametrize("beginning", ["BEGIN", LOCKING_DDL])
def test_update_of_a_restricted_key_is_refused(connection, beginning):
    connection.execute("ALTER TABLE runs ADD code int REFERENCES jobs (code) ON UPDATE RESTRICT ON DELETE RESTRICT")
    connection.execute("UPDATE runs SET code = 7; CREATE INDEX ON runs (code)")
    # The row with code 8 would take over the referenced value.
    with pytest.raises(errors.ProgramLimitExceeded, match="runs_code_fkey"):
        connection.execute(f"{beginning}; UPDATE jobs SET code = code - 1")
    connection.execute("ROLLBACK")
    connection.execute(f"{beginning}; UPDATE jobs SET priority = 1; COMMIT")
    connection.execute(f"{beginning}; DELETE FROM jobs WHERE id >= 10; COMMIT")
    assert connection.execute(SUMMARY).fetchone() == (10, 10, 45, 1)
