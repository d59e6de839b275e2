"""`sidedb load --max-errors` skips invalid records and lists each once."""

import json
import os
import signal

import pytest
from support.cluster import wait_until
from support.loading import read_rows, run_failing_load, run_load, start_load, sum_loader_metric, wait_for_load
from support.parquet import write_parquet


@pytest.fixture
def table(cluster, tmp_path):
    name = tmp_path.name.lower()
    with cluster.connect_primary() as primary:
        primary.execute(f"CREATE TABLE {name} (id serial PRIMARY KEY, amount int CHECK (amount >= 0), note text)")
        primary.execute(f"CREATE INDEX ON {name} (note)")
    return name


def make_arguments(table, path, maximum_error_count):
    return ["--table", table, f"--max-errors={maximum_error_count}", "--rejects", path.parent / "rejects", path]


def read_rejected_locations(path):
    records = map(json.loads, (path.parent / "rejects").read_text().splitlines())
    return [record["rejected_record"].removeprefix(f"{path}, ") for record in records]


def test_invalid_records_of_all_splits_are_listed_in_order(cluster, table, tmp_path):
    path = tmp_path / "a.csv"
    invalid_ids = range(0, 400_000, 997)
    records = [f'{i},1,"a\nb"\n' for i in range(400_000)]
    for i in invalid_ids:
        records[i] = [f'{i},x,"\n"\n', f'{i},-1,"\n"\n', f'{i},1,"\n",\n', f'{i},1,"\n{"x" * 20_000}"\n'][i % 4]
    path.write_text("id,amount,note\n" + "".join(records))
    assert "than --max-errors" in run_failing_load(cluster, *make_arguments(table, path, len(invalid_ids) - 1))
    arguments = ["--label", table, *make_arguments(table, path, len(invalid_ids))]
    assert [run_load(cluster, *arguments)["state"] for _ in range(2)] == ["published", "already_published"]
    assert read_rejected_locations(path) == [f"line {2 + 2 * i}" for i in invalid_ids]
    with cluster.connect_scan() as scan:
        totals = scan.execute(f"SELECT count(*), sum(id) FROM {table} WHERE note = E'a\\nb'").fetchone()
    assert totals == (400_000 - len(invalid_ids), sum(range(400_000)) - sum(invalid_ids))


def test_a_malformed_json_line_takes_no_sequence_value(cluster, table, tmp_path):
    path = tmp_path / "a.jsonl"
    path.write_text('{"amount":1}\n{"amount"\n{"amount":"x"}\n{"amount":2}\n{"amount":3}\n')
    run_load(cluster, *make_arguments(table, path, 5))
    assert read_rejected_locations(path) == ["line 2", "line 3"]
    with cluster.connect_primary() as primary:
        assert read_rows(primary, table) == [(1, 1, None), (2, 2, None), (3, 3, None)]


def test_a_later_load_replaces_the_rejects(cluster, table, tmp_path):
    path = tmp_path / "a.parquet"
    for amounts, expected_locations in [([1, -1], ["row 2"]), ([1], [])]:
        write_parquet(path, f"SELECT unnest({amounts}) AS amount")
        run_load(cluster, *make_arguments(table, path, 1))
        assert read_rejected_locations(path) == expected_locations


def test_loads_that_could_lose_unlisted_data_are_refused(cluster, table, tmp_path):
    path = tmp_path / "a.csv"
    arguments = make_arguments(table, path, 9)
    path.write_text('id,note\nx,a\n2,"b\n3,c\n')
    assert "line 3: unterminated" in run_failing_load(cluster, *arguments)
    path.write_text("id\n1\nx\n")
    assert "excludes --max-errors" in run_failing_load(cluster, "--mode=replace-table", *arguments)
    arguments = ["--table", table, "--max-errors=1", path]
    assert "requires --rejects" in run_failing_load(cluster, *arguments)
    assert "would overwrite" in run_failing_load(cluster, "--rejects", path, *arguments)
    assert "cannot write" in run_failing_load(cluster, "--rejects", tmp_path / "missing/rejects", *arguments)
    with cluster.connect_primary() as primary:
        assert read_rows(primary, table) == []


@pytest.mark.parametrize("invalid_count", [3, 150])
def test_a_dry_run_lists_up_to_100_errors(cluster, table, tmp_path, invalid_count):
    path = tmp_path / "a.csv"
    path.write_text("amount\n" + "1\nx\n" * invalid_count)
    assert run_failing_load(cluster, "--table", table, "--dry-run", path).count('value "x"') == min(invalid_count, 100)


@pytest.mark.parametrize(
    "lines",
    [
        '{"id":2,"amount":\n{"id":99}\n}',
        '{"id":2,"amount":\n\n{"id":99}',
        '{"id":2,"note":[\r\n{"id":99}\r\n]}',
        '{"id":2,"note":[1, \n{"id":99}',
        '{"id":2,"note"\n:\n{"id":99}',
        '{"id":2,"note": // comment\n{"id":99}\n}',
        '{"id":2,"note":"a\n{"id":99}\nb"}',
        '{"id":2}\r{"id":3}\r{"id":4}',
    ],
)
def test_a_json_line_that_is_not_one_whole_record_is_not_skipped(cluster, table, tmp_path, lines):
    path = tmp_path / "a.jsonl"
    path.write_bytes(('{"id":1,"amount":1,"note":""}\n' + lines + "\n").encode())
    assert "boundaries of its record are ambiguous" in run_failing_load(cluster, *make_arguments(table, path, 9))
    with cluster.connect_primary() as primary:
        assert read_rows(primary, table) == []


