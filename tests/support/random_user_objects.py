"""Seeded random statements with parameters, NULL constants, users' functions, an enum and triggers."""

import re

from support.random_queries import COLUMN_VALUES, COLUMNS, TOTAL_TEMPLATES, QueryGenerator

# The order of the labels differs from their alphabetical order, and from the order of their creation.
LABELS = ["quoted", "booked", "Paid in full", "closed"]
TYPE_DEFINITIONS = [
    "CREATE TYPE stage AS ENUM ('quoted', 'Paid in full', 'closed')",
    "ALTER TYPE stage ADD VALUE 'booked' AFTER 'quoted'",
]
COLUMNS_WITH_ENUM = COLUMNS.removesuffix(")") + ", stage stage)"
FUNCTION_DEFINITIONS = """
CREATE FUNCTION copy_value(value anyelement) RETURNS anyelement LANGUAGE sql IMMUTABLE AS 'SELECT value';
CREATE FUNCTION choose_value(condition boolean, first anycompatible, second anycompatible) RETURNS anycompatible
  LANGUAGE plpgsql STABLE AS 'BEGIN IF condition THEN RETURN first; END IF; RETURN second; END';
CREATE FUNCTION add_tax(amount numeric, rate numeric DEFAULT 0.21) RETURNS numeric LANGUAGE sql IMMUTABLE STRICT
  AS 'SELECT amount * (1 + rate)';
CREATE FUNCTION divide_or_null(dividend bigint, divisor bigint) RETURNS bigint LANGUAGE plpgsql IMMUTABLE
  AS 'BEGIN RETURN dividend / divisor; EXCEPTION WHEN data_exception THEN RETURN NULL; END';
CREATE FUNCTION choose_stage(number bigint) RETURNS stage LANGUAGE sql STABLE
  AS 'SELECT (enum_range(NULL::stage))[number % 5]';
CREATE FUNCTION find_stage(key bigint) RETURNS stage LANGUAGE sql STABLE AS 'SELECT stage FROM loaded WHERE id = key';
CREATE FUNCTION list_loaded_rows() RETURNS SETOF loaded LANGUAGE sql STABLE AS 'TABLE loaded';
"""
ENUM_TEMPLATES = {
    "boolean": ["{enum} {comparison} {enum}", "{enum} = ANY (enum_range({enum}, NULL))"],
    "text": ["{enum}::text"],
    "enum": ["greatest({enum}, {enum})", "{enum}::text::stage"],
}
FUNCTION_TEMPLATES = {
    "any": ["copy_value({same})", "choose_value({boolean}, {same}, {same})"],
    "integer": ["divide_or_null({integer}, {integer})"],
    "numeric": ["add_tax({integer|numeric})", "add_tax(rate => {numeric}, amount => {numeric})"],
    "enum": ["choose_stage({integer})", "find_stage({integer})"],
}


