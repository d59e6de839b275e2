"""Routines that PostgreSQL runs, and that fail here. See docs/known-issues.md."""

import pytest
from support.sql_results import run_simple_query

pytestmark = pytest.mark.parametrize("connect", ["sidedb"], indirect=True)


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@expect_failure("each statement converts all row variables, also those that it does not use")
def test_unused_row_variable_allows_a_change_of_its_column_type(connect):
    block = """BEGIN; DO $$ DECLARE cell cells; BEGIN SELECT * INTO cell FROM cells;
        ALTER TABLE cells ALTER value TYPE bigint; UPDATE cells SET value = 0; END $$"""
    assert run_simple_query(connect(), block).sqlstate is None


@expect_failure("a loop over a query with a volatile function blocks each change of that query's tables")
def test_loop_can_add_a_trigger_to_the_table_of_its_query(connect):
    block = """BEGIN; CREATE FUNCTION pass_value(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
        CREATE FUNCTION pass_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
        DO $$ DECLARE cell int; BEGIN FOR cell IN SELECT pass_value(id) FROM cells LOOP
        EXECUTE format('CREATE TRIGGER pass_%s AFTER INSERT ON cells EXECUTE FUNCTION pass_row()', cell);
        END LOOP; END $$"""
    assert run_simple_query(connect(), block).sqlstate is None


@expect_failure("WHEN OTHERS excludes all of class 54, also where PostgreSQL raises the same error")
def test_others_catches_endless_recursion(connect):
    block = """BEGIN; CREATE FUNCTION recurse() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN recurse(); END';
        DO $$ BEGIN PERFORM recurse(); EXCEPTION WHEN OTHERS THEN NULL; END $$"""
    assert run_simple_query(connect(), block).sqlstate is None
