"""A restored table means the same in a catalog whose ids denote other objects."""

import psycopg
import pytest
from support.backups import SMALL_CLUSTER, execute_sql, query_rows, wait_until_restorable
from support.cluster import REPOSITORY, run_cluster
from support.released_clusters import run_released_cluster

SOURCE_SCHEMA = """
CREATE TYPE state AS ENUM ('new', 'shipped');
CREATE TYPE grade AS ENUM ('low', 'high');
CREATE FUNCTION get_price() RETURNS int LANGUAGE sql AS 'SELECT 100';
CREATE FUNCTION get_discount() RETURNS int LANGUAGE sql AS 'SELECT 5';
CREATE FUNCTION is_valid(state) RETURNS bool LANGUAGE sql AS 'SELECT $1 IS NOT NULL';
CREATE SEQUENCE documents;
CREATE TABLE ports (id int);
CREATE MATERIALIZED VIEW unpopulated AS SELECT 1 AS id WITH NO DATA;
CREATE SCHEMA sales;
CREATE TABLE states (state state PRIMARY KEY, history state[]);
INSERT INTO states VALUES ('new', '{new,NULL}'), ('shipped', '{new,shipped}');
CREATE TABLE grades (grade grade CHECK (grade >= 'low'));
INSERT INTO grades VALUES ('high');
CREATE TABLE ratings (grade grade CHECK (grade >= 'low' AND get_price() > 0));
INSERT INTO ratings VALUES ('high');
CREATE TABLE orders (
    id serial PRIMARY KEY,
    second_id int DEFAULT nextval('orders_id_seq'),
    document serial,
    code text DEFAULT 'D' || nextval('documents') || '/' || nextval('orders_id_seq'),
    state state DEFAULT 'shipped' CHECK (is_valid(state)),
    price int DEFAULT get_price() CHECK (price > get_discount()),
    objects text DEFAULT concat_ws(' ', 'ports'::regclass, 'orders'::regclass, 'orders_pkey'::regclass,
                                   'state[]'::regtype, 'ports'::regtype, 'sales'::regnamespace),
    is_new bool GENERATED ALWAYS AS (state = 'new'::state) STORED);
ALTER TABLE orders ALTER document SET DEFAULT nextval('documents');
CREATE INDEX ON orders ((coalesce(state, 'new'))) WHERE state <> 'new';
INSERT INTO orders (state) VALUES ('new'), ('shipped');
ALTER TABLE orders ADD previous_state state DEFAULT 'shipped';
ALTER TYPE state ADD VALUE 'paid' BEFORE 'shipped';
COMMENT ON TYPE state IS 'changed after its tables';
"""
# The same objects with other ids. The first type has the same id, but other sort keys.
TARGET_SCHEMA = """
CREATE TYPE state AS ENUM ('new', 'paid', 'shipped');
CREATE SCHEMA sales;
CREATE FUNCTION get_discount() RETURNS int LANGUAGE sql AS 'SELECT 5';
CREATE FUNCTION get_price() RETURNS int LANGUAGE sql AS 'SELECT 100';
CREATE TABLE ports (id int);
CREATE TYPE grade AS ENUM ('high', 'low');
CREATE SEQUENCE documents START 1000;
CREATE TABLE states (state state PRIMARY KEY, history state[]);
"""


@pytest.fixture(scope="module")
def source(tmp_path_factory):
    directory = tmp_path_factory.mktemp("source")
    with run_cluster(directory / "cluster", *SMALL_CLUSTER) as cluster:
        execute_sql(cluster, SOURCE_SCHEMA)
        cluster.url = f"file://{directory}/archive"
        cluster.run_command("backup start", "--to", cluster.url)
        cluster.first_lsn = wait_until_restorable(cluster)
        yield cluster


@pytest.fixture(scope="module")
def target(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("target"), *SMALL_CLUSTER) as cluster:
        execute_sql(cluster, TARGET_SCHEMA)
        yield cluster


def restore_table(cluster, url, lsn, table, *options, check=True):
    return cluster.run_command("restore", "--from", url, f"--lsn={lsn}", f"--table={table}", *options, check=check)


