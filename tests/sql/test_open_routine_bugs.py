"""Routines that PostgreSQL runs, and that fail here. See docs/known-issues.md."""

import pytest
from support.sql_results import run_simple_query

pytestmark = pytest.mark.parametrize("connect", ["sidedb"], indirect=True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="PostgreSQL's limit is higher, so it might not fail")
def test_others_catches_endless_recursion(connect):
    block = """BEGIN; CREATE FUNCTION recurse() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN recurse(); END';
        DO $$ BEGIN PERFORM recurse(); EXCEPTION WHEN OTHERS THEN NULL; END $$"""
    assert run_simple_query(connect(), block).sqlstate is None
