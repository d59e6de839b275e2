"""The commands of docs/migration.md, run unchanged."""

import os
import re

import psycopg
import pytest
from support.cluster import REPOSITORY, SIDEDB, run_program


def run_guide(source_url, cluster, directory, edit_schema=lambda schema: schema, is_small=False):
    """Runs the guide's code blocks in order. edit_schema changes the text of schema.sql after pg_dump."""
    guide = (REPOSITORY / "docs/migration.md").read_text()
    if is_small:
        guide = re.sub(r"## 2\. .*(?=## 4\. )", "", guide, flags=re.DOTALL).replace("--schema-only ", "")
    setup, dump, *steps = re.findall(r"```sh\n(.*?)```", guide, re.DOTALL)
    environment = os.environ | {
        "source": source_url,
        "cluster": str(cluster.cluster_file),
        "PATH": f"{SIDEDB.parent}:{os.environ['PATH']}",
    }
    run_program("bash", "-c", setup + dump, cwd=directory, env=environment)
    schema_file = directory / "schema.sql"
    schema_file.write_text(edit_schema(schema_file.read_text()))
    run_program("bash", "-c", setup + "".join(steps), cwd=directory, env=environment)


def replace_by_plain_tables(schema):
    """The guide's replacements for generated columns, partitions and materialized views."""
    schema = re.sub(r" GENERATED ALWAYS AS .* STORED|\nPARTITION BY [^;]*", "", schema)
    schema = re.sub(r"^(CREATE|ALTER) TABLE [^;]*events_\d[^;]*;", "", schema, flags=re.MULTILINE)
    schema = re.sub(r"\)\nINHERITS [^;]*", "id int)", schema)
    schema = schema.replace("ALTER MATERIALIZED VIEW", "ALTER TABLE")
    return re.sub(r"CREATE MATERIALIZED VIEW[^;]*", "CREATE TABLE public.totals (total numeric)", schema)


def test_migration_of_generated_columns_partitions_and_many_tables(create_cluster, postgres, tmp_path):
    cluster = create_cluster("--loaders=1", "--scan-workers=1")
    with postgres.connect() as connection:
        connection.execute("CREATE DATABASE varied")
    source_url = psycopg.conninfo.make_conninfo(postgres.url, dbname="varied")
    legs = [f"leg_{index}" for index in range(40)]
    with psycopg.connect(source_url, autocommit=True) as source:
        source.execute("""
            CREATE TABLE "Charges" (net numeric, "gross, rounded" numeric GENERATED ALWAYS AS (net * 1.21) STORED);
            INSERT INTO "Charges" VALUES (100), (-1); ALTER TABLE "Charges" ADD CHECK (net > 0) NOT VALID;
            CREATE TABLE events (id int) PARTITION BY LIST (id);
            CREATE TABLE events_1 PARTITION OF events FOR VALUES IN (1);
            CREATE TABLE events_2 PARTITION OF events DEFAULT; INSERT INTO events VALUES (1), (2);
            CREATE MATERIALIZED VIEW totals AS SELECT sum(net) AS total FROM "Charges";
            CREATE TABLE ships (id int); CREATE TABLE tankers () INHERITS (ships);
            INSERT INTO ships VALUES (1); INSERT INTO tankers VALUES (2); CREATE TABLE empty_table (id int)""")
        for leg in legs:
            source.execute(f"CREATE TABLE {leg} (id int PRIMARY KEY); INSERT INTO {leg} VALUES (1)")
        for leg, next_leg in zip(legs, legs[1:] + legs[:1], strict=True):
            source.execute(f"ALTER TABLE {leg} ADD FOREIGN KEY (id) REFERENCES {next_leg}")
        run_guide(source_url, cluster, tmp_path, replace_by_plain_tables)
        queries = [f"TABLE {table} ORDER BY 1" for table in ['"Charges"', "events", "totals", "tankers", *legs]]
        queries.append("SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE oid >= 16384 ORDER BY 1")
        with cluster.connect_primary() as primary:
            assert primary.execute("TABLE ships").fetchall() == [(1,)]
            for query in queries:
                assert primary.execute(query).fetchall() == source.execute(query).fetchall(), query


def test_migration_does_not_depend_on_the_output_formats_of_the_source(cluster, administrator, postgres, tmp_path):
    with postgres.connect() as source:
        source.execute("""
            CREATE TABLE voyages (id serial PRIMARY KEY, delay interval, departure date, speed float8, seal bytea);
            INSERT INTO voyages VALUES (DEFAULT, '-1 day -2 hours', '2020-02-01', 0.30000000000000004, 'a');
            ALTER ROLE ALL SET IntervalStyle = sql_standard; ALTER ROLE ALL SET DateStyle = 'SQL, DMY';
            ALTER ROLE ALL SET extra_float_digits = 0; ALTER ROLE ALL SET bytea_output = escape""")
        expected_rows = source.execute("TABLE voyages").fetchall()
    run_guide(postgres.url, cluster, tmp_path)
    assert administrator.execute("TABLE voyages").fetchall() == expected_rows
    assert administrator.execute("INSERT INTO voyages DEFAULT VALUES RETURNING id").fetchone() == (2,)


