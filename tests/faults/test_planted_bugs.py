"""planted_bugs/run.sh takes too long for CI, so this only checks that it can still apply its patches."""

import subprocess
from pathlib import Path

PATCH_DIRECTORY = Path(__file__).parent / "planted_bugs"


def test_every_planted_bug_applies():
    patch_paths = sorted(PATCH_DIRECTORY.glob("*.patch"))
    assert patch_paths
    for path in patch_paths:
        subprocess.run(["git", "apply", "--check", path], cwd=PATCH_DIRECTORY.parents[2], check=True)
