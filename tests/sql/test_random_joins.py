"""Seeded random joins and subqueries of indexed tables, compared with PostgreSQL: a plan must never change a result.

SIDEDB_QUERY_SEEDS=100 runs more seeds.
"""

import itertools
import os
import random

import pytest
from support.sql_results import run_simple_query

SEEDS = range(int(os.environ.get("SIDEDB_QUERY_SEEDS", "2")))
STATEMENT_COUNT = 500
TABLES = ["keyed", "paired", "heap"]
SCHEMA = """
    DROP TABLE IF EXISTS keyed, paired, heap;
    CREATE TABLE keyed (a int PRIMARY KEY, b bigint, c int);
    CREATE TABLE paired (a int, b int, c smallint, PRIMARY KEY (a, b));
    CREATE TABLE heap (a int, b int, c int);
    CREATE INDEX ON keyed (b, c);
    CREATE INDEX ON paired (c DESC);
    CREATE INDEX ON heap (a)
"""
VALUES = ["0", "1", "2", "3", "4", "5", "NULL"]


class JoinGenerator(random.Random):
    """Every relation and query has the integer columns a, b and c. A scope is a list of qualified columns."""

    def __init__(self, seed):
        super().__init__(seed)
        self.alias_numbers = itertools.count()
        self.relations = TABLES

    def generate_value(self, scope, depth=0):
        if depth > 0 and self.random() < 0.15:
            aggregate = self.choice(["min(a)", "max(b)", "count(*)", "count(DISTINCT c)"])
            return f"(SELECT {aggregate} FROM ({self.generate_query(scope, depth - 1)}) s)"
        first, second = self.choices(scope or VALUES[:-1], k=2)
        return self.choice([first] * 6 + [f"coalesce({first}, 2)", f"({first} + 1)", f"least({first}, {second})"])

    def generate_comparison(self, left_scope, right_scope):
        operator = self.choice(["="] * 9 + ["<", ">=", "<>", "IS NOT DISTINCT FROM"])
        return f"{self.generate_value(left_scope)} {operator} {self.generate_value(right_scope)}"

    def generate_condition(self, scope, depth):
        first, second = self.choices(scope, k=2)
        if depth > 0 and self.random() < 0.5:
            outer_scope = self.choice([scope, []])
            tests = {"EXISTS": 1, "NOT EXISTS": 1, f"{first} IN": 1, f"{first} NOT IN": 1, f"{first} >= ALL": 1}
            test, column_count = self.choice([*tests.items(), (f"({first}, {second}) IN", 2)])
            return f"{test} ({self.generate_select(outer_scope, depth - 1, column_count)})"
        w, x, y, z = self.choices(VALUES, k=4)
        forms = [f"{first} IS NULL", f"{first} IS NOT NULL", f"{first} = ANY ('{{{x},{y},{z}}}')"]
        forms += [self.generate_comparison(scope, []), self.generate_comparison(scope, scope)]
        forms += [f"({first}, {second}) {self.choice(['<', '<=', '>', '>='])} ({x}, {y})"] * 2
        forms += [f"({first}, {second}) IN (({w}, {x}), ({y}, {z}), (1, 1))"]
        return self.choice([*forms, f"({self.choice(forms)} OR {self.choice(forms)})", f"NOT ({self.choice(forms)})"])

    def generate_item(self, outer_scope, lateral_scope, depth):
        """Returns a FROM item and its scope."""
        alias = f"t{next(self.alias_numbers)}"
        scope = [f"{alias}.{column}" for column in "abc"]
        if depth <= 0 or self.random() < 0.65:
            return f"{self.choice(self.relations)} {alias}", scope
        if lateral_scope and self.random() < 0.4:
            return f"LATERAL ({self.generate_query(outer_scope + lateral_scope, depth - 1)}) {alias}", scope
        return f"({self.generate_query(outer_scope, depth - 1)}) {alias}", scope

    def generate_join(self, item_count, outer_scope, lateral_scope, depth):
        if item_count == 1:
            return self.generate_item(outer_scope, lateral_scope, depth)
        kind = self.choice(["INNER"] * 3 + ["LEFT"] * 3 + ["RIGHT", "FULL"])
        left_count = self.randint(1, item_count - 1)
        left, left_scope = self.generate_join(left_count, outer_scope, lateral_scope, depth)
        lateral_scope = lateral_scope + left_scope * (kind in ("INNER", "LEFT"))
        right, right_scope = self.generate_join(item_count - left_count, outer_scope, lateral_scope, depth)
        condition = self.generate_comparison(left_scope, right_scope)
        if self.random() < 0.3:
            condition += f" AND {self.generate_condition(left_scope + right_scope + outer_scope, depth - 1)}"
        return f"({left} {kind} JOIN {right} ON {condition})", left_scope + right_scope

    def generate_select(self, outer_scope, depth, column_count=3):
        from_clause, scope = self.generate_join(self.randint(1, 2 + depth), outer_scope, [], depth)
        conditions = [self.generate_condition(scope, depth) for _ in range(self.choice([0, 0, 1, 1, 2]))]
        if outer_scope and self.random() < 0.8:
            conditions.append(self.generate_comparison(scope, outer_scope))
        rest = f"FROM {from_clause} WHERE {' AND '.join(conditions) or 'true'}"
        form = self.choice(["plain"] * 4 + ["distinct", "limited", "grouped", "windowed"])
        targets = [self.generate_value(scope, depth) for _ in range(column_count)]
        if form == "limited":
            rest += f" ORDER BY {', '.join(f'{i + 1} DESC' for i in range(column_count))} LIMIT {self.randint(1, 4)}"
        elif form == "grouped":
            targets[1:] = [f"{self.choice(['min', 'count'])}({self.choice(scope)})" for _ in targets[1:]]
            rest += " GROUP BY 1"
        elif form == "windowed":
            targets[-1] = f"rank() OVER (PARTITION BY {targets[0]} ORDER BY {self.choice(scope)})"
        target_list = ", ".join(f"{target} AS {name}" for target, name in zip(targets, "abc", strict=False))
        return f"SELECT {'DISTINCT ' * (form == 'distinct')}{target_list} {rest}"

    def generate_query(self, outer_scope, depth):
        form = self.choice(["select"] * 5 + ["combined", "with"] * (depth > 0))
        if form == "select":
            return self.generate_select(outer_scope, depth)
        first = self.generate_query(outer_scope, depth - 1)
        if form == "combined":
            operator = self.choice(["UNION", "UNION", "INTERSECT", "EXCEPT"]) + self.choice(["", " ALL"])
            return f"({first}) {operator} ({self.generate_query(outer_scope, depth - 1)})"
        name, relations = f"w{next(self.alias_numbers)}", self.relations
        self.relations = [*relations, name, name]
        query = f"WITH {name} AS ({first}) {self.generate_select(outer_scope, depth)}"
        self.relations = relations
        return query

    def generate_insert(self, table):
        rows = (f"({self.randint(0, 5)}, {self.randint(0, 3)}, {self.choice(VALUES)})" for _ in range(5))
        source = f"SELECT a, b, c::int FROM (VALUES {', '.join(rows)}) v (a, b, c)"
        return f"INSERT INTO {table} {source} WHERE (SELECT count(*) FROM {table}) < 7 ON CONFLICT DO NOTHING"

    def generate_modification(self):
        table, scope = self.choice(TABLES), ["t.a", "t.b", "t.c"]
        item, item_scope = self.generate_item([], [], 1)
        where = f"WHERE {self.generate_comparison(scope, item_scope)} AND {self.generate_condition(scope, 1)}"
        returning = f"RETURNING t.*, (SELECT sum(c) FROM {table} WHERE {self.choice('abc')} = t.b)"
        value = f"(SELECT (count(*) + max(c)) % 6 FROM ({self.generate_query(scope, 0)}) s)"
        update = f"UPDATE {table} t SET c = {value} FROM {item} {where} {returning}"
        delete = f"DELETE FROM {table} t USING {item} {where} {returning}"
        query = f"SELECT *, (SELECT count(*) FROM m) FROM ({self.generate_query([], 1)}) s"
        forms = [update, delete, f"WITH m AS ({self.choice([update, delete])}) {query}"]
        return self.choice(forms + [self.generate_insert(table)] * 3)

    def generate_statement(self):
        return self.generate_modification() if self.random() < 0.25 else self.generate_query([], self.randint(1, 2))


@pytest.mark.parametrize("seed", SEEDS)
def test_random_joins_match_postgres(cluster, postgres, seed):
    generator = JoinGenerator(seed)
    statements = [SCHEMA, *map(generator.generate_insert, TABLES * 2)]
    statements += [generator.generate_statement() for _ in range(STATEMENT_COUNT)]
    nonempty_result_count = 0
    with postgres.connect(options="-c jit=off") as reference, cluster.connect_primary() as connection:
        for statement in statements:
            expected = run_simple_query(reference, statement)
            if expected.sqlstate == "0A000":  # PostgreSQL needs an equality for a FULL JOIN
                continue
            assert expected.sqlstate is None, f"{statement}: {expected.message}"
            assert run_simple_query(connection, statement) == expected, statement
            nonempty_result_count += bool(expected.rows)
    assert nonempty_result_count > STATEMENT_COUNT / 3
