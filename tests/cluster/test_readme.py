import os
import re

from support.cluster import REPOSITORY, SIDEDB, Cluster, run_program


def test_examples_print_the_documented_results(tmp_path):
    _, first_example, backup_example = re.findall(r"```sh\n(.*?)```", (REPOSITORY / "README.md").read_text(), re.DOTALL)
    environment = {**os.environ, "PATH": f"{SIDEDB.parent}:{os.environ['PATH']}"}
    for example in (first_example, backup_example):
        try:
            output = run_program("bash", "-euc", example, cwd=tmp_path, env=environment).stdout
        finally:
            for name in ("freight", "restored"):
                Cluster(tmp_path / name).stop()
        assert output.splitlines()[-1] == re.search(r"This prints (\S+)\.\n", example)[1]


def test_documentation_links_resolve():
    for page in [REPOSITORY / "README.md", *REPOSITORY.glob("docs/*.md")]:
        for target in re.findall(r"\]\((?!https?:)([^)#]+)", page.read_text()):
            assert (page.parent / target).exists(), f"{page.name} links to {target}"
