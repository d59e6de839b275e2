"""Enums, functions, triggers and temporary tables equal PostgreSQL's after random statements, loads
of each mode and a failover."""

import os
import random

import psycopg
import pytest
from support.cluster import run_cluster, wait_until
from support.loading import run_load
from support.sql_results import run_simple_query

SEEDS = [int(seed) for seed in os.environ.get("SIDEDB_USER_OBJECT_SEEDS", "1").split(",")]
OPTIONS = "-c search_path=objects"
SCHEMA = """
DROP SCHEMA IF EXISTS objects CASCADE; CREATE SCHEMA objects;
CREATE TYPE stage AS ENUM ('quoted', 'booked', 'closed');
CREATE TABLE orders (id int PRIMARY KEY, stage stage, weight int NOT NULL DEFAULT 7 CHECK (weight BETWEEN 0 AND 99),
  owner text, history stage[] DEFAULT '{quoted}');
CREATE INDEX ON orders (stage); CREATE INDEX ON orders (owner);
CREATE TABLE notes (id int PRIMARY KEY, stage stage, revision int DEFAULT 0);
CREATE TABLE audit (operation text, stage stage, note_count int, PRIMARY KEY (operation, stage));
CREATE FUNCTION choose_stage(number int) RETURNS stage LANGUAGE sql STABLE
  AS 'SELECT (enum_range(NULL::stage))[1 + abs(number) % cardinality(enum_range(NULL::stage))]';
CREATE FUNCTION list_heavy(minimum int) RETURNS TABLE (id int, share numeric) LANGUAGE plpgsql STABLE AS $$
  DECLARE item record;
  BEGIN
    FOR item IN SELECT o.id, o.weight FROM orders o WHERE o.id < 60 AND o.weight >= minimum LOOP
      id := item.id;
      BEGIN share := 100 / (item.weight % 5); EXCEPTION WHEN division_by_zero THEN share := NULL; END;
      RETURN NEXT;
    END LOOP;
  END $$;
CREATE FUNCTION revise_note() RETURNS trigger LANGUAGE plpgsql AS $$
  BEGIN
    IF NEW.id % 13 = 0 THEN RETURN NULL; END IF;
    IF NEW.revision > 2 AND NEW.id % 17 = 0 THEN RAISE 'note % is final', NEW.id; END IF;
    NEW.revision := NEW.revision + 1; RETURN NEW;
  END $$;
CREATE FUNCTION audit_note() RETURNS trigger LANGUAGE plpgsql AS $$
  BEGIN
    INSERT INTO audit VALUES (TG_OP || TG_LEVEL, coalesce(NEW.stage, OLD.stage, 'quoted'), 1)
      ON CONFLICT (operation, stage) DO UPDATE SET note_count = audit.note_count + 1;
    RETURN NULL;
  END $$;
CREATE TRIGGER revise BEFORE INSERT OR UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION revise_note();
CREATE TRIGGER audit_row AFTER INSERT OR UPDATE OF stage OR DELETE ON notes FOR EACH ROW EXECUTE FUNCTION audit_note();
CREATE TRIGGER audit_statement AFTER UPDATE ON notes EXECUTE FUNCTION audit_note();
INSERT INTO orders SELECT n, choose_stage(n), n % 90, (ARRAY['Ö', 'ö'])[n % 3] || n % 40
  FROM generate_series(1, 2000) n;
INSERT INTO notes SELECT n, choose_stage(n) FROM generate_series(1, 100) n;
"""
TEMPORARY_TABLE = "CREATE TEMP TABLE drafts (id int PRIMARY KEY, stage stage, weight int, owner text)"
RANGE = "id BETWEEN {first} AND {last}"
NOTE_RANGE = "id BETWEEN {value} AND {value} + 25"
STATEMENTS = [
    f"UPDATE orders SET stage = '{{label}}', history = history || stage WHERE {RANGE} AND stage < '{{other_label}}'",
    f"UPDATE orders SET weight = (weight + {{value}}) % 100, owner = upper(owner) WHERE {RANGE}",
    f"UPDATE orders SET weight = weight + {{value}} / 4 WHERE {RANGE}",
    f"DELETE FROM orders WHERE {RANGE} AND owner < 'ö{{value}}' AND stage = '{{label}}'",
    f"UPDATE notes SET stage = choose_stage(id + {{value}}) WHERE {NOTE_RANGE}",
    f"DELETE FROM notes WHERE {NOTE_RANGE} AND stage >= '{{label}}'",
    f"INSERT INTO notes SELECT id, stage FROM orders WHERE {NOTE_RANGE}"
    " ON CONFLICT (id) DO UPDATE SET stage = 'quoted'",
    f"MERGE INTO notes USING (SELECT * FROM drafts WHERE {NOTE_RANGE}) d ON d.id = notes.id"
    " WHEN MATCHED AND d.weight < 30 THEN DELETE WHEN MATCHED THEN UPDATE SET stage = d.stage"
    " WHEN NOT MATCHED THEN INSERT VALUES (d.id, d.stage)",
    f"INSERT INTO drafts SELECT id, stage, weight, owner FROM orders WHERE {NOTE_RANGE} ON CONFLICT DO NOTHING",
    "UPDATE orders SET stage = d.stage, owner = d.owner FROM drafts d WHERE orders.id = d.id + {value}",
    "BEGIN; DELETE FROM drafts WHERE stage = '{label}'; SAVEPOINT s; TRUNCATE drafts; DELETE FROM notes; ROLLBACK TO s",
    "ALTER TYPE stage ADD VALUE IF NOT EXISTS 'added {value}' BEFORE '{label}'",
    "ALTER TYPE stage RENAME VALUE '{last_label}' TO 'renamed {first}'",
    "ALTER TABLE orders ADD CHECK (weight <> 95 + {value} % 8)",
]
# Only the primary has the session's temporary table, and runs a volatile function.
PRIMARY_QUERIES = ["TABLE drafts", "SELECT stage, count(DISTINCT owner) FROM drafts GROUP BY 1"]
QUERIES = [
    "TABLE orders",
    "TABLE notes",
    "TABLE audit",
    "SELECT id FROM orders WHERE stage = '{label}' AND owner = 'Ö{value}'",
    "SELECT stage, min(weight), count(DISTINCT owner) FROM orders WHERE stage >= '{label}' GROUP BY 1 ORDER BY 1",
    "SELECT id, (weight + {value} / 8)::smallint FROM orders WHERE owner LIKE 'Ö1%'",
    "SELECT * FROM list_heavy({value})",
    "SELECT count(*) FROM notes WHERE stage = choose_stage(id + {value})",
]
LOADS = [
    ("upsert", "id,stage,weight,owner,history"),
    ("upsert", "id,stage"),
    ("update", "id,stage,weight"),
    ("update", "id,owner"),
    ("delete", "id"),
    ("replace-table", "id,stage,weight,owner"),
]


