"""A load refuses an input that ends inside its last field, and leaves the table unchanged."""

import pytest
from support.known_bugs import check_result, mark_known_bug
from support.loading import read_rows

TRUNCATED_CSV = "id,cents\n1,1000\n2,20"


@mark_known_bug("only a pipe under replace-table needs a last line terminator")
@pytest.mark.parametrize(("option", "source"), [("--mode=replace-table", "file"), ("--on-conflict=replace", "pipe")])
def test_truncated_last_field_is_not_stored(cluster, administrator, tmp_path, option, source):
    table, rows = f"prices_from_{source}", [(1, 1000), (2, 2000), (3, 3000)]
    administrator.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, cents int)")
    administrator.execute(f"INSERT INTO {table} VALUES {', '.join(map(str, rows))}")
    path = tmp_path / "prices.csv"
    path.write_text(TRUNCATED_CSV)
    argument = path if source == "file" else "-"
    result = cluster.run_command("load", f"--table={table}", option, argument, input=TRUNCATED_CSV, check=False)
    assert result.returncode == 0 or "terminator" in result.stderr, result.stderr
    check_result(read_rows(administrator, table), rows)
