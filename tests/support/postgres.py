"""A private PostgreSQL server: the reference for SQL results."""

import contextlib
import os
import shutil
import tempfile

import psycopg

from support.cluster import run_program, run_psql
from support.ports import reserve_ports


class Postgres:
    def __init__(self, url):
        self.url = url

    def connect(self, **options):
        return psycopg.connect(self.url, **{"autocommit": True, **options})


def grant_directory_to_server(directory):
    """Returns the command prefix under which PostgreSQL's programs can run and write to directory."""
    if os.geteuid() != 0:
        return []
    # PostgreSQL refuses to run as root. The capability lets it execute binaries under a private directory.
    shutil.chown(directory, "nobody")
    user_options = ["--reuid=nobody", "--regid=nogroup", "--clear-groups"]
    return ["setpriv", *user_options, "--inh-caps=+dac_override", "--ambient-caps=+dac_override"]


@contextlib.contextmanager
def run_postgres(uses_tcp=False):
    """Yields a Postgres with the builtin locale C.UTF-8 and time zone UTC, on a Unix socket or on a loopback port."""
    with tempfile.TemporaryDirectory(prefix="sidedb-postgres-") as directory, reserve_ports(1) as port:
        prefix = grant_directory_to_server(directory)
        data = f"--pgdata={directory}/data"
        locale = ["-E", "UTF8", "--locale=C", "--locale-provider=builtin", "--builtin-locale=C.UTF-8"]
        run_program(*prefix, "initdb", data, "--no-sync", "--auth=trust", "-U", "sidedb", *locale)
        options = f"-c listen_addresses= -c unix_socket_directories={directory} -c fsync=off -c timezone=UTC"
        url = f"postgresql://sidedb@/postgres?host={directory}"
        if uses_tcp:
            options += f" -c listen_addresses=127.0.0.1 -c port={port}"
            url = f"postgresql://sidedb@127.0.0.1:{port}/postgres"
        run_program(*prefix, "pg_ctl", "start", data, "--wait", f"--log={directory}/log", "-o", options)
        try:
            yield Postgres(url)
        finally:
            run_program(*prefix, "pg_ctl", "stop", data, "--mode=immediate")


def load_query_result(cluster, postgres, table, query, *options):
    """Loads the rows that query returns on PostgreSQL into SideDB."""
    path = cluster.directory / f"{table}.csv"
    path.write_text(run_psql(postgres.url, "-c", f"COPY ({query}) TO STDOUT CSV HEADER"))
    cluster.run_command("load", "--table", table, *options, path)
    path.unlink()
