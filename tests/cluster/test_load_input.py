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
    with cluster.connect_primary() as connection:
        create_items_table(connection, "empty_items")
        yield connection
        assert read_rows(connection, "empty_items") == []


def test_values_equal_those_of_postgresql(cluster, primary, postgres, tmp_path):
    path = tmp_path / "typed.csv"
    path.write_text(TYPED_CSV)
    primary.execute(TYPED_TABLE)
    run_load(cluster, "--table", "typed", path)
    with postgres.connect() as reference:
        reference.execute(TYPED_TABLE)
        with reference.cursor().copy("COPY typed FROM STDIN (FORMAT csv, HEADER)") as copy:
            copy.write(TYPED_CSV)
        query = "SELECT * FROM typed ORDER BY id, name"
        assert primary.execute(query).fetchall() == reference.execute(query).fetchall()


@pytest.mark.parametrize(
    ("table", "contents"),
    [
        ("byte_order_mark", b'\xef\xbb\xbf"id",name\n1,a\n2,\n'),
        ("crlf", b'id,name\r\n1,"a"\r\n2,\r\n'),
        ("no_final_newline", b"id,name\n1,a\n2,"),
        ("trailing_blank_lines", b"id,name\n1,a\n2,\n\r\n\n"),
        ("reordered_header", b"Name,ID\na,1\n,2\n"),
    ],
)
def test_variants_of_a_file_give_the_same_rows(cluster, primary, tmp_path, table, contents):
    primary.execute(f"CREATE TABLE {table} (id integer PRIMARY KEY, name text)")
    (tmp_path / "a.csv").write_bytes(contents)
    run_load(cluster, "--table", table, tmp_path / "a.csv")
    assert read_rows(primary, table) == [(1, "a"), (2, None)]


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
        ("id integer", "id\n1\n", [], "without a primary key"),
        ("id integer PRIMARY KEY, name text NOT NULL", "id\n1\n", [], 'lacks column "name"'),
        ("id integer PRIMARY KEY, name text", "id;name\n1;a\n", [], "delimiter"),
        ("id integer PRIMARY KEY", "1\n2\n", [], "is not a column"),
        ("id integer PRIMARY KEY", "", [], "no header"),
        ("id integer PRIMARY KEY", "id\n1\n", ["--mode", "delete"], "not supported"),
        ("id integer PRIMARY KEY", "id\n1\n", ["--duplicates", "last"], "not supported"),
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
