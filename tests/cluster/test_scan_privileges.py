"""Privileges of scans at a position before the newest grants and definitions."""

import itertools

import psycopg
import pytest
from psycopg import errors
from support.sql_results import run_simple_query

NUMBERS = itertools.count()


@pytest.fixture
def analyst(cluster, administrator):
    """A session that has pinned a position at which only the role NAME_readers could read the schema NAME."""
    name = f"analyst_{next(NUMBERS)}"
    administrator.execute(f"""
        CREATE USER {name} PASSWORD 'password'; CREATE ROLE {name}_readers;
        CREATE SCHEMA {name}; GRANT USAGE ON SCHEMA {name} TO PUBLIC; SET search_path = {name};
        CREATE TABLE rates (id int PRIMARY KEY, terms text, passport text);
        INSERT INTO rates VALUES (1, 'secret', 'secret');
        CREATE VIEW inner_view AS SELECT id, terms FROM rates; CREATE VIEW outer_view AS TABLE inner_view;
        GRANT SELECT ON ALL TABLES IN SCHEMA {name} TO {name}_readers""")
    url = cluster.run_command("url", "scan", "--user", name).stdout.strip()
    with psycopg.connect(url, password="password", autocommit=True) as connection:
        connection.execute(f"SET search_path = {name}")
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT sidedb_snapshot_lsn()")
        yield connection


FILTERED_VIEW = "CREATE OR REPLACE VIEW inner_view AS SELECT id, terms FROM rates WHERE id > 1"


@pytest.mark.parametrize("join", ["", ", pg_database"], ids=["DuckDB", "row executor"])
@pytest.mark.parametrize(
    ("change", "relation"),
    [
        (FILTERED_VIEW, "inner_view"),
        (FILTERED_VIEW, "outer_view"),
        ("ALTER TABLE rates DROP COLUMN passport", "rates"),
        ("ALTER TABLE rates ALTER passport TYPE text USING md5(passport)", "rates"),
        ("TRUNCATE rates", "rates"),
    ],
)
def test_grant_does_not_apply_to_an_earlier_definition(administrator, analyst, change, relation, join):
    administrator.execute(f"{change}; GRANT SELECT ON {relation} TO {analyst.info.user}")
    with pytest.raises(errors.InsufficientPrivilege, match="granted after the snapshot"):
        analyst.execute(f"SELECT {relation}.* FROM {relation}{join}")


@pytest.mark.parametrize("sets_role", [False, True])
def test_membership_does_not_apply_to_an_earlier_definition(administrator, analyst, sets_role):
    administrator.execute(f"{FILTERED_VIEW}; GRANT {analyst.info.user}_readers TO {analyst.info.user}")
    if sets_role:
        analyst.execute(f"SET ROLE {analyst.info.user}_readers")
    with pytest.raises(errors.InsufficientPrivilege, match="granted after the snapshot"):
        analyst.execute("TABLE inner_view")


@pytest.mark.parametrize(
    "statement",
    [
        "TABLE rates",
        "SELECT terms FROM rates, pg_database",
        "TABLE outer_view",
        "DECLARE c CURSOR FOR TABLE rates; FETCH c",
    ],
)
@pytest.mark.parametrize(
    "grant",
    [
        "GRANT SELECT ON rates, outer_view TO {0}",
        "GRANT SELECT ON rates, outer_view TO PUBLIC",
        "GRANT {0}_readers TO {0}",
        "GRANT pg_read_all_data TO {0}",
        "ALTER TABLE rates OWNER TO {0}; ALTER VIEW inner_view OWNER TO {0}; ALTER VIEW outer_view OWNER TO {0}",
    ],
)
def test_grant_does_not_show_overwritten_values(cluster, administrator, analyst, grant, statement):
    (lsn,) = analyst.execute("SELECT sidedb_snapshot_lsn()").fetchone()
    with cluster.connect_scan() as pin:
        pin.execute(f"SET sidedb.snapshot_lsn = {lsn}")
        pin.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT sidedb_snapshot_lsn()")
        administrator.execute(f"UPDATE rates SET terms = 'redacted'; {grant.format(analyst.info.user)}")
        assert run_simple_query(analyst, statement).sqlstate == "42501"
        analyst.execute(f"ROLLBACK; SET sidedb.snapshot_lsn = {lsn}")
        assert run_simple_query(analyst, f"BEGIN; {statement}").sqlstate == "42501"
    analyst.execute("ROLLBACK; RESET sidedb.snapshot_lsn")
    assert b"redacted" in run_simple_query(analyst, f"BEGIN; {statement}").rows[0]


def test_view_does_not_show_values_from_before_the_grant_to_its_owner(administrator, analyst):
    role = analyst.info.user
    administrator.execute(f"ALTER VIEW inner_view OWNER TO {role}")
    analyst.execute("COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT sidedb_snapshot_lsn()")
    administrator.execute(f"UPDATE rates SET terms = 'redacted'; GRANT SELECT ON rates TO {role}")
    assert run_simple_query(analyst, "TABLE inner_view").sqlstate == "42501"


@pytest.mark.parametrize("relation", ["rates", "outer_view"])
@pytest.mark.parametrize("is_revoked", [False, True])
def test_dropped_relation_keeps_its_last_grants(administrator, analyst, relation, is_revoked):
    role = analyst.info.user
    administrator.execute(f"GRANT SELECT ON {relation} TO {role}")
    analyst.execute(f"COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE {relation}")
    if is_revoked:
        administrator.execute(f"REVOKE SELECT ON {relation} FROM {role}")
    administrator.execute(f"DROP TABLE rates CASCADE; CREATE TABLE rates (id int); GRANT SELECT ON rates TO {role}")
    outcome = run_simple_query(analyst, f"SELECT id FROM {relation}")
    assert (outcome.sqlstate, outcome.rows) == (("42501", []) if is_revoked else (None, [(b"1",)]))


