import subprocess
import sys
from pathlib import Path

import pytest

SCRIPT_PATH = Path(__file__).parents[2] / "scripts" / "check_include_graph.py"


@pytest.mark.parametrize(
    ("source_path", "included_path", "is_allowed"),
    [
        ("primary/publish/a.cc", "primary/b.h", True),
        ("primary/a.cc", "bulk_load/b.h", True),
        ("page_client/a.h", "protocol/b.h", True),
        ("cli/a.cc", "loader/b.h", True),
        ("primary/publish/a.cc", "loader/worker/b.h", False),
        ("scan/a.cc", "../page_server/b.h", False),
        ("protocol/a.h", "log_node/b.h", False),
        ("protocol/a.h", "log_client/b.h", False),
        ("protocol/a.h", "bulk_load/input/b.h", False),
        ("gateway/a.cc", "scan/b.h", False),
        ("page_client/a.h", "page_server/b.h", False),
        ("storage/a.cc", "cli/b.h", False),
    ],
)
def test_include_is_checked(tmp_path, source_path, included_path, is_allowed):
    path = tmp_path / source_path
    path.parent.mkdir(parents=True)
    path.write_text(f'#include <vector>\n#include "{included_path}"\n')
    result = subprocess.run([sys.executable, SCRIPT_PATH, tmp_path], capture_output=True, text=True)
    assert result.returncode == (0 if is_allowed else 1)
    assert result.stdout.startswith(f"{path}:2: error:") != is_allowed
