"""Generated columns and partial and expression indexes in loads, COPY, scans and the DDL of large tables."""

import psycopg
import pytest

ROW_COUNT = 25_000  # above the size up to which the primary builds indexes itself


def load_rows(cluster, table, text, *options, check=True):
    return cluster.run_command("load", f"--table={table}", *options, "-", input=text, check=check)


def test_loads_maintain_derived_values(cluster, administrator):
    administrator.execute("""
        CREATE TABLE users (id int PRIMARY KEY, email text, is_active bool, net int, tax int,
                            gross int GENERATED ALWAYS AS (net + tax) STORED CHECK (gross < 100));
        CREATE UNIQUE INDEX ON users (lower(email)) WHERE is_active; CREATE INDEX ON users (gross)""")
    header = "id,email,is_active,net,tax\n"
    update = ["--mode=update", "--on-conflict=replace"]
    load_rows(cluster, "users", header + "1,Ann,t,1,2\n2,ANN,f,3,4\n3,Bob,t,5,6\n")
    for text, options, message in [
        (header + "4,ann,t,0,0\n", [], "(lower(email))=(ann)"),
        ("id,email,is_active\n2,ann,t\n", update, "(lower(email))=(ann)"),
        ("id,is_active\n2,t\n", update, 'all columns of index "users_lower_idx"'),
        ("id,net\n2,1\n", update, 'all inputs of column "gross"'),
        ("id,net,tax\n2,99,1\n", update, "users_gross_check"),
        ("id,gross\n4,1\n", [], "is a generated column"),
    ]:
        assert message in load_rows(cluster, "users", text, *options, check=False).stderr
    load_rows(cluster, "users", "id,net,tax\n3,10,20\n", *update)
    load_rows(cluster, "users", header + "1,Ann,f,1,2\n2,ANN,t,3,4\n", "--on-conflict=replace")
    with cluster.connect_scan() as scan:
        for connection in (administrator, scan):
            for condition, expected_rows in [("lower(email) = 'ann' AND is_active", [(2,)]), ("gross = 30", [(3,)])]:
                assert connection.execute(f"SELECT id FROM users WHERE {condition}").fetchall() == expected_rows
        for row_id, connection in enumerate((administrator, scan), start=10):
            with connection.cursor().copy("COPY users FROM STDIN") as copy:
                copy.write_row((row_id, "ann", False, 20, 20))
            with connection.cursor().copy("COPY users TO STDOUT") as copy:
                assert (str(row_id), "ann", "f", "20", "20") in list(copy.rows())
    assert administrator.execute("SELECT id FROM users WHERE gross = 40").fetchall() == [(10,), (11,)]


@pytest.mark.parametrize(
    ("definition", "message"),
    [
        ("CREATE INDEX key_texts ON spellings ((k::text))", 'index "key_texts"'),
        ("ALTER TABLE spellings ADD g text GENERATED ALWAYS AS (k::text) STORED", 'column "g"'),
        (
            "ALTER TABLE spellings ADD CONSTRAINT has_copy CHECK (k::text = copy)",
            'violates check constraint "has_copy"',
        ),
    ],
)
def test_update_with_another_spelling_of_the_key(cluster, administrator, definition, message):
    administrator.execute("""
        DROP TABLE IF EXISTS spellings;
        CREATE TABLE spellings (k numeric PRIMARY KEY, v int, copy text); CREATE INDEX ON spellings (copy, k);
        INSERT INTO spellings VALUES ('1.0', 1, '1.0')""")
    load_rows(cluster, "spellings", "k,v\n1.0,2\n", "--mode=update")
    administrator.execute(definition)
    assert message in load_rows(cluster, "spellings", "k,v\n1.00,3\n", "--mode=update", check=False).stderr
    assert administrator.execute("SELECT v FROM spellings WHERE k::text = '1.0'").fetchall() == [(2,)]


def test_loaders_build_derived_values_of_a_large_table(cluster, administrator):
    administrator.execute("CREATE TABLE jobs (id int PRIMARY KEY, state text)")
    rows = "".join(f"{number},{'open' if number % 5000 == 0 else 'done'}\n" for number in range(ROW_COUNT))
    load_rows(cluster, "jobs", "id,state\n" + rows)
    administrator.execute("CREATE INDEX ON jobs (id DESC) WHERE state = 'open'")
    administrator.execute("CREATE INDEX ON jobs (id) WHERE state = 'lost'")
    administrator.execute("CREATE UNIQUE INDEX ON jobs ((id * 2))")
    with pytest.raises(psycopg.errors.UniqueViolation):
        administrator.execute("CREATE UNIQUE INDEX ON jobs (upper(state)) WHERE state = 'open'")
    administrator.execute("ALTER TABLE jobs ADD label text GENERATED ALWAYS AS (state || id::text) STORED")
    administrator.execute("SET sidedb.statement_row_budget = 10")
    administrator.execute("UPDATE jobs SET state = 'sent' WHERE state = 'done'")  # runs as a load
    administrator.execute("SET sidedb.offload = off")
    assert administrator.execute("SELECT count(*) FROM jobs WHERE state = 'open'").fetchone() == (5,)
    assert administrator.execute("SELECT label FROM jobs WHERE id * 2 = 14").fetchall() == [("sent7",)]