def test_dropped_relation_keeps_its_grants_among_many(administrator, analyst):
    role = analyst.info.user
    administrator.execute("; ".join(f"CREATE VIEW view_{index} AS TABLE rates" for index in range(1000)))
    administrator.execute(f"GRANT SELECT ON ALL TABLES IN SCHEMA {role} TO {role}")
    analyst.execute("COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT sidedb_snapshot_lsn()")
    administrator.execute(f"DROP TABLE rates CASCADE; GRANT USAGE ON SCHEMA {role} TO {role}")
    assert analyst.execute("SELECT id FROM rates").fetchall() == [(1,)]


@pytest.mark.parametrize("revokes_all", [False, True])
def test_many_drops_undo_no_revocation(administrator, analyst, revokes_all):
    role = analyst.info.user
    views = [f"view_{index}" for index in range(1001)]
    administrator.execute("; ".join(f"CREATE VIEW {view} AS TABLE rates" for view in views))
    administrator.execute(f"GRANT SELECT ON ALL TABLES IN SCHEMA {role} TO {role}")
    analyst.execute("COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT sidedb_snapshot_lsn()")
    administrator.execute(f"REVOKE SELECT ON rates FROM {role}")
    if revokes_all:
        administrator.execute(f"REVOKE SELECT ON {', '.join(views)} FROM {role}")
    administrator.execute(f"DROP TABLE rates CASCADE; GRANT USAGE ON SCHEMA {role} TO {role}")
    if not revokes_all:
        assert analyst.execute("SELECT id FROM view_0, pg_database LIMIT 1").fetchall() == [(1,)]
    assert run_simple_query(analyst, "SELECT id FROM rates").sqlstate == "42501"


@pytest.mark.parametrize("precedes_drop", [False, True], ids=["after the drop", "before the drop"])
@pytest.mark.parametrize("has_other_revocation", [False, True])
@pytest.mark.parametrize(
    ("grant", "revocation"),
    [
        ("DROP TABLE rates CASCADE; SET LOCAL ROLE {}; CREATE TABLE rates (id int)", "REASSIGN OWNED BY {} TO sidedb"),
        ("GRANT SELECT ON rates TO {}", "DROP OWNED BY {}"),
    ],
)
def test_role_loses_its_dropped_tables(administrator, analyst, grant, revocation, has_other_revocation, precedes_drop):
    role = analyst.info.user
    administrator.execute(f"GRANT CREATE ON SCHEMA {role} TO {role}; {grant.format(role)}")
    administrator.execute(f"GRANT SELECT ON rates TO {role}_readers")
    analyst.execute("COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE rates")
    if has_other_revocation:
        administrator.execute(f"REVOKE SELECT ON rates FROM {role}_readers")
    statements = [f"DROP TABLE rates CASCADE; GRANT CREATE ON SCHEMA {role} TO PUBLIC", revocation.format(role)]
    for statement in reversed(statements) if precedes_drop else statements:
        administrator.execute(statement)
    assert run_simple_query(analyst, "TABLE rates").sqlstate == "42501"


def test_other_roles_keep_the_dropped_tables_of_a_revoked_role(administrator, analyst):
    role = analyst.info.user
    administrator.execute(f"ALTER TABLE rates OWNER TO {role}_readers; GRANT SELECT ON rates TO {role}")
    analyst.execute("COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE rates")
    administrator.execute(f"DROP TABLE rates CASCADE; REASSIGN OWNED BY {role}_readers TO sidedb")
    administrator.execute(f"DROP OWNED BY {role}_readers; DROP ROLE {role}_readers")
    assert analyst.execute("SELECT id FROM rates").fetchall() == [(1,)]


@pytest.mark.xfail(strict=True, raises=errors.InsufficientPrivilege, reason="it is recorded like DROP OWNED")
def test_reassign_owned_keeps_a_grant_on_a_dropped_table(administrator, analyst):
    role = analyst.info.user
    administrator.execute(f"GRANT SELECT ON rates TO {role}")
    assert run_simple_query(analyst, "COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE rates").sqlstate is None
    administrator.execute(f"DROP TABLE rates CASCADE; REASSIGN OWNED BY {role} TO sidedb")
    assert analyst.execute("SELECT id FROM rates").fetchall() == [(1,)]


def test_dropped_view_does_not_get_the_privileges_of_a_new_owner(administrator, analyst):
    role = analyst.info.user
    administrator.execute(f"ALTER VIEW inner_view OWNER TO {role}_readers; GRANT SELECT ON inner_view TO {role}")
    analyst.execute("COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE inner_view")
    administrator.execute(f"REVOKE SELECT ON rates FROM {role}_readers; DROP VIEW inner_view CASCADE")
    administrator.execute(f"REASSIGN OWNED BY {role}_readers TO sidedb")
    assert run_simple_query(analyst, "TABLE inner_view").sqlstate == "42501"


def test_revocation_that_commits_after_the_drop_applies(cluster, administrator, analyst):
    role = analyst.info.user
    administrator.execute(f"GRANT SELECT ON rates TO {role}")
    analyst.execute("COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE rates")
    with cluster.connect_primary() as revoker, revoker.transaction():
        revoker.execute(f"REVOKE SELECT ON {role}.rates FROM {role}")
        administrator.execute(f"DROP TABLE rates CASCADE; GRANT CREATE ON SCHEMA {role} TO PUBLIC")
    assert run_simple_query(analyst, "TABLE rates").sqlstate == "42501"