def assert_restore_fails(expected_message, *arguments):
    result = restore_table(*arguments, check=False)
    assert (result.returncode, expected_message in result.stderr) == (1, True), result.stderr


def test_rows_of_another_cluster_keep_their_labels(source, target):
    restore_table(target, source.url, source.first_lsn, "states")
    statement = (
        "SELECT state::text, history::text, state = 'shipped', 'shipped' = ANY (history) FROM states ORDER BY state"
    )
    assert query_rows(target, statement) == query_rows(source, statement)


def test_definition_is_bound_by_name_in_another_cluster(source, target):
    assert_restore_fails('needs "public.is_valid"', target, source.url, source.first_lsn, "orders")
    execute_sql(target, "CREATE FUNCTION is_valid(int) RETURNS bool LANGUAGE sql AS 'SELECT false'")
    execute_sql(target, "CREATE FUNCTION is_valid(state) RETURNS bool LANGUAGE sql AS 'SELECT $1 IS NOT NULL'")
    restore_table(target, source.url, source.first_lsn, "orders")
    for statement in [
        "SELECT orders::text, previous_state = 'shipped' FROM orders ORDER BY id",
        "SELECT id FROM orders WHERE coalesce(state, 'new') = 'shipped' AND state <> 'new'",
        "SELECT column_default, udt_name FROM information_schema.columns WHERE table_name = 'orders' "
        "ORDER BY ordinal_position",
        "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'orders'::regclass ORDER BY conname",
    ]:
        assert query_rows(target, statement) == query_rows(source, statement)
    assert query_rows(
        target,
        "INSERT INTO orders DEFAULT VALUES RETURNING id > 6, second_id - id, document, left(code, 6), state::text, "
        "price, objects",
    ) == [(True, 1, 1000, "D1001/", "shipped", 100, "ports orders orders_pkey state[] ports sales")]
    for dropped in ["FUNCTION get_price", "TABLE ports", "SEQUENCE documents"]:
        with pytest.raises(psycopg.errors.DependentObjectsStillExist):
            execute_sql(target, f"DROP {dropped}")


def test_check_is_verified_if_labels_have_another_order(source, target):
    assert_restore_fails("grades_grade_check", target, source.url, source.first_lsn, "grades")


def test_check_with_a_function_is_not_valid_if_labels_have_another_order(source, target):
    """Loaders cannot evaluate it."""
    assert '"ratings_grade_check" is NOT VALID' in restore_table(target, source.url, source.first_lsn, "ratings").stderr
    with pytest.raises(psycopg.errors.CheckViolation):
        execute_sql(target, "ALTER TABLE ratings VALIDATE CONSTRAINT ratings_grade_check")


def test_unpopulated_view_is_not_restored_as_an_empty_table(source, target):
    assert_restore_fails("has not been populated", target, source.url, source.first_lsn, "unpopulated")


def test_pg_depend_has_the_objects_of_literals(source):
    assert query_rows(
        source,
        "SELECT refclassid::regclass::text, count(*) FROM pg_depend JOIN pg_attrdef ON objid = pg_attrdef.oid "
        "WHERE classid = 'pg_attrdef'::regclass AND adrelid = 'orders'::regclass AND adnum = 7 GROUP BY 1 ORDER BY 1",
    ) == [("pg_class", 3), ("pg_namespace", 1), ("pg_type", 2)]


