"""The commands of docs/migration.md, run unchanged."""

import os
import re

import psycopg
from support.cluster import REPOSITORY, SIDEDB, run_program


def run_guide(source_url, cluster, directory, edit_schema=lambda schema: schema):
    """Runs the guide's code blocks in order. edit_schema changes the text of schema.sql after pg_dump."""
    setup, dump, *steps = re.findall(r"```sh\n(.*?)```", (REPOSITORY / "docs/migration.md").read_text(), re.DOTALL)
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
