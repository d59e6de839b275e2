"""Roles that log in with their own passwords. tests/sql/test_privileges.py compares the rules with PostgreSQL."""

import itertools

import psycopg
import pytest
from psycopg import errors
from support.cluster import run_psql

NUMBERS = itertools.count()


@pytest.fixture
def user(administrator):
    """The name of a new user whose password is that name, and of a table with one row that it has no privilege on."""
    name = f"user_{next(NUMBERS)}"
    administrator.execute(f"CREATE USER {name} PASSWORD '{name}'")
    administrator.execute(f"CREATE TABLE {name} (id int PRIMARY KEY, value int); INSERT INTO {name} VALUES (1, 1)")
    return name


def connect_as(cluster, endpoint, user, **options):
    url = cluster.run_command("url", endpoint, "--user", user).stdout.strip()
    return psycopg.connect(url, **{"password": user, "autocommit": True, **options})


@pytest.mark.parametrize("endpoint", ["primary", "scan"])
def test_login_follows_the_role(cluster, administrator, user, endpoint):
    connect_as(cluster, endpoint, user).close()
    verifier = administrator.pgconn.encrypt_password("pässword".encode(), user.encode()).decode()
    administrator.execute(f"ALTER ROLE {user} PASSWORD '{verifier}'")
    connect_as(cluster, endpoint, user, password="pässword").close()
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        connect_as(cluster, endpoint, user)
    administrator.execute(f"ALTER ROLE {user} NOLOGIN")
    with pytest.raises(psycopg.OperationalError, match="not permitted to log in"):
        connect_as(cluster, endpoint, user, password="pässword")


@pytest.mark.parametrize("endpoint", ["primary", "scan"])
@pytest.mark.parametrize("parameter", ["role", "session_authorization"])
def test_session_cannot_become_the_administrator(cluster, user, endpoint, parameter):
    with pytest.raises(psycopg.OperationalError, match="permission denied to set"):
        connect_as(cluster, endpoint, user, options=f"-c {parameter}=sidedb")
    with connect_as(cluster, endpoint, user) as connection, pytest.raises(errors.InsufficientPrivilege):
        connection.execute(f"SET {parameter} = sidedb")


@pytest.mark.parametrize("endpoint", ["primary", "scan"])
def test_revoke_reaches_a_prepared_statement_in_an_open_transaction(cluster, administrator, user, endpoint):
    administrator.execute(f"GRANT SELECT ON {user} TO {user}")
    with connect_as(cluster, endpoint, user, prepare_threshold=0) as connection:
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert connection.execute(f"SELECT value FROM {user}").fetchone() == (1,)
        administrator.execute(f"REVOKE SELECT ON {user} FROM {user}")
        with pytest.raises(errors.InsufficientPrivilege):
            connection.execute(f"SELECT value FROM {user}")


@pytest.mark.parametrize("endpoint", ["primary", "scan"])
def test_export_needs_select(cluster, user, endpoint):
    with (
        connect_as(cluster, endpoint, user) as connection,
        pytest.raises(errors.InsufficientPrivilege),
        connection.cursor().copy(f"COPY {user} TO STDOUT") as copy,
    ):
        copy.read()


@pytest.mark.parametrize("endpoint", ["primary", "scan"])
def test_psql_lists_roles_and_privileges(cluster, administrator, user, endpoint):
    administrator.execute(f"GRANT SELECT ON {user} TO {user}")
    url = cluster.run_command("url", endpoint).stdout.strip()
    assert run_psql(url, "-At", "-c", rf"\du {user}") == f"{user}|\n"
    assert f"{user}=r/sidedb" in run_psql(url, "-At", "-c", rf"\dp {user}")


@pytest.mark.parametrize("join", ["", ", pg_database"], ids=["DuckDB", "row executor"])
def test_earlier_snapshot_does_not_restore_a_privilege(cluster, administrator, user, join):
    administrator.execute(f"GRANT SELECT ON {user} TO {user}")
    with connect_as(cluster, "scan", user) as connection, cluster.connect_scan() as pin:
        pin.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        (lsn,) = pin.execute("SELECT sidedb_snapshot_lsn()").fetchone()
        connection.execute(f"SET sidedb.snapshot_lsn = {lsn}")
        assert connection.execute(f"SELECT value FROM {user}{join}").fetchone() == (1,)
        administrator.execute(f"REVOKE SELECT ON {user} FROM {user}")
        with pytest.raises(errors.InsufficientPrivilege):
            connection.execute(f"SELECT value FROM {user}{join}")


@pytest.mark.parametrize("endpoint", ["primary", "scan"])
def test_session_of_a_dropped_role_does_not_get_the_privileges_of_its_namesake(cluster, administrator, user, endpoint):
    with connect_as(cluster, endpoint, user) as connection:
        administrator.execute(f"DROP ROLE {user}; CREATE ROLE {user} SUPERUSER")
        connection.execute(f"SET ROLE {user}")
        with pytest.raises(errors.InsufficientPrivilege):
            connection.execute(f"SELECT value FROM {user}")


@pytest.mark.parametrize(
    ("setting", "privileges", "text", "expected_rows"),
    [
        ("mode = upsert", ["INSERT"], "2\t2\n", [(1, 1), (2, 2)]),
        ("on_conflict = replace", ["INSERT", "UPDATE"], "1\t2\n", [(1, 2)]),
        ("mode = 'update'", ["UPDATE"], "1\t2\n", [(1, 2)]),
        ("mode = 'delete'", ["DELETE"], "1\n", []),
        ("mode = 'replace-table'", ["INSERT", "TRUNCATE"], "2\t2\n", [(2, 2)]),
    ],
)
def test_load_needs_the_privileges_of_its_mode(cluster, administrator, user, setting, privileges, text, expected_rows):
    with connect_as(cluster, "scan", user) as connection:
        connection.execute(f"SET sidedb.load_{setting}")
        columns = "id, value" if "\t" in text else "id"

        def run_load():
            with connection.cursor().copy(f"COPY {user} ({columns}) FROM STDIN") as copy:
                copy.write(text)

        for privilege in privileges:
            administrator.execute(f"GRANT ALL ON {user} TO {user}; REVOKE {privilege} ON {user} FROM {user}")
            with pytest.raises(errors.InsufficientPrivilege):
                run_load()
        administrator.execute(f"REVOKE ALL ON {user} FROM {user}; GRANT {', '.join(privileges)} ON {user} TO {user}")
        run_load()
    assert administrator.execute(f"SELECT * FROM {user} ORDER BY id").fetchall() == expected_rows


def test_roles_and_grants_survive_a_restart(create_cluster):
    cluster = create_cluster("--loaders=0", "--scan-workers=1")
    with cluster.connect_primary() as connection:
        connection.execute(
            "CREATE USER kept PASSWORD 'kept'; CREATE TABLE items (id int); GRANT SELECT ON items TO kept"
        )
    cluster.stop()
    cluster.start()
    with connect_as(cluster, "primary", "kept") as connection:
        assert connection.execute("SELECT count(*) FROM items").fetchone() == (0,)
        with pytest.raises(errors.InsufficientPrivilege):
            connection.execute("DELETE FROM items")
