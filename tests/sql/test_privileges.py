"""Roles and privileges behave as in PostgreSQL, on both endpoints."""

from pathlib import Path

import psycopg
import pytest
from support.sql_scripts import list_script_differences


def test_script_matches_postgres(cluster, postgres):
    script = Path(__file__).parent / "access/roles.sql"
    with postgres.connect() as reference, cluster.connect_primary() as primary, cluster.connect_scan() as scan:
        differences = list_script_differences(script, reference, primary, scan)
    assert not differences, "\n".join(differences)


@pytest.mark.parametrize(
    "statement",
    [
        "CREATE ROLE refused CREATEROLE",
        "CREATE ROLE refused VALID UNTIL '2100-01-01'",
        "CREATE ROLE refused CONNECTION LIMIT 3",
        "CREATE ROLE refused PASSWORD 'md50123456789abcdef0123456789abcdef'",
        "CREATE ROLE refused PASSWORD 'pässword'",
        "ALTER ROLE sidedb PASSWORD 'other'",
        "ALTER ROLE sidedb SET work_mem = '1GB'",
        "GRANT pg_read_all_data TO sidedb WITH ADMIN OPTION",
        "GRANT USAGE ON SCHEMA public TO sidedb WITH GRANT OPTION",
        "CREATE TABLE refused (id int); GRANT SELECT (id) ON refused TO PUBLIC",
        "GRANT EXECUTE ON FUNCTION now() TO PUBLIC",
        "CREATE ROLE guest; CREATE TABLE kept (); GRANT SELECT ON kept TO guest; SET ROLE guest; DROP OWNED BY guest",
        "REVOKE CONNECT ON DATABASE sidedb FROM PUBLIC",
    ],
)
def test_other_forms_are_refused(cluster, statement):
    with cluster.connect_primary() as connection, pytest.raises(psycopg.errors.FeatureNotSupported):
        connection.execute(statement)


@pytest.mark.xfail(strict=True, raises=psycopg.errors.SyntaxError, reason="the parser lacks these membership options")
@pytest.mark.parametrize("statement", ["GRANT a TO b WITH ADMIN TRUE", "REVOKE SET OPTION FOR a FROM b"])
def test_newer_membership_options_are_refused(cluster, statement):
    with cluster.connect_primary() as connection, pytest.raises(psycopg.errors.FeatureNotSupported):
        connection.execute(statement)
