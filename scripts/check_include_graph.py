"""Reports the #include lines under a source directory that break the layering of docs/architecture.md.

Usage: check_include_graph.py SOURCE_DIRECTORY
"""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

ROLES = {"log_node", "page_server", "primary", "controller", "loader", "scan", "gateway"}
# The executable starts every role.
EXECUTABLE = "cli"
CLIENTS = {"log_client", "page_client", "bulk_load"}
INCLUDE_LINE = re.compile(r'\s*#\s*include\s*["<](?:\.\./)*(\w+)/')


def is_include_allowed(including_module: str, included_module: str) -> bool:
    if included_module == including_module or including_module == EXECUTABLE:
        return True
    if including_module == "protocol" and included_module in CLIENTS:
        return False
    return included_module not in ROLES and included_module != EXECUTABLE


def find_violations(source_directory: Path) -> Iterator[str]:
    for path in sorted([*source_directory.rglob("*.h"), *source_directory.rglob("*.cc")]):
        module = path.relative_to(source_directory).parts[0]
        for line_number, line in enumerate(path.read_text().splitlines(), start=1):
            if (match := INCLUDE_LINE.match(line)) and not is_include_allowed(module, match[1]):
                yield f"{path}:{line_number}: error: {module} must not include {match[1]}; move the code to a library"


def main() -> int:
    violations = list(find_violations(Path(sys.argv[1])))
    for violation in violations:
        print(violation)
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