def apply_load(cluster, reference, path, mode, columns, arguments):
    """Applies rows to PostgreSQL as SQL, and loads them into SideDB. Both must refuse them if one does."""
    uses_defaults = mode == "upsert" and "weight" not in columns  # such a load cannot replace rows
    first = 1 if mode == "replace-table" else arguments["first"]
    source = (
        "(SELECT id, choose_stage(id + {value}) AS stage, (id + {value}) % (85 + {value} / 5) AS weight,"
        " 'Ö' || id % 50 AS owner, ARRAY[choose_stage(id)] AS history"
        " FROM generate_series({first}, {last}, 2) id) source"
    ).format(
        value=arguments["value"], first=-900 if uses_defaults else first, last=0 if uses_defaults else arguments["last"]
    )
    query = f"SELECT {columns} FROM {source}" + (" WHERE id IN (SELECT id FROM orders)" if mode == "update" else "")
    with reference.cursor().copy(f"COPY ({query}) TO STDOUT (FORMAT csv, HEADER)") as copy:
        path.write_bytes(b"".join(bytes(chunk) for chunk in copy))
    assignments = ", ".join(f"{column} = excluded.{column}" for column in columns.split(","))
    statement = f"INSERT INTO orders ({columns}) {query} ON CONFLICT (id) DO UPDATE SET {assignments}"
    if mode == "delete":
        statement = f"DELETE FROM orders WHERE id IN ({query})"
    outcome = run_simple_query(reference, ("DELETE FROM orders; " if mode == "replace-table" else "") + statement)
    options = ["--table=objects.orders", f"--mode={mode}", *([] if uses_defaults else ["--on-conflict=replace"]), path]
    if outcome.sqlstate is None:
        run_load(cluster, *options)
        return
    result = cluster.run_command("load", *options, check=False)
    assert (outcome.sqlstate, result.returncode) == ("23514", 1), outcome.message + result.stderr
    assert "violates check constraint" in result.stderr


def connect_or_none(cluster):
    try:
        return cluster.connect_primary(options=OPTIONS)
    except psycopg.OperationalError:
        return None


def choose_arguments(generator, reference):
    labels = [label for (label,) in reference.execute("SELECT unnest(enum_range(NULL::stage))::text")]
    first = generator.randrange(1, 1000)
    return {
        "first": first,
        "last": first + generator.choice([40, 1500]),
        "value": generator.randrange(1, 90),
        "label": generator.choice(labels),
        "other_label": generator.choice(labels),
        "last_label": labels[-1],
    }


@pytest.mark.parametrize("seed", SEEDS)
def test_user_objects_follow_every_kind_of_write(postgres, tmp_path, seed):
    generator = random.Random(seed)
    steps = STATEMENTS * 2 + LOADS
    generator.shuffle(steps)
    steps.insert(len(steps) // 2, "failover")
    with (
        run_cluster(tmp_path / "cluster", "--standbys=1", settings=["statement_row_budget=500"]) as cluster,
        postgres.connect(options=OPTIONS, prepare_threshold=None) as reference,
    ):
        primary = cluster.connect_primary(options=OPTIONS)
        for connection in (reference, primary):
            connection.execute(f"{SCHEMA}; {TEMPORARY_TABLE}")
        for step in steps:
            arguments = choose_arguments(generator, reference)
            if step == "failover":
                cluster.kill_node(cluster.list_nodes("primary")[0]["name"])
                primary.close()
                primary = wait_until(lambda: connect_or_none(cluster), "the standby serves")
                reference.execute("DROP TABLE drafts")
                for connection in (reference, primary):
                    connection.execute(TEMPORARY_TABLE)
            elif step in LOADS:
                apply_load(cluster, reference, tmp_path / "orders.csv", *step, arguments)
            else:
                for statement in (step.format(**arguments), "COMMIT"):
                    actual = run_simple_query(primary, statement)
                    assert actual == run_simple_query(reference, statement), (
                        f"{step} with {arguments}: {actual.message}"
                    )
            arguments = choose_arguments(generator, reference)
            primary.execute("SET sidedb.statement_row_budget = 100000")
            with cluster.connect_scan(options=OPTIONS) as scan:
                for query in QUERIES + PRIMARY_QUERIES:
                    expected = run_simple_query(reference, query.format(**arguments))
                    for connection in (primary, scan) if query in QUERIES else (primary,):
                        actual = run_simple_query(connection, query.format(**arguments))
                        assert actual == expected, f"{query} with {arguments} after {step}: {actual.message}"
            primary.execute("RESET sidedb.statement_row_budget")
        primary.close()
