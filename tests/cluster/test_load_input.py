"""What `sidedb load` reads from CSV files, and how it reports invalid ones."""

import datetime

import pytest
from support.loading import create_items_table, generate_items, read_rows, run_failing_load, run_load, write_csv

TYPED_TABLE = """CREATE TABLE typed (
    id uuid, name text, small smallint, amount numeric(12,2), exact numeric, ratio double precision, flag boolean,
    code char(4), bytes bytea, day date, moment timestamptz, document jsonb, PRIMARY KEY (id, name))"""
TYPED_CSV = r'''id,name,small,amount,exact,ratio,flag,code,bytes,day,moment,document
00000000000000000000000000000001,"", 7 ,1.005,1e30,-0.1,yes,ab,\x00ff,2024-02-29,2024-02-29 12:00:00.5+02,"{""b"":1}"
00000000-0000-0000-0000-000000000001,"two
lines, ""quoted""",,,,,,,,,,
{00000000-0000-0000-0000-000000000002},Zürich" "x,-32768,-0.00,0.000,Infinity,F,"","",1999-01-08,1999-01-08T04:05,null
'''


@pytest.fixture(scope="module")
def primary(cluster):
    with cluster.connect_primary(prepare_threshold=None) as connection:
        create_items_table(connection, "empty_items")
        yield connection
        assert read_rows(connection, "empty_items") == []


def test_values_equal_those_of_postgresql(cluster, primary, postgres, tmp_path):
    path = tmp_path / "typed.csv"
    path.write_text(TYPED_CSV)
    primary.execute(TYPED_TABLE)
    run_load(cluster, "--table", "typed", "--loose-quotes", path)
    with postgres.connect() as reference:
        reference.execute(TYPED_TABLE)
        with reference.cursor().copy("COPY typed FROM STDIN (FORMAT csv, HEADER)") as copy:
            copy.write(TYPED_CSV)
        query = "SELECT * FROM typed ORDER BY id, name"
        assert primary.execute(query).fetchall() == reference.execute(query).fetchall()


def test_splits_that_guess_a_wrong_quote_state_are_repeated(cluster, primary, tmp_path):
    # Each body looks like a long run of valid records without any quote.
    rows = [(item_id, "-1,x\n" * 300_000) for item_id in range(5)]
    primary.execute("CREATE TABLE documents (id integer PRIMARY KEY, body text)")
    assert run_load(cluster, "--table", "documents", write_csv(tmp_path / "a.csv", rows, ["id", "body"]))["rows"] == 5
    assert read_rows(primary, "documents") == rows


def test_an_invalid_value_deep_in_a_file_is_located(cluster, primary, tmp_path):
    rows = generate_items(range(80_000), 0, note_bytes=100)
    rows[70_000] = (70_000_000, 0, "12x", 0, None)
    message = run_failing_load(cluster, "--table", "empty_items", write_csv(tmp_path / "large.csv", rows))
    assert 'large.csv, line 140002: column "counter", value "12x"' in message


def test_a_duplicate_key_names_both_records(cluster, primary, tmp_path):
    rows = generate_items(range(80_000), 0, note_bytes=100)
    files = [
        write_csv(tmp_path / "a.csv", rows),
        write_csv(tmp_path / "b.csv", [*generate_items([-1], 0), rows[60_000]]),
    ]
    message = run_failing_load(cluster, "--table", "empty_items", "--on-conflict", "replace", *files)
    assert all(part in message for part in (f"(id)=({rows[60_000][0]})", "a.csv, line 120002", "b.csv, line 4"))


def test_duplicates_last_keeps_the_last_record_in_input_order(cluster, primary, tmp_path):
    create_items_table(primary, "latest")
    batches = [generate_items(range(i * 5000, 20_000), i, note_bytes=100) for i in range(3)]
    files = [write_csv(tmp_path / "z.csv", batches[0] + batches[1]), write_csv(tmp_path / "a.csv", batches[2])]
    assert run_load(cluster, "--table", "latest", "--duplicates", "last", *files)["rows"] == 20_000
    expected_rows = sorted({row[0]: row for batch in batches for row in batch}.values())
    assert read_rows(primary, "latest") == expected_rows
    assert read_rows(primary, "latest WHERE category = 7") == [row for row in expected_rows if row[3] == 7]


def test_a_table_without_a_primary_key_keeps_every_record(cluster, primary, tmp_path):
    primary.execute("CREATE TABLE readings (value integer)")
    primary.execute("CREATE INDEX ON readings (value)")
    (tmp_path / "a.csv").write_text("value\n1\n\n1\n\n")
    for _ in range(2):
        run_load(cluster, "--table", "readings", tmp_path / "a.csv", tmp_path / "a.csv")
        primary.execute("INSERT INTO readings VALUES (1)")
    assert primary.execute("UPDATE readings SET value = 2 WHERE value = 1").rowcount == 10
    with cluster.connect_scan() as scan:
        assert scan.execute("SELECT count(*), sum(value) FROM readings").fetchone() == (18, 20)


