"""MAINTAIN allows REFRESH MATERIALIZED VIEW, which still runs as the view's owner."""

import pytest
from psycopg import errors


@pytest.fixture
def connection(connect):
    """Its transaction is rolled back. The materialized view `totals` is outdated."""
    connection = connect()
    connection.execute("""BEGIN; CREATE ROLE view_owner; CREATE ROLE maintainer; GRANT SELECT ON cells TO view_owner;
        CREATE FUNCTION get_label() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN lower(current_user::varchar); END';
        CREATE MATERIALIZED VIEW totals AS SELECT sum(value) AS total, get_label() FROM cells;
        CREATE UNIQUE INDEX ON totals (total); ALTER MATERIALIZED VIEW totals OWNER TO view_owner;
        GRANT SELECT ON totals TO maintainer; GRANT CREATE ON SCHEMA public TO maintainer;
        UPDATE cells SET value = 1""")
    yield connection
    connection.execute("ROLLBACK")


@pytest.mark.parametrize("option", ["", "CONCURRENTLY"])
def test_maintainer_refreshes_as_the_owner(connection, option):
    connection.execute(f"""GRANT MAINTAIN ON totals TO maintainer; SET ROLE maintainer;
        CREATE FUNCTION lower(varchar) RETURNS text LANGUAGE sql AS $$ SELECT 'replaced' $$;
        REFRESH MATERIALIZED VIEW {option} totals""")
    assert connection.execute("TABLE totals").fetchall() == [(2, "view_owner")]
    assert connection.execute("SELECT lower('A'::varchar)").fetchone() == ("replaced",)
    connection.execute("REFRESH MATERIALIZED VIEW totals WITH NO DATA")
    assert connection.execute("SELECT matviewowner, ispopulated FROM pg_matviews").fetchall() == [("view_owner", False)]
    with pytest.raises(errors.InsufficientPrivilege):
        connection.execute("DROP MATERIALIZED VIEW totals")


def test_refresh_needs_maintain(connection):
    connection.execute("GRANT ALL ON totals TO maintainer; REVOKE MAINTAIN ON totals FROM maintainer")
    with pytest.raises(errors.InsufficientPrivilege):
        connection.execute("SET ROLE maintainer; REFRESH MATERIALIZED VIEW totals")


@pytest.mark.parametrize("connect", ["sidedb"], indirect=True)
def test_refresh_ignores_the_temporary_views_of_a_maintainer(connection):
    """PostgreSQL would run the temporary view's function as the owner."""
    connection.execute("""CREATE FUNCTION count_cells() RETURNS bigint LANGUAGE plpgsql
            AS 'BEGIN RETURN (SELECT count(*) FROM cells); END';
        CREATE MATERIALIZED VIEW counts AS SELECT count_cells(); GRANT MAINTAIN, SELECT ON counts TO maintainer;
        SET ROLE maintainer; CREATE TEMPORARY VIEW cells AS SELECT 7 AS id; SAVEPOINT before_refresh""")
    with pytest.raises(errors.UndefinedTable):
        connection.execute("REFRESH MATERIALIZED VIEW counts")
    connection.execute("""ROLLBACK TO before_refresh; RESET ROLE; ALTER FUNCTION count_cells SET search_path = public;
        INSERT INTO public.cells VALUES (3, 30); SET ROLE maintainer; REFRESH MATERIALIZED VIEW counts""")
    assert connection.execute("TABLE counts").fetchall() == [(3,)]
    assert connection.execute("TABLE cells").fetchall() == [(7,)]
