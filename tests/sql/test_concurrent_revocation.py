"""Roles and grants can be revoked while another transaction holds the schema lock."""

import itertools
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from support.sql_results import run_simple_query

NUMBERS = itertools.count()
LOCKING_STATEMENTS = [
    "TRUNCATE secrets",
    "CREATE TABLE created (id serial)",
    "ALTER TABLE owned ADD note text",
    "GRANT SELECT ON owned TO PUBLIC",
]


@pytest.fixture
def role():
    """Also the name of a schema. The role is a member of ROLE_group."""
    return f"tenant_{next(NUMBERS)}"


@pytest.fixture
def open_session(cluster, role):
    return lambda **login: cluster.connect_primary(options=f"-c lock_timeout=10s -c search_path={role}", **login)


@pytest.fixture
def administrator(open_session, role):
    with open_session() as connection:
        connection.execute(f"""
            CREATE ROLE {role}_group; CREATE ROLE {role}_other;
            CREATE USER {role} PASSWORD 'first' IN ROLE {role}_group;
            CREATE SCHEMA {role}; GRANT ALL ON SCHEMA {role} TO {role};
            CREATE TABLE secrets (id int); GRANT SELECT, TRUNCATE ON secrets TO {role}_group;
            CREATE TABLE owned (id int); ALTER TABLE owned OWNER TO {role}""")
        yield connection


def has_privilege(connection, role, privilege):
    return connection.execute("SELECT has_table_privilege(%s, 'secrets', %s)", [role, privilege]).fetchone()[0]


@pytest.mark.parametrize("statement", LOCKING_STATEMENTS)
@pytest.mark.parametrize(
    "revocation",
    [
        "REVOKE {0}_group FROM {0}",
        "ALTER GROUP {0}_group DROP USER {0}",
        "REVOKE ALL ON ALL TABLES IN SCHEMA {0} FROM {0}_group",
        "DROP OWNED BY {0}_group",
    ],
)
def test_schema_change_does_not_block_revocation(open_session, administrator, role, statement, revocation):
    with open_session(user=role, password="first") as holder, holder.transaction():
        holder.execute(f"TABLE secrets; {statement}")
        administrator.execute(f"{revocation.format(role)}; ALTER ROLE {role} NOLOGIN")
        with pytest.raises(psycopg.errors.InsufficientPrivilege), holder.transaction():
            holder.execute("TABLE secrets")
    assert not has_privilege(administrator, role, "SELECT")
    with pytest.raises(psycopg.OperationalError):
        open_session(user=role, password="first")


@pytest.mark.parametrize("ending", ["COMMIT", "ROLLBACK TO granted; COMMIT"])
@pytest.mark.parametrize("revokes_first", [True, False])
def test_concurrent_changes_of_one_entry_are_all_kept(open_session, administrator, role, ending, revokes_first):
    with open_session() as holder:
        holder.execute(f"""BEGIN; CREATE TABLE created (); GRANT INSERT ON secrets, created TO {role}_group;
            ALTER TABLE secrets OWNER TO {role}_other; GRANT {role}_other TO {role};
            ALTER ROLE {role} RENAME TO {role}_renamed; SAVEPOINT granted; GRANT DELETE ON secrets TO {role}_group""")
        administrator.execute(f"""BEGIN; REVOKE SELECT ON secrets FROM {role}_group;
            REVOKE {role}_group FROM {role}; ALTER ROLE {role} NOLOGIN""")
        endings = [(administrator, "COMMIT"), (holder, ending)]
        for connection, statement in endings if revokes_first else reversed(endings):
            connection.execute(statement)
    privileges = [has_privilege(administrator, f"{role}_group", name) for name in ("SELECT", "INSERT", "DELETE")]
    assert privileges == [False, True, ending == "COMMIT"]
    query = "SELECT rolcanlogin, roleid::regrole::text FROM pg_roles r JOIN pg_auth_members ON member = r.oid"
    assert administrator.execute(f"{query} WHERE rolname = '{role}_renamed'").fetchall() == [(False, f"{role}_other")]


