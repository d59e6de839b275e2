"""DDL and constraints give PostgreSQL's results, and its messages and fields for violations."""

from pathlib import Path

import pytest
from support.sql_scripts import list_script_differences

SCRIPTS = sorted((Path(__file__).parent / "schema").glob("*.sql"))


@pytest.mark.parametrize("script", SCRIPTS, ids=lambda script: script.stem)
def test_script_matches_postgres(cluster, postgres, script):
    with postgres.connect() as reference, cluster.connect_primary() as primary:
        differences = list_script_differences(script, reference, primary, compares_violations=True)
    assert not differences, "\n".join(differences)
