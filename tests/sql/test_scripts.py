"""Runs each script of this directory on PostgreSQL and on the primary. support/sql_scripts.py defines the format."""

from pathlib import Path

import pytest
from support.sql_scripts import list_script_differences

SCRIPTS = sorted(Path(__file__).parent.glob("*.sql"))


@pytest.mark.parametrize("script", SCRIPTS, ids=lambda script: script.stem)
def test_script_matches_postgres(cluster, postgres, script):
    with postgres.connect() as reference, cluster.connect_primary() as primary:
        differences = list_script_differences(script, reference, primary)
    assert not differences, "\n".join(differences)