def test_simultaneous_commits_lose_no_grant_or_revocation(open_session, administrator, role):
    def toggle_privilege(privilege):
        with open_session() as connection:
            for _ in range(50):
                for command, preposition in (("GRANT", "TO"), ("REVOKE", "FROM")):
                    connection.execute(f"""BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO owned VALUES (1);
                        {command} {privilege} ON secrets {preposition} {role}; COMMIT""")
                    assert has_privilege(connection, role, privilege) == (command == "GRANT")

    with ThreadPoolExecutor() as executor:
        list(executor.map(toggle_privilege, ["INSERT", "UPDATE", "DELETE", "REFERENCES", "TRIGGER"]))


@pytest.mark.parametrize("drops_first", [True, False])
def test_concurrent_change_leaves_nothing_of_a_dropped_role(open_session, administrator, role, drops_first):
    (oid,) = administrator.execute(f"SELECT '{role}_other'::regrole::oid").fetchone()
    administrator.execute(f"GRANT {role}_group TO {role}_other")
    with open_session() as holder:
        holder.execute(f"BEGIN; DROP ROLE {role}_other; DROP TABLE secrets")
        administrator.execute(f"""BEGIN; ALTER ROLE {role}_other LOGIN; REVOKE {role}_group FROM {role}_other;
            REVOKE ALL ON secrets FROM {role}_group;
            ALTER DEFAULT PRIVILEGES IN SCHEMA {role} GRANT SELECT ON TABLES TO {role}_other""")
        for connection in (holder, administrator) if drops_first else (administrator, holder):
            connection.execute("COMMIT")
    query = f"""SELECT FROM pg_roles WHERE oid = {oid}
                UNION ALL SELECT FROM pg_default_acl WHERE defaclnamespace = '{role}'::regnamespace"""
    assert administrator.execute(query).rowcount == 0


@pytest.mark.parametrize("last_statement", ["SELECT 1", "SELECT pg_sleep(60)"])
def test_disabled_role_loses_its_session_if_it_blocks_ddl(open_session, administrator, role, last_statement):
    holder = open_session(user=role, password="first")
    with open_session(user=role, password="first") as bystander, bystander.transaction():
        holder.execute(f"BEGIN; CREATE TABLE created (); SET ROLE {role}_group")
        holder.pgconn.send_query(last_statement.encode())
        administrator.execute(f"ALTER ROLE {role} NOLOGIN")
        administrator.execute(f"REASSIGN OWNED BY {role} TO sidedb; DROP OWNED BY {role}; DROP ROLE {role}")
        results = list(itertools.islice(iter(holder.pgconn.get_result, None), 1))
        assert bystander.execute("SELECT to_regclass('created')").fetchone() == (None,)
    if "sleep" in last_statement:
        assert b"blocks schema changes" in results[0].error_message
    holder.close()


@pytest.mark.parametrize(
    ("promotion", "statement", "demotion"),
    [
        ("SUPERUSER", "ALTER ROLE {0} SUPERUSER", "ALTER ROLE {0} NOSUPERUSER"),
        ("SUPERUSER", "SET ROLE sidedb; ALTER ROLE {0} SUPERUSER", "ALTER ROLE {0} NOSUPERUSER"),
        ("SUPERUSER", "SET ROLE {0}_other; ALTER ROLE {0}_other PASSWORD 'changed'", "ALTER ROLE {0} NOSUPERUSER"),
        ("SUPERUSER", "GRANT sidedb TO {0}", "ALTER ROLE {0} NOSUPERUSER"),
        ("LOGIN", "REVOKE ALL ON owned FROM {0}_other", "ALTER TABLE owned OWNER TO {0}_other"),
    ],
)
def test_demoted_role_cannot_commit_its_change(open_session, administrator, role, promotion, statement, demotion):
    administrator.execute(f"ALTER ROLE {role} {promotion}")
    with open_session(user=role, password="first") as holder:
        holder.execute(f"BEGIN; {statement.format(role)}; SAVEPOINT changed")
        administrator.execute(demotion.format(role))
        assert run_simple_query(holder, "DELETE FROM secrets").sqlstate == "42501"
        holder.execute("ROLLBACK TO changed")
        assert run_simple_query(holder, "COMMIT").sqlstate == "42501"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one lock serializes all schema changes")
def test_schema_change_does_not_block_ddl_on_another_table(open_session, administrator):
    with open_session() as holder, holder.transaction():
        holder.execute("TRUNCATE secrets")
        assert run_simple_query(administrator, "SET lock_timeout = 100; CREATE TABLE created ()").sqlstate is None
