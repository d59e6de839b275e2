"""Seeded random queries with a nested EXISTS, or a subquery in ON, have PostgreSQL's rows on DuckDB.

SIDEDB_QUERY_SEEDS=100 runs more seeds.
"""

import itertools
import random

import pytest
from support.sql_results import run_simple_query
from test_random_queries import SEEDS

QUERY_COUNT = 50
TABLE_ROW_COUNTS = {"empty": 0, "few": 5, "more": 25, "most": 70}


class QueryGenerator:
    def __init__(self, seed):
        self.generator = random.Random(seed)
        self.aliases = (f"t{index}" for index in itertools.count())

    def choose_table(self):
        return self.generator.choices(list(TABLE_ROW_COUNTS), weights=[1, 5, 8, 5])[0]

    def choose_column(self, alias):
        return f"{alias}.{self.generator.choice('abc')}"

    def generate_comparison(self, left_alias, right_alias):
        operator = self.generator.choice(["=", "=", "=", "=", "<", "<>", "IS NOT DISTINCT FROM"])
        return f"{self.choose_column(left_alias)} {operator} {self.choose_column(right_alias)}"

    def generate_rows(self, outer_alias, depth):
        """Returns the alias, and the FROM and WHERE clauses. Each subquery reads only the query that encloses it."""
        alias = next(self.aliases)
        conditions = [self.generate_comparison(alias, outer_alias) for _ in range(self.generator.choice([1, 1, 2]))]
        conditions += [f"{self.choose_column(alias)} > 1"] * self.generator.randrange(2)
        conditions += [
            self.generate_test(alias, depth - 1) for _ in range(self.generator.choice([1, 1, 2]) * bool(depth))
        ]
        self.generator.shuffle(conditions)
        condition = conditions[0]
        for other in conditions[1:]:
            condition = f"({condition} {self.generator.choice(['AND', 'AND', 'AND', 'OR'])} {other})"
        return alias, f"FROM {self.choose_table()} {alias} WHERE {condition}"

    def generate_test(self, outer_alias, depth):
        negation = self.generator.choice(["", "NOT "])
        return f"{negation}EXISTS (SELECT {self.generate_rows(outer_alias, depth)[1]})"

    def generate_value(self, outer_alias, depth):
        """A boolean with a subquery."""
        alias, rows = self.generate_rows(outer_alias, depth)
        column, outer_column = self.choose_column(alias), self.choose_column(outer_alias)
        test = self.generate_test(alias, 0) if depth else f"{column} > 0"
        return self.generator.choice(
            [
                *[self.generate_test(outer_alias, depth)] * 4,
                f"{outer_column} IN (SELECT {column} {rows})",
                f"{outer_column} NOT IN (SELECT {column} {rows})",
                f"{outer_column} <= (SELECT count(*) {rows})",
                f"{outer_column} <= (SELECT max({column}) {rows})",
                f"(SELECT {test} {rows} ORDER BY {alias}.id LIMIT 1)",
                f"EXISTS (SELECT {rows} GROUP BY {column} HAVING count(*) > 1)",
                f"{outer_column} IN (SELECT DISTINCT {column} {rows} ORDER BY 1 LIMIT 2)",
            ]
        )

    def generate_join_condition(self):
        alias, rows = self.generate_rows("l", self.generator.randrange(2))
        value = self.generator.choice(
            [
                f"(SELECT max({self.choose_column(alias)}) {rows})",
                f"(SELECT count(*) {rows})",
                f"(SELECT {self.choose_column(alias)} {rows} ORDER BY id LIMIT 1)",
            ]
        )
        test = self.generate_test("l", 0)
        conditions = [f"r.a = {value}", f"r.b < {value} + l.c", f"{value} > 1", test, f"({test} OR r.c = 1)"]
        conditions.append(f"({test} OR {self.generate_comparison('l', 'r')})")
        keys = [self.generate_comparison("l", "r")] * self.generator.randrange(2)
        return " AND ".join(keys + self.generator.sample(conditions, self.generator.randint(1, 2)))

    def generate_query(self):
        table, value = self.choose_table(), self.generate_value("l", self.generator.choice([1, 1, 2]))
        alias, rows = self.generate_rows("l", 1)
        join = f"SELECT l.id, r.id FROM {table} l LEFT JOIN {self.choose_table()} r ON {self.generate_join_condition()}"
        return self.generator.choice(
            [
                *[f"SELECT id FROM {table} l WHERE {value}"] * 2,
                f"SELECT id FROM {table} l WHERE a = 1 OR {value}",
                f"SELECT id, {value} FROM {table} l",
                f"SELECT l.id, s.id FROM {table} l LEFT JOIN LATERAL (SELECT {alias}.id {rows}) s ON true",
                join,
                f"{join} WHERE l.a > 0 AND r.b IS NULL",
            ]
        )


@pytest.mark.parametrize("seed", SEEDS)
def test_random_nested_subqueries(cluster, administrator, postgres, seed):
    generator = random.Random(seed)
    schema = ""
    for table, row_count in TABLE_ROW_COUNTS.items():
        schema += f"DROP TABLE IF EXISTS {table}; CREATE TABLE {table} (id int PRIMARY KEY, a int, b int, c bigint);"
        for row_id in range(row_count):
            values = ", ".join(generator.choices(["NULL", *"0123456"], k=3))
            schema += f"INSERT INTO {table} VALUES ({row_id}, {values});"
    administrator.execute(schema)
    queries = QueryGenerator(seed)
    with cluster.connect_scan() as scan, postgres.connect(options="-c jit=off") as reference:
        reference.execute(schema)
        for _ in range(QUERY_COUNT):
            query = queries.generate_query()
            expected = run_simple_query(reference, query)
            assert expected.sqlstate is None, (query, expected.message)
            assert run_simple_query(scan, query) == expected, query
            # DuckDB draws boxes around the operators of a plan.
            assert scan.execute(f"EXPLAIN {query}").fetchone()[0].startswith("┌"), query
