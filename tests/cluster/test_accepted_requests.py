"""Valid requests that earlier versions refused, and that need a scan worker, a loader or a client program."""

import contextlib
import select
import socket
import socketserver
from concurrent.futures import ThreadPoolExecutor

import pytest
import tomllib
from psycopg import errors
from psycopg.conninfo import make_conninfo
from support.backups import SMALL_CLUSTER, load_csv
from support.cluster import run_program, run_psql, wait_until

RETRYABLE_EXIT_CODE = 75


def test_scan_prepares_a_statement_with_enum_parameters(cluster, administrator):
    administrator.execute("""CREATE TYPE mood AS ENUM ('tense', 'calm');
        CREATE TABLE moods AS SELECT unnest(enum_range(NULL::mood)) AS mood""")
    with cluster.connect_scan() as scan:
        scan.execute("PREPARE find_mood (mood, mood[]) AS SELECT mood FROM moods WHERE mood > $1 AND mood = ANY ($2)")
        assert scan.execute("EXECUTE find_mood ('tense', '{calm,tense}')").fetchall() == [("calm",)]
        with pytest.raises(errors.UndefinedObject):
            scan.execute("PREPARE find_other (missing) AS SELECT $1")


def test_large_create_table_as_takes_parameters(administrator):
    administrator.execute("CREATE TABLE numbers AS SELECT generate_series(1, 3000) AS n")
    administrator.execute("SET sidedb.statement_row_budget = 1000")
    creation = "CREATE TABLE labels AS SELECT %s || n AS label FROM numbers WHERE n > %s"
    assert administrator.execute(creation, ["n", 1000]).rowcount == 2000
    assert administrator.execute("SELECT min(label), max(label) FROM labels").fetchone() == ("n1001", "n3000")


def test_load_computes_a_concatenation_with_an_integer(cluster, administrator):
    administrator.execute("""CREATE TABLE crates (id int, label text GENERATED ALWAYS AS ('#' || id) STORED);
        CREATE UNIQUE INDEX ON crates ((id || label))""")
    load_csv(cluster, "crates", "id", [(7,), (8,)])
    assert administrator.execute("SELECT label FROM crates WHERE id || label = '7#7'").fetchall() == [("#7",)]


def test_read_only_transaction_copies_into_a_temporary_table(administrator):
    administrator.execute("CREATE TEMPORARY TABLE selection (id int); SET default_transaction_read_only = on")
    with administrator.cursor().copy("COPY selection FROM STDIN") as copy:
        copy.write_row([1])
    assert administrator.execute("TABLE selection").fetchall() == [(1,)]


def test_assignment_to_a_jsonb_subscript_is_named_as_unsupported(administrator):
    with pytest.raises(errors.FeatureNotSupported, match="subscript of type jsonb"):
        administrator.execute("DO $$ DECLARE document jsonb; BEGIN document['key'] := '1'; END $$")


def test_dump_creates_its_database_and_a_table_before_the_default_that_names_it(cluster, administrator):
    url = make_conninfo(cluster.primary_url, dbname="dumped")
    administrator.execute("CREATE DATABASE dumped")
    function = "get_table(name regclass DEFAULT 'public.ports') RETURNS regclass LANGUAGE sql AS 'SELECT name'"
    run_psql(url, "-c", f"CREATE TABLE ports (id int); CREATE FUNCTION {function}")
    dump = run_program("pg_dump", url, "--create", "--no-owner").stdout
    run_psql(cluster.primary_url, input=dump.replace(" dumped", " restored"))
    assert run_psql(make_conninfo(url, dbname="restored"), "-Atc", "SELECT get_table()") == "ports\n"


class ForwardingHandler(socketserver.BaseRequestHandler):
    """Calls prepare_connection() of its server, and then forwards the connection to its target_address."""

    def handle(self):
        self.server.prepare_connection()
        with socket.create_connection(self.server.target_address) as target, contextlib.suppress(ConnectionError):
            peers = {self.request: target, target: self.request}
            while data := (source := select.select(list(peers), [], [])[0][0]).recv(65536):
                peers[source].sendall(data)


def test_export_of_a_table_that_is_truncated_before_its_hold_can_be_retried(create_cluster, tmp_path):
    """The export reads the catalog from the log, and then asks the primary for a hold through a proxy.

    The cluster has no standby, so every request for a hold passes the proxy and follows a TRUNCATE.
    """
    cluster = create_cluster(*SMALL_CLUSTER)
    cluster_text = cluster.cluster_file.read_text()
    (primary,) = (node for node in tomllib.loads(cluster_text)["node"] if node["role"] == "primary")
    proxy_file = cluster.directory / "proxy.toml"

    def is_hold_refused():
        """False if a request has timed out, which is retryable too."""
        arguments = ["--cluster", proxy_file, "--table=exported", f"--to=file://{tmp_path}"]
        result = run_program(cluster.executable, "export", *arguments, check=False)
        assert result.returncode == RETRYABLE_EXIT_CODE, result.stderr
        return "was replaced or dropped" in result.stderr

    with (
        cluster.connect_primary() as administrator,
        socketserver.TCPServer(("127.0.0.1", 0), ForwardingHandler) as proxy,
        ThreadPoolExecutor() as pool,
    ):
        administrator.execute("CREATE TABLE exported (id int)")
        proxy.target_address = (primary["host"], primary["port"])
        proxy.prepare_connection = lambda: administrator.execute("TRUNCATE exported")
        proxy_file.write_text(
            cluster_text.replace(f"port = {primary['port']}\n", f"port = {proxy.server_address[1]}\n")
        )
        pool.submit(proxy.serve_forever)
        try:
            wait_until(is_hold_refused, "the primary refuses the hold")
        finally:
            proxy.shutdown()


@pytest.mark.parametrize("column_type", ["bigint", "numeric"])
def test_large_read_only_insert_advances_only_temporary_sequences(administrator, column_type):
    source, sequence = f"{column_type}_source", f"{column_type}_sequence"
    administrator.execute(f"""CREATE TABLE {source} AS SELECT generate_series(1, 3000) AS n; CREATE SEQUENCE {sequence};
        CREATE TEMPORARY TABLE drafts (id {column_type} DEFAULT nextval('{sequence}'), draft_number serial, n int)""")
    administrator.execute("SET sidedb.statement_row_budget = 1000; SET default_transaction_read_only = on")
    # The grouping exceeds the budget before the primary evaluates a default.
    with pytest.raises(errors.ReadOnlySqlTransaction, match="nextval"):
        administrator.execute(f"INSERT INTO drafts (n) SELECT n FROM {source} GROUP BY n")
    assert administrator.execute(f"INSERT INTO drafts (id, n) SELECT n, n FROM {source} GROUP BY n").rowcount == 3000
    administrator.execute("SET default_transaction_read_only = off")
    assert administrator.execute(f"SELECT nextval('{sequence}')").fetchone() == (1,)
