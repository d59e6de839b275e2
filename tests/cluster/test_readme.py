import os
import re

from support.cluster import REPOSITORY, SIDEDB, Cluster, run_program


def test_example_prints_the_documented_result(tmp_path):
    example = re.findall(r"```sh\n(.*?)```", (REPOSITORY / "README.md").read_text(), re.DOTALL)[1]
    environment = {**os.environ, "PATH": f"{SIDEDB.parent}:{os.environ['PATH']}"}
    try:
        output = run_program("bash", "-euc", example, cwd=tmp_path, env=environment).stdout
    finally:
        Cluster(tmp_path / "freight").stop()
    assert output.splitlines()[-1] == re.search(r"This prints (\S+)\.\n", example)[1]


def test_documentation_links_resolve():
    for page in [REPOSITORY / "README.md", *REPOSITORY.glob("docs/*.md")]:
        for target in re.findall(r"\]\((?!https?:)([^)#]+)", page.read_text()):
            assert (page.parent / target).exists(), f"{page.name} links to {target}"
