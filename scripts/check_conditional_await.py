"""Reports co_await in a conditionally evaluated operand of &&, || or ?:.

GCC 14 evaluates such an operand unconditionally in loop conditions, co_return statements, arguments and longer chains.
Usage: check_conditional_await.py FILE...
"""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

# Comments and literals are matched so that their contents are skipped. clang-format puts a space before the operator
# &&, and none before that of an rvalue reference.
TOKEN = re.compile(
    r"""//[^\n]*|/\*.*?\*/|R"(\w*)\(.*?\)\1"|"(?:\\.|[^"\\])*"|(?<!\w)'(?:\\.|[^'\\])*'"""
    r"""|\bco_await\b|\s&&|\|\||[?;,(){}]""",
    re.DOTALL,
)


def find_conditional_awaits(source: str) -> Iterator[int]:
    """Yields line numbers."""
    # For each open bracket: whether the position is conditional at its start, and now. Braces start a new statement.
    levels = [[False, False]]
    for match in TOKEN.finditer(source):
        token = match[0].strip()
        if token in ("(", "{"):
            levels.append([token == "(" and levels[-1][1]] * 2)
        elif token in (")", "}"):
            levels.pop()
        elif token in (";", ","):
            levels[-1][1] = levels[-1][0]
        elif token in ("&&", "||", "?"):
            levels[-1][1] = True
        elif token == "co_await" and levels[-1][1]:
            yield source.count("\n", 0, match.start()) + 1


def main() -> int:
    locations = [f"{path}:{line}" for path in sys.argv[1:] for line in find_conditional_awaits(Path(path).read_text())]
    for location in locations:
        print(f"{location}: error: co_await in an operand of &&, || or ?:; use an if statement")
    return 1 if locations else 0


if __name__ == "__main__":
    sys.exit(main())