RULES_SCHEMA = """
CREATE FUNCTION is_container(value text) RETURNS boolean LANGUAGE sql IMMUTABLE AS 'SELECT length(value) = 4';
CREATE FUNCTION revise() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.revision := NEW.revision + 1; RETURN NEW; END';
CREATE TABLE customers (id serial PRIMARY KEY);
CREATE TABLE bookings (id serial PRIMARY KEY, customer int REFERENCES customers, price int, revision int DEFAULT 0,
    container text CHECK (is_container(container)));
CREATE TRIGGER revise BEFORE INSERT ON bookings FOR EACH ROW EXECUTE FUNCTION revise();
CREATE TRIGGER revise_again BEFORE INSERT ON bookings FOR EACH ROW EXECUTE FUNCTION revise();
ALTER TABLE bookings DISABLE TRIGGER revise_again;
INSERT INTO customers DEFAULT VALUES; INSERT INTO bookings (customer, price, container) VALUES (1, -5, 'MSCU');
ALTER TABLE bookings ADD CHECK (price > 0) NOT VALID
"""


def create_source_with_rules(postgres, name):
    with postgres.connect() as connection:
        connection.execute(f"CREATE DATABASE {name}")
    source_url = psycopg.conninfo.make_conninfo(postgres.url, dbname=name)
    with psycopg.connect(source_url, autocommit=True) as source:
        source.execute(RULES_SCHEMA)
    return source_url


@pytest.mark.parametrize("is_small", [False, True])
def test_each_variant_keeps_constraints_and_triggers(create_cluster, postgres, tmp_path, is_small):
    cluster = create_cluster("--loaders=1", "--scan-workers=1")
    run_guide(create_source_with_rules(postgres, f"rules_{is_small:d}"), cluster, tmp_path, is_small=is_small)
    insertion = "INSERT INTO bookings (customer, price, container) VALUES "
    with cluster.connect_primary() as primary:
        primary.execute(insertion + "(1, 5, 'MAEU')")
        assert primary.execute("TABLE bookings ORDER BY 1").fetchall() == [(1, 1, -5, 1, "MSCU"), (2, 1, 5, 1, "MAEU")]
        for row, name in [("(9, 5, 'MAEU')", "customer"), ("(1, 0, 'MAEU')", "price"), ("(1, 5, 'x')", "container")]:
            with pytest.raises(psycopg.IntegrityError, match=f"bookings_{name}_"):
                primary.execute(insertion + row)


def test_migration_keeps_roles_owners_and_privileges(create_cluster, postgres, tmp_path):
    source_url = create_source_with_rules(postgres, "privileges")
    queries = [
        "SELECT rolname, rolsuper, rolinherit, rolcanlogin FROM pg_roles WHERE rolname !~ '^pg_' ORDER BY 1",
        "SELECT roleid::regrole::text, member::regrole::text FROM pg_auth_members WHERE member >= 16384 ORDER BY 1",
        "SELECT proname, proowner::regrole::text, proacl::text FROM pg_proc WHERE prosecdef ORDER BY 1",
        "SELECT relname, relowner::regrole::text, relacl::text FROM pg_class WHERE relname ~ '^bookings' ORDER BY 1",
    ]
    cluster = create_cluster("--loaders=1", "--scan-workers=1")
    with psycopg.connect(source_url, autocommit=True) as source, cluster.connect_primary() as primary:
        source.execute("""
            CREATE ROLE billing; CREATE USER "Clerk's" NOINHERIT IN ROLE billing, pg_read_all_data;
            CREATE FUNCTION cancel_bookings() RETURNS void LANGUAGE sql SECURITY DEFINER AS 'DELETE FROM bookings';
            ALTER TABLE bookings OWNER TO billing; GRANT SELECT ON bookings TO "Clerk's";
            ALTER FUNCTION cancel_bookings OWNER TO billing; REVOKE EXECUTE ON FUNCTION cancel_bookings FROM PUBLIC""")
        run_guide(source_url, cluster, tmp_path)
        for query in queries:
            assert primary.execute(query).fetchall() == source.execute(query).fetchall(), query


def test_verification_names_a_missing_constraint(create_cluster, postgres, tmp_path):
    def remove_foreign_key(schema):
        return re.sub(r"ALTER TABLE[^;]*FOREIGN KEY[^;]*;", "", schema)

    cluster = create_cluster("--loaders=1", "--scan-workers=1")
    with pytest.raises(AssertionError, match=r"< bookings_customer_fkey\|true"):
        run_guide(create_source_with_rules(postgres, "edited"), cluster, tmp_path, remove_foreign_key)
