"""Routines that PostgreSQL runs, and that fail here. See docs/known-issues.md."""

import pytest
from psycopg import errors
from support.known_bugs import mark_known_bug

pytestmark = pytest.mark.parametrize("connect", ["sidedb"], indirect=True)


@mark_known_bug("PostgreSQL's limit is higher, so it might not fail", errors.StatementTooComplex)
def test_others_catches_endless_recursion(connect):
    block = """BEGIN; CREATE FUNCTION recurse() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN recurse(); END';
        DO $$ BEGIN PERFORM recurse(); EXCEPTION WHEN OTHERS THEN NULL; END $$"""
    connect().execute(block)