def test_own_archive_follows_renames_and_recreated_objects(source):
    execute_sql(
        source,
        """CREATE TYPE phase AS ENUM ('a', 'b');
        CREATE FUNCTION get_one() RETURNS int LANGUAGE sql AS 'SELECT 1';
        CREATE SEQUENCE tickets;
        CREATE TABLE parents (id int PRIMARY KEY);
        CREATE TABLE jobs (phase phase DEFAULT 'a' CHECK (phase <> 'b'), one int DEFAULT get_one(),
                           ticket text DEFAULT 'T' || nextval('tickets'));
        INSERT INTO jobs DEFAULT VALUES;
        ALTER TABLE jobs DISABLE TRIGGER ALL""",
    )
    lsn = wait_until_restorable(source)
    for statement in [
        "ALTER TYPE phase RENAME VALUE 'b' TO 'c'",
        "ALTER TYPE phase RENAME VALUE 'a' TO 'b'",
        "ALTER TYPE phase ADD VALUE 'a'",
        "ALTER TYPE phase RENAME TO stage",
        "ALTER SEQUENCE tickets RENAME TO numbers",
        "DROP FUNCTION get_one CASCADE",
        "CREATE FUNCTION get_one() RETURNS int LANGUAGE sql AS 'SELECT 1'",
    ]:
        execute_sql(source, statement)
    restore_table(source, source.url, lsn, "jobs")
    assert query_rows(source, "SELECT phase::text FROM jobs") == [("b",)]
    assert '"ticket" has lost its default' in restore_table(source, source.url, lsn, "jobs", "--as=old_jobs").stderr
    execute_sql(source, "INSERT INTO old_jobs DEFAULT VALUES; DROP TABLE jobs")
    assert query_rows(source, "SELECT old_jobs::text FROM old_jobs ORDER BY ticket") == [("(b,1,T1)",), ("(b,1,)",)]

    restore_table(source, source.url, lsn, "jobs")
    assert query_rows(source, "INSERT INTO jobs DEFAULT VALUES RETURNING phase::text, one, ticket") == [("b", 1, "T2")]
    with pytest.raises(psycopg.errors.CheckViolation):
        execute_sql(source, "INSERT INTO jobs VALUES ('c')")
    execute_sql(source, "INSERT INTO parents VALUES (1); ALTER TABLE jobs ADD FOREIGN KEY (one) REFERENCES parents")
    with pytest.raises(psycopg.errors.ForeignKeyViolation):
        execute_sql(source, "INSERT INTO jobs (one) VALUES (2)")


def test_restore_in_place_advances_sequences_and_keeps_values(source):
    definition = "CREATE TABLE tasks (id serial, rank int GENERATED ALWAYS AS IDENTITY (INCREMENT -2), total int{})"
    execute_sql(source, definition.format("") + "; INSERT INTO tasks (total) SELECT 7 FROM generate_series(1, 20)")
    lsn = wait_until_restorable(source)
    insertion = "INSERT INTO tasks (total) VALUES (0) RETURNING id > 20, rank < -39"
    for mistake in ["TRUNCATE tasks RESTART IDENTITY", "DROP TABLE tasks; " + definition.format("")]:
        execute_sql(source, mistake)
        assert query_rows(source, insertion) == [(False, False)]
        restore_table(source, source.url, lsn, "tasks")
        assert query_rows(source, insertion) == [(True, True)]
    execute_sql(source, "SELECT setval('tasks_id_seq', 5000)")
    restore_table(source, source.url, lsn, "tasks")
    assert query_rows(source, "SELECT nextval('tasks_id_seq')") == [(5001,)]

    execute_sql(source, "DROP TABLE tasks; " + definition.format(" GENERATED ALWAYS AS (id * 2) STORED"))
    assert_restore_fails("other columns", source, source.url, lsn, "tasks")


def test_table_of_an_upgraded_cluster_gets_the_locale_of_the_target(target, tmp_path):
    url = f"file://{tmp_path}/archive"
    with run_released_cluster(REPOSITORY / "tests/released_formats/format-2.tar.xz", tmp_path) as upgraded:
        for table, emails in [("users", "('Ö1')"), ("duplicates", "('Ö1'), ('ö1')")]:
            execute_sql(upgraded, f"CREATE TABLE {table} (email text); CREATE UNIQUE INDEX ON {table} (lower(email))")
            execute_sql(upgraded, f"INSERT INTO {table} VALUES {emails}")
        upgraded.run_command("backup start", "--to", url)
        lsn = wait_until_restorable(upgraded)
    assert_restore_fails("duplicates_lower_idx", target, url, lsn, "duplicates")
    restore_table(target, url, lsn, "users")
    with pytest.raises(psycopg.errors.UniqueViolation):
        execute_sql(target, "INSERT INTO users VALUES ('ö1')")


