"""Runs clang-tidy on the translation units of source files, except those that have passed with the same input.

Usage: run_clang_tidy.py BUILD_DIRECTORY DEPENDENCY_DIRECTORY JOB_COUNT FILE...
"""

import functools
import hashlib
import json
import os
import re
import shlex
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

COMMAND = [
    "clang-tidy",
    "--quiet",
    "--config-file=.clang-tidy",
    "--extra-arg=-Wno-unknown-warning-option",
    "--extra-arg=-fno-caret-diagnostics",
]
CACHE_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "sidedb/clang-tidy"
GROUP_MEMBER = re.compile(r'^#include "(.+\.cc)"', re.MULTILINE)
USING_DECLARATION = re.compile(r"^\s*using [\w:]+::\w+[,;]", re.MULTILINE)
# This check ignores included files, so it cannot run on a group.
MAIN_FILE_OPTIONS = ("--checks=-*,misc-unused-using-decls",)


@functools.cache
def hash_file(path: str) -> bytes:
    return hashlib.sha256(Path(path).read_bytes()).digest()


class Check(NamedTuple):
    path: Path
    compile_command: tuple[str, ...]  # without the input and output files
    options: tuple[str, ...] = ()


class Linter:
    def __init__(self, build_directory: Path, dependency_directory: Path) -> None:
        self.dependency_directory = dependency_directory
        entries = json.loads((build_directory / "compile_commands.json").read_text())
        self.compile_commands = {
            Path(entry["file"]): tuple(shlex.split(entry["command"].partition(" -o ")[0])) for entry in entries
        }
        self.version = subprocess.check_output(["clang-tidy", "--version"])

    def list_checks(self, paths: list[Path]) -> list[Check]:
        units = {unit: unit for unit in self.compile_commands}
        for unit in self.compile_commands:
            units |= {Path(member).resolve(): unit for member in GROUP_MEMBER.findall(unit.read_text())}
        checks = set()
        for path in paths:
            unit = units[path]
            checks.add(Check(unit, self.compile_commands[unit]))
            if unit != path and USING_DECLARATION.search(path.read_text()):
                checks.add(Check(path, self.compile_commands[unit], MAIN_FILE_OPTIONS))
        return sorted(checks)

    def hash_input(self, check: Check) -> str:
        """Covers the options, the flags and every included file, but not the location of the checkout."""
        rule = subprocess.check_output([*check.compile_command, "-M", check.path], text=True)
        included_paths = shlex.split(rule.replace("\\\n", ""))[1:]
        description = " ".join([*COMMAND, *check.options, *check.compile_command, *included_paths])
        description = description.replace(str(self.dependency_directory), "").replace(str(Path.cwd()), "")
        digest = hashlib.sha256(self.version + description.encode())
        for input_path in [".clang-tidy", *included_paths]:
            digest.update(hash_file(input_path))
        return digest.hexdigest()

    def run_check(self, check: Check) -> bool:
        marker_path = CACHE_DIRECTORY / self.hash_input(check)
        if marker_path.exists():
            return True
        with tempfile.TemporaryDirectory() as directory:
            entry = {
                "directory": directory,
                "file": str(check.path),
                "arguments": [*check.compile_command, str(check.path)],
            }
            Path(directory, "compile_commands.json").write_text(json.dumps([entry]))
            has_passed = subprocess.run([*COMMAND, *check.options, "-p", directory, check.path]).returncode == 0
        # A file that was edited during the check has not passed in its hashed state.
        hash_file.cache_clear()
        if has_passed and self.hash_input(check) == marker_path.name:
            marker_path.touch()
        return has_passed


def main() -> int:
    build_directory, dependency_directory, job_count, *paths = sys.argv[1:]
    linter = Linter(Path(build_directory), Path(dependency_directory))
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(int(job_count)) as executor:
        results = list(executor.map(linter.run_check, linter.list_checks([Path(path).resolve() for path in paths])))
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