def test_default_expressions_are_evaluated_for_each_record(cluster, primary, tmp_path):
    primary.execute(
        "CREATE TABLE tokens (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), name text,"
        " weight numeric(3,1) DEFAULT 10 + random(), created_at timestamptz DEFAULT now(),"
        " expires_at timestamp DEFAULT now() + interval '1 day', created_on date DEFAULT current_date)"
    )
    run_load(cluster, "--table", "tokens", write_csv(tmp_path / "a.csv", [["x" * 100]] * 30_000, ["name"]))
    query = (
        "SELECT count(*), min(weight), max(weight) FROM tokens"
        " WHERE expires_at = created_at + interval '1 day' AND created_on = created_at::date"
    )
    assert primary.execute(query).fetchone() == (30_000, 10, 11)


def test_identity_columns_in_another_schema_behave_as_with_copy(cluster, primary, tmp_path):
    primary.execute("CREATE SCHEMA sales")
    primary.execute('CREATE TABLE sales."Orders" (id integer GENERATED ALWAYS AS IDENTITY PRIMARY KEY, name text)')
    generated = write_csv(tmp_path / "a.csv", [["a"], ["b"]], ["name"])
    explicit = write_csv(tmp_path / "b.csv", [[-5, "c"]], ["id", "name"])
    run_load(cluster, "--table", 'sales."Orders"', generated, explicit)
    assert read_rows(primary, 'sales."Orders"') == [(-5, "c"), (1, "a"), (2, "b")]


def test_missing_columns_take_their_defaults(cluster, primary, tmp_path):
    primary.execute(
        "CREATE TABLE events (id serial PRIMARY KEY, name text, note text, priority integer NOT NULL DEFAULT -3,"
        " created_at timestamptz NOT NULL DEFAULT now())"
    )
    primary.execute("INSERT INTO events (name) VALUES ('before')")
    names = [f"{number}\n{'x' * 100}" for number in range(50_000)]
    path = write_csv(tmp_path / "a.csv", [[name] for name in names], ["name"])
    assert "lacks column" in run_failing_load(cluster, "--table", "events", "--on-conflict", "replace", path)
    start_time = datetime.datetime.now(datetime.UTC)
    run_load(cluster, "--table", "events", path)
    primary.execute("INSERT INTO events (name) VALUES ('after')")

    rows = [row for row in read_rows(primary, "events") if row[1] not in ("before", "after")]
    assert [row[:4] for row in rows] == [(rows[0][0] + i, name, None, -3) for i, name in enumerate(names)]
    assert start_time <= rows[0][4] == rows[-1][4] <= datetime.datetime.now(datetime.UTC)


@pytest.mark.parametrize(
    ("definition", "contents", "arguments", "expected_message"),
    [
        ("id integer, name text DEFAULT current_user", "id\n1\n", [], "evaluating its default"),
        ("id integer PRIMARY KEY, name text NOT NULL", "id\n1\n", [], 'lacks column "name"'),
        ("id integer PRIMARY KEY, name text", "id;name\n1;a\n", [], "delimiter"),
        ("id integer PRIMARY KEY", "1\n2\n", [], "is not a column"),
        ("id integer PRIMARY KEY", "", [], "no header"),
        ("id integer", "id\n1\n", ["--mode", "delete"], "by their primary key"),
        ("id integer PRIMARY KEY, name text", "name\na\n", ["--mode", "delete"], 'lacks column "id"'),
        ("id integer PRIMARY KEY, name text", "id\n1\n", ["--mode", "update"], "outside the primary key"),
        ("id integer PRIMARY KEY", "id\n1\n", ["--mode=delete", "--on-conflict=fail"], "requires --mode upsert"),
        ("id integer PRIMARY KEY", "id\n1\n", ["--mode=replace-table", "--on-conflict=keep-newer"], "excludes"),
        ("id integer PRIMARY KEY", "id\n1\n", ["--on-conflict=keep-newer", "--since=2999-01-01"], "in the future"),
        ("id integer PRIMARY KEY", "id\n1\n", ["--on-conflict=keep-newer", "--since=soon"], "neither"),
        ("id integer", "id\n1\n", ["--encoding", "latin1//IGNORE"], "is unknown"),
        ("id integer", "id\n1\n", ["--delimiter", '"'], "cannot be a delimiter"),
        ("id integer", "id\n1\n", ["--date-format", "DD/MM/YYYY"], "%d/%m/%Y"),
        ("id integer PRIMARY KEY", "id\n1\n", ["--since", "1"], "requires --on-conflict keep-newer"),
        ("id integer PRIMARY KEY", "id\n1\n", ["missing.csv"], "no file matches missing.csv"),
    ],
)
def test_unsupported_loads_are_refused_before_any_work(
    cluster, primary, tmp_path, definition, contents, arguments, expected_message
):
    primary.execute("DROP TABLE IF EXISTS refused")
    primary.execute(f"CREATE TABLE refused ({definition})")
    (tmp_path / "a.csv").write_text(contents)
    assert expected_message in run_failing_load(cluster, "--table", "refused", tmp_path / "a.csv", *arguments)
    assert read_rows(primary, "refused") == []
