import os
import re

from support.cluster import BASE_PORT_COUNT, REPOSITORY, SIDEDB, Cluster, run_program
from support.ports import reserve_ports


def test_examples_print_the_documented_results(tmp_path):
    _, first_example, backup_example = re.findall(r"```sh\n(.*?)```", (REPOSITORY / "README.md").read_text(), re.DOTALL)
    environment = {**os.environ, "PATH": f"{SIDEDB.parent}:{os.environ['PATH']}"}
    # An automatic choice could take the ports of another test's stopped cluster.
    with reserve_ports(BASE_PORT_COUNT) as base_port:
        for example in (first_example, backup_example):
            script = example.replace("cluster up", f"cluster up --base-port={base_port}")
            try:
                output = run_program("bash", "-euc", script, cwd=tmp_path, env=environment).stdout
            finally:
                for name in ("freight", "restored"):
                    Cluster(tmp_path / name).stop()
            assert output.splitlines()[-1] == re.search(r"This prints (\S+)\.\n", example)[1]


def test_documentation_links_resolve():
    for page in [REPOSITORY / "README.md", *REPOSITORY.glob("docs/*.md")]:
        for target in re.findall(r"\]\((?!https?:)([^)#]+)", page.read_text()):
            assert (page.parent / target).exists(), f"{page.name} links to {target}"
