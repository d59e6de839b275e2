"""`sidedb load --max-errors` skips invalid records and lists each once."""

import json

import pytest
from support.loading import read_rows, run_failing_load, run_load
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
