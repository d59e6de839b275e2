"""Generated columns and partial and expression indexes equal PostgreSQL's after random writes, DDL and a failover."""

import os
import random

import pytest
from psycopg import OperationalError
from support.cluster import run_cluster, wait_until
from support.loading import run_load

SEEDS = [int(seed) for seed in os.environ.get("SIDEDB_DERIVED_SEEDS", "1").split(",")]
SCHEMA = """
DROP SCHEMA IF EXISTS derived CASCADE; CREATE SCHEMA derived;
CREATE TABLE parcels (id int PRIMARY KEY, weight int, code text, state text,
  fee int GENERATED ALWAYS AS (weight * 2 + id % 3) STORED);
CREATE INDEX ON parcels (fee);
CREATE INDEX ON parcels (lower(code));
CREATE INDEX ON parcels (weight DESC NULLS LAST) WHERE state = 'open';
CREATE INDEX remainders ON parcels ((weight % 50)) WHERE state IS NULL;
INSERT INTO parcels SELECT n, nullif(n % 90, 7), 'C' || n % 80, (ARRAY['open', 'done'])[n % 3]
  FROM generate_series(1, 3000) n;
"""
OPTIONS = "-c search_path=derived"
STATEMENTS = [
    "UPDATE parcels SET weight = (weight + {value}) % 90 WHERE id BETWEEN {first} AND {last}",
    "UPDATE parcels SET weight = fee % 90, code = 'c' || {value} % 7 + id % 70 WHERE id BETWEEN {first} AND {last}",
    "UPDATE parcels SET state = (ARRAY['open', 'done'])[(id + {value}) % 3] WHERE id BETWEEN {first} AND {last}",
    "DELETE FROM parcels WHERE id BETWEEN {first} AND {last} AND id % 2 = {value} % 2",
    "INSERT INTO parcels (id, weight, code, state) SELECT id + 1, fee % 90, code, state FROM parcels p"
    " WHERE id BETWEEN {first} AND {last} AND NOT EXISTS (SELECT FROM parcels WHERE id = p.id + 1)",
    "DROP INDEX remainders; CREATE INDEX remainders ON parcels ((weight % 50)) WHERE state IS NULL",
    "ALTER TABLE parcels ALTER code TYPE varchar(1{value:02})",
]
CONDITIONS = [
    "fee = {value}",
    "lower(code) = 'c{value}'",
    "state = 'open' AND weight = {value}",
    "state IS NULL AND weight % 50 = {value}",
]
LOADS = [("upsert", "id,weight,code,state"), ("update", "id,code"), ("update", "id,weight,state"), ("delete", "id")]


def apply_load(cluster, reference, path, mode, columns, arguments):
    """Loads the same rows into SideDB, and applies them to PostgreSQL as SQL."""
    source = (
        "(SELECT id, (id + {value}) % 90 AS weight, 'C' || (id + {value}) % 80 AS code,"
        " (ARRAY['open', 'done'])[(id + {value}) % 3] AS state FROM generate_series({first}, {last}, 2) id) source"
    ).format(**arguments)
    query = f"SELECT {columns} FROM {source}" + (" WHERE id IN (SELECT id FROM parcels)" if mode == "update" else "")
    with reference.cursor().copy(f"COPY ({query}) TO STDOUT (FORMAT csv, HEADER)") as copy:
        path.write_bytes(b"".join(bytes(chunk) for chunk in copy))
    run_load(cluster, "--table=derived.parcels", f"--mode={mode}", "--on-conflict=replace", path)
    assignments = ", ".join(f"{column} = excluded.{column}" for column in columns.split(","))
    reference.execute(
        f"DELETE FROM parcels WHERE id IN ({query})"
        if mode == "delete"
        else f"INSERT INTO parcels ({columns}) {query} ON CONFLICT (id) DO UPDATE SET {assignments}"
    )


def compare_contents(cluster, reference, generator, description):
    conditions = ["true"] + [condition.format(value=generator.randrange(50)) for condition in CONDITIONS * 3]
    with cluster.connect_primary(options=OPTIONS) as primary, cluster.connect_scan(options=OPTIONS) as scan:
        primary.execute("SET sidedb.statement_row_budget = 100000")
        for condition in conditions:
            query = f"SELECT * FROM parcels WHERE {condition}"
            expected_rows = sorted(reference.execute(query))
            assert sorted(primary.execute(query)) == expected_rows, f"{query} after {description}"
            assert sorted(scan.execute(query)) == expected_rows, f"{query} after {description}"


def accepts_connection(cluster):
    try:
        cluster.connect_primary().close()
    except OperationalError:
        return False
    return True


@pytest.mark.parametrize("seed", SEEDS)
def test_derived_values_follow_every_kind_of_write(postgres, tmp_path, seed):
    generator = random.Random(seed)
    steps = [(step, row_count) for step in STATEMENTS + LOADS for row_count in (40, 1500)] + [("failover", 0)]
    generator.shuffle(steps)
    with (
        run_cluster(tmp_path / "cluster", "--standbys=1", settings=["statement_row_budget=500"]) as cluster,
        postgres.connect(options=OPTIONS, prepare_threshold=None) as reference,
    ):
        with cluster.connect_primary(options=OPTIONS) as primary:
            primary.execute(SCHEMA)
        reference.execute(SCHEMA)
        for step, row_count in steps:
            first = generator.randrange(1, 1500)
            arguments = {"first": first, "last": first + row_count, "value": generator.randrange(1, 90)}
            if step == "failover":
                cluster.kill_node(cluster.list_nodes("primary")[0]["name"])
                wait_until(lambda: accepts_connection(cluster), "the standby serves")
            elif step in LOADS:
                apply_load(cluster, reference, tmp_path / "parcels.csv", *step, arguments)
            else:
                with cluster.connect_primary(options=OPTIONS) as primary:
                    primary.execute(step.format(**arguments))
                reference.execute(step.format(**arguments))
            compare_contents(cluster, reference, generator, f"{step} with {arguments}")
