from pathlib import Path

import pytest
from support.cluster import run_psql
from support.postgres import Postgres, run_postgres


@pytest.fixture(scope="module")
def reference(cluster):
    """A PostgreSQL database with the name of the cluster's. Both have the objects of schema.sql."""
    with run_postgres(uses_tcp=True) as server:
        run_psql(server.url, "-c", "CREATE DATABASE sidedb")
        database = Postgres(server.url.removesuffix("postgres") + "sidedb")
        run_psql(database.url, "-c", "ALTER SCHEMA public OWNER TO sidedb")
        for url in (database.url, cluster.primary_url):
            run_psql(url, "-f", Path(__file__).parent / "schema.sql")
        yield database


@pytest.fixture(params=["primary", "scan"])
def endpoint_url(request, cluster):
    return cluster.primary_url if request.param == "primary" else cluster.scan_url
