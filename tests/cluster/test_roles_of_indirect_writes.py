"""A foreign key's action runs as the child's owner."""

import pytest


@pytest.fixture(scope="module")
def guest(cluster):
    with cluster.connect_primary() as administrator:
        administrator.execute("CREATE USER guest PASSWORD 'password'; GRANT CREATE ON SCHEMA public TO guest")
    with cluster.connect_primary(user="guest", password="password") as connection:
        yield connection


def test_cascade_evaluates_current_user_in_a_check_as_the_owner(administrator, guest):
    guest.execute("""
        CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES (1);
        CREATE TABLE child (id int REFERENCES parent ON UPDATE CASCADE CHECK (current_user = 'guest'));
        INSERT INTO child VALUES (1)""")
    administrator.execute("UPDATE parent SET id = 2")
    assert guest.execute("TABLE child").fetchall() == [(2,)]
