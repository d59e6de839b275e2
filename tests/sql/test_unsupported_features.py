"""What the primary does not implement is refused by name, and its limits give errors instead of crashes."""

import pytest
from support.sql_results import run_simple_query

UNSUPPORTED_STATEMENTS = {
    "PREPARE TRANSACTION 'x'": "two-phase commit",
    "COPY t FROM STDIN WHERE a > 1": "WHERE",
    "DECLARE c BINARY CURSOR FOR SELECT 1": "BINARY",
    "CREATE VIEW v AS TABLE t WITH CHECK OPTION": "WITH CHECK OPTION",
    "CREATE RECURSIVE VIEW v (a) AS SELECT 1": "RECURSIVE VIEW",
    "CREATE TABLE u (a int PRIMARY KEY DEFERRABLE)": "DEFERRABLE",
    "CREATE TABLE u (a int, PRIMARY KEY (a) DEFERRABLE)": "DEFERRABLE",
    "CREATE TABLE u (a int) PARTITION BY RANGE (a)": "PARTITION BY",
    "CREATE TABLE u (a macaddr)": "macaddr",
    "CREATE TABLE u (a jsonb PRIMARY KEY)": "jsonb",
    "CREATE INDEX ON t USING hash (b)": "hash",
    "CREATE TABLE u (a int[]); UPDATE u SET a[1:2] = '{1,2}'": "slice",
    "CREATE SEQUENCE s CYCLE": "CYCLE",
    "SELECT * FROM pg_stat_bgwriter": "system catalog",
    "SELECT b AS x, b AS y FROM t GROUP BY ROLLUP (x, y)": "grouping sets",
    "SELECT a FROM t ORDER BY a USING <": "USING",
    "SELECT a FROM t ORDER BY a FETCH FIRST ROW WITH TIES": "WITH TIES",
    "UPDATE t SET (a, b) = ROW(v.*) FROM (VALUES (1, 'x')) v": "* in a row constructor",
    "CREATE TABLE u (a t)": "row type",
    "CREATE TABLE u (a int) WITH (oids)": "OIDS",
    'CREATE TABLE u (a text COLLATE "POSIX")': "POSIX",
    "VACUUM (ONLY_DATABASE_STATS) t": "only_database_stats",
    "SET restrict_nonsystem_relation_kind = view": "restrict_nonsystem_relation_kind",
    "SELECT 'a=r/b'::aclitem": "aclitem",
    "SELECT pg_typeof(array_agg(t)) FROM t": "array of rows",
    "SELECT xmin FROM t": "xmin",
    "SELECT current_time": "time",
}


@pytest.fixture(scope="module")
def connection(cluster):
    with cluster.connect_primary() as primary:
        primary.execute("CREATE TABLE t (a int PRIMARY KEY, b text)")
        yield primary


@pytest.mark.parametrize(("statement", "feature"), UNSUPPORTED_STATEMENTS.items())
def test_statement_is_refused_with_feature_name(connection, statement, feature):
    outcome = run_simple_query(connection, statement)
    assert outcome.sqlstate == "0A000", outcome
    assert feature in outcome.message


@pytest.mark.parametrize(
    ("statement", "sqlstate"),
    [
        ("UPDATE ranks SET id = id + 1", "0A000"),
        ("UPDATE ranks SET position = position + 1", "0A000"),
        ("UPDATE ranks SET id = id + 1 WHERE id < 3", "0A000"),
        ("UPDATE ranks SET id = id + 2 WHERE id < 3", "23505"),
        ("UPDATE ranks SET position = 9", "23505"),
        ("UPDATE ranks SET position = 3", "23505"),
        ("UPDATE ranks SET id = 3", "23505"),
        ("UPDATE ranks SET position = position + 2 WHERE id < 3", "23505"),
        (
            "WITH w AS (UPDATE ranks SET position = 8 WHERE id = 1 RETURNING position) "
            "INSERT INTO ranks VALUES (1, 7) ON CONFLICT (id) DO UPDATE SET position = (TABLE w)",
            "0A000",
        ),
    ],
)
def test_write_whose_outcome_depends_on_the_order_is_refused(connection, statement, sqlstate):
    with connection.transaction(force_rollback=True):
        connection.execute("CREATE TABLE ranks (id int PRIMARY KEY, position int UNIQUE)")
        connection.execute("INSERT INTO ranks VALUES (3, 3), (2, 2), (1, 1)")
        assert run_simple_query(connection, statement).sqlstate == sqlstate


@pytest.mark.parametrize(
    "statement",
    [
        "SELECT 1" + " + 1" * 200_000,
        "SELECT " + "NOT " * 5000 + "true",
        "SELECT " + "abs(" * 2000 + "1" + ")" * 2000,
        "SELECT 1, 2" + " UNION SELECT 1, 2" * 50_000,
        "SELECT " + "(" * 40 + "(random() > 0)" + " BETWEEN false AND true)" * 40,
    ],
    ids=["addition", "negation", "calls", "unions", "shared operands"],
)
def test_excessive_nesting_is_refused(connection, statement):
    assert run_simple_query(connection, statement).sqlstate == "54001"


def test_nesting_within_the_limit_and_long_lists_are_accepted(connection):
    assert connection.execute("SELECT random() * 0" + " + 1" * 450).fetchone() == (450,)
    assert connection.execute("SELECT " + "NOT " * 950 + "random() < 1").fetchone() == (True,)
    assert connection.execute("SELECT count(*) FROM t WHERE a = -1" + " OR a = -2" * 20_000).fetchone() == (0,)


def test_row_budget_names_the_scan_endpoint(create_cluster):
    with create_cluster(settings=["statement_row_budget=100"]).connect_primary() as primary:
        primary.execute("CREATE TABLE t (a int PRIMARY KEY, b int, c int); CREATE INDEX ON t (b, c)")
        primary.execute("INSERT INTO t VALUES " + ", ".join(f"({i}, {i % 2}, {i})" for i in range(1000)))
        primary.execute("SET sidedb.offload = off")
        for statement in ["SELECT count(*) FROM t", "UPDATE t SET c = 0 WHERE b = 1", "SELECT * FROM t WHERE c = 5"]:
            outcome = run_simple_query(primary, statement)
            assert outcome.sqlstate == "54000" and "scan endpoint" in outcome.message
        assert primary.execute("SELECT max(a) FROM t").fetchall() == [(999,)]
        assert primary.execute("SELECT a FROM t WHERE b = 0 ORDER BY c DESC LIMIT 2").fetchall() == [(998,), (996,)]


@pytest.mark.parametrize("connect", ["sidedb", "postgres"], indirect=True)
def test_regclass_literal_in_a_default_blocks_drop_table(connect):
    connection = connect()
    connection.execute("BEGIN; CREATE TABLE audit_entries (table_oid bigint DEFAULT 'cells'::regclass::oid)")
    assert run_simple_query(connection, "DROP TABLE cells").sqlstate == "2BP01"


def test_repeatable_read_scan_takes_its_snapshot_after_lock(cluster):
    with cluster.connect_primary() as writer, cluster.connect_scan() as reader:
        writer.execute("CREATE TABLE locked_rows (id int)")
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; LOCK locked_rows IN ACCESS SHARE MODE")
        writer.execute("INSERT INTO locked_rows VALUES (1)")
        assert reader.execute("SELECT id FROM locked_rows").fetchall() == [(1,)]