def test_restore_in_place_refuses_a_view_that_is_no_longer_populated(source):
    execute_sql(source, "CREATE MATERIALIZED VIEW totals AS SELECT 1 AS id")
    lsn = wait_until_restorable(source)
    execute_sql(source, "REFRESH MATERIALIZED VIEW totals WITH NO DATA")
    assert_restore_fails("has not been populated", source, source.url, lsn, "totals")


def test_new_table_does_not_take_the_name_of_a_type(source):
    assert_restore_fails('type "grade" already exists', source, source.url, source.first_lsn, "ports", "--as=grade")


def test_statements_can_name_a_new_table_and_its_indexes(source):
    execute_sql(
        source, "CREATE TABLE parcels (id int PRIMARY KEY, code int UNIQUE); CREATE INDEX ON parcels (code, id)"
    )
    lsn = wait_until_restorable(source)
    for name in ["p" * 62 + "1", "p" * 62 + "q", "é" * 40]:
        restore_table(source, source.url, lsn, "parcels", f"--as={name}")
        assert query_rows(source, f'TABLE "{name}"') == []
        statement = f"SELECT indexname FROM pg_indexes WHERE starts_with('{name}', tablename::text)"
        index_names = [index_name for (index_name,) in query_rows(source, statement)]
        assert len(set(index_names)) == 3
        for index_name in index_names:
            execute_sql(source, f'COMMENT ON INDEX "{index_name}" IS NULL')


def test_restore_in_place_advances_a_later_identity_column(source):
    execute_sql(source, "CREATE TABLE berths (id int NOT NULL); INSERT INTO berths VALUES (1), (2)")
    lsn = wait_until_restorable(source)
    execute_sql(source, "DELETE FROM berths; ALTER TABLE berths ALTER id ADD GENERATED ALWAYS AS IDENTITY")
    restore_table(source, source.url, lsn, "berths")
    assert query_rows(source, "INSERT INTO berths DEFAULT VALUES RETURNING id") == [(3,)]


def test_later_sequences_pass_only_the_restored_values_in_their_ranges(source):
    execute_sql(
        source,
        "CREATE TABLE docks (id int PRIMARY KEY, descending bigint, limited smallint, ahead int, unset int, code text);"
        "INSERT INTO docks VALUES (1, -7, 5, 1, NULL, 'a'), (2, 9, 100, 2, NULL, 'b'),"
        "(2147483647, NULL, 300, 3, NULL, 'c'), (50, -50, 50, 50, 50, 'deleted')",
    )
    execute_sql(source, "DELETE FROM docks WHERE id = 50; ALTER TABLE docks ADD added int DEFAULT 20")
    lsn = wait_until_restorable(source)
    execute_sql(source, "TRUNCATE docks")
    options_by_column = {
        "id": "AS int",
        "descending": "INCREMENT -2",
        "limited": "MAXVALUE 100",
        "ahead": "START 1000",
        "unset": "",
        "code": "",
        "added": "",
    }
    for column, options in options_by_column.items():
        execute_sql(source, f"CREATE SEQUENCE docks_{column} {options}")
        execute_sql(source, f"ALTER TABLE docks ALTER {column} SET DEFAULT nextval('docks_{column}')")
    restore_table(source, source.url, lsn, "docks")
    assert query_rows(source, "INSERT INTO docks DEFAULT VALUES RETURNING *") == [(3, -9, 6, 1000, 1, "1", 21)]


def test_restore_in_place_exhausts_no_later_sequence(source):
    execute_sql(source, "CREATE TABLE quays (id smallint, code int); INSERT INTO quays VALUES (7, 3000001), (32767, 1)")
    lsn = wait_until_restorable(source)
    execute_sql(
        source,
        "CREATE SEQUENCE quay_ids; ALTER TABLE quays ALTER id SET DEFAULT nextval('quay_ids');"
        "CREATE SEQUENCE quay_codes; ALTER TABLE quays ALTER code SET DEFAULT nextval('quay_codes') * 1000",
    )
    restore_table(source, source.url, lsn, "quays")
    assert query_rows(source, "INSERT INTO quays DEFAULT VALUES RETURNING *") == [(8, 1000)]
