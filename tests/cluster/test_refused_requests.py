"""Valid requests that fail. docs/known-issues.md lists them, and some have their test beside those of their feature."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors
from psycopg.conninfo import make_conninfo
from support.backups import SMALL_CLUSTER, load_csv
from support.cluster import run_cluster, run_program, wait_until
from support.known_bugs import check_exit_code, check_result, mark_known_bug
from support.loading import read_since_option
from support.sql_results import run_prepared_statement, run_simple_query


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    settings = ["load_revert_seconds=86400", f"scan_worker.memory_bytes={128 << 20}"]
    with run_cluster(tmp_path_factory.mktemp("cluster"), *SMALL_CLUSTER, settings=settings) as started_cluster:
        yield started_cluster


@pytest.fixture
def primary(administrator):
    """The table `cells` has the rows (1, 10), (2, 10) and (3, 10)."""
    administrator.execute("""DROP TABLE IF EXISTS cells; CREATE TABLE cells (id int PRIMARY KEY, value int);
        INSERT INTO cells VALUES (1, 10), (2, 10), (3, 10)""")
    return administrator


@pytest.fixture
def scan(cluster):
    with cluster.connect_scan() as connection:
        yield connection


@mark_known_bug("the row has the position of the large write, which has left it out")
def test_keep_newer_accepts_an_extract_from_the_time_of_a_large_write(cluster, primary):
    primary.execute("INSERT INTO cells SELECT generate_series(4, 2000), 10")
    with ThreadPoolExecutor() as pool, cluster.connect_primary() as writer, cluster.connect_primary() as holder:
        holder.execute("BEGIN; SELECT FROM cells WHERE id = 2000 FOR UPDATE")
        writer.execute("SET sidedb.statement_row_budget = 1000")
        write = pool.submit(writer.execute, "UPDATE cells SET value = 11 WHERE value = 10")
        wait_until(lambda: '"sealed"' in cluster.run_command("loads list", "--json").stdout, "the load is sealed")
        primary.execute("DELETE FROM cells WHERE id = 1500")
        options = ["--table=cells", "--on-conflict=keep-newer", read_since_option(cluster)]
        holder.execute("COMMIT")
        assert write.result().rowcount == 1999
    check_exit_code(cluster.run_command("load", *options, "-", input="id,value\n1500,0\n", check=False), "large write")


@mark_known_bug("the first revert has restored the values of the earlier load")
def test_loads_are_reverted_in_reverse_order(cluster, primary):
    for label, value in [("earlier", 20), ("later", 30)]:
        load_csv(cluster, "cells", "id,value", [(1, value)], f"--label={label}", "--on-conflict=replace")
    cluster.run_command("loads revert", "later")
    check_exit_code(cluster.run_command("loads revert", "earlier", check=False), "Revert the later revert")
    assert primary.execute("SELECT value FROM cells WHERE id = 1").fetchone() == (10,)


@mark_known_bug("any DDL makes a revert evaluate the older checks, and loaders run no PL/pgSQL")
def test_revert_ignores_an_older_check_with_a_function_after_unrelated_ddl(cluster, primary):
    primary.execute("""CREATE FUNCTION is_valid(int) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RETURN true; END';
        ALTER TABLE cells ADD CHECK (is_valid(value))""")
    load_csv(cluster, "cells", "id", [(1,)], "--label=deletion", "--mode=delete")
    primary.execute("CREATE INDEX ON cells (value)")
    check_exit_code(cluster.run_command("loads revert", "deletion", check=False), "is_valid")


@mark_known_bug("the text depends on extra_float_digits", errors.InvalidObjectDefinition)
@pytest.mark.parametrize("expression", ["value::float8::text", "'#' || value::float8"])
def test_index_has_the_text_of_a_float(primary, expression):
    primary.execute(f"CREATE INDEX ON cells (({expression}))")


@mark_known_bug("the error is not known to be one that PostgreSQL raises too", errors.FeatureNotSupported)
def test_others_catches_a_refusal_that_postgres_shares(primary):
    primary.execute("DO $$ BEGIN PERFORM count(*) FROM cells FOR UPDATE; EXCEPTION WHEN OTHERS THEN NULL; END $$")


@mark_known_bug("the value has the column's previous type", errors.DatatypeMismatch)
def test_row_variable_is_read_after_a_type_change(primary):
    primary.execute("""DO $$ DECLARE cell cells; BEGIN
        SELECT * INTO cell FROM cells; ALTER TABLE cells ALTER value TYPE bigint; PERFORM cell.id; END $$""")


@mark_known_bug("PL/pgSQL declares no variable for the result", errors.SyntaxError)
def test_polymorphic_function_has_a_result_variable(primary):
    body = "BEGIN $0 := $1; RETURN $0; END"
    primary.execute(f"CREATE FUNCTION copy_value(anyelement) RETURNS anyelement LANGUAGE plpgsql AS '{body}'")
    assert primary.execute("SELECT copy_value(1)").fetchone() == (1,)


@mark_known_bug("pg_authid is missing")
def test_pg_dumpall_dumps_the_cluster(cluster):
    check_exit_code(run_program("pg_dumpall", "--dbname", cluster.primary_url, check=False), '"pg_authid"')


@mark_known_bug("ALTER DATABASE is missing")
def test_dump_restores_the_owner_of_its_database(cluster, primary):
    primary.execute("CREATE DATABASE dumped")
    dump = run_program("pg_dump", make_conninfo(cluster.primary_url, dbname="dumped"), "--create").stdout
    command = ["psql", "--no-psqlrc", "--set=ON_ERROR_STOP=1", cluster.primary_url]
    check_exit_code(run_program(*command, input=dump.replace(" dumped", " restored"), check=False), "ALTER DATABASE")


@mark_known_bug("privileges are checked only for a bound statement", (errors.UndefinedColumn, errors.UndefinedTable))
@pytest.mark.parametrize("endpoint", ["primary", "scan"])
@pytest.mark.parametrize("query", ["SELECT missing FROM {}.accounts", "TABLE {}.missing"], ids=["column", "table"])
def test_missing_usage_precedes_an_unknown_name(cluster, primary, endpoint, query):
    name = f"private_{endpoint}_{query.split()[0]}"
    primary.execute(f"CREATE ROLE {name}; CREATE SCHEMA {name}; CREATE TABLE {name}.accounts (id int)")
    with getattr(cluster, f"connect_{endpoint}")() as connection:
        connection.execute(f"SET ROLE {name}")
        with pytest.raises(errors.InsufficientPrivilege):
            connection.execute(query.format(name))


@mark_known_bug("the query cannot run again", errors.SerializationFailure)
@pytest.mark.parametrize(
    "clauses",
    [
        "JOIN (WITH RECURSIVE r (n) AS (SELECT 10 UNION ALL SELECT n + 10 FROM r WHERE n < 50) TABLE r) u ON n = value",
        "WHERE value IN (SELECT value * n FROM cells c, generate_series(1, 2) n WHERE id = 1 FOR UPDATE OF c)",
    ],
    ids=["recursive", "locking"],
)
def test_load_does_not_fail_a_cursor_that_cannot_run_again(cluster, primary, clauses):
    query = f"SELECT id FROM cells {clauses} ORDER BY id FOR UPDATE OF cells"
    primary.execute(f"BEGIN; DECLARE c CURSOR FOR {query}; FETCH c")
    load_csv(cluster, "cells", "id,value", [(2, 20)], "--on-conflict=replace")
    assert primary.execute("FETCH ALL c").fetchall() == [(2,), (3,)]


@mark_known_bug("a scan learns the catalog at Execute")
def test_describe_of_a_scan_reports_changed_result_columns(primary, scan):
    scan.pgconn.prepare(b"outdated", b"TABLE cells")
    primary.execute("ALTER TABLE cells ADD note text")
    check_result(scan.pgconn.describe_prepared(b"outdated").error_field(ord("C")), b"0A000")


@mark_known_bug("the lateral join reads its whole input first")
def test_limit_stops_a_recursion_below_a_lateral_join(scan):
    recursion = "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 2000000000)"
    query = f"{recursion} SELECT m FROM r, generate_series(1, n) m LIMIT 3"
    outcome = run_simple_query(scan, f"SET statement_timeout = 1000; {query}")
    assert outcome.sqlstate in (None, "57014", "53200"), outcome.message
    check_result(outcome.rows, [(b"1",), (b"1",), (b"2",)])


@mark_known_bug("DuckDB hashes an outer join only on comparisons")
@pytest.mark.parametrize("condition", ["a.id IN (SELECT value FROM cells)", "(a.id = 1 OR 10 / b.value > 1)"])
def test_outer_join_with_a_subquery_or_a_failing_operand_is_hashed(primary, scan, condition):
    plan = scan.execute(f"EXPLAIN SELECT * FROM cells a LEFT JOIN cells b ON a.value = b.value AND {condition}")
    check_result("HASH_JOIN" in str(plan.fetchall()), True)


@mark_known_bug("each thread pins several vectors of 2,048 rows", errors.OutOfMemory)
def test_grouping_with_very_wide_maximums_spills(scan):
    groups = "SELECT max(lpad(i::text, 48000)) AS v FROM generate_series(1, 5000) i GROUP BY i"
    assert scan.execute(f"SELECT count(*) FROM ({groups}) g WHERE length(v) > 0").fetchone() == (5000,)


@mark_known_bug("a write to a temporary table makes the commit validate the reads", errors.SerializationFailure)
def test_serializable_read_only_transaction_commits_after_writing_a_temporary_table(cluster, primary):
    with cluster.connect_primary() as reader:
        reader.execute("CREATE TEMPORARY TABLE selection (value int)")
        reader.execute("BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY; INSERT INTO selection SELECT value FROM cells")
        primary.execute("UPDATE cells SET value = 11")
        reader.execute("COMMIT")


@mark_known_bug("the concatenation with an oid is not known to be immutable", errors.InvalidObjectDefinition)
def test_index_has_the_concatenation_of_text_and_an_oid(primary):
    primary.execute("CREATE INDEX ON cells (('#' || value::oid))")


@mark_known_bug("Describe does not check the statement that EXECUTE names")
def test_describe_of_a_prepared_execute_reports_changed_result_columns(primary):
    primary.execute("PREPARE read_cells AS TABLE cells")
    primary.pgconn.prepare(b"outdated", b"EXECUTE read_cells")
    primary.execute("ALTER TABLE cells ADD note text")
    check_result(primary.pgconn.describe_prepared(b"outdated").error_field(ord("C")), b"0A000")


@mark_known_bug("ownership allows REFRESH regardless of the owner's privileges")
def test_owner_cannot_refresh_after_revoking_its_maintain_privilege(primary):
    primary.execute("""CREATE ROLE view_owner; CREATE MATERIALIZED VIEW constants AS SELECT 1 AS id;
        ALTER MATERIALIZED VIEW constants OWNER TO view_owner""")
    primary.execute("SET ROLE view_owner; REVOKE MAINTAIN ON constants FROM view_owner")
    outcome = run_simple_query(primary, "REFRESH MATERIALIZED VIEW constants")
    assert outcome.sqlstate in (None, "42501"), outcome.message
    check_result(outcome.sqlstate, "42501")


@mark_known_bug("the prepared statement has no parameters, so Bind fails")
def test_materialized_view_with_a_parameter_is_named_as_unsupported(primary):
    outcome = run_prepared_statement(primary, "CREATE MATERIALIZED VIEW parameterized AS SELECT $1::int", ["1"])
    assert outcome.sqlstate in ("08P01", "0A000"), outcome.message
    check_result(outcome.sqlstate, "0A000")


@mark_known_bug("the statement fails without waiting for the table lock", errors.InvalidColumnReference)
def test_on_conflict_waits_for_an_uncommitted_unique_index(cluster, primary):
    primary.execute("UPDATE cells SET value = id")
    primary.execute("BEGIN; CREATE UNIQUE INDEX ON cells (value)")
    with cluster.connect_primary() as writer:
        writer.execute("SET lock_timeout = 100")
        with pytest.raises(errors.LockNotAvailable):
            writer.execute("INSERT INTO cells VALUES (4, 1) ON CONFLICT (value) DO NOTHING")
    primary.execute("ROLLBACK")
