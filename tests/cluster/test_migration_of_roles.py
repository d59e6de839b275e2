"""After docs/migration.md, a role has the same rules as in the source."""

import psycopg
import pytest
from cluster.test_migration import run_guide
from support.backups import SMALL_CLUSTER
from support.sql_results import run_simple_query


@pytest.fixture
def migrate(create_cluster, postgres, tmp_path):
    def migrate_database(name, schema):
        with postgres.connect() as connection:
            connection.execute(f"CREATE DATABASE {name}")
        source_url = psycopg.conninfo.make_conninfo(postgres.url, dbname=name)
        with psycopg.connect(source_url, autocommit=True) as source:
            source.execute(schema)
        cluster = create_cluster(*SMALL_CLUSTER)
        try:
            run_guide(source_url, cluster, tmp_path)
        except AssertionError as error:
            pytest.fail(str(error))
        with cluster.connect_primary() as primary:
            primary.execute(f"ALTER ROLE {name} PASSWORD 'password'")
        source = psycopg.connect(source_url, user=name, autocommit=True)
        return source, cluster.connect_primary(user=name, password="password")

    return migrate_database


def test_membership_without_set_does_not_make_a_superuser(migrate):
    schema = """
        CREATE ROLE root SUPERUSER; CREATE USER developer; GRANT root TO developer WITH SET FALSE;
        CREATE TABLE rates AS SELECT 1 AS price"""
    source, target = migrate("developer", schema)
    with source, target:
        for connection in (source, target):
            assert run_simple_query(connection, "SET ROLE root").sqlstate == "42501"


def test_role_keeps_its_search_path(migrate):
    schema = """
        CREATE USER application; CREATE SCHEMA tenant; GRANT USAGE ON SCHEMA tenant TO application;
        CREATE TABLE public.rates AS SELECT 1 AS price; CREATE TABLE tenant.rates AS SELECT 2 AS price;
        GRANT SELECT ON public.rates, tenant.rates TO application; ALTER ROLE application SET search_path = tenant;
        REVOKE TEMP ON DATABASE application FROM PUBLIC; ALTER DATABASE application SET TimeZone = 'Europe/Oslo'"""
    source, target = migrate("application", schema)
    with source, target:
        for connection in (source, target):
            assert connection.execute("TABLE rates").fetchall() == [(2,)]
            assert connection.execute("SHOW TimeZone").fetchall() == [("Europe/Oslo",)]
            assert run_simple_query(connection, "CREATE TEMP TABLE drafts (id int)").sqlstate == "42501"