def test_json_keys_after_a_skipped_line_select_columns(cluster, table, tmp_path):
    path = tmp_path / "a.jsonl"
    path.write_text('started\n{"id":1}\n{"id":2,"unknown":"}\\"]\n{"id":3,"amount":3}\n')
    run_load(cluster, *make_arguments(table, path, 2))
    assert read_rejected_locations(path) == ["line 1", "line 3"]
    with cluster.connect_primary() as primary:
        assert read_rows(primary, table) == [(1, None, None), (3, 3, None)]


@pytest.mark.parametrize("mode", ["upsert", "update"])
def test_a_skipped_record_supersedes_the_earlier_records_of_its_key(cluster, table, tmp_path, mode):
    row_count = 200_000
    with cluster.connect_primary() as primary:
        primary.execute(f"INSERT INTO {table} SELECT i, 0, 'old' FROM generate_series(0, 2999) i")
    invalid_values = ["x,new", "-1,new", "1," + "x" * 20_000]
    first_records = [f"{i},{invalid_values[0] if i % 1000 == 1 else '1,first'}\n" for i in range(row_count)]
    last_records = [f"{i},{invalid_values[i % 3]}\n{i + 1},2,last\n" for i in range(0, row_count, 1000)]
    paths = [tmp_path / "a.csv", tmp_path / "b.csv"]
    for path, records in zip(paths, [first_records, [*last_records, ",1,null key\n"]], strict=True):
        path.write_text("id,amount,note\n" + "".join(records))
    options = ["--duplicates=last", "--on-conflict=replace", f"--mode={mode}"]
    run_load(cluster, *options, *make_arguments(table, paths[0], 401), paths[1])
    values = {0: (0, "old"), 1: (2, "last")}
    expected_ids = range(3000) if mode == "update" else [i for i in range(row_count) if i < 3000 or i % 1000 != 0]
    with cluster.connect_scan() as scan, cluster.connect_primary() as primary:
        assert read_rows(scan, table) == [(i, *values.get(i % 1000, (1, "first"))) for i in expected_ids]
        assert primary.execute(f"SELECT count(*) FROM {table} WHERE note = 'old'").fetchone() == (3,)


def test_superseded_records_of_a_skipped_key_violate_no_constraint(cluster, table, tmp_path):
    path = tmp_path / "a.csv"
    with cluster.connect_primary() as primary:
        primary.execute(f"CREATE UNIQUE INDEX ON {table} (amount)")
        primary.execute(f"INSERT INTO {table} VALUES (1, 1, 'a')")
        path.write_text("id,amount,note\n2,1,b\n2,x,b\n")
        run_load(cluster, "--duplicates=last", *make_arguments(table, path, 1))
        path.write_text("id,amount,note\n1,5,b\n1,x,b\n2,1,b\n")
        options = ["--duplicates=last", "--on-conflict=replace"]
        assert "unique" in run_failing_load(cluster, *options, *make_arguments(table, path, 1))
        assert primary.execute(f"SELECT id FROM {table} WHERE note = 'b'").fetchall() == []
        assert read_rows(primary, table) == [(1, 1, "a")]


@pytest.mark.parametrize(
    ("name", "contents"),
    [("a.csv", "id,amount\n1,1\n1,2,3\n"), ("a.csv", "id,amount\n1,1\n1.0,2\n"), ("a.jsonl", '{"id":1}\n{"id":1\n')],
)
def test_a_record_with_an_unknown_key_is_not_skipped_with_duplicates(cluster, table, tmp_path, name, contents):
    path = tmp_path / name
    path.write_text(contents)
    assert "primary key is unknown" in run_failing_load(cluster, "--duplicates=last", *make_arguments(table, path, 9))


@pytest.mark.parametrize("role", ["loader", "primary", "page_server"])
def test_skipped_records_are_the_same_after_a_failure(create_cluster, tmp_path, role):
    """Repeated tasks must neither list a record twice nor forget the key that it supersedes."""
    cluster = create_cluster("--loaders=2")
    row_count = 500_000
    invalid_ids = range(0, row_count, 499)
    path = tmp_path / "day=2024-01-31/a.csv"
    path.parent.mkdir()
    records = [f'{i},1,"a\\"\n"\n' for i in range(row_count)] + [f"{i},x,\n" for i in invalid_ids]
    path.write_text("id,amount,note\n" + "".join(records))
    with cluster.connect_primary() as primary:
        primary.execute("CREATE TABLE items (id int PRIMARY KEY, amount int, note text, day date)")
    name = cluster.list_nodes(role)[0]["name"]
    paused_pid = cluster.list_nodes("page_server")[1]["pid"]
    arguments = ["--label=a", "--duplicates=last", "--escape=\\", *make_arguments("items", path, len(invalid_ids))]
    # The load cannot be published while a replica is paused.
    os.kill(paused_pid, signal.SIGSTOP)
    with start_load(cluster, *arguments) as load:
        try:
            wait_until(lambda: sum_loader_metric(cluster, "mapped_rows"), "a split is mapped")
            cluster.kill_node(name)
        finally:
            os.kill(paused_pid, signal.SIGCONT)
        cluster.start_node(name)
        wait_for_load(load)
    assert read_rejected_locations(path) == [f"line {2 + 2 * row_count + i}" for i in range(len(invalid_ids))]
    with cluster.connect_scan() as scan:
        totals = scan.execute(
            "SELECT count(*), sum(id) FROM items WHERE note = E'a\"\\n' AND day = '2024-01-31'"
        ).fetchone()
    assert totals == (row_count - len(invalid_ids), sum(range(row_count)) - sum(invalid_ids))