class UserObjectGenerator(QueryGenerator):
    """Its statements refer to self.parameters, and must pass through number_parameters()."""

    column_values = COLUMN_VALUES | {"stage": ("enum", "stage", LABELS)}

    def __init__(self, seed, tables, calls_functions=True):
        super().__init__(seed, 2 * tables + ["list_loaded_rows()"] * calls_functions)
        template_sets = [TOTAL_TEMPLATES, ENUM_TEMPLATES, *[FUNCTION_TEMPLATES] * calls_functions]
        self.total_templates = {
            family: [template for each in template_sets for template in each.get(family, [])]
            for family in TOTAL_TEMPLATES | ENUM_TEMPLATES
        }
        self.parameters = []
        self.parameter_probability = 0.5

    def generate_literal(self, family):
        type_name, values = self.choice([entry[1:] for entry in self.column_values.values() if entry[0] == family])
        if self.random() >= self.parameter_probability:
            return f"NULL::{type_name}" if self.random() < 0.25 else super().generate_literal(family)
        self.parameters.append(None if self.random() < 0.2 else self.choice(values))
        return f"${len(self.parameters)}" + f"::{type_name}" * (self.random() < 0.9)

    def generate_expression(self, family, scope, depth, is_total=True):
        if family != "boolean" and self.random() < 0.1:
            return self.generate_literal(family)
        return super().generate_expression(family, scope, depth, is_total)

    def number_parameters(self, statement):
        """Returns the statement with consecutive parameter numbers, and the values of those parameters."""
        numbers = list(dict.fromkeys(re.findall(r"\$(\d+)", statement)))
        numbered_statement = re.sub(r"\$(\d+)", lambda match: f"${numbers.index(match[1]) + 1}", statement)
        return numbered_statement, [self.parameters[int(number) - 1] for number in numbers]

    def list_columns(self, alias):
        return [(f"{alias}.{name}", entry[0]) for name, entry in self.column_values.items()]

    def generate_assignment(self, scope):
        """Returns a column and an expression that fits it for every row, so that no error depends on the row order."""
        column = self.choice(["flag", "exact", "word", "bytes", "token", "instant", "document", "stage", "stage"])
        return column, self.generate_expression(self.column_values[column][0], scope, self.randint(0, 2))

    def generate_triggers(self, table):
        """Replaces a trigger that changes or skips rows of table, and one that records them in the table `audit`."""
        old_probability, self.parameter_probability = self.parameter_probability, 0
        scope = self.list_columns("NEW")
        column, value = self.generate_assignment(scope + self.list_columns("OLD"))
        first, second, third = (self.generate_expression("boolean", scope, 1) for _ in range(3))
        self.parameter_probability = old_probability
        return f"""
            CREATE OR REPLACE FUNCTION revise_row() RETURNS trigger LANGUAGE plpgsql AS $body$ BEGIN
              IF NEW.id % 3 = 0 AND {first} THEN RETURN NULL; END IF;
              NEW.{column} := {value}; RETURN NEW; END $body$;
            CREATE OR REPLACE FUNCTION audit_row() RETURNS trigger LANGUAGE plpgsql AS $body$ BEGIN
              INSERT INTO audit VALUES (TG_OP, NEW.id, OLD.stage, NEW.{column}::text); RETURN NULL; END $body$;
            CREATE OR REPLACE TRIGGER revise BEFORE INSERT OR UPDATE ON {table} FOR EACH ROW
              WHEN ({second} IS NOT FALSE) EXECUTE FUNCTION revise_row();
            CREATE OR REPLACE TRIGGER audit AFTER INSERT OR UPDATE ON {table} FOR EACH ROW
              WHEN ({third} IS NOT FALSE) EXECUTE FUNCTION audit_row()"""

    def generate_write(self, table):
        """Its rows come from the table `loaded`."""
        target, source = self.list_columns(table), self.list_columns("loaded")
        column, value = self.generate_assignment(target + source)
        condition = self.generate_expression("boolean", target + source, 1)
        match = f"{table}.id = loaded.id + {self.randint(-3, 3)}"
        assignment = " = ".join(self.generate_assignment(target + self.list_columns("excluded")))
        return self.choice(
            [
                f"INSERT INTO {table} SELECT * FROM loaded WHERE {self.generate_expression('boolean', source, 1)}"
                f" ON CONFLICT (id) DO UPDATE SET {assignment} RETURNING *",
                f"UPDATE {table} SET {column} = {value} FROM loaded WHERE {match} AND {condition} RETURNING {table}.*",
                f"DELETE FROM {table} USING loaded WHERE {match} AND {condition} AND loaded.id % 2 = 0"
                f" RETURNING {value}",
                f"MERGE INTO {table} USING loaded ON {table}.id = loaded.id WHEN MATCHED AND {condition}"
                f" THEN UPDATE SET {column} = {value} WHEN NOT MATCHED THEN INSERT (id, stage) VALUES (id, stage)",
            ]
        )
