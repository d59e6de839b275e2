r"""Reads a psql script, such as a file of PostgreSQL's regression suite.

`\set`, `\getenv` and variable references are evaluated, `\g` and its variants end a statement, and all other
meta-commands are ignored. `COPY FROM 'file'` becomes `COPY FROM STDIN` with the content of the file.
"""

import re
from pathlib import Path

from differential.statements import TOKEN, Statement

VARIABLE = re.compile(r""":(?P<quote>['"]?)(?P<name>[^\W\d]\w*)(?P=quote)""")
COPY_FROM_STDIN = re.compile(r"^\s*copy\b.*\bfrom\s+stdin\b", re.IGNORECASE | re.MULTILINE)
COPY_FROM_FILE = re.compile(r"copy\b.*\bfrom\s+('([^']*)')", re.IGNORECASE | re.DOTALL)
END_OF_COPY_DATA = re.compile(r"^\\\.$", re.MULTILINE)


class ScriptReader:
    def __init__(self, path):
        self.source = path.read_text(errors="surrogateescape")
        self.offset = 0
        # The regression suite keeps its data/ directory next to the directory of the scripts.
        self.environment = {"PG_ABS_SRCDIR": str(path.resolve().parents[1])}
        self.variables = {}

    def expand_variable(self, reference):
        if reference["name"] not in self.variables:
            return reference[0]
        quote, value = reference["quote"], self.variables[reference["name"]]
        return quote + value.replace(quote, quote * 2) + quote

    def read_line(self):
        line = self.source[self.offset :].partition("\n")[0]
        self.offset += len(line) + 1
        return line

    def run_meta_command(self):
        """Consumes the rest of the line, and returns whether the command ends the current statement."""
        command, *arguments = re.findall(r"'[^']*'|\S+", self.read_line()) or [""]
        if command == "getenv" and len(arguments) == 2:
            self.variables[arguments[0]] = self.environment.get(arguments[1], "")
        if command == "set" and arguments:
            values = [VARIABLE.sub(self.expand_variable, argument).strip("'") for argument in arguments[1:]]
            self.variables[arguments[0]] = "".join(values)
        return command in ("g", "gx", "gset", "gexec", "gdesc", "crosstabview")

    def read_statement_text(self):
        """Returns the text without its leading comments and its terminator, and the offset at which it starts."""
        parts = []
        start_offset = self.offset
        depth = 0  # of parentheses, and of the blocks in a function body that begins with BEGIN ATOMIC
        is_atomic_body = False
        while self.offset < len(self.source):
            if not parts:
                start_offset = self.offset
            variable = VARIABLE.match(self.source, self.offset)
            token = variable or TOKEN.match(self.source, self.offset)
            self.offset = token.end()
            lexeme = token[0].lower()
            if lexeme == "\\" and self.source.startswith(";", self.offset):
                self.offset += 1
                parts.append(";")
            elif lexeme == "\\":
                if self.run_meta_command():
                    break
            elif lexeme == ";" and depth <= 0:
                break
            elif parts or token.lastgroup not in ("comment", "space"):
                parts.append(self.expand_variable(variable) if variable else token[0])
                is_atomic_body |= lexeme == "atomic"
                depth += {"(": 1, ")": -1}.get(lexeme, 0)
                depth += {"atomic": 1, "case": 1, "end": -1}.get(lexeme, 0) * is_atomic_body
        return "".join(parts).strip(), start_offset

    def read_copy_data(self):
        """A COPY that is expected to fail has no data, so the next end marker may belong to a later COPY."""
        self.read_line()
        end_marker = END_OF_COPY_DATA.search(self.source, self.offset)
        if not end_marker or COPY_FROM_STDIN.search(self.source, self.offset, end_marker.start()):
            return b""
        data = self.source[self.offset : end_marker.start()]
        self.offset = end_marker.end()
        return data.encode(errors="surrogateescape")

    def read_statements(self):
        while self.offset < len(self.source):
            text, start_offset = self.read_statement_text()
            copy_data = b""
            if COPY_FROM_STDIN.match(" ".join(text.split())):
                copy_data = self.read_copy_data()
            elif (copy := COPY_FROM_FILE.match(text)) and Path(copy[2]).is_file():
                text, copy_data = text.replace(copy[1], "STDIN"), Path(copy[2]).read_bytes()
            if text:
                yield Statement(text, self.source.count("\n", 0, start_offset) + 1, copy_data)


def read_psql_script(path):
    return list(ScriptReader(path).read_statements())
