"""The system catalogs, read with SQL, psql and SQLAlchemy, show what PostgreSQL's do for the same schema."""

from pathlib import Path

import psycopg
import pytest
import sqlalchemy
from support.cluster import run_psql
from support.sql_results import run_simple_query
from support.sql_scripts import list_script_differences

PSQL_COMMANDS = r"""
    \d
    \dt
    \dt archive.*
    \di
    \dv
    \ds
    \dn
    \l sidedb
    \du
    \df
    \df split_part
    \dT
    \dD
    \dm
    \dp
    \dy
    \d customers
    \d orders
    \d+ customers
    \d+ orders
    \d archive.*
    \d totals
    \d tickets
    \d orders_id_seq
    \d+ orders_customer_id_total_idx
"""


def test_catalog_queries_match_postgres(cluster, reference):
    with reference.connect() as expected, cluster.connect_primary() as primary, cluster.connect_scan() as scan:
        differences = list_script_differences(Path(__file__).parent / "catalog_queries.sql", expected, primary, scan)
    assert not differences, "\n".join(differences)


def test_scan_refuses_the_last_value_of_a_used_sequence(cluster):
    query = "SELECT {} FROM pg_sequences WHERE sequencename = 'vouchers'"
    with cluster.connect_primary() as primary, cluster.connect_scan() as scan:
        primary.execute("CREATE SEQUENCE vouchers")
        try:
            assert scan.execute(query.format("last_value")).fetchall() == [(None,)]
            primary.execute("SELECT nextval('vouchers')")
            assert scan.execute(query.format("increment_by")).fetchall() == [(1,)]
            with pytest.raises(psycopg.errors.FeatureNotSupported, match="primary"):
                scan.execute(query.format("last_value"))
        finally:
            primary.execute("DROP SEQUENCE vouchers")


def test_each_system_relation_has_the_columns_that_it_declares(reference, endpoint_url):
    query = """SELECT table_schema || '.' || table_name, array_agg(column_name::text ORDER BY ordinal_position)
               FROM information_schema.columns WHERE table_schema IN ('pg_catalog', 'information_schema') GROUP BY 1"""
    with psycopg.connect(endpoint_url) as connection, reference.connect() as expected:
        relations = dict(connection.execute(query).fetchall())
        expected_relations = dict(expected.execute(query).fetchall())
        expected_relations["pg_catalog.pg_stat_activity"].append("node")
        assert set(relations) - set(expected_relations) == {"information_schema._not_null_constraints"}
        for name, columns in relations.items():
            assert [column.name for column in connection.execute(f"TABLE {name}").description] == columns
            assert columns == expected_relations.get(name, columns)


def test_psql_describes_objects_as_on_postgres(reference, endpoint_url):
    for command in PSQL_COMMANDS.strip().splitlines():
        assert run_psql(endpoint_url, input=command) == run_psql(reference.url, input=command), command


def reflect_schema(url, schema):
    engine = sqlalchemy.create_engine("postgresql+psycopg://", creator=lambda: psycopg.connect(url))
    inspector = sqlalchemy.inspect(engine)
    result = {"schemas": inspector.get_schema_names(), "default_schema": inspector.default_schema_name}
    for kind in ("table_names", "view_names", "sequence_names", "materialized_view_names", "enums", "domains"):
        result[kind] = sorted(getattr(inspector, f"get_{kind}")(schema))
    constraint_kinds = ("pk_constraint", "foreign_keys", "unique_constraints", "check_constraints")
    for kind in ("columns", "indexes", "table_comment", *constraint_kinds):
        tables = getattr(inspector, f"get_multi_{kind}")(schema, kind=sqlalchemy.engine.ObjectKind.ANY)
        result |= {(kind, table): repr(details) for table, details in tables.items()}
    metadata = sqlalchemy.MetaData()
    metadata.reflect(engine, schema)
    result["reflected_tables"] = sorted(metadata.tables)
    engine.dispose()
    return result


@pytest.mark.parametrize("schema", [None, "archive"])
def test_sqlalchemy_reflects_the_schema_as_on_postgres(reference, endpoint_url, schema):
    assert reflect_schema(endpoint_url, schema) == reflect_schema(reference.url, schema)


def test_view_definition_is_its_source_text(reference, endpoint_url):
    expected_text = "View definition:\n SELECT customer_id, sum(total) AS total FROM orders GROUP BY customer_id;"
    assert expected_text in run_psql(endpoint_url, "-c", r"\d+ totals")


def test_view_definition_keeps_its_meaning_after_schema_changes(cluster):
    with cluster.connect_primary() as primary, primary.transaction(force_rollback=True):
        primary.execute("""CREATE TABLE bins (id int, size int); CREATE TABLE parts (bin int, name text, unused int);
                           INSERT INTO bins VALUES (1, 5); INSERT INTO parts VALUES (1, 'a');
                           CREATE VIEW stock AS SELECT bins.*, name FROM bins, public.parts p
                           WHERE p.bin = id -- end""")
        for change in (
            "ALTER TABLE parts DROP unused",
            "ALTER TABLE bins RENAME TO boxes",
            "ALTER TABLE boxes ADD name text",
            "ALTER TABLE parts RENAME bin TO size",
            "SET LOCAL search_path = ''",
        ):
            primary.execute(change)
            (definition,) = primary.execute("SELECT pg_get_viewdef('public.stock')").fetchone()
            assert primary.execute(definition).fetchall() == [(1, 5, "a")], definition


def test_view_definition_has_the_column_names_of_the_view(cluster):
    with cluster.connect_primary(autocommit=False) as primary:
        primary.execute("CREATE VIEW labeled (first) AS SELECT 1 AS a, 2 AS b; ALTER VIEW labeled RENAME b TO second")
        (definition,) = primary.execute("SELECT pg_get_viewdef('labeled')").fetchone()
        assert [column.name for column in primary.execute(definition).description] == ["first", "second"]
        primary.rollback()


def test_catalogs_show_own_changes_and_the_pinned_position(cluster):
    query = "SELECT count(*), to_regclass('drafts') FROM pg_tables WHERE tablename = 'drafts'"
    with cluster.connect_primary() as writer, cluster.connect_primary() as other, cluster.connect_scan() as scan:
        writer.execute("BEGIN; CREATE TABLE drafts (id serial)")
        assert writer.execute("SELECT nextval(oid) FROM pg_class WHERE relname = 'drafts_id_seq'").fetchone() == (1,)
        scan.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert writer.execute(query).fetchone() == (1, "drafts")
        assert other.execute(query, prepare=True).fetchone() == scan.execute(query).fetchone() == (0, None)
        writer.execute("COMMIT")
        assert other.execute(query, prepare=True).fetchone() == (1, "drafts")
        assert scan.execute(query, prepare=True).fetchone() == (0, None)
        scan.execute("COMMIT")
        assert scan.execute(query, prepare=True).fetchone() == (1, "drafts")
        writer.execute("DROP TABLE drafts")


def test_both_endpoints_join_catalogs_with_tables(cluster, reference):
    query = "SELECT relname FROM pg_class LEFT JOIN orders ON note = relname WHERE relname = 'totals'"
    with cluster.connect_primary() as primary, cluster.connect_scan() as scan:
        assert primary.execute(query).fetchall() == [("totals",)]
        assert scan.execute(query).fetchall() == [("totals",)]
        assert run_simple_query(scan, "SELECT nextval(seqrelid) FROM pg_sequence").sqlstate == "25006"
        assert run_simple_query(primary, "DELETE FROM pg_class").sqlstate == "0A000"
