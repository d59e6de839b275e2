"""Option values that every command refuses before it contacts a cluster."""

import pytest
from support.cluster import SIDEDB, run_program

REQUIRED_OPTIONS = {
    "restore": ["--from=file:///missing"],
    "backup start": ["--to=file:///missing"],
    "export": ["--table=t", "--to=file:///missing"],
    "holds create": ["name"],
    "load": ["--table=t", "-"],
    "primary switchover": [],
}


def read_error(tmp_path, command, option):
    arguments = [*command.split(), f"--cluster={tmp_path}/missing.toml", option, *REQUIRED_OPTIONS[command]]
    result = run_program(SIDEDB, *arguments, check=False)
    assert result.returncode == 1
    return result.stderr


@pytest.mark.parametrize(
    ("command", "option", "expected_error"),
    [
        ("restore", "--time=", "the value is empty"),
        ("restore", "--timeline=", "the value is empty"),
        ("holds create", "--table=", "the value is empty"),
        ("primary switchover", "--to=", "the value is empty"),
        ("backup start", "--retention=7", "with the unit s, m, h or d"),
        ("backup start", "--retention=1M", "with the unit s, m, h or d"),
        ("backup start", "--retention=-1d", "with the unit s, m, h or d"),
        ("backup start", "--retention=50000d", "exceeds"),
        ("holds create", "--expires=12", "with the unit s, m, h or d"),
        ("restore", "--lsn=0x10", "not a decimal number"),
        ("load", "--expect-rows=0x10", "not a decimal number"),
    ],
)
def test_value_is_refused(tmp_path, command, option, expected_error):
    assert expected_error in read_error(tmp_path, command, option)


@pytest.mark.parametrize(
    ("command", "option"),
    [("backup start", "--retention=09d"), ("restore", "--lsn=09"), ("export", "--hold=0"), ("load", "--null=")],
)
def test_value_is_accepted(tmp_path, command, option):
    assert "missing.toml" in read_error(tmp_path, command, option)
