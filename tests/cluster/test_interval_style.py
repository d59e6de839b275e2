"""DDL of a large table runs on other nodes, but follows the session's IntervalStyle."""

import psycopg
import pytest


@pytest.fixture
def connection(cluster, administrator):
    administrator.execute("DROP TABLE IF EXISTS legs; CREATE TABLE legs (id int PRIMARY KEY, duration interval)")
    records = "".join(f"{index},1 day\n" for index in range(25_000))
    cluster.run_command("load", "--table=legs", "-", input="id,duration\n" + records)
    administrator.execute("SET IntervalStyle = iso_8601")
    return administrator


def test_check_is_validated_in_the_style_of_the_session(connection):
    with pytest.raises(psycopg.errors.CheckViolation):
        connection.execute("ALTER TABLE legs ADD CHECK (duration::text = '1 day')")
    connection.execute("ALTER TABLE legs ADD CHECK (duration::text = 'P1D')")


def test_type_change_uses_the_style_of_the_session(connection):
    connection.execute("ALTER TABLE legs ALTER duration TYPE text")
    assert connection.execute("SELECT DISTINCT duration FROM legs").fetchall() == [("P1D",)]
