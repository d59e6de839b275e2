"""Runs clang-tidy on source files, except those that have passed before with exactly the same input.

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
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

COMMAND = ["clang-tidy", "--quiet", "--extra-arg=-Wno-unknown-warning-option", "--extra-arg=-fno-caret-diagnostics"]
CACHE_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "sidedb/clang-tidy"


@functools.cache
def hash_file(path: str) -> bytes:
    return hashlib.sha256(Path(path).read_bytes()).digest()


class Linter:
    def __init__(self, build_directory: Path, dependency_directory: Path) -> None:
        self.build_directory = build_directory
        self.dependency_directory = dependency_directory
        entries = json.loads((build_directory / "compile_commands.json").read_text())
        self.compile_commands = {Path(entry["file"]): re.sub(r" -o \S+", "", entry["command"]) for entry in entries}
        self.version = subprocess.check_output(["clang-tidy", "--version"])

    def hash_input(self, path: Path) -> str:
        """Covers the checks, the flags and every included file, but not the location of the checkout."""
        command = self.compile_commands[path.resolve()]
        rule = subprocess.check_output([*shlex.split(command), "-M"], text=True)
        included_paths = shlex.split(rule.replace("\\\n", ""))[1:]
        description = " ".join([*COMMAND, command, *included_paths])
        description = description.replace(str(self.dependency_directory), "").replace(str(Path.cwd()), "")
        digest = hashlib.sha256(self.version + description.encode())
        for input_path in [".clang-tidy", *included_paths]:
            digest.update(hash_file(input_path))
        return digest.hexdigest()

    def check_file(self, path: Path) -> bool:
        marker_path = CACHE_DIRECTORY / self.hash_input(path)
        if marker_path.exists():
            return True
        has_passed = subprocess.run([*COMMAND, "-p", self.build_directory, path]).returncode == 0
        # A file that was edited during the check has not passed in its hashed state.
        hash_file.cache_clear()
        if has_passed and self.hash_input(path) == marker_path.name:
            marker_path.touch()
        return has_passed


def main() -> int:
    build_directory, dependency_directory, job_count, *paths = sys.argv[1:]
    linter = Linter(Path(build_directory), Path(dependency_directory))
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(int(job_count)) as executor:
        results = list(executor.map(linter.check_file, map(Path, paths)))
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
