"""ALTER ROLE ... SET, ALTER DATABASE ... SET and CONNECTION LIMIT, on both endpoints and across failovers."""

import concurrent.futures
import contextlib
import itertools

import psycopg
import pytest
from cluster.test_failover_sessions import read_value, replace_primary
from psycopg import errors
from support.cluster import run_cluster, wait_until

NUMBERS = itertools.count()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("login") / "cluster", "--loaders=1") as running_cluster:
        yield running_cluster


def execute(cluster, statement):
    with cluster.connect_primary() as connection:
        connection.execute(statement)


@pytest.fixture
def user(cluster):
    name = f"user_{next(NUMBERS)}"
    execute(cluster, f"CREATE USER {name} PASSWORD 'secret'")
    yield name
    execute(cluster, "ALTER DATABASE sidedb CONNECTION LIMIT -1; ALTER DATABASE sidedb RESET ALL")
    execute(cluster, "ALTER ROLE ALL RESET ALL")


def connect(cluster, endpoint, user, **options):
    url = cluster.run_command("url", endpoint, "--user", user).stdout.strip()
    return psycopg.connect(url, password="secret", autocommit=True, **options)


def try_connect(*arguments):
    try:
        return connect(*arguments)
    except psycopg.OperationalError as error:
        assert "too many connections for" in str(error)
        return None


@pytest.mark.parametrize("endpoint", ["primary", "scan"])
def test_the_most_specific_default_applies(cluster, user, endpoint):
    targets = ["ROLE ALL", "DATABASE sidedb", f"ROLE {user}", f"ROLE {user} IN DATABASE sidedb"]
    for seconds, target in reversed(list(enumerate(targets, 1))):
        execute(cluster, f"ALTER {target} SET lock_timeout = '{seconds}s'")
    with connect(cluster, endpoint, user, options="-c lock_timeout=9s") as connection:
        assert read_value(connection, "SHOW lock_timeout") == "9s"
    for seconds, target in reversed(list(enumerate(targets, 1))):
        with connect(cluster, endpoint, user) as connection:
            execute(cluster, f"ALTER {target} RESET lock_timeout")
            connection.execute("SET lock_timeout = 0; RESET lock_timeout")
            assert read_value(connection, "SHOW lock_timeout") == f"{seconds}s"


@pytest.mark.parametrize("endpoint", ["primary", "scan"])
def test_the_database_defaults_apply_to_the_administrator(cluster, user, endpoint):
    execute(cluster, "ALTER DATABASE sidedb SET TIME ZONE 'Asia/Tokyo'")
    with getattr(cluster, f"connect_{endpoint}")() as connection:
        assert connection.info.parameter_status("TimeZone") == "Asia/Tokyo"


def test_a_default_role_needs_the_membership_at_each_login(cluster, user):
    execute(cluster, f"CREATE ROLE {user}_group ROLE {user}; ALTER ROLE {user} SET role = {user}_group")
    with connect(cluster, "primary", user) as connection:
        assert read_value(connection, "SELECT current_user") == f"{user}_group"
    execute(cluster, f"REVOKE {user}_group FROM {user}")
    with connect(cluster, "primary", user) as connection:
        assert read_value(connection, "SELECT current_user") == user
        with pytest.raises(errors.ProgramLimitExceeded):
            connection.execute(f"ALTER ROLE {user} SET app.text = '{'x' * 10000}'")


def test_an_open_change_of_defaults_does_not_undo_a_limit(cluster, user):
    with connect(cluster, "primary", user) as connection, connection.transaction():
        connection.execute(f"ALTER ROLE {user} SET app.tenant = 7")
        execute(cluster, f"ALTER ROLE {user} CONNECTION LIMIT 0")
    assert try_connect(cluster, "primary", user) is None


@pytest.mark.parametrize("target", ["ROLE {}", "DATABASE sidedb"])
def test_a_limit_counts_the_sessions_of_all_endpoints(cluster, user, target):
    execute(cluster, f"ALTER {target.format(user)} CONNECTION LIMIT 3")
    endpoints = ["primary", "scan", "scan"]
    with contextlib.ExitStack() as stack, concurrent.futures.ThreadPoolExecutor(9) as pool:
        for endpoint in endpoints:
            stack.enter_context(wait_until(lambda name=endpoint: try_connect(cluster, name, user), "a login"))
        assert [try_connect(cluster, endpoint, user) for endpoint in endpoints] == [None] * 3
        execute(cluster, "SELECT 'superusers have no limit'")
        stack.close()
        connections = list(filter(None, pool.map(lambda name: try_connect(cluster, name, user), endpoints * 3)))
        for connection in connections:
            connection.close()
        assert len(connections) <= 3


def test_a_resumed_session_keeps_its_defaults_and_exceeds_a_later_limit(cluster, user):
    execute(cluster, f"ALTER ROLE {user} SET lock_timeout = '3s'")
    with connect(cluster, "stable-primary", user) as connection:
        execute(cluster, f"ALTER ROLE {user} SET lock_timeout = '4s'; ALTER ROLE {user} CONNECTION LIMIT 0")
        replace_primary(cluster)
        assert read_value(connection, "SHOW lock_timeout") == "3s"
        assert try_connect(cluster, "stable-primary", user) is None
