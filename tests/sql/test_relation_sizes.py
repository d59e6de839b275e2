"""The size functions and pg_class show what page servers store."""

import psycopg
import pytest
from support.cluster import run_psql, wait_until
from support.postgres import load_query_result

ROW_COUNT = 30_000
SIZES = """SELECT pg_table_size('notes'), pg_relation_size('notes_owner_idx'), pg_indexes_size('notes'),
    pg_total_relation_size('notes'), pg_database_size(current_database())"""


@pytest.fixture(scope="module", params=["primary", "scan"])
def connection(request, cluster, postgres):
    with cluster.connect_primary() as primary:
        primary.execute("""DROP TABLE IF EXISTS notes CASCADE;
            CREATE TABLE notes (id int PRIMARY KEY, owner int, body text);
            CREATE INDEX ON notes (owner); CREATE VIEW bodies AS SELECT body FROM notes""")
    rows = f"SELECT n AS id, n % 99 AS owner, md5(n::text) AS body FROM generate_series(1, {ROW_COUNT}) n"
    load_query_result(cluster, postgres, "notes", rows)
    with getattr(cluster, f"connect_{request.param}")() as endpoint:
        yield endpoint


def test_sizes_count_one_copy(connection):
    table_bytes, index_bytes, indexes_bytes, total_bytes, database_bytes = connection.execute(SIZES).fetchone()
    assert 16 * ROW_COUNT <= table_bytes < 64 * ROW_COUNT
    assert 0 < index_bytes == indexes_bytes < table_bytes
    assert table_bytes + index_bytes == total_bytes <= database_bytes


def test_row_counts_need_no_analyze(connection):
    query = "SELECT relname, reltuples FROM pg_class WHERE relname IN ('notes', 'notes_pkey', 'bodies')"
    assert dict(connection.execute(query).fetchall()) == {"notes": ROW_COUNT, "notes_pkey": ROW_COUNT, "bodies": -1}


def test_arguments_without_storage(connection):
    query = "SELECT pg_table_size('bodies'), pg_relation_size('notes', 'fsm'), pg_table_size(4000000000)"
    assert connection.execute(query).fetchone() == (0, 0, None)
    with pytest.raises(psycopg.errors.InvalidParameterValue):
        connection.execute("SELECT pg_relation_size('notes', 'other')")
    with pytest.raises(psycopg.errors.InvalidCatalogName):
        connection.execute("SELECT pg_database_size('other')")


def test_new_rows_count_and_psql_lists_the_size(cluster):
    with cluster.connect_primary() as primary:
        with primary.transaction():
            primary.execute("CREATE TABLE fresh AS SELECT generate_series(1, 1000) AS id")
            assert primary.execute("SELECT pg_table_size('fresh')").fetchone() == (0,)
        query = "SELECT reltuples FROM pg_class WHERE oid = 'fresh'::regclass"
        wait_until(lambda: primary.execute(query).fetchone() == (1000,), "the row count")
    url = cluster.run_command("url", "primary").stdout.strip()
    assert " kB" in run_psql(url, "-c", r"\dt+ fresh")
