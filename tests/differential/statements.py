"""The statements of an input file, and the lexical properties that select how each one is run and compared."""

import dataclasses
import hashlib
import re

TOKEN = re.compile(
    r"""
    (?P<comment> --[^\n]* | /\* (?: [^*/] | \*(?!/) | /(?!\*) | /\*.*?\*/ )* \*/ )
    | (?P<quoted> [eE]'(?:[^'\\]|\\.|'')*' | '[^']*' | "[^"]*" | (?P<tag> \$(?:[^\W\d]\w*)?\$ ) .*? (?P=tag) )
    | (?P<word> \w[\w$]* )
    | (?P<space> \s+ )
    | (?P<symbol> :: | . )
    """,
    re.VERBOSE | re.DOTALL,
)
QUERY_KEYWORDS = {"select", "with", "values", "table"}
# Statements that change no row and no schema, whatever words they have.
SESSION_COMMANDS = {
    *("set", "reset", "show", "declare", "fetch", "move", "close", "prepare", "deallocate"),
    *("begin", "start", "commit", "end", "rollback", "abort", "savepoint", "release"),
}
WRITE_KEYWORDS = {"insert", "update", "delete", "merge", "into", "nextval", "setval"}


@dataclasses.dataclass(frozen=True)
class Statement:
    text: str
    line_number: int
    copy_data: bytes = b""  # the input of COPY FROM STDIN

    def compute_digest(self):
        """Identifies the statement in the list of exclusions, which must not contain its text."""
        return hashlib.sha256(" ".join(self.text.split()).encode(errors="surrogateescape")).hexdigest()[:10]

    def list_words(self):
        """The keywords and unquoted identifiers, in lower case."""
        return [token[0].lower() for token in TOKEN.finditer(self.text) if token.lastgroup == "word"]

    def list_commands(self):
        """The words of each statement, because the text may have several."""
        tokens = [t[0].lower() for t in TOKEN.finditer(self.text) if t.lastgroup == "word" or t[0] == ";"]
        return [part.split() for part in " ".join(tokens).split(";") if part.split()]

    def starts_with_query(self):
        return not QUERY_KEYWORDS.isdisjoint(self.list_words()[:1])

    def may_write(self):
        return any(
            words[0] not in {*QUERY_KEYWORDS, "explain"} or not WRITE_KEYWORDS.isdisjoint(words)
            for words in self.list_commands()
            if words[0] not in SESSION_COMMANDS
        )

    def is_read_only_query(self):
        return self.starts_with_query() and not self.may_write()

    def is_transaction_control(self):
        """Whether the statement behaves differently after a savepoint."""
        pattern = r"(begin|start|commit|end|rollback|abort|savepoint|release|(prepare|set|set \w+) transaction\w*)\b"
        return re.match(pattern, " ".join(self.list_words()[:3])) is not None


def find_outer_keyword(text, keywords):
    """The offset of the first of keywords outside parentheses, or None."""
    depth = 0
    for token in TOKEN.finditer(text):
        depth += {"(": 1, ")": -1}.get(token[0], 0)
        if depth == 0 and token[0].lower() in keywords:
            return token.start()
    return None


def rewrite_for_coverage(statement):
    """Replaces forms that cannot be compared by similar ones that can. Returns None if there is no such form.

    A temporary or unlogged relation becomes a permanent one, and EXPLAIN of a query becomes the query.
    """
    if "pg_terminate_backend" in statement.text.lower():  # which can end the comparison's own sessions
        return None
    flags = re.IGNORECASE | re.DOTALL
    text = re.sub(r"^(create\s+(?:or\s+replace\s+)?)(?:temp|temporary|unlogged)\s", r"\1", statement.text, flags=flags)
    explain = re.match(r"explain\s*(?:\([^)]*\)|(?:analy[sz]e\s+|verbose\s+)*)\s*(.*)", text, flags)
    rewritten = dataclasses.replace(statement, text=explain[1] if explain else text)
    return rewritten if not explain or rewritten.is_read_only_query() else None
