import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg.conninfo import make_conninfo
from support.cluster import FORCED_SETTINGS, run_program


@pytest.fixture(scope="module")
def cluster(cluster, postgres):
    """PostgreSQL must restore the dump of the schema that the module leaves."""
    yield cluster
    if FORCED_SETTINGS:
        return
    dump = run_program("pg_dump", cluster.primary_url, "--schema-only", "--no-owner", "--no-privileges").stdout
    with postgres.connect() as connection:
        connection.execute("CREATE DATABASE restored_schema TEMPLATE template0")
    errors = run_program(
        "psql", "--no-psqlrc", make_conninfo(postgres.url, dbname="restored_schema"), input=dump
    ).stderr
    assert "ERROR" not in errors, errors


@pytest.fixture(params=["sidedb", "postgres"])
def connect(request, cluster, postgres):
    """Opens sessions on a server whose table `cells` has the rows (1, 10) and (2, 20)."""
    open_connection = cluster.connect_primary if request.param == "sidedb" else postgres.connect
    with open_connection() as connection:
        connection.execute("DROP TABLE IF EXISTS cells CASCADE; CREATE TABLE cells (id int PRIMARY KEY, value int)")
        connection.execute("INSERT INTO cells VALUES (1, 10), (2, 20)")
    with contextlib.ExitStack() as stack:
        yield lambda **options: stack.enter_context(contextlib.closing(open_connection(**options)))


@pytest.fixture
def executor():
    pool = ThreadPoolExecutor()
    yield pool
    pool.shutdown(wait=False)
